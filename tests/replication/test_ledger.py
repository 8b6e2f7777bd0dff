"""The SQLite ledger, on real files."""

import os
import shutil
import sqlite3
import zlib
from collections import Counter
from contextlib import ExitStack, closing, suppress
from random import Random
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.protocol.messages import PAGE_RECORD_COUNT, Catalog, Cursor, DatasetInfo
from fedmatch.protocol.records import Outcome, OutcomeStage
from fedmatch.protocol.spec import SIDES
from fedmatch.replication import ledger_format
from fedmatch.replication.ledger import LEDGER_FILE_NAME, Ledger, LedgerError
from fedmatch.replication.ledger_format import FORMAT_VERSION
from tests.simulator.method import compute_reference
from tests.simulator.simulation import create_record

COMMITS = compute_reference(2)
SITE = "protein-1"
REQUEST = create_record(2).request
DATASETS = {side: [(REQUEST.get_site(side), REQUEST.spec.get_dataset(side))] for side in SIDES}


@pytest.fixture
def open_ledger(tmp_path):
    with ExitStack() as stack:
        yield lambda name="ledger", **options: stack.enter_context(closing(Ledger(tmp_path / name, **options)))


def create_run(index, rna_site="rna-1", **fields):
    return replace(create_record(2, rna_site=rna_site, nonce=str(index)), submitted_at=float(index), **fields)


def create_ended_run(index, rna_site="rna-1", state="succeeded", **fields):
    outcome = Outcome(state, None, 1.0)
    return create_run(index, rna_site, commits=COMMITS, outcome=outcome, outcome_stage=OutcomeStage.SETTLED, **fields)


def pull_records(source, target):
    """Catch up as `RecordPuller` does, and return the transferred records."""
    records = []
    while True:
        page = source.read_page(target.read_cursor("peer"), SITE)
        if page.records:
            target.store_records(page.records, ("peer", page.cursor))
        records += page.records
        if page.is_last:
            return records


def execute_sql(directory, statement, *parameters):
    with closing(sqlite3.connect(directory / LEDGER_FILE_NAME)) as database, database:
        return database.execute(statement, parameters).fetchall()


def list_newest_records(ledger, count):
    return ledger.read_records(list(ledger.list_newest_run_ids(REQUEST.researcher, DATASETS, count)))


def restore_backup(ledger, directory, backup_directory):
    ledger.close()
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)


def test_records_are_merged_and_survive_a_restart(open_ledger):
    ledger, first = open_ledger(), create_run(0, commits=COMMITS[:2])
    second = create_run(0, commits=COMMITS[:1], cancellation=first.signed_request)
    merged = replace(first, cancellation=second.cancellation)
    assert ledger.store_records([first, second]) == [(None, first), (first, merged)]
    catalog = Catalog((DatasetInfo("tonsil", "a" * 64, "protein", 1000, 100, ("CD3",)),))
    ledger.store_catalogs([(SITE, catalog)])
    assert open_ledger(is_owner=False).read_record(first.run_id) == merged
    ledger.close()
    assert open_ledger().read_record(first.run_id) == merged
    assert open_ledger().read_catalogs() == {SITE: catalog}
    assert open_ledger().read_record(create_run(1).run_id) is None


def test_commit_is_synced(open_ledger):
    with open_ledger()._open_transaction() as database:
        assert database.execute("PRAGMA journal_mode").fetchone() == ("wal",)
        assert database.execute("PRAGMA synchronous").fetchone() == (2,)  # FULL


def test_lists_select_by_state(open_ledger):
    ledger, unsettled, succeeded = open_ledger(), create_run(0), create_ended_run(1)
    failed, removed = create_ended_run(2, state="failed"), create_ended_run(3, tombstone=unsettled.signed_request)
    ledger.store_records([failed, removed, unsettled, succeeded])
    assert list_newest_records(ledger, 10) == [failed, succeeded, unsettled]
    assert list_newest_records(ledger, 1) == [failed]
    assert ledger.list_unsettled_records() == [unsettled]
    assert ledger.list_result_run_ids() == {succeeded.run_id}


