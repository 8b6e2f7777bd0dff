"""Provides the labels and genes of a dataset to a release or a filter, from a cache or from the cell store.

The reader is imported on demand, because a cached column needs none.
"""

import hashlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

import msgspec
import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.floors import Floors, PooledFeatures
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.verified import open_array
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.filters import select_cells
from fedmatch.releases.genes import find_gene_indices
from fedmatch.releases.interfaces import LabelledColumn, ReleaseError, describe_refusal
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.columns import ColumnStore, compute_annotation_digest
from fedmatch.site.storage.datasets import freeze_datasets
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import check_source_is_unchanged
from fedmatch.storage.files import lock_file
from fedmatch.system import count_cores

_MAX_THREAD_COUNT = 4
_Result = TypeVar("_Result")
_BLOCK_CELL_COUNT = 2**18


def apply_donor_floor(layout: SiteLayout, dataset: PreparedDataset, min_donor_count: int) -> PreparedDataset:
    """Return `dataset` with the floors of its releases, under a policy that requires `min_donor_count` donors.

    A dataset of format version 1 cannot be prepared again for its finished runs, so its releases pool up to the floor
    that the policy has at the first one. That floor then stays, because two poolings of a gene could be differenced.
    """
    if not (dataset.format_version == 1 and dataset.options.donor_column):
        return dataset
    frozen = ColumnStore(layout, dataset.digest, None).read_donors()
    floor = frozen[1] if frozen else max(dataset.floors.min_donor_count, min_donor_count)
    if floor < min_donor_count:
        raise PolicyError(f"the policy requires {min_donor_count} donors, but the dataset has released with {floor}")
    fields: dict[str, Any] = vars(dataset) | {"floors": Floors(dataset.floors.min_cell_count, floor)}
    return type(dataset)(**fields)  # `dataclasses.replace` would load every array.


