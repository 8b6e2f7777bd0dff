"""A list must have the runs of other researchers that the policies show, or be refused."""

import asyncio
import errno
import shutil
from contextlib import nullcontext, suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.pki.identity import Identity
from fedmatch.protocol.messages import Catalog, DatasetInfo
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.client import IncompleteListError
from fedmatch.site.daemon.service import _Site
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.governance.egress import Egress
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.loop import wait_for_result
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, edit_config
from tests.simulator.method import create_spec


@pytest.fixture(autouse=True)
def publish_datasets():
    catalog = Catalog((), retired_digests={side: (create_spec(2).get_dataset(side),) for side in SIDES})
    with patch.object(_Site, "_restrict_catalog", return_value=catalog):
        yield


async def call_as_colleague(scenario, method, *arguments):
    consortium = scenario.consortium
    if not (directory := consortium.directory / "colleague").exists():
        issue_node(consortium.directory / "authority", directory, "colleague", "researcher")
        shutil.copy(consortium.directory / "node.toml", directory)
    task = consortium.start_researcher("colleague", lambda: getattr(Client(directory), method)(*arguments))
    consortium.identities["colleague"] = Identity("colleague", "researcher")
    return await task


async def list_as_colleague(scenario):
    return [status.run_id for status in await call_as_colleague(scenario, "list_runs")]


def publish_catalog(*researchers):
    infos = tuple(DatasetInfo(side, create_spec(2).get_dataset(side), side, 1000, 100, ()) for side in SIDES)
    _Site._restrict_catalog.return_value = Catalog(infos, researchers)


def test_run_of_another_researcher_with_an_absent_site_refuses_no_list_during_a_rolling_restart():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1")
        await scenario.restart_nodes("server-1")
        assert await list_as_colleague(scenario) == [run_id]
        await scenario.restart_nodes("server-2")
        with pytest.warns(UserWarning, match="have not reported their runs: rna-1;"):
            assert await list_as_colleague(scenario) == []

    simulate_scenario(execute_schedule)


def test_new_server_lists_the_run_of_a_retired_site():
    async def execute_schedule(scenario):
        run_id, address = await scenario.submit_runs(), scenario.consortium.create_server()
        await asyncio.sleep(1)
        scenario.kill_nodes("rna-1")
        for server in SERVERS[:2]:
            edit_config(scenario, server, retired_sites=("rna-1",))
        await scenario.restart_nodes(*SERVERS[:2])
        assert await list_as_colleague(scenario) == [run_id]
        await scenario.change_servers([address], ["server-1"])
        await asyncio.sleep(STEP_SECONDS)
        assert await list_as_colleague(scenario) == [run_id]

    simulate_scenario(execute_schedule, 1)


