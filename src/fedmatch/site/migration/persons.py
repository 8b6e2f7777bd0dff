"""Enters the donors of old datasets into the registry. One registry entry commits them with all their links."""

import logging
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.hashes import compute_names_digests
from fedmatch.site.donors.records import Attribution, Donor, DonorId, RegistryEntry, RowDonors
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.donors.rows import read_row_donors
from fedmatch.site.donors.tokens import compute_donor_token
from fedmatch.site.migration.blocks import Suspicion, add_suspicions, list_undecided_searches
from fedmatch.site.migration.donors import RowValues, may_gain_donors, read_version_donors
from fedmatch.site.migration.links import (
    Evidence,
    Findings,
    describe_links,
    find_version_copies,
    list_copy_evidence,
    list_name_evidence,
    weigh_evidence,
)
from fedmatch.site.migration.tombstones import create_id, get_cohort, list_old_withdrawals
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones, write_tombstone

_LOGGER = logging.getLogger(__name__)
VersionKey = tuple[str, str]
"""A dataset's name and digest."""


def _get_key(version: Registration) -> VersionKey:
    return version.info.name, version.info.digest


def _create_attribution(
    layout: SiteLayout, name: str, cohort: str, dataset: PreparedDataset, donors: RowValues
) -> Attribution:
    indices, values = donors
    names_digests = compute_names_digests([dataset.read_cell_names()], indices, len(values))
    attributed = {
        value: Donor(DonorId.create(cohort, value), value, compute_donor_token(dataset.secret, value), names_digest)
        for value, names_digest in zip(values, names_digests, strict=True)
    }
    # Earlier releases left a withdrawn id out of every source, and a repeated import has to do the same.
    omitted_values = {
        value for item in dataset.options.source.exclusions if item.is_withdrawal for value in item.values
    }
    for item in list_old_withdrawals(layout):
        omitted_values.update([item.donor], item.dataset_ids if item.dataset_name == name else ())
    omitted_ids = {DonorId.create(cohort, value) for value in omitted_values} - {
        item.id for item in attributed.values()
    }
    donor_column = dataset.options.donor_column
    return Attribution(name, dataset.digest, cohort, attributed, tuple(sorted(omitted_ids)), donor_column=donor_column)


def _store_row_donors(layout: SiteLayout, name: str, dataset: PreparedDataset, donors: RowValues) -> None:
    record = RowDonors.create(name, dataset.digest, *donors)
    is_stored = any(replace(item, time=record.time) == record for item in read_tombstones(layout, RowDonors).values())
    if not (is_stored or set(donors[1]) <= set(dataset.donor_names)):
        write_tombstone(layout, record)


def _list_new_attributions(
    layout: SiteLayout, registry: Registry, versions: Sequence[Registration], named_values: Collection[str]
) -> Iterator[Attribution]:
    """The versions that store their donors come first, because their ids resolve the tokens of the others."""
    known_values = {*named_values, *(item.text for item in registry.ids)}
    cohorts = {key[0]: item.cohort for key in map(_get_key, versions) if (item := registry.attributions.get(key))}
    for version in sorted(versions, key=lambda item: item.dataset_format_version == 1):
        name, stored = version.info.name, registry.attributions.get(_get_key(version))
        if not may_gain_donors(registry, version):
            continue
        with suppress(DamagedDatasetError):
            dataset = open_dataset(layout, version.info.digest)
            donors = read_version_donors(layout, version, dataset, known_values)
            if donors and set(donors[1]) - set(stored.donors if stored else ()):
                known_values.update(donors[1])
                _store_row_donors(layout, name, dataset, donors)
                yield _create_attribution(layout, name, cohorts.get(name, get_cohort(name)), dataset, donors)


