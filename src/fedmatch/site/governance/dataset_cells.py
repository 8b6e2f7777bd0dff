"""What a withdrawal can learn about the cells of one dataset, from its files and from what is left of its source."""

import hmac
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.prepare import verify_source
from fedmatch.datasets.source_cells import (
    add_file_column,
    hash_source,
    locate_cells,
    pair_names,
    read_cell_files,
    read_ids,
)
from fedmatch.datasets.sources.base import CellSource, Interpretation, Sample, StoredNames
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.commands.imports import materialize_source
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.site.storage.sources import get_source_thread_count, list_interpretations
from fedmatch.site.storage.suppression import select_spellings
from fedmatch.site.storage.tombstones import list_withdrawals

_MIN_FOUND_FRACTION = 0.25
"""Of a dataset's cells, for a file to count as its source."""


class Donors(NamedTuple):
    indices: Array
    """For each input row, an index into `ids` and `tokens`; -1 if it is unknown or erased."""
    ids: tuple[str, ...]
    """An id is empty if only its token is known."""
    tokens: tuple[str, ...]


class OpenSource(NamedTuple):
    path: Path
    samples: tuple[Sample, ...]
    cells: CellSource
    rows: Array
    """The source row of each input row of the dataset; -1 if the source no longer has that cell."""


