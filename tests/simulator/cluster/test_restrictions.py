"""Policy edits and withdrawals that few nodes hold."""

import asyncio
import errno
from contextlib import nullcontext
from functools import partial
from unittest.mock import patch

import pytest

from fedmatch.cli.governance import execute_run_removal
from fedmatch.deploy import diagnosis
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import UnavailableError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Catalog
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.daemon import restrictions
from fedmatch.site.daemon.run_checks import RunChecks
from fedmatch.site.governance import confirmation
from fedmatch.site.governance.policy import Policy, write_policy
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.state.identity import is_restored
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import write_run_tombstone
from fedmatch.storage.continuity import invalidate_ctime_marker
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, assert_runs_succeed
from tests.simulator.method import ViolationError, require
from tests.site.governance.exports import check_result_is_current

SITE = "rna-1"
NO_COPY = pytest.mark.xfail(strict=True, raises=ViolationError, reason="no disk and no process has a trace of it")
publish_withdrawals = partial(confirmation.confirm_withdrawals, may_publish=True)


def publish_removals(layout, run_ids=()):
    """The steps of `site remove-run --publish` that concern the servers."""
    for run_id in run_ids:
        write_run_tombstone(layout, run_id)
    confirmation.confirm_removals(layout, run_ids, may_publish=True)


def get_layout(scenario):
    return load_layout(get_node_directory(scenario.consortium.directory, SITE))


def mark_as_restored(scenario):
    directory = get_layout(scenario).directory
    for path in (directory, *(path.parent for path in directory.rglob(".caught-up"))):
        invalidate_ctime_marker(path)  # As `fedmatch restore` leaves it.


async def edit_policy(scenario, *researchers):
    write_policy(get_layout(scenario).policy_path, Policy(researchers=researchers))
    await asyncio.sleep(STEP_SECONDS)


async def confirm_withdrawal(scenario):
    """The serving site has no tombstone to publish, so the command does that."""
    keys = frozenset({WithdrawalKey("a" * 64, "b" * 64)})
    with patch.multiple(confirmation, read_withdrawal_keys=lambda _: keys, is_serving=lambda _: False):
        await scenario.consortium.start_steward(SITE, publish_withdrawals, get_layout(scenario))


async def check_policy_edit(scenario):
    """Return `is_ok` and `is_warning` of each finding of `fedmatch check` about an edit."""
    findings = diagnosis.diagnose_node(get_layout(scenario).directory, (), 0)
    with patch.object(diagnosis, "_check_server", return_value="reached"):
        findings = await scenario.consortium.start_steward(SITE, list, findings)
    return [(finding.is_ok, finding.is_warning) for finding in findings if finding.subject == "policy edit"]


async def require_waiting_site(scenario):
    overviews = await scenario.call_client("get_overviews")
    sites = [site for overview in overviews for site in overview.sites if site.name == SITE and site.is_connected]
    assert len(sites) == len(SERVERS)
    require(all(site.catch_up_reason for site in sites), "the site serves without its restriction")


def test_check_reports_an_edit_that_the_servers_or_the_site_lack():
    async def execute_schedule(scenario):
        await edit_policy(scenario, "researcher")
        assert await check_policy_edit(scenario) == []
        snapshots = await scenario.take_snapshots(SITE)
        scenario.kill_nodes(SITE)
        await edit_policy(scenario)
        assert await check_policy_edit(scenario) == [(True, True)]
        await scenario.restart_nodes(SITE)
        assert await check_policy_edit(scenario) == []
        with scenario.separate_nodes([SITE], SERVERS[1:]):
            await edit_policy(scenario, "other")
            assert await check_policy_edit(scenario) == [(True, True)]
        await scenario.restart_nodes(SITE, snapshots=snapshots)
        assert await check_policy_edit(scenario) == [(False, False)]

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_stopped", [False, pytest.param(True, marks=NO_COPY)])
def test_site_notices_the_loss_of_a_policy_edit(is_stopped):
    async def execute_schedule(scenario):
        await edit_policy(scenario, "researcher")
        snapshots = await scenario.take_snapshots(SITE)
        if is_stopped:
            scenario.kill_nodes(SITE)
        await edit_policy(scenario)
        await scenario.restart_nodes(SITE, snapshots=snapshots)
        await require_waiting_site(scenario)

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("reverted_count", [2, pytest.param(3, marks=NO_COPY)])
def test_withdrawal_survives_snapshots_of_the_site_and_its_servers(reverted_count):
    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots(SITE, *SERVERS[:reverted_count])
        await confirm_withdrawal(scenario)
        await scenario.restart_nodes(*snapshots, snapshots=snapshots)
        await require_waiting_site(scenario)

    simulate_scenario(execute_schedule)


