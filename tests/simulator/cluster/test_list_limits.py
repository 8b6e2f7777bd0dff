"""Visibility and filters apply before a list's limit, and its cost follows what it returns."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.client import RunPlan
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import api
from fedmatch.protocol.messages import Catalog
from fedmatch.protocol.records import RunRequest, Signed, compute_run_id
from fedmatch.protocol.spec import SIDES, CellFilter
from fedmatch.server import lists
from fedmatch.site.daemon.service import _Site
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_partial_lists import restart_servers
from tests.simulator.cluster.test_shared_runs import call_as_colleague
from tests.simulator.method import create_spec

SPEC = create_spec(2)


async def submit_request(scenario, nonce, rna_site=SITES[1], spec=SPEC, **fields):
    body = msgspec.msgpack.encode(RunRequest(str(nonce), "researcher", SITES[0], rna_site, spec, **fields))
    plan = RunPlan(compute_run_id(body), Signed(body, *sign_message(scenario.consortium.directory, body)), None)
    await scenario.send_request(scenario.checker.submit_run, plan)
    await asyncio.sleep(STEP_SECONDS)
    return plan.run_id


def count_statuses():
    return patch.object(lists, "get_run_status", wraps=lists.get_run_status)


def test_runs_that_are_hidden_by_the_name_of_their_dataset_take_no_entry():
    async def execute_schedule(scenario):
        run_id = await submit_request(scenario, "visible", dataset_names=("public", "public"))
        for index in range(3):
            await submit_request(scenario, index, dataset_names=("public", "private"))
        assert [status.run_id for status in await call_as_colleague(scenario, "list_runs", 2)] == [run_id]

    digests = dict.fromkeys(("public", "private"), tuple(map(SPEC.get_dataset, SIDES)))
    catalog = Catalog((), dataset_researchers={"public": ("*",), "private": ("researcher",)}, retired_digests=digests)
    with patch.object(_Site, "_restrict_catalog", return_value=catalog):
        simulate_scenario(execute_schedule)


def test_lookup_reads_only_the_runs_with_the_name_or_the_prefix():
    async def execute_schedule(scenario):
        run_id = await submit_request(scenario, "first", name="first")
        await scenario.submit_runs(5)
        await scenario.submit_queued_run()
        for text in ("first", run_id[:8]):
            with count_statuses() as get_run_status:
                assert await scenario.call_client("expand_run_id", text) == run_id
            assert get_run_status.call_count == 1

    simulate_scenario(execute_schedule, 1)


@pytest.mark.filterwarnings("ignore:the list of runs may be incomplete")
def test_unreadable_run_blocks_only_the_queries_that_could_select_it():
    async def execute_schedule(scenario):
        run_id = await submit_request(scenario, "first", name="first")
        await submit_request(scenario, "second", "rna-2")
        scenario.kill_nodes("rna-2")
        await restart_servers(scenario)
        assert await scenario.call_client("expand_run_id", "first") == run_id
        for options in ({"site": "rna-1"}, {"name": "fir*"}):
            assert [status.run_id for status in await scenario.call_client("list_runs", **options)] == [run_id]

    simulate_scenario(execute_schedule)


def test_wait_for_a_name_outlasts_an_outage_of_the_servers():
    async def execute_schedule(scenario):
        run_id = await submit_request(scenario, "first", name="first")
        scenario.kill_nodes("server-1")
        wait = asyncio.create_task(scenario.call_client("wait_for_run", "first"))
        await asyncio.sleep(STEP_SECONDS)
        await scenario.restart_nodes("server-1")
        assert (await wait).run_id == run_id

    simulate_scenario(execute_schedule, 1)


def test_status_has_a_bounded_part_of_long_filters():
    async def execute_schedule(scenario):
        cell_filter = CellFilter("column", tuple(f"{index}".ljust(256, "\x01") for index in range(200)))
        spec = replace(SPEC, protein_where=cell_filter, rna_where=cell_filter)
        scenario.kill_nodes("rna-2")  # The simulated sites cannot evaluate a filter.
        await asyncio.sleep(STEP_SECONDS)
        await submit_request(scenario, "long", "rna-2", spec)
        (status,) = await scenario.call_client("list_runs")
        assert [len(text) < 2100 and text.endswith("more characters)") for text in status.filters] == [True, True]

    simulate_scenario(execute_schedule, 1)


def test_list_stops_once_its_client_has_left(monkeypatch):
    async def execute_schedule(scenario):
        async def list_for_leaving_client(reader, researcher, request, _):
            return await list_runs(reader, researcher, request, lambda: get_run_status.call_count > 0)

        await scenario.submit_runs(4)
        with count_statuses() as get_run_status, patch.object(lists.ListReader, "list_runs", list_for_leaving_client):
            await scenario.send_request(
                lambda client: client._servers.post_request("server-1", api.ListRuns(9), object)
            )
        assert get_run_status.call_count == 1

    list_runs = lists.ListReader.list_runs
    monkeypatch.setattr(lists, "_LIST_PAGE_COUNT", 1)
    simulate_scenario(execute_schedule, 1)
