"""The ledger's tables, their migrations, and the checks that tell a damaged file from one of another version."""

import re
import sqlite3
import zlib
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec

from fedmatch.errors import InputError
from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.restrictions import WithdrawalKey, decode_restriction
from fedmatch.protocol.typed_records import SiteRestriction, SiteWithdrawal, TypedRecord
from fedmatch.replication.listings import update_listing

MIGRATIONS = (
    """
    CREATE TABLE IF NOT EXISTS runs (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT,  -- Renewed by every change.
        run_id TEXT NOT NULL UNIQUE,
        protein_site TEXT NOT NULL,
        rna_site TEXT NOT NULL,
        submitted_at REAL NOT NULL,
        is_settled INTEGER NOT NULL,
        is_removed INTEGER NOT NULL,
        has_result INTEGER NOT NULL,
        checksum INTEGER NOT NULL,
        record BLOB NOT NULL
    );
    CREATE INDEX IF NOT EXISTS runs_by_protein_site ON runs (protein_site, sequence);
    CREATE INDEX IF NOT EXISTS runs_by_rna_site ON runs (rna_site, sequence);
    CREATE INDEX IF NOT EXISTS listed_runs ON runs (submitted_at) WHERE NOT is_removed;
    CREATE INDEX IF NOT EXISTS unsettled_runs ON runs (submitted_at) WHERE NOT is_settled;
    CREATE INDEX IF NOT EXISTS runs_with_result ON runs (run_id) WHERE has_result;
    CREATE TABLE IF NOT EXISTS epochs (id INTEGER PRIMARY KEY, epoch TEXT NOT NULL UNIQUE, start INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS cursors (peer TEXT PRIMARY KEY, epoch TEXT NOT NULL, sequence INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS catalogs (site TEXT PRIMARY KEY, catalog BLOB NOT NULL);
    """,
    # The earlier release dropped the fields that it did not know from the records of upgraded peers: pull them again.
    "DELETE FROM cursors;",
    """
    DELETE FROM cursors;
    CREATE INDEX IF NOT EXISTS removed_runs ON runs (submitted_at, run_id) WHERE is_removed;
    CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, checksum INTEGER NOT NULL, value BLOB NOT NULL);
    DROP INDEX IF EXISTS listed_runs;
    CREATE TABLE IF NOT EXISTS listings (
        run_id TEXT NOT NULL,
        submitted_at REAL NOT NULL,
        researcher TEXT NOT NULL,
        protein_key INTEGER NOT NULL,
        rna_key INTEGER NOT NULL
    );
    DELETE FROM listings;
    CREATE INDEX IF NOT EXISTS listings_by_researcher ON listings (researcher, submitted_at, run_id);
    CREATE INDEX IF NOT EXISTS listings_by_datasets ON listings (protein_key, rna_key, submitted_at, run_id);
    """,
    # Nothing shows whether an earlier ledger matches its WAL file, so it and its peers pull everything once more.
    """
    DELETE FROM epochs;
    DELETE FROM settings WHERE name GLOB 'cursors/*' OR name IN ('last_sequence', 'mirror_merged_time');
    CREATE TABLE IF NOT EXISTS typed_records (
        sequence INTEGER PRIMARY KEY,
        key TEXT NOT NULL UNIQUE,  -- The type's name, a slash and `Record.key`.
        checksum INTEGER NOT NULL,
        record BLOB NOT NULL
    );
    CREATE TABLE IF NOT EXISTS totals (
        sequence INTEGER NOT NULL,  -- The last one of `runs`, `typed_records` and the writes of `settings`.
        total INTEGER NOT NULL  -- `sequence`, plus the sequence and the checksum of every record.
    );
    DELETE FROM totals;
    INSERT INTO totals
        SELECT coalesce(max(sequence), 0), coalesce(max(sequence) + sum(sequence + checksum), 0) FROM runs;
    """,
    # The keys now cover the datasets' names. `migrate_database` fills the table.
    """
    DROP TABLE listings;
    CREATE TABLE listings (
        run_id TEXT NOT NULL,
        submitted_at REAL NOT NULL,
        researcher TEXT NOT NULL,
        protein_key INTEGER NOT NULL,
        rna_key INTEGER NOT NULL,
        name TEXT
    );
    CREATE INDEX listings_by_researcher ON listings (researcher, submitted_at, run_id);
    CREATE INDEX listings_by_datasets ON listings (protein_key, rna_key, submitted_at, run_id);
    CREATE INDEX listings_by_run_id ON listings (run_id);
    CREATE INDEX listings_by_name ON listings (name, submitted_at) WHERE name IS NOT NULL;
    """,
)
"""Script i turns format version i into i + 1. Append a script to change the tables; a new ledger runs them all."""