def test_list_has_own_runs_and_those_between_visible_datasets(open_ledger):
    ledger, records = open_ledger(), [create_run(0), create_run(1, "rna-2"), create_run(2), create_run(3)]
    ledger.store_records(records)
    ledger.store_records([replace(records[2], submitted_at=-1.0), create_run(3, tombstone=records[3].signed_request)])
    run_ids, no_datasets = [record.run_id for record in records], dict.fromkeys(SIDES, ())
    assert list(ledger.list_newest_run_ids(REQUEST.researcher, no_datasets, 9)) == [run_ids[1], run_ids[0], run_ids[2]]
    assert list(ledger.list_newest_run_ids("other", DATASETS, 9)) == [run_ids[0], run_ids[2]]
    assert ledger.list_newest_run_ids("other", DATASETS | {"rna": ()}, 9) == {}


@pytest.mark.parametrize("record_count", [0, PAGE_RECORD_COUNT - 1, PAGE_RECORD_COUNT, 2 * PAGE_RECORD_COUNT + 1])
def test_pages_transfer_each_change_once(open_ledger, record_count):
    source, target = open_ledger("source"), open_ledger("target")
    records = [create_run(index) for index in range(record_count)]
    source.store_records(records)
    assert pull_records(source, target) == records
    source.store_records(records)
    source.close()  # A restart does not invalidate the cursor.
    assert pull_records(source, target) == []
    changed = create_run(0, commits=COMMITS)
    source.store_records([changed])
    assert pull_records(source, target) == [changed]


def test_page_holds_only_the_runs_of_its_site(open_ledger):
    ledger, records = open_ledger(), [create_run(0, "rna-1"), create_run(1, "rna-2")]
    ledger.store_records(records)
    assert ledger.read_page(Cursor(), "rna-2").records == (records[1],)
    assert ledger.read_page(Cursor(), SITE).records == tuple(records)
    assert ledger.read_page(Cursor(), "rna-3").records == ()


def test_cursor_does_not_skip_changes_that_reuse_sequence_numbers_after_a_restore(open_ledger, tmp_path):
    source, target = open_ledger("source"), open_ledger("target")
    source.store_records([create_run(0)])
    shutil.copytree(tmp_path / "source", tmp_path / "backup")
    source.store_records([create_run(1), create_run(2)])
    assert len(pull_records(source, target)) == 3
    restore_backup(source, tmp_path / "source", tmp_path / "backup")
    source.store_records([create_run(3)])
    assert pull_records(source, target) == [create_run(3)]


@pytest.mark.parametrize("seed", range(6))
def test_pull_is_complete_after_any_backups_and_restores_at_either_end(open_ledger, tmp_path, seed):
    random, ledgers = Random(seed), {name: open_ledger(name) for name in ("source", "target")}
    source, target = ledgers.values()
    backups = {name: [] for name in ledgers}
    for index in range(100):
        name, draw = random.choice(("source", "source", "target")), random.random()
        if draw < 0.45:
            source.store_records([create_run(index)])
        elif draw < 0.55:
            ledgers[name].close()
        elif draw < 0.7:
            ledgers[name].read_cursor("peer")
            backups[name].append(shutil.copytree(tmp_path / name, tmp_path / f"backup-{index}"))
        elif draw < 0.85 and backups[name]:
            restore_backup(ledgers[name], tmp_path / name, random.choice(backups[name]))
        else:
            pull_records(source, target)
            assert all(target.read_record(record.run_id) == record for record in source.list_unsettled_records())


def flip_record_byte(directory):
    ((data,),) = execute_sql(directory, "SELECT record FROM runs")
    execute_sql(directory, "UPDATE runs SET record = ?", data[:-1] + bytes([data[-1] ^ 1]))


