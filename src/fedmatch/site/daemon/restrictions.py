"""Compares a serving site's removals, generations and policy with those that its servers have reported."""

import logging
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Literal

import msgspec

from fedmatch.errors import FedmatchError, PolicyError, is_transient_error
from fedmatch.protocol.restrictions import (
    MAX_RUN_REMOVAL_COUNT,
    SUBJECT_LENGTH,
    DirectoryStart,
    PolicyEdit,
    Restriction,
    RunRemoval,
    WithdrawalKey,
    decode_restriction,
    encode_restriction,
    merge_restrictions,
)
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.daemon.changes import ChangeDetector
from fedmatch.site.governance.policy import Policy, load_policy
from fedmatch.site.governance.restriction_keys import (
    create_repeated_removals,
    find_lost_generation,
    read_dataset_removals,
    read_dataset_restrictions,
    read_directory_subject,
    sort_directories,
)
from fedmatch.site.state.identity import ensure_directory_id, record_directory_user
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.generations import store_reported_generations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_run_tombstone, write_tombstone
from fedmatch.storage.files import sync_path, write_file

_LOGGER = logging.getLogger(__name__)
_MAX_BACKOFF_SECONDS = 600.0
OUTDATED_POLICY_MESSAGE = (
    "the servers hold an edit that the policy lacks, so the site publishes and sends nothing; repeat the edit, or see "
    "`fedmatch site confirm-withdrawals`"
)
POLICY_KEY_FILE = "policy-key.toml"
"""This file has no copy outside the node directory, where it would pass for the key of a restored policy.toml."""


class _PolicyKeyFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    key: WithdrawalKey
    crc32: int

    def __post_init__(self) -> None:
        if self.crc32 != _compute_checksum(self.key):
            raise ValueError("key does not match crc32")


def _compute_checksum(key: WithdrawalKey) -> int:
    return zlib.crc32(msgspec.msgpack.encode(key))


