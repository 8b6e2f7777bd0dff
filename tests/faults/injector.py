"""Injects a seeded sequence of overlapping faults into a recorded cluster."""

import itertools
import random
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fedmatch.storage.ledger import LEDGER_FILE_NAME
from tests.faults.cluster import CLIENT_NAME
from tests.faults.collector import collect_audit_log
from tests.faults.recorder import MARKER_FILE_NAME

ROLES = ("site", "server", "shard")
KINDS = (
    "kill",
    "stop",
    "partition",
    "partition-outbound",
    "partition-inbound",
    "partition-one-link",
    "full-disk",
    "corrupt-files",
    "truncated-files",
    "old-disk",
    "empty-disk",
)
SITE_KINDS = ("corrupt-files-while-serving", "old-disk-and-mirror", "empty-disk-and-mirror")
ALL_FAULTS = (*itertools.product(KINDS, ROLES), *itertools.product(SITE_KINDS, ["site"]))
_MAX_CONCURRENT_FAULTS = 5
_LONG_OUTAGE_PROBABILITY = 0.2
_TARGET_TIMEOUT_SECONDS = 20.0
_ROUND_MESSAGE = re.compile(rb'"time":([0-9.]+),[^\n]*"type":"(?:Step|Solve|Scan)"')


def is_in_round(node):
    """Whether the record shows that the node has just handled a step of a round."""
    with node.record_path.open("rb") as record:
        record.seek(max(node.record_path.stat().st_size - 4096, 0))
        times = _ROUND_MESSAGE.findall(record.read())
    return bool(times) and time.time() - float(times[-1]) < 0.1