FORMAT_VERSION = len(MIGRATIONS)
VERSION_SETTING = "format_version"
"""A second copy of the version in the header, which has no checksum. A migration deletes it."""
LAST_SEQUENCE = "(SELECT sequence FROM totals)"
_MAX_FORMAT_VERSION = 0xFFFF
"""Any larger value is a corrupt header."""
_DECODER = msgspec.msgpack.Decoder(RunRecord)
_TYPED_DECODER: msgspec.msgpack.Decoder[TypedRecord] = msgspec.msgpack.Decoder(TypedRecord)
_COMPRESSION_LEVEL = 3
_ZLIB_BYTE = 0x78
"""The first byte of a zlib stream. That of a MessagePack map is 0x80 or higher."""
_MAX_RECENT_RECORD_COUNT = 256
_recent_records: dict[int, tuple[bytes, RunRecord]] = {}
"""The decoded records by checksum.

Every round reads the record that the previous one has written, at a site three times.
"""


class CorruptionError(Exception):
    """The file is damaged in a way that SQLite does not report."""


def is_corruption(error: Exception) -> bool:
    # sqlite3 raises DatabaseError itself, not a subclass, only for a corrupt or foreign file.
    return type(error) in (sqlite3.DatabaseError, UnicodeDecodeError, CorruptionError)


def _has_current_content(database: sqlite3.Connection) -> bool:
    try:
        verify_tables(database, FORMAT_VERSION)
    except CorruptionError:
        return False
    row = database.execute("SELECT value FROM settings WHERE name = ?", (VERSION_SETTING,)).fetchone()
    return bool(row == (msgspec.msgpack.encode(FORMAT_VERSION),))


def read_format_version(database: sqlite3.Connection) -> int:
    """Return the format version, which is 0 for a new database. Raise `InputError` if a later release wrote it."""
    (version,) = database.execute("PRAGMA user_version").fetchone()
    # The next version is always taken for a later release's, because a refusal, unlike a quarantine, changes nothing.
    is_unexpected = version not in (FORMAT_VERSION, FORMAT_VERSION + 1)
    if not 0 <= version <= _MAX_FORMAT_VERSION or (is_unexpected and _has_current_content(database)):
        raise CorruptionError(f"the database header has the format version {version}")
    if version > FORMAT_VERSION:
        raise InputError(
            f"the ledger has format version {version}, but this release reads up to {FORMAT_VERSION}; "
            "install the release that wrote it"
        )
    return version


def migrate_database(database: sqlite3.Connection, version: int) -> None:
    """Bring a database of format `version` to the current one, in one transaction."""
    scripts = "".join(MIGRATIONS[version:])
    with database:
        database.executescript(f"BEGIN IMMEDIATE; {scripts} PRAGMA user_version = {FORMAT_VERSION};")
        database.execute("DELETE FROM settings WHERE name = ?", (VERSION_SETTING,))
        for row in database.execute("SELECT checksum, record FROM runs") if version < 5 else ():
            update_listing(database, None, decode_record(*row))
        _move_withdrawals(database)


def _move_withdrawals(database: sqlite3.Connection) -> None:
    """Format 3 has one setting for the withdrawals of each site, and one for its encoded restrictions."""
    condition = "name GLOB 'withdrawals/*' OR name GLOB 'restrictions/*'"
    for name, data in database.execute(f"SELECT name, value FROM settings WHERE {condition}").fetchall():
        kind, _, site = name.partition("/")
        for key in msgspec.msgpack.decode(data, type=set[WithdrawalKey]) if re.fullmatch(NAME_PATTERN, site) else ():
            if kind == "withdrawals":
                merge_typed_record(database, SiteWithdrawal(site, key))
            elif restriction := decode_restriction(key):
                merge_typed_record(database, SiteRestriction(site, restriction))
    database.execute(f"DELETE FROM settings WHERE {condition}")


def advance_sequence(database: sqlite3.Connection) -> None:
    """Every transaction writes the page of `totals`, so that every WAL file has it."""
    database.execute("UPDATE totals SET sequence = sequence + 1, total = total + 1")


def replace_row(database: sqlite3.Connection, table: str, key_column: str, *values: object) -> None:
    """Store a record under a new sequence number. `values` start with its key, and end with its checksum and data."""
    previous = f"coalesce((SELECT sequence + checksum FROM {table} WHERE {key_column} = ?), 0)"
    update = f"UPDATE totals SET sequence = sequence + 1, total = total + sequence + 2 + ? - {previous}"
    database.execute(update, (values[-2], values[0]))
    database.execute(f"REPLACE INTO {table} VALUES ({LAST_SEQUENCE}{', ?' * len(values)})", values)