def replace_record_with_text(directory):
    execute_sql(directory, "UPDATE runs SET record = CAST(record AS TEXT)")


def truncate_file(directory):
    path = directory / LEDGER_FILE_NAME
    path.write_bytes(path.read_bytes()[:5000])


def overwrite_file(directory):
    (directory / LEDGER_FILE_NAME).write_bytes(b"not a database" * 1000)


def damage_schema(directory):
    path = directory / LEDGER_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE runs", b"CREATE T\xc1BLE runs"))


def point_index_to_another_run(directory):
    data = msgspec.msgpack.encode(create_run(1))
    execute_sql(directory, "UPDATE runs SET record = ?, checksum = ?", data, zlib.crc32(data))


@pytest.mark.parametrize(
    "damage_ledger",
    [
        flip_record_byte,
        replace_record_with_text,
        truncate_file,
        overwrite_file,
        damage_schema,
        point_index_to_another_run,
    ],
)
def test_owner_quarantines_a_corrupt_ledger_and_catches_up(open_ledger, tmp_path, damage_ledger):
    source, ledger, record = open_ledger("source"), open_ledger(), create_run(0)
    source.store_records([record])
    pull_records(source, ledger)
    ledger.close()
    damage_ledger(tmp_path / "ledger")

    with pytest.raises(LedgerError):
        open_ledger(is_owner=False).read_record(record.run_id)
    assert not list((tmp_path / "ledger").glob("*.corrupt-*"))
    with pytest.raises(LedgerError):
        ledger.read_record(record.run_id)
    assert list((tmp_path / "ledger").glob(f"{LEDGER_FILE_NAME}.corrupt-*"))
    assert ledger.read_record(record.run_id) is None
    assert pull_records(source, ledger) == [record]


def test_sql_error_is_reported_without_a_quarantine(open_ledger, tmp_path):
    """A defective query in a release must not quarantine every node's ledger."""
    ledger = open_ledger()
    ledger.store_records([create_run(0)])
    with pytest.raises(LedgerError, match="no such column"), ledger._open_transaction() as database:
        database.execute("SELECT misspelled FROM runs")
    assert ledger.list_unsettled_records() == [create_run(0)]
    assert not list((tmp_path / "ledger").glob("*.corrupt-*"))


@pytest.mark.parametrize(
    "damage_content",
    [
        lambda data, run_id: data.replace(b"checksum INTEGER", b"checksun INTEGER"),
        lambda data, run_id: data[:18] + b"\x03" + data[19:],  # The write version.
        lambda data, run_id: data[:44] + b"\0\0\0\x09" + data[48:],  # The schema format number.
        lambda data, run_id: data[:60] + b"\x7f" + data[61:],  # user_version.
        lambda data, run_id: data[:63] + bytes([data[63] ^ 4]) + data[64:],  # Its low byte.
        lambda data, run_id: bytes(len(run_id)).join(data.rsplit(run_id, 1)),  # The key in the index of run ids.
    ],
)
def test_damage_outside_the_records_is_found_at_the_start(open_ledger, tmp_path, damage_content):
    ledger, record = open_ledger(), create_run(0)
    ledger.store_records([record])
    ledger.close()
    path = tmp_path / "ledger" / LEDGER_FILE_NAME
    path.write_bytes(damage_content(path.read_bytes(), record.run_id.encode()))
    ledger = open_ledger()
    with pytest.raises(LedgerError):
        ledger.read_record(record.run_id)
    assert list(path.parent.glob(f"{LEDGER_FILE_NAME}.corrupt-*"))
    ledger.store_records([record])
    assert ledger.list_unsettled_records() == [record]


