"""A slow or hung server costs little more than a dead one. All times are those of the virtual clock."""

import asyncio
import time
from unittest.mock import patch

import pytest

from fedmatch.protocol import api, messages
from fedmatch.protocol.placement import Placement
from fedmatch.replication.ledger import Ledger
from fedmatch.server.shards import ShardPool
from tests.simulator.cluster.checker import HistoryChecker
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.loop import CURRENT_PROCESS
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario

SERVERS = ("server-1", "server-2", "server-3")


@pytest.fixture
def slow_servers(monkeypatch):
    """Each write to the ledger takes 1 s at the servers in this set."""
    names, store_records = set(), Ledger.store_records

    def store_slowly(ledger, *arguments):
        if CURRENT_PROCESS.get().name in names:
            time.sleep(1)
        return store_records(ledger, *arguments)

    monkeypatch.setattr(Ledger, "store_records", store_slowly)
    return names


def use_short_delays(scenario):
    scenario.consortium.network.draw_delay = lambda *_: 0.01


async def time_burst(scenario, nonce):
    """Return the longest time from the submit to the success of nine runs, each from a new client."""
    consortium = scenario.consortium

    def execute_run(name):
        client, plan = consortium.create_client(name), consortium.create_plan(name, SITES[1], seed=0)
        start_time = time.monotonic()
        client.submit_plan(plan)
        assert client.wait_for_run(plan.run_id, timeout_seconds=60).state == "succeeded"
        return time.monotonic() - start_time

    names = [f"client-{nonce}-{index}" for index in range(9)]
    return max(await asyncio.gather(*(consortium.start_researcher(name, execute_run, name) for name in names)))


@pytest.mark.parametrize("server", SERVERS)
def test_runs_avoid_a_server_with_slow_writes(slow_servers, server):
    async def compare_bursts(scenario):
        use_short_delays(scenario)
        healthy_seconds = await time_burst(scenario, "healthy")
        slow_servers.add(server)
        assert await time_burst(scenario, "slow") < healthy_seconds + 1.25

    simulate_scenario(compare_bursts)


@pytest.mark.parametrize("server", SERVERS)
def test_runs_avoid_a_server_that_hangs_as_they_arrive(server):
    async def compare_bursts(scenario):
        use_short_delays(scenario)
        consortium, healthy_seconds = scenario.consortium, await time_burst(scenario, "healthy")
        await asyncio.sleep(1)
        consortium.processes[server].suspend()
        with scenario.separate_nodes([server], consortium.list_names("site", "shard")):  # Its heartbeats end.
            assert await time_burst(scenario, "hung") < healthy_seconds + 1.25
        consortium.processes[server].resume()

    simulate_scenario(compare_bursts)


@pytest.mark.parametrize("server", SERVERS)
def test_runs_leave_a_server_that_hangs_while_it_drives_them(server):
    async def compare_bursts(scenario):
        use_short_delays(scenario)
        consortium, healthy_seconds = scenario.consortium, await time_burst(scenario, "healthy")
        burst = asyncio.create_task(time_burst(scenario, "hung"))
        await asyncio.sleep(healthy_seconds / 3)
        consortium.processes[server].suspend()
        with scenario.separate_nodes([server], consortium.list_names("site", "shard")):
            assert await burst < healthy_seconds + 2
        consortium.processes[server].resume()

    simulate_scenario(compare_bursts)


@pytest.mark.parametrize("server", SERVERS)
def test_client_leaves_an_owner_whose_writes_become_slow(slow_servers, server):
    async def compare_bursts(scenario):
        use_short_delays(scenario)
        healthy_seconds = await time_burst(scenario, "healthy")
        burst = asyncio.create_task(time_burst(scenario, "slow"))
        await asyncio.sleep(healthy_seconds / 3)
        slow_servers.add(server)
        assert await burst < healthy_seconds + 1.25

    simulate_scenario(compare_bursts)


def test_submit_does_not_wait_for_the_load_of_a_hung_server():
    async def time_submit(scenario):
        use_short_delays(scenario)
        consortium = scenario.consortium
        plan = consortium.create_plan("new", SITES[1], 2)
        server = min(Placement(consortium.list_names("server")).get_holders(plan.run_id))
        consortium.processes[server].suspend()
        start_time = time.monotonic()
        await scenario.call_client("submit_plan", plan)
        assert time.monotonic() < start_time + 0.25
        consortium.processes[server].resume()

    simulate_scenario(time_submit, server_count=6)


