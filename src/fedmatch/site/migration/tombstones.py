"""The records of withdrawals that releases 0.2.0 to 0.4.0 wrote. They are read in place and never rewritten."""

import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedmatch.arrays import Array, decode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.donors.records import DEFAULT_COHORT, DonorId
from fedmatch.site.state.blobs import HEX_NAME_PATTERN
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import Tombstone, read_tombstones


def get_cohort(dataset_name: str) -> str:
    """Return the cohort of an old dataset. Every restore has to derive the same one, because the servers' keys do."""
    return f"{dataset_name}-dataset" if dataset_name == DEFAULT_COHORT else dataset_name


def create_id(dataset_name: str, value: str) -> DonorId:
    return DonorId.create(get_cohort(dataset_name), value)


class OldWithdrawal(Tombstone, frozen=True):
    """An `ErasedCells`, with the fields that later files lack."""

    directory_name = "withdrawals"
    aliases: tuple[str, ...]
    dataset_name: str
    digest: str
    compressed_arrays: bytes
    donor: str = ""
    """The id that the steward named."""
    requested_dataset: str = ""
    """The dataset that the steward named. Only release 0.4.0 stored it."""
    donor_tokens: tuple[str, ...] = ()
    """If the donors were read from the source: the token of each."""

    @property
    def dataset_ids(self) -> tuple[str, ...]:
        """The donor's ids in this dataset, where `donor` may be somebody else. Release 0.3.0 omitted an equal one."""
        return self.aliases if self.aliases or self.requested_dataset else (self.donor,)

    @property
    def row_donors(self) -> Array:
        """Each input row's index into `donor_tokens`."""
        return decode_arrays(zlib.decompress(self.compressed_arrays))["row_donors"]


def list_old_withdrawals(layout: SiteLayout) -> list[OldWithdrawal]:
    """Oldest first."""
    return [item for item in read_tombstones(layout, OldWithdrawal).values() if item.donor]


def find_requested_id(withdrawal: OldWithdrawal, withdrawals: Sequence[OldWithdrawal]) -> DonorId | None:
    """Return the id that the steward named, or None if the site's `withdrawals` do not show its dataset.

    Release 0.3.0 stored no `requested_dataset`, but wrote that dataset's tombstone first. After its deferred search,
    the field names the searched dataset, in which the id may be another person's.
    """
    candidates = [item for item in withdrawals if withdrawal.donor in (item.donor, *item.aliases)]
    if not withdrawal.requested_dataset:
        candidates = candidates[:1]
    name = withdrawal.requested_dataset or withdrawal.dataset_name
    has_id = any(item.dataset_name == name and withdrawal.donor in item.dataset_ids for item in candidates)
    return create_id(name, withdrawal.donor) if has_id else None


class DeferredSearch(Tombstone, frozen=True):
    """A withdrawal could not read the dataset `digest`."""

    directory_name = "deferred-searches"
    donor: str
    dataset_name: str
    digest: str
    is_related: bool
    """Whether the dataset is a version of the one that the steward named, so that the id selects cells in it."""


class UndecidedSearch(Tombstone, frozen=True):
    """The dataset `digest` may hold cells of a withdrawn donor."""

    directory_name = "undecided-searches"
    donor: str
    requested_dataset: str
    dataset_name: str
    digest: str
    reason: str
    suspected_rows: tuple[int, ...]
    """A sample of the input rows in doubt. A tombstone with the same `key` and no rows records the decision."""

    @property
    def key(self) -> tuple[str, str, str]:
        return self.donor, self.requested_dataset, self.digest


class WithdrawalRequest(NamedTuple):
    """What a killed `site withdraw` has left."""

    dataset_name: str
    donor: str
    donor_column: str
    digest: str = ""
    is_repetition: bool = False


REQUEST_DIRECTORY_NAME = "pending-withdrawals"


def list_request_paths(layout: SiteLayout) -> list[Path]:
    directory = layout.directory / REQUEST_DIRECTORY_NAME
    return sorted(directory.glob(HEX_NAME_PATTERN)) if directory.exists() else []


def read_request(path: Path) -> WithdrawalRequest:
    if compute_digest(content := path.read_bytes()) != path.name:
        raise InputError(f"the request {path} is damaged; delete it, and repeat the last `fedmatch site withdraw`")
    return msgspec.json.decode(content, type=WithdrawalRequest)
