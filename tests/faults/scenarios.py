"""Faults that take several nodes in a fixed order."""

import time
from collections.abc import Callable
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from typing import NamedTuple

from tests.faults import disks
from tests.faults.collector import collect_audit_log
from tests.faults.file_datasets import FileDataset
from tests.faults.losses import record_losses
from tests.faults.node_faults import Fault, replace_disks
from tests.faults.researcher import Job, Researcher
from tests.faults.storage_faults import lose_disks_in_turn, restore_backup
from tests.system.commands import wait_until

_REMOVED_RUN_COUNT = 6
_IMPORT_TIMEOUT_SECONDS = 600.0
_ISOLATION_SECONDS = 12.0
"""How long the restarted sites reach only the server that missed a request."""


@dataclass
class Scenario:
    """A `Fault` for each of the scenario's nodes, and a job of its two sites."""

    protein: Fault
    rna: Fault
    servers: list[Fault]
    job: Job
    researcher: Researcher
    dataset: FileDataset | None

    @property
    def sites(self):
        return self.protein, self.rna

    @contextmanager
    def record_parts(self, kind, faults):
        """Record a fault of `kind` for each of `faults`, whose disks no other command may use meanwhile."""
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(replace(fault, kind=kind, is_part=True).record_period())
                stack.enter_context(fault.steward.disk_locks[fault.node.name])
            yield

    def edit_source(self, event, edit):
        fields = {"site": self.dataset.site, "dataset": self.dataset.name, "start_time": time.time()}
        edit(self.dataset)
        site = getattr(self, self.dataset.side)

        def import_edit():
            """A restored site refuses until its steward has confirmed its withdrawals."""
            site.steward.confirm_withdrawals_of_idle_sites()
            return site.steward.take_over_edit(site.node, self.dataset)

        wait_until(import_edit, _IMPORT_TIMEOUT_SECONDS)
        self.protein.writer.write_event(event, **fields)

    def block_servers(self, sites, reachable_server=None):
        cluster = self.protein.cluster
        servers = [node.name for node in cluster.list_nodes("server") if node is not reachable_server]
        links = [(site.node.name, server) for site in sites for server in servers]
        return cluster.network.block_directions(links + [link[::-1] for link in links])

    @contextmanager
    def restart_in_isolation(self):
        """Start the server and both sites, which reach no other server for `_ISOLATION_SECONDS` after the block."""
        (server,) = self.servers
        with self.block_servers(self.sites, server.node):
            for fault in (server, *self.sites):
                fault.node.start_process()
            yield
            time.sleep(_ISOLATION_SECONDS)


def kill_nodes(faults):
    for fault in faults:
        fault.node.kill_process(includes_children=True)


def restore_backups_after_cancellation(scenario):
    """Cancel a run while one server is down, restore both sites from earlier backups, and start that server first."""
    (server,), researcher = scenario.servers, scenario.researcher
    with server.record_period(), scenario.record_parts("old-disk-and-mirror", scenario.sites):
        with scenario.block_servers([scenario.rna]):  # The run must not end before its cancellation.
            run_id = researcher.submit_job(scenario.job)
            time.sleep(1.0)
            for site in scenario.sites:
                disks.back_up_disks(site.node)
            server.node.kill_process()
            if run_id:  # This stops the run, but its confirmation needs the second site.
                researcher.send_command("cancel", run_id, is_repeated=False)
        if run_id:
            researcher.send_command("cancel", run_id)
            researcher.wait_for_end(run_id)
        for site in scenario.sites:
            site.node.kill_process(includes_children=True)
            collect_audit_log(site.node.directory, site.writer)
            with record_losses(site):
                disks.replace_disks(site.node, includes_mirror=True, from_backup=True)
        with scenario.restart_in_isolation():
            pass


def cancel_without_sites(scenario):
    """Cancel a run while both sites and one server are down. These three then reach only each other."""
    (server,), researcher = scenario.servers, scenario.researcher
    with server.record_period(), scenario.record_parts("restart", scenario.sites):
        with scenario.block_servers([scenario.rna]):
            run_id = researcher.submit_job(scenario.job)
            time.sleep(1.0)
            kill_nodes([*scenario.sites, server])
        if run_id:
            researcher.send_command("cancel", run_id)
        with scenario.restart_in_isolation():
            pass


def lose_disks_after_removals(scenario):
    """One site removes several runs with its partner, which then loses its data and its mirror."""
    remover, loser = scenario.protein.generator.sample(scenario.sites, 2)
    with remover.record_period():
        statuses = remover.steward.list_runs(remover.node)
        statuses = [status for status in statuses if (status.protein_site, status.rna_site) == scenario.job[:2]]
        # Sites replay in the order of the run ids, so the lowest ones are the most likely to block the others.
        if run_ids := sorted(status.run_id for status in statuses if status.state == "succeeded"):
            remover.steward.remove_runs(remover.node, run_ids[:_REMOVED_RUN_COUNT])
    replace_disks(replace(loser, kind="empty-disk-and-mirror", is_part=True))


