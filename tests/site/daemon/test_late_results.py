"""A serving site redacts a result that is written after a withdrawal."""

from functools import partial
from types import SimpleNamespace

from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive
from tests.site.sites import commit_withdrawal


def test_result_that_is_written_after_its_redaction_is_redacted_again(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")
    layout, run_id = load_layout(archive.get_node_directory("rna")), archive.run_ids["succeeded"]
    store = RunStorage(layout).result_store
    original = store.read_file(run_id)
    checkpoint = RunStorage(layout).read_checkpoint(run_id, original.version)
    commit_withdrawal(layout, "cells")
    complete_erasures(layout)
    expected = store.read_file(run_id)
    ledger = SimpleNamespace(read_record=partial(read_site_record, layout))
    host = SimpleNamespace(site="rna", registry=SimpleNamespace(), ledger=ledger, store_records=lambda records: None)
    catch_up = SimpleNamespace(reported_withdrawals=set(), set_local_withdrawals=lambda keys: None)
    worker = ErasureWorker(layout, host, catch_up, lambda: None)
    worker._read_tombstones()
    worker._update_run(ledger.read_record(run_id))
    worker._update_pending_runs()
    store.write_file(run_id, original)
    worker._update_pending_runs()
    assert store.read_file(run_id) == expected != original
    worker._update_pending_runs()
    RunStorage(layout).write_checkpoint(run_id, checkpoint)
    worker._update_pending_runs()
    assert not RunStorage(layout).list_checkpoints(run_id)
