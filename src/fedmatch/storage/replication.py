"""Verification of received run records, and catch-up from a peer's ledger. Servers and sites share both."""

import asyncio
import logging
import math
import random
from collections.abc import Awaitable, Callable, Sequence
from functools import lru_cache
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError, SignatureVerifier
from fedmatch.protocol.messages import Cursor, Page, Pull
from fedmatch.protocol.placement import COPY_COUNT
from fedmatch.protocol.records import RunCommand, RunRecord, Signed
from fedmatch.storage.ledger import Ledger
from fedmatch.transport.connection import Connection
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_PULL_INTERVAL_SECONDS = 30.0
_RETRY_SECONDS = 1.0

StoreRecords = Callable[[Sequence[RunRecord], tuple[str, Cursor]], Awaitable[object]]


class RecordVerifier:
    """Checks that a run's request, cancellation and tombstone are its researcher's, and its notices its sites'."""

    def __init__(self, directory: Path) -> None:
        self._verifier, self._credentials = SignatureVerifier(directory), load_credentials(directory)
        self._get_signer = lru_cache(maxsize=4096)(
            lambda signed: self._verifier.verify_signer(signed.body, signed.certificate, signed.signature)
        )

    def verify_signed(self, signed: Signed, *, require_current: bool = False) -> Identity:
        return self._verifier.verify(signed.body, signed.certificate, signed.signature, require_current=require_current)

    def verify_record(self, record: RunRecord, site: str | None = None) -> None:
        """Raise `SignatureError` unless the signatures are valid and `site`, if given, takes part in the run."""
        if site is not None and site not in record.request.sites:
            raise SignatureError(f"site {site} does not take part in run {record.run_id}")
        statements = (
            (record.signed_request, record.signed_request.body),
            (record.cancellation, msgspec.msgpack.encode(RunCommand("cancel", record.run_id))),
            (record.tombstone, msgspec.msgpack.encode(RunCommand("remove", record.run_id))),
        )
        researcher = Identity(record.request.researcher, "researcher")
        for signed, expected_body in statements:
            if signed is not None and (signed.body != expected_body or self._get_signer(signed).identity != researcher):
                raise SignatureError(f"only {researcher} can submit, cancel or remove run {record.run_id}")
        for signed, notice in zip(record.signed_notices, record.notices, strict=True):
            if notice.site not in record.request.sites or self._get_signer(signed).identity != (notice.site, "site"):
                raise SignatureError(f"only the sites of run {record.run_id} can add a notice, each in its own name")

    def verify_researcher(self, record: RunRecord) -> None:
        """Raise `SignatureError` if the request's certificate is revoked, or had expired at `record.submitted_at`."""
        self._credentials.refresh_files()
        if rejection := self._credentials.find_rejection(self._get_signer(record.signed_request), record.submitted_at):
            raise SignatureError(rejection)

    def check_not_revoked(self, signed: Signed) -> None:
        if self.is_revoked((signer := self._get_signer(signed)).serial_number):
            raise SignatureError(f"the certificate of {signer.identity} is revoked")

    def has_revoked_tombstone(self, record: RunRecord) -> bool:
        """Return whether the tombstone's certificate is revoked, unless the removal is known to have preceded that."""
        if record.tombstone is None:
            return False
        return self.is_revoked(self._get_signer(record.tombstone).serial_number, record.removed_at or math.inf)

    def is_revoked(self, serial_number: int, timestamp: float = math.inf) -> bool:
        self._credentials.refresh_files()
        return self._credentials.is_revoked(serial_number, timestamp)


class RecordPuller:
    """Copies the records of the runs of `site` from the peer of one connection."""

    def __init__(
        self, connection: Connection, site: str, ledger: Ledger, verifier: RecordVerifier, store_records: StoreRecords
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
            max_seconds = _PULL_INTERVAL_SECONDS * max(count_servers() / COPY_COUNT, 1)
            await wait_for_event(self._is_requested, max_seconds * random.uniform(0.2, 1))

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
