"""Remembers what the policy, the tombstones and the revocations allow, for as long as none of them changes."""

import math
import os
import time
from collections.abc import Awaitable, Callable, Hashable
from pathlib import Path
from typing import Any, TypeVar

from fedmatch.pki.credentials import load_credentials
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.migration.tombstones import REQUEST_DIRECTORY_NAME
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES
from fedmatch.storage.files import read_small_file

_TIMESTAMP_RESOLUTION_SECONDS = 1.0
"""For this long after a directory has changed, a further change may leave its timestamp as it is."""
_MAX_IDLE_SECONDS = 0.05
"""A request at an idle site reads the inputs before it computes, which saves it an audit entry that would be void."""
_MAX_AGE_SECONDS = 5.0
"""Bounds the memory, and the delay until a site notices that a dataset is lost."""
_Result = TypeVar("_Result")


def _read_change_time(path: str) -> tuple[int, int] | None:
    try:
        status = os.stat(path)  # noqa: PTH116 (pathlib doubles the cost)
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_ctime_ns


def _read_policy_bytes(path: Path) -> bytes | None:
    try:
        return read_small_file(path)
    except FileNotFoundError:
        return None


def create_input_reader(layout: SiteLayout, registry: DatasetRegistry) -> Callable[[], object]:
    """Return a function whose result changes with every input of a decision. It reads only the node directory.

    That is enough, because the first copy of every tombstone is there.
    """
    paths = [str(layout.directory / name) for name in (*DIRECTORY_NAMES, REQUEST_DIRECTORY_NAME)]
    credentials = load_credentials(layout.directory)

    def read_inputs() -> object:
        credentials.refresh_files()
        times, policy = list(map(_read_change_time, paths)), _read_policy_bytes(layout.policy_path)
        return times, policy, credentials.revocation_digest, registry.get_revision()

    return read_inputs


class Permissions:
    """Call it on the event loop. Only a permission is remembered: a refusal is decided again every time."""

    def __init__(self, read_inputs: Callable[[], object], call_in_thread: Callable[..., Awaitable[Any]]) -> None:
        self.revision = 0
        """Rises whenever an input may have changed."""
        self._read_inputs, self._call_in_thread = read_inputs, call_in_thread
        self._inputs: object = None
        self._results: dict[Hashable, Any] = {}
        self._read_time = self._stable_time = self._expiry_time = -math.inf

    def refresh_inputs(self) -> None:
        """Read the inputs. Every later `check` reflects each edit, withdrawal and revocation before this call."""
        try:
            inputs = self._read_inputs()
        except OSError:  # The check itself then reports it.
            inputs = object()
        now = time.monotonic()
        if inputs != self._inputs:
            self._stable_time = now + _TIMESTAMP_RESOLUTION_SECONDS
        self._inputs = inputs  # Also if equal: a reloaded catalog is then compared by value only once.
        if self._read_time < self._stable_time or now > self._expiry_time:
            self._results, self._expiry_time = {}, now + _MAX_AGE_SECONDS
            self.revision += 1
        self._read_time = now

    def get_results(self) -> dict[Hashable, Any]:
        """Return the permissions under the current inputs. The caller may add one that it decides after this call."""
        if time.monotonic() > self._read_time + _MAX_IDLE_SECONDS:
            self.refresh_inputs()
        return self._results

    async def check(self, key: Hashable, decide: Callable[..., _Result], *arguments: Any) -> _Result:
        """Return the result of the blocking `decide(*arguments)`, for which `key` stands. It raises to refuse."""
        if key not in (results := self.get_results()):
            results[key] = await self._call_in_thread(decide, *arguments)
        return results[key]
