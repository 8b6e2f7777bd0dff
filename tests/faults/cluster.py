"""A local cluster whose nodes run under the recorder and reach the servers through relays."""

import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import describe_sites, prepare_sites
from fedmatch.deploy.local import LOG_NAME, LocalCluster
from fedmatch.deploy.nodes import get_start_arguments
from fedmatch.deploy.warm_up import warm_up_kernels
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import write_file
from fedmatch.transport.config import NodeConfig, load_node_config, write_node_config
from tests.faults import gate
from tests.faults.defects import DEFECTS_FILE_NAME
from tests.faults.disks import get_mirror_directory
from tests.faults.network import Network, get_relays_path
from tests.faults.volumes import Volume, enter_mount_namespace

REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[2]
CLIENT_NAME = "client"
_RUN_TIMEOUT_SECONDS = 90.0


def start_module(module, *arguments, **options):
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-m", f"tests.faults.{module}", *map(str, arguments)]
    # In the caller's session, a stopped process can get SIGHUP when the caller's shell exits.
    options |= {"stdin": subprocess.DEVNULL, "start_new_session": True}
    return subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, env=environment, **options)


class RecordedNode:
    def __init__(self, process, record_directory, launcher, records_payloads):
        self.name, self.role = process.name, process.role
        self.directory, self.data_directory = Path(process.node_directory), Path(process.data_directory)
        self.record_path = record_directory / f"{self.name}.jsonl"
        self.payload_path = record_directory / f"{self.name}.payloads" if records_payloads else None
        self.process, self._launcher, self.volumes = None, launcher, []
        self.remote_workers = []
        # The record passes through another process, because a node with a file size limit could not write it.
        with self.record_path.open("ab") as record:
            self._record_copier = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=record)

    def start_process(self):
        options = ["--payloads", self.payload_path] if self.payload_path else []
        arguments = get_start_arguments(self.role, self.directory)
        with (self.directory / LOG_NAME).open("ab") as log:
            self.process = start_module(
                self._launcher, *options, *arguments, stdout=self._record_copier.stdin, stderr=log
            )

    def kill_process(self, *, includes_children=False):
        if includes_children and self.process.returncode is None:
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.kill()
        self.process.wait()

    def stop_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def continue_process(self):
        self.process.send_signal(signal.SIGCONT)

    @contextmanager
    def limit_file_size(self, byte_count):
        """Make every write beyond offset `byte_count` of any file fail."""
        limits = resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (byte_count, limits[1]))
        try:
            yield
        finally:
            resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, limits)

    def hold_messages(self, *arguments, **options):
        """This needs the launcher "gate"."""
        return gate.hold_messages(self.directory, *arguments, **options)

    def close(self):
        if self.process is not None:
            self.kill_process(includes_children=bool(self.volumes))
        if self.volumes:
            log = (self.directory / LOG_NAME).read_bytes() if self.process else b""
            for volume in reversed(self.volumes):
                volume.unmount()
            (self.directory / LOG_NAME).write_bytes(log)
        self._record_copier.communicate()


class RecordedCluster:
    """A context manager. `directory` gets the subdirectories `cluster` and `record`."""

    def __init__(
        self, directory, sites, server_count, shard_count, *, launcher="recorder", records_payloads=False, **config
    ):
        self.record_directory = directory.absolute() / "record"
        self.record_directory.mkdir(parents=True)
        defaults = NodeConfig(**{"thread_count": 1} | config)
        self.local = LocalCluster.create(directory / "cluster", sites, server_count, shard_count, defaults)
        self.directory = self.local.directory
        self.network = Network()
        self._node_options = self.record_directory, launcher, records_payloads
        self.nodes = {
            name: RecordedNode(process, *self._node_options) for name, process in self.local.processes.items()
        }
        """A change of servers replaces the dictionary, because other threads iterate over it."""
        self.membership_lock, self._added_urls = threading.Lock(), defaultdict(dict)
        for node in self.nodes.values():
            self._insert_relays(node.name, node.directory)
        self._insert_relays(CLIENT_NAME, self.directory)
        self.client = Client(self.directory)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes.values():
            node.close()
        self.network.close()

    def _insert_relays(self, name, directory):
        config = load_node_config(directory)
        ports = [self.network.open_relay(name, server.name, urlsplit(server.url).port) for server in config.servers]
        servers = (replace(s, url=f"https://127.0.0.1:{port}") for s, port in zip(config.servers, ports, strict=True))
        write_node_config(directory, replace(config, servers=tuple(servers)))

    def _add_relay(self, name, directory, address):
        port = self.network.open_relay(name, address.name, urlsplit(address.url).port)
        self._added_urls[name][address.name] = f"https://127.0.0.1:{port}"
        write_file(get_relays_path(directory), msgspec.json.encode(self._added_urls[name]))

    def mount_volumes(self):
        """Give each server one volume, and each site a second one for its mirror."""
        enter_mount_namespace()
        for node in self.list_nodes("server") + self.list_nodes("site"):
            for index, directory in enumerate([node.directory] + [get_mirror_directory(node)] * (node.role == "site")):
                node.volumes.append(Volume(directory, self.directory.parent / f"{node.name}-{index}.ext4"))

    def start_new_server(self, before_start=lambda nodes: None):
        """Return the address of a running server that is not a member yet. `before_start` gets all nodes."""
        address = self.local.create_server(f"server-{len(self.local.list_names('server')) + 1}")
        directories = {CLIENT_NAME: self.directory} | {name: node.directory for name, node in self.nodes.items()}
        for name, directory in directories.items():
            self._add_relay(name, directory, address)
        node = RecordedNode(self.local.processes[address.name], *self._node_options)
        for path in self.list_nodes("server")[0].directory.glob(DEFECTS_FILE_NAME):
            shutil.copy(path, node.directory)
        before_start([*self.nodes.values(), node])
        node.start_process()
        self.nodes = self.nodes | {node.name: node}
        return address

    def delete_server(self, server):
        self.nodes = {name: node for name, node in self.nodes.items() if node is not server}
        server.close()

    def list_nodes(self, role):
        return [node for node in self.nodes.values() if node.role == role]

    def prepare_synthetic_sites(self, cell_count):
        sites = describe_sites([cell_count] * len(self.list_nodes("site")), seed=1)
        prepare_sites(self.local, sites, metacell_count=60_000)

    def prepare_site(self, name, side, path, dataset_name="cells", **options):
        layout = load_layout(self.nodes[name].directory)
        options = PrepareOptions(
            side, min_metacell_donors=load_policy(layout.policy_path).min_metacell_donors, **options
        )
        register_dataset(layout, dataset_name, str(path), options, thread_count=2)

    def start_processes(self):
        """Start the nodes that are not running, and wait until all are ready."""
        warm_up_kernels()
        for node in self.nodes.values():
            if node.process is None or node.process.poll() is not None:
                node.start_process()
        self.local.wait_until_ready()

    def read_events(self, name, event, message_type=None):
        """Return the events that node `name` has recorded so far."""
        lines = self.nodes[name].record_path.read_bytes().split(b"\n")[:-1]
        events = (msgspec.json.decode(line) for line in lines if line.endswith(b"}"))
        return [found for found in events if (found["event"], found.get("type")) == (event, message_type)]

    def wait_for_end(self, run_id):
        status = self.client.wait_for_run(run_id, timeout_seconds=_RUN_TIMEOUT_SECONDS)
        assert status.is_terminal, status
        return status


def list_site_names(site_count):
    return list(describe_sites([1] * site_count))
