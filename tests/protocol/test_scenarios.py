"""Failures that users fear, each as one fixed order of events. The simulator checks the promises at every step."""

from random import Random

import pytest
from msgspec.structs import replace

from fedmatch.protocol import driver, messages
from fedmatch.protocol.records import OutcomeStage
from fedmatch.site.daemon import run_checks
from tests.simulator.disk import Inode
from tests.simulator.method import alter_assignment
from tests.simulator.scenarios import (
    FAILED_VERDICT_SEED,
    add_notice,
    cut_all_power,
    drive_until,
    get_record,
    submit_run,
)
from tests.simulator.simulation import Simulation, create_record, patch_environment
from tests.simulator.site import FORBIDDEN_RESEARCHER


def list_requests(simulation, site, request_type):
    return [item for target, _, item in simulation.sent_requests if target is site and isinstance(item, request_type)]


def assert_reference_result(simulation, checker):
    simulation.recover_runs()
    for node in simulation.nodes:
        assert get_record(node).outcome.state == "succeeded"
        assert get_record(node).commits == checker.reference
    protein, rna = (site.export_result(checker.record.run_id) for site in checker.sites)
    assert protein.round_index == rna.round_index == len(checker.reference) - 1
    assert protein.matching == rna.matching


def test_site_rejoins_with_stale_scores():
    """The RNA site returns with a backup from round 0 after round 1 was committed, and replays before it votes."""
    with submit_run() as (simulation, checker):
        (server,), (_, rna), run_id = simulation.servers, checker.sites, checker.record.run_id
        drive_until(server, lambda: len(get_record(server).commits) == 1)
        backup = rna.create_backup()
        simulation.execute_events(until=lambda: len(get_record(server).commits) == 2)
        rna.apply_log()  # The mirror's copy of the log would still have round 1.
        rna.restore_backup(backup)
        simulation.execute_events()
        simulation.restart_nodes()

        link, committed = server.links[rna.name], get_record(server)
        opened = rna.handle_message(link, messages.Open(committed), run_id)
        assert opened.checkpoint_versions == (committed.commits[0].version,)
        round_2 = messages.Position(run_id, 2, committed.commits[1].version, 0)
        assert rna.handle_message(link, messages.Step(round_2, b""), run_id).kind == "out_of_sync"

        simulation.sent_requests.clear()
        assert_reference_result(simulation, checker)
        assert [request.position.round_index for request in list_requests(simulation, rna, messages.Accept)] == [1, 2]


def test_server_discards_stale_scores_of_a_rejoined_site():
    """The RNA site answers a request of round 2 with its scores of round 1."""
    with submit_run() as (simulation, checker):
        (server,), (_, rna) = simulation.servers, checker.sites
        handle_message, outputs = rna.handle_message, []

        def reply_with_first_output_of_step_1(link, message, *arguments):
            reply = handle_message(link, message, *arguments)
            if isinstance(reply, messages.StepOutput) and reply.position.step_index == 1:
                outputs.append(reply)
                return outputs[0]
            return reply

        rna.handle_message = reply_with_first_output_of_step_1
        attempt = drive_until(server)
        assert [output.position.round_index for output in outputs] == [1, 2]
        assert attempt.error.kind == "out_of_sync"
        assert "expected a reply for" in str(attempt.error)
        assert len(get_record(server).commits) == 2

        del rna.handle_message
        assert_reference_result(simulation, checker)