def test_list_is_refused_while_no_server_has_received_both_catalogs():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        with scenario.separate_nodes(["protein-1"], SERVERS[:1]), scenario.separate_nodes(["rna-1"], SERVERS[1:]):
            await asyncio.sleep(STEP_SECONDS)
            assert await list_as_colleague(scenario) == [run_id]
            await scenario.restart_nodes(*SERVERS)
            with pytest.raises(UnavailableError, match="both site protein-1 and site rna-1"):
                await list_as_colleague(scenario)
        await asyncio.sleep(STEP_SECONDS)
        assert await list_as_colleague(scenario) == [run_id]

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_edited", [False, True])
def test_catalog_does_not_count_while_its_site_cannot_publish_an_edit(is_edited):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        with patch.object(Egress, "_append_entry", side_effect=OSError(errno.ENOSPC, "No space left on device")):
            if is_edited:
                _Site._restrict_catalog.return_value = replace(_Site._restrict_catalog(), researchers=("researcher",))
            with scenario.separate_nodes(SITES, SERVERS):
                await asyncio.sleep(STEP_SECONDS)
            await asyncio.sleep(STEP_SECONDS)
            assert (await scenario.call_client("get_status", run_id)).state == "succeeded"
            with pytest.raises(UnavailableError) if is_edited else nullcontext():
                assert await list_as_colleague(scenario) == [run_id]
            with pytest.raises(UnavailableError, match="cannot publish") if is_edited else nullcontext():
                await scenario.call_client("get_record", run_id)
        await asyncio.sleep(STEP_SECONDS)
        assert await list_as_colleague(scenario) == ([] if is_edited else [run_id])
        assert (await scenario.call_client("get_record", run_id)).has_result

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("blocked_call", ["flush", "replay files"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_catalog_does_not_count_while_a_blocked_disk_delays_an_edit(is_edited, blocked_call):
    async def execute_schedule(scenario):
        async def commit_later(*arguments, commit_entries=SiteState._commit_entries, **options):
            await is_released.wait()
            await commit_entries(*arguments, **options)

        run_id, is_released = await scenario.submit_runs(), asyncio.Event()
        blockers = {
            "flush": patch.object(SiteState, "_commit_entries", commit_later),
            "replay files": patch.object(
                _Site, "_exchange_replay_files", lambda _: wait_for_result(is_released.wait())
            ),
        }
        with blockers[blocked_call]:
            await asyncio.sleep(2)
            if is_edited:
                _Site._restrict_catalog.return_value = replace(_Site._restrict_catalog(), researchers=("researcher",))
                for site in SITES:
                    with (get_node_directory(scenario.consortium.directory, site) / "policy.toml").open("a") as file:
                        file.write("# edited\n")
            await asyncio.sleep(4)
            with pytest.raises(UnavailableError) if is_edited else nullcontext():
                assert await list_as_colleague(scenario) == [run_id]
            is_released.set()
        await asyncio.sleep(STEP_SECONDS)
        assert await list_as_colleague(scenario) == ([] if is_edited else [run_id])

    simulate_scenario(execute_schedule)


def test_catalog_does_not_count_if_its_site_starts_with_an_edit_on_a_full_disk():
    async def execute_schedule(scenario):
        await scenario.submit_runs()
        scenario.kill_nodes(*SITES)
        _Site._restrict_catalog.return_value = replace(_Site._restrict_catalog(), researchers=("researcher",))
        with patch.object(Egress, "_append_entry", side_effect=OSError(errno.ENOSPC, "No space left on device")):
            await scenario.restart_nodes(*SITES)
            with suppress(UnavailableError):
                assert await list_as_colleague(scenario) == []

    simulate_scenario(execute_schedule, 1)


def test_list_is_incomplete_while_it_omits_a_run_of_a_retired_site_whose_catalog_is_lost():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1", "server-1")
        edit_config(scenario, "server-1", retired_sites=("rna-1",))
        scenario.consortium.replace_disk("server-1")
        await scenario.restart_nodes("server-1")
        with pytest.raises(IncompleteListError, match="lost the policy of the retired site rna-1"):
            await list_as_colleague(scenario)
        assert [status.run_id for status in await scenario.call_client("list_runs")] == [run_id]
        await scenario.send_request(scenario.checker.remove_run, run_id)
        assert await list_as_colleague(scenario) == []

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("event", ["restart", "grant"])
def test_removal_of_a_researcher_counts_on_a_full_disk_after_another_event(event):
    async def list_researchers(*researchers):
        _Site._restrict_catalog.return_value = replace(_Site._restrict_catalog(), researchers=researchers)
        await asyncio.sleep(STEP_SECONDS)

    async def execute_schedule(scenario):
        def append_entry(egress, kind, data, content, server, recipient):
            if server not in audited_servers:
                raise OSError(errno.ENOSPC, "No space left on device")

        await scenario.submit_runs()
        audited_servers = ["server-1"] * (event == "grant")
        await list_researchers(*["colleague"] * (event == "restart"))
        with patch.object(Egress, "_append_entry", append_entry):
            await (list_researchers("colleague") if event == "grant" else scenario.restart_nodes(*SITES))
            audited_servers.clear()
            await list_researchers()
            with pytest.raises(UnavailableError):
                await list_as_colleague(scenario)

    simulate_scenario(execute_schedule)


def test_servers_that_have_missed_an_edit_show_nothing_without_the_site_or_the_server_that_has_it():
    async def execute_schedule(scenario):
        publish_catalog("researcher", "colleague")
        run_id = await scenario.submit_runs()
        with scenario.separate_nodes(SITES, SERVERS[1:]):
            await asyncio.sleep(STEP_SECONDS)
            publish_catalog("researcher")
            await asyncio.sleep(STEP_SECONDS)
            with pytest.raises(PolicyError):
                await call_as_colleague(scenario, "get_status", run_id)
            scenario.kill_nodes("rna-1", "server-1")
            publish_catalog("researcher", "colleague")
        await asyncio.sleep(STEP_SECONDS)
        for method in ("get_status", "get_record"):
            with pytest.raises(UnavailableError, match="policies: rna-1; server-1 may know of an edit"):
                await call_as_colleague(scenario, method, run_id)
        with pytest.raises(UnavailableError, match="policies: rna-1; a server that has not answered may know"):
            await call_as_colleague(scenario, "plan_run", *SITES[:2])
        with pytest.warns(UserWarning, match="policies: rna-1; server-1 may know of an edit"):
            assert await list_as_colleague(scenario) == []
        with pytest.warns(UserWarning, match="datasets of site rna-1 are omitted"):
            datasets = await call_as_colleague(scenario, "list_datasets")
        assert {key.partition("/")[0] for key in datasets} == {"protein-1", "rna-2"}
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"
        await scenario.restart_nodes("server-1")  # It has the edit only in its ledger.
        with pytest.raises((UnavailableError, PolicyError)):
            await call_as_colleague(scenario, "get_status", run_id)

    simulate_scenario(execute_schedule)


def test_all_servers_show_a_run_whose_site_is_absent():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1")
        await scenario.restart_nodes("server-1")
        assert (await call_as_colleague(scenario, "get_record", run_id)).has_result

    simulate_scenario(execute_schedule)


def test_outdated_catalog_shows_no_dataset_also_after_its_site_and_the_server_have_stopped():
    async def execute_schedule(scenario):
        async def check_datasets():
            with pytest.warns(UserWarning, match="cannot publish its policy"):
                assert await call_as_colleague(scenario, "list_datasets") == {}
            with pytest.raises(UnavailableError, match="cannot publish its policy"):
                await call_as_colleague(scenario, "plan_run", *SITES[:2])

        publish_catalog("researcher", "colleague")
        await asyncio.sleep(STEP_SECONDS)
        assert await call_as_colleague(scenario, "list_datasets")
        with patch.object(Egress, "_append_entry", side_effect=OSError(errno.ENOSPC, "No space left on device")):
            publish_catalog("researcher")
            await asyncio.sleep(STEP_SECONDS)
            await check_datasets()
            scenario.kill_nodes(*SITES)
        await scenario.restart_nodes("server-1")
        await check_datasets()

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("is_retired", [False, True])
def test_server_that_has_lost_the_catalog_of_an_absent_site_blocks_no_report(is_retired):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1", "server-1")
        for server in SERVERS if is_retired else ():
            edit_config(scenario, server, retired_sites=("rna-1",))
        scenario.consortium.replace_disk("server-1")
        await scenario.restart_nodes(*SERVERS[: 3 if is_retired else 1])
        assert (await scenario.call_client("get_record", run_id)).has_result
        assert (await call_as_colleague(scenario, "get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule)
