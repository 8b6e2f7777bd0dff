"""Removals in directories that have the identity of a site, but are not the one that has served last."""

import asyncio
import os
import shutil
import time
from contextlib import nullcontext, suppress
from unittest.mock import patch

import pytest

from fedmatch.cli.governance import execute_dataset_removal, execute_run_removal
from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import WITHDRAWALS_PATH, Withdrawals
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.restrictions import (
    SUBJECT_LENGTH,
    DirectoryStart,
    WithdrawalKey,
)
from fedmatch.site.governance import confirmation
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import read_removed_runs
from fedmatch.storage.continuity import write_ctime_marker
from fedmatch.transport.servers import ServerPool
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, edit_config
from tests.simulator.cluster.test_restrictions import SITE, get_layout, mark_as_restored, publish_removals


async def assert_only_the_serving_directory_removes(scenario, run_id, other_layout):
    for layout, is_serving in ((other_layout, False), (get_layout(scenario), True)):
        with nullcontext() if is_serving else pytest.raises(UnavailableError, match="not stored at the servers"):
            await scenario.consortium.start_steward(SITE, publish_removals, layout, [run_id])
        await scenario.restart_nodes(SITE)
        assert (run_id in read_removed_runs(get_layout(scenario))) == is_serving


def test_confirmed_copy_removes_nothing_from_the_site():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        copy = load_layout((await scenario.take_snapshots(SITE))[SITE])
        for directory in (copy.directory, copy.data_directory):  # As `site confirm-withdrawals --yes` does.
            write_ctime_marker(directory)
        await assert_only_the_serving_directory_removes(scenario, run_id, copy)

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("event", [None, "server down", "rebuilt servers"])
def test_replaced_directory_removes_nothing_from_its_successor(event):
    async def execute_schedule(scenario):
        consortium, run_id, directory = (
            scenario.consortium,
            await scenario.submit_runs(),
            get_layout(scenario).directory,
        )
        scenario.kill_nodes(SITE, *["server-3"] * (event == "server down"))
        copy_directory = consortium.take_snapshot(SITE)
        old_layout = load_layout(directory.rename(directory.with_name("old")))
        copy_directory.rename(directory)
        mark_as_restored(scenario)
        await scenario.restart_nodes(SITE)
        for server in SERVERS if event == "rebuilt servers" else ():
            scenario.kill_nodes(server)
            consortium.rebuild_server(server)
            await scenario.restart_nodes(server)
        await assert_only_the_serving_directory_removes(scenario, run_id, old_layout)

    simulate_scenario(execute_schedule)


def count_keys(scenario):
    return len(list(scenario.consortium.get_data_directory("server-1").parent.glob(f"restrictions/{SITE}/*")))


def test_original_directory_removes_again_once_it_has_served_after_its_copy():
    async def execute_schedule(scenario):
        run_id, directory = await scenario.submit_runs(), get_layout(scenario).directory
        other_directory, key_count = (await scenario.take_snapshots(SITE))[SITE], count_keys(scenario)
        for _ in range(2):
            scenario.kill_nodes(SITE)
            temporary_directory = directory.rename(directory.with_name("old"))
            other_directory.rename(directory)
            temporary_directory.rename(other_directory)
            await scenario.restart_nodes(SITE)
        await scenario.restart_nodes(SITE)
        assert count_keys(scenario) == key_count + 2  # A restart of one directory adds none.
        await assert_only_the_serving_directory_removes(scenario, run_id, load_layout(other_directory))

    simulate_scenario(execute_schedule)


def test_original_directory_removes_nothing_from_a_copy_that_has_not_served_yet():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes(SITE)
        snapshots = {SITE: scenario.consortium.take_snapshot(SITE)}
        with pytest.raises(UnavailableError, match="--publish"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], get_layout(scenario).directory)
        await scenario.restart_nodes(SITE, snapshots=snapshots)
        assert run_id not in read_removed_runs(get_layout(scenario))

    simulate_scenario(execute_schedule)