def test_two_sites_hold_different_pivot_sets():
    """The RNA site receives other pivots in round 1. Both sites store a checkpoint, but the round is not committed."""
    with submit_run() as (simulation, checker):
        (server,), (protein, rna), run_id = simulation.servers, checker.sites, checker.record.run_id
        handle_message = rna.handle_message

        def alter_pivots_of_round_1(link, message, *arguments):
            if isinstance(message, messages.Accept) and message.position.round_index == 1:
                message = replace(message, assignment=alter_assignment(message.assignment))
            return handle_message(link, message, *arguments)

        rna.handle_message = alter_pivots_of_round_1
        attempt = drive_until(server)
        assert "the rna site acknowledged version" in str(attempt.error)
        assert get_record(server).commits == checker.reference[:1]
        protein_versions, rna_versions = (set(site.list_checkpoints(run_id)) for site in (protein, rna))
        assert len(protein_versions) == len(rna_versions) == 2
        assert protein_versions & rna_versions == {checker.reference[0].version}
        assert protein.export_result(run_id) is rna.export_result(run_id) is None

        del rna.handle_message
        assert_reference_result(simulation, checker)


def test_run_waits_for_an_unreachable_site_and_resumes_from_the_last_commit():
    with submit_run() as (simulation, checker):
        (server,), (protein, rna) = simulation.servers, checker.sites
        drive_until(server, lambda: len(get_record(server).commits) == 2)
        rna.stop_process()
        simulation.execute_events()
        server.schedule_runs()
        assert not server.attempts
        assert get_record(server).outcome is None
        assert protein.export_result(checker.record.run_id) is None

        cut_all_power(simulation)
        simulation.sent_requests.clear()
        assert_reference_result(simulation, checker)
        assert {request.position.round_index for request in list_requests(simulation, rna, messages.Step)} == {2}


def test_two_servers_drive_one_run():
    with submit_run(server_count=2) as (simulation, checker):
        attempts = [server.start_attempt(checker.record.run_id) for server in simulation.servers]
        simulation.execute_events()
        assert any(attempt.error is None for attempt in attempts)
        assert_reference_result(simulation, checker)


def test_two_committed_versions_of_one_round_fail_the_run():
    with submit_run(server_count=2) as (simulation, checker):
        for server in simulation.servers:
            attempt = drive_until(server, lambda: simulation.events[0][0].__name__ == "_store_record")
            attempt.end_attempt("the server is cut off")
            simulation.execute_events()
            simulation.armed_faults.add("faulty shard")
        first, second = (get_record(server).commits for server in simulation.servers)
        assert len(first) == len(second) == 1
        assert first != second

        simulation.stop_faults()
        simulation.recover_runs()
        assert checker.outcome[0].state == "failed"
        assert all(site.export_result(checker.record.run_id) is None for site in checker.sites)


def test_cancellation_after_the_decision_does_not_change_the_outcome():
    with submit_run(server_count=2) as (simulation, checker):
        (first_server, second_server), (protein, _) = simulation.servers, checker.sites
        drive_until(first_server, lambda: get_record(protein).outcome_stage == OutcomeStage.DECIDED)
        first_server.stop_process()
        second_server.handle_request(checker, "cancellation")
        assert_reference_result(simulation, checker)
        assert get_record(protein).cancellation is not None


def test_cancellation_before_the_finish_leaves_no_result():
    with submit_run(server_count=2) as (simulation, checker):
        first_server, second_server = simulation.servers
        drive_until(first_server, lambda: len(get_record(first_server).commits) == 2)
        second_server.handle_request(checker, "cancellation")
        simulation.recover_runs()
        assert checker.outcome[0].state == "cancelled"
        assert not [path for site in checker.sites for path in site.list_run_files()]


def test_arbiter_with_an_empty_disk_keeps_the_copied_outcome():
    """The protein site forgets `succeeded` and accepts a delayed proposal `cancelled`; the RNA site's copy wins."""
    with submit_run() as (simulation, checker):
        (server,), (protein, rna), run_id = simulation.servers, checker.sites, checker.record.run_id
        server.handle_request(checker, "cancellation")
        simulation.events.clear()
        server.replace_ledger({run_id: checker.record})
        drive_until(server, lambda: get_record(rna).outcome_stage == OutcomeStage.COPIED)
        proposal = replace(get_record(rna).outcome, state="cancelled")
        protein.apply_log()  # The mirror's copy of the log would still have the outcome.
        protein.restore_backup(None)
        simulation.restart_nodes()
        reply = protein.handle_message(server.links[protein.name], messages.Merge(checker.record, proposal), run_id)
        assert reply.record.outcome.state == "cancelled"
        assert_reference_result(simulation, checker)


