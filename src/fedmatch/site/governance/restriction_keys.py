"""The keys under which the servers hold a site's removals, supersessions and policy edits. None reveals a name."""

import enum
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from fedmatch.protocol.messages import RESTRICTION_PREFIX, WithdrawalKey
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, list_registrations, list_removed_keys
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.restores import read_directory_id
from fedmatch.site.storage.tombstones import RegistrationKey

SUBJECT_LENGTH = 48


class Kind(enum.IntEnum):
    RUN_REMOVAL = 1
    DATASET_REMOVAL = 2
    SUPERSESSION = 3
    POLICY = 4
    DIRECTORY = 5
    """The node directory with the highest number has served last. Only its removals are the site's."""


class Restriction(NamedTuple):
    kind: int
    subject: str
    """Hexadecimal digits: a run id followed by zeros, or a digest of a dataset, a policy or a directory id."""
    number: int = 0
    """A policy's serial number, or the time in microseconds of a dataset's registration or a directory's start."""

    def encode_key(self) -> WithdrawalKey:
        return WithdrawalKey(
            f"{RESTRICTION_PREFIX}{self.kind:x}", f"{self.subject:0<{SUBJECT_LENGTH}}{self.number:016x}"
        )


def decode_key(key: WithdrawalKey) -> Restriction:
    return Restriction(int(key.dataset_digest, 16), key.token[:SUBJECT_LENGTH], int(key.token[SUBJECT_LENGTH:], 16))


def create_dataset_restriction(kind: Kind, dataset: RegistrationKey) -> Restriction:
    subject = compute_digest(f"{dataset.name}/{dataset.digest}".encode())[:SUBJECT_LENGTH]
    return Restriction(kind, subject, int(1e6 * dataset.registered_at))


def read_directory_subject(layout: SiteLayout) -> str | None:
    return compute_directory_subject(read_directory_id(layout))


def compute_directory_subject(directory_id: bytes | None) -> str | None:
    return None if directory_id is None else compute_digest(directory_id)[:SUBJECT_LENGTH]


def sort_directories(restrictions: Iterable[Restriction]) -> list[Restriction]:
    """Return the `restrictions` of `Kind.DIRECTORY`, in the order in which the directories have served."""
    return sorted((item for item in restrictions if item.kind == Kind.DIRECTORY), key=lambda item: (item.number, item))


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
    return {create_dataset_restriction(Kind.SUPERSESSION, key) for key in superseded} | {
        create_dataset_restriction(Kind.DATASET_REMOVAL, key) for key in list_removed_keys(layout)
    }