class DatasetSender:
    """A `Sender`. With `is_dry_run` it gives the same values, but freezes nothing.

    `is_cell_column` is whether the policy declares that the requested column describes cells.
    """

    def __init__(
        self,
        layout: SiteLayout,
        registration: Registration,
        dataset: PreparedDataset,
        report_progress: Callable[[str, float], None] | None = None,
        *,
        is_dry_run: bool = False,
        is_cell_column: bool = False,
    ) -> None:
        self._layout, self._registration, self._dataset = layout, registration, dataset
        self._report_progress, self._is_dry_run, self._is_cell_column = report_progress, is_dry_run, is_cell_column
        self._store = ColumnStore(layout, dataset.digest, registration.info.name, is_cell_column)

    @contextmanager
    def _lock_store(self) -> Iterator[None]:
        layout, digest = self._layout, self._dataset.digest
        with lock_file(layout.directory / "column-writes.lock"), freeze_datasets(layout):
            is_registered = any(self._registration.key == item.key for item in list_all_registrations(layout))
            if not is_registered or list_withdrawals(layout, digest):
                raise ReleaseError("the dataset has been removed, or a donor has been withdrawn from it")
            yield

    def _read_donors(self, source: CellSource) -> Array | None:
        """Return the donor codes in stored order. Version 1 did not store them, so they are frozen at first use."""
        dataset, column = self._dataset, self._registration.options.donor_column
        floor = dataset.floors.min_donor_count
        if dataset.cell_donors is not None or column is None:
            return None if dataset.cell_donors is None else dataset.cell_donors[:]
        from fedmatch.datasets.preparation.donors import read_donors

        with self._lock_store():
            if frozen := self._store.read_donors():
                if frozen[1] != floor:
                    raise UnavailableError("the donor floor changed while a release was being computed")
                self._store.repair_donors()
                return frozen[0]
            donors = read_donors(source, column, checks_values=False)[0][dataset.cell_order[:]]
            if donors.max() + 1 < floor:
                raise PolicyError(f"the policy requires {floor} donors, and the dataset has fewer")
            if not self._is_dry_run:
                self._store.write_donors(donors, floor)
        return donors

    def pool_genes(self, genes: Sequence[str]) -> PooledFeatures:
        features = self.map_pooled_features(lambda feature: feature, genes)
        return PooledFeatures(*map(np.concatenate, zip(*features, strict=True)))

    def map_pooled_features(self, function: Callable[[PooledFeatures], _Result], names: Sequence[str]) -> list[_Result]:
        from fedmatch.datasets.preparation.released_means import map_pooled_features
        from fedmatch.datasets.preparation.workers import Workers

        workers = Workers(min(count_cores(), _MAX_THREAD_COUNT), self._report_progress)
        with open_version_cells(self._layout, self._registration) as source:
            features, rows = np.unique(find_gene_indices(source.feature_names, names), return_inverse=True)
            results = list(map_pooled_features(function, self._dataset, source, features, workers))
        return [results[row] for row in rows]

    def summarize_features(
        self, key: str, summarize: Callable[[PooledFeatures], bytes], names: Sequence[str]
    ) -> list[bytes]:
        summaries = self._store.read_cached_features(key)
        if missing := [name for name in names if name not in summaries]:
            summaries |= zip(missing, self.map_pooled_features(summarize, missing), strict=True)
            if not self._is_dry_run:
                with self._lock_store(), suppress(OSError):  # Without the cache, the next release repeats the work.
                    self._store.write_cached_features(key, self._store.read_cached_features(key) | summaries)
        return [summaries[name] for name in names]

    def label_column(self, column: str) -> LabelledColumn:
        """Return the labels of the imported `column`. Every refusal has the reason of `describe_refusal`."""
        dataset = self._dataset
        if column == self._registration.options.donor_column:
            raise PolicyError(describe_refusal(column))
        fingerprint = self._registration.read_source_state().fingerprint
        if labelled := self._store.read_cached_column(column, fingerprint):
            return labelled
        from fedmatch.datasets.store.columns import TooManyValuesError

        check_source_is_unchanged(self._layout, self._registration)
        with open_version_cells(self._layout, self._registration) as source:
            if column not in source.column_names:
                raise ReleaseError(describe_refusal(column))
            try:
                annotations, donors = source.read_column(column), self._read_donors(source)
            except TooManyValuesError as error:
                raise ReleaseError(describe_refusal(column)) from error
        del source  # It holds four bytes for each cell.
        codes, order = np.empty_like(annotations.codes), open_array(dataset, "cell_order")
        for cells in list_ranges(len(codes), _BLOCK_CELL_COUNT):
            codes[cells] = annotations.codes.take(order[cells])
        labelled = label_metacells(
            dataset, column, annotations.categories, codes, donors, is_cell_column=self._is_cell_column
        )
        if fingerprint and not self._is_dry_run:
            with self._lock_store():
                self._store.write_cached_column(column, fingerprint, labelled)
        return labelled

    def record_column(self, column: str) -> None:
        """Store the digest of `column`, so that an import of other annotations need not end an atlas's version."""
        annotation_digest = compute_annotation_digest(self._registration)
        if not annotation_digest or self._store.read_value_digest(column, annotation_digest) is not None:
            return
        from fedmatch.datasets.store.columns import TooManyValuesError

        value_digest = b""  # A column that cannot be read is refused in every import.
        with open_version_cells(self._layout, self._registration) as source, suppress(TooManyValuesError):
            if column in source.column_names:
                values = source.read_column(column)
                digest = hashlib.sha256(msgspec.msgpack.encode(list(map(str, values.categories))))
                digest.update(np.ascontiguousarray(values.codes).data)
                value_digest = digest.digest()
        with self._lock_store():
            self._store.write_value_digest(column, annotation_digest, value_digest)

    def freeze_filter(self, cell_filter: CellFilter) -> None:
        """Store the masks of `cell_filter` at its first use. Raise if it is refused or now selects other cells."""
        fingerprint = self._registration.read_source_state().fingerprint
        masks = select_cells(cell_filter, self.label_column(cell_filter.column), self._dataset.metacell_count)
        with self._lock_store():
            stored_masks = self._store.read_masks(cell_filter)
            first_masks = stored_masks or self._read_unnamed_masks(cell_filter) or masks
            if not np.array_equal(first_masks[0], masks[0]):
                raise ReleaseError(describe_refusal(cell_filter.column))
            if stored_masks is None:
                self._store.write_masks(cell_filter, *masks)
            else:
                self._store.repair_masks(cell_filter)
            self._store.mark_masks_current(cell_filter, fingerprint, masks[1])

    def _read_unnamed_masks(self, cell_filter: CellFilter) -> tuple[Array, Array] | None:
        """Return the masks that a release up to 0.3.0 stored, unless they may be of another name's source."""
        digest = self._dataset.digest
        if sum(item.info.digest == digest for item in list_all_registrations(self._layout)) > 1:
            return None
        return ColumnStore(self._layout, digest, None).read_masks(cell_filter)
