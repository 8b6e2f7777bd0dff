"""A status or an error names the true cause and its node."""

import asyncio
import errno
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from fedmatch.deploy.servers import list_servers
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.protocol.typed_records import SiteWithdrawal
from fedmatch.replication import withdrawals
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.report.monitor import merge_overviews
from fedmatch.server import sites
from fedmatch.site.daemon.service import _Site
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, fail_ledger_of
from tests.simulator.cluster.test_restrictions import SITE


@pytest.mark.parametrize("is_granted", [True, False])
def test_record_follows_the_current_policy_if_one_server_has_an_old_catalog(is_granted):
    async def execute_schedule(scenario):
        def apply_policy(site, catalog):
            return replace(catalog, researchers=("researcher",) if is_listed or site._host.site != SITE else ())

        is_listed = not is_granted
        await scenario.submit_runs(9)
        with patch.object(_Site, "_restrict_catalog", apply_policy):
            await asyncio.sleep(STEP_SECONDS)
            with scenario.separate_nodes([SITE], SERVERS[2:]):
                is_listed = is_granted
                await asyncio.sleep(2 * STEP_SECONDS)
                for run_id in scenario.checker.runs:
                    if is_granted:
                        assert (await scenario.call_client("get_record", run_id)).has_result
                    else:
                        with pytest.raises(PolicyError):
                            await scenario.call_client("get_record", run_id)

    simulate_scenario(execute_schedule)


def test_site_that_reads_a_column_is_not_reported_as_full():
    create_reply = _Site._create_reply

    async def read_column(site, link, message):
        reply = await create_reply(site, link, message)
        if site._host.site == SITE and isinstance(reply, messages.Opened):
            await asyncio.sleep(0.5)
            return replace(reply, rejection=messages.Rejected("busy", "column 'label' is being read"))
        return reply

    async def execute_schedule(scenario):
        reasons = set()
        with patch.object(_Site, "_create_reply", read_column):
            run_id = await scenario.submit_runs()
            for index in range(60):
                reasons.add((await scenario.call_client("get_status", run_id)).reason)
                await asyncio.sleep(0.01 * index)
        assert reasons == {"waiting for site rna-1: column 'label' is being read"}

    simulate_scenario(execute_schedule, 1)


def test_status_and_log_name_a_server_that_cannot_store_withdrawals():
    async def execute_schedule(scenario):
        error = LedgerError("the withdrawals cannot be stored: no space")
        with patch.object(sites, "merge_site_records", side_effect=error), patch.object(sites, "_LOGGER") as logger:
            await scenario.restart_nodes(SITE)
            status = await scenario.call_client("get_status", run_id := await scenario.submit_runs())
        assert status.reason == "site rna-1 waits for server server-1: the withdrawals cannot be stored: no space"
        assert logger.error.call_count == 1
        await asyncio.sleep(2 * STEP_SECONDS)
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule, 1)


def test_server_is_down_while_its_node_directory_cannot_store_a_key():
    async def execute_schedule(scenario):
        async def is_listed_as_up():
            directory = scenario.consortium.directory / "second"
            (entry,) = await scenario.consortium.start_researcher("second", list_servers, directory)
            return entry.is_reachable

        scenario.consortium.create_client("second")
        await scenario.submit_runs()
        assert await is_listed_as_up()
        with patch.object(withdrawals, "open_descriptor", side_effect=OSError(errno.ENOSPC, "No space left on device")):
            key = WithdrawalKey("a" * 64, "b" * 64)
            with patch.object(sites, "merge_site_records", partial(merge_with_key, key)):
                await scenario.restart_nodes(SITE)
                await asyncio.sleep(STEP_SECONDS)
                assert not await is_listed_as_up()
        assert await is_listed_as_up()

    def merge_with_key(key, directory, ledger, requests):
        requests = [(site, [*records, SiteWithdrawal(site, key)]) for site, records in requests]
        return withdrawals.merge_site_records(directory, ledger, requests)

    simulate_scenario(execute_schedule, 1)


def test_error_and_dashboard_name_a_server_that_cannot_write_its_ledger():
    async def execute_schedule(scenario):
        async def get_server_state():
            return merge_overviews(SERVERS[:1], await scenario.call_client("get_overviews")).servers[0].state

        with (
            fail_ledger_of("server-1"),
            pytest.raises(UnavailableError, match="server server-1: the ledger is unavailable"),
        ):
            await scenario.call_client("get_status", scenario.consortium.create_plan("run", SITE, 2).run_id)
        with patch.object(Ledger, "store_records", side_effect=LedgerError("the disk is full")):
            await scenario.submit_runs()
            assert await get_server_state() == "failed"
        await asyncio.sleep(STEP_SECONDS)
        assert await get_server_state() == "online"

    simulate_scenario(execute_schedule, 1)


def test_site_that_starts_on_a_full_disk_reports_the_cause():
    async def execute_schedule(scenario):
        await scenario.submit_runs()
        with patch.object(_Site, "__init__", side_effect=LedgerError("database or disk is full")):
            await scenario.restart_nodes(SITE)
            run_id = await scenario.submit_runs()
            reason = (await scenario.call_client("get_status", run_id)).reason
        assert reason == f"site {SITE} cannot start: database or disk is full"
        assert (await scenario.call_client("wait_for_run", run_id, timeout_seconds=60)).state == "succeeded"

    simulate_scenario(execute_schedule)
