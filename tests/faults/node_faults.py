"""The kinds of fault that have one target. Each function returns when its fault has ended."""

import random
import time
from contextlib import contextmanager
from dataclasses import dataclass

from fedmatch.storage.files import write_file
from tests.faults import disks
from tests.faults.cluster import CLIENT_NAME, RecordedCluster, RecordedNode
from tests.faults.collector import collect_audit_log
from tests.faults.losses import record_losses
from tests.faults.record import RecordWriter
from tests.faults.steward import Steward

_LONG_OUTAGE_PROBABILITY = 0.2
_LONG_STALL_PROBABILITY = 0.7


@dataclass
class Fault:
    kind: str
    node: RecordedNode
    generator: random.Random
    cluster: RecordedCluster
    steward: Steward
    writer: RecordWriter
    deadline_seconds: float
    is_isolated: bool = False
    """Whether no other fault overlaps it."""
    is_part: bool = False
    """Whether it belongs to a scenario, which counts as one fault."""

    def draw_outage_seconds(self):
        is_long = self.generator.random() < _LONG_OUTAGE_PROBABILITY
        return self.deadline_seconds + self.generator.uniform(4, 6) if is_long else self.generator.uniform(0.2, 4)

    def draw_stall_seconds(self):
        """A stall must usually outlast the round deadline, or it would prove nothing."""
        is_long = self.generator.random() < _LONG_STALL_PROBABILITY or self.is_isolated
        return self.deadline_seconds + self.generator.uniform(7, 9) if is_long else self.generator.uniform(0.2, 4)

    @contextmanager
    def record_period(self, **fields):
        start_time = time.time()
        yield
        fields |= {"kind": self.kind, "target": self.node.name, "role": self.node.role, "is_part": self.is_part}
        self.writer.write_event("fault", **fields, start_time=start_time, end_time=time.time())

    @contextmanager
    def keep_node_down(self):
        """Kill the node, let the block change its disks, and start it after an outage."""
        with self.record_period():
            end_time = time.time() + self.draw_outage_seconds()
            self.node.kill_process(includes_children=self.kind != "kill")  # A worker must not outlive its disk.
            with self.steward.disk_locks[self.node.name], record_losses(self):
                yield
            time.sleep(max(end_time - time.time(), 0))
        self.node.start_process()


def kill_node(fault):
    with fault.keep_node_down():
        pass


def stop_node(fault):
    with fault.record_period():
        fault.node.stop_process()
        time.sleep(fault.draw_outage_seconds())
    fault.node.continue_process()


def suspend_machine(fault):
    """The server resumes before its links to the sites do, so it does not see at once that they have closed."""
    links = [(site.name, fault.node.name) for site in fault.cluster.list_nodes("site")]
    with fault.record_period(), fault.cluster.network.block_directions(links + [link[::-1] for link in links]):
        fault.node.stop_process()
        time.sleep(fault.draw_outage_seconds())
        fault.node.continue_process()
        time.sleep(2)


def partition_node(fault):
    nodes, node = fault.cluster.nodes, fault.node
    peers = [name for name, peer in nodes.items() if (peer.role == "server") != (node.role == "server")]
    if fault.kind == "partition-one-link":
        peers = [fault.generator.choice([name for name in peers if nodes[name].role != "shard"])]
    elif node.role == "server" and fault.generator.random() < 0.5:
        peers.append(CLIENT_NAME)
    outbound, inbound = [(node.name, peer) for peer in peers], [(peer, node.name) for peer in peers]
    directions = {"partition-outbound": outbound, "partition-inbound": inbound}.get(fault.kind, outbound + inbound)
    with fault.cluster.network.block_directions(directions), fault.record_period():
        time.sleep(fault.draw_outage_seconds())


def fill_disk(fault):
    with fault.node.limit_file_size(fault.generator.choice([0, 4096])), fault.record_period():
        time.sleep(fault.draw_outage_seconds())


def stall_process(fault):
    """Switch on a fault of `process_faults.py`."""
    node, contents = fault.node, ["sleep", "spin"]
    if fault.kind == "frozen-volume":
        contents = [node.data_directory] + [disks.get_mirror_directory(node)] * (node.role == "site")
    with fault.record_period():
        write_file(node.directory / fault.kind, str(fault.generator.choice(contents)).encode())
        time.sleep(fault.draw_stall_seconds())
    (node.directory / fault.kind).unlink()


