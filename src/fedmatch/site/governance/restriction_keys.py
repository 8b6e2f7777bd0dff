"""The keys under which the servers hold a site's removals, supersessions and policy edits. None reveals a name."""

from collections.abc import Iterable
from itertools import pairwise

from fedmatch.protocol.restrictions import (
    SUBJECT_LENGTH,
    DirectoryStart,
    RegistrationRemoval,
    RegistrationSupersession,
    Restriction,
)
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, list_registrations, list_removed_keys
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.restores import read_directory_id
from fedmatch.site.storage.tombstones import RegistrationKey

_DatasetRestriction = RegistrationRemoval | RegistrationSupersession


def create_dataset_restriction(kind: type[_DatasetRestriction], dataset: RegistrationKey) -> _DatasetRestriction:
    subject = compute_digest(f"{dataset.name}/{dataset.digest}".encode())[:SUBJECT_LENGTH]
    return kind(subject, int(1e6 * dataset.registered_at))


def read_directory_subject(layout: SiteLayout) -> str | None:
    return compute_directory_subject(read_directory_id(layout))


def compute_directory_subject(directory_id: bytes | None) -> str | None:
    return None if directory_id is None else compute_digest(directory_id)[:SUBJECT_LENGTH]


def sort_directories(restrictions: Iterable[Restriction | None]) -> list[DirectoryStart]:
    """Return the directories among `restrictions`, in the order in which they have served."""
    starts = (item for item in restrictions if isinstance(item, DirectoryStart))
    return sorted(starts, key=lambda item: (item.number, item.subject))


def _is_rebuilt_by_withdrawals(versions: list[Registration], withdrawn_digests: set[str]) -> bool:
    """Return whether a site restored to the first of `versions` reaches the last by repeating its withdrawals."""
    return all(
        earlier.info.digest in withdrawn_digests and later.source == earlier.source and not later.earlier_times
        for earlier, later in pairwise(versions)
    )


def read_dataset_restrictions(layout: SiteLayout) -> set[Restriction]:
    withdrawn_digests = {withdrawal.digest for withdrawal in list_withdrawals(layout)}  # They have their own keys.
    superseded: list[RegistrationKey] = []
    for registration in list_registrations(layout):
        versions = registration.list_versions()
        for index, item in enumerate(registration.predecessors):
            if not _is_rebuilt_by_withdrawals(versions[index:], withdrawn_digests):
                superseded.append(item.key)
        superseded += (key for item in versions for key in item.list_keys() if key != item.key)
    return {
        *(create_dataset_restriction(RegistrationSupersession, key) for key in superseded),
        *(create_dataset_restriction(RegistrationRemoval, key) for key in list_removed_keys(layout)),
    }
