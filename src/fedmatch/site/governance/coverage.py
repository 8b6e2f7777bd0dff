"""Finds a withdrawn donor's cells in all datasets of a site.

An id such as "P1" can name different people in unrelated datasets, and erasure is irreversible. The id therefore
selects cells only in the versions of the named dataset. Elsewhere, a cell is withdrawn if it is a copy of a withdrawn
one, or if it shares a dataset or a file with one, and has the named id in a donor column of the same name.
Any weaker evidence makes it suspected. See journal/withdrawal-coverage.md.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_cells import (
    MIN_PAIR_COUNT,
    Match,
    correlate_cells,
    create_deviation_reader,
    extend_to_donors,
    find_members,
    find_repeated_hashes,
    has_numbered_names,
    match_hashes,
)
from fedmatch.datasets.source_cells import pair_names, split_sample_prefixes
from fedmatch.datasets.sources.samples import SAMPLE_COLUMN
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.governance.dataset_cells import DatasetCells
from fedmatch.site.storage.suppression import has_donor, select_spellings

_MIN_SUSPECTED_CORRELATION = 0.1
_MIN_CERTAIN_CORRELATION = 0.3
_SCREENING_PAIR_COUNT = 100


@dataclass
class Coverage:
    """What a withdrawal has found in one dataset, with a bool for each input row."""

    cells: DatasetCells
    is_withdrawn: Array
    is_undisputed: Array
    """Withdrawn, and not merely for its id while another dataset has it as a cell of somebody else."""
    is_suspected: Array
    is_other_person: Array
    """The first covered dataset, whose ids define the person, gives the cell to somebody else."""
    lost_source: str = ""
    """Why the values could not be compared with those of the donor's cells."""
    is_unknown: bool = False
    """Whether nothing else could be compared either."""


def _list_feature_orders(known: DatasetCells, other: DatasetCells) -> Iterator[tuple[tuple[str, ...], bool]]:
    """Yield the feature lists to hash the cells over, the cheapest first, and whether each is the common features.

    Over any other list, only the cells with no value outside the common features have equal hashes.
    """
    common_names = set(known.feature_names).intersection(other.feature_names)
    orders = dict.fromkeys([known.feature_names, other.feature_names, tuple(sorted(common_names))])
    for names in sorted(orders, key=len) if common_names else ():
        yield names, len(names) == len(common_names)


def _find_lost_cells(cells: DatasetCells, hashes: Array, is_needed: Array) -> Array:
    return (hashes == 0) & (cells.stored_hashes != 0) & is_needed


def _is_sample_column(cells: DatasetCells, column: str) -> bool:
    """Return whether `column` comes from a sample sheet or from the names of the files, instead of their content."""
    assert cells.source is not None
    samples = cells.source.samples
    if any(column in sample.annotations for sample in samples):
        return True
    if column != SAMPLE_COLUMN or not samples:
        return False
    (indices, values), (file_indices, paths) = cells.read_column(column), cells.read_files()
    names = {str((cells.source.path / sample.path).resolve()): sample.name for sample in samples}
    name_indices = [values.index(names[path]) if names.get(path) in values else -1 for path in paths]
    return np.array_equal(np.array([*name_indices, -1])[file_indices], indices)


def _list_exclusive_values(indices: Array, values: Sequence[str], is_selected: Array) -> set[str]:
    return {values[index] for index in np.setdiff1d(indices[is_selected], indices[~is_selected]) if index >= 0}


def _list_stored_ids(cells: DatasetCells, is_selected: Array) -> set[str]:
    return _list_exclusive_values(cells.donors.indices, cells.donors.ids, is_selected) - {""}


def _select_values(indices: Array, values: Sequence[str], selected_values: set[str]) -> Array:
    return np.array([*(value in selected_values for value in values), False])[indices]


def _select_ids(cells: DatasetCells, column: str, ids: set[str]) -> Array:
    """Return whether each cell has a spelling of one of `ids` in `column`."""
    if column == cells.donor_column:
        return cells.select_donors(ids)
    indices, values = cells.read_column(column)
    spellings = ids.union(select_spellings(ids.difference(values), values))
    return _select_values(indices, values, spellings)


