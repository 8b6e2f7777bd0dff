"""A local cluster whose nodes run under the recorder and reach the servers through relays."""

import os
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.cluster.consortium import describe_sites, prepare_sites
from fedmatch.cluster.local import LOG_NAME, LocalCluster
from fedmatch.cluster.nodes import get_start_arguments
from fedmatch.cluster.warm_up import warm_up_kernels
from fedmatch.transport.config import NodeConfig, load_node_config, write_node_config
from tests.faults.network import Network

REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[2]
CLIENT_NAME = "client"


def wait_until(get_value, timeout_seconds=90.0):
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within timeout_seconds={timeout_seconds}")
        time.sleep(0.02)
    return value


def start_module(module, *arguments, **options):
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-m", f"tests.faults.{module}", *map(str, arguments)]
    return subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, env=environment, stdin=subprocess.DEVNULL, **options)


class RecordedNode:
    def __init__(self, process, record_directory, records_payloads):
        self.name, self.role = process.name, process.role
        self.directory, self.data_directory = Path(process.node_directory), Path(process.data_directory)
        self.record_path = record_directory / f"{self.name}.jsonl"
        self.payload_path = record_directory / f"{self.name}.payloads" if records_payloads else None
        self.process = None
        # The record passes through another process, because a node with a file size limit could not write it.
        with self.record_path.open("ab") as record:
            self._record_copier = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=record)

    def start_process(self):
        options = ["--payloads", self.payload_path] if self.payload_path else []
        arguments = get_start_arguments(self.role, self.directory)
        with (self.directory / LOG_NAME).open("ab") as log:
            self.process = start_module("recorder", *options, *arguments, stdout=self._record_copier.stdin, stderr=log)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def stop_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def continue_process(self):
        self.process.send_signal(signal.SIGCONT)

    def limit_file_size(self, byte_count):
        """Make every write beyond offset `byte_count` of any file fail."""
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

    def close(self):
        if self.process is not None:
            self.kill_process()
        self._record_copier.communicate()


class RecordedCluster:
    """A context manager. `directory` gets the subdirectories `cluster` and `record`."""

    def __init__(self, directory, sites, server_count, shard_count, *, records_payloads=False, **config):
        self.record_directory = directory.absolute() / "record"
        self.record_directory.mkdir(parents=True)
        defaults = NodeConfig(**{"thread_count": 1} | config)
        self.local = LocalCluster.create(directory / "cluster", sites, server_count, shard_count, defaults)
        self.directory = self.local.directory
        self.network = Network()
        self.nodes = {
            name: RecordedNode(process, self.record_directory, records_payloads)
            for name, process in self.local.processes.items()
        }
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

    def list_nodes(self, role):
        return [node for node in self.nodes.values() if node.role == role]

    def prepare_synthetic_sites(self, cell_count):
        sites = describe_sites([cell_count] * len(self.list_nodes("site")), seed=1)
        prepare_sites(self.local, sites, metacell_count=60_000)

    def start_processes(self):
        warm_up_kernels()
        for node in self.nodes.values():
            node.start_process()
        self.local.wait_until_ready()


def list_site_names(site_count):
    return list(describe_sites([1] * site_count))