def test_flipped_bit_causes_a_quarantine_or_changes_no_answer(open_ledger, tmp_path):
    def query_ledger(ledger):
        return (
            [ledger.read_record(record.run_id) for record in records],
            ledger.list_unsettled_records(),
            list_newest_records(ledger, 10),
            ledger.list_result_run_ids(),
            ledger.read_page(Cursor(), SITE).records,
        )

    ledger, generator = open_ledger(), Random(0)
    records = [create_run(0), create_ended_run(1), create_run(2, "rna-2"), create_ended_run(3, state="failed")]
    ledger.store_records(records)
    expected = query_ledger(ledger)
    ledger.close()
    content = (tmp_path / "ledger" / LEDGER_FILE_NAME).read_bytes()
    used_offsets = [offset for offset, value in enumerate(content) if value]
    for offset in generator.sample(used_offsets, 300):
        directory, damaged = tmp_path / str(offset), bytearray(content)
        damaged[offset] ^= 1 << generator.randrange(8)
        directory.mkdir()
        (directory / LEDGER_FILE_NAME).write_bytes(damaged)
        with closing(Ledger(directory)) as ledger:
            try:
                answers = query_ledger(ledger)
            except LedgerError:
                assert list(directory.glob(f"{LEDGER_FILE_NAME}.corrupt-*")), offset
                ledger.store_records(records)
                answers = query_ledger(ledger)
        assert answers == expected, offset


def test_corrupt_record_is_found_at_the_start_without_being_asked_for(open_ledger, tmp_path):
    ledger = open_ledger()
    ledger.store_records([create_ended_run(0)])
    ledger.close()
    flip_record_byte(tmp_path / "ledger")
    with pytest.raises(LedgerError):
        open_ledger().read_cursor("peer")
    assert list((tmp_path / "ledger").glob("*.corrupt-*"))


def test_large_ledger_is_verified_before_its_first_answer(open_ledger, tmp_path):
    ledger = open_ledger()
    ledger.store_records([create_ended_run(0)])
    ledger.close()
    flip_record_byte(tmp_path / "ledger")
    os.truncate(tmp_path / "ledger" / LEDGER_FILE_NAME, 300 << 20)  # A sparse file.
    with pytest.raises(LedgerError):
        open_ledger().read_cursor("peer")


def test_corrupt_cursor_skips_no_record(open_ledger, tmp_path):
    ledger, sequence = open_ledger(), 0x12345678
    ledger.read_cursor("peer")
    ledger.store_records([create_run(0)], ("peer", Cursor("epoch", sequence)))
    ledger.close()
    path = tmp_path / "ledger" / LEDGER_FILE_NAME
    path.write_bytes(path.read_bytes().replace(sequence.to_bytes(4), (sequence + 1).to_bytes(4)))
    ledger = open_ledger()
    with pytest.raises(LedgerError):
        ledger.read_cursor("peer")
    assert ledger.read_cursor("peer") == Cursor()


@pytest.mark.parametrize("is_restarted", [True, False])
@pytest.mark.parametrize("is_earlier_format", [False, True])
def test_old_database_under_a_newer_wal_file_skips_no_record(open_ledger, tmp_path, is_restarted, is_earlier_format):
    source, ledger, records = open_ledger("source"), open_ledger(), [create_run(0), create_run(1)]
    directory, copy_directory = tmp_path / "ledger", tmp_path / "copy"
    source.store_records(records[:1])
    pull_records(source, ledger)
    ledger.close()
    shutil.copytree(directory, copy_directory)
    source.store_records(records[1:])
    pull_records(source, ledger)
    if is_restarted:
        ledger.close()
    else:
        execute_sql(directory, "PRAGMA wal_checkpoint(TRUNCATE)")
    ledger.store_setting("other", 1)  # The WAL file now has the page with the cursor, and none with a record.
    shutil.copy(directory / f"{LEDGER_FILE_NAME}-wal", copy_directory)
    for statement in ("DROP TABLE totals", "PRAGMA user_version = 3") if is_earlier_format else ():
        execute_sql(copy_directory, statement)
    restored = open_ledger("copy")
    with suppress(LedgerError):
        restored.list_sites()
    pull_records(source, restored)
    assert restored.list_unsettled_records() == records