def select_typed_records(database: sqlite3.Connection, condition: str, *parameters: object) -> list[TypedRecord]:
    rows = database.execute(f"SELECT checksum, record FROM typed_records WHERE {condition}", parameters).fetchall()
    for checksum, data in rows:
        verify_checksum(checksum, data)
    return [_TYPED_DECODER.decode(data) for _, data in rows]


def merge_typed_record(database: sqlite3.Connection, received: TypedRecord) -> bool:
    """Return whether the stored record has changed."""
    key = f"{type(received).__name__}/{received.key}"
    stored: Any = next(iter(select_typed_records(database, "key = ?", key)), None)
    if is_changed := (merged := stored.merge(received) if stored else received) != stored:
        data = msgspec.msgpack.encode(merged)
        replace_row(database, "typed_records", "key", key, zlib.crc32(data), data)
    return bool(is_changed)


def verify_write_version(path: Path) -> None:
    """SQLite treats a file whose header byte 18 exceeds 2 as read-only, and reports no corruption.

    Call this before connecting: closing any descriptor of the file releases the process's POSIX locks on it.
    """
    with path.open("rb") as file:
        if file.read(19)[18:] > b"\x02":
            raise CorruptionError("the database header has an invalid write version")


def _list_columns(database: sqlite3.Connection) -> set[tuple[object, ...]]:
    query = (
        'SELECT tables.name, cid, columns.name, upper(columns.type), "notnull", pk'
        " FROM sqlite_master AS tables, pragma_table_info(tables.name) AS columns WHERE tables.type = 'table'"
    )
    return set(database.execute(query))


def verify_tables(database: sqlite3.Connection, version: int) -> None:
    """Compare the tables by their columns, so that neither the wording of a script nor a further index matters."""
    with closing(sqlite3.connect(":memory:")) as empty:
        empty.executescript("".join(MIGRATIONS[:version]))
        expected_columns = _list_columns(empty)
    try:
        has_columns = expected_columns <= _list_columns(database)
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:  # SQLITE_ERROR means an unsupported file format here.
            raise
        has_columns = False
    if not has_columns:
        raise CorruptionError("the database lacks a table or a column")


def verify_database(database: sqlite3.Connection, version: int) -> None:
    """Read everything: a corrupt index hides records, and a corrupt record that only an export reads is never fixed."""
    verify_tables(database, version)
    if database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
        raise CorruptionError("the database fails its integrity check")
    total = last_sequence = 0
    for table in ("runs", "typed_records")[: 1 + (version >= 4)]:
        for sequence, checksum, data in database.execute(f"SELECT sequence, checksum, record FROM {table}"):
            verify_checksum(checksum, data)
            total, last_sequence = total + sequence + checksum, max(last_sequence, sequence)
    for checksum, data in database.execute("SELECT checksum, value FROM settings") if version >= 3 else ():
        verify_checksum(checksum, data)
    # SQLite applies a WAL file also to another copy of its database, and the cursors would then skip records.
    query = "SELECT total - sequence, sequence >= ? FROM totals"
    if version >= 4 and database.execute(query, (last_sequence,)).fetchall() != [(total, True)]:
        raise CorruptionError("the run records differ from those that the last transaction has left")
    query = "SELECT run_id FROM runs WHERE NOT is_removed EXCEPT SELECT run_id FROM listings"
    if version >= 3 and database.execute(query).fetchone():
        raise CorruptionError("the table listings lacks a run that is not removed")


def verify_checksum(checksum: int, data: bytes) -> None:
    if not isinstance(data, bytes) or zlib.crc32(data) != checksum:
        raise CorruptionError("a run record or another entry does not match its checksum")


def _cache_record(checksum: int, data: bytes, record: RunRecord) -> RunRecord:
    if len(_recent_records) >= _MAX_RECENT_RECORD_COUNT:
        _recent_records.clear()
    _recent_records[checksum] = data, record
    return record


def encode_record(record: RunRecord) -> tuple[int, bytes]:
    """Return the columns `checksum` and `record`. A settled record, which rarely changes again, shrinks to a third."""
    data = msgspec.msgpack.encode(record)
    if record.is_settled:
        data = zlib.compress(data, _COMPRESSION_LEVEL)
    _cache_record(checksum := zlib.crc32(data), data, record)
    return checksum, data


def decode_record(checksum: int, data: bytes) -> RunRecord:
    if (recent := _recent_records.get(checksum)) and recent[0] == data:
        return recent[1]
    verify_checksum(checksum, data)
    return _cache_record(checksum, data, _DECODER.decode(zlib.decompress(data) if data[0] == _ZLIB_BYTE else data))
