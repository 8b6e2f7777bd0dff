"""Interrupted and concurrent changes of servers, and nodes that disagree about the servers."""

import asyncio
import errno
import itertools
import shutil
import time
from contextlib import suppress
from unittest.mock import patch

import pytest

from fedmatch.cli.servers import change_cluster_servers
from fedmatch.client import Client
from fedmatch.deploy import servers
from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import RunRecord
from fedmatch.server.sites import SiteRegistry
from fedmatch.transport import membership
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config, write_node_config
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import assert_runs_succeed, edit_config
from tests.simulator.method import ViolationError


def test_site_that_lists_further_servers_affects_no_other_sites_runs():
    async def execute_schedule(scenario):
        addresses = tuple(ServerAddress(f"server-{number}", "https://host.invalid:1") for number in range(1, 9))
        edit_config(scenario, "rna-2", servers=addresses)
        await scenario.restart_nodes("rna-2")
        await scenario.submit_runs(8)
        for run_id in scenario.checker.runs:
            assert (await scenario.call_client("wait_for_run", run_id, timeout_seconds=60)).state == "succeeded"
        assert len(scenario.checker.runs) == 8
        (overview,) = await scenario.call_client("get_overviews")
        assert "but other sites list server-1" in overview.sites[2].catch_up_reason

    simulate_scenario(execute_schedule, 1)


def test_client_that_lists_further_servers_denies_no_run():
    async def execute_schedule(scenario):
        await scenario.submit_runs(8)
        directory, added = scenario.consortium.directory, [scenario.consortium.create_server() for _ in range(7)]
        write_node_config(directory, NodeConfig(servers=(*load_node_config(directory).servers, *added)))
        await asyncio.sleep(STEP_SECONDS)
        for run_id in scenario.checker.runs:
            await scenario.send_request(scenario.checker.get_status, run_id)
        with pytest.raises(UnavailableError, match="exactly the servers that the sites use: server-1"):
            await scenario.call_client("list_runs")

    simulate_scenario(execute_schedule, 1)


def test_runs_go_on_during_the_interrupted_replacement_of_the_only_server():
    async def execute_schedule(scenario):
        with patch.object(servers, "_copy_records", side_effect=UnavailableError), pytest.raises(UnavailableError):
            await scenario.change_servers([scenario.consortium.create_server()], ["server-1"])
        await assert_runs_succeed(scenario)

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("is_interrupted", [True, False])
def test_runs_go_on_if_a_server_dies_before_the_sites_have_pulled_it_after_a_change(is_interrupted):
    async def execute_schedule(scenario):
        error = UnavailableError if is_interrupted else None
        with (
            scenario.separate_nodes(["server-2"], SITES),
            suppress(UnavailableError),
            patch.object(servers, "_copy_records", side_effect=error),
        ):
            await scenario.change_servers([scenario.consortium.create_server()], [])
        scenario.kill_nodes("server-2")
        assert len(await scenario.call_client("get_overviews")) == 3
        await asyncio.sleep(STEP_SECONDS)
        await assert_runs_succeed(scenario)

    simulate_scenario(execute_schedule)


def test_site_catches_up_with_a_server_whose_first_reply_follows_the_final_membership():
    merge_withdrawals = SiteRegistry.merge_withdrawals

    async def delay_reply(registry, site, message):
        await asyncio.sleep(10 * (registry._server == "server-2"))
        return await merge_withdrawals(registry, site, message)

    async def execute_schedule(scenario):
        with patch.object(servers, "_copy_records", side_effect=lambda *_: time.sleep(3)):
            await scenario.change_servers([scenario.consortium.create_server()], [])
        await asyncio.sleep(60)
        overviews = await scenario.call_client("get_overviews")
        assert {site.catch_up_reason for overview in overviews for site in overview.sites} == {None}

    with patch.object(SiteRegistry, "merge_withdrawals", delay_reply):
        simulate_scenario(execute_schedule, 1)


def test_delayed_change_does_not_revert_a_later_one():
    copy_records = servers._copy_records

    def delay_after_copy(pool, *arguments):
        copy_records(pool, *arguments)
        time.sleep(30 * (pool.members.directory.name == "second"))

    async def execute_schedule(scenario):
        consortium = scenario.consortium
        consortium.create_client("second")
        directory, added = consortium.directory / "second", [consortium.create_server()]
        authority_directory = shutil.copytree(consortium.directory / "authority", directory / "authority")
        await asyncio.sleep(1)
        delayed = consortium.start_researcher("second", servers.change_servers, directory, authority_directory, added)
        await asyncio.sleep(STEP_SECONDS)
        await scenario.change_servers([consortium.create_server()], ["server-1"])
        with pytest.raises(InputError, match="another command has changed the servers"):
            await delayed
        entries = await consortium.start_researcher("second", servers.list_servers, directory)
        assert [entry.name for entry in entries] == ["server-2", "server-3"]

    with patch.object(servers, "_copy_records", delay_after_copy):
        simulate_scenario(execute_schedule, 1)


