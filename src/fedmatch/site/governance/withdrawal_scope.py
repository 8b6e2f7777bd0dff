"""What the withdrawal of a person concerns, before or after it, and what it cannot cover."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import sort_distinct
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.records import Attribution, DonorId, ErasedCells
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.donors.rows import iterate_cell_donors
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_registrations
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones


class AffectedVersion(NamedTuple):
    name: str
    digest: str
    donors: tuple[str, ...]
    """The values of the donor column that are the person's."""
    pools: tuple[str, ...]
    """The members of `donors` that also have other persons."""
    cell_count: int | None
    """None if the dataset cannot be read."""


class WithdrawalScope(NamedTuple):
    versions: list[AffectedVersion]
    registrations: list[Registration]
    """The current datasets among `versions`."""
    anonymous_names: list[str]
    """The datasets that have a version without donors."""
    equal_ids: list[DonorId]
    """The ids of other persons that equal one of the person's, in another cohort."""


def _count_cells(
    layout: SiteLayout, attribution: Attribution, values: set[str], erased: list[ErasedCells]
) -> int | None:
    erased = [item for item in erased if item.digest == attribution.digest and values.intersection(item.aliases)]
    erased_count = len(sort_distinct(np.concatenate([item.rows for item in erased]))) if erased else 0
    if not (values := values.intersection(attribution.donors).difference(*(item.aliases for item in erased))):
        return erased_count
    with suppress(DamagedDatasetError):
        is_counted = np.array([*(value in values for value in attribution.donors), False])
        blocks = iterate_cell_donors(layout, attribution, open_dataset(layout, attribution.digest))
        return erased_count + sum(int(np.count_nonzero(is_counted.take(donors))) for _, donors in blocks)
    return None


def _list_affected_versions(layout: SiteLayout, registry: Registry, person: DonorId) -> list[AffectedVersion]:
    """An earlier release's withdrawal has left the person's id only in `omitted_ids` and in `ErasedCells`."""
    keys = {(item.info.name, item.info.digest) for item in list_all_registrations(layout)}
    unregistered_digests = list_stored_directories(layout).keys() - {digest for _, digest in keys}
    erased, versions = list(read_tombstones(layout, ErasedCells).values()), []
    for key, attribution in registry.attributions.items():
        if key in keys or attribution.digest in unregistered_digests:
            donors = registry.select_donors(attribution, frozenset([person]))
            pools = tuple(value for value, donor in donors.items() if len(registry.find_persons(donor.owner_ids)) > 1)
            omitted = [item.text for item in attribution.omitted_ids if person in registry.find_persons([item])]
            if (count := _count_cells(layout, attribution, {*donors, *omitted}, erased)) or donors:
                versions.append(AffectedVersion(*key, tuple(donors), pools, count))
    return versions


def find_scope(layout: SiteLayout, person: DonorId) -> WithdrawalScope:
    registry = read_registry(layout)
    versions = _list_affected_versions(layout, registry, person)
    current = {(item.info.name, item.info.digest): item for item in list_registrations(layout)}
    stored = list_all_registrations(layout)
    forms = {item.normal_form for item in registry.person_ids[person]}
    return WithdrawalScope(
        versions,
        [current[key] for item in versions if (key := (item.name, item.digest)) in current],
        sorted({item.info.name for item in stored if (item.info.name, item.info.digest) not in registry.attributions}),
        [
            item
            for other, ids in registry.person_ids.items()
            for item in ids
            if item.normal_form in forms and other != person and other not in registry.withdrawn_persons
        ],
    )
