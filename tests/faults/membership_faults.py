"""Changes of the consortium's servers. One runs at a time, and the other faults overlap it."""

import time
from dataclasses import replace

from fedmatch.storage.files import write_file
from fedmatch.transport.config import load_node_config
from fedmatch.transport.membership import MEMBERSHIP_FILE, MembershipStore
from tests.faults.scenarios import ScenarioKind

_CHANGE_TIMEOUT_SECONDS = 300.0
_UNAVAILABLE_EXIT_CODE = 3


def complete_change(fault, options):
    """Repeat `change-servers` as its errors advise. In half of the cases, the first attempt is killed."""
    deadline = time.monotonic() + _CHANGE_TIMEOUT_SECONDS
    kill_operation = fault.generator.choice([0, fault.generator.randint(1, 12)])
    while True:
        code, output = fault.steward.change_servers(options, kill_operation)
        if code == 0:
            return
        if code < 0 and kill_operation:
            kill_operation = 0
        elif "cannot remove" in output:  # Only the distribution of the final membership remains.
            options = []
        elif code != _UNAVAILABLE_EXIT_CODE or time.monotonic() > deadline:
            raise RuntimeError(f"`change-servers {' '.join(options)}` exited with code {code}: {output}")


def create_add_option(address):
    return f"--add={address.name}={address.url}"


def add_server(fault):
    with fault.cluster.membership_lock:
        address = fault.cluster.start_new_server()
        with replace(fault, node=fault.cluster.nodes[address.name]).record_period():
            complete_change(fault, [create_add_option(address)])


def remove_server(fault):
    """The kind says whether a new server replaces the target, and whether the target is killed first."""
    with fault.cluster.membership_lock:
        options = [create_add_option(fault.cluster.start_new_server())] if "replaced" in fault.kind else []
        with fault.record_period():
            if "lost" in fault.kind:
                fault.node.kill_process()
            complete_change(fault, [*options, f"--remove={fault.node.name}"])
            fault.cluster.delete_server(fault.node)


def replace_server_without_sites(scenario):
    """Both sites are down, so the new holders of their runs and of a cancellation depend on the copy step."""
    (server,), researcher = scenario.servers, scenario.researcher
    with scenario.record_parts("restart", scenario.sites):
        with scenario.block_servers([scenario.rna]):
            run_id = researcher.submit_job(scenario.job)
            if run_id:
                researcher.send_command("cancel", run_id)
            for site in scenario.sites:
                site.node.kill_process(includes_children=True)
        remove_server(server)
    for site in scenario.sites:
        site.node.start_process()


def copy_membership_if_needed(fault):
    """The operator's documented step for a site whose servers have all been removed and stopped."""
    site = fault.node
    members = MembershipStore(site.directory, load_node_config(site.directory))
    if fault.cluster.nodes.keys().isdisjoint(members.addresses):
        fields = {"site": site.name, "version": members.membership.version, "servers": list(members.addresses)}
        fault.writer.write_event("membership-copy", **fields)
        with fault.record_period():
            site.kill_process(includes_children=True)
            write_file(site.directory / MEMBERSHIP_FILE, (fault.cluster.directory / MEMBERSHIP_FILE).read_bytes())
        site.start_process()


MEMBERSHIP_FAULTS = {
    "added-server": (add_server, ("server",)),
    **dict.fromkeys(("removed-server", "replaced-server", "replaced-lost-server"), (remove_server, ("server",))),
}
MEMBERSHIP_SCENARIOS = {
    "replaced-server-without-sites": ScenarioKind(replace_server_without_sites, 1, timeout_seconds=25.0)
}