async def kill_servers_of_a_run(scenario):
    run_id = await scenario.submit_queued_run()
    scenario.kill_nodes(*(holders := sorted(Placement(scenario.consortium.list_names("server")).get_holders(run_id))))
    await scenario.restart_nodes(*scenario.consortium.list_names("shard"))
    return run_id, holders


def test_removed_servers_neither_report_nor_cancel_a_run():
    async def execute_schedule(scenario):
        run_id, holders = await kill_servers_of_a_run(scenario)
        await scenario.change_servers([], holders)
        await asyncio.sleep(5 * STEP_SECONDS)
        assert scenario.consortium.read_record("protein-1", run_id).has_result
        await scenario.restart_nodes(*holders)
        with scenario.separate_nodes(["client"], set(scenario.consortium.list_names("server")).difference(holders)):
            for method in ("get_status", "cancel_run"):
                with pytest.raises(UnavailableError):
                    await scenario.call_client(method, run_id)

    simulate_scenario(execute_schedule, 6)


def test_removed_servers_that_keep_running_give_no_outdated_answer():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_queued_run()
        get_holders = Placement(consortium.list_names("server")).get_holders
        holders = get_holders(run_id)
        other_nodes = set(consortium.list_names("server", "site", "shard")) - holders
        plans = (consortium.create_plan(f"later-{index}", SITES[1], 2) for index in itertools.count())
        plan = next(plan for plan in plans if get_holders(plan.run_id) == holders)
        with scenario.separate_nodes(holders, {"operator", *other_nodes}):
            await scenario.change_servers([], sorted(holders))
            await scenario.restart_nodes(*consortium.list_names("shard"))
            await asyncio.sleep(5 * STEP_SECONDS)
            assert consortium.read_record("protein-1", run_id).has_result
            await consortium.start_researcher("operator", lambda: Client(consortium.directory).submit_plan(plan))
            with scenario.separate_nodes(["client"], other_nodes):
                for arguments in (("get_status", run_id), ("get_status", plan.run_id), ("list_runs",)):
                    with pytest.raises(UnavailableError):
                        await scenario.call_client(*arguments)
            assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule, 6)


@pytest.mark.xfail(
    strict=True, raises=ViolationError, reason="removed servers and a site form a quorum of the old list"
)
def test_removed_servers_that_keep_a_site_give_no_outdated_answer():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        side = "client", "protein-1", "rna-2", "server-1", "server-2"
        with scenario.separate_nodes(side, ("operator", "rna-1", "server-3")):
            await scenario.change_servers([], ["server-1", "server-2"])
            await asyncio.sleep(STEP_SECONDS)
            with suppress(UnavailableError):
                await consortium.start_researcher(
                    "operator", lambda: scenario.checker.remove_run(Client(consortium.directory), run_id)
                )
            await scenario.send_request(scenario.checker.list_runs)

    simulate_scenario(execute_schedule)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="no node dials a site, and it knows no current address")
