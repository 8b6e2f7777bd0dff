"""Faults that take several nodes in a fixed order. Each gets a `Fault` for both sites of a job and for one server."""

import time
from contextlib import ExitStack
from dataclasses import replace

from tests.faults import disks
from tests.faults.collector import collect_audit_log
from tests.faults.node_faults import replace_disks

_REMOVED_RUN_COUNT = 6
_ISOLATION_SECONDS = 12.0
"""How long the restored sites reach only the server that missed the cancellation."""


def _list_links(site, servers):
    return [link for server in servers for link in ((site.name, server.name), (server.name, site.name))]


def restore_backups_after_cancellation(protein, rna, server, job, researcher):
    """Cancel a run while one server is down, restore both sites from earlier backups, and start that server first."""
    network, servers, sites = server.cluster.network, server.cluster.list_nodes("server"), (protein, rna)
    with ExitStack() as stack:
        stack.enter_context(server.record_period(sites=job[:2]))
        for site in sites:
            stack.enter_context(replace(site, kind="old-disk-and-mirror", is_part=True).record_period())
            stack.enter_context(site.steward.disk_locks[site.node.name])
        with network.block_directions(_list_links(rna.node, servers)):  # The run must not end before its cancellation.
            run_id = researcher.submit_job(job)
            time.sleep(1.0)
            for site in sites:
                disks.back_up_disks(site.node)
            server.node.kill_process()
            if run_id:
                researcher.send_command("cancel", run_id)
        if run_id:
            researcher.wait_for_end(run_id)
        for site in sites:
            site.node.kill_process(includes_children=True)
            collect_audit_log(site.node.directory, site.writer)
            disks.replace_disks(site.node, includes_mirror=True, from_backup=True)
        other_servers = [node for node in servers if node is not server.node]
        with network.block_directions([link for site in sites for link in _list_links(site.node, other_servers)]):
            for fault in (server, *sites):
                fault.node.start_process()
            time.sleep(_ISOLATION_SECONDS)


def lose_disks_after_removals(protein, rna, _server, job, _researcher):
    """One site removes several runs with its partner, which then loses its data and its mirror."""
    remover, loser = protein.generator.sample([protein, rna], 2)
    with remover.record_period():
        statuses = [s for s in remover.steward.list_runs(remover.node) if (s.protein_site, s.rna_site) == job[:2]]
        # Sites replay in the order of the run ids, so the lowest ones are the most likely to block the others.
        if run_ids := sorted(status.run_id for status in statuses if status.state == "succeeded"):
            remover.steward.remove_runs(remover.node, run_ids[:_REMOVED_RUN_COUNT])
    replace_disks(replace(loser, kind="empty-disk-and-mirror", is_part=True))


SCENARIOS = {
    "old-backups-after-cancellation": restore_backups_after_cancellation,
    "lost-disks-after-removals": lose_disks_after_removals,
}