class Injector:
    def __init__(self, cluster, writer, deadline_seconds):
        self._cluster, self._writer, self._deadline_seconds = cluster, writer, deadline_seconds
        self._active_faults = {}
        for node in cluster.nodes.values():
            self._copy_disks(node)

    def inject_faults(self, faults, seed, interval_seconds):
        """Inject each (kind, role) of `faults`, and return when all have ended."""
        generator = random.Random(seed)
        with ThreadPoolExecutor(_MAX_CONCURRENT_FAULTS) as executor:
            for kind, role in faults:
                fault_generator = random.Random(generator.random())
                time.sleep(generator.uniform(0, 2 * interval_seconds))
                node = self._select_node(role, fault_generator.random())
                self._active_faults[node.name] = executor.submit(self._inject_fault, kind, node, fault_generator)
        self.restart_exited_nodes()

    def restart_exited_nodes(self):
        for name, fault in list(self._active_faults.items()):
            if fault.done():
                self._active_faults.pop(name).result()
        for node in self._cluster.nodes.values():
            if node.name not in self._active_faults and node.process.poll() is not None:
                self._writer.write_event("exit", target=node.name, code=node.process.returncode)
                node.start_process()

    def _select_node(self, role, draw):
        """Wait for a node of `role` that is in a round and has no active fault."""
        deadline = time.monotonic() + _TARGET_TIMEOUT_SECONDS
        while True:
            self.restart_exited_nodes()
            nodes = [node for node in self._cluster.list_nodes(role) if node.name not in self._active_faults]
            nodes = [node for node in nodes if time.monotonic() > deadline or is_in_round(node)]
            if nodes and len(self._active_faults) < _MAX_CONCURRENT_FAULTS:
                return nodes[int(draw * len(nodes))]
            time.sleep(0.02)

    def _inject_fault(self, kind, node, generator):
        is_long = generator.random() < _LONG_OUTAGE_PROBABILITY
        seconds = self._deadline_seconds + generator.uniform(4, 6) if is_long else generator.uniform(0.2, 4)
        if kind.startswith("old-disk") and generator.random() < 0.5:
            self._copy_disks(node)  # A disk that is a few rounds old, instead of many runs.
            time.sleep(generator.uniform(0.5, 2))
        start_time = time.time()
        if kind.startswith("partition"):
            with self._cluster.network.block_directions(self._list_directions(kind, node, generator)):
                time.sleep(seconds)
                end_time = time.time()
        elif kind == "stop":
            node.stop_process()
            time.sleep(seconds)
            end_time = time.time()
            node.continue_process()
        elif kind == "full-disk":
            with node.limit_file_size(generator.choice([0, 4096])):
                time.sleep(seconds)
                end_time = time.time()
        elif kind == "corrupt-files-while-serving":
            _damage_files(_list_run_files(node), generator.choice([_corrupt_file, _truncate_file]), generator)
            end_time = time.time()
        else:
            node.kill_process()
            self._change_disks(kind, node, generator)
            time.sleep(max(start_time + seconds - time.time(), 0))
            end_time = time.time()
            node.start_process()
        self._writer.write_event(
            "fault", kind=kind, target=node.name, role=node.role, start_time=start_time, end_time=end_time
        )

    def _list_directions(self, kind, node, generator):
        peers = [
            name for name, peer in self._cluster.nodes.items() if (peer.role == "server") != (node.role == "server")
        ]
        if kind == "partition-one-link":
            peers = [generator.choice([name for name in peers if self._cluster.nodes[name].role != "shard"])]
        elif node.role == "server" and generator.random() < 0.5:
            peers.append(CLIENT_NAME)
        outbound, inbound = [(node.name, peer) for peer in peers], [(peer, node.name) for peer in peers]
        return {"partition-outbound": outbound, "partition-inbound": inbound}.get(kind, outbound + inbound)

    def _get_backup_directory(self, node):
        return self._cluster.directory.parent / "backups" / node.name

    def _copy_disks(self, node):
        """Replace the node's backup with a crash-consistent copy."""
        backup_directory = self._get_backup_directory(node)
        shutil.rmtree(backup_directory, ignore_errors=True)
        backup_directory.mkdir(parents=True)
        node.stop_process()
        disks = [path for path in (node.data_directory, node.directory / "mirror") if path.exists()]
        # A system call that was in progress at SIGSTOP may still rename a file, so a missing file is no error.
        subprocess.run(["cp", "--archive", *disks, backup_directory], stderr=subprocess.DEVNULL, check=False)
        node.continue_process()

    def _change_disks(self, kind, node, generator):
        if kind == "kill":
            return
        if kind.endswith("files"):
            damage_file = _corrupt_file if kind == "corrupt-files" else _truncate_file
            _damage_files(_list_run_files(node), damage_file, generator)
            if node.role != "site" or generator.random() < 0.5:
                _damage_files(sorted(node.data_directory.glob(f"{LEDGER_FILE_NAME}*")), damage_file, generator, 0.8)
            if generator.random() < 0.2:
                _damage_files(sorted(node.data_directory.glob("datasets/*/*")), damage_file, generator, 0.2)
        else:
            disks = [node.data_directory]
            if kind.endswith("mirror"):
                collect_audit_log(node.directory, self._writer)
                disks.append(node.directory / "mirror")
            for disk in disks:
                shutil.rmtree(disk, ignore_errors=True)
                if kind.startswith("old-disk") and (backup := self._get_backup_directory(node) / disk.name).exists():
                    shutil.copytree(backup, disk)
        (node.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)


def _list_run_files(node):
    """Return the newest checkpoints and results of a site, on both of its disks."""
    times = {}
    for pattern in ("*/checkpoints/*/[0-9a-f]*", "*/results/[0-9a-f]*"):
        for path in node.directory.glob(pattern):
            try:
                times[path] = path.stat().st_mtime
            except FileNotFoundError:
                continue
    return sorted(times, key=times.get)[-60:]


def _damage_files(paths, damage_file, generator, probability=0.6):
    for path in paths:
        if generator.random() < probability:
            try:
                with path.open("r+b") as file:
                    damage_file(file, file.seek(0, 2), generator)
            except FileNotFoundError:
                continue


def _corrupt_file(file, size, generator):
    """Overwrite a few ranges with random bytes."""
    for _ in range(generator.choice([1, 4, 16]) if size else 0):
        offset = file.seek(generator.randrange(size))
        file.write(generator.randbytes(min(generator.choice([1, 64, 4096]), size - offset)))


def _truncate_file(file, size, generator):
    file.truncate(generator.choice([0, generator.randint(0, size)]))


def create_faults(fault_count, seed):
    """Return `fault_count` faults. Every (kind, role) occurs once before any occurs again."""
    generator, faults = random.Random(seed), []
    while len(faults) < fault_count:
        faults += generator.sample(ALL_FAULTS, len(ALL_FAULTS))
    return faults[:fault_count]
