"""Compares a serving site's removals, supersessions and policy with those that its servers have reported."""

import threading
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Literal

import msgspec

from fedmatch.errors import PolicyError
from fedmatch.protocol.messages import WithdrawalKey
from fedmatch.protocol.records import RUN_ID_LENGTH
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.daemon.changes import ChangeDetector
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.restriction_keys import (
    SUBJECT_LENGTH,
    Kind,
    Restriction,
    create_dataset_restriction,
    decode_key,
    read_dataset_restrictions,
)
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DatasetRemoval, RegistrationKey, write_run_tombstone, write_tombstone
from fedmatch.storage.files import write_file

POLICY_KEY_FILE = "policy-key.toml"
"""It has no copy outside the node directory, where it would vouch for a restored policy.toml."""


class _PolicyKeyFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    key: WithdrawalKey
    crc32: int

    def __post_init__(self) -> None:
        if self.crc32 != _compute_checksum(self.key):
            raise ValueError("key does not match crc32")


def _compute_checksum(key: WithdrawalKey) -> int:
    return zlib.crc32(msgspec.msgpack.encode(key))


class RestrictionTracker:
    """Thread-safe. The attributes can be read without waiting for the disk."""

    def __init__(self, layout: SiteLayout, on_dataset_removal: Callable[[], None]) -> None:
        self._layout, self._on_dataset_removal, self._lock = layout, on_dataset_removal, threading.Lock()
        self._changes = ChangeDetector([layout.catalog_directory, layout.directory / "removed-datasets"])
        self._reported: set[Restriction] = set()
        self._dataset_restrictions: set[Restriction] = set()
        self._policy = Restriction(Kind.POLICY, "")
        """The last one that this node directory has numbered or adopted."""
        with suppress(OSError, ValueError, msgspec.DecodeError):
            content = (layout.directory / POLICY_KEY_FILE).read_bytes()
            self._policy = decode_key(msgspec.toml.decode(content, type=_PolicyKeyFile).key)
        self.local_keys: frozenset[WithdrawalKey] = frozenset()
        """Without the removals of runs: a serving site replicates those as notices."""
        self.superseded_datasets: frozenset[tuple[str, str]] = frozenset()
        """The name and the digest of each current dataset whose successor the site has lost."""
        self.is_policy_outdated = False
        self.has_unapplied_keys = False

    def add_reported_keys(self, keys: Iterable[WithdrawalKey]) -> None:
        with self._lock:
            if new := set(map(decode_key, keys)) - self._reported:
                self._reported |= new
                self.has_unapplied_keys |= not new <= set(map(decode_key, self.local_keys))
                self._apply_restrictions(is_caught_up=False)

    def follow_files(self, *, is_caught_up: bool, is_confirmed: bool) -> None:
        """`is_confirmed` says that the steward has just accepted the present policy."""
        with self._lock:
            self._apply_restrictions(is_caught_up=is_caught_up, is_confirmed=is_confirmed)

    def _apply_restrictions(self, *, is_caught_up: bool, is_confirmed: bool = False) -> None:
        with suppress(PolicyError):  # An invalid policy forbids everything.
            self._compare_policy(is_caught_up, is_confirmed)
        if self._changes.poll_paths() or self.has_unapplied_keys:
            self._repeat_removals()
            current = (item.key for item in list_registrations(self._layout))
            superseded = self._select_datasets(Kind.SUPERSESSION, current)
            self.superseded_datasets = frozenset((key.name, key.digest) for key in superseded)
            self._dataset_restrictions = read_dataset_restrictions(self._layout)
            self.has_unapplied_keys = False
        restrictions = self._dataset_restrictions.union([self._policy] if self._policy.number else [])
        self.local_keys = frozenset(restriction.encode_key() for restriction in restrictions)

    def _list_reported(self, kind: Kind) -> list[Restriction]:
        return [restriction for restriction in self._reported if restriction.kind == kind]

    def _select_datasets(self, kind: Kind, datasets: Iterable[RegistrationKey]) -> tuple[RegistrationKey, ...]:
        return tuple(dataset for dataset in datasets if create_dataset_restriction(kind, dataset) in self._reported)

    def _repeat_removals(self) -> None:
        for removal in self._list_reported(Kind.RUN_REMOVAL):
            write_run_tombstone(self._layout, removal.subject[:RUN_ID_LENGTH])
        datasets = (item.key for item in list_all_registrations(self._layout))
        if removed := self._select_datasets(Kind.DATASET_REMOVAL, datasets):
            write_tombstone(self._layout, DatasetRemoval(removed))
            with suppress(PolicyError):
                self._on_dataset_removal()

    def _compare_policy(self, is_caught_up: bool, is_confirmed: bool) -> None:
        content = msgspec.msgpack.encode(load_policy(self._layout.policy_path), order="deterministic")
        subject, reported, own = (
            compute_digest(content)[:SUBJECT_LENGTH],
            self._list_reported(Kind.POLICY),
            self._policy,
        )
        number = max(item.number for item in (own, *reported))
        newest = {item for item in reported if item.number == number} or {own}
        if (current := Restriction(Kind.POLICY, subject, number)) in newest:
            own = current
        elif is_confirmed or (is_caught_up and own in newest):
            own = current._replace(number=number + 1)
        self.is_policy_outdated = own.number <= number and own not in newest
        if own != self._policy:
            self._policy = own
            with suppress(OSError):  # The next process then adopts the servers' key, if the policy is unchanged.
                key_file = _PolicyKeyFile(1, key := own.encode_key(), _compute_checksum(key))
                write_file(self._layout.directory / POLICY_KEY_FILE, msgspec.toml.encode(key_file))
