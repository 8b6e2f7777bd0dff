"""What the catch-up rule answers, what it refuses, and which runs it lets finish."""

import asyncio
import itertools
import time
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import NotFoundError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.placement import Placement
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.server import sites
from fedmatch.transport.config import load_node_config, write_node_config
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.loop import CURRENT_PROCESS
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario

SERVERS = ("server-1", "server-2", "server-3")


def edit_config(scenario, name, **fields):
    directory = get_node_directory(scenario.consortium.directory, name)
    write_node_config(directory, replace(load_node_config(directory), **fields))


async def assert_runs_succeed(scenario, count=6):
    await scenario.submit_runs(count)
    await asyncio.sleep(3 * STEP_SECONDS)
    assert [status.state for status in await scenario.call_client("list_runs", count)] == ["succeeded"] * count


@pytest.mark.parametrize("names", [("protein-1",), ("rna-1",), ("server-1", "server-2"), ("server-1", "rna-1")])
def test_runs_succeed_with_one_server_down_and_other_nodes_restarted(names):
    async def execute_schedule(scenario):
        scenario.kill_nodes("server-3")
        for name in names:
            await scenario.restart_nodes(name)
        await assert_runs_succeed(scenario)

    simulate_scenario(execute_schedule)


def test_runs_succeed_but_cannot_be_read_if_a_site_and_then_a_server_restart_with_one_server_down():
    """Those three may have been the only ones to hold what a status has shown."""

    async def execute_schedule(scenario):
        scenario.kill_nodes("server-3")
        for name in ("rna-1", "server-1"):
            await scenario.restart_nodes(name)
        await scenario.submit_runs(6)
        await asyncio.sleep(3 * STEP_SECONDS)
        records = [scenario.consortium.read_record("protein-1", run_id) for run_id in scenario.checker.runs]
        assert [record.has_result for record in records] == [True] * 6
        with pytest.raises(UnavailableError, match="start server-3"):
            await scenario.call_client("list_runs")

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("names", [("protein-1", "rna-1"), ("rna-1", "server-1"), ("rna-1", "server-1", "protein-1")])
def test_run_that_is_planned_after_the_restarts_succeeds_with_one_server_down(names):
    async def execute_schedule(scenario):
        old_plan = scenario.consortium.create_plan("old", SITES[1], 2, has_epochs=True)
        scenario.kill_nodes("server-3")
        for name in names:
            await scenario.restart_nodes(name)
        new_plan = scenario.consortium.create_plan("new", SITES[1], 2, has_epochs=True)
        for plan in (old_plan, new_plan):
            await scenario.call_client("submit_plan", plan, is_new=True)
        assert (await scenario.call_client("wait_for_run", new_plan.run_id, timeout_seconds=30)).state == "succeeded"
        with pytest.raises(UnavailableError, match="server-3"):  # It may hold the only copy of a cancellation.
            await scenario.call_client("get_status", old_plan.run_id)

    simulate_scenario(execute_schedule)


def test_reverted_server_does_not_cancel_a_succeeded_run():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_queued_run()
        snapshots = await scenario.take_snapshots("server-1", "rna-1")
        await scenario.restart_nodes("shard-1")
        assert (await scenario.call_client("wait_for_run", run_id)).state == "succeeded"
        await scenario.keep_running()
        for name in snapshots:
            await scenario.restart_nodes(name, snapshots=snapshots)
            with pytest.raises(UnavailableError, match="protein-1"):
                await scenario.call_client("cancel_run", run_id)
        await scenario.restart_nodes("protein-1")
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule, 1)


def test_cancellation_ends_a_run_whose_site_has_just_gone_silent():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_queued_run()
        with scenario.separate_nodes(["rna-1"], SERVERS):
            assert (await scenario.call_client("cancel_run", run_id)).state == "cancelled"

    simulate_scenario(execute_schedule)


def test_status_shows_the_researchers_removal():
    async def execute_schedule(scenario):
        await scenario.send_request(scenario.checker.remove_run, run_id := await scenario.submit_runs())
        assert (await scenario.call_client("get_status", run_id)).notice == "researcher researcher has removed the run"

    simulate_scenario(execute_schedule, 1)


def test_run_is_unknown_only_once_every_site_has_reported_or_is_retired():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1")
        await scenario.restart_nodes("server-1")
        for arguments in (("get_status", "0" * 24), ("get_status", run_id), ("list_runs",)):
            with pytest.raises(UnavailableError, match="rna-1"):
                await scenario.call_client(*arguments)
        edit_config(scenario, "server-1", retired_sites=("rna-1",))
        await scenario.restart_nodes("server-1")
        assert [status.state for status in await scenario.call_client("list_runs")] == ["succeeded"]
        with pytest.raises(NotFoundError):
            await scenario.call_client("get_status", "0" * 24)

    simulate_scenario(execute_schedule, 1)


