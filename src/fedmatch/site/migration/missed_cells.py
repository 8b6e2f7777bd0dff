"""Erases or suspects the cells of withdrawn persons that release 0.5.0 could miss."""

import hmac
from contextlib import suppress

import numpy as np

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.records import ErasedCells
from fedmatch.site.donors.registry import DatasetWithdrawal, Registry, read_registry
from fedmatch.site.donors.rows import read_donor_cells
from fedmatch.site.migration.blocks import Suspicion, add_suspicions
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import lock_datasets, open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


def _find_missed_cells(layout: SiteLayout, registry: Registry, item: DatasetWithdrawal) -> ErasedCells | None:
    attribution, dataset = registry.attributions[item.dataset_name, item.digest], open_dataset(layout, item.digest)
    token = hmac.new(item.token.encode(), b"missed cells", "sha256").hexdigest()
    arrays = read_donor_cells(layout, attribution, dataset, item.donors[0])
    cells = ErasedCells(item.donors, item.dataset_name, item.digest, token, arrays)
    return None if np.isin(cells.rows, read_withdrawn_rows(layout, item.digest)).all() else cells


def record_missed_cells(layout: SiteLayout) -> bool:
    """Record the rows of withdrawn donors that a prepared dataset still has. Return whether there were any.

    Their partitions are gone, so only a dataset with more cells than those is read.
    """
    registry, missed = read_registry(layout), list[ErasedCells]()
    for version in list_all_registrations(layout) if registry.dataset_withdrawals else ():
        key = version.info.digest, version.info.name
        if version.manifest and (items := [item for item in registry.dataset_withdrawals if item[::2] == key]):
            with suppress(DamagedDatasetError):  # It is lost, or its erasure is still to come.
                count = open_dataset(layout, key[0]).cell_count - len(read_withdrawn_rows(layout, key[0]))
                if count > version.manifest.cell_count:
                    missed += filter(None, [_find_missed_cells(layout, registry, item) for item in items])
    for cells in missed:
        with lock_datasets(layout):
            write_tombstone(layout, cells)
    return bool(missed)


def suspect_readmitted_donors(layout: SiteLayout) -> None:
    """A new cohort gave erased cells to an equal id that had not withdrawn. A correction now keeps the old id too."""
    registry = read_registry(layout)
    donors = (donor for item in registry.attributions.values() for donor in item.donors.values())
    add_suspicions(
        layout,
        (
            Suspicion(donor.id, other)
            for donor in donors
            if not donor.cell_count and donor.id not in donor.owner_ids and registry.has_withdrawn_person([donor.id])
            for other in donor.reassigned_ids
            if other.normal_form == donor.id.normal_form
        ),
    )
