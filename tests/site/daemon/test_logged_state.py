"""What a site has committed to its log counts everywhere, before and after the log is applied."""

import asyncio
import os
import shutil
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.arrays import encode_arrays
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.pki.authority import install_crl, revoke_node
from fedmatch.protocol import messages
from fedmatch.protocol.calls import CallOutput
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import Outcome, OutcomeStage, RunCommand
from fedmatch.site.daemon import permissions, site_state
from fedmatch.site.daemon.host import RunContext
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.removal import remove_runs
from fedmatch.site.state.log import WriteAheadLog
from fedmatch.site.state.log_segments import CheckpointEntry, LogSegments
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.tombstones import write_run_tombstone
from tests.archives.archive import extract_archive
from tests.site.daemon.serving_site import SitePair, fill_mirror
from tests.site.sites import apply_log, commit_withdrawal

FAILURE = Outcome("failed", "the first", 1.0)


@pytest.fixture(autouse=True)
def skip_schema_checks(monkeypatch):
    monkeypatch.setattr("fedmatch.site.governance.egress.check_message", lambda *_, **__: None)


@pytest.fixture(scope="module")
def shared_sites(tmp_path_factory):
    with closing(SitePair(extract_archive(tmp_path_factory.mktemp("archive"), "0.4.0"))) as sites:
        yield sites


@pytest.fixture
def sites(request, shared_sites, tmp_path):
    """A withdrawal or a revocation cannot be undone, so a test of one gets its own sites."""
    if "withdraw" in request.node.name or "revoke" in request.node.name:
        with closing(SitePair(extract_archive(tmp_path / "archive", "0.4.0"))) as sites:
            yield sites
    else:
        policy = shared_sites.rna.layout.policy_path.read_bytes()
        yield shared_sites
        shared_sites.rna.layout.policy_path.write_bytes(policy)
        shared_sites.start_site("rna")


def create_checkpoint(record):
    return Checkpoint(0, "1" * 64, False, f"an aggregate of the cells in run {record.run_id}".encode())


def start_run(sites):
    """Return the record of a run of which the RNA site's log has a checkpoint and an audit entry."""

    async def commit_checkpoint():
        with sites.rna.host.state.open_transaction() as transaction:
            transaction.stage_entry(CheckpointEntry(record.run_id, create_checkpoint(record)))
            await transaction.commit()

    record = sites.create_run()
    assert sites.rna.open_run(record) is None
    sites.call(commit_checkpoint())
    assert isinstance(send_step(sites, record), messages.StepOutput)
    return record


def send_step(sites, record):
    output = CallOutput(encode_arrays({"scores": np.zeros(1, "i2")}))
    context = RunContext(
        Participant(record, "rna"), model=SimpleNamespace(compute_output=AsyncMock(return_value=output))
    )
    step = messages.Step(messages.Position(record.run_id, 0, record.get_parent_version(0), 0), b"")
    return sites.call(sites.rna.host.handle_message(context, step, "server-1"))


def apply_whole_log(site):
    site.call(site.host.state.apply_log())
    assert not LogSegments(site.layout).list_names()


def list_audit_kinds(layout, record):
    return [entry.kind for entry in read_audit_entries(layout) if entry.run_id == record.run_id]


def has_checkpoint_bytes(layout, record):
    state = create_checkpoint(record).state
    return any(state in path.read_bytes() for path in layout.directory.rglob("*") if path.is_file())


@pytest.mark.parametrize("lost_disk", [None, "data", "mirror"])
def test_commands_and_the_next_process_read_the_log(sites, lost_disk):
    record, layout = start_run(sites), sites.rna.layout
    assert sites.rna.host.ledger.index.read_record(record.run_id) is None
    if lost_disk:
        shutil.rmtree(layout.directory / lost_disk / "log")
    for _ in range(2):
        assert read_site_record(layout, record.run_id) == record
        assert list_audit_kinds(layout, record) == ["scores"]
        sites.start_site("rna")
    assert not LogSegments(layout).list_names()
    assert sites.rna.host.storage.read_checkpoint(record.run_id, "1" * 64) == create_checkpoint(record)
    assert sites.rna.host.storage.is_admitted(record.run_id)


def test_pull_has_a_record_until_its_cursor_has_passed_it_in_the_index(sites):
    ledger = sites.rna.host.ledger
    cursor, record = ledger.read_page(messages.Cursor(), "rna").cursor, start_run(sites)
    page = ledger.read_page(cursor, "rna")
    assert page.records == (record,)
    apply_whole_log(sites.rna)
    page = ledger.read_page(page.cursor, "rna")
    assert page.records == (record,)
    assert ledger.read_page(page.cursor, "rna").records == ()