async def lose_policy_edit(scenario, is_deletion=False):
    """Return the catalogs that the site publishes once it has reverted to the snapshot."""

    def observe_message(sender, message):
        if sender == SITE and isinstance(message, Catalog):
            catalogs.append(message)

    await edit_policy(scenario, "researcher")
    snapshots, catalogs = await scenario.take_snapshots(SITE), []
    if is_deletion:
        get_layout(scenario).policy_path.unlink()
        await asyncio.sleep(STEP_SECONDS)
    else:
        await edit_policy(scenario, "researcher", "other")
    scenario.consortium.network.on_message = observe_message
    await scenario.restart_nodes(SITE, snapshots=snapshots)
    return catalogs


@pytest.mark.parametrize("is_deletion", [False, True])
def test_site_with_an_outdated_policy_never_lists_a_researcher(is_deletion):
    async def execute_schedule(scenario):
        catalogs = await lose_policy_edit(scenario, is_deletion)
        assert {catalog.is_listed("researcher") for catalog in catalogs} == {False}

    simulate_scenario(execute_schedule)


def test_outdated_policy_refuses_no_run():
    async def execute_schedule(scenario):
        def check_request(checks, record, check_request=RunChecks.check_request):
            if checks.site == SITE:
                raise RejectionError("refused", "the policy does not list the partner")
            return check_request(checks, record)

        await lose_policy_edit(scenario)
        with patch.object(RunChecks, "check_request", check_request):
            run_id = await scenario.submit_runs()
        await edit_policy(scenario, "researcher", "other")
        assert (await scenario.call_client("wait_for_run", run_id, timeout_seconds=60)).state == "succeeded"

    simulate_scenario(execute_schedule)


def test_failed_write_of_the_policy_key_does_not_block_a_later_edit():
    async def execute_schedule(scenario):
        with patch.object(restrictions, "write_file", side_effect=OSError(errno.ENOSPC, "No space left on device")):
            await edit_policy(scenario, "researcher", "other")
        await asyncio.sleep(STEP_SECONDS)
        scenario.kill_nodes(SITE)
        await edit_policy(scenario, "other")
        await scenario.restart_nodes(SITE)
        await assert_runs_succeed(scenario, 1)

    simulate_scenario(execute_schedule, 1)


@pytest.mark.parametrize("is_server_lost", [False, True])
@pytest.mark.parametrize("server_count", [2, 3])
def test_remaining_servers_are_complete_for_a_site_that_was_absent_during_a_removal(server_count, is_server_lost):
    async def execute_schedule(scenario):
        scenario.kill_nodes(SITE, *["server-1"] * is_server_lost)
        mark_as_restored(scenario)
        await scenario.change_servers([], ["server-1"])
        await scenario.restart_nodes(SITE)
        await assert_runs_succeed(scenario, 1)

    simulate_scenario(execute_schedule, server_count)


@pytest.mark.parametrize("obstacle", [None, "lost withdrawal", "restarted server", "restarted partner", "stopped site"])
def test_restored_site_exports_with_a_server_down_only_if_quorums_confirm_the_run(obstacle):
    async def execute_schedule(scenario):
        run_id, layout = await scenario.submit_runs(), get_layout(scenario)
        scenario.kill_nodes(SITE, "server-3")
        if obstacle == "lost withdrawal":
            await confirm_withdrawal(scenario)
        mark_as_restored(scenario)
        restarted_nodes = {"restarted server": ["server-2"], "restarted partner": ["protein-1"]}.get(obstacle, [])
        await scenario.restart_nodes(SITE, *restarted_nodes)
        if obstacle == "stopped site":
            scenario.kill_nodes(SITE)
        assert is_restored(layout)
        with pytest.raises(UnavailableError, match="was restored") if obstacle else nullcontext():
            await scenario.consortium.start_steward(SITE, check_result_is_current, layout, run_id)

    simulate_scenario(execute_schedule)