def test_old_database_under_a_wal_file_with_commits_lists_every_run(open_ledger, tmp_path):
    source, ledger, records = open_ledger("source"), open_ledger(), [create_run(0), create_run(1)]
    directory, copy_directory = tmp_path / "ledger", tmp_path / "copy"
    for record in records:
        source.store_records([record])
        pull_records(source, ledger)
        ledger.close()
        if record is records[0]:
            shutil.copytree(directory, copy_directory)
    source.store_records([create_run(1, commits=COMMITS)])
    pull_records(source, ledger)  # The WAL file now has the pages of `runs` and `settings`, and none of `listings`.
    shutil.copy(directory / f"{LEDGER_FILE_NAME}-wal", copy_directory)
    restored = open_ledger("copy")
    with suppress(LedgerError):
        restored.list_sites()
    pull_records(source, restored)
    listed_rows = execute_sql(copy_directory, "SELECT run_id FROM listings ORDER BY submitted_at")
    assert listed_rows == [(record.run_id,) for record in records]


def test_old_database_under_the_wal_file_of_a_rebuilt_ledger_skips_no_record(open_ledger, tmp_path):
    source, old_ledger, rebuilt_ledger = open_ledger("source"), open_ledger("copy"), open_ledger("rebuilt")
    records = [create_run(0, commits=COMMITS), create_run(1)]
    for record in (create_run(0), records[0]):  # Both ledgers end at the sequence number 2.
        source.store_records([record])
        pull_records(source, old_ledger)
    old_ledger.close()
    source.store_records(records[1:])
    pull_records(source, rebuilt_ledger)
    rebuilt_ledger.close()
    rebuilt_ledger.store_setting("other", 1)
    shutil.copy(tmp_path / "rebuilt" / f"{LEDGER_FILE_NAME}-wal", tmp_path / "copy")
    restored = open_ledger("copy")
    with suppress(LedgerError):
        restored.list_sites()
    pull_records(source, restored)
    assert restored.list_unsettled_records() == records


def test_kill_repeats_no_pull(open_ledger, tmp_path):
    source, ledger = open_ledger("source"), open_ledger()
    source.store_records([create_run(0), create_run(1)])
    pull_records(source, ledger)
    source.store_records([changed := create_run(1, commits=COMMITS)])
    shutil.copytree(tmp_path / "ledger", tmp_path / "killed")
    assert pull_records(source, open_ledger("killed")) == [changed]


def test_reader_creates_no_ledger_and_writes_none(open_ledger, tmp_path):
    reader = open_ledger(is_owner=False)
    assert (reader.read_record("0" * 24), reader.read_setting("name", int), list(tmp_path.iterdir())) == (
        None,
        None,
        [],
    )
    open_ledger().store_records([record := create_run(0)])
    for ledger in (reader, open_ledger(is_owner=False)):
        with pytest.raises(LedgerError, match="readonly"):
            ledger.store_records([create_run(1)])
        assert ledger.list_unsettled_records() == [record]


def test_quarantine_during_a_pull_does_not_skip_the_earlier_records(open_ledger, tmp_path):
    source, ledger, first, second = open_ledger("source"), open_ledger(), create_run(0), create_run(1)
    source.store_records([first])
    pull_records(source, ledger)
    source.store_records([second])
    page = source.read_page(ledger.read_cursor("peer"), SITE)
    flip_record_byte(tmp_path / "ledger")
    with pytest.raises(LedgerError):
        ledger.read_record(first.run_id)
    ledger.store_records(page.records, ("peer", page.cursor))
    pull_records(source, ledger)
    assert ledger.list_unsettled_records() == [first, second]


