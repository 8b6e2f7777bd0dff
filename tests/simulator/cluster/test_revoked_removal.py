"""Revocations that only sites have installed."""

import asyncio
import time
from contextlib import suppress

import pytest

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError
from fedmatch.pki.authority import issue_node
from fedmatch.pki.credentials import Credentials
from tests.simulator.cluster import environment
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.method import HashModel


@pytest.mark.parametrize("is_server_starting", [False, True])
def test_removal_that_both_sites_refuse_is_not_shown_as_done(monkeypatch, is_server_starting):
    # The revocation has the real clock's time, and the simulated time of the removal must be later.
    monkeypatch.setattr(environment, "_START_TIME", int(time.time()) + 3600.0)

    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        assert (await scenario.call_client("wait_for_run", run_id)).state == "succeeded"
        consortium.revoke_node("researcher", SITES)
        if is_server_starting:
            scenario.kill_nodes("server-1")
        await asyncio.sleep(STEP_SECONDS)
        consortium.start_node("server-1")
        with suppress(FedmatchError):
            await scenario.call_client("remove_run", run_id)
        await asyncio.sleep(STEP_SECONDS)
        assert all((consortium.get_data_directory(site) / "results" / run_id).exists() for site in SITES[:2])
        if "has removed" in ((await scenario.call_client("get_status", run_id)).notice or ""):
            pytest.fail("the status shows a removal, but both sites keep their results")

    simulate_scenario(execute_schedule, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only clocks order a removal and a revocation")
def test_absent_site_repeats_a_removal_that_precedes_a_revocation_with_a_slow_clock(monkeypatch):
    monkeypatch.setattr(environment, "_START_TIME", int(time.time()) + 3600.0)  # The CA has the real clock.

    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        await scenario.call_client("wait_for_run", run_id)
        scenario.kill_nodes(site := SITES[0])
        await scenario.call_client("remove_run", run_id)
        consortium.revoke_node("researcher", [*SITES, "server-1"])
        await scenario.restart_nodes(site)
        assert not (consortium.get_data_directory(site) / "results" / run_id).exists()

    simulate_scenario(execute_schedule, 1)


def test_revocation_at_one_site_reaches_every_node_and_a_client():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        issue_node(authority := consortium.directory / "authority", consortium.directory / "former", "former", "site")
        consortium.revoke_node("former", ["rna-2"])
        await asyncio.sleep(10 * STEP_SECONDS)
        await scenario.restart_nodes(*consortium.list_names("shard"))
        assert await scenario.call_client("list_runs") == []
        nodes = [
            get_node_directory(consortium.directory, name) for name in consortium.list_names("site", "server", "shard")
        ]
        for directory in (*nodes, consortium.directory / "client"):
            assert [path.read_bytes() for path in directory.glob("crl-*")] == [(authority / "crl.pem").read_bytes()]

    simulate_scenario(execute_schedule)


def test_site_sends_nothing_to_a_revoked_partner_before_the_server_has_the_list(monkeypatch):
    monkeypatch.setattr(Credentials, "adopt_revocations", lambda *_: None)
    run_round, computing_sides = HashModel.run_round, set()

    def record_side(model, *arguments):
        computing_sides.add(model._dataset.side)
        return run_round(model, *arguments)

    monkeypatch.setattr(HashModel, "run_round", record_side)

    async def execute_schedule(scenario):
        scenario.consortium.revoke_node("protein-1", ["rna-1"])
        status = await scenario.call_client("get_status", await scenario.submit_runs())
        assert (status.rounds, status.reason) == (0, "site rna-1: the certificate of its partner is revoked")
        assert not status.is_terminal
        assert computing_sides == {"protein"}

    simulate_scenario(execute_schedule, 1)