def read_policy_restriction(layout: SiteLayout) -> PolicyEdit:
    """Return the content of `POLICY_KEY_FILE`, or the number 0 if that is missing or corrupt."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        content = (layout.directory / POLICY_KEY_FILE).read_bytes()
        if isinstance(edit := decode_restriction(msgspec.toml.decode(content, type=_PolicyKeyFile).key), PolicyEdit):
            return edit
    return PolicyEdit("")


def compute_policy_subject(layout: SiteLayout) -> str:
    """Raise `PolicyError` for a read error. A missing or invalid file counts as an edit that forbids everything."""
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError as error:
        if error.__cause__ and is_transient_error(error.__cause__):
            raise
        policy = Policy()
    return compute_digest(msgspec.msgpack.encode(policy, order="deterministic"))[:SUBJECT_LENGTH]


def select_newest_policies(own: PolicyEdit, reported: Iterable[Restriction]) -> set[PolicyEdit]:
    """Return the edits among `reported` with the highest number, or `own` if its number is higher."""
    edits = [item for item in reported if isinstance(item, PolicyEdit)]
    number = max(item.number for item in (own, *edits))
    return {item for item in edits if item.number == number} or {own}


class RestrictionTracker:
    """Thread-safe. The attributes can be read without waiting for the disk."""

    def __init__(self, layout: SiteLayout, on_dataset_removal: Callable[[], None]) -> None:
        self._layout, self._on_dataset_removal, self._lock = layout, on_dataset_removal, threading.Lock()
        self._changes = ChangeDetector([layout.catalog_directory, layout.directory / "removed-datasets"])
        self._reported: set[Restriction] = set()
        self._dataset_restrictions: set[Restriction] = set()
        self._run_removals: set[RunRemoval] = set()
        self._policy = read_policy_restriction(layout)
        """The last one that this node directory has numbered or adopted."""
        self._stored_policy, self._flushed_subject = self._policy, ""
        self._directory: DirectoryStart | None = None
        """The key with which this process has replaced another node directory."""
        self._next_registration_time, self._backoff_seconds = 0.0, 1.0
        self.local_restrictions: frozenset[Restriction] = frozenset()
        self.superseded_datasets: frozenset[tuple[str, str]] = frozenset()
        """The name and the digest of each current dataset whose successor the site has lost."""
        self.is_policy_outdated = False
        self.has_unapplied_keys = False
        self.list_needed_digests: Callable[[], set[str]] = set
        """The datasets whose removal has to wait, because only they can resolve the token of a withdrawal."""

    def add_reported_restrictions(self, restrictions: Iterable[Restriction]) -> None:
        with self._lock:
            if new := set(restrictions) - self._reported:
                self._reported |= new
                self.has_unapplied_keys |= not new <= self.local_restrictions
                self._apply_restrictions(is_caught_up=False)

    def follow_files(self, *, is_caught_up: bool, is_confirmed: bool) -> None:
        """`is_confirmed` says that the steward has just accepted the present policy."""
        with self._lock:
            self._apply_restrictions(is_caught_up=is_caught_up, is_confirmed=is_confirmed)
        if is_caught_up:
            with suppress(FedmatchError, OSError):  # The next pass tries again.
                record_directory_user(self._layout)

    def add_run_removals(self, run_ids: Iterable[str]) -> None:
        """Publish that the steward has removed these runs."""
        with self._lock:
            removals = self._run_removals.union(map(RunRemoval, run_ids))
            reported = (item for item in self._reported if isinstance(item, RunRemoval))
            if len(removals.union(reported)) <= MAX_RUN_REMOVAL_COUNT:
                self._run_removals = removals
                self._collect_restrictions()

    def skip_backoff(self) -> None:
        """Let the next pass replace the key of another directory, whose process no longer serves."""
        self._next_registration_time = 0.0

    def _apply_restrictions(self, *, is_caught_up: bool, is_confirmed: bool = False) -> None:
        with suppress(PolicyError):  # The next pass reads it again.
            self._compare_policy(is_caught_up, is_confirmed)
        if is_caught_up:
            self._register_directory()
        if self._changes.poll_paths() or self.has_unapplied_keys:
            is_complete = self._repeat_removals()
            self._follow_generations()
            self._dataset_restrictions = read_dataset_restrictions(self._layout)
            self.has_unapplied_keys = not is_complete
        self._collect_restrictions()

    def _follow_generations(self) -> None:
        lost_generations = {
            (item.info.name, item.info.digest): generation
            for item in list_registrations(self._layout)
            if (generation := find_lost_generation(item, self._reported))
        }
        store_reported_generations(self._layout, (*self._reported, *lost_generations.values()))
        self.superseded_datasets = frozenset(lost_generations)

    def _collect_restrictions(self) -> None:
        """A rebuilt server counts as complete with these, so they include what the site had lost."""
        own: list[Restriction | None] = [self._policy if self._policy.number else None, self._directory]
        self.local_restrictions = merge_restrictions(
            (*filter(None, own), *self._dataset_restrictions, *self._run_removals, *self._reported)
        )

    def _register_directory(self) -> None:
        """The backoff limits the keys of two processes that keep replacing each other."""
        with suppress(OSError):  # The next pass tries again.
            ensure_directory_id(self._layout)
        subject, now = read_directory_subject(self._layout), time.monotonic()
        newest = sort_directories((*self._reported, self._directory))[-1:]
        if subject and now >= self._next_registration_time and all(item.subject != subject for item in newest):
            number = max([int(1e6 * time.time()), *(item.number + 1 for item in newest)])
            self._directory = DirectoryStart(subject, number)
            self._next_registration_time = now + self._backoff_seconds
            self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)

    def _repeat_removals(self) -> bool:
        """Return False if a removal has to wait."""
        for removal in self._reported:
            if isinstance(removal, RunRemoval):
                write_run_tombstone(self._layout, removal.subject)
        restrictions = self._reported.union(read_dataset_removals(self._layout))  # The catalog may be from a backup.
        needed_digests, is_complete = self.list_needed_digests(), True
        for registration in list_registrations(self._layout):
            removals = create_repeated_removals(registration, restrictions)
            if any(key.digest in needed_digests for removal in removals for key in removal.registrations):
                is_complete = False
            elif removals:
                for dataset_removal in removals:
                    write_tombstone(self._layout, dataset_removal)
                with suppress(PolicyError):
                    self._on_dataset_removal()
        return is_complete

    def _flush_policy(self, subject: str) -> bool:
        """Return whether the policy with `subject` is durable. Otherwise a power loss could undo a numbered edit."""
        if subject != self._flushed_subject:
            with suppress(OSError):  # The next pass tries again.
                path = self._layout.policy_path
                for target in (path, path.resolve().parent, path.parent):
                    with suppress(FileNotFoundError, PermissionError):  # Both count as a policy that forbids all.
                        sync_path(target)
                self._flushed_subject = subject
        return subject == self._flushed_subject

    def _compare_policy(self, is_caught_up: bool, is_confirmed: bool) -> None:
        subject, own = compute_policy_subject(self._layout), self._policy
        newest, is_durable = select_newest_policies(own, self._reported), self._flush_policy(subject)
        number = max(item.number for item in newest)
        if (current := PolicyEdit(subject, number)) in newest:
            own = current
        elif is_durable and (is_confirmed or (is_caught_up and own in newest)):
            own = PolicyEdit(subject, number + 1)
        is_outdated = own.number <= number and own not in newest
        if is_outdated and not self.is_policy_outdated:
            _LOGGER.error("%s", OUTDATED_POLICY_MESSAGE)
        self.is_policy_outdated, self._policy = is_outdated, own
        if own != self._stored_policy and is_durable:
            with suppress(OSError):  # The next pass tries again.
                key_file = _PolicyKeyFile(1, key := encode_restriction(own), _compute_checksum(key))
                write_file(self._layout.directory / POLICY_KEY_FILE, msgspec.toml.encode(key_file))
                self._stored_policy = own