def test_site_with_an_empty_disk_restores_its_result_from_the_mirror_without_a_round():
    with submit_run() as (simulation, checker):
        simulation.recover_runs()
        checker.sites[1].restore_backup(None)
        simulation.sent_requests.clear()
        assert_reference_result(simulation, checker)
        assert not list_requests(simulation, checker.sites[1], messages.Step)


def test_checkpoint_with_a_damaged_format_version_and_body_reads_as_missing():
    """The two flipped bits cancel each other if the format version is merely the initial value of the CRC."""
    with submit_run() as (simulation, checker):
        (server,), (protein, _) = simulation.servers, checker.sites
        drive_until(server, lambda: get_record(server).commits)
        protein.apply_log()
        ((path, inode),) = (
            file for file in protein.files.list_files("") if "/checkpoints/" in file[0] and file[1].content
        )
        content = bytearray(inode.content)
        content[7] ^= 1
        content[15] ^= 1
        protein.corrupt_file(path, inode, bytes(content))
        assert protein.host.storage.list_checkpoints(checker.record.run_id) == ()
        assert_reference_result(simulation, checker)


def test_policy_veto_refuses_the_run_before_any_array_leaves():
    with submit_run(researcher=FORBIDDEN_RESEARCHER) as (simulation, checker):
        simulation.recover_runs()
        assert checker.outcome[0].state == "refused"
        assert not [path for site in checker.sites for path, _ in site.files.list_files("")]  # Nor an audit entry.


def test_policy_veto_after_round_0_pauses_the_run():
    with submit_run() as (simulation, checker):
        (server,), (_, rna) = simulation.servers, checker.sites
        attempt = drive_until(server, lambda: get_record(server).commits)
        rna.rejection_kind = "refused"
        simulation.execute_events()
        assert (attempt.error.kind, attempt.error.site) == ("unavailable", rna.name)
        rna.rejection_kind = None
        assert_reference_result(simulation, checker)


def test_failed_verdict_leaves_no_result():
    with submit_run(FAILED_VERDICT_SEED) as (simulation, checker):
        simulation.recover_runs()
        assert (checker.outcome[0].state, checker.outcome[0].reason) == ("failed", "the verdict failed")
        assert not [path for site in checker.sites for path in site.list_run_files()]


def test_restored_sites_do_not_complete_a_cancelled_run():
    """One server misses the cancellation, both sites return with earlier backups, and that server starts first."""
    with submit_run(server_count=3) as (simulation, checker):
        *informed_servers, stale_server = simulation.servers
        backups = [site.create_backup() for site in checker.sites]
        stale_server.stop_process()
        informed_servers[0].handle_request(checker, "cancellation")
        drive_until(informed_servers[0])
        for site, backup in zip(checker.sites, backups, strict=True):
            site.restore_backup(backup)
            site.start_process()
        stale_server.start_process()
        for site in checker.sites:
            simulation.connect_nodes(stale_server, site)
        stale_server.schedule_runs(ignore_ownership=True)
        simulation.execute_events()
        assert not get_record(stale_server).commits

        simulation.recover_runs()
        assert {get_record(node).outcome.state for node in simulation.nodes} == {"cancelled"}
        assert not [path for site in checker.sites for path in site.list_run_files()]


