"""A removal by a researcher whose revocation only the sites have installed."""

import asyncio
import time
from contextlib import suppress

import pytest

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError
from fedmatch.pki.authority import install_crl, revoke_node
from tests.simulator.cluster import environment
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nodes do not exchange revocation lists")
def test_removal_that_both_sites_refuse_is_not_shown_as_done(monkeypatch):
    # The revocation has the real clock's time, and the simulated time of the removal must be later.
    monkeypatch.setattr(environment, "_START_TIME", int(time.time()) + 3600.0)

    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        assert (await scenario.call_client("wait_for_run", run_id)).state == "succeeded"
        revoke_node(consortium.directory / "authority", "researcher")
        for site in SITES:
            install_crl(get_node_directory(consortium.directory, site), consortium.directory / "authority" / "crl.pem")
        await asyncio.sleep(STEP_SECONDS)
        with suppress(FedmatchError):
            await scenario.call_client("remove_run", run_id)
        await asyncio.sleep(STEP_SECONDS)
        assert all((consortium.get_data_directory(site) / "results" / run_id).exists() for site in SITES[:2])
        if "has removed" in ((await scenario.call_client("get_status", run_id)).notice or ""):
            pytest.fail("the status shows a removal, but both sites keep their results")

    simulate_scenario(execute_schedule, 1)
