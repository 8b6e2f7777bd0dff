"""Migrations of the ledgers that release 0.1.0 wrote."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from fedmatch.protocol.messages import Cursor
from fedmatch.replication import ledger, ledger_format
from fedmatch.replication.ledger import LEDGER_FILE_NAME, Ledger, LedgerError
from fedmatch.replication.ledger_format import FORMAT_VERSION, MIGRATIONS
from tests.replication.test_ledger import execute_sql

WAL_HEADER_BYTES = 32


def read_state(directory):
    queries = ("PRAGMA user_version", "SELECT * FROM runs", "SELECT * FROM cursors", "SELECT * FROM catalogs")
    return [execute_sql(directory, query) for query in queries]


def open_once(directory, **options):
    with closing(Ledger(directory, **options)) as opened:
        return [record for record in opened.read_page(Cursor(), None).records if record.tombstone is None]


def append_migration(monkeypatch, script):
    monkeypatch.setattr(ledger_format, "MIGRATIONS", (*MIGRATIONS, script))
    for module in (ledger, ledger_format):
        monkeypatch.setattr(module, "FORMAT_VERSION", FORMAT_VERSION + 1)


@pytest.mark.parametrize(("name", "peer"), [("server-1", "rna"), ("protein", "server-1")])
def test_owner_migrates_and_pulls_again_but_a_reader_changes_nothing(archive, name, peer):
    directory = archive.get_node_directory(name) / "data"
    records = open_once(directory, is_owner=False)
    version, runs, cursors, catalogs = read_state(directory)
    assert (version, len(records), peer in {row[0] for row in cursors}) == ([(1,)], 7, True)
    with closing(Ledger(directory)) as migrated:
        run_ids = migrated.list_newest_run_ids(records[0].request.researcher, {"protein": (), "rna": ()}, 100)
        assert migrated.read_records(run_ids) == sorted(records, key=lambda record: -record.submitted_at)
        assert migrated.read_cursor(peer) == Cursor()
    assert read_state(directory) == [[(FORMAT_VERSION,)], runs, [], catalogs]


def test_kill_at_any_write_of_a_migration_leaves_the_old_or_the_new_ledger(archive, tmp_path, monkeypatch):
    """A migration writes only to the end of the write-ahead log, so a kill leaves a prefix of that file."""
    append_migration(monkeypatch, "CREATE TABLE copies AS SELECT * FROM runs;")  # Spans many pages.
    directory = archive.get_node_directory("server-1") / "data"
    old_state = read_state(directory)
    with closing(Ledger(directory)) as migrated:
        records = [record for record in migrated.read_page(Cursor(), None).records if record.tombstone is None]
        files = {suffix: (directory / f"{LEDGER_FILE_NAME}{suffix}").read_bytes() for suffix in ("", "-wal")}
    new_state, versions = read_state(directory), set()
    for length in [*range(WAL_HEADER_BYTES, len(files["-wal"]), 2060), len(files["-wal"])]:  # Half a frame.
        killed = tmp_path / "killed"
        killed.mkdir()
        (killed / LEDGER_FILE_NAME).write_bytes(files[""])
        (killed / f"{LEDGER_FILE_NAME}-wal").write_bytes(files["-wal"][:length])
        state = read_state(shutil.copytree(killed, killed / "copy"))
        assert state in (old_state, new_state)
        versions.add(state[0][0][0])
        assert open_once(killed) == records
        assert read_state(killed) == new_state
        shutil.rmtree(killed)
    assert versions == {1, FORMAT_VERSION + 1}


def test_failed_migration_changes_nothing(archive, monkeypatch):
    append_migration(monkeypatch, "DELETE FROM runs; SELECT misspelled FROM runs;")
    directory = archive.get_node_directory("server-1") / "data"
    expected = read_state(directory)
    with pytest.raises(LedgerError, match="misspelled"):
        open_once(directory)
    assert read_state(directory) == expected
    assert not list(directory.glob("*.corrupt-*"))


def test_health_does_not_depend_on_the_sql_text_or_on_further_indices(archive, monkeypatch):
    reworded = MIGRATIONS[0].replace("Renewed by", "Incremented by").replace("    ", "\t").lower()
    monkeypatch.setattr(ledger_format, "MIGRATIONS", (reworded, *MIGRATIONS[1:]))
    directory = archive.get_node_directory("server-1") / "data"
    with closing(sqlite3.connect(directory / LEDGER_FILE_NAME)) as database:
        database.executescript("CREATE INDEX by_checksum ON runs (checksum); ANALYZE; VACUUM;")
    assert len(open_once(directory)) == len(open_once(directory)) == 7
