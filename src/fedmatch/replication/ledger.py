"""The durable store of run records and typed records that servers and sites keep."""

import asyncio
import logging
import sqlite3
import threading
import uuid
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from itertools import islice
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.messages import PAGE_RECORD_COUNT, Catalog, Cursor, Page
from fedmatch.protocol.record_base import Record
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.protocol.typed_records import TypedRecord
from fedmatch.replication.ledger_format import (
    FORMAT_VERSION,
    LAST_SEQUENCE,
    VERSION_SETTING,
    CorruptionError,
    advance_sequence,
    decode_record,
    encode_record,
    is_corruption,
    merge_typed_record,
    migrate_database,
    read_format_version,
    replace_row,
    select_typed_records,
    verify_checksum,
    verify_database,
    verify_write_version,
)
from fedmatch.replication.listings import Datasets, select_newest_runs, update_listing
from fedmatch.storage.continuity import invalidate_ctime_marker
from fedmatch.storage.files import create_directory, inherit_owner, sync_path
from fedmatch.storage.mounts import check_local_directory

LEDGER_FILE_NAME = "ledger.sqlite"

_LOGGER = logging.getLogger(__name__)
_CHANGES = "SELECT sequence, run_id FROM runs WHERE sequence > ?1 AND ?2 IS NULL ORDER BY sequence"
_ALL_CHANGES = (
    "SELECT sequence, run_id FROM runs WHERE sequence > ?1 AND ?2 IS NULL UNION ALL"
    " SELECT sequence, NULL FROM typed_records WHERE sequence > ?1 ORDER BY sequence"
)
_SITE_CHANGES = (
    "SELECT sequence, run_id FROM runs WHERE protein_site = ?2 AND sequence > ?1 UNION ALL"
    " SELECT sequence, run_id FROM runs WHERE rna_site = ?2 AND sequence > ?1 ORDER BY sequence"
)
_PAGE_ROW_COUNT = 4000
"""Bounds the time for which a page holds the lock if few of the rows are selected."""
_PAGE_BYTES = 2 << 20
"""A page ends with the record that exceeds this. A record with many notices, or of an atlas, can take megabytes."""
_RETRY_SECONDS = 0.5
_DATABASE_ERRORS = sqlite3.Error, OSError, UnicodeDecodeError, CorruptionError
_Result = TypeVar("_Result")
_Record = TypeVar("_Record", bound=Record)


class LedgerError(UnavailableError):
    """The ledger cannot be read or written now, for example because the disk is full."""


