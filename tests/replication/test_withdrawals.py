"""A server's two copies of the withdrawals and restrictions, on real files."""

import shutil
from contextlib import closing

import msgspec
import pytest

from fedmatch.protocol.messages import PAGE_RECORD_COUNT, Cursor, Withdrawals
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.restrictions import Generation, RegistrationRemoval, RunRemoval, WithdrawalKey
from fedmatch.protocol.typed_records import SiteRestriction, SiteWithdrawal
from fedmatch.replication import withdrawals
from fedmatch.replication.ledger import Ledger
from fedmatch.replication.withdrawals import create_site_records, merge_site_records, read_withdrawals
from tests.archives.archive import extract_archive
from tests.replication.test_ledger import create_run, execute_sql

KEY, SUBJECT, SITE = WithdrawalKey("a" * 64, "b" * 64), "c" * 48, "protein-1"
MESSAGE = Withdrawals(frozenset([KEY]), restrictions=frozenset([RunRemoval("d" * 24), Generation(SUBJECT, 7)]))


def merge_withdrawals(directory, ledger, site, records):
    return merge_site_records(directory, ledger, [(site, records)])[0]


@pytest.fixture
def ledger(tmp_path):
    with closing(Ledger(tmp_path / "data")) as ledger:
        yield ledger


def test_entry_with_an_invalid_name_is_ignored(ledger, tmp_path):
    merge_withdrawals(tmp_path, ledger, SITE, create_site_records(SITE, MESSAGE))
    shutil.copytree(tmp_path / "withdrawals" / SITE, tmp_path / f"withdrawals/{SITE}.bak")
    for name in ("withdrawals/.DS_Store", f"withdrawals/{SITE}/a-b.bak", f"restrictions/{SITE}/{'e' * 64}-{'e' * 64}"):
        (tmp_path / name).touch()
    assert read_withdrawals(tmp_path, ledger) == {SITE: MESSAGE}


def test_each_copy_completes_the_other(ledger, tmp_path):
    merge_withdrawals(tmp_path, ledger, SITE, create_site_records(SITE, MESSAGE))
    assert read_withdrawals(tmp_path / "other", ledger) == {SITE: MESSAGE}
    with closing(Ledger(tmp_path / "empty")) as empty:
        assert read_withdrawals(tmp_path / "other", empty) == {SITE: MESSAGE}


def test_higher_number_replaces_a_generation_but_not_another_registration(ledger, tmp_path):
    for number in (7, 9, 8):
        records = [SiteRestriction(SITE, kind(SUBJECT, number)) for kind in (Generation, RegistrationRemoval)]
        merged = merge_withdrawals(tmp_path, ledger, SITE, records)
    assert merged.restrictions == {Generation(SUBJECT, 9), *(RegistrationRemoval(SUBJECT, n) for n in (7, 8, 9))}
    assert merge_withdrawals(tmp_path, ledger, f"{SITE}-2", ()) == Withdrawals()


def test_pages_have_the_changes_of_every_type_for_the_selected_holders(ledger):
    def read_changes(cursor):
        pages = [ledger.read_changes(cursor, lambda key: key != get_site_key("rna-1"))]
        while not pages[-1].is_last:
            pages.append(ledger.read_changes(pages[-1].cursor, lambda key: key != get_site_key("rna-1")))
        assert all(len(page.records + page.typed_records) <= PAGE_RECORD_COUNT for page in pages)
        return [record for page in pages for record in (*page.typed_records, *page.records)], pages[-1].cursor

    withdrawals = [SiteWithdrawal(SITE, WithdrawalKey("a" * 64, f"{index:064x}")) for index in range(450)]
    assert ledger.merge_records(
        [*withdrawals, SiteWithdrawal("rna-1", KEY), SiteRestriction(SITE, Generation(SUBJECT))]
    )
    ledger.store_records([run := create_run(0)])
    records, cursor = read_changes(Cursor())
    assert records == [*withdrawals, SiteRestriction(SITE, Generation(SUBJECT)), run]
    assert not ledger.merge_records(withdrawals)
    assert ledger.merge_records([raised := SiteRestriction(SITE, Generation(SUBJECT, 1))])
    assert read_changes(cursor)[0] == [raised]
    assert ledger.read_page(Cursor(), SITE).records == (run,)


def test_message_of_the_previous_release_has_typed_restrictions():
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(MESSAGE))
    assert sorted(fields["restrictions"]) == [
        ["0" * 63 + "1", "d" * 24 + "0" * 40],
        ["0" * 63 + "6", SUBJECT + "0" * 15 + "7"],
    ]
    del fields["typed_restrictions"]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Withdrawals) == MESSAGE


def test_ledger_of_the_previous_release_keeps_its_keys(tmp_path):
    directory = extract_archive(tmp_path / "archive", "0.4.0").get_node_directory("server-1") / "data"
    rows = execute_sql(
        directory, "SELECT name, value FROM settings WHERE name GLOB '*s/*' AND name NOT GLOB 'cursors*'"
    )
    expected = {(name, *key) for name, value in rows for key in msgspec.msgpack.decode(value)}
    with closing(Ledger(directory)) as migrated:
        messages = read_withdrawals(tmp_path / "empty", migrated)
    assert {name.partition("/")[0] for name, *_ in expected} == {"withdrawals", "restrictions"}
    assert (
        expected
        >= {
            (f"{kind}/{site}", key.dataset_digest, key.token)
            for site, message in messages.items()
            for kind, keys in (("withdrawals", message.keys), ("restrictions", message.encoded_restrictions))
            for key in keys
        }
        >= {row for row in expected if row[1] != "0" * 63 + "4"}
    )  # A repeated policy replaces its earlier number.


def test_batch_gives_each_site_only_its_own_records_and_flushes_each_directory_once(ledger, tmp_path, monkeypatch):
    flushed_paths, other_site = [], f"{SITE}-2"
    monkeypatch.setattr(withdrawals, "sync_path", flushed_paths.append)
    other_message = Withdrawals(restrictions=frozenset([Generation(SUBJECT, 1)]))
    requests = [(SITE, ()), (other_site, create_site_records(other_site, other_message))]
    requests.append((SITE, create_site_records(SITE, MESSAGE)))
    assert merge_site_records(tmp_path, ledger, requests) == [MESSAGE, other_message, MESSAGE]
    names = "restrictions", f"restrictions/{SITE}", f"restrictions/{other_site}", "withdrawals", f"withdrawals/{SITE}"
    assert sorted(flushed_paths) == [tmp_path / name for name in names]
