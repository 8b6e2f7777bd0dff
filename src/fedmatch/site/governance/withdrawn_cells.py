"""Recognizes a withdrawn donor's cells in a later preparation, where they have another id."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import cache, lru_cache, partial

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_cells import find_reduced_rows, find_rows_by_content, match_hashes
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import FedmatchError, InputError
from fedmatch.site.governance.dataset_cells import DatasetCells
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories, read_withdrawn_rows
from fedmatch.site.storage.deferred_searches import list_undecided_searches
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.suppression import hash_dataset_cells
from fedmatch.site.storage.tombstones import UndecidedSearch, Withdrawal, find_requested_dataset


def _find_rows_by_hashes(
    dataset: PreparedDataset, withdrawal: Withdrawal, hash_cells: Callable[[tuple[str, ...]], Array]
) -> Array:
    """Return the rows of `dataset` that have the tombstone's hashes, or would have them with one further value."""
    names, donor_hashes = withdrawal.feature_names, withdrawal.cell_hashes
    is_missing = ~np.isin(names, dataset.feature_names)
    rows = find_rows_by_content(hash_cells(dataset.feature_names), donor_hashes)
    if len(rows) or 2 * is_missing.sum() >= len(names):
        return rows
    rows = find_rows_by_content(hash_cells(names), donor_hashes)
    return rows if len(rows) or not is_missing.any() else find_reduced_rows(hash_cells(names), donor_hashes, is_missing)


def _find_rows_by_source(
    dataset: PreparedDataset,
    withdrawal: Withdrawal,
    hash_cells: Callable[[tuple[str, ...]], Array],
    known: DatasetCells,
) -> Array:
    """Return the rows of `dataset` that equal the donor's rows in the source of `known`, on the common features."""
    if known.dataset.side != dataset.side or known.is_synthetic:
        return np.zeros(0, int)
    names = tuple(sorted(set(known.feature_names).intersection(dataset.feature_names)))
    if not names or (known_hashes := known.compute_hashes(names)) is None:
        return np.zeros(0, int)
    is_withdrawn, unknown = np.isin(np.arange(len(known_hashes)), withdrawal.rows), np.full(dataset.cell_count, -1)
    return np.flatnonzero(match_hashes(known_hashes, is_withdrawn, hash_cells(names), unknown, unknown).is_own)


def _find_withdrawn_rows(
    dataset: PreparedDataset,
    withdrawal: Withdrawal,
    hash_cells: Callable[[tuple[str, ...]], Array],
    open_cells: Callable[[str], DatasetCells],
) -> Array:
    rows, names = _find_rows_by_hashes(dataset, withdrawal, hash_cells), set(withdrawal.feature_names)
    if not (len(rows) or (names and names <= set(dataset.feature_names))):
        with suppress(FedmatchError):  # That dataset may be removed or lost.
            rows = _find_rows_by_source(dataset, withdrawal, hash_cells, open_cells(withdrawal.digest))
    return rows


def _open_cells(layout: SiteLayout, resources: ExitStack, digest: str) -> DatasetCells:
    """Close the dataset that `resources` holds, and open the dataset `digest`."""
    resources.close()
    registrations = [item for item in list_all_registrations(layout) if item.info.digest == digest]
    return DatasetCells(layout, digest, registrations, "", resources)


def _create_suspected_withdrawal(layout: SiteLayout, search: UndecidedSearch) -> Withdrawal:
    """Return the tombstone that the remaining `search.suspected_rows` would have."""
    create_withdrawal = partial(Withdrawal, search.donor, (), "", search.dataset_name, search.digest, "")
    sample = create_withdrawal(search.compressed_arrays)
    is_remaining = ~np.isin(sample.rows, read_withdrawn_rows(layout, search.digest))
    rows, hashes = sample.rows[is_remaining], np.setdiff1d(sample.cell_hashes[is_remaining], np.zeros(1, np.uint64))
    return create_withdrawal(Withdrawal.compress_arrays(rows, hashes, rows[:0], sample.feature_names))


def check_no_suspected_cells(layout: SiteLayout, dataset: PreparedDataset) -> None:
    """Raise `InputError` if the new `dataset` has cells for which another dataset, even a removed one, is undecided."""
    searches, stored_digests = list_undecided_searches(layout, includes_unstored=True), list_stored_directories(layout)
    if dataset.digest in {*stored_digests, *(search.digest for search in searches)}:  # The withdrawal has searched it.
        return
    hash_cells = cache(partial(hash_dataset_cells, dataset))
    with ExitStack() as resources:
        open_cells = lru_cache(maxsize=1)(partial(_open_cells, layout, resources))
        for search in searches:
            if len(_find_withdrawn_rows(dataset, _create_suspected_withdrawal(layout, search), hash_cells, open_cells)):
                remedy = (
                    search.describe_remedy(layout)
                    if search.digest in stored_digests
                    else f"that dataset, which is no longer stored, may have held a withdrawn donor: {search.reason}. "
                    "Delete that person's cells from the source. If it has none, state that by repeating "
                    f"`{search.format_command(layout)}`"
                )
                raise InputError(f"the source has cells of dataset {search.dataset_name}, and {remedy}")


def check_no_withdrawn_cells(layout: SiteLayout, dataset: PreparedDataset, withdrawals: Sequence[Withdrawal]) -> None:
    """Raise `InputError` if the new `dataset` has a withdrawn donor's cells under another id."""
    hash_cells = cache(partial(hash_dataset_cells, dataset))
    # Each successor has a tombstone with the same hashes. The dataset with the most tombstones stands for them all.
    counts = Counter(item.digest for item in withdrawals)
    ordered = sorted(withdrawals, key=lambda item: (counts[item.digest], item.digest))
    distinct = {item.cell_hashes.tobytes() or item.token: item for item in ordered}.values()
    with ExitStack() as resources:
        open_cells = lru_cache(maxsize=1)(partial(_open_cells, layout, resources))
        for withdrawal in sorted(distinct, key=lambda item: item.digest):
            if len(rows := _find_withdrawn_rows(dataset, withdrawal, hash_cells, open_cells)):
                if name := find_requested_dataset(withdrawal, withdrawals):
                    donor = f"donor {withdrawal.donor!r}, who was withdrawn from dataset {name}"
                else:
                    donor = f"a withdrawn donor in dataset {withdrawal.dataset_name}"
                raise InputError(
                    f"{len(rows):,} cells of the source, such as {dataset.read_cell_names()[rows[0]].as_py()!r}, are "
                    f"those of {donor}; delete all of that person's cells "
                    "from the source, or leave them out with --exclude"
                )