def test_withdrawal_in_a_copy_leaves_the_site_unchanged():
    async def execute_schedule(scenario):
        copy = load_layout((await scenario.take_snapshots(SITE))[SITE])
        keys = frozenset({WithdrawalKey("a" * 64, "b" * 64)})
        with (
            patch.object(confirmation, "read_withdrawal_keys", return_value=keys),
            pytest.raises(UnavailableError, match="--publish"),
        ):
            await scenario.consortium.start_steward(SITE, confirmation.confirm_withdrawals, copy)
        await scenario.consortium.start_steward(SITE, check_site_is_current, get_layout(scenario))

    simulate_scenario(execute_schedule)


async def register_other_directory(scenario):
    key = DirectoryStart("a" * SUBJECT_LENGTH, int(1e6 * time.time()))
    message = Withdrawals(restrictions=frozenset([key]))
    broadcast = ServerPool(get_layout(scenario).directory).broadcast_to_holders
    assert await scenario.consortium.start_steward(
        SITE, broadcast, get_site_key(SITE), message, Withdrawals, WITHDRAWALS_PATH
    )
    for connection in list(scenario.consortium.processes[SITE].connections):
        connection.close("replaced by a new connection")


def test_serving_directory_removes_again_after_another_has_served_briefly():
    async def execute_schedule(scenario):
        run_id, layout = await scenario.submit_runs(), get_layout(scenario)
        for _ in range(8):  # The backoff grows beyond the duration of an iteration.
            await register_other_directory(scenario)
            await asyncio.sleep(STEP_SECONDS)
            with patch.object(confirmation, "is_serving", return_value=False):  # As if it had stopped now.
                await scenario.consortium.start_steward(SITE, publish_removals, layout, [run_id])

    simulate_scenario(execute_schedule)


def test_directory_adds_few_keys_while_another_keeps_replacing_it():
    async def execute_schedule(scenario):
        key_count = count_keys(scenario)
        for _ in range(20):
            await register_other_directory(scenario)
            await asyncio.sleep(2.5)
        assert 1 <= count_keys(scenario) - key_count - 20 <= 6

    simulate_scenario(execute_schedule, 1)


def test_serving_directory_removes_as_soon_as_it_has_reconnected():
    async def execute_schedule(scenario):
        for run_id in [await scenario.submit_runs() for _ in range(8)]:
            await register_other_directory(scenario)
            await asyncio.sleep(3)
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], get_layout(scenario).directory)

    simulate_scenario(execute_schedule)


async def submit_run_with_external_mirror(scenario):
    edit_config(scenario, SITE, mirror_directory=str(scenario.consortium.directory / "external-mirror"))
    await scenario.restart_nodes(SITE)
    return await scenario.submit_runs()


def test_other_directory_writes_no_removal_to_the_mirror_of_the_site():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await submit_run_with_external_mirror(scenario)
        directory = (await scenario.take_snapshots(SITE))[SITE]
        for command, argument in ((execute_run_removal, [run_id]), (execute_dataset_removal, "blood")):
            with pytest.raises(UnavailableError, match="nothing was removed"):
                await consortium.start_steward(SITE, command, argument, directory)
        assert run_id not in read_removed_runs(get_layout(scenario))
        await consortium.start_steward(SITE, execute_run_removal, [run_id], get_layout(scenario).directory)
        assert run_id in read_removed_runs(get_layout(scenario))

    simulate_scenario(execute_schedule, 1)


def test_other_directory_without_servers_writes_no_removal_to_the_mirror_of_the_site():
    async def execute_schedule(scenario):
        run_id = await submit_run_with_external_mirror(scenario)
        other_directory = (await scenario.take_snapshots(SITE))[SITE]
        scenario.kill_nodes(*SERVERS)
        for directory, is_serving in ((other_directory, False), (get_layout(scenario).directory, True)):
            with pytest.raises(UnavailableError, match="too few servers" if is_serving else "nothing was removed"):
                await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], directory)
            assert (run_id in read_removed_runs(get_layout(scenario))) == is_serving

    simulate_scenario(execute_schedule)


