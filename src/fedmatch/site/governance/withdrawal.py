"""Decides which cells a donor's withdrawal covers, and writes its tombstones. `erasure.py` then deletes the cells.

An id such as "P1" can name different people in unrelated datasets, and erasure is irreversible. Besides the named
dataset, a withdrawal therefore covers only those with the same name or source, or with some of the donor's cells.
"""

import hmac
import logging
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_cells import (
    find_rows_by_content,
    find_rows_by_id,
    get_exclusive_hashes,
    list_covered_donors,
)
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.storage.catalog import Registration, find_registration, list_all_registrations, list_registrations
from fedmatch.site.storage.dataset_loss import explain_dataset_loss
from fedmatch.site.storage.datasets import list_stored_directories, lock_datasets, open_dataset
from fedmatch.site.storage.deferred_searches import list_due_searches, mark_search_complete
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DeferredSearch, Withdrawal, list_withdrawals, write_tombstone
from fedmatch.storage.files import create_directory, lock_file, write_file

_LOGGER = logging.getLogger(__name__)
_LOCK_NAME = "withdrawal.lock"


def compute_token(dataset: PreparedDataset, donor: str) -> str:
    """Return a withdrawal's name outside the site. Only the holder of `dataset` can tell whom it concerns."""
    return hmac.new(dataset.secret, b"withdrawal\0" + donor.encode(), "sha256").hexdigest()


def read_source_donors(layout: SiteLayout, dataset: PreparedDataset, column: str) -> tuple[Array, tuple[str, ...]]:
    """Return each input row's index into the donor ids, and those ids, for a dataset that does not store them."""
    from fedmatch.site.storage.sources import open_verified_source

    registration = next((item for item in list_all_registrations(layout) if item.info.digest == dataset.digest), None)
    if registration is None:
        raise InputError(f"dataset {dataset.digest} is no longer registered at this site")
    with open_verified_source(layout, registration, dataset) as source:
        codes, donors = source.read_column(dataset.options.donor_column or column).factorize()
    return codes, tuple(map(str, donors))


@dataclass
class WithdrawalScope:
    """The datasets that hold cells of one donor."""

    layout: SiteLayout
    donor: str
    donor_column: str
    withdrawals: dict[str, Withdrawal] = field(default_factory=dict)
    """By dataset digest."""
    notes: list[str] = field(default_factory=list)
    """What the steward has to decide about datasets that were left unchanged."""
    unsearched_digests: list[str] = field(default_factory=list)
    _rows_by_source_hash: dict[bytes, Array] = field(default_factory=dict)

    def _find_known_rows(self, dataset: PreparedDataset) -> Array:
        """Return the input rows that equal the donor's cells in the datasets searched so far."""
        hashes = [np.zeros(0, np.uint64), *(withdrawal.cell_hashes for withdrawal in self.withdrawals.values())]
        rows = find_rows_by_content(dataset, np.unique(np.concatenate(hashes)))
        return np.union1d(rows, self._rows_by_source_hash.get(dataset.source_hash, rows))

    def _create_withdrawal(self, dataset: PreparedDataset, name: str, is_related: bool) -> Withdrawal | None:
        rows, row_donors = self._find_known_rows(dataset), np.zeros(0, np.int32)
        aliases = tuple(donor for donor in list_covered_donors(dataset, rows) if donor != self.donor)
        token, donor_tokens = compute_token(dataset, aliases[0] if aliases else self.donor), tuple[str, ...]()
        if dataset.cell_donors is not None and (is_related or len(rows)):
            # An alias shows that this dataset numbers its donors differently.
            for donor in aliases or (self.donor,):
                rows = np.union1d(rows, find_rows_by_id(dataset, donor))
        elif is_related and not len(rows):
            if earlier := next((w for w in list_withdrawals(self.layout, dataset.digest) if w.donor_tokens), None):
                row_donors, donor_tokens = earlier.row_donors, earlier.donor_tokens
            else:
                row_donors, donors = read_source_donors(self.layout, dataset, self.donor_column)
                donor_tokens = tuple(compute_token(dataset, donor) for donor in donors)
            rows = np.flatnonzero(np.isin(row_donors, np.flatnonzero(np.array(donor_tokens) == token)))
        if not len(rows):
            return None
        arrays = Withdrawal.compress_arrays(rows, get_exclusive_hashes(dataset, rows), row_donors)
        column = dataset.options.donor_column or self.donor_column
        return Withdrawal(self.donor, aliases, column, name, dataset.digest, token, arrays, donor_tokens)

    def search_dataset(self, digest: str, name: str, *, is_related: bool) -> None:
        """Write a tombstone if the dataset holds cells of the donor. From then on, nothing uses them."""
        dataset = open_dataset(self.layout, digest)
        withdrawal = next((item for item in list_withdrawals(self.layout, digest) if self.donor in item.ids), None)
        if withdrawal is None and (withdrawal := self._create_withdrawal(dataset, name, is_related)):
            write_tombstone(self.layout, withdrawal)
        if withdrawal is not None:
            self.withdrawals[digest], self._rows_by_source_hash[dataset.source_hash] = withdrawal, withdrawal.rows
        elif self.donor in dataset.donor_names:
            self.notes.append(
                f"Dataset {name} has other cells under the same id. If they are of the same person, withdraw there too."
            )
        mark_search_complete(self.layout, digest, self.donor, is_related=is_related)

    def defer_search(self, digest: str, name: str, *, is_related: bool) -> None:
        write_tombstone(self.layout, DeferredSearch(self.donor, self.donor_column, name, digest, is_related))
        self.notes.append(
            f"Dataset {name} ({digest[:12]}) is lost. If a backup restores it, the site deletes the donor there too."
        )


