"""Decides which cells of one dataset are those of a donor in another. All arrays are in input order.

Unrelated cohorts share donor ids and cell names, and cells with few counts can have equal values by chance. No single
equality therefore identifies a cell. See journal/withdrawal-coverage.md.
"""

from collections.abc import Callable
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.scan import find_hash_extensions
from fedmatch.datasets.prepared import PreparedDataset

MIN_PAIR_COUNT = 20
"""The number of cell pairs that `correlate_cells` needs."""
_MAX_PAIR_COUNT = 300
_MIN_AGREEMENT = 0.9
_MIN_FOUND_FRACTION = 0.1
_MIN_Z_SCORE = 5
_MAX_CACHED_DEVIATION_COUNT = 1 << 17

DeviationReader = Callable[[int], Array]
"""Returns the deviation of an input row's components from the mean of its meta-cell."""


class Match(NamedTuple):
    """Each field has a bool for each cell of the searched dataset."""

    is_own: Array
    """The other dataset has this cell as one of the withdrawn donor."""
    is_foreign: Array
    """The other dataset has this cell as one of somebody else."""
    is_suspected: Array
    """The evidence that the cell is the donor's suffices neither to erase it nor to use it."""


def find_members(values: Array, members: Array) -> Array:
    """Like `np.isin`, which first deduplicates both arrays and takes seconds for millions of hashes.

    The hash 0, of an empty or unknown cell, is never a member.
    """
    members = np.sort(members[members != 0])
    if len(members) == 0:
        return np.zeros(len(values), bool)
    return members[np.minimum(np.searchsorted(members, values), len(members) - 1)] == values


def find_repeated_hashes(hashes: Array) -> Array:
    """Return whether each of the nonzero `hashes` occurs more than once."""
    ordered = np.sort(hashes)
    return find_members(hashes, ordered[1:][ordered[1:] == ordered[:-1]])


def get_exclusive_hashes(hashes: Array, is_selected: Array) -> Array:
    """Return the nonzero `hashes` that only the selected cells have."""
    own_hashes = np.unique(hashes[is_selected & (hashes != 0)])
    return own_hashes[~find_members(own_hashes, hashes[~is_selected])]


def _exceeds_chance(match_count: Array, repeat_count: Array, other_repeat_count: Array) -> Array:
    """By the Cauchy-Schwarz inequality, the repeats within two sets of cells bound the chance matches between them."""
    expected_count = np.sqrt((repeat_count + 0.25) * (other_repeat_count + 0.25))
    return match_count > expected_count + _MIN_Z_SCORE * np.sqrt(expected_count) + 1


def _count_by_donor(donors: Array, is_counted: Array) -> Array:
    """Return, for each cell, the number of counted cells with the same element of `donors`."""
    return np.bincount(donors[is_counted] + 1, minlength=donors.max() + 2)[donors + 1]


def match_hashes(known_hashes: Array, is_withdrawn: Array, hashes: Array, donors: Array, name_rows: Array) -> Match:
    """Compare the `hashes` of the searched dataset with those of a dataset in which `is_withdrawn` marks the donor.

    `donors` has each searched cell's donor index, and `name_rows` the known row with its name; -1 stands for none.
    """
    is_known_repeated, is_repeated = find_repeated_hashes(known_hashes), find_repeated_hashes(hashes)
    is_found = find_members(hashes, get_exclusive_hashes(known_hashes, is_withdrawn))
    is_foreign = find_members(hashes, known_hashes[~is_withdrawn & ~is_known_repeated]) & ~is_repeated
    if not _exceeds_chance(is_foreign.sum(), is_known_repeated.sum(), is_repeated.sum()):
        is_foreign[:] = False
    is_distinct = np.zeros(len(hashes), bool)
    is_distinct[np.flatnonzero(is_found)[np.unique(hashes[is_found], return_index=True)[1]]] = True

    is_paired = (name_rows >= 0) & is_withdrawn[name_rows]
    is_equal = is_paired & (hashes == known_hashes[name_rows])
    equal_counts = _count_by_donor(donors, is_equal & is_distinct)
    is_own = is_equal & (2 * equal_counts >= _count_by_donor(donors, is_paired & (hashes != 0))) & (equal_counts > 0)

    repeat_counts = np.count_nonzero(is_known_repeated & is_withdrawn), _count_by_donor(donors, is_repeated)
    is_significant = _exceeds_chance(_count_by_donor(donors, is_distinct & ~is_own), *map(np.asarray, repeat_counts))
    has_no_repeats = not (is_known_repeated.any() or is_repeated.any())
    is_subset = has_no_repeats and np.mean(is_found | is_foreign) >= _MIN_AGREEMENT
    is_own |= is_found & (is_significant | is_subset)
    is_frequent = 2 * is_distinct.sum() >= len(np.unique(known_hashes[is_withdrawn]))
    return Match(is_own, is_foreign, is_found & ~is_own & (has_no_repeats or (is_frequent and not is_own.any())))