def damage_files(fault):
    with fault.keep_node_down():
        damage_file = disks.corrupt_file if fault.kind == "corrupt-files" else disks.truncate_file
        disks.damage_stopped_node(fault.node, damage_file, fault.generator)


def damage_run_files_while_serving(fault):
    with fault.record_period(), record_losses(fault):
        damage_file = fault.generator.choice([disks.corrupt_file, disks.truncate_file])
        disks.damage_run_files(fault.node, damage_file, fault.generator)


def damage_datasets_while_serving(fault):
    with fault.record_period():
        with record_losses(fault):
            disks.damage_datasets(fault.node, fault.generator)
        time.sleep(fault.draw_outage_seconds())  # Another fault would often restart the site before it has noticed.


def replace_disks(fault):
    includes_mirror, from_backup = "mirror" in fault.kind, fault.kind.startswith("old-disk")
    if from_backup and fault.generator.random() < 0.5:
        with fault.steward.disk_locks[fault.node.name]:
            disks.back_up_disks(fault.node)  # A disk that is a few rounds old, instead of many runs.
        time.sleep(fault.generator.uniform(0.5, 2))
    with fault.keep_node_down():
        if includes_mirror:
            collect_audit_log(fault.node.directory, fault.writer)
        disks.replace_disks(fault.node, includes_mirror=includes_mirror, from_backup=from_backup)
        if fault.kind.endswith("snapshot"):
            disks.renew_ctime_markers(fault.node)
        elif fault.kind.endswith("rebuilt"):
            disks.delete_server_state(fault.node)


def remove_unfinished_run(fault):
    with fault.record_period():
        if run_ids := [status.run_id for status in fault.steward.list_runs(fault.node) if status.state == "running"]:
            fault.steward.remove_runs(fault.node, [max(run_ids)])


def _select_succeeded_runs(fault, count):
    run_ids = [status.run_id for status in fault.steward.list_runs(fault.node) if status.state == "succeeded"]
    return fault.generator.sample(run_ids, min(count, len(run_ids)))


def kill_run_removal(fault):
    with fault.record_period():
        if run_ids := _select_succeeded_runs(fault, 2):
            fault.steward.remove_runs(fault.node, run_ids, kill_operation=fault.generator.randint(1, 30))


def kill_dataset_removal(fault):
    with fault.record_period():
        fault.steward.prepare_and_remove_dataset(fault.node, kill_operation=fault.generator.randint(1, 40))


def kill_export(fault):
    with fault.record_period():
        for run_id in _select_succeeded_runs(fault, 1):
            fault.steward.export_run(fault.node, run_id, kill_operation=fault.generator.randint(1, 8))


_ALL_ROLES = ("site", "server", "shard")
_PARTITIONS = ("partition", "partition-outbound", "partition-inbound", "partition-one-link")
NODE_FAULTS = {
    "kill": (kill_node, _ALL_ROLES),
    "stop": (stop_node, _ALL_ROLES),
    **dict.fromkeys(_PARTITIONS, (partition_node, _ALL_ROLES)),
    "full-disk": (fill_disk, _ALL_ROLES),
    **dict.fromkeys(("corrupt-files", "truncated-files"), (damage_files, ("site", "server"))),
    **dict.fromkeys(("old-disk", "empty-disk"), (replace_disks, ("site", "server"))),
    **dict.fromkeys(("old-disk-and-mirror", "empty-disk-and-mirror"), (replace_disks, ("site",))),
    **dict.fromkeys(("old-disk-snapshot", "empty-disk-rebuilt"), (replace_disks, ("server",))),
    "old-disk-and-mirror-snapshot": (replace_disks, ("site",)),
    "stop-with-partition": (suspend_machine, ("server",)),
    "corrupt-files-while-serving": (damage_run_files_while_serving, ("site",)),
    "corrupt-dataset-while-serving": (damage_datasets_while_serving, ("site",)),
    "frozen-volume": (stall_process, ("site", "server")),
    **dict.fromkeys(("hung-solver", "out-of-memory"), (stall_process, ("shard",))),
    "removal-of-unfinished-run": (remove_unfinished_run, ("site",)),
    "killed-run-removal": (kill_run_removal, ("site",)),
    "killed-dataset-removal": (kill_dataset_removal, ("site",)),
    "killed-export": (kill_export, ("site",)),
}
"""The function of each kind, and the roles that it applies to."""