def test_pull_has_more_recent_records_than_fit_a_page(sites):
    records = sites.rna.host.store_records([sites.create_run() for _ in range(messages.PAGE_RECORD_COUNT + 1)])
    page, run_ids = messages.Page((), messages.Cursor(), is_last=False), set()
    while not page.is_last:
        page = sites.rna.host.ledger.read_page(page.cursor, "rna")
        assert len(page.records) <= messages.PAGE_RECORD_COUNT
        run_ids.update(record.run_id for record in page.records)
    assert run_ids >= {record.run_id for record in records}


@pytest.mark.parametrize("is_mirror_kept", [False, True])
def test_backup_has_the_log_and_duplicates_no_audit_entry(sites, tmp_path, is_mirror_kept):
    record, layout = start_run(sites), sites.rna.layout
    write_backup(layout.directory, tmp_path / "backup.zip", includes_cells=True)
    send_step(sites, record)
    apply_whole_log(sites.rna)
    mirror = shutil.copytree(layout.mirror_directory, tmp_path / "mirror") if is_mirror_kept else None
    restore_backup(tmp_path / "backup.zip", tmp_path / "restored", mirror_directory=mirror)
    for _ in range(2):
        restored = load_layout(tmp_path / "restored")
        assert read_site_record(restored, record.run_id) == record
        assert list_audit_kinds(restored, record) == ["scores"] * (1 + is_mirror_kept)
        apply_log(restored.directory)


def test_audit_entry_that_only_the_previous_backup_has_logged_is_kept(sites, tmp_path):
    start_run(sites)
    layout, (name,) = sites.rna.layout, LogSegments(sites.rna.layout).list_names()
    write_backup(layout.directory, path := tmp_path / "backup.zip")
    write_backup(layout.directory, path)
    apply_whole_log(sites.rna)
    write_backup(layout.directory, shutil.copy(path, tmp_path / "copy.zip"))
    expected = sorted(map(repr, read_audit_entries(layout)))
    for audit_path in layout.directory.glob(f"*/audit/{name}.*"):  # The same state follows a commit that has failed.
        audit_path.unlink()
    assert len(list(read_audit_entries(layout))) < len(expected)
    assert not write_backup(layout.directory, path).losses
    restore_backup(path, tmp_path / "restored")
    for directory in (layout.directory, tmp_path / "restored"):
        assert sorted(map(repr, read_audit_entries(load_layout(directory)))) == expected


@pytest.mark.parametrize("erasure", ["removal", "withdrawal"])
def test_erasure_purges_the_log_of_a_serving_site_for_good(sites, erasure):
    record, layout = start_run(sites), sites.rna.layout
    assert has_checkpoint_bytes(layout, record)
    remove_runs(layout, [record.run_id]) if erasure == "removal" else commit_withdrawal(layout, "cells")
    assert count_pending_erasures(layout) == 1
    complete_erasures(layout)
    assert not has_checkpoint_bytes(layout, record)
    assert count_pending_erasures(layout) == 0
    apply_whole_log(sites.rna)
    assert not has_checkpoint_bytes(layout, record)
    assert "scores" in list_audit_kinds(layout, record)


def test_researchers_removal_purges_the_log_before_it_is_confirmed(sites):
    record = start_run(sites)
    tombstone = sites.sign_statement(RunCommand("remove", record.run_id))
    removed = replace(record, outcome=FAILURE, outcome_stage=OutcomeStage.SETTLED, tombstone=tombstone)
    assert isinstance(sites.rna.send_message(messages.Merge(removed)), messages.Merged)
    assert not has_checkpoint_bytes(sites.rna.layout, record)


def edit_policy(sites, record):
    sites.rna.edit_policy(researchers=())


def withdraw_donor(sites, record):
    commit_withdrawal(sites.rna.layout, "cells")


def remove_run(sites, record):
    write_run_tombstone(sites.rna.layout, record.run_id)


def revoke_researcher(sites, record):
    revoke_node(authority := sites.archive.directory / "authority", "researcher")
    install_crl(sites.rna.layout.directory, authority / "crl.pem")


@pytest.mark.parametrize("forbid_run", [edit_policy, withdraw_donor, remove_run, revoke_researcher])
def test_nothing_leaves_that_is_forbidden_during_its_flush(sites, forbid_run, monkeypatch):
    def flush_and_forbid(descriptor, flush=os.fdatasync):
        flush(descriptor)
        if Path(f"/proc/self/fd/{descriptor}").readlink().match("data/log/*") and not calls:
            calls.append(descriptor)
            forbid_run(sites, record)

    monkeypatch.setattr(permissions, "_TIMESTAMP_RESOLUTION_SECONDS", 0.0)
    monkeypatch.setattr(permissions, "_MAX_AGE_SECONDS", 3600.0)
    record, calls = start_run(sites), []
    revision = sites.rna.host.permissions.revision
    assert isinstance(send_step(sites, record), messages.StepOutput)
    assert sites.rna.host.permissions.revision == revision
    monkeypatch.setattr(os, "fdatasync", flush_and_forbid)
    assert isinstance(send_step(sites, record), messages.Rejected)
    assert calls


