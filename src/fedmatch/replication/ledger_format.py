"""The ledger's tables, their migrations, and the checks that tell a damaged file from one of another version."""

import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.records import RunRecord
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
)
"""Script i turns format version i into i + 1. Append a script to change the tables; a new ledger runs them all."""

FORMAT_VERSION = len(MIGRATIONS)
VERSION_SETTING = "format_version"
"""A second copy of the version in the header, which has no checksum. A migration deletes it."""
SEQUENCE_SETTING = "last_sequence"
"""The value of `LAST_SEQUENCE` at the last write of a setting, such as a cursor. Release 0.3.0 stored none."""
LAST_SEQUENCE = "(SELECT coalesce(max(sequence), 0) FROM runs)"
_MAX_FORMAT_VERSION = 0xFFFF
"""Any larger value is a corrupt header."""
_DECODER = msgspec.msgpack.Decoder(RunRecord)
_MAX_RECENT_RECORD_COUNT = 256
_recent_records: dict[int, tuple[bytes, RunRecord]] = {}
"""By checksum. Every round reads the record that the previous one has written, at a site three times."""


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
    if not 0 <= version <= _MAX_FORMAT_VERSION or (version > FORMAT_VERSION + 1 and _has_current_content(database)):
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
        for row in database.execute("SELECT checksum, record FROM runs") if version < 3 else ():
            update_listing(database, None, decode_record(*row))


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
    for checksum, data in database.execute("SELECT checksum, record FROM runs"):
        verify_checksum(checksum, data)
    query = f"SELECT name, checksum, value, {LAST_SEQUENCE} FROM settings"
    for name, checksum, data, last_sequence in database.execute(query) if version >= 3 else ():
        verify_checksum(checksum, data)
        # SQLite applies a WAL file also to an older copy of its database, and the cursors would then skip records.
        if name == SEQUENCE_SETTING and msgspec.msgpack.decode(data) > last_sequence:
            raise CorruptionError("the settings are newer than the run records")
    query = "SELECT run_id FROM runs WHERE NOT is_removed EXCEPT SELECT run_id FROM listings"
    if version >= 3 and database.execute(query).fetchone():
        raise CorruptionError("the table listings lacks a run that is not removed")


def verify_checksum(checksum: int, data: bytes) -> None:
    if not isinstance(data, bytes) or zlib.crc32(data) != checksum:
        raise CorruptionError("a run record does not match its checksum")


def _cache_record(checksum: int, data: bytes, record: RunRecord) -> RunRecord:
    if len(_recent_records) >= _MAX_RECENT_RECORD_COUNT:
        _recent_records.clear()
    _recent_records[checksum] = data, record
    return record


def encode_record(record: RunRecord) -> tuple[int, bytes]:
    """Return the columns `checksum` and `record`."""
    data = msgspec.msgpack.encode(record)
    _cache_record(checksum := zlib.crc32(data), data, record)
    return checksum, data


def decode_record(checksum: int, data: bytes) -> RunRecord:
    if (recent := _recent_records.get(checksum)) and recent[0] == data:
        return recent[1]
    verify_checksum(checksum, data)
    return _cache_record(checksum, data, _DECODER.decode(data))
