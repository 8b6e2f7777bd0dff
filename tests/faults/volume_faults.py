"""The faults of nodes whose directories are on volumes."""

import time

from tests.faults.scenarios import BOTH_SIDES, ScenarioKind

_ALLOCATION_INTERVAL_SECONDS = 0.1


def cut_power(nodes):
    """Kill `nodes`, and discard the unflushed writes of their volumes."""
    for node in nodes:
        node.kill_process(includes_children=True)
    volumes = [volume for node in nodes for volume in node.volumes]
    for volume in volumes:
        volume.cut_power()
    for volume in reversed(volumes):
        volume.unmount()
    for volume in volumes:
        volume.mount()


def cut_node_power(fault):
    with fault.keep_node_down():
        cut_power([fault.node])


def cut_power_of_all_holders(scenario):
    """Both sites and every server lose power right after a run's success and a release's delivery."""
    faults, researcher = [*scenario.sites, *scenario.servers], scenario.researcher
    with scenario.protein.record_period(), scenario.record_parts("power-loss", faults):
        if status := researcher.complete_job(scenario.job):
            researcher.request_release("labels", status.run_id)
        cut_power([fault.node for fault in faults])
    for fault in faults:
        fault.node.start_process()


def cut_power_after_withdrawal(scenario):
    """The steward exports before any node is back, so only the site's own disks can have the withdrawal."""
    site, faults = getattr(scenario, scenario.dataset.side), [*scenario.sites, *scenario.servers]
    with site.record_period(), scenario.record_parts("power-loss", faults):
        site.steward.withdraw_donor(site.node, scenario.dataset)
        cut_power([fault.node for fault in faults])
        site.steward.export_run(site.node, scenario.dataset.reference_run_id)
    for fault in faults:
        fault.node.start_process()


def fill_volume(fault):
    """The node's volume or its mirror returns ENOSPC. Space that the node frees is taken too."""
    with fault.record_period(), fault.generator.choice(fault.node.volumes).allocate_free_space() as allocate_blocks:
        is_restarted = fault.kind == "restart-with-full-volume"
        deadline = time.monotonic() + (fault.draw_stall_seconds() if is_restarted else fault.draw_outage_seconds())
        if is_restarted:
            fault.node.kill_process(includes_children=True)
            allocate_blocks()
            fault.node.start_process()
        while time.monotonic() < deadline:
            allocate_blocks()
            time.sleep(_ALLOCATION_INTERVAL_SECONDS)


VOLUME_FAULTS = {
    "power-loss": (cut_node_power, ("site", "server")),
    **dict.fromkeys(("full-volume", "restart-with-full-volume"), (fill_volume, ("site", "server"))),
}
VOLUME_SCENARIOS = {
    "power-loss-of-all-holders": ScenarioKind(cut_power_of_all_holders, None, ("rna",), has_labels=True),
    "power-loss-after-withdrawal": ScenarioKind(cut_power_after_withdrawal, None, BOTH_SIDES),
}
