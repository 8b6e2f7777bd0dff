"""Fixed schedules that random ones rarely produce. Each passes, and fails once its safeguard is removed."""

import asyncio
import itertools
from contextlib import closing
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import placement
from fedmatch.protocol.records import RunCommand, Signed
from fedmatch.replication import list_gaps, quorum, replies
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.replication.puller import RecordPuller
from fedmatch.replication.server_state import ServerCatchUp
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.exchanges import RecordExchanger
from fedmatch.server.lists import ListReader
from fedmatch.server.scheduler import Scheduler
from fedmatch.site.daemon import catch_up as site_catch_up
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.loop import CURRENT_PROCESS
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.method import ViolationError, require
from tests.simulator.test_mutations import mutate_function

OTHER_SERVERS = ("server-2", "server-3")


CASES = []


def require_safeguard(function, fragment, replacement, server_count=3):
    """Register a schedule that must fail once `replacement` has replaced `fragment` in the source of `function`."""

    def register_schedule(schedule):
        CASES.append((schedule, server_count, function, fragment, replacement))
        return schedule

    return register_schedule


@require_safeguard(list_gaps.find_list_gap, "servers <= complete_servers", "group_lists.keys() <= complete_servers")
async def list_without_the_confirming_nodes(scenario):
    with scenario.separate_nodes(OTHER_SERVERS, SITES):
        await asyncio.sleep(STEP_SECONDS)
        await scenario.submit_runs()
        await scenario.keep_running(*OTHER_SERVERS)


@require_safeguard(quorum.is_write_quorum, "site_count == len(sites)", "True")
async def submit_with_two_holders(scenario):
    with scenario.separate_nodes(("client", "protein-1", "server-1"), (*SITES[1:], *OTHER_SERVERS)):
        await asyncio.sleep(STEP_SECONDS)
        await scenario.submit_runs()
        await scenario.keep_running(*SITES[1:], *OTHER_SERVERS)


async def lose_a_cancellation(scenario, *reverted_nodes):
    """server-1 and both sites confirm it. Of those, only `reverted_nodes` return, each from an earlier snapshot."""
    run_id = await scenario.submit_queued_run()
    snapshots = await scenario.take_snapshots(*reverted_nodes)
    with scenario.separate_nodes(OTHER_SERVERS, (*SITES, "client")):
        await scenario.send_request(scenario.checker.cancel_run, run_id)
        await scenario.keep_running(*OTHER_SERVERS)
    await scenario.restart_nodes(*reverted_nodes, snapshots=snapshots)
    return run_id


@require_safeguard(quorum.is_status_quorum, "not nodes.isdisjoint(sites) and ", "")
async def revert_a_confirming_site(scenario):
    await scenario.send_request(scenario.checker.get_status, await lose_a_cancellation(scenario, "rna-1"))


@require_safeguard(quorum.is_status_quorum, ">= Level.DIRECT", ">= Level.NONE")
async def revert_the_confirming_server(scenario):
    await scenario.send_request(scenario.checker.get_status, await lose_a_cancellation(scenario, "server-1"))


@require_safeguard(quorum.is_status_quorum, "TRANSITIVE", "DIRECT")
async def revert_a_site_and_the_server(scenario):
    await scenario.send_request(scenario.checker.get_status, await lose_a_cancellation(scenario, "rna-1", "server-1"))


@require_safeguard(quorum.is_read_quorum, "all(max", "any(max")
@require_safeguard(quorum.is_read_quorum, "min(side) >= Level.DIRECT", "True")
@require_safeguard(Scheduler._check_quorum, "if not is_read", "if False and is_read")
async def revert_both_sites(scenario):
    run_id = await lose_a_cancellation(scenario, "protein-1", "rna-1")
    await scenario.restart_nodes("shard-2", "shard-3")
    await asyncio.sleep(STEP_SECONDS)
    require(not scenario.consortium.read_record("rna-1", run_id).commits, "a cancelled run was computed")


@require_safeguard(
    RecordExchanger._call_sites,
    "    return list_replies()",
    "    levels = dict.fromkeys(self._members.placement.servers, 2)\n"
    "    return dict.fromkeys(calls, messages.Merged(record, levels)) | list_replies()",
)
async def ask_a_server_whose_sites_have_just_gone_silent(scenario):
    run_id = await scenario.submit_queued_run()
    (process := scenario.consortium.processes["server-1"]).suspend()
    with scenario.separate_nodes(["server-1"], SITES):
        with scenario.separate_nodes(["server-1"], ["client"]):
            await scenario.send_request(scenario.checker.cancel_run, run_id)
        scenario.kill_nodes(*OTHER_SERVERS)
        process.deferred_calls.clear()  # Its links have yet to time out.
        process.resume()
        await scenario.send_request(scenario.checker.get_status, run_id)


@require_safeguard(replies.merge_run_lists, "not in excluded_run_ids", "")
async def remove_while_a_server_is_down(scenario):
    run_id = await scenario.submit_runs()
    with scenario.separate_nodes(OTHER_SERVERS, (*SITES, "client")):
        await scenario.send_request(scenario.checker.remove_run, run_id)
        await scenario.keep_running("server-1", *OTHER_SERVERS)