def extend_to_donors(match: Match, donors: Array, is_confirmed: Array) -> Match:
    """Add the cells that `is_confirmed` marks, of each id whose shared cells are all `match.is_own`.

    Shared cells do not show that an id names one person, as it may be a pool. Its other cells are therefore suspected,
    unless they are `match.is_foreign`.
    """
    has_own_id = (donors >= 0) & (_count_by_donor(donors, match.is_own) > 0)
    is_own = match.is_own | (has_own_id & is_confirmed & (_count_by_donor(donors, match.is_foreign) == 0))
    is_suspected = match.is_suspected | (has_own_id & ~match.is_foreign)
    return Match(is_own, match.is_foreign, is_suspected & ~is_own)


def find_rows_by_content(hashes: Array, donor_hashes: Array) -> Array:
    """Return the rows whose `hashes` are among the exclusive `donor_hashes`; none if chance explains them."""
    rows = np.flatnonzero(find_members(hashes, donor_hashes))
    count, repeat_count = np.asarray(len(np.unique(hashes[rows]))), find_repeated_hashes(hashes).sum()
    is_frequent = count >= _MIN_FOUND_FRACTION * len(donor_hashes)
    return rows if is_frequent or _exceeds_chance(count, repeat_count, repeat_count) else rows[:0]


def find_reduced_rows(hashes: Array, donor_hashes: Array, is_missing: Array) -> Array:
    """Like `find_rows_by_content`, for a sample of the cells that lack one value of a feature that `is_missing`."""
    sample = donor_hashes[:_MAX_PAIR_COUNT]
    indices = find_hash_extensions(hashes, sample, is_missing)
    rows = np.flatnonzero(indices >= 0)
    chance_count = find_repeated_hashes(hashes).sum() + len(sample) * len(hashes) * is_missing.sum() / 2**32
    return rows if _exceeds_chance(np.asarray(len(np.unique(indices[rows]))), chance_count, chance_count) else rows[:0]


def has_numbered_names(names: pa.Array) -> bool:
    """Return whether most `names` end in another number than the previous one, as row numbers do and barcodes don't."""
    names = names.filter(pc.greater(pc.binary_length(names), 0))
    numbers = pc.struct_field(pc.extract_regex(names, r"(?P<number>\d+)$"), 0)
    return bool(2 * pc.not_equal(numbers[1:], numbers[:-1]).true_count > len(names))


def create_deviation_reader(dataset: PreparedDataset) -> DeviationReader:
    """The reader has a cache, because a cell can be paired with one in each file of another dataset."""
    get_positions = cache(lambda: dataset.restore_input_order(np.arange(dataset.cell_count)))

    @lru_cache(maxsize=_MAX_CACHED_DEVIATION_COUNT)
    def read_deviation(row: int) -> Array:
        position, offsets = get_positions()[row], dataset.metacell_offsets
        metacell = np.searchsorted(offsets, position, "right") - 1
        members = dataset.cell_components[offsets[metacell] : offsets[metacell + 1]] * dataset.component_scales
        remaining_count = max(np.count_nonzero(members.any(axis=1)), 1)
        return members[position - offsets[metacell]] - members.sum(axis=0) / remaining_count

    return read_deviation


def _compute_similarities(read_deviation: DeviationReader, rows: Array) -> Array:
    """Return the cosine similarities between the deviations of the cells `rows` from their meta-cells' means."""
    deviations = list(map(read_deviation, rows.tolist()))
    directions = np.array(deviations) / np.maximum(np.linalg.norm(deviations, axis=1, keepdims=True), 1e-12)
    return (directions @ directions.T)[np.triu_indices(len(rows), 1)]


def correlate_cells(first: DeviationReader, first_rows: Array, second: DeviationReader, second_rows: Array) -> float:
    """Return how alike the measurement noise of paired cells is, from 0 to 1; 0 unless that is significant.

    This needs no source, and recognizes cells after another normalization. Equal cell types alone give 0.
    """
    if len(first_rows) < MIN_PAIR_COUNT:
        return 0.0
    pairs = np.linspace(0, len(first_rows) - 1, min(len(first_rows), _MAX_PAIR_COUNT)).astype(int)
    similarities = _compute_similarities(first, first_rows[pairs]), _compute_similarities(second, second_rows[pairs])
    products = similarities[0] * similarities[1]
    if products.sum() <= _MIN_Z_SCORE * np.linalg.norm(products):
        return 0.0
    return float(products.sum() / np.prod(np.linalg.norm(similarities, axis=1)))
