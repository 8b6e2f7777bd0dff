import errno
import shutil
import sqlite3
import time
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedmatch.protocol.messages import Cursor
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.site.state import content
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import SiteLedger, find_ledger_damage, list_site_records, read_site_record
from fedmatch.site.storage.runs import RunStorage
from fedmatch.transport.config import NodeConfig
from tests.protocol.test_records import COMMITS, RECORD, SETTLED
from tests.replication.test_ledger import create_ended_run, restore_backup


@pytest.fixture
def layout(tmp_path):
    return SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))


@pytest.fixture
def ledger(layout):
    with closing(SiteLedger(layout)) as ledger:
        ledger.store_records([RECORD])
        ledger.restore_records()
        yield ledger


def fill_mirror(monkeypatch):
    def raise_disk_full(*_, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(content, "write_file", raise_disk_full)


def test_commits_of_an_unfinished_run_survive_the_loss_of_the_ledger(layout, ledger):
    ledger.store_records([replace(RECORD, commits=COMMITS)])
    ledger.close()
    shutil.rmtree(layout.data_directory)
    assert read_site_record(layout, RECORD.run_id).commits == COMMITS


def test_a_full_mirror_does_not_prevent_a_commit(ledger, monkeypatch):
    fill_mirror(monkeypatch)
    ledger.store_records([replace(RECORD, commits=COMMITS)])
    assert ledger.read_record(RECORD.run_id).commits == COMMITS


def test_no_outcome_is_stored_without_its_mirrored_copy(ledger, monkeypatch):
    fill_mirror(monkeypatch)
    with pytest.raises(OSError, match="No space"):
        ledger.store_records([SETTLED])
    assert ledger.read_record(RECORD.run_id) == RECORD


def test_a_full_mirror_does_not_prevent_a_removal(ledger, monkeypatch):
    ledger.store_records([SETTLED])
    fill_mirror(monkeypatch)
    ledger.store_records([replace(SETTLED, tombstone=RECORD.signed_request)])
    assert ledger.read_record(RECORD.run_id).tombstone


def test_an_old_ledger_is_updated_from_the_mirror(layout, ledger):
    ledger.store_records([SETTLED])
    ledger.close()
    shutil.rmtree(layout.data_directory)
    with closing(Ledger(layout.data_directory)) as old_ledger:
        old_ledger.store_records([RECORD])
    assert read_site_record(layout, RECORD.run_id) == SETTLED
    with closing(SiteLedger(layout)) as restored_ledger:
        restored_ledger.restore_records()
        assert restored_ledger.read_record(RECORD.run_id) == SETTLED


def test_a_quarantined_ledger_is_refilled_before_a_peer_reads_it(ledger):
    with ledger._open_transaction() as database:
        database.execute("UPDATE runs SET checksum = checksum + 1")
    with pytest.raises(LedgerError):
        ledger.read_record(RECORD.run_id)
    assert ledger.read_page(Cursor(), RECORD.request.rna_site).records == (RECORD,)


def test_a_command_reads_the_mirror_of_a_corrupt_ledger_and_has_the_owner_rebuild_it(layout, ledger):
    with closing(sqlite3.connect(layout.data_directory / "ledger.sqlite")) as database, database:
        database.execute("UPDATE runs SET checksum = checksum + 1")
    assert list_site_records(layout) == [RECORD]
    with pytest.raises(LedgerError):
        ledger.read_page(Cursor(), "site without runs")
    assert ledger.read_page(Cursor(), RECORD.request.rna_site).records == (RECORD,)
    assert not find_ledger_damage(layout)


def test_a_record_that_neither_copy_gives_is_not_taken_for_absent(layout, ledger):
    ledger.close()
    (layout.data_directory / "ledger.sqlite").write_bytes(b"corrupt" * 1000)
    RunStorage(layout).write_result(RECORD.run_id, "0" * 64, b"cells")
    shutil.rmtree(layout.mirror_directory)
    for read in (list_site_records, lambda layout: read_site_record(layout, RECORD.run_id)):
        with pytest.raises(LedgerError):
            read(layout)


def test_a_record_that_only_the_ledger_has_updated_is_mirrored_by_a_repair(layout, ledger):
    Ledger.store_records(ledger, [SETTLED])
    assert ledger.store.repair_file(RECORD.run_id).damaged_paths
    ledger.close()
    shutil.rmtree(layout.data_directory)
    assert read_site_record(layout, RECORD.run_id) == SETTLED


def test_a_start_reads_only_the_files_that_are_newer_than_its_ledger(layout, tmp_path, monkeypatch):
    def start_ledger():
        with closing(SiteLedger(layout)) as ledger:
            ledger.read_merged_record = Mock(wraps=ledger.read_merged_record)
            ledger.restore_records()
            return ledger

    monkeypatch.setattr("fedmatch.site.storage.records._MERGED_TIME_LAG_SECONDS", 0.0)
    records = [create_ended_run(index) for index in range(3)]
    removed = replace(records[0], tombstone=RECORD.signed_request)
    with closing(start_ledger()) as ledger:
        for record in records:
            ledger.store_records([record])
            time.sleep(0.02)  # The resolution of a file's timestamps.
        ledger.store.get_paths(records[2].run_id)[0].touch()  # A rename can give the directory the later time.
        shutil.copytree(layout.data_directory, tmp_path / "backup")
        ledger.store_records([removed])
        restore_backup(ledger, layout.data_directory, tmp_path / "backup")
    with closing(start_ledger()) as ledger:
        assert ledger.read_record(removed.run_id) == removed
        assert {call.args[0] for call in ledger.read_merged_record.mock_calls} == {removed.run_id, records[2].run_id}