def test_removal_is_confirmed_only_once_the_site_serves_and_the_status_shows_it():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        arguments = execute_run_removal, [run_id], get_layout(scenario).directory
        scenario.kill_nodes(SITE)
        with pytest.raises(
            UnavailableError, match="start `fedmatch site serve`, or repeat this command with --publish"
        ):
            await consortium.start_steward(SITE, *arguments)
        consortium.start_node(SITE)
        await consortium.start_steward(SITE, *arguments)
        assert (
            await scenario.call_client("get_status", run_id)
        ).notice == "the steward of site rna-1 has removed the run"

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_published_by_command", [False, True])
def test_confirmed_removal_is_repeated_after_a_snapshot_of_all_the_runs_holders_but_two_servers(
    is_published_by_command,
):
    async def execute_schedule(scenario):
        run_id, layout = await scenario.submit_runs(), get_layout(scenario)
        snapshots = await scenario.take_snapshots(SITE, "protein-1", *SERVERS)
        scenario.kill_nodes(*[SITE] * is_published_by_command)
        await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory, True)
        await scenario.keep_running()
        for server in SERVERS[1:]:  # Their node directories keep the restriction, and no record keeps a notice.
            scenario.consortium.replace_disk(server)
            scenario.consortium.start_node(server)
        await scenario.restart_nodes(SITE, "protein-1", "server-1", snapshots=snapshots)
        assert layout.is_run_removed(run_id)

    simulate_scenario(execute_schedule)


def test_removal_is_not_confirmed_while_the_serving_site_does_not_reach_its_servers():
    async def execute_schedule(scenario):
        run_id, layout = await scenario.submit_runs(), get_layout(scenario)
        with (
            scenario.separate_nodes([SITE], SERVERS[1:]),
            pytest.raises(UnavailableError, match="when the servers answer"),
        ):
            await scenario.consortium.start_steward(SITE, execute_run_removal, [run_id], layout.directory, True)

    simulate_scenario(execute_schedule)


def test_run_that_its_researcher_has_removed_needs_no_restriction():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        await scenario.send_request(scenario.checker.remove_run, run_id)
        await asyncio.sleep(STEP_SECONDS)
        await consortium.start_steward(SITE, execute_run_removal, [run_id], get_layout(scenario).directory)
        assert not list(consortium.directory.glob(f"nodes/server-1/restrictions/{SITE}/*{run_id}*"))

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("absent_count", [0, 1, 2, 3])
def test_result_is_read_without_most_servers_only_offline(absent_count):
    async def execute_schedule(scenario):
        arguments = get_layout(scenario), await scenario.submit_runs()
        scenario.kill_nodes(*SERVERS[:absent_count])
        with pytest.raises(UnavailableError, match="pass --offline") if absent_count > 1 else nullcontext():
            await scenario.consortium.start_steward(SITE, check_result_is_current, *arguments)
        await scenario.consortium.start_steward(SITE, partial(check_result_is_current, is_offline=True), *arguments)

    simulate_scenario(execute_schedule)


def test_restored_site_but_not_its_copy_accepts_commands_with_a_server_down():
    async def execute_schedule(scenario):
        consortium, run_id, layout = scenario.consortium, await scenario.submit_runs(), get_layout(scenario)
        scenario.kill_nodes(SITE, "server-3")
        mark_as_restored(scenario)
        copy = load_layout(consortium.take_snapshot(SITE))
        await scenario.restart_nodes(SITE)
        calls = (
            (check_result_is_current, run_id),
            (check_site_is_current,),
            (publish_removals, [run_id]),
        )
        for function, *arguments in calls:
            with pytest.raises(UnavailableError):
                await consortium.start_steward(SITE, function, copy, *arguments)
            await consortium.start_steward(SITE, function, layout, *arguments)

    simulate_scenario(execute_schedule)


def test_site_returns_the_key_of_its_lost_edit_to_a_rebuilt_server():
    async def execute_schedule(scenario):
        await lose_policy_edit(scenario)
        for server in SERVERS:
            scenario.kill_nodes(server)
            scenario.consortium.rebuild_server(server)
            await scenario.restart_nodes(server)
        await scenario.restart_nodes(SITE)
        await require_waiting_site(scenario)

    simulate_scenario(execute_schedule)