def test_full_mirror_stops_outcomes_and_arrays_but_no_removal(sites):
    record, site = start_run(sites), sites.rna
    settled = replace(record, outcome=FAILURE, outcome_stage=OutcomeStage.SETTLED)
    removed = sites.read_record("released")
    removed = replace(removed, tombstone=sites.sign_statement(RunCommand("remove", removed.run_id)))
    with fill_mirror(site.layout):
        assert "No space" in send_step(sites, record).reason
        assert "No space" in site.send_message(messages.Merge(settled)).reason
        assert site.host.ledger.read_record(record.run_id) == record
        assert site.send_message(messages.Merge(removed)).record == removed
        assert not site.host.storage.has_result(removed.run_id)
        site.call(site.host.state.apply_log())
        assert len(LogSegments(site.layout).list_names()) == 2
        sites.start_site("rna")
        assert sites.rna.host.ledger.read_records([record.run_id, removed.run_id]) == [record, removed]
    apply_whole_log(sites.rna)
    assert list_audit_kinds(site.layout, record) == ["scores"]


def test_segment_of_a_failed_commit_is_deleted_once_the_disk_allows_it(sites, monkeypatch):
    record, site = start_run(sites), sites.rna
    apply_whole_log(site)
    with fill_mirror(site.layout), monkeypatch.context() as patch:
        assert "No space" in send_step(sites, record).reason
        patch.setattr(WriteAheadLog, "delete_files", Mock(side_effect=OSError("the deletion has failed")))
        site.call(site.host.state.apply_log())
    assert LogSegments(site.layout).list_names()
    assert isinstance(send_step(sites, record), messages.StepOutput)
    site.call(site.host.state.apply_log())
    assert not LogSegments(site.layout).list_names()


def test_outcome_that_follows_a_failed_one_wins_after_a_restart(sites, monkeypatch):
    monkeypatch.setattr(WriteAheadLog, "_erase_frames", lambda *_: None)  # That can fail too.
    site, record, second = sites.protein, sites.create_run(), replace(FAILURE, reason="the second")
    with fill_mirror(site.layout):
        assert isinstance(site.send_message(messages.Merge(record, FAILURE)), messages.Rejected)
    assert site.send_message(messages.Merge(record, second)).record.outcome == second
    sites.start_site("protein")
    assert sites.protein.host.ledger.read_record(record.run_id).outcome == second


def test_first_of_two_concurrent_outcomes_wins_also_after_a_restart(sites):
    async def propose_outcomes():
        contexts = (RunContext(Participant(record, "protein")) for _ in range(2))
        proposals = (messages.Merge(record, replace(FAILURE, reason=reason)) for reason in "ab")
        return await asyncio.gather(*map(sites.protein.host.handle_message, contexts, proposals, ["server-1"] * 2))

    (record,) = sites.protein.host.store_records([sites.create_run()])
    first, second = sites.call(propose_outcomes())
    sites.start_site("protein")
    assert first.record == second.record == sites.protein.host.ledger.read_record(record.run_id)


def test_log_that_cannot_be_applied_stops_growing(sites, monkeypatch):
    record, site = start_run(sites), sites.rna
    monkeypatch.setattr(site_state, "_MAX_BYTES", 1)
    with fill_mirror(site.layout):
        site.call(site.host.state.apply_log())
    assert "No space" in send_step(sites, record).reason
    apply_whole_log(site)
    assert isinstance(send_step(sites, record), messages.StepOutput)


def test_first_step_does_not_repeat_the_checks_of_the_opening(sites, monkeypatch):
    monkeypatch.setattr(permissions, "_TIMESTAMP_RESOLUTION_SECONDS", 0.0)
    monkeypatch.setattr(permissions, "_MAX_AGE_SECONDS", 3600.0)
    sites.start_site("rna")
    monkeypatch.setattr(registry := sites.rna.host.registry, "authorize_run", Mock(wraps=registry.authorize_run))
    start_run(sites)
    assert registry.authorize_run.call_count == 1


def test_input_that_was_reloaded_is_compared_by_value_only_once():
    catalog = MagicMock()
    catalog.__eq__.return_value = True
    site_permissions = permissions.Permissions(Mock(side_effect=[[MagicMock()], *[[catalog]] * 3]), AsyncMock())
    for _ in range(4):
        site_permissions.refresh_inputs()
    assert catalog.__eq__.call_count == 1
