"""Searches a site's datasets for one donor, and writes the tombstones for what `coverage.py` finds."""

from collections.abc import Collection, Iterator
from contextlib import ExitStack

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_cells import get_exclusive_hashes
from fedmatch.datasets.source_cells import list_sample_names
from fedmatch.errors import FedmatchError, InputError, NotFoundError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.governance.corrected_donors import SourceDonors
from fedmatch.site.governance.coverage import Coverage, CoverageSearch
from fedmatch.site.governance.dataset_cells import DatasetCells
from fedmatch.site.governance.withdrawal_request import WithdrawalRequest, WithdrawalScope
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.dataset_loss import explain_dataset_loss
from fedmatch.site.storage.datasets import list_stored_directories
from fedmatch.site.storage.deferred_searches import list_undecided_searches, mark_search_complete
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.suppression import select_spellings
from fedmatch.site.storage.tombstones import (
    DeferredSearch,
    UndecidedSearch,
    Withdrawal,
    list_withdrawals,
    read_tombstones,
    write_tombstone,
)

_MAX_SUSPECTED_ROW_COUNT = 200


class WithdrawalSearch:
    """Use it with `lock_withdrawals` held. `resources` keeps the sources open."""

    def __init__(self, layout: SiteLayout, request: WithdrawalRequest, resources: ExitStack) -> None:
        self._layout, self._request, self._resources = layout, request, resources
        self._scope = WithdrawalScope()
        self._new_deferred_searches: list[DeferredSearch] = []
        self._decisions: list[UndecidedSearch] = []
        # The versions of the named dataset come first, the newest first.
        self._registrations = list_all_registrations(layout)[::-1]
        self._registrations.sort(
            key=lambda item: (item.info.name != request.dataset_name, item.info.digest != request.digest)
        )
        self._deferred_searches = {
            key: item for key, item in read_tombstones(layout, DeferredSearch).items() if self._is_requested(item)
        }
        self._version_digests = {
            item.info.digest for item in self._registrations if item.info.name == request.dataset_name
        }
        self._version_digests |= {item.digest for item in self._deferred_searches.values() if item.is_related}

    def _is_requested(self, tombstone: Withdrawal | DeferredSearch | UndecidedSearch) -> bool:
        """Return whether the same request wrote `tombstone`. Release 0.3.0 did not store the requested dataset."""
        name = tombstone.requested_dataset or tombstone.dataset_name
        return name == self._request.dataset_name and bool(select_spellings([self._request.donor], [tombstone.donor]))

    def _open_dataset(self, digest: str) -> DatasetCells | None:
        """Return None, and defer the search, if a dataset other than the requested one cannot be read."""
        layout, request = self._layout, self._request
        registrations = [item for item in self._registrations if item.info.digest == digest]
        name = registrations[0].info.name if registrations else digest
        try:
            with explain_dataset_loss(layout, digest, "remove the dataset"):
                return DatasetCells(layout, digest, registrations, request.donor_column, self._resources)
        except FedmatchError as error:
            if digest == request.digest:
                raise
            # A dataset with a withdrawal sends nothing, and only a backup can bring it back.
            if list_withdrawals(layout, digest) and digest not in list_stored_directories(layout):
                note = "is lost. If a backup restores it, the site deletes the donor there too."
            else:
                self._scope.unsearched_digests.append(digest)
                note = (
                    f"could not be searched: {error}. It is not used until it has been searched. Correct that and "
                    f"repeat this command, or run `fedmatch site remove-dataset` with its name or {digest}."
                )
        self._scope.notes.append(f"Dataset {name} ({digest[:12]}) {note}")
        if all(search.digest != digest for search in self._deferred_searches.values()):
            fields = request.donor, request.donor_column, name, digest, digest in self._version_digests
            self._new_deferred_searches.append(DeferredSearch(*fields, request.dataset_name))
        return None

    def _search_datasets(self, is_deferred: bool) -> CoverageSearch:
        layout, request = self._layout, self._request
        digests = dict.fromkeys([*(item.info.digest for item in self._registrations), *list_stored_directories(layout)])
        current_digests = {item.info.digest for item in list_registrations(layout) if item.is_reproducible}
        requested = self._open_dataset(request.digest)  # First, because nothing can be searched without it.
        datasets = (requested if digest == request.digest else self._open_dataset(digest) for digest in digests)
        search = CoverageSearch(list(filter(None, datasets)), current_digests)
        for digest, coverage in search.coverages.items():
            cells = coverage.cells
            if digest in self._version_digests:
                if not cells.has_all_donors:
                    cause = "it lacks that column or some of the cells" if cells.source else cells.source_error
                    coverage.lost_source = f"column {cells.donor_column!r} cannot be read from its source: {cause}"
                    coverage.is_unknown = True
                search.add_id(digest, request.donor)
        for digest, coverage in search.coverages.items():
            for withdrawal in filter(self._is_requested, coverage.cells.withdrawals):
                if withdrawal.requested_dataset or is_deferred:
                    search.add_cells(digest, np.isin(np.arange(len(coverage.is_withdrawn)), withdrawal.rows))
        search.spread_suspicion()
        return search

    def _create_withdrawal(self, coverage: Coverage, is_selected: Array, donor: str, token: str) -> Withdrawal:
        """`donor` is the id of the selected cells in this dataset, or empty if it is unknown or other cells have it."""
        cells, request = coverage.cells, self._request
        dataset, donors, rows = cells.dataset, cells.donors, np.flatnonzero(is_selected)
        if token in ("", *(item.token for item in cells.withdrawals)):  # The tokens name the redacted directory.
            token = cells.compute_token("\0" + compute_digest(rows.tobytes()))
        stores_donors = dataset.cell_donors is None and cells.has_all_donors
        hashes = get_exclusive_hashes(cells.stored_hashes, coverage.is_undisputed & ~cells.is_erased)
        arrays = Withdrawal.compress_arrays(
            rows,
            np.intersect1d(hashes, cells.stored_hashes[rows]),
            donors.indices if stores_donors else rows[:0],
            dataset.feature_names,
        )
        samples, names = dataset.options.source.samples, cells.read_names()
        remaining_names = list_sample_names(samples, names.filter(~coverage.is_withdrawn & ~cells.is_erased))
        sample_names = sorted(list_sample_names(samples, names.filter(is_selected)) - remaining_names)
        source_donors = SourceDonors(self._layout, cells) if donor not in ("", request.donor) else None
        reassigned_files = source_donors.list_reassigned_files(donor, coverage.is_withdrawn) if source_donors else ()
        return Withdrawal(
            request.donor,
            (donor,) if donor else (),
            cells.donor_column,
            cells.name,
            cells.digest,
            token,
            arrays,
            donors.tokens if stores_donors else (),
            request.dataset_name,
            tuple(sample_names),
            bool(source_donors and reassigned_files and source_donors.is_single_swap()),
            reassigned_files,
        )

    def _create_withdrawals(self, coverage: Coverage) -> Iterator[Withdrawal]:
        """Yield the missing tombstones: one for each whole id, because a restored site resolves a token to one id."""
        cells, request = coverage.cells, self._request
        donors, is_new = cells.donors, coverage.is_withdrawn & ~cells.is_erased
        indices = [index for index in np.setdiff1d(donors.indices[is_new], donors.indices[~is_new]) if index >= 0]
        for index in indices:
            is_selected, donor, token = donors.indices == index, donors.ids[index], donors.tokens[index]
            if token == cells.compute_token(request.donor):
                donor = request.donor
            if cells.digest not in self._version_digests or not cells.select_donors([request.donor])[is_selected].any():
                token = cells.compute_indirect_token(token)
            yield self._create_withdrawal(coverage, is_selected, donor, token)
        if (is_selected := is_new & ~np.isin(donors.indices, indices)).any():
            yield self._create_withdrawal(coverage, is_selected, "", "")

    def write_indirect_tombstone(self, cells: DatasetCells, token: str) -> None:
        """Withdraw the requested id from `cells` alone. In other datasets it may also name other people."""
        is_selected = cells.select_donors([self._request.donor]) & ~cells.is_erased
        coverage = Coverage(cells, is_selected, is_selected, *np.zeros((2, len(is_selected)), bool))
        write_tombstone(self._layout, self._create_withdrawal(coverage, is_selected, self._request.donor, token))

    def _store_doubt(self, coverage: Coverage, absent_names: Collection[str]) -> None:
        """Stop the use of a dataset that may hold further cells of the donor, or record the decision about it."""
        cells, request = coverage.cells, self._request
        is_remaining = ~coverage.is_withdrawn & ~cells.is_erased
        is_unknown = coverage.is_unknown and not coverage.is_withdrawn.any()
        rows = np.flatnonzero(is_remaining & ~coverage.is_other_person & (coverage.is_suspected | is_unknown))
        searches = read_tombstones(self._layout, UndecidedSearch).values()
        earlier_searches = [item for item in searches if item.digest == cells.digest and self._is_requested(item)]
        is_absent = any(
            name in absent_names for name in (cells.name, *(item.info.name for item in cells.registrations))
        )
        is_decided = is_absent or (not len(rows) and (coverage.is_withdrawn & ~cells.is_erased).any())
        if len(rows) and not earlier_searches:
            reason = coverage.lost_source or "some of its cells resemble the donor's"
            first_rows = rows[np.unique(cells.donors.indices[rows], return_index=True)[1]]  # One for each id.
            sampled_rows = np.union1d(rows[:: -(-len(rows) // _MAX_SUSPECTED_ROW_COUNT)], first_rows)
            hashes = cells.compute_hashes(cells.feature_names)
            hashes = (cells.stored_hashes if hashes is None else hashes)[sampled_rows]
            arrays = Withdrawal.compress_arrays(sampled_rows, hashes, rows[:0], cells.feature_names)
            fields = request.donor, request.dataset_name, cells.name, cells.digest, reason
            stores_donors = any(
                item.options.donor_column for item in self._registrations if item.info.digest == request.digest
            )
            donor_column = "" if stores_donors else request.donor_column
            search = UndecidedSearch(*fields, tuple(sampled_rows.tolist()), arrays, donor_column)
            write_tombstone(self._layout, search.create_decision() if is_absent else search)
        elif is_decided and len(earlier_searches) == 1 and earlier_searches[0].suspected_rows:
            self._decisions.append(earlier_searches[0].create_decision())
        elif not (earlier_searches or coverage.is_withdrawn.any()) and coverage.lost_source:
            self._scope.notes.append(
                f"Dataset {cells.name} shows no sign of the donor, but its values were not compared, because "
                f"{coverage.lost_source}. If it has the donor's cells under other names, withdraw there too."
            )
        if not coverage.is_withdrawn.any() and (cells.select_donors([request.donor]) & is_remaining).any():
            self._scope.notes.append(
                f"Dataset {cells.name} has other cells under the same id. If they are of the same person, withdraw "
                "there too."
            )
        if is_absent:
            self._scope.decided_digests.append(cells.digest)

    def _check_donor_column(self, search: CoverageSearch, is_repetition: bool) -> None:
        """Raise `InputError` if the id has two meanings, unless the withdrawal `is_repetition`."""
        cells, donor = search.coverages[self._request.digest].cells, self._request.donor
        source_donors = SourceDonors(self._layout, cells)
        for error in source_donors.errors:
            self._scope.notes.append(f"Dataset {cells.name} could not be checked for corrected donor ids: {error}.")
        if not len(rows := source_donors.find_corrected_rows(donor)):
            return
        conflict = (
            f"{cells.name} and the present column {cells.donor_column!r} of its source or sample sheet disagree on "
            f"whether {len(rows):,} cells are those of {donor!r}"
        )
        if not is_repetition:
            raise InputError(
                f"nothing was withdrawn, because dataset {conflict}. If that column is right, restore any deleted rows "
                "and files of the donor with their right id, prepare the source under another name, and pass that as "
                f"--dataset, which also covers {cells.name}. If the dataset's ids are right, restore the edited file "
                "or move it away, and repeat this command"
            )
        self._scope.notes.append(f"Dataset {conflict}. The dataset's ids were used.")

    def write_tombstones(self, absent_names: Collection[str] = (), *, is_deferred: bool = False) -> WithdrawalScope:
        """`absent_names` are the datasets that, by the steward's decision, have no cell of the donor left."""
        layout, request, scope, search = self._layout, self._request, self._scope, self._search_datasets(is_deferred)
        for coverage in search.coverages.values():
            coverage.cells.check_source_unchanged()
        requested = search.coverages[request.digest]
        if not is_deferred and not requested.cells.has_all_donors:
            raise InputError(f"dataset {request.dataset_name} stores no donors, and {requested.lost_source}")
        withdrawn_digests = {item.digest for item in list_withdrawals(layout) if self._is_requested(item)}
        if not is_deferred and self._version_digests.isdisjoint(withdrawn_digests.union(search.found_digests)):
            raise NotFoundError(
                f"dataset {request.dataset_name} has no cell whose column {request.donor_column!r} is {request.donor!r}"
            )
        if not is_deferred:
            self._check_donor_column(search, request.is_repetition or bool(withdrawn_digests))
        withdrawals = [item for key in search.found_digests for item in self._create_withdrawals(search.coverages[key])]
        for coverage in search.coverages.values():
            self._store_doubt(coverage, absent_names)
        # A tombstone lets its dataset be redacted. After a kill, the search needs those that led to the others.
        for tombstone in (*self._new_deferred_searches, *withdrawals[::-1], *self._decisions):
            write_tombstone(layout, tombstone)
        for tombstone_id, deferred_search in self._deferred_searches.items():
            if deferred_search.digest in search.coverages:
                mark_search_complete(layout, tombstone_id)
        for coverage in map(search.coverages.__getitem__, search.found_digests):
            scope.datasets[coverage.cells.digest] = coverage.cells.name, int(coverage.is_withdrawn.sum())
        scope.undecided_searches += filter(self._is_requested, list_undecided_searches(layout))
        return scope