def test_list_waits_for_sites_that_the_answering_server_has_never_seen():
    async def execute_schedule(scenario):
        await scenario.submit_runs()
        with scenario.separate_nodes(["server-3"], SITES[:2]):
            scenario.kill_nodes("server-3")
            scenario.consortium.rebuild_server("server-3")
            edit_config(scenario, "server-3", sites=())
            await scenario.keep_running(*SITES, "server-3")
            with pytest.raises(UnavailableError, match="have not reported their runs: protein-1, rna-1"):
                await scenario.call_client("list_runs")

    simulate_scenario(execute_schedule)


def test_list_needs_no_site_that_was_only_configured_by_mistake():
    async def execute_schedule(scenario):
        for names in ((*SITES, "misspelled"), SITES):
            edit_config(scenario, "server-1", sites=names)
            await scenario.restart_nodes("server-1")
        assert await scenario.call_client("list_runs") == []

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("retired_sites", [SITES[:2], ("rna-1",)])
def test_list_with_retired_sites_needs_no_absent_server(retired_sites):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes(*retired_sites)
        for server in SERVERS:
            edit_config(scenario, server, retired_sites=retired_sites)
        await scenario.restart_nodes(*SERVERS)
        scenario.kill_nodes("server-3")
        await scenario.restart_nodes(*{"protein-1"}.difference(retired_sites))
        assert [status.run_id for status in await scenario.call_client("list_runs")] == [run_id]

    simulate_scenario(execute_schedule)


def test_run_of_two_retired_sites_can_be_removed():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes(*SITES[:2])
        for server in SERVERS:
            edit_config(scenario, server, retired_sites=SITES[:2])
        await scenario.restart_nodes(*SERVERS)
        scenario.checker.runs[run_id].is_removal_requested = True
        with scenario.separate_nodes(["client"], SERVERS[:1]), pytest.raises(UnavailableError):
            await scenario.call_client("remove_run", run_id)
        await scenario.call_client("remove_run", run_id)
        scenario.kill_nodes(*SERVERS[1:])
        for server in SERVERS[1:]:
            scenario.consortium.replace_disk(server)
        await scenario.restart_nodes(*SERVERS[1:])
        assert scenario.consortium.read_record(SERVERS[0], run_id).tombstone
        assert await scenario.call_client("list_runs") == []

    simulate_scenario(execute_schedule)


def test_list_is_answered_while_runs_of_a_restarted_site_end():
    async def execute_schedule(scenario):
        def list_continuously():
            client = scenario.consortium.create_client("reader")
            while not submissions.done():
                client.list_runs()

        scenario.kill_nodes("server-3")
        await scenario.restart_nodes("protein-1")
        submissions = asyncio.create_task(assert_runs_succeed(scenario, 16))
        await asyncio.gather(submissions, scenario.consortium.start_researcher("reader", list_continuously))

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("server", SERVERS)
def test_restart_of_a_server_does_not_restart_the_round_deadline(server):
    async def execute_schedule(scenario):
        scenario.kill_nodes("rna-1")
        await scenario.submit_runs(6)
        await asyncio.sleep(125)
        await scenario.restart_nodes(server)
        statuses = [await scenario.call_client("get_status", run_id) for run_id in scenario.checker.runs]
        assert [status.state for status in statuses] == ["paused"] * 6

    simulate_scenario(execute_schedule)


def test_server_whose_disk_is_blocked_raises_no_error_in_the_handler_of_withdrawals():
    async def execute_schedule(scenario):
        connection = scenario.consortium.processes["rna-1"].connections[-1]
        with patch.object(sites, "merge_site_records", side_effect=LedgerError("blocked")):
            assert await connection.call(messages.Withdrawals()) is None

    simulate_scenario(execute_schedule, 1)


def fail_ledger_of(name):
    """Return a context in which the node's ledger behaves as on a read-only disk, where it cannot be opened."""
    open_transaction = Ledger._open_transaction

    def fail_transaction(ledger):
        if CURRENT_PROCESS.get().name == name:
            raise LedgerError("the ledger is unavailable")
        return open_transaction(ledger)

    return patch.object(Ledger, "_open_transaction", fail_transaction)