def lose_all_ledgers(scenario):
    """Right after a submit, both sites and every server lose their data directories. The servers start first."""
    faults = [*scenario.servers, *scenario.sites]
    with scenario.protein.record_period(), scenario.record_parts("empty-disk", faults):
        scenario.researcher.submit_job(scenario.job)
        kill_nodes(faults)
        for fault in faults:
            with record_losses(fault):
                disks.replace_disks(fault.node, includes_mirror=False, from_backup=False)
        for server in scenario.servers:
            server.node.start_process()
        time.sleep(scenario.protein.deadline_seconds)
    for site in scenario.sites:
        site.node.start_process()


def lose_both_disks_after_filter_edit(scenario):
    """The filter's cells can no longer be read from the annotations, so the replay needs their third copy."""
    scenario.edit_source("filter-edit", FileDataset.add_cells_to_filter)
    replace_disks(replace(getattr(scenario, scenario.dataset.side), kind="empty-disk-and-mirror"))


def lose_disks_in_turn_after_filter_edit(scenario):
    """One copy of the filter's cells always exists, so another run must be refused."""
    site, researcher = getattr(scenario, scenario.dataset.side), scenario.researcher
    # An earlier fault may have destroyed both copies. This run stores them again.
    status = researcher.complete_job(scenario.job)
    is_stored = status is not None and status.state == "succeeded"
    if is_stored:
        scenario.edit_source("filter-edit", FileDataset.add_cells_to_filter)
    lose_disks_in_turn(site)
    if is_stored:
        researcher.complete_job(scenario.job)


def restore_receiver_after_label_correction(scenario):
    receiver, dataset = replace(scenario.protein, kind="restored-disk-and-mirror"), scenario.dataset
    backup_path = receiver.steward.back_up_node(receiver.node)
    scenario.edit_source("label-correction", FileDataset.correct_labels)
    scenario.researcher.request_release("labels", dataset.reference_run_id)
    with receiver.keep_node_down():
        restore_backup(receiver, backup_path)


def request_withdrawn_data(scenario, plan):
    if plan:
        scenario.researcher.submit_plan(plan)
    if scenario.dataset.side == "rna":
        scenario.researcher.request_release("genes", scenario.dataset.reference_run_id)


def withdraw_donor_during_run(scenario):
    """In half of the cases, the first `site withdraw` is killed. In the end, an unconfirmed one is repeated."""
    site, researcher = getattr(scenario, scenario.dataset.side), scenario.researcher
    later_plan, run_id = researcher.plan_job(scenario.job), researcher.submit_job(scenario.job)
    if run_id:
        researcher.retry_call(lambda: researcher.client.get_status(run_id).rounds or None)
    with site.record_period():
        kill_operation = site.generator.choice([0, site.generator.randint(1, 60)])
        is_confirmed = site.steward.withdraw_donor(site.node, scenario.dataset, kill_operation)
    request_withdrawn_data(scenario, later_plan)
    site.steward.export_run(site.node, scenario.dataset.reference_run_id)
    if not is_confirmed:
        researcher.retry_call(lambda: site.steward.withdraw_donor(site.node, scenario.dataset) or None)


def restore_backup_after_withdrawal(scenario):
    """Withdraw while the partner and a server are down. Restored without its mirror, the site reaches only these."""
    (server,), site = scenario.servers, getattr(scenario, scenario.dataset.side)
    (partner,) = (fault for fault in scenario.sites if fault is not site)
    plan, backup_path = scenario.researcher.plan_job(scenario.job), site.steward.back_up_node(site.node)
    site = replace(site, kind="restored-disk-and-mirror")
    with server.record_period(), scenario.record_parts(site.kind, [site]), scenario.record_parts("restart", [partner]):
        kill_nodes([server, partner])
        site.steward.withdraw_donor(site.node, scenario.dataset)
        kill_nodes([site])
        with record_losses(site):
            restore_backup(site, backup_path)
        with scenario.restart_in_isolation():
            request_withdrawn_data(scenario, plan)


class ScenarioKind(NamedTuple):
    inject: Callable[[Scenario], None]
    server_count: int | None = 0
    """None for all servers."""
    dataset_sides: tuple[str, ...] = ()
    """If any, the scenario has its own `FileDataset` on one of these sides."""
    has_filter: bool = False
    has_labels: bool = False
    timeout_seconds: float = 60.0
    """The timeout for all requests of its researcher."""


BOTH_SIDES = ("rna", "protein")
SCENARIOS = {
    "old-backups-after-cancellation": ScenarioKind(restore_backups_after_cancellation, 1, timeout_seconds=25.0),
    "cancellation-without-sites": ScenarioKind(cancel_without_sites, 1, timeout_seconds=25.0),
    "lost-disks-after-removals": ScenarioKind(lose_disks_after_removals),
    "lost-ledgers": ScenarioKind(lose_all_ledgers, None),
    "lost-disks-after-filter-edit": ScenarioKind(lose_both_disks_after_filter_edit, 0, BOTH_SIDES, has_filter=True),
    "empty-mirror-after-filter-edit": ScenarioKind(
        lose_disks_in_turn_after_filter_edit, 0, BOTH_SIDES, has_filter=True
    ),
    "restore-after-label-correction": ScenarioKind(
        restore_receiver_after_label_correction, 0, ("rna",), has_labels=True
    ),
    "withdrawal-during-run": ScenarioKind(withdraw_donor_during_run, 0, BOTH_SIDES),
    "restore-after-withdrawal": ScenarioKind(restore_backup_after_withdrawal, 1, BOTH_SIDES),
}