def _follow_corrections(attribution: Attribution, findings: Findings, newest: Attribution | None) -> Attribution:
    """If the newest version of the name has a donor's cells only under other ids, those are the corrected ones."""
    if newest is None or newest.digest == attribution.digest:
        return attribution
    owners = defaultdict[str | None, set[DonorId]](set)
    for copy in findings.list_major_copies():
        if (copy.dataset_name, copy.digest) == (newest.dataset_name, newest.digest):
            owners[findings.get_value(copy)].update(newest.donors[copy.stored_donor or ""].owner_ids)
    corrected = {
        value: replace(donor, reassigned_ids=tuple(sorted(owners[value])))
        for value, donor in attribution.donors.items()
        if owners[value] and donor.id not in owners[value]
    }
    return replace(attribution, donors=attribution.donors | corrected)


def _compare_version(layout: SiteLayout, registry: Registry, version: Registration, workers: Workers) -> Findings:
    dataset, attribution = open_dataset(layout, version.info.digest), registry.attributions.get(_get_key(version))
    donors = read_row_donors(layout, attribution, dataset) if attribution else None
    copies = find_version_copies(layout, registry, version, dataset, donors, workers)
    return Findings(version, donors, copies)


def _list_undecided_donors(layout: SiteLayout, attribution: Attribution) -> Iterator[Suspicion]:
    """An undecided search names one digest, but its suspected donors must also stay out of a successor."""
    for search in list_undecided_searches(layout, attribution.digest):
        indices, values = read_row_donors(layout, attribution, open_dataset(layout, attribution.digest))
        for index in np.setdiff1d(indices[list(search.suspected_rows)], [-1]):
            yield Suspicion(create_id(search.requested_dataset, search.donor), attribution.donors[values[index]].id)


def attribute_versions(
    layout: SiteLayout, compared_keys: Collection[VersionKey], named_values: Collection[str], workers: Workers
) -> bool:
    """Attribute the versions that lack it, and link them and `compared_keys` with all others. Return whether any was.

    Call it with `lock_withdrawals` held. `named_values` are ids that the steward has just named.
    """
    stored, versions = read_registry(layout), list_all_registrations(layout)
    attributions = {
        (item.dataset_name, item.digest): item
        for item in _list_new_attributions(layout, stored, versions, named_values)
    }
    # The first id of a person keys their noise, so it should be the one that has keyed it for longest.
    times = {item.info.name: item.registered_at for item in reversed(versions)}
    ordered_keys = sorted(
        (key for key in map(_get_key, versions) if key in attributions), key=lambda key: times[key[0]]
    )

    def create_entry() -> RegistryEntry:
        return RegistryEntry(stored.next_serial_number, attributions=tuple(map(attributions.__getitem__, ordered_keys)))

    registry, findings = stored.add_entry(create_entry()), []
    for version in (item for item in versions if _get_key(item) in {*attributions, *compared_keys}):
        with suppress(DamagedDatasetError):
            findings.append(_compare_version(layout, registry, version, workers))
    newest = {item.info.name: registry.attributions.get(_get_key(item)) for item in versions}
    for item in (item for item in findings if _get_key(item.version) in attributions):
        key = _get_key(item.version)
        attributions[key] = _follow_corrections(attributions[key], item, newest[key[0]])
    registry, evidence = stored.add_entry(create_entry()), list[Evidence]()
    for item in findings:
        evidence += list_copy_evidence(layout, registry, item)
        if attribution := attributions.get(_get_key(item.version)):
            evidence += list_name_evidence(registry, item.version, attribution, versions)
    aliases, suspicions = weigh_evidence(registry, evidence)
    for attribution in attributions.values():
        suspicions += _list_undecided_donors(layout, attribution)
    add_suspicions(layout, suspicions)
    if attributions or aliases:
        write_tombstone(layout, replace(create_entry(), aliases=tuple(aliases)))
        for line in describe_links(read_registry(layout), aliases, {item.cohort for item in attributions.values()}):
            _LOGGER.warning("%s", line)
    return bool(attributions)
