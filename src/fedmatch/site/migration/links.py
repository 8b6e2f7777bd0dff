"""Finds the donors of old datasets who are one person. A proof gives an alias, and weaker evidence a `Suspicion`."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.copies import Copy, compare_with_site, find_copies
from fedmatch.site.donors.hashes import CellHashes
from fedmatch.site.donors.records import Alias, Attribution, DonorId
from fedmatch.site.donors.registry import Registry
from fedmatch.site.migration.blocks import Suspicion
from fedmatch.site.migration.donors import RowValues
from fedmatch.site.migration.tombstones import create_id, find_requested_id, list_old_withdrawals
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout

_MIN_PROVING_CELL_COUNT = 10
"""Two donors with fewer cells can be equal by chance."""


class Holder(NamedTuple):
    """Cells of one dataset."""

    dataset_name: str
    digest: str
    id: DonorId | None
    """None for all cells of a dataset without donors."""


class Evidence(NamedTuple):
    first: Holder
    second: Holder
    is_proof: bool


class Findings(NamedTuple):
    """What the site's other datasets have of one version's cells."""

    version: Registration
    donors: RowValues | None
    copies: list[Copy]

    def get_value(self, copy: Copy) -> str | None:
        return self.donors[1][copy.donor_index] if self.donors else None

    def list_major_copies(self) -> list[Copy]:
        """Return those with most cells of the version's donor, and none that was erased."""
        if self.donors is None:
            return []
        sizes = np.bincount(self.donors[0] + 1)[1:]
        return [
            copy
            for copy in self.copies
            if not copy.is_erased and (copy.is_exact or 2 * copy.cell_count > sizes[copy.donor_index])
        ]


def find_version_copies(
    layout: SiteLayout,
    registry: Registry,
    version: Registration,
    dataset: PreparedDataset,
    donors: RowValues | None,
    workers: Workers,
) -> list[Copy]:
    """Without imported cells, `version` is compared only with the datasets that have the same features."""
    rows = np.delete(np.arange(dataset.cell_count), read_withdrawn_rows(layout, dataset.digest))
    indices = donors[0][rows] if donors else np.zeros(len(rows), np.int32)

    def read_stored_hashes(feature_names: Sequence[str]) -> CellHashes | None:
        if dataset.cell_hashes is None or feature_names != dataset.feature_names:
            return None
        return CellHashes(dataset.restore_input_order(dataset.cell_hashes)[rows], np.ones(len(rows), bool))

    if not (indices >= 0).any():
        return []
    if version.manifest:
        with suppress(DamagedDatasetError), open_version_cells(layout, version) as cells:
            return find_copies(layout, registry, cells, indices, workers)
    return compare_with_site(
        layout, registry, dataset.side, dataset.feature_names, read_stored_hashes, indices, workers
    )


def _list_holders(registry: Registry, name: str, digest: str, value: str | None) -> list[Holder]:
    attribution = registry.attributions.get((name, digest))
    if attribution is None or value not in attribution.donors:
        return [Holder(name, digest, None)]
    return [Holder(name, digest, item) for item in attribution.donors[value].owner_ids]


def _list_erased_ids(layout: SiteLayout, registry: Registry, copy: Copy) -> list[DonorId]:
    withdrawals = list_old_withdrawals(layout)
    ids = [
        find_requested_id(item, withdrawals) or create_id(item.dataset_name, item.donor)
        for item in withdrawals
        if item.digest == copy.digest and next(iter(item.aliases), None) == copy.stored_donor
    ]
    holders = _list_holders(registry, copy.dataset_name, copy.digest, copy.stored_donor)
    return ids or [holder.id for holder in holders if holder.id]


def list_copy_evidence(layout: SiteLayout, registry: Registry, findings: Findings) -> Iterator[Evidence]:
    """Shared cells prove one person only if the ids or all the cells are equal too. Otherwise one may be a pool."""
    name, digest, major_copies = (
        findings.version.info.name,
        findings.version.info.digest,
        set(findings.list_major_copies()),
    )
    for copy in (copy for copy in findings.copies if (copy.dataset_name, copy.digest) != (name, digest)):
        holders = _list_holders(registry, name, digest, findings.get_value(copy))
        if copy.is_erased:
            others = [Holder(copy.dataset_name, copy.digest, item) for item in _list_erased_ids(layout, registry, copy)]
        else:
            others = _list_holders(registry, copy.dataset_name, copy.digest, copy.stored_donor)
        for first, second in product(holders, others):
            has_equal_ids = bool(first.id and second.id and first.id.normal_form == second.id.normal_form)
            is_proof = (copy.is_exact or has_equal_ids) and copy.cell_count >= _MIN_PROVING_CELL_COUNT
            yield Evidence(first, second, is_proof and copy in major_copies)