def test_full_disk_rolls_back_the_transaction_and_keeps_the_ledger(open_ledger, tmp_path):
    ledger = open_ledger()
    ledger.store_records([create_run(0)])
    ledger.read_cursor("peer")
    with ledger._open_transaction() as database:
        database.execute("PRAGMA max_page_count = 1")  # SQLite raises it to the current size, for this connection.
    records = [create_run(index) for index in range(1, 100)]
    with pytest.raises(LedgerError, match="full"):
        ledger.store_records(records, ("peer", Cursor("epoch", 99)))
    assert ledger.list_unsettled_records() == [create_run(0)]
    assert ledger.read_cursor("peer") == Cursor()
    assert not list((tmp_path / "ledger").glob("*.corrupt-*"))
    ledger.store_records(records)
    assert len(ledger.list_unsettled_records()) == 100


@pytest.mark.parametrize("version", [FORMAT_VERSION + 1, 999])
def test_newer_format_version_is_refused_and_left_unchanged(open_ledger, tmp_path, version):
    ledger = open_ledger()
    ledger.store_records([create_run(0)])
    ledger.close()
    execute_sql(tmp_path / "ledger", "ALTER TABLE runs RENAME TO later_runs")
    execute_sql(tmp_path / "ledger", f"PRAGMA user_version = {version}")
    path = tmp_path / "ledger" / LEDGER_FILE_NAME
    content = path.read_bytes()
    for opened in (ledger, ledger, open_ledger(), open_ledger(is_owner=False)):
        with pytest.raises(InputError, match=f"format version {version}"):
            opened.store_records([create_run(1)])
    assert path.read_bytes() == content


def count_instructions(ledger, history_count):
    """Return the number of SQLite instructions of each frequent operation, after `history_count` runs have ended."""
    ledger.store_records([create_ended_run(index) for index in range(history_count)])
    cursor = replace(ledger.read_page(Cursor(), SITE).cursor, sequence=history_count)
    record = create_run(history_count, "rna-2")
    ledger.read_cursor("peer")
    operations = {
        "insert": lambda: ledger.store_records([record], ("peer", cursor)),
        "update": lambda: ledger.store_records([replace(record, commits=COMMITS)]),
        "read": lambda: ledger.read_record(record.run_id),
        "list newest": lambda: list_newest_records(ledger, 10),
        "list of one who sees none": lambda: ledger.list_newest_run_ids("other", DATASETS | {"rna": [("a", "")]}, 10),
        "find a name": lambda: ledger.list_newest_run_ids(REQUEST.researcher, DATASETS, 10, name="absent"),
        "find a prefix": lambda: ledger.list_newest_run_ids(REQUEST.researcher, DATASETS, 10, record.run_id[:8]),
        "list unsettled": ledger.list_unsettled_records,
        "first page": lambda: ledger.read_page(Cursor(), SITE),
        "last page": lambda: ledger.read_page(cursor, SITE),
        "page of a site with one run": lambda: ledger.read_page(Cursor(), "rna-2"),
    }
    counts = Counter()
    for name, operation in operations.items():
        with ledger._open_transaction() as database:
            database.set_progress_handler(lambda name=name: counts.update([name]), 1)
        operation()
    assert counts.keys() == operations.keys()
    return counts


def test_work_does_not_grow_with_the_history(open_ledger):
    assert count_instructions(open_ledger("long"), 3000) == count_instructions(open_ledger("short"), 300)


def test_settled_record_takes_less_than_half_of_its_encoding_and_is_read_whole(open_ledger, tmp_path):
    values = tuple(round(Random(index).random(), 2) for index in range(1500))
    commit = replace(COMMITS[-1], report=replace(COMMITS[-1].report, metrics={"population_shares": values}))
    record = replace(create_ended_run(0), commits=(*COMMITS[:-1], commit))
    open_ledger().store_records([record])
    ((byte_count,),) = execute_sql(tmp_path / "ledger", "SELECT length(record) FROM runs")
    assert byte_count < len(msgspec.msgpack.encode(record)) / 2
    with patch.dict(ledger_format._recent_records, clear=True):
        assert open_ledger(is_owner=False).read_record(record.run_id) == record
