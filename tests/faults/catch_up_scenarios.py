"""Scenarios in which only nodes that have missed or lost a confirmed request can answer.

Each leaves as few as one copy of a request, so no other fault overlaps it.
"""

import time
from dataclasses import replace
from functools import partial

from fedmatch.protocol.api import MAX_LIST_COUNT
from tests.faults import disks
from tests.faults.collector import collect_audit_log
from tests.faults.losses import record_losses
from tests.faults.membership_faults import complete_change, create_add_option
from tests.faults.researcher import RETRY_SECONDS
from tests.faults.scenarios import BOTH_SIDES, ScenarioKind, kill_nodes, request_withdrawn_data

_QUERY_SECONDS = 10.0
_PLAN_COUNT = 12
_SITE_SNAPSHOT, _SERVER_SNAPSHOT, _REBUILD = "old-disk-and-mirror-snapshot", "old-disk-snapshot", "empty-disk-rebuilt"


def _wait_for_links(scenario):
    """Wait until the nodes that the previous scenario has started are connected."""

    def are_all_connected():
        overviews = scenario.researcher.client.get_overviews()
        link_count = sum(site.is_connected for overview in overviews for site in overview.sites)
        return link_count == len(cluster.list_nodes("server")) * len(cluster.list_nodes("site")) or None

    cluster = scenario.protein.cluster
    scenario.researcher.retry_call(are_all_connected)


def _complete_first_run(scenario):
    _wait_for_links(scenario)
    status = scenario.researcher.complete_job(scenario.job)
    return status and status.run_id


def _confirm_requests(scenario, first_run_id):
    """Remove the first run, complete a second and cancel a third. Return the ids of the last two."""
    researcher = scenario.researcher
    status = researcher.complete_job(scenario.job)
    if cancelled_run_id := researcher.submit_job(scenario.job):
        researcher.send_command("cancel", cancelled_run_id)
    if first_run_id:
        researcher.send_command("remove", first_run_id)
    return list(filter(None, (status and status.run_id, cancelled_run_id)))


def _query_runs(scenario, run_ids):
    researcher, deadline = scenario.researcher, time.monotonic() + _QUERY_SECONDS
    while time.monotonic() < deadline:
        researcher.replace_client()
        researcher.record_list(MAX_LIST_COUNT)
        for run_id in run_ids:
            researcher.call_client("status", run_id, partial(researcher.client.get_status, run_id))
        time.sleep(RETRY_SECONDS)


def _start_nodes(faults):
    for fault in faults:
        fault.node.start_process()


def _revert_nodes(site, servers, server_kind):
    collect_audit_log(site.node.directory, site.writer)
    with record_losses(site):
        disks.revert_to_snapshot(site.node)
    for server in servers:
        disks.revert_to_snapshot(server.node)
        if server_kind == _REBUILD:
            disks.replace_disks(server.node, includes_mirror=False, from_backup=False)
            disks.delete_server_state(server.node)


def revert_nodes_after_requests(server_kind, scenario):
    """One site and one or all servers lose the requests, and run while the other holders are down."""
    generator = scenario.protein.generator
    site, partner = generator.sample(scenario.sites, 2)
    servers = generator.sample(scenario.servers, generator.choice([1, len(scenario.servers)]))
    intact = [partner, *(server for server in scenario.servers if server not in servers)]
    first_run_id = _complete_first_run(scenario)
    with (
        replace(site, kind=_SITE_SNAPSHOT).record_period(),
        scenario.record_parts(server_kind, servers),
        scenario.record_parts("restart", [site, *intact]),
    ):
        unfinished_run_id = scenario.researcher.submit_job(scenario.job)
        for fault in (site, *servers):
            disks.take_snapshot(fault.node)
        run_ids = _confirm_requests(scenario, first_run_id)
        if unfinished_run_id and scenario.researcher.wait_for_end(unfinished_run_id):
            run_ids.append(unfinished_run_id)
        kill_nodes([*servers, site, *intact])
        _revert_nodes(site, servers, server_kind)
        _start_nodes([site, *servers])
        _query_runs(scenario, run_ids)
    _start_nodes(intact)