def test_stopped_site_with_external_mirror_removes_after_a_change_of_owner():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_mirror(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE)
        for path in layout.directory.rglob(".caught-up"):  # As after `chown -R`, no ctime marker is valid.
            path.write_bytes(b"1 0\n")
        with pytest.raises(UnavailableError, match="the removal is in effect"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_hard_link_copy_writes_no_removal_to_the_mirror_of_the_site():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_mirror(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE)
        directory = shutil.copytree(layout.directory, layout.directory.with_name("copy"), copy_function=os.link)
        with pytest.raises(UnavailableError, match="nothing was removed"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], directory)
        assert run_id not in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_directory_writes_no_removal_to_its_internal_mirror_until_it_has_served_with_it_last():
    async def execute_schedule(scenario):
        run_id, layout = await scenario.submit_runs(), get_layout(scenario)
        scenario.kill_nodes(SITE, "server-1")
        (layout.mirror_directory / ".directory-id").write_bytes(b"other 1")
        with pytest.raises(UnavailableError, match="nothing was removed"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id not in read_removed_runs(layout)
        await scenario.restart_nodes("server-1", SITE)
        scenario.kill_nodes("server-1")
        with pytest.raises(UnavailableError, match="too few servers"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_refusal_without_servers_names_the_confirmation_that_ends_it():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_mirror(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE, "server-1")
        shutil.rmtree(layout.directory / ".continuity")
        mark_as_restored(scenario)
        await scenario.restart_nodes(SITE)
        with pytest.raises(UnavailableError, match=r"nothing was removed.*confirm-withdrawals` while it serves"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        write_ctime_marker(layout.directory)  # As `site confirm-withdrawals --yes` does.
        await asyncio.sleep(STEP_SECONDS)
        with pytest.raises(UnavailableError, match="the removal is in effect"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_stopped_site_removes_after_a_hard_link_copy():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_mirror(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE)
        shutil.copytree(layout.directory, layout.directory.with_name("copy"), copy_function=os.link)
        with suppress(UnavailableError):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


async def submit_run_with_external_data_directory(scenario):
    scenario.kill_nodes(SITE)
    directory = get_layout(scenario).data_directory
    directory.symlink_to(directory.rename(scenario.consortium.directory / "external-data"))
    edit_config(scenario, SITE, data_directory=str(directory.resolve()))
    await scenario.restart_nodes(SITE)
    return await scenario.submit_runs()


@pytest.mark.parametrize("has_server", [True, False])
def test_other_directory_writes_no_removal_to_the_data_directory_of_the_site(has_server):
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await submit_run_with_external_data_directory(scenario)
        directory, layout = (await scenario.take_snapshots(SITE))[SITE], get_layout(scenario)
        scenario.kill_nodes(*[] if has_server else ["server-1"])
        for command, argument in ((execute_run_removal, [run_id]), (execute_dataset_removal, "blood")):
            with pytest.raises(UnavailableError, match=r"nothing was removed; .*external-data may be in use"):
                await consortium.start_steward(SITE, command, argument, directory)
        assert run_id not in read_removed_runs(layout)
        with nullcontext() if has_server else pytest.raises(UnavailableError, match="too few servers"):
            await consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_stopped_site_with_external_data_directory_removes_after_a_change_of_owner():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_data_directory(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE)
        for path in layout.directory.rglob(".caught-up"):
            path.write_bytes(b"1 0\n")
        with pytest.raises(UnavailableError, match="the removal is in effect"):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("is_serving", [True, False])
def test_only_the_site_removes_from_its_data_directory_if_no_server_has_a_directory_key(is_serving):
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await submit_run_with_external_data_directory(scenario)
        directory, layout = (await scenario.take_snapshots(SITE))[SITE], get_layout(scenario)
        if not is_serving:
            scenario.kill_nodes(SITE, "server-1")
            consortium.rebuild_server("server-1")
            await scenario.restart_nodes("server-1")
            assert count_keys(scenario) == 0
        # A rebuilt server reports no directory key until the serving site has sent it again.
        with patch.object(confirmation, "sort_directories", return_value=[]) if is_serving else nullcontext():
            with pytest.raises(UnavailableError, match="nothing was removed"):
                await consortium.start_steward(SITE, execute_run_removal, [run_id], directory)
            assert run_id not in read_removed_runs(layout)
            await consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory, True)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)


def test_directory_key_at_the_servers_overrides_an_outdated_id_in_the_data_directory():
    async def execute_schedule(scenario):
        run_id, layout = await submit_run_with_external_data_directory(scenario), get_layout(scenario)
        scenario.kill_nodes(SITE)
        (layout.data_directory / ".directory-id").write_bytes(b"other 1")
        await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory, True)
        assert run_id in read_removed_runs(layout)

    simulate_scenario(execute_schedule, 1)