def _select_other_persons(cells: DatasetCells, first: Coverage) -> Array:
    """Return whether the source of `cells` gives each cell another id in the donor column of the dataset `first`."""
    column = first.cells.donor_column
    indices, values = cells.read_column(column)
    has_id = indices >= 0
    if column == SAMPLE_COLUMN and cells.source and _is_sample_column(cells, column):  # Any file name is a value.
        has_id = _select_values(indices, values, set(first.cells.donors.ids))
    return has_id & ~_select_ids(cells, column, _list_stored_ids(first.cells, first.is_undisputed))


def _list_file_groups(is_selected: Array, file_indices: Array, name_indices: Array) -> Iterator[Array]:
    """Yield `is_selected`, and its part in each file if the selected `name_indices` are not unique."""
    yield is_selected
    if len(np.unique(name_indices[is_selected])) < is_selected.sum():
        yield from (is_selected & (file_indices == index) for index in np.unique(file_indices[is_selected]))


class _Comparison:
    """The evidence that cells of `other` are those that `is_withdrawn` marks in the dataset `known`."""

    def __init__(self, known: DatasetCells, is_withdrawn: Array, other: DatasetCells) -> None:
        self._known, self._is_withdrawn, self._other = known, is_withdrawn, other
        self._read_known, self._read_other = map(create_deviation_reader, (known.dataset, other.dataset))
        self._name_rows = pair_names(other.read_names(), self._known.read_names())
        self._common_files = set(map(str, self._known.files & other.files))
        self._is_own, self._is_foreign, self._is_suspected = np.zeros((3, len(other.is_erased)), bool)
        self.has_equal_values = np.zeros_like(self._is_own)
        """Whether each cell has the values of a marked cell, perhaps by chance."""
        self._has_known_values = np.zeros_like(self._is_own)
        """Whether each cell has the values of any cell of `known`."""
        self.is_compared = self.is_complete = True
        self.has_lost_cells = self._has_renamed_cells = False
        self._has_common_names = np.count_nonzero(self._name_rows >= 0) >= MIN_PAIR_COUNT

    def _compare_hashes(self, known_hashes: Array, hashes: Array) -> None:
        match = match_hashes(known_hashes, self._is_withdrawn, hashes, self._other.donors.indices, self._name_rows)
        self._is_own |= match.is_own
        self._is_foreign |= match.is_foreign
        self._is_suspected |= match.is_suspected
        self.has_equal_values |= find_members(hashes, known_hashes[self._is_withdrawn])
        if hashes.any() and known_hashes.any() and not known_hashes[self._is_withdrawn].all():
            self.has_equal_values |= (hashes == 0) & (self._other.stored_hashes == 0)  # Empty cells.
        self._has_known_values |= find_members(hashes, known_hashes)
        if hashes.any() and not known_hashes.all():
            self._has_known_values |= (hashes == 0) & (self._other.stored_hashes == 0)
        is_renamed = (self._name_rows < 0) | (hashes != known_hashes[self._name_rows])
        self._has_renamed_cells |= bool(((match.is_own | match.is_foreign) & is_renamed & ~self._other.is_erased).any())

    def _compare_values(self) -> None:
        known, other = self._known, self._other
        self._compare_hashes(known.stored_hashes, other.stored_hashes)
        has_equal_features = known.dataset.feature_names == other.dataset.feature_names != ()
        if has_equal_features or known.dataset.side != other.dataset.side or known.is_synthetic or other.is_synthetic:
            return
        orders = list(_list_feature_orders(known, other))
        self.is_compared = self.is_complete = bool(known.feature_names and other.feature_names and not orders)
        for names, is_common in orders:
            known_hashes = known.compute_hashes(names)
            if known_hashes is not None and (hashes := other.compute_hashes(names)) is not None:
                self._compare_hashes(known_hashes, hashes)
                self.is_compared |= is_common
                lost_cells = (
                    _find_lost_cells(known, known_hashes, self._is_withdrawn & ~known.is_searched),
                    _find_lost_cells(other, hashes, ~other.is_erased),
                )
                if is_common and not any(map(np.any, lost_cells)):
                    self.is_complete, self.has_lost_cells = True, False
                    return
                if is_common:  # Equal cells cannot be located in a renumbered source, although it has them.
                    self.has_lost_cells |= any(
                        (is_lost & ~find_repeated_hashes(cells.stored_hashes)).any()
                        for is_lost, cells in zip(lost_cells, (known, other), strict=True)
                    )

    def find_copies(self) -> Array:
        """Return whether each cell of the other dataset has the values of a marked cell."""
        self._compare_values()
        return self._is_own

    def find_donors(self) -> set[int]:
        """Return the donor indices that the other dataset gives to the cells with the marked cells' values."""
        return set(np.unique(self._other.donors.indices[self.find_copies()]).tolist()) - {-1}

    def _select_file_cells(self, column: str) -> tuple[Array, Array]:
        """Return whether each cell has the marked cells' id in `column`: in a file of those, and in any common file."""
        known, other = self._known, self._other
        assert known.source is not None
        ids = _list_exclusive_values(*known.read_column(column), self._is_withdrawn)
        uses_name, other_files = _is_sample_column(known, column), other.read_files()
        if uses_name or _is_sample_column(other, column):  # Sample sheets can differ.
            samples = (item for item in known.source.samples if has_donor(item, column, ids, uses_name=uses_name))
            files = {str((known.source.path / sample.path).resolve()) for sample in samples}
            has_id = _select_values(*other_files, files)
        else:
            file_indices, paths = known.read_files()
            files = {paths[index] for index in np.unique(file_indices[self._is_withdrawn]) if index >= 0}
            has_id = _select_values(*other.read_column(column), ids)
        return has_id & _select_values(*other_files, files), has_id & _select_values(*other_files, self._common_files)

    def _compare_files(self, first: Coverage) -> None:
        """A file with the cells of both datasets gives an id one meaning in that file, also without a shared cell.

        Only the id and the donor column of `first`, the first covered dataset, are known to name the person.
        """
        known, other, column = self._known, self._other, self._known.donor_column
        is_found = other.source.rows >= 0 if other.source else np.zeros(len(other.is_erased), bool)
        if known.source and other.source:
            first_column, first_ids = first.cells.donor_column, _list_stored_ids(first.cells, first.is_undisputed)
            is_suspected = np.logical_or(*self._select_file_cells(column))
            if _select_ids(known, first_column, first_ids)[self._is_withdrawn].any():
                is_in_file, has_id = self._select_file_cells(first_column)
                is_suspected = (is_suspected & ~_select_other_persons(other, first)) | is_in_file | has_id
                if not (_is_sample_column(known, first_column) or _is_sample_column(other, first_column)):
                    is_in_file &= _select_ids(other, first_column, first_ids)
                if other.donor_column != first_column:  # Only the same rows, such as in another layer, are certain.
                    is_in_file &= (self._name_rows >= 0) & self._is_withdrawn[self._name_rows]
                self._is_own |= is_in_file
            self._is_suspected |= is_suspected
            if other.donor_column == column:  # The donor's rows may have been deleted from the file.
                self._is_suspected |= (
                    other.select_donors(_list_stored_ids(known, self._is_withdrawn)) & ~is_found & ~self._is_own.any()
                )
        if known.dataset.side != other.dataset.side and bool(known.source) == bool(other.source):
            self._is_suspected |= (self._name_rows >= 0) & self._is_withdrawn[self._name_rows] & ~is_found

    def _correlate_pairs(
        self,
        known_rows: Array,
        is_paired: Array,
        if_damaged: float = _MIN_SUSPECTED_CORRELATION,
        max_pair_count: int | None = None,
    ) -> float:
        rows = np.flatnonzero(is_paired)[:max_pair_count]
        try:
            return correlate_cells(self._read_known, known_rows[rows], self._read_other, rows)
        except DamagedDatasetError:
            return if_damaged

    def _compare_components(self, known_rows: Array) -> None:
        """Test whether each cell is the cell `known_rows` of the known dataset, although no equal values show it."""
        is_paired = (known_rows >= 0) & ~self._known.is_erased[known_rows] & ~self._other.is_erased & ~self._is_foreign
        is_candidate, donors = is_paired & self._is_withdrawn[known_rows] & ~self._is_own, self._other.donors.indices
        if not is_candidate.any():
            return
        is_tested = is_candidate if is_candidate.sum() >= 3 * MIN_PAIR_COUNT else is_paired & ~self._is_own
        if self._correlate_pairs(known_rows, is_tested) < _MIN_SUSPECTED_CORRELATION:
            return
        self._is_suspected |= is_candidate
        if self._common_files or self._is_foreign.any():
            for is_selected in (is_candidate & (donors == donor) for donor in np.unique(donors[is_candidate])):
                self._is_own |= is_selected & (
                    self._correlate_pairs(known_rows, is_selected) >= _MIN_CERTAIN_CORRELATION
                )

    def _exceeds_adjacent_rows(self, known_rows: Array, is_paired: Array) -> bool:
        """Return whether the pairs correlate more than shifted ones. Files that are sorted alike correlate in both."""
        if not self._correlate_pairs(known_rows, is_paired, max_pair_count=_SCREENING_PAIR_COUNT):
            return False  # Most pairs of files end here, and their first rows are cached.
        max_baseline = self._correlate_pairs(known_rows, is_paired) - _MIN_SUSPECTED_CORRELATION
        shifted_rows = known_rows.copy()
        for shift in (1, -1):
            shifted_rows[is_paired] = np.roll(known_rows[is_paired], shift)
            if max_baseline < 0 or self._correlate_pairs(shifted_rows, is_paired, if_damaged=0.0) > max_baseline:
                return False
        return True

    def _compare_unprefixed_names(self) -> None:
        """Suspect the cells that resemble a marked one with the same name within its file.

        Every file may have that name, so each id is tested alone, and no cell is erased. If the files of one id repeat
        a name, each pair of files is tested too.
        """
        known, other, donors = self._known, self._other, self._other.donors.indices
        known_samples, samples = known.dataset.options.source.samples, other.dataset.options.source.samples
        if max(len(known_samples), len(samples)) < 2:
            return
        rows = np.flatnonzero(self._is_withdrawn & ~known.is_erased)
        known_files, known_names = split_sample_prefixes(known_samples, known.read_names().take(rows))
        files, names = split_sample_prefixes(samples, other.read_names())
        # Repeated values never make a cell foreign, but together with its full name they identify it.
        is_identified = (self._name_rows >= 0) & (other.stored_hashes == known.stored_hashes[self._name_rows])
        is_identified &= ~self._is_withdrawn[self._name_rows] & self._is_foreign.any()
        for is_known in _list_file_groups(np.ones(len(rows), bool), known_files, pair_names(known_names, known_names)):
            known_rows = np.append(rows[is_known], -1)[pair_names(names, known_names.filter(is_known))]
            is_candidate = (known_rows >= 0) & ~(other.is_erased | self._is_foreign | self._is_own | is_identified)
            for donor in np.unique(donors[is_candidate]):
                for is_selected in _list_file_groups(is_candidate & (donors == donor), files, known_rows):
                    self._is_suspected |= is_selected & self._exceeds_adjacent_rows(known_rows, is_selected)

    def _list_positional_pairings(self) -> Iterator[Array]:
        """Yield the known row of each cell, if both datasets have equally many cells, or equally many remaining."""
        is_known_remaining, is_remaining = ~self._known.is_erased, ~self._other.is_erased
        if len(is_known_remaining) == len(is_remaining):
            yield np.arange(len(is_remaining))
        elif is_known_remaining.sum() == is_remaining.sum():
            known_rows = np.full(len(is_remaining), -1)
            known_rows[is_remaining] = np.flatnonzero(is_known_remaining)
            yield known_rows

    def has_reliable_names(self) -> bool:
        """Return whether a donor's cell in both datasets would have one name.

        A subset or a sorted copy renumbers its rows, and an aggregation renumbers some donors' barcode suffixes.
        """
        known, other, is_paired = self._known, self._other, self._name_rows >= 0
        is_subset = bool((is_paired | other.is_erased).all())
        if not any(has_numbered_names(cells.read_names()) for cells in (known, other)):
            return is_subset or bool(
                2 * self._is_withdrawn[self._name_rows[is_paired]].sum() > self._is_withdrawn.sum()
            )
        return is_subset and self._correlate_pairs(self._name_rows, is_paired) >= _MIN_CERTAIN_CORRELATION

    def _create_match(self) -> Match:
        is_foreign = self._is_foreign & ~self._is_own
        return Match(self._is_own, is_foreign, self._is_suspected & ~is_foreign)

    def match_cells(self, first: Coverage, is_disputed: Array) -> Match:
        """`is_disputed` marks the cells that a covered dataset gives to somebody else. A file's id may pool them."""
        if self._known.dataset.source_hash == self._other.dataset.source_hash:
            self._is_own, self._is_foreign = self._is_withdrawn, ~self._is_withdrawn
            return self._create_match()
        self._compare_values()
        if self._common_files:
            is_equal = self._is_own.copy()
            self._compare_files(first)
            self._is_suspected |= self._is_own & is_disputed
            self._is_own &= is_equal | ~is_disputed
        if self._has_common_names:
            # Repeated values are never foreign. Under other names they pair by chance, and correlate by being alike.
            self._compare_components(np.where(self._has_renamed_cells & self._has_known_values, -1, self._name_rows))
        for known_rows in self._list_positional_pairings():
            self._compare_components(known_rows)
        self._compare_unprefixed_names()
        # The datasets overlap, but the sources lack some cells, and the names do not tell which those are.
        if not self.is_complete and self._has_renamed_cells and self._is_own.sum() < self._is_withdrawn.sum():
            self._is_suspected |= (self._other.donors.indices < 0) | ~self._is_own.any()
        return self._create_match()