class Ledger:
    """A SQLite database in WAL mode with `synchronous=FULL`. All methods are thread-safe.

    Every record is also stored on other nodes, so the process that owns the ledger renames a corrupt database and
    starts an empty one, which then catches up. Other processes open it with `is_owner=False` and only read.
    The owner migrates a database of an earlier format when it opens it.
    """

    def __init__(self, data_directory: Path, *, is_owner: bool = True) -> None:
        check_local_directory(data_directory)
        self._path = data_directory / LEDGER_FILE_NAME
        self._is_owner = is_owner
        self._lock = threading.Lock()
        self._database: sqlite3.Connection | None = None
        self._epoch = ""
        self.on_quarantine: Callable[[], object] = lambda: None
        """Called, on any thread, when the ledger has become empty and has to catch up again."""
        self._cursor_peers: set[str] = set()
        """The peers whose cursor was read from the current database file, and not from a quarantined one."""

    def close(self) -> None:
        if self._database is not None:
            self._database.close()
            self._database = None

    @staticmethod
    async def retry_until_available(read: Callable[[], _Result]) -> _Result:
        """Call `read` until it does not raise `LedgerError`: a process that starts on a full disk waits for space."""
        while True:
            try:
                return read()
            except LedgerError as error:
                _LOGGER.error("%s", error)
                await asyncio.sleep(_RETRY_SECONDS)

    def _open_for_reading(self) -> sqlite3.Connection:
        """A ledger that its owner has yet to create is empty. A reader's queries fit every format version."""
        if self._path.exists():
            uri = f"{self._path.absolute().as_uri()}?mode=ro"
            self._database = database = sqlite3.connect(uri, uri=True, check_same_thread=False)
            database.text_factory = bytes.decode
            if read_format_version(database):
                return database
            self.close()
        self._database = database = sqlite3.connect(":memory:", check_same_thread=False)
        migrate_database(database, 0)
        database.execute("PRAGMA query_only = ON")
        return database

    def _open_database(self) -> sqlite3.Connection:
        if not self._is_owner:
            return self._open_for_reading()
        create_directory(self._path.parent)
        is_first_open = not self._epoch
        if is_first_open and self._path.exists():
            verify_write_version(self._path)
        self._database = database = sqlite3.connect(self._path, check_same_thread=False)
        inherit_owner(self._path)  # SQLite gives its other files the same owner.
        database.text_factory = bytes.decode  # Raises UnicodeDecodeError, where the default raises OperationalError.
        version = read_format_version(database)
        if version and is_first_open:
            verify_database(database, version)
        database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")
        if version < FORMAT_VERSION:
            if version == 0:
                invalidate_ctime_marker(self._path.parent)
            migrate_database(database, version)
            sync_path(self._path.parent)
        self._epoch = uuid.uuid4().hex
        with database:
            database.execute(f"INSERT INTO epochs (epoch, start) VALUES (?, {LAST_SEQUENCE})", (self._epoch,))
            _replace_setting(database, VERSION_SETTING, FORMAT_VERSION)
        return database

    def _quarantine_database(self) -> None:
        self._cursor_peers.clear()
        suffix = f".corrupt-{uuid.uuid4().hex[:8]}"
        _LOGGER.error("the ledger is corrupt; renaming it to %s%s and starting an empty one", LEDGER_FILE_NAME, suffix)
        for path in sorted(self._path.parent.glob(f"{LEDGER_FILE_NAME}*"), reverse=True):
            if ".corrupt-" not in path.name:
                path.rename(path.with_name(path.name + suffix))
        self.on_quarantine()

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock:
            try:
                with self._database or self._open_database() as database:
                    yield database
            except InputError:
                self.close()
                raise
            except _DATABASE_ERRORS as error:
                self.close()
                if self._is_owner and is_corruption(error):
                    self._quarantine_database()
                cause = error.strerror if isinstance(error, OSError) else error
                raise LedgerError(f"the ledger is unavailable: {cause}") from error

    def verify_file(self) -> None:
        """Raise `LedgerError` if the file is corrupt. A new connection reads it, because SQLite caches pages."""
        with self._lock:
            self.close()
        with self._open_transaction() as database:
            database.execute("BEGIN")
            verify_database(database, read_format_version(database))

    def store_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, Cursor] | None = None
    ) -> list[tuple[RunRecord | None, RunRecord]]:
        """Merge `records` in one durable transaction, and return each one's previous and merged record.

        `peer_cursor` is stored in the same transaction, so a ledger restored from a backup also has the old cursor.
        """
        changes = []
        with self._open_transaction() as database:
            for received in records:
                stored = _select_record(database, received.run_id)
                merged = merge_records(stored, received)
                if merged != stored:
                    _replace_record(database, merged)
                    update_listing(database, stored, merged)
                changes.append((stored, merged))
            if peer_cursor is not None and peer_cursor[0] in self._cursor_peers:
                peer, cursor = peer_cursor
                _replace_setting(database, f"cursors/{peer}", cursor)
        return changes

    def read_record(self, run_id: str) -> RunRecord | None:
        with self._open_transaction() as database:
            return _select_record(database, run_id)

    def read_records(self, run_ids: Sequence[str]) -> list[RunRecord]:
        with self._open_transaction() as database:
            return [record for run_id in run_ids if (record := _select_record(database, run_id))]

    def list_newest_run_ids(
        self, researcher: str, datasets: Datasets, count: int, prefix: str = "", name: str = ""
    ) -> dict[str, float]:
        """Return the runs of `researcher` and those between two of `datasets`, unless removed, newest first.

        The values are the sort times. The id's `prefix` and the run's `name` select runs before `count` applies.
        """
        with self._open_transaction() as database:
            return select_newest_runs(database, researcher, datasets, count, prefix, name)

    def read_max_sort_time(self) -> float:
        query = "SELECT coalesce(max(submitted_at), 0) FROM listings"
        with self._open_transaction() as database:
            return float(database.execute(query).fetchone()[0])

    def list_removed_run_ids(self, min_submitted_at: float, count: int) -> frozenset[str]:
        query = "SELECT run_id FROM runs WHERE is_removed AND submitted_at >= ? ORDER BY submitted_at DESC LIMIT ?"
        with self._open_transaction() as database:
            return frozenset(run_id for (run_id,) in database.execute(query, (min_submitted_at, count)))

    def list_unsettled_records(self) -> list[RunRecord]:
        with self._open_transaction() as database:
            return _select_records(database, "NOT is_settled ORDER BY submitted_at")

    def list_unfinished_run_ids(self) -> set[str]:
        query = "SELECT run_id FROM runs WHERE NOT is_settled AND NOT has_result ORDER BY submitted_at"
        with self._open_transaction() as database:
            return {run_id for (run_id,) in database.execute(query)}

    def list_result_run_ids(self) -> set[str]:
        with self._open_transaction() as database:
            return {run_id for (run_id,) in database.execute("SELECT run_id FROM runs WHERE has_result")}

    def read_cursor(self, peer: str) -> Cursor:
        """Return how far this ledger has caught up with the ledger of `peer`.

        The table `cursors` is not read: it has no checksum, and a corrupt sequence number would skip records.
        """
        with self._open_transaction() as database:
            self._cursor_peers.add(peer)
            return _select_setting(database, f"cursors/{peer}", Cursor) or Cursor()

    def read_page(self, cursor: Cursor, site: str | None, is_selected: Callable[[str], bool] = bool) -> Page:
        """Return the runs that changed after `cursor`: those of `site`, or of any, whose run id `is_selected`."""
        return self._read_page(_SITE_CHANGES if site else _CHANGES, cursor, site, is_selected)

    def read_changes(self, cursor: Cursor, is_selected: Callable[[str], bool]) -> Page:
        """Return the records of all types that changed after `cursor`, and whose placement key `is_selected`."""
        return self._read_page(_ALL_CHANGES, cursor, None, is_selected)

    def _read_page(self, query: str, cursor: Cursor, site: str | None, is_selected: Callable[[str], bool]) -> Page:
        with self._open_transaction() as database:
            sequence, runs, others = _resolve_cursor(database, cursor), list[RunRecord](), list[TypedRecord]()
            byte_count = 0
            with closing(database.execute(query, (sequence, site))) as rows:
                for sequence, run_id in islice(rows, _PAGE_ROW_COUNT):
                    if run_id is None:
                        (record,) = select_typed_records(database, "sequence = ?", sequence)
                        if is_selected(record.placement_key):
                            others.append(record)
                            byte_count += len(msgspec.msgpack.encode(record))
                    elif is_selected(run_id):
                        runs += _select_records(database, "sequence = ?", sequence)
                        byte_count += len(msgspec.msgpack.encode(runs[-1]))
                    if len(runs) + len(others) == PAGE_RECORD_COUNT or byte_count > _PAGE_BYTES:
                        break
                is_last = rows.fetchone() is None
            return Page(tuple(runs), Cursor(self._epoch, sequence), is_last, typed_records=tuple(others))

    def select_pulled(self, queries: Sequence[tuple[str, str]], cursors: Mapping[str, Cursor]) -> list[tuple[str, str]]:
        """Return each run id and peer of `queries` whose cursor has passed the run's last change."""
        query = "SELECT 1 FROM runs WHERE run_id = ? AND sequence <= ?"
        with self._open_transaction() as database:
            ends = {peer: _resolve_cursor(database, cursors[peer]) for peer in {peer for _, peer in queries}}
            return [(run, peer) for run, peer in queries if database.execute(query, (run, ends[peer])).fetchone()]

    def renew_records(self, is_selected: Callable[[str], bool]) -> None:
        """Give the records whose run id `is_selected` new sequence numbers, so that peers pull them again."""
        with self._open_transaction() as database:
            run_ids = [run_id for (run_id,) in database.execute("SELECT run_id FROM runs")]
        run_ids = list(filter(is_selected, run_ids))
        for start in range(0, len(run_ids), PAGE_RECORD_COUNT):
            with self._open_transaction() as database:
                for run_id in run_ids[start : start + PAGE_RECORD_COUNT]:
                    if record := _select_record(database, run_id):
                        _replace_record(database, record)

    def store_catalogs(self, catalogs: Sequence[tuple[str, Catalog]]) -> None:
        rows = [(site, msgspec.msgpack.encode(catalog)) for site, catalog in catalogs]
        with self._open_transaction() as database:
            database.executemany("REPLACE INTO catalogs VALUES (?, ?)", rows)

    def read_catalogs(self) -> dict[str, Catalog]:
        with self._open_transaction() as database:
            rows = database.execute("SELECT site, catalog FROM catalogs")
            try:
                return {site: msgspec.msgpack.decode(data, type=Catalog) for site, data in rows}
            except msgspec.DecodeError as error:
                raise CorruptionError("a catalog is corrupt") from error

    def read_setting(self, name: str, value_type: type[_Result]) -> _Result | None:
        with self._open_transaction() as database:
            return _select_setting(database, name, value_type)

    def store_setting(self, name: str, value: object) -> None:
        with self._open_transaction() as database:
            _replace_setting(database, name, value)

    def list_sites(self) -> frozenset[str]:
        query = "SELECT DISTINCT protein_site FROM runs UNION SELECT DISTINCT rna_site FROM runs"
        with self._open_transaction() as database:
            return frozenset(site for (site,) in database.execute(query))

    def has_other_run(self, site: str, researcher: str, min_sort_time: float) -> bool:
        """Return whether `site` has a listed run of anyone but `researcher` from `min_sort_time` on."""
        query = (
            "SELECT 1 FROM listings JOIN runs USING (run_id) WHERE researcher != ?1 AND listings.submitted_at >= ?2"
            " AND ?3 IN (protein_site, rna_site) LIMIT 1"
        )
        with self._open_transaction() as database:
            return bool(database.execute(query, (researcher, min_sort_time, site)).fetchone())

    def merge_records(self, records: Iterable[TypedRecord]) -> bool:
        """Merge `records` in one durable transaction, and return whether any stored record has changed."""
        with self._open_transaction() as database:
            return sum(merge_typed_record(database, record) for record in records) > 0

    def list_records(self, record_type: type[_Record], key_prefix: str = "") -> list[_Record]:
        prefix = f"{record_type.__name__}/{key_prefix}"  # With GLOB, SQLite would compile the query for each call.
        with self._open_transaction() as database:
            records = select_typed_records(database, "key BETWEEN ?1 AND ?1 || char(0x10FFFF)", prefix)
        return [record for record in records if isinstance(record, record_type)]