def test_cancellation_ends_runs_whose_site_cannot_write():
    async def execute_schedule(scenario):
        with fail_ledger_of("rna-1"):
            await scenario.submit_runs(9)
            states = [(await scenario.call_client("cancel_run", run_id)).state for run_id in scenario.checker.runs]
        assert states == ["cancelled"] * 9

    simulate_scenario(execute_schedule)


def test_unconfirmed_submit_has_the_reason_of_the_site():
    async def execute_schedule(scenario):
        scenario.kill_nodes("protein-1")
        with fail_ledger_of("rna-1"), pytest.raises(UnavailableError, match=r"rna-1 .*: the ledger is unavailable"):
            await scenario.call_client("submit_plan", scenario.consortium.create_plan("run", "rna-1", 2))

    simulate_scenario(execute_schedule, 1)


def test_server_whose_ledger_has_failed_leaves_a_replay_to_the_others_and_can_be_removed():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        await scenario.call_client("wait_for_run", run_id)
        server = consortium.read_record("rna-1", run_id).preferred_server
        paths = list(consortium.get_data_directory("rna-1").parent.glob(f"*/results/{run_id}"))
        await asyncio.sleep(60)  # No pull has anything left to store.
        for path in paths:
            path.unlink()
        with fail_ledger_of(server):
            await scenario.restart_nodes("rna-1")
            await asyncio.sleep(3 * STEP_SECONDS)
            assert [path.exists() for path in paths] == [True, True]
            await scenario.change_servers([], [server])

    simulate_scenario(execute_schedule)


def test_client_accepts_numpy_scalars():
    async def execute_schedule(scenario):
        run_id = np.str_(await scenario.submit_runs())
        assert (await scenario.call_client("wait_for_run", run_id, timeout_seconds=np.float64(1))).is_terminal
        assert [status.run_id for status in await scenario.call_client("list_runs", np.int64(1))] == [run_id]

    simulate_scenario(execute_schedule, 1)


def shift_clocks(seconds):
    return patch.object(time, "time", lambda read_clock=time.time: read_clock() + seconds)


@pytest.mark.parametrize(("server_count", "fault"), [(1, None), (1, "restart"), (1, "empty disk"), (3, None)])
def test_newest_run_is_listed_first_after_a_step_of_the_clock(server_count, fault):
    async def execute_schedule(scenario):
        with shift_clocks(3600):
            run_ids = [await scenario.submit_runs()]
        if fault:
            scenario.kill_nodes("server-1")
            if fault == "empty disk":
                scenario.consortium.replace_disk("server-1")
            scenario.consortium.start_node("server-1")
            await asyncio.sleep(0.1)
        run_ids += [await scenario.submit_runs() for _ in range(3)]
        for count in (1, 2, 4):
            statuses = await scenario.call_client("list_runs", count)
            assert [status.run_id for status in statuses] == run_ids[::-1][:count]
        assert statuses[0].submitted_at < time.time() and statuses[0].run_seconds > 0
        await scenario.send_request(scenario.checker.remove_run, run_ids.pop())
        assert (await scenario.call_client("list_runs", 1))[0].run_id == run_ids[-1]

    simulate_scenario(execute_schedule, server_count)


async def stop_after_first_commit(scenario):
    """Return a run and its owner, which alone holds the commit of round 0."""
    owner = asyncio.get_running_loop().create_future()

    def observe_message(sender, message):
        if isinstance(message, messages.Solve) and message.position.round_index == 1 and not owner.done():
            scenario.kill_nodes(*scenario.consortium.list_names("shard"))
            owner.set_result(sender)

    scenario.consortium.network.on_message = observe_message
    await scenario.send_request(scenario.checker.submit_run, plan := scenario.consortium.create_plan("run", "rna-1", 2))
    return plan.run_id, await owner


@pytest.mark.parametrize("is_listed", [False, True])
def test_reported_round_survives_the_loss_of_its_server(is_listed):
    async def execute_schedule(scenario):
        run_id, owner = await stop_after_first_commit(scenario)
        (status,) = (
            await scenario.call_client("list_runs") if is_listed else [await scenario.call_client("get_status", run_id)]
        )
        scenario.kill_nodes(owner)
        assert (await scenario.call_client("get_status", run_id)).rounds == status.rounds == int(not is_listed)

    simulate_scenario(execute_schedule)