def test_servers_settle_a_cancellation_although_the_absent_protein_site_has_decided_on_a_refusal():
    """Only the first server gets the client's second request; the other one then settles the outcome with the sites."""
    with submit_run(server_count=2, researcher=FORBIDDEN_RESEARCHER) as (simulation, checker):
        (first_server, second_server), (protein, _) = simulation.servers, checker.sites
        drive_until(first_server, lambda: get_record(protein).outcome is not None)
        simulation.events.clear()
        protein.stop_process()
        confirming_servers = set()
        for server in (first_server, second_server, first_server):
            server.cancel_without_sites(checker, confirming_servers)
        assert get_record(first_server).is_settled
        first_server.stop_process()
        simulation.events.clear()
        protein.start_process()
        simulation.connect_nodes(second_server, protein)
        assert not any(get_record(node).is_settled for node in (second_server, *checker.sites))
        drive_until(second_server)
        assert get_record(second_server).outcome.state == "cancelled"


def test_servers_do_not_settle_the_cancellation_of_a_run_that_may_have_succeeded():
    with submit_run() as (simulation, checker):
        (server,), (protein, _) = simulation.servers, checker.sites
        drive_until(server, lambda: get_record(protein).outcome is not None)
        simulation.events.clear()
        protein.stop_process()
        server.cancel_without_sites(checker, set())
        assert_reference_result(simulation, checker)


def test_replays_that_cannot_proceed_do_not_block_the_others():
    with patch_environment():
        records = sorted((create_record(0, nonce=str(index)) for index in range(6)), key=lambda record: record.run_id)
        simulation = Simulation(records, Random(0), max_open_runs=12)
        simulation.recover_runs()
        (server,), (protein, rna) = simulation.servers, simulation.sites.values()
        removed_run_ids = {record.run_id for record in records[:-1]}
        protein.layout.is_run_removed = removed_run_ids.__contains__
        rna.restore_backup(None)
        rna.replace_directory("mirror", Inode({}))
        for _ in range(6):
            simulation.restart_nodes()
            server.schedule_runs()
            simulation.execute_events()
        assert rna.export_result(records[-1].run_id)
        expected = messages.Rejected("failed", "site protein-1: the site's steward has removed the run")
        assert rna.host.replays.get_rejections() == dict.fromkeys(removed_run_ids, expected)


@pytest.mark.parametrize("site_index", range(2))
def test_cleanup_during_a_replay_keeps_its_checkpoints(site_index):
    """The delivery of a release starts such a cleanup."""
    with submit_run() as (simulation, checker):
        (server,), (protein, _), run_id = simulation.servers, checker.sites, checker.record.run_id
        simulation.recover_runs()
        protein.restore_backup(None)
        protein.replace_directory("mirror", Inode({}))
        site = checker.sites[site_index]
        handle_message, acknowledged_versions = site.handle_message, []

        def clean_up_after_acknowledgement(*arguments):
            if isinstance(reply := handle_message(*arguments), messages.Accepted):
                site.host.storage.discard_obsolete_files(get_record(server))
                assert reply.version in site.list_checkpoints(run_id)
                acknowledged_versions.append(reply.version)
            return reply

        site.handle_message = clean_up_after_acknowledgement
        assert_reference_result(simulation, checker)
        assert acknowledged_versions == [commit.version for commit in checker.reference]
        assert site.list_checkpoints(run_id) == (acknowledged_versions[-1],)


def test_withdrawal_fails_an_unfinished_run_and_reaches_the_partner():
    with submit_run() as (simulation, checker):
        (server,), (protein, rna) = simulation.servers, checker.sites
        drive_until(server, lambda: get_record(server).commits)
        add_notice(rna, checker)
        simulation.recover_runs()
        assert get_record(protein).outcome.state == "failed"
        assert "site rna-1 has withdrawn a donor" in get_record(protein).outcome.reason


def test_succeeded_run_with_a_withdrawal_is_not_replayed():
    with submit_run() as (simulation, checker):
        protein, rna = checker.sites
        simulation.recover_runs()
        add_notice(rna, checker)
        simulation.recover_runs()
        protein.restore_backup(None)
        protein.replace_directory("mirror", Inode({}))
        simulation.sent_requests.clear()
        simulation.recover_runs()
        assert get_record(protein).has_result
        assert not simulation.sent_requests