def test_site_whose_servers_were_all_removed_finds_the_new_ones():
    async def execute_schedule(scenario):
        scenario.kill_nodes("rna-1")
        await scenario.change_servers([scenario.consortium.create_server()], ["server-1"])
        await scenario.call_client("get_overviews")  # The client learns of the change.
        await scenario.keep_running(*SITES, "server-2")
        await assert_runs_succeed(scenario, 1)

    simulate_scenario(execute_schedule, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the run's servers may hold its cancellation")
def test_run_ends_while_its_three_servers_are_down():
    async def execute_schedule(scenario):
        run_id, _ = await kill_servers_of_a_run(scenario)
        await asyncio.sleep(5 * STEP_SECONDS)
        assert scenario.consortium.read_record("protein-1", run_id).has_result

    simulate_scenario(execute_schedule, 6)


def test_server_that_has_not_sent_its_status_gets_no_run_of_other_servers():
    send_status = SiteRegistry._send_status

    async def execute_schedule(scenario):
        with patch.object(
            SiteRegistry, "_send_status", lambda self, link: self._server == "server-4" or send_status(self, link)
        ):
            await scenario.restart_nodes("server-4")
            await scenario.submit_runs(16)
        placement = Placement(scenario.consortium.list_names("server"))
        run_ids = [run_id for run_id in scenario.checker.runs if "server-4" not in placement.get_holders(run_id)]
        assert {scenario.consortium.read_record("server-4", run_id) is None for run_id in run_ids} == {True}

    simulate_scenario(execute_schedule, 4)


def test_server_that_has_missed_a_membership_gets_it_from_a_site():
    send_membership = servers._send_membership

    async def execute_schedule(scenario):
        def cut_link_and_send(pool, membership, change):
            scenario.consortium.block_routes([("operator", "server-3")] if membership.version else [])
            return send_membership(pool, membership, change)

        with patch.object(servers, "_send_membership", cut_link_and_send), pytest.raises(UnavailableError):
            await scenario.change_servers([], ["server-4"])
        await asyncio.sleep(STEP_SECONDS)
        assert scenario.consortium.get_data_directory("server-3").with_name("servers.toml").exists()
        scenario.kill_nodes("server-4")
        await assert_runs_succeed(scenario, 12)

    simulate_scenario(execute_schedule, 4)


def test_site_stores_the_membership_once_its_disk_has_space_again():
    write_file = membership.write_file

    def fail_at_site(path, content):
        if path.parent.name == "rna-1":
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(path, content)

    async def execute_schedule(scenario):
        with patch.object(membership, "write_file", fail_at_site):
            await scenario.change_servers([scenario.consortium.create_server()], ["server-1"])
            await scenario.call_client("get_overviews")  # The client learns of the change.
            await scenario.keep_running(*SITES, "server-2")
        await asyncio.sleep(STEP_SECONDS)
        await scenario.restart_nodes("rna-1")
        await assert_runs_succeed(scenario, 1)

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("remedy", ["removed server", "copy"])
def test_change_names_the_absent_site_and_each_remedy_reconnects_it(remedy, capsys):
    async def execute_schedule(scenario):
        async def replace_server(name):
            address = consortium.create_server()
            await asyncio.sleep(1)
            added = [f"{address.name}={address.url}"]
            await consortium.start_researcher("operator", change_cluster_servers, consortium.directory, added, [name])
            await scenario.call_client("get_overviews")  # The client learns of the change.
            return capsys.readouterr().out

        consortium = scenario.consortium
        assert "servers.toml" not in await replace_server("server-1")
        scenario.kill_nodes("rna-1", "server-1")
        output = await replace_server("server-2")
        assert "not connected to any of them: rna-1." in output and "Now stop" not in output
        if remedy == "copy":
            shutil.copy(consortium.directory / "servers.toml", consortium.get_data_directory("rna-1").parent)
        await scenario.keep_running(*SITES, "server-3", *["server-2"] * (remedy != "copy"))
        await assert_runs_succeed(scenario, 1)

    simulate_scenario(execute_schedule, 1)


def test_server_that_rejoins_with_its_ledger_pulls_the_runs_that_it_did_not_hold():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        address = load_node_config(consortium.directory).servers[1]
        await scenario.submit_runs(12)
        await asyncio.sleep(5 * STEP_SECONDS)
        assert not all(consortium.read_record("server-2", run_id) for run_id in scenario.checker.runs)
        await scenario.keep_running(*SITES, "server-1")
        await scenario.change_servers([], ["server-2", "server-3", "server-4"])
        await asyncio.sleep(STEP_SECONDS)
        await scenario.keep_running()
        consortium.replace_disk("server-1")
        await scenario.keep_running("server-1", "server-2")
        await scenario.change_servers([address], ["server-1"])
        await scenario.keep_running(*SITES, "server-1", "server-2")
        assert len(await scenario.call_client("list_runs")) == 12

    simulate_scenario(execute_schedule, 4)


def test_run_is_planned_from_a_server_that_returns_during_its_removal():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        scenario.kill_nodes("server-2")
        with patch.object(servers, "_copy_records", side_effect=UnavailableError), pytest.raises(UnavailableError):
            await scenario.change_servers([consortium.create_server()], ["server-2"])
        request = RunRecord(consortium.create_plan("run", "rna-1", 2).signed_request, submitted_at=0.0).request
        with patch("secrets.token_hex", side_effect=map(str, range(1000))):  # An endless search raises StopIteration.
            assert Client(consortium.directory)._place_request(request, "server-2", []) == request

    simulate_scenario(execute_schedule, 2)


def test_no_site_counts_as_connected_if_no_server_answers():
    async def execute_schedule(scenario):
        scenario.kill_nodes("server-1")
        with pytest.raises(UnavailableError, match="which sites are connected"):
            await scenario.consortium.start_researcher(
                "operator", servers.list_absent_sites, scenario.consortium.directory
            )

    simulate_scenario(execute_schedule, 1)
