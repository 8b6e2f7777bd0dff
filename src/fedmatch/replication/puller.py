"""Catch-up from a peer's ledger, for servers and sites."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

from fedmatch.errors import UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol.messages import Cursor, Page, Pull
from fedmatch.protocol.placement import COPY_COUNT
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.transport.connection import Connection
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_PULL_INTERVAL_SECONDS = 30.0
_ACTIVE_INTERVAL_SECONDS = 10.0
"""Replaces the interval of a watched link, if there are more servers than copies."""
_ANNOUNCEMENT_SECONDS = 0.01
_RETRY_SECONDS = 1.0

StoreRecords = Callable[[Sequence[RunRecord], tuple[str, Cursor]], Awaitable[object]]


class CursorReader(Protocol):
    def read_cursor(self, peer: str) -> Cursor: ...


def get_announcement_seconds(server_count: int, site_count: int) -> float:
    """Return the interval between announcements of a catch-up at which no node serves over 100 pulls a second."""
    return _ANNOUNCEMENT_SECONDS * max(server_count, site_count)


class RecordPuller:
    """Copies the records of the runs of `site` from the peer of one connection."""

    def __init__(
        self,
        connection: Connection,
        site: str,
        ledger: CursorReader,
        verifier: RecordVerifier,
        store_records: StoreRecords,
    ) -> None:
        self._connection, self._site = connection, site
        self._ledger, self._verifier, self._store_records = ledger, verifier, store_records
        self._is_requested = asyncio.Event()
        self._started_number = self.completed_number = 0
        """The pulls are numbered in the order of their starts."""

    def request_pull(self) -> int:
        """Return the value that `completed_number` reaches with the first pull that starts after this call."""
        self._is_requested.set()
        return self._started_number + 1

    async def pull_continuously(self, on_pulled: Callable[[Page], None], count_servers: Callable[[], int]) -> None:
        """Pull now, on request and periodically, until cancelled. `on_pulled` gets the last page of each pull.

        The period grows with the number of servers, so that a site's periodic pulls from all of them do not. It is
        random, because the links of nodes that start together would otherwise all pull at once.
        """
        while True:
            self._is_requested.clear()
            self._started_number += 1
            try:
                page = await self._pull_pages()
            except (UnavailableError, OSError) as error:
                _LOGGER.warning("cannot catch up with %s: %s", self._connection.peer, error)
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            self.completed_number = self._started_number
            on_pulled(page)
            del page  # An idle link must not retain its records.
            await self._wait_until_due(count_servers())

    async def _wait_until_due(self, server_count: int) -> None:
        """It suffices that either end watches the other, because the end that has missed a run does not."""
        fraction, start_time = random.uniform(0.2, 1), time.monotonic()
        max_seconds = fraction * _PULL_INTERVAL_SECONDS * max(server_count / COPY_COUNT, 1)
        seconds = fraction * _ACTIVE_INTERVAL_SECONDS if server_count > COPY_COUNT else max_seconds
        while not await wait_for_event(self._is_requested, seconds):
            is_active = self._connection.is_needed() or self._connection.is_peer_watching
            if is_active or time.monotonic() >= start_time + max_seconds:
                return

    async def _pull_pages(self) -> Page:
        peer = self._connection.peer.name
        while True:
            page = await self._connection.call(Pull(await asyncio.to_thread(self._ledger.read_cursor, peer)))
            if not isinstance(page, Page):
                raise UnavailableError(f"expected Page, got {type(page).__name__}")
            if page.records or not page.is_last:
                await self._store_records(await asyncio.to_thread(self._select_valid, page), (peer, page.cursor))
            if page.is_last:
                return page

    def _select_valid(self, page: Page) -> list[RunRecord]:
        records = []
        for record in page.records:
            try:
                self._verifier.verify_record(record, self._site)
            except SignatureError as error:
                _LOGGER.warning("ignoring a record from %s: %s", self._connection.peer, error)
            else:
                records.append(record)
        return records
