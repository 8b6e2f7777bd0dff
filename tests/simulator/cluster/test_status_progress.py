"""A status never goes back. Each fixed schedule passes, and fails once the fault that it stands for is planted."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.replication import puller, quorum, replies
from fedmatch.replication.client import QuorumClient
from fedmatch.server.scheduler import Scheduler
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.progress_schedule import simulate_progress_seed
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, read_run, stop_after_first_commit
from tests.simulator.method import ViolationError
from tests.simulator.test_mutations import mutate_function

SEEDS = range(6)
# A function, a fragment of its source and the replacement.
MUTATIONS = {
    "replies of all servers count as copies": (
        replies._is_replicated,
        "progress == Progress()",
        "progress == Progress() or copies.keys() >= servers",
    ),
    "a site counts before it has caught up": (
        quorum.is_status_quorum,
        "and intersects_majorities(nodes, servers)",
        "and (intersects_majorities(nodes, servers) or (nodes & servers and levels.keys() >= set(sites)))",
    ),
    "a server counts before it has caught up": (
        quorum.is_status_quorum,
        "intersects_majorities(nodes, servers)",
        "nodes & servers and intersects_majorities(levels.keys(), servers)",
    ),
    "a write quorum answers a repeated submit": (QuorumClient.confirm_status, "is_new and ", ""),
    "a record is returned as the servers hold it": (
        QuorumClient.read_record,
        "        record = replace(record, commits=record.commits[: progress.round_count], cancellation=cancellation)\n",
        "        return record\n",
    ),
}


def list_other_servers(server):
    return sorted({*SERVERS} - {server})


async def restart_the_only_holder_of_a_commit(scenario, is_listed=True):
    run_id, owner = await stop_after_first_commit(scenario)
    with scenario.separate_nodes([owner], SITES):
        await scenario.restart_nodes(owner)
        with scenario.separate_nodes([] if is_listed else ["rna-1"], SERVERS):  # A status then asks all servers.
            await read_run(scenario, run_id, is_listed)
        assert scenario.checker.totals["errors"] == 0
        scenario.kill_nodes(owner)
    await asyncio.sleep(STEP_SECONDS)


async def read_the_status_after_a_restart_of_the_only_holder(scenario):
    await restart_the_only_holder_of_a_commit(scenario, is_listed=False)


async def read_the_record_of_the_only_holder_of_a_commit(scenario):
    run_id, owner = await stop_after_first_commit(scenario)
    with scenario.separate_nodes(SERVERS, SITES):
        await asyncio.sleep(STEP_SECONDS)
        await scenario.send_request(scenario.checker.get_record, run_id)
        assert scenario.checker.totals["get_record"] == 1
        scenario.kill_nodes(owner)
    await asyncio.sleep(STEP_SECONDS)


async def report_a_round_at_one_site_and_two_servers(scenario):
    """Return the run and those servers. They and the site are down afterwards."""
    run_id, owner = await stop_after_first_commit(scenario)
    second, third = list_other_servers(owner)
    with scenario.separate_nodes(("protein-1", owner, second), ("rna-1", third)):
        await asyncio.sleep(STEP_SECONDS)
        await scenario.send_request(scenario.checker.get_status, run_id)
        assert 1 in scenario.checker.runs[run_id].round_times
        scenario.kill_nodes("protein-1", owner, second)
    return run_id, (owner, second)


async def empty_the_site_that_holds_a_round(scenario):
    run_id, _ = await report_a_round_at_one_site_and_two_servers(scenario)
    scenario.consortium.replace_disk("protein-1")
    await scenario.restart_nodes("protein-1")
    await scenario.send_request(scenario.checker.get_status, run_id)


async def empty_a_server_that_holds_a_round(scenario):
    run_id, (_, server) = await report_a_round_at_one_site_and_two_servers(scenario)
    scenario.consortium.replace_disk(server)
    await scenario.restart_nodes(server)
    await scenario.send_request(scenario.checker.get_status, run_id)


async def empty_a_site_and_a_server_that_hold_a_round(scenario):
    """The server reaches level 1 by pulling the empty site."""
    run_id, (_, server) = await report_a_round_at_one_site_and_two_servers(scenario)
    for name in ("protein-1", server):
        scenario.consortium.replace_disk(name)
    await scenario.restart_nodes("protein-1", server)
    await scenario.send_request(scenario.checker.get_status, run_id)


async def empty_the_site_that_has_settled_an_outcome(scenario):
    """rna-1 has copied the outcome, and announces none. server-3 neither pulls nor drives before the status."""
    consortium, is_settled = scenario.consortium, asyncio.Event()

    def observe_message(sender, message):
        if isinstance(message, messages.RecordsChanged) and message.record and message.record.is_settled:
            is_settled.set()

    consortium.network.on_message = observe_message
    with patch.object(puller, "_PULL_INTERVAL_SECONDS", 1e6), scenario.separate_nodes(["protein-1"], ["server-3"]):
        await asyncio.sleep(10 * STEP_SECONDS)  # The last periodic pulls end.
        await scenario.send_request(scenario.checker.submit_run, plan := consortium.create_plan("run", "rna-1", 2))
        await is_settled.wait()
        await asyncio.sleep(0.5)
        await scenario.send_request(scenario.checker.list_runs)
        assert scenario.checker.runs[plan.run_id].state == "succeeded"
        scenario.kill_nodes("protein-1", "server-1", "server-2")
    consortium.replace_disk("protein-1")
    with patch.object(Scheduler, "_start_driver"):
        consortium.start_node("protein-1")
        await asyncio.sleep(2)
        assert consortium.read_record("server-3", plan.run_id).outcome is None
        await scenario.send_request(scenario.checker.get_status, plan.run_id)


async def repeat_a_submit_at_restored_sites(scenario):
    snapshots = await scenario.take_snapshots(*SITES)
    scenario.kill_nodes("server-3")
    await scenario.send_request(scenario.checker.get_status, run_id := await scenario.submit_runs())
    assert scenario.checker.runs[run_id].state == "succeeded"
    with scenario.separate_nodes(SITES, SERVERS[:2]):
        scenario.consortium.start_node("server-3")
        await scenario.restart_nodes(*SITES, snapshots=snapshots)
        await scenario.send_request(scenario.checker.repeat_submit, run_id)


@pytest.mark.parametrize(
    ("schedule", "mutation"),
    [
        (restart_the_only_holder_of_a_commit, "replies of all servers count as copies"),
        (read_the_status_after_a_restart_of_the_only_holder, "replies of all servers count as copies"),
        (read_the_record_of_the_only_holder_of_a_commit, "a record is returned as the servers hold it"),
        (empty_the_site_that_holds_a_round, "a site counts before it has caught up"),
        (empty_the_site_that_has_settled_an_outcome, "a site counts before it has caught up"),
        (empty_a_server_that_holds_a_round, "a server counts before it has caught up"),
        (empty_a_site_and_a_server_that_hold_a_round, "a server counts before it has caught up"),
        (repeat_a_submit_at_restored_sites, "a write quorum answers a repeated submit"),
    ],
)
def test_status_goes_back_only_with_the_planted_fault(schedule, mutation, monkeypatch):
    simulate_scenario(schedule)
    mutate_function(monkeypatch, *MUTATIONS[mutation])
    with pytest.raises(ViolationError):
        simulate_scenario(schedule)


def test_first_submit_needs_no_status_quorum():
    async def execute_schedule(scenario):
        scenario.kill_nodes(*SERVERS[1:])
        await scenario.restart_nodes(*SITES)
        plan = scenario.consortium.create_plan("run", "rna-1", 2)
        assert (await scenario.call_client("submit_plan", plan, is_new=True)).state == "queued"
        with pytest.raises(UnavailableError, match=r"submission has reached run .* not caught up"):
            await scenario.call_client("submit_plan", plan)

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("absent_nodes", [SERVERS[1:], SITES, ("rna-1", "server-3")])
def test_list_of_ended_runs_needs_no_request_for_each_run_after_a_restart_of_all_nodes(absent_nodes):
    async def execute_schedule(scenario):
        await scenario.submit_runs(5)
        await asyncio.sleep(60)  # The sites' cursors pass the outcomes.
        await scenario.restart_nodes(*SERVERS, *SITES)
        scenario.kill_nodes(*absent_nodes)
        (counts := scenario.consortium.network.message_counts).clear()
        assert [status.state for status in await scenario.call_client("list_runs")] == ["succeeded"] * 5
        assert counts["GetStatus"] == 0

    simulate_scenario(execute_schedule)


def test_no_status_goes_back_under_faults_of_the_reporting_nodes():
    totals = sum(map(simulate_progress_seed, SEEDS), Counter())
    assert all(totals[event] for event in ("round", "outcome", "notice", "restart", "revert_to_snapshot")), totals
    assert all(totals[name] >= 15 for name in ("get_status", "list_runs", "submit_plan", "get_record")), totals


@pytest.mark.parametrize("name", list(MUTATIONS)[:4])
def test_random_schedules_detect_that(name, monkeypatch):
    mutate_function(monkeypatch, *MUTATIONS[name])
    with pytest.raises(ViolationError):
        list(map(simulate_progress_seed, range(100)))