class CoverageSearch:
    def __init__(self, datasets: Sequence[DatasetCells], current_digests: set[str]) -> None:
        """`current_digests` are the datasets that new runs can use."""
        self._current_digests = current_digests
        self.coverages = {item.digest: Coverage(item, *np.zeros((4, len(item.is_erased)), bool)) for item in datasets}
        self._is_foreign = {item.digest: np.zeros(len(item.is_erased), bool) for item in datasets}
        self.found_digests: list[str] = []
        """The datasets with cells of the donor, in the order of their discovery."""
        self._searched_keys: set[object] = set()

    def add_id(self, digest: str, donor: str) -> None:
        """Withdraw `donor` from a version of the named dataset, unless shared cells show that it is somebody else."""
        coverage = self.coverages[digest]
        is_selected = coverage.cells.select_donors([donor])
        if 2 * np.count_nonzero(is_selected & self._is_foreign[digest]) < np.count_nonzero(is_selected):
            if not self.found_digests:
                coverage.is_other_person = ~is_selected & (coverage.cells.donors.indices >= 0)
            self.add_cells(digest, is_selected)

    def add_cells(self, digest: str, is_selected: Array) -> None:
        """Withdraw the selected cells, and repeat the search of all datasets until it finds no further cell."""
        is_foreign = self._is_foreign[digest]
        queue = deque([digest] * self._store_match(digest, Match(is_selected, is_foreign, np.zeros_like(is_foreign))))
        while queue:
            known = self.coverages[queue.popleft()]
            if self._mark_searched(known):
                queue += [item for item in self.coverages if item != known.cells.digest and self._search(known, item)]

    def _mark_searched(self, known: Coverage) -> bool:
        """Return False if a dataset with the same source and cells of the donor, such as a successor, came first."""
        cells, hashes = known.cells, np.sort(known.cells.stored_hashes[known.is_undisputed])
        content = hashes.tobytes() if hashes.any() else (cells.digest, len(hashes))
        last_name = cells.read_names().filter(known.is_undisputed)[-1].as_py()  # Deleting rows can renumber the others.
        key = content, last_name, cells.dataset.feature_names, frozenset(cells.files), cells.donor_column
        is_new = key not in self._searched_keys
        self._searched_keys.add(key)
        return is_new

    def _store_match(self, digest: str, match: Match) -> bool:
        """Return whether `match` adds an undisputed cell."""
        coverage = self.coverages[digest]
        self._is_foreign[digest] |= match.is_foreign & ~coverage.is_withdrawn
        is_new = match.is_own & ~match.is_foreign & ~coverage.is_withdrawn
        coverage.is_withdrawn |= match.is_own
        coverage.is_undisputed |= is_new
        coverage.is_suspected |= match.is_suspected
        if coverage.is_withdrawn.any() and digest not in self.found_digests:
            self.found_digests.append(digest)
        return bool(is_new.any())

    def _is_pool(self, cells: DatasetCells, is_own: Array, is_added: Array) -> bool:
        """Return whether a dataset has the cells `is_own`, and gives another id to some of the cells `is_added`."""
        for other in (item.cells for item in self.coverages.values() if item.cells is not cells):
            own_donors = _Comparison(cells, is_own, other).find_donors()
            if own_donors and _Comparison(cells, is_added, other).find_donors() - own_donors:
                return True
        return False

    def _extend_match(self, first: Coverage, coverage: Coverage, match: Match, has_equal_values: Array) -> Match:
        """Add the cells of each id in `match.is_own` if all of them `has_equal_values`, or if it is the person's id.

        That is the id of `first`, in a dataset with the same donor column. Any other id may name a pool, and a column
        that is not the dataset's donor column may repeat its ids for each cohort, so it can only rule cells out.
        """
        if not match.is_own.any():
            return match
        cells, column, donors = coverage.cells, first.cells.donor_column, coverage.cells.donors.indices
        first_ids = _list_stored_ids(first.cells, first.is_undisputed)
        has_first_id = cells.select_donors(first_ids if column == cells.donor_column else ())
        if column != cells.donor_column:
            is_other_person = _select_other_persons(cells, first)
            if not is_other_person[match.is_own].any():  # Otherwise the column has other ids in this source.
                match = match._replace(is_foreign=match.is_foreign | is_other_person)
            indices = cells.read_column(column)[0]
            has_own_value = (indices >= 0) & np.isin(indices, indices[match.is_own])
            match = match._replace(is_suspected=(match.is_suspected | has_own_value) & ~match.is_foreign)
        has_other_values = np.isin(donors, donors[~(match.is_own | has_equal_values | cells.is_erased)])
        is_copy = extend_to_donors(match, donors, ~has_other_values & ~cells.is_erased).is_own
        extended = extend_to_donors(match._replace(is_own=is_copy), donors, has_first_id)
        is_added = extended.is_own & ~is_copy & ~coverage.is_withdrawn & ~cells.is_erased
        if is_added.any() and self._is_pool(cells, match.is_own, is_added):
            return Match(is_copy, extended.is_foreign, extended.is_suspected | is_added)
        return extended

    def _search(self, known: Coverage, digest: str) -> bool:
        coverage, is_other_person = self.coverages[digest], self.coverages[digest].is_other_person
        first = self.coverages[self.found_digests[0]]
        comparison = _Comparison(known.cells, known.is_undisputed, coverage.cells)
        is_own, is_foreign, is_suspected = comparison.match_cells(first, self._is_foreign[digest])
        match = Match(is_own & ~is_other_person, is_foreign | is_other_person, is_suspected & ~is_other_person)
        match = self._extend_match(first, coverage, match, comparison.has_equal_values)
        if known is first and known.is_other_person.any():
            is_other_person |= match.is_foreign
        if not (comparison.is_complete or known.cells.is_searched[known.is_undisputed].all()):
            if not comparison.is_compared:
                lost = coverage.cells if known.cells.source else known.cells
                coverage.lost_source = f"the source of dataset {lost.name} cannot be used: {lost.source_error}"
            elif not coverage.lost_source:
                coverage.lost_source = (
                    f"cells have been deleted from its source or from that of dataset {known.cells.name}"
                )
            if (comparison.has_lost_cells or not comparison.is_compared) and not comparison.has_reliable_names():
                # A superseded dataset matters only if it is the last that had the cells.
                is_last = (
                    known.cells.digest in self._current_digests or known.cells.is_erased[known.is_undisputed].all()
                )
                coverage.is_unknown |= bool(is_last) and digest in self._current_digests
        return self._store_match(digest, match)

    def spread_suspicion(self) -> None:
        """Suspect the copies of suspected cells, in the datasets that have no id for the donor."""
        suspects = [(item.cells, item.is_suspected & ~item.is_withdrawn) for item in self.coverages.values()]
        for cells, is_suspected in suspects:
            for other in self.coverages.values() if (is_suspected & ~cells.is_erased).any() else ():
                if other.cells is not cells and not (other.cells.donors.indices[other.is_withdrawn] >= 0).any():
                    is_copy = _Comparison(cells, is_suspected & ~cells.is_erased, other.cells).find_copies()
                    other.is_suspected |= is_copy & ~other.is_other_person