async def read_run(scenario, run_id, is_listed):
    await scenario.send_request(*([scenario.checker.list_runs] if is_listed else [scenario.checker.get_status, run_id]))


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("has_notice", [False, True])
@pytest.mark.parametrize("unreachable_count", [0, 1, 2])
def test_reported_progress_shows_on_the_other_side_of_a_partition(unreachable_count, has_notice, is_listed):
    """The first request does not reach `unreachable_count` servers of the larger side."""

    async def execute_schedule(scenario):
        run_id, server = (
            (await scenario.submit_runs(), "server-1") if has_notice else await stop_after_first_commit(scenario)
        )
        other_servers = sorted({*SERVERS} - {server})
        with scenario.separate_nodes((server, "protein-1"), ("rna-1", *other_servers)):
            if has_notice:
                scenario.consortium.remove_run_at_site("protein-1", run_id)
            await asyncio.sleep(STEP_SECONDS)
            with scenario.separate_nodes(["client"], other_servers[:unreachable_count]):
                await read_run(scenario, run_id, is_listed)
            await scenario.keep_running(*SITES[1:], *other_servers)
            error_count = scenario.checker.totals["errors"]
            assert error_count == int(has_notice or unreachable_count > is_listed)
            await read_run(scenario, run_id, is_listed)
            assert scenario.checker.totals["errors"] == error_count

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("has_notice", [False, True])
def test_progress_that_two_servers_reported_shows_without_the_first_of_them(has_notice, is_listed):
    async def execute_schedule(scenario):
        run_id, server = (
            (await scenario.submit_runs(), "server-1") if has_notice else await stop_after_first_commit(scenario)
        )
        second, third = sorted({*SERVERS} - {server})
        with scenario.separate_nodes((server, second, "protein-1"), ("rna-1", third)):
            if has_notice:
                scenario.consortium.remove_run_at_site("protein-1", run_id)
            await asyncio.sleep(STEP_SECONDS)
            await read_run(scenario, run_id, is_listed=False)
            run = scenario.checker.runs[run_id]
            assert run.notice_times if has_notice else 1 in run.round_times
            await scenario.keep_running(*SITES[1:], second, third)
            await read_run(scenario, run_id, is_listed)
        await asyncio.sleep(STEP_SECONDS)
        error_count = scenario.checker.totals["errors"]
        await read_run(scenario, run_id, is_listed)
        assert scenario.checker.totals["errors"] == error_count

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_listed", [False, True])
def test_owner_reports_the_round_that_another_server_has_reported(is_listed):
    async def execute_schedule(scenario):
        run_id, owner = await stop_after_first_commit(scenario)
        first, second = sorted({*SERVERS} - {owner})
        for absent_nodes in ({"rna-1", second}, {"protein-1", first}):
            with scenario.separate_nodes(absent_nodes, ("client", *SITES, *SERVERS)):
                await asyncio.sleep(STEP_SECONDS)
                await read_run(scenario, run_id, is_listed and first in absent_nodes)
        assert scenario.checker.totals["errors"] == 0 and 1 in scenario.checker.runs[run_id].round_times

    simulate_scenario(execute_schedule)


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="no node has any trace of the run")
def test_submit_survives_the_loss_of_all_three_confirming_copies():
    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots("server-1", *SITES)
        scenario.kill_nodes(*SERVERS[1:])
        run_id = await scenario.submit_queued_run()
        await scenario.restart_nodes(*snapshots, snapshots=snapshots)
        await scenario.restart_nodes(*SERVERS[1:])
        await scenario.call_client("get_status", run_id)

    simulate_scenario(execute_schedule)


def test_reported_round_survives_a_partition_and_a_reverted_server():
    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots(*SERVERS)
        run_id, owner = await stop_after_first_commit(scenario)
        first, second = sorted({*SERVERS} - {owner})
        with scenario.separate_nodes(("client", "protein-1", owner, first), ("rna-1", second)):
            await asyncio.sleep(STEP_SECONDS)
            await scenario.send_request(scenario.checker.get_status, run_id)
            await scenario.keep_running(*SITES[1:], second)
        await scenario.restart_nodes(first, snapshots=snapshots)
        await scenario.send_request(scenario.checker.get_status, run_id)

    simulate_scenario(execute_schedule)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server orders a run only after those that it holds")
def test_newest_run_is_listed_first_if_other_servers_hold_the_run_before_the_step():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        get_holders = Placement(consortium.list_names("server")).get_holders
        with shift_clocks(3600):
            holders = get_holders(await scenario.submit_runs())
        plans = (consortium.create_plan(f"later-{index}", "rna-2", 2) for index in itertools.count())
        plan = next(plan for plan in plans if holders.isdisjoint(get_holders(plan.run_id)))
        await scenario.call_client("submit_plan", plan)
        assert (await scenario.call_client("list_runs", 1))[0].run_id == plan.run_id

    simulate_scenario(execute_schedule, 6)
