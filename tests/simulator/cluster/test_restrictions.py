"""Policy edits and withdrawals that few nodes hold."""

import asyncio
import errno
from contextlib import nullcontext
from unittest.mock import patch

import pytest

from fedmatch.deploy import diagnosis
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import UnavailableError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Catalog
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.daemon import restrictions
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.governance import confirmation
from fedmatch.site.governance.policy import Policy, write_policy
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.restores import is_restored
from fedmatch.storage.continuity import invalidate_stamp
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS, assert_runs_succeed
from tests.simulator.method import ViolationError, require

SITE = "rna-1"
NO_COPY = pytest.mark.xfail(strict=True, raises=ViolationError, reason="no disk and no process has a trace of it")


def get_layout(scenario):
    return load_layout(get_node_directory(scenario.consortium.directory, SITE))


def mark_as_restored(scenario):
    directory = get_layout(scenario).directory
    for path in (directory, *(stamp.parent for stamp in directory.rglob(".caught-up"))):
        invalidate_stamp(path)  # As `fedmatch restore` leaves it.


async def edit_policy(scenario, *researchers):
    write_policy(get_layout(scenario).policy_path, Policy(researchers=researchers))
    await asyncio.sleep(STEP_SECONDS)


async def confirm_withdrawal(scenario):
    with patch.object(confirmation, "read_withdrawal_keys", lambda _: frozenset({WithdrawalKey("a" * 64, "b" * 64)})):
        assert await scenario.consortium.start_steward(SITE, confirmation.publish_withdrawals, get_layout(scenario))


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
        def check_request(host, record):
            if host.site == SITE:
                raise RejectionError("refused", "the policy does not list the partner")

        await lose_policy_edit(scenario)
        with patch.object(SiteHost, "_check_request", check_request):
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
def test_remaining_servers_vouch_for_a_site_that_was_absent_during_a_removal(server_count, is_server_lost):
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
            await scenario.consortium.start_steward(SITE, check_site_is_current, layout, run_id)

    simulate_scenario(execute_schedule)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="only the serving site signs a notice")
def test_status_shows_the_confirmed_removal_of_a_stopped_site():
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_runs()
        scenario.kill_nodes(SITE)
        consortium.remove_run_at_site(SITE, run_id)
        await consortium.start_steward(SITE, confirmation.publish_removals, get_layout(scenario), [run_id])
        require((await scenario.call_client("get_status", run_id)).notice, "the status lacks the removal")

    simulate_scenario(execute_schedule)


def test_restored_site_but_not_its_copy_accepts_commands_with_a_server_down():
    async def execute_schedule(scenario):
        consortium, run_id, layout = scenario.consortium, await scenario.submit_runs(), get_layout(scenario)
        scenario.kill_nodes(SITE, "server-3")
        mark_as_restored(scenario)
        copy = load_layout(consortium.take_snapshot(SITE))
        await scenario.restart_nodes(SITE)
        calls = (
            (check_site_is_current, run_id),
            (check_site_is_current, None),
            (confirmation.publish_removals, [run_id]),
        )
        for function, argument in calls:
            with pytest.raises(UnavailableError):
                await consortium.start_steward(SITE, function, copy, argument)
            await consortium.start_steward(SITE, function, layout, argument)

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