def withdraw_donor(
    layout: SiteLayout, registration: Registration, donor: str, donor_column: str | None = None
) -> WithdrawalScope:
    """Write the tombstones of `donor`. A repetition writes those that are missing.

    The request is stored while the datasets are searched, so that `resume_withdrawals` can continue after a kill.
    """
    name = registration.info.name
    if (donor_column := registration.options.donor_column or donor_column) is None:
        raise InputError(f"dataset {name} was prepared without donors; name the source's column with --donor-column")
    request = msgspec.json.encode((name, donor, donor_column))
    path = layout.pending_withdrawal_directory / compute_digest(request)
    with lock_file(layout.directory / _LOCK_NAME):
        with suppress(UnavailableError):  # A dataset is readable only after its earlier withdrawals are complete.
            complete_erasures(layout)
        create_directory(path.parent)
        write_file(path, request)
        try:
            scope = _search_datasets(layout, registration, donor, donor_column)
        except (InputError, NotFoundError) as error:
            if not isinstance(error.__cause__, DamagedDatasetError):  # A backup may restore the dataset.
                path.unlink()
            raise
        path.unlink()
    return scope


def _search_restored_dataset(layout: SiteLayout, search: DeferredSearch) -> None:
    with lock_file(layout.directory / _LOCK_NAME):
        with suppress(UnavailableError):  # The restored copy may precede earlier withdrawals too.
            complete_erasures(layout)
        withdrawals = {item.digest: item for item in list_withdrawals(layout) if item.donor == search.donor}
        scope = WithdrawalScope(layout, search.donor, search.donor_column, withdrawals)
        scope.search_dataset(search.digest, search.dataset_name, is_related=search.is_related)


def resume_withdrawals(layout: SiteLayout) -> None:
    """Continue the searches of killed commands, and those of datasets that were lost and are stored again."""
    for path in sorted(layout.pending_withdrawal_directory.glob("[0-9a-f]*")):
        with lock_file(layout.directory / _LOCK_NAME):  # A running command deletes its request first.
            if not path.exists():
                continue
            name, donor, donor_column = msgspec.json.decode(path.read_bytes(), type=tuple[str, str, str])
            if name not in {registration.info.name for registration in list_registrations(layout)}:
                path.unlink()
                continue
        for note in withdraw_donor(layout, find_registration(layout, name), donor, donor_column).notes:
            _LOGGER.warning("%s", note)
    for search in list_due_searches(layout):
        _search_restored_dataset(layout, search)


def _search_datasets(layout: SiteLayout, registration: Registration, donor: str, donor_column: str) -> WithdrawalScope:
    name, versions = registration.info.name, registration.list_versions()[::-1]
    scope = WithdrawalScope(layout, donor, donor_column)

    def search_dataset(digest: str, other: Registration | None) -> None:
        is_related = other is not None and (other.info.name == name or other.has_common_file(registration))
        other_name = other.info.name if other else digest
        # A dataset with a withdrawal sends nothing, and only a backup can bring it back.
        is_lost = list_withdrawals(layout, digest) and digest not in list_stored_directories(layout)
        if is_lost and digest != registration.info.digest:
            scope.defer_search(digest, other_name, is_related=is_related)
            return
        try:
            with explain_dataset_loss(layout, digest, "remove the dataset"):
                scope.search_dataset(digest, other_name, is_related=is_related)
        except FedmatchError as error:
            if digest == registration.info.digest:
                raise
            scope.unsearched_digests.append(digest)
            scope.notes.append(
                f"Dataset {digest} could not be searched: {error}. If it may hold the donor, correct that and repeat "
                "this command, or remove it with `fedmatch site remove-dataset`."
            )

    for version in versions:
        search_dataset(version.info.digest, version)
    if not scope.withdrawals:
        raise NotFoundError(f"dataset {name} has no cell whose column {donor_column!r} is {donor!r}")
    with lock_datasets(layout):  # A preparation that is installed after this sees the tombstones above.
        registrations = {item.info.digest: item for item in list_all_registrations(layout)}
        digests = registrations.keys() | list_stored_directories(layout).keys()
        for digest in sorted(digests - {version.info.digest for version in versions}):
            search_dataset(digest, registrations.get(digest))
    return scope


def repeat_withdrawal(layout: SiteLayout, digest: str, token: str) -> None:
    """Write the tombstones of the withdrawal `token` from the dataset `digest` again, after they were lost."""
    registration = next((item for item in list_all_registrations(layout) if item.info.digest == digest), None)
    if registration is None or any(withdrawal.token == token for withdrawal in list_withdrawals(layout, digest)):
        return
    dataset, column = open_dataset(layout, digest), registration.options.donor_column
    donors = dataset.donor_names or (read_source_donors(layout, dataset, column)[1] if column else ())
    if (donor := next((donor for donor in donors if compute_token(dataset, donor) == token), None)) is None:
        raise InputError(
            f"a donor was withdrawn from dataset {registration.info.name} after the backup that this site was restored "
            "from; repeat `fedmatch site withdraw`"
        )
    withdraw_donor(layout, registration, donor)
