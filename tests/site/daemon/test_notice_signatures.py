"""A site's notices verify at its peers, also if it replaces its key meanwhile."""

from types import SimpleNamespace

import msgspec
import pytest

from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.records import MAX_WITHDRAWAL_NOTICE_COUNT, Signed, SiteNotice, merge_records
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record


@pytest.fixture
def layout(archive):
    return load_layout(archive.get_node_directory("rna"))


def add_removal_notice(layout, record):
    """Return the record that the site's ledger holds after its steward has removed the run."""
    records = [record]
    worker = ErasureWorker(layout, SimpleNamespace(site="rna", store_records=records.extend), None, lambda: None)
    worker._removed_run_ids = {record.run_id}
    worker._add_notices(record, "")
    return merge_records(record, records[-1])


@pytest.mark.parametrize("file_name", ["key.pem", "certificate.pem"])
def test_notice_is_signed_with_the_last_valid_key_pair(archive, layout, file_name):
    verifier = RecordVerifier(layout.directory)
    other_key = (archive.get_node_directory("protein") / "key.pem").read_bytes()
    (layout.directory / file_name).write_bytes(other_key if file_name == "key.pem" else b"")
    record = add_removal_notice(layout, read_site_record(layout, archive.run_ids["succeeded"]))
    assert record.notices
    verifier.verify_record(record)


def test_stored_notice_with_an_invalid_signature_is_replaced(archive, layout):
    record = read_site_record(layout, archive.run_ids["succeeded"])
    body = msgspec.msgpack.encode(SiteNotice(record.run_id, "rna", "removed"))
    invalid_record = record.add_notice(Signed(body, *sign_message(layout.directory, b"other body")))
    record = add_removal_notice(layout, invalid_record)
    assert len(record.notices) == 1
    RecordVerifier(layout.directory).verify_record(merge_records(record, invalid_record))


def test_many_withdrawals_displace_no_notice(archive, layout):
    records = [read_site_record(layout, archive.run_ids["succeeded"])]
    worker = ErasureWorker(layout, SimpleNamespace(site="rna", store_records=records.extend), None, lambda: None)
    worker._tokens = {"digest": {f"{number:064x}" for number in range(2000, 3100)}}
    worker._add_notices(records[0], "digest")
    worker._tokens["digest"].add("0" * 64)
    worker._removed_run_ids = {records[0].run_id}
    worker._add_notices(records[1], "digest")
    assert set(records[2].notices) - set(records[1].notices) == {SiteNotice(records[0].run_id, "rna", "removed")}
    assert len(records[2].notices) == len(records[1].notices) + 1 == MAX_WITHDRAWAL_NOTICE_COUNT + 1
