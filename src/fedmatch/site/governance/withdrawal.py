"""Decides which cells a donor's withdrawal covers, and writes its tombstones. `erasure.py` then deletes the cells.

An id such as "P1" can name different people in unrelated datasets, and erasure is irreversible. Besides the named
dataset, a withdrawal therefore covers only those with the same name or source, or with some of the donor's cells.
"""

import hmac
from dataclasses import dataclass, field

import numpy as np

from fedmatch.arrays import Array, Arrays, encode_arrays
from fedmatch.datasets.donor_cells import find_rows_by_content, find_rows_by_id, get_exclusive_hashes
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import FedmatchError, InputError, NotFoundError
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories, lock_datasets, open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import Withdrawal, list_withdrawals, write_tombstone


def compute_token(dataset: PreparedDataset, donor: str) -> str:
    """Return a withdrawal's name outside the site. Only the holder of `dataset` can tell whom it concerns."""
    return hmac.new(dataset.secret, b"withdrawal\0" + donor.encode(), "sha256").hexdigest()


def read_source_donors(layout: SiteLayout, dataset: PreparedDataset, column: str) -> tuple[Array, tuple[str, ...]]:
    """Return each input row's index into the donor ids, and those ids, for a dataset that does not store them."""
    from fedmatch.site.storage.sources import open_verified_source

    with open_verified_source(layout, dataset) as source:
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
    _rows_by_source_hash: dict[bytes, Array] = field(default_factory=dict)

    def _find_rows(self, dataset: PreparedDataset, is_related: bool) -> Array:
        hashes = [np.zeros(0, np.uint64), *(withdrawal.cell_hashes for withdrawal in self.withdrawals.values())]
        rows = find_rows_by_content(dataset, np.unique(np.concatenate(hashes)))
        if dataset.source_hash in self._rows_by_source_hash:
            rows = np.union1d(rows, self._rows_by_source_hash[dataset.source_hash])
        if dataset.cell_donors is not None:
            return np.union1d(rows, find_rows_by_id(dataset, self.donor)) if is_related or len(rows) else rows
        if is_related and not len(rows):
            codes, donors = read_source_donors(self.layout, dataset, self.donor_column)
            return np.flatnonzero(codes == donors.index(self.donor)) if self.donor in donors else rows
        return rows

    def search_dataset(self, digest: str, name: str, *, is_related: bool) -> None:
        """Write a tombstone if the dataset holds cells of the donor. From then on, nothing uses them."""
        dataset = open_dataset(self.layout, digest)
        withdrawal = next((item for item in list_withdrawals(self.layout, digest) if item.donor == self.donor), None)
        if withdrawal is None and len(rows := self._find_rows(dataset, is_related)):
            hashes = get_exclusive_hashes(dataset, rows)
            cells: Arrays = {"rows": rows.astype(np.int32), "cell_hashes": hashes.view(np.int64)}
            token = compute_token(dataset, self.donor)
            withdrawal = Withdrawal(self.donor, self.donor_column, name, digest, token, encode_arrays(cells))
            write_tombstone(self.layout, withdrawal)
        if withdrawal is not None:
            self.withdrawals[digest], self._rows_by_source_hash[dataset.source_hash] = withdrawal, withdrawal.rows
        elif self.donor in dataset.donor_names:
            self.notes.append(
                f"Dataset {name} has other cells under the same id. If they are of the same person, withdraw there too."
            )


def withdraw_donor(
    layout: SiteLayout, registration: Registration, donor: str, donor_column: str | None = None
) -> WithdrawalScope:
    """Write the tombstones of `donor`. A repetition writes those that are missing; complete the erasures before it."""
    name, versions = registration.info.name, registration.list_versions()[::-1]
    if (donor_column := registration.options.donor_column or donor_column) is None:
        raise InputError(f"dataset {name} was prepared without donors; name the source's column with --donor-column")
    scope = WithdrawalScope(layout, donor, donor_column)

    def search_dataset(digest: str, other: Registration | None) -> None:
        is_related = other is not None and (other.info.name == name or other.source == registration.source)
        try:
            scope.search_dataset(digest, other.info.name if other else digest, is_related=is_related)
        except FedmatchError as error:
            if digest == registration.info.digest:
                raise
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