def _describe_ids(version: Registration) -> tuple[str, frozenset[tuple[Path, str]]] | None:
    """Return the column and the files that the ids come from, if those still have the cells of `version`.

    A path alone proves nothing, because it may have held another cohort. A sample sheet can give one file other ids.
    """
    origin, column = version.list_origins()[0], version.options.donor_column
    files = [file for file in origin.files if file.path != origin.sheet_path]
    if column is None or not (files and all(file.content_digest for file in files)):
        return None
    return column, frozenset((Path(file.path).resolve(), file.content_digest) for file in files)


def list_name_evidence(
    registry: Registry, version: Registration, attribution: Attribution, versions: Iterable[Registration]
) -> Iterator[Evidence]:
    """Two layers or modalities of one file share their ids. Equal cell names may also be row numbers."""
    for other in versions:
        other_attribution = registry.attributions.get((other.info.name, other.info.digest))
        if other_attribution is None or other.info.name == version.info.name:
            continue
        has_same_files = _describe_ids(version) is not None and _describe_ids(version) == _describe_ids(other)
        by_names = {donor.names_digest: value for value, donor in other_attribution.donors.items()}
        for value, donor in attribution.donors.items():
            if (other_value := by_names.get(donor.names_digest)) is not None:
                for first, second in product(
                    _list_holders(registry, version.info.name, version.info.digest, value),
                    _list_holders(registry, other.info.name, other.info.digest, other_value),
                ):
                    yield Evidence(first, second, has_same_files and value == other_value)


def weigh_evidence(registry: Registry, evidence: Sequence[Evidence]) -> tuple[list[Alias], list[Suspicion]]:
    """No alias erases a cell, involves a pool, or joins two ids of one cohort."""
    ranks = {item: rank for rank, item in enumerate(registry.ids)}
    members = {person: list(ids) for person, ids in registry.person_ids.items()}
    persons = {item: person for person, ids in members.items() for item in ids}
    aliases, suspicions = [], []
    for first, second, _ in (item for item in evidence if item.is_proof):
        if first.id in persons and second.id in persons:
            older, newer = sorted((persons[first.id], persons[second.id]), key=ranks.__getitem__)
            has_common_cohort = {item.cohort for item in members[older]} & {item.cohort for item in members[newer]}
            if not (has_common_cohort or registry.has_withdrawn_person([older, newer])):
                aliases.append(Alias(newer, (older,)))
                persons |= dict.fromkeys(members[newer], older)
                members[older] += members.pop(newer)
    for item in evidence:
        for holder, other in ((item.first, item.second), (item.second, item.first)):
            if other.id and holder.id is None:
                suspicions.append(Suspicion(other.id, None, holder.dataset_name, holder.digest))
            elif other.id and holder.id and persons.get(holder.id, holder.id) != persons.get(other.id, other.id):
                suspicions.append(Suspicion(other.id, holder.id))
    return aliases, suspicions


def describe_links(registry: Registry, aliases: Sequence[Alias], cohorts: set[str]) -> Iterator[str]:
    """Yield a line for each pair of cohorts with `aliases`, and for each with equal ids of different persons."""
    linked, unlinked, spellings = defaultdict(list), defaultdict(list), defaultdict[str, list[DonorId]](list)
    for alias in aliases:
        linked[alias.targets[0].cohort, alias.id.cohort].append(alias.id)
    donors = (donor for attribution in registry.attributions.values() for donor in attribution.donors.values())
    for item in dict.fromkeys(owner for donor in donors for owner in donor.owner_ids):
        for other in spellings[item.normal_form]:
            if cohorts & {item.cohort, other.cohort} and len(registry.find_persons([item, other])) > 1:
                unlinked[other.cohort, item.cohort].append(item)
        spellings[item.normal_form].append(item)
    for (first_cohort, second_cohort), ids in linked.items():
        yield f"{len(ids):,} donor(s) of {second_cohort} are in {first_cohort} too, and count as the same persons"
    for (first_cohort, second_cohort), ids in unlinked.items():
        yield (
            f"{len(ids):,} id(s), such as {ids[0].text!r}, are in both {first_cohort} and {second_cohort}, and count "
            "as different persons. For each who is one person, run `fedmatch site donors link "
            f"{first_cohort}:{ids[0].text} {second_cohort}:{ids[0].text}`"
        )