def test_runs_end_if_every_server_is_slow(slow_servers):
    async def execute_burst(scenario):
        slow_servers.update(SERVERS)
        await time_burst(scenario, "slow")

    simulate_scenario(execute_burst)


@pytest.mark.parametrize("server", SERVERS)
def test_new_client_does_not_wait_for_the_timeout_of_a_hung_server(server):
    async def time_commands(scenario):
        use_short_delays(scenario)
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        consortium.processes[server].suspend()
        await asyncio.sleep(STEP_SECONDS)
        plans = [consortium.create_plan(f"new-{index}", SITES[1], 2) for index in range(6)]
        calls = [("get_status", run_id), ("get_record", run_id), ("list_runs",), *(("submit_plan", p) for p in plans)]
        for call in calls:
            start_time = time.monotonic()
            await scenario.call_client(*call)
            assert time.monotonic() < start_time + 1, call[0]
        consortium.processes[server].resume()

    simulate_scenario(time_commands)


def test_client_waits_for_an_overdue_server_that_it_needs(slow_servers):
    async def submit_without_a_site(scenario):
        scenario.kill_nodes(SITES[1])
        slow_servers.add("server-2")
        plan = scenario.consortium.create_plan("new", SITES[1], 2)
        assert isinstance(await scenario.call_client("submit_plan", plan, is_new=True), api.RunStatus)
        assert all(scenario.consortium.read_record(server, plan.run_id) for server in SERVERS)

    simulate_scenario(submit_without_a_site)


@pytest.mark.parametrize("site", SITES[:2])
def test_run_leaves_an_owner_that_is_silent_to_either_site_before_the_link_times_out(site):
    async def cut_link(scenario):
        use_short_delays(scenario)
        with patch.object(ShardPool, "solve_round", lambda *_: asyncio.Event().wait()):
            run_id = await scenario.submit_runs()
            owner, sent = (await scenario.call_client("get_status", run_id)).server, set()
            scenario.consortium.network.on_message = lambda sender, message: sent.add((sender, type(message)))
            with scenario.separate_nodes([owner], [site]):
                await asyncio.sleep(2)
                assert any((server, messages.Open) in sent for server in SERVERS if server != owner)

    simulate_scenario(cut_link)


def test_run_with_long_rounds_finishes_although_a_server_is_slow_now_and_then(slow_servers, monkeypatch):
    async def solve_slowly(pool, message, context, solve_round=ShardPool.solve_round):
        await asyncio.sleep(25)
        return await solve_round(pool, message, context)

    async def execute_schedule(scenario):
        use_short_delays(scenario)
        monkeypatch.setattr(ShardPool, "solve_round", solve_slowly)
        run_id = await scenario.submit_runs()
        server = (await scenario.call_client("get_status", run_id)).server
        for index in range(8):
            slow_servers.add(server)
            request = api.SubmitRun(scenario.consortium.create_plan(f"other-{index}", SITES[2], 0).signed_request)
            await scenario.send_request(lambda c, r: c._servers.post_request(server, r, api.StatusReply), request)
            slow_servers.clear()
            await asyncio.sleep(17)
        assert (await scenario.call_client("get_status", run_id)).rounds >= 2

    with patch.object(HistoryChecker, "list_runs"):  # It does not know the other runs.
        simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_site_absent", [False, True])
def test_catalogs_wait_for_a_hung_server_only_if_a_site_is_absent(is_site_absent):
    async def measure_read(scenario):
        use_short_delays(scenario)
        scenario.kill_nodes(*SITES[:is_site_absent])
        await asyncio.sleep(STEP_SECONDS)
        (process := scenario.consortium.processes["server-1"]).suspend()
        start_time, servers = time.monotonic(), scenario.consortium.create_client("client")._servers
        assert sorted(await scenario.consortium.start_researcher("client", servers.read_catalogs)) == list(SERVERS[1:])
        assert (time.monotonic() - start_time > 1) == is_site_absent
        process.resume()

    simulate_scenario(measure_read)