def _resolve_cursor(database: sqlite3.Connection, cursor: Cursor) -> int:
    """Return the last sequence number that `cursor` has passed.

    A restored backup reuses sequence numbers. The cursor is therefore valid only up to the start of the epoch that
    followed its own in this copy of the ledger, and not at all if its epoch is unknown.
    """
    (sequence,) = database.execute(
        "SELECT min(?1, coalesce((SELECT start FROM epochs WHERE id = own.id + 1), ?1))"
        " FROM epochs AS own WHERE epoch = ?2",
        (cursor.sequence, cursor.epoch),
    ).fetchone() or (0,)
    return int(sequence)


def _select_setting(database: sqlite3.Connection, name: str, value_type: type[_Result]) -> _Result | None:
    for checksum, data in database.execute("SELECT checksum, value FROM settings WHERE name = ?", (name,)).fetchall():
        verify_checksum(checksum, data)
        return msgspec.msgpack.decode(data, type=value_type)
    return None


def _replace_setting(database: sqlite3.Connection, name: str, value: object) -> None:
    data = msgspec.msgpack.encode(value)
    database.execute("REPLACE INTO settings VALUES (?, ?, ?)", (name, zlib.crc32(data), data))
    advance_sequence(database)


def _select_records(database: sqlite3.Connection, condition: str, *parameters: object) -> list[RunRecord]:
    rows = database.execute(f"SELECT checksum, record FROM runs WHERE {condition}", parameters)
    return [decode_record(*row) for row in rows]


def _select_record(database: sqlite3.Connection, run_id: str) -> RunRecord | None:
    record = next(iter(_select_records(database, "run_id = ?", run_id)), None)
    if record is not None and record.run_id != run_id:
        raise CorruptionError(f"the index entry of run {run_id} points to run {record.run_id}")
    return record


def _replace_record(database: sqlite3.Connection, record: RunRecord) -> None:
    flags = (record.is_settled, record.tombstone is not None, record.has_result)
    columns = (record.run_id, *record.request.sites, record.sort_time, *flags, *encode_record(record))
    replace_row(database, "runs", "run_id", *columns)
