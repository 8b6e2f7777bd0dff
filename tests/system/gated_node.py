"""Runs a node of a `LocalCluster` with the gate of the fault check, and without the recorder."""

import sys
from pathlib import Path

from fedmatch.cli.main import main
from fedmatch.deploy.nodes import get_start_arguments
from tests.faults.gate import install_gate
from tests.system.commands import wait_until


def restart_with_gate(cluster, name):
    """Return the node's directory, for `hold_messages`."""
    process, repository = cluster.processes[name], Path(__file__).parents[2]
    directory, command = Path(process.node_directory), process.command
    cluster.find_process(name).kill()
    wait_until(lambda: cluster.find_process(name) is None)
    process.command = ["env", f"PYTHONPATH={repository}", sys.executable, "-m", __name__]
    process.command += get_start_arguments(process.role, directory)
    cluster.start_processes([name])
    process.command = command
    cluster.wait_until_ready()
    return directory


if __name__ == "__main__":
    install_gate()
    main()