def revert_nodes_after_withdrawal(server_kind, scenario):
    """The site, with its node directory, and a server lose a withdrawal. The site then reaches only that server."""
    (server,), site = scenario.servers, getattr(scenario, scenario.dataset.side)
    (partner,) = (fault for fault in scenario.sites if fault is not site)
    _wait_for_links(scenario)
    plan = scenario.researcher.plan_job(scenario.job)
    with (
        replace(site, kind=_SITE_SNAPSHOT).record_period(),
        scenario.record_parts(server_kind, [server]),
        scenario.record_parts("restart", scenario.sites),
    ):
        for fault in (site, server):
            disks.take_snapshot(fault.node)
        kill_nodes([partner])
        site.steward.withdraw_donor(site.node, scenario.dataset)
        kill_nodes([site, server])
        _revert_nodes(site, [server], server_kind)
        with scenario.restart_in_isolation():
            request_withdrawn_data(scenario, plan)


def suspend_server_during_requests(scenario):
    """The server resumes when the others are down, and before it can notice that the sites have closed their links."""
    server, *others = scenario.protein.generator.sample(scenario.servers, len(scenario.servers))
    links = [(site.name, server.node.name) for site in server.cluster.list_nodes("site")]
    first_run_id = _complete_first_run(scenario)
    with server.record_period(), server.cluster.network.block_directions(links + [link[::-1] for link in links]):
        server.node.stop_process()
        run_ids = _confirm_requests(scenario, first_run_id)
        with scenario.record_parts("restart", others):
            kill_nodes(others)
            server.node.continue_process()
            _query_runs(scenario, run_ids)
    _start_nodes(others)


def cut_link_during_withdrawal(scenario):
    """One server keeps the catalog from before the dataset's successor, while the researcher plans runs."""
    (server,), site, researcher = scenario.servers, getattr(scenario, scenario.dataset.side), scenario.researcher
    link, read_digest = (site.node.name, server.node.name), partial(researcher.record_dataset_digests, scenario.job)
    _wait_for_links(scenario)
    first_digests = researcher.retry_call(read_digest)
    with (
        site.record_period(),
        scenario.record_parts("partition-one-link", [server]),
        site.cluster.network.block_directions([link, link[::-1]]),
    ):
        site.steward.withdraw_donor(site.node, scenario.dataset)
        researcher.retry_call(lambda: read_digest() != first_digests or None)
        for _ in range(_PLAN_COUNT):
            time.sleep(RETRY_SECONDS)
            researcher.retry_call(read_digest)


def replace_server_by_deployment(scenario):
    """Follow the steps of docs/deployment.md. A site restarts between the deployment and `change-servers`."""
    (server,), site = scenario.servers, scenario.protein.generator.choice(scenario.sites)
    cluster, steward = server.cluster, server.steward
    run_ids = _confirm_requests(scenario, _complete_first_run(scenario))
    with cluster.membership_lock, server.record_period():
        address = cluster.start_new_server(before_start=steward.deploy_nodes)
        with scenario.record_parts("restart", [site]):
            kill_nodes([site])
        _start_nodes([site])
        _query_runs(scenario, run_ids)
        complete_change(server, [create_add_option(address), f"--remove={server.node.name}"])
        cluster.delete_server(server.node)
        steward.revoke_node(server.node)
        steward.deploy_nodes(cluster.nodes.values())
    _query_runs(scenario, run_ids)


_TIMEOUT_SECONDS = 120.0
CATCH_UP_SCENARIOS = {
    **{
        f"{name}-after-requests": ScenarioKind(
            partial(revert_nodes_after_requests, kind), None, timeout_seconds=_TIMEOUT_SECONDS
        )
        for name, kind in (("snapshots", _SERVER_SNAPSHOT), ("rebuild", _REBUILD))
    },
    **{
        f"{name}-after-withdrawal": ScenarioKind(
            partial(revert_nodes_after_withdrawal, kind), 1, BOTH_SIDES, timeout_seconds=40.0
        )
        for name, kind in (("snapshots", _SERVER_SNAPSHOT), ("rebuild", _REBUILD))
    },
    "suspension-during-requests": ScenarioKind(suspend_server_during_requests, None, timeout_seconds=_TIMEOUT_SECONDS),
    "cut-link-during-withdrawal": ScenarioKind(cut_link_during_withdrawal, 1, BOTH_SIDES),
    "deployed-server": ScenarioKind(replace_server_by_deployment, 1, timeout_seconds=_TIMEOUT_SECONDS),
}