class DatasetCells:
    """Arrays have an element for each input row. `donor_column` applies if the dataset was prepared without one."""

    def __init__(
        self, layout: SiteLayout, digest: str, registrations: Sequence[Registration], column: str, resources: ExitStack
    ) -> None:
        self._layout, self._resources, self.registrations = layout, resources, registrations
        self.name = registrations[0].info.name if registrations else digest
        self.dataset, self.withdrawals = open_dataset(layout, digest), list_withdrawals(layout, digest)
        self.digest, self.donor_column = digest, self.dataset.options.donor_column or column
        self.is_synthetic = any(not isinstance(item.source, str) for item in registrations)
        self.source_error = "the catalog does not list it"
        self._source_states: list[tuple[Registration, object]] = []
        self._hashes: dict[tuple[str, ...], Array] = {}
        self.is_erased = np.zeros(len(self.read_names()), bool)
        self.is_searched = np.zeros_like(self.is_erased)
        """Erased after a comparison with all datasets. Release 0.3.0, which stored no requested dataset, made none."""
        self.stored_hashes = np.zeros(len(self.is_erased), np.uint64)
        if self.dataset.cell_hashes is not None:
            self.stored_hashes = self.dataset.restore_input_order(self.dataset.cell_hashes)
        for withdrawal in self.withdrawals:  # It has the hashes of its rows as a set.
            self.is_erased[withdrawal.rows] = True
            self.is_searched[withdrawal.rows] = bool(withdrawal.requested_dataset)
            self.stored_hashes[withdrawal.rows[: len(withdrawal.cell_hashes)]] = withdrawal.cell_hashes
        self.donors = self._read_donors()

    def read_names(self) -> Any:
        """Return the cell names from a view of their own, because all of a site's names may not fit into memory."""
        return open_dataset(self._layout, self.digest).read_cell_names()

    def compute_token(self, donor: str) -> str:
        """Return a withdrawal's name outside the site. Only the holder of the dataset can tell whom it concerns."""
        return hmac.new(self.dataset.secret, b"withdrawal\0" + donor.encode(), "sha256").hexdigest()

    def compute_indirect_token(self, token: str) -> str:
        """Return what replaces a donor's `token` if the withdrawal has named the person in another dataset."""
        return self.compute_token("\1" + token)

    @cached_property
    def files(self) -> set[Path]:
        return {
            Path(item.source, path).resolve()
            for item in self.registrations
            for path in [sample.path for sample in item.options.source.samples] or [""]
            if isinstance(item.source, str)
        }

    def _open_source(self, registration: Registration) -> OpenSource:
        dataset, options, thread_count = self.dataset, registration.options.source, get_source_thread_count()
        scratch_directory = self._resources.enter_context(create_scratch_directory(self._layout))
        path = materialize_source(registration.source, scratch_directory, thread_count)
        stored: Interpretation | StoredNames | None = registration.interpretation
        if dataset.format_version == 1:
            stored = StoredNames(dataset.linkable_features, self.read_names())
        cells = self._resources.enter_context(open_source(path, dataset.side, add_file_column(options), stored=stored))
        if dataset.cell_hashes is None:
            verify_source(dataset, cells, thread_count=thread_count)
            return OpenSource(path, options.samples, cells, np.arange(cells.cell_count))
        name_rows = pair_names(self.read_names(), cells.read_cell_names())
        rows = locate_cells(self.stored_hashes, hash_source(cells, dataset.feature_names), name_rows)
        is_expected = ~self.is_erased & (self.stored_hashes != 0)
        if np.count_nonzero(rows[is_expected] >= 0) <= _MIN_FOUND_FRACTION * is_expected.sum():
            raise InputError(f"{path} has other cells than those that were prepared")
        return OpenSource(path, options.samples, cells, rows)

    @cached_property
    def source(self) -> OpenSource | None:
        """None if no source with the dataset's cells can be read; `source_error` then says why."""
        for registration in (
            item for named in self.registrations for item in list_interpretations(named, self.dataset)
        ):
            try:
                registration = registration.select_existing_samples()
                self._source_states.append((registration, registration.read_source_state().digest))
                return self._open_source(registration)
            except (InputError, UnavailableError, OSError) as error:
                self.source_error = str(error)
        return None

    def check_source_unchanged(self) -> None:
        for registration, state in self._source_states:
            if registration.read_source_state().digest != state:
                raise UnavailableError(
                    f"the source {registration.source} changed during the search; repeat the command"
                )

    def locate_remaining_cells(self) -> tuple[CellSource, Array]:
        """Return the source and its `OpenSource.rows`; raise `InputError` unless it has every remaining cell."""
        self._resources.callback(self.check_source_unchanged)
        if self.source is None:
            raise InputError(self.source_error)
        if (self.source.rows[~self.is_erased] < 0).any():
            raise InputError(f"the source {self.source.path} lacks cells of dataset {self.name}")
        return self.source.cells, self.source.rows

    @property
    def feature_names(self) -> tuple[str, ...]:
        return self.dataset.feature_names or (self.source.cells.feature_names if self.source else ())

    def compute_hashes(self, feature_names: tuple[str, ...]) -> Array | None:
        """Return each cell's hash over `feature_names`, or 0 if it is unknown; None if that needs a lost source."""
        if feature_names == self.dataset.feature_names:
            return self.stored_hashes
        if feature_names not in self._hashes and self.source:
            with suppress(InputError, UnavailableError):
                hashes = hash_source(self.source.cells, feature_names)
                self._hashes[feature_names] = np.append(hashes, np.uint64(0))[self.source.rows]
        return self._hashes.get(feature_names)

    def _read_source(
        self, read: Callable[[CellSource], tuple[Array, tuple[str, ...]]]
    ) -> tuple[Array, tuple[str, ...]]:
        if self.source:
            with suppress(InputError, UnavailableError):
                indices, values = read(self.source.cells)
                return np.append(indices, -1)[self.source.rows], values
        return np.full(len(self.is_erased), -1), ()

    def read_column(self, column: str) -> tuple[Array, tuple[str, ...]]:
        """Return each cell's index into the present values of the source's `column`, or -1, and those values."""
        return self._read_source(lambda cells: read_ids(cells, column))

    def read_files(self) -> tuple[Array, tuple[str, ...]]:
        """Like `read_column`, for the resolved path of each cell's file."""
        indices, paths = self._read_source(read_cell_files)
        return indices, tuple(str((self.source.path / path).resolve()) for path in paths if self.source)

    def _read_donors(self) -> Donors:
        if self.dataset.cell_donors is not None:
            indices, ids = self.dataset.restore_input_order(self.dataset.cell_donors), self.dataset.donor_names
            # Release 0.3.0 also erased the id that the steward had named, where it is that of somebody else.
            all_ids = sorted(set(filter(None, ids)).union(*(item.ids for item in self.withdrawals)))
            if "" in ids and len(all_ids) == len(ids):
                ids = tuple(all_ids)
            return Donors(indices, ids, tuple(map(self.compute_token, ids)))
        indices, ids = self.read_column(self.donor_column)
        tokens = tuple(map(self.compute_token, ids))
        for item in self.withdrawals:
            if item.donor_tokens and item.donor_column == self.donor_column:
                ids_by_token = dict(zip(tokens, ids, strict=True))
                indices, tokens = item.row_donors, item.donor_tokens
                ids = tuple(ids_by_token.get(token, "") for token in tokens)
        return Donors(np.where(self.is_erased, -1, indices), ids, tokens)

    @property
    def has_all_donors(self) -> bool:
        """Whether the donor column could be read for every remaining cell."""
        is_read = self.is_erased | (self.donors.indices >= 0)
        return bool(is_read.all() or (self.donors.ids and self.source and (is_read | (self.source.rows >= 0)).all()))

    def select_donors(self, ids: Collection[str]) -> Array:
        """Return whether each cell has one of `ids`, or had it before its erasure."""
        erased_ids = [donor for item in self.withdrawals for donor in item.dataset_ids]
        known_ids = {*self.donors.ids, *erased_ids}
        spellings = {other for donor in ids for other in select_spellings([donor], known_ids) if donor not in known_ids}
        tokens = set(map(self.compute_token, spellings.union(ids)))
        is_selected = np.append([token in tokens for token in self.donors.tokens], False)[self.donors.indices] > 0
        tokens |= set(map(self.compute_indirect_token, tokens))
        for item in self.withdrawals:
            is_selected[item.rows] |= not tokens.isdisjoint([item.token, *map(self.compute_token, item.dataset_ids)])
        return is_selected
