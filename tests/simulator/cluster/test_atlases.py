"""Atlases under the random schedule, and at its limits."""

import asyncio
import time
from collections import Counter

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.records import RunRecord
from fedmatch.replication import puller
from fedmatch.server import writes
from fedmatch.site.daemon.atlas_runs import AtlasRunner
from tests.simulator.cluster.atlases import simulate_atlas_seed, simulate_without_shards
from tests.simulator.cluster.scenario import STEP_SECONDS


def test_promises_hold_under_faults_and_changes_of_servers():
    totals = sum(map(simulate_atlas_seed, range(3)), Counter())
    assert all(totals[name] >= 3 for name in ("atlas-end", "cancel_atlas", "update_atlas", "atlas-export-refusal"))


def test_silent_server_delays_no_command_by_its_timeout():
    async def execute_schedule(scenario):
        scenario.consortium.processes["server-1"].suspend()
        await asyncio.sleep(STEP_SECONDS)
        await scenario.call_client("submit_atlas", "immune", "label")
        start_time = time.monotonic()
        assert (await scenario.call_client("cancel_atlas", "immune")).state == "cancelled"
        assert time.monotonic() - start_time < STEP_SECONDS  # On the virtual clock.

    simulate_without_shards(execute_schedule, 3)


def test_atlas_whose_runs_exceed_the_capacity_is_refused_until_others_end(monkeypatch):
    monkeypatch.setattr(writes, "MAX_UNFINISHED_COUNT", 3)
    monkeypatch.setattr(writes, "_RESERVED_UNFINISHED_COUNT", 1)

    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "first", "label")
        await asyncio.sleep(STEP_SECONDS)
        with pytest.raises(UnavailableError, match="server-1 has 2 unfinished runs, and no capacity for 2 more"):
            await scenario.call_client("submit_atlas", "second", "label")
        assert [status.name for status in await scenario.call_client("list_atlases")] == ["first"]
        await scenario.call_client("submit_atlas", "first", "label")
        await scenario.call_client("cancel_atlas", "first")
        await asyncio.sleep(STEP_SECONDS)
        await scenario.call_client("submit_atlas", "second", "label")

    simulate_without_shards(execute_schedule, 1)


def test_site_does_not_poll_a_queued_run_and_follows_its_end_at_once(monkeypatch):
    steps, take_step = [], AtlasRunner._take_step
    monkeypatch.setattr(AtlasRunner, "_take_step", lambda *arguments: steps.append(arguments) or take_step(*arguments))

    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        await asyncio.sleep(STEP_SECONDS)
        steps.clear()
        await asyncio.sleep(30)
        assert not steps
        scenario.consortium.start_node("shard-1")
        assert (await scenario.call_client("wait_for_atlas", "immune", timeout_seconds=10)).state == "succeeded"

    simulate_without_shards(execute_schedule, 1)


def test_label_transfers_reach_all_servers_without_a_pull(monkeypatch):
    monkeypatch.setattr(puller, "_PULL_INTERVAL_SECONDS", 1e6)

    async def execute_schedule(scenario):
        consortium, counts = scenario.consortium, scenario.consortium.network.message_counts
        consortium.start_node("shard-1")
        await scenario.call_client("submit_atlas", "immune", "label")
        await scenario.call_client("wait_for_atlas", "immune", timeout_seconds=30)
        await asyncio.sleep(1)
        counts.clear()
        await scenario.call_client("update_atlas", "immune", label_column="other")
        status = await scenario.call_client("wait_for_atlas", "immune", timeout_seconds=30)
        assert (counts["Release"], counts["Pull"]) == (4, 0)
        for server in consortium.list_names("server"):
            client = consortium.create_client("client")._servers
            request = server, api.GetRecord(status.runs[0].run_id), RunRecord
            assert len((await consortium.start_researcher("client", client.post_request, *request)).deliveries) == 4

    simulate_without_shards(execute_schedule, 3)