@require_safeguard(replies._get_cutoff_time, "return run_list.cutoff_time", "return -math.inf", server_count=2)
async def remove_another_listed_run_at_each_server(scenario):
    """Each server's two newest runs include one that the other server knows as removed."""
    first_id, second_id, *removed_ids = [await scenario.submit_runs() for _ in range(4)]
    for server, run_id in zip(("server-1", "server-2"), removed_ids, strict=True):
        scenario.checker.runs[run_id].is_removal_requested = True
        body = msgspec.msgpack.encode(RunCommand("remove", run_id))
        tombstone = Signed(body, *sign_message(scenario.consortium.directory, body))
        with closing(Ledger(scenario.consortium.get_data_directory(server))) as ledger:
            ledger.store_records([replace(ledger.read_record(run_id), tombstone=tombstone)])
    await scenario.keep_running("server-1", "server-2")

    def check_list(client):
        require([status.run_id for status in client.list_runs(2)] == [second_id, first_id], "the list is too short")

    await scenario.send_request(check_list)


@require_safeguard(RecordPuller.request_pull, "self._started_number + 1", "0")
async def fail_to_store_a_record(scenario):
    """The other servers stay connected to the sites, and have no other sign of a fault."""
    verify_record = RecordVerifier.verify_record

    def fail_at_other_servers(*arguments):
        if CURRENT_PROCESS.get().name in ("server-2", "server-3"):
            raise LedgerError("the record was not stored")
        verify_record(*arguments)

    with patch.object(RecordVerifier, "verify_record", fail_at_other_servers):
        scenario.consortium.block_routes(routes := [("client", "server-2"), ("client", "server-3")])
        await scenario.submit_runs()
        scenario.consortium.block_routes(routes, -1)
        await scenario.keep_running(*SITES, "server-2", "server-3")
        await scenario.send_request(scenario.checker.list_runs)


@require_safeguard(ServerCatchUp._create_history, "self.retired_sites", "self.known_sites")
async def rebuild_the_confirming_server(scenario):
    await list_without_the_confirming_nodes(scenario)
    scenario.consortium.rebuild_server("server-1")
    await scenario.restart_nodes("server-1")
    await scenario.send_request(scenario.checker.get_status, *scenario.checker.runs)


@require_safeguard(ListReader.list_runs, "and page.is_caught_up", "")
async def empty_a_confirming_site(scenario):
    await list_without_the_confirming_nodes(scenario)
    scenario.consortium.replace_disk("rna-1")
    scenario.consortium.replace_disk("protein-1")
    await scenario.restart_nodes(*SITES)


@require_safeguard(ServerCatchUp.follow_placement, "self._create_history()", "self._history")
async def remove_the_dead_confirming_server(scenario):
    await list_without_the_confirming_nodes(scenario)
    await scenario.change_servers([], ["server-1"])


@require_safeguard(placement._select_copy_targets, "len(groups[0]) < len(groups[-1])", "False")
async def remove_the_confirming_server(scenario):
    """That server has the last copy."""
    await list_without_the_confirming_nodes(scenario)
    await scenario.restart_nodes("server-1")
    await scenario.change_servers([], ["server-1"])
    for site in SITES:
        scenario.consortium.replace_disk(site)
    await scenario.keep_running(*SITES, *OTHER_SERVERS)


@require_safeguard(
    ServerCatchUp.follow_placement, "self._on_reset()", "list(map(self._history.add_trusted_peer, self.known_sites))"
)
async def replace_the_dead_confirming_server(scenario):
    """The new holder is empty, and the servers from which it copies lack the run."""
    await list_without_the_confirming_nodes(scenario)
    await scenario.change_servers([scenario.consortium.create_server()], ["server-1"])
    await scenario.send_request(scenario.checker.get_status, *scenario.checker.runs)


@require_safeguard(placement._select_copy_targets, "groups[0] - groups[-1]", "frozenset()")
async def replace_the_confirming_server(scenario):
    """That server has the last copy, which only the new holder gets."""
    await list_without_the_confirming_nodes(scenario)
    await scenario.restart_nodes("server-1")
    await scenario.change_servers([address := scenario.consortium.create_server()], ["server-1"])
    for site in SITES:
        scenario.consortium.replace_disk(site)
    await scenario.keep_running(*SITES, *OTHER_SERVERS, address.name)


@require_safeguard(site_catch_up.CatchUp._offer_moved_records, "if change.sources", "if False", server_count=5)
async def remove_three_dead_servers_of_five(scenario):
    """The cursors of the two servers that stay have passed a run that only the dead ones held."""
    consortium, dead_servers = scenario.consortium, {"server-1", "server-2", "server-3"}
    plans = (consortium.create_plan(f"moved-{index}", SITES[1], 2) for index in itertools.count())
    get_holders = placement.Placement(consortium.list_names("server")).get_holders
    plan = next(plan for plan in plans if get_holders(plan.run_id) == dead_servers)
    await scenario.send_request(scenario.checker.submit_run, plan)
    await scenario.call_client("wait_for_run", plan.run_id)
    await scenario.submit_runs(20)
    await scenario.restart_nodes("server-4", "server-5")  # Each then pulls from every site, which moves its cursors.
    await scenario.keep_running(*SITES, "server-4", "server-5")
    await scenario.change_servers([], ["server-1", "server-2", "server-3"])
    await asyncio.sleep(STEP_SECONDS)
    await scenario.consortium.start_researcher("client", scenario.checker.check_final_state)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case[0].__name__)
def test_schedule_needs_its_safeguard(case, monkeypatch):
    schedule, server_count, *mutation = case
    simulate_scenario(schedule, server_count)
    mutate_function(monkeypatch, *mutation)
    with pytest.raises(ViolationError):
        simulate_scenario(schedule, server_count)