@pytest.mark.parametrize("upgraded_module", [driver, run_checks])
def test_unfinished_run_of_an_older_algorithm_fails_and_says_to_submit_it_again(upgraded_module, monkeypatch):
    with submit_run() as (simulation, checker):
        (server,) = simulation.servers
        drive_until(server, lambda: get_record(server).commits).end_attempt("the node is upgraded")
        monkeypatch.setattr(upgraded_module, "ALGORITHM_VERSION", upgraded_module.ALGORITHM_VERSION + 1)
        checker.has_faulty_output = True  # Lets the checker accept a failure.
        simulation.recover_runs()
        assert checker.outcome[0].state == "failed"
        assert "submit it again" in checker.outcome[0].reason


def test_server_that_loses_its_ledger_during_a_replay_stores_every_commit_again():
    """A succeeded record with only the replayed rounds would give the run another final version."""
    with submit_run() as (simulation, checker):
        (server,), (_, rna) = simulation.servers, checker.sites
        simulation.recover_runs()
        rna.restore_backup(None)
        rna.replace_directory("mirror", Inode({}))
        simulation.restart_nodes()
        simulation.execute_events()
        drive_until(server, lambda: simulation.events[0][0].__name__ == "_store_record")
        server.replace_ledger({})
        simulation.execute_step(*simulation.events.pop(0))
        assert get_record(server).commits == checker.reference


def test_run_sends_each_commit_once_and_no_step_for_its_start():
    with submit_run() as (simulation, checker):
        simulation.sent_requests.clear()
        drive_until(simulation.servers[0])
        for site in checker.sites:
            accepts = list_requests(simulation, site, messages.Accept)
            assert [request.commits for request in accepts] == [(), checker.reference[:1], checker.reference[1:2]]
            assert all(request.position.step_index for request in list_requests(simulation, site, messages.Step))
        assert_reference_result(simulation, checker)


def test_site_gets_every_commit_that_only_its_partner_has_reported():
    """The server and the RNA site lose their ledgers after round 1. The checkpoints stay."""
    with submit_run() as (simulation, checker):
        (server,), (protein, rna) = simulation.servers, checker.sites
        drive_until(server, lambda: len(get_record(protein).commits) == 2)
        simulation.events.clear()
        rna.apply_log()
        for node in (server, rna):
            node.stop_process()
            node.replace_ledger({checker.record.run_id: checker.record})
        simulation.restart_nodes()
        simulation.events.clear()
        simulation.sent_requests.clear()
        assert drive_until(server).error is None
        assert [request.commits for request in list_requests(simulation, rna, messages.Accept)] == [
            checker.reference[:2]
        ]
        assert_reference_result(simulation, checker)


def test_next_round_is_solved_during_a_commit_but_not_accepted_if_that_fails():
    with submit_run() as (simulation, checker):
        (server,), (_, rna) = simulation.servers, checker.sites
        server.is_disk_full = True
        simulation.sent_requests.clear()
        assert drive_until(server).is_ended
        assert [request.position.round_index for request in list_requests(simulation, rna, messages.Step)] == [1]
        assert [request.position.round_index for request in list_requests(simulation, rna, messages.Accept)] == [0]
        assert not any(get_record(node).commits for node in simulation.nodes)
        server.is_disk_full = False
        assert_reference_result(simulation, checker)


def test_first_step_of_a_run_that_the_partner_refuses_is_not_passed_on():
    with submit_run() as (simulation, checker):
        checker.sites[1].rejection_kind = "refused"
        simulation.sent_requests.clear()
        drive_until(server := simulation.servers[0])
        assert get_record(server).outcome.state == "refused"
        assert {type(request) for *_, request in simulation.sent_requests} == {messages.Open, messages.Merge}
