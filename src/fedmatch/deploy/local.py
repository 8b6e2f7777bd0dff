"""A consortium of real processes on this machine."""

import logging
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from fedmatch.client import Client
from fedmatch.deploy.nodes import (
    Node,
    ProcessRole,
    create_nodes,
    get_node_directory,
    get_start_arguments,
    write_open_policy,
)
from fedmatch.deploy.ports import HOST, PortReservations
from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol.api import SiteInfo
from fedmatch.site.storage.catalog import list_registrations, list_removed_keys
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import LOCK_FILE_NAME, is_any_of, write_file
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config, write_node_config
from fedmatch.transport.membership import read_server_names

MANIFEST_NAME = "cluster.json"
LOG_NAME = "service.log"
_READY_TIMEOUT_SECONDS = 600.0
_MAX_POLL_SECONDS = 30.0
"""A longer poll means that the job was suspended, which does not count towards the timeout."""
_WARNING_INTERVAL_SECONDS = 60.0
_STOP_TIMEOUT_SECONDS = 5.0
_LOG_TAIL_LINE_COUNT = 20
_LOGGER = logging.getLogger(__name__)


class Process(msgspec.Struct):
    name: str
    role: ProcessRole
    pid: int | None
    command: list[str]
    data_directory: str
    node_directory: str


class _Manifest(msgspec.Struct):
    processes: list[Process]
    format_version: Literal[1] = 1


def _build_command(role: ProcessRole, node_directory: Path) -> list[str]:
    return [sys.executable, "-P", "-m", "fedmatch", *get_start_arguments(role, node_directory)]


def _create_process(directory: Path, name: str, role: ProcessRole) -> Process:
    node_directory = get_node_directory(directory, name)
    data_directory = node_directory / load_node_config(node_directory).data_directory
    data_directory.mkdir(mode=0o700, exist_ok=True)
    return Process(name, role, None, _build_command(role, node_directory), str(data_directory), str(node_directory))


class LocalCluster:
    """The processes of the cluster in `directory`, as its cluster.json lists them."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        try:
            manifest = msgspec.json.decode((directory / MANIFEST_NAME).read_bytes(), type=_Manifest)
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{directory} is not a local cluster: {error}") from error
        self.processes = {process.name: process for process in manifest.processes}
        for name, process in self.processes.items():
            # The stored command is that of the installation that wrote the manifest.
            process.command = _build_command(process.role, Path(process.node_directory))
            # The manifest of a copied or moved cluster has the paths of the original.
            if not is_any_of(get_node_directory(self.directory, name), [Path(process.node_directory)]):
                self.processes[name] = _create_process(self.directory, name, process.role)
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._reservations = PortReservations()

    @classmethod
    def create(
        cls, directory: Path, sites: Sequence[str], server_count: int, shard_count: int, defaults: NodeConfig
    ) -> "LocalCluster":
        """Write the files of a cluster whose sites have an open policy and no datasets yet."""
        directory = directory.absolute()
        if directory.exists() and any(directory.iterdir()):
            raise InputError(f"{directory} is not empty")
        reservations = PortReservations()
        ports = [reservations.reserve_port() for _ in range(server_count)]
        nodes = [Node(f"server-{number}", "server", HOST, port) for number, port in enumerate(ports, 1)]
        nodes += [Node(f"shard-{number}", "shard", HOST) for number in range(1, shard_count + 1)]
        nodes += [Node(site, "site", HOST) for site in sites]
        create_nodes(directory, nodes, defaults)
        for site in sites:
            write_open_policy(get_node_directory(directory, site))
        _write_manifest(directory, [_create_process(directory, node.name, node.role) for node in nodes])
        cluster = cls(directory)
        cluster._reservations = reservations
        return cluster

    def create_server(self, name: str) -> ServerAddress:
        """Write the files of a further server. Once it runs, `change_servers` makes it a member."""
        node_directory, port = get_node_directory(self.directory, name), self._reservations.reserve_port()
        config = load_node_config(get_node_directory(self.directory, self.list_names("server")[0]))
        issue_node(self.directory / "authority", node_directory, name, "server")
        write_node_config(node_directory, msgspec.structs.replace(config, listen_port=port))
        self.processes[name] = _create_process(self.directory, name, "server")
        _write_manifest(self.directory, list(self.processes.values()))
        return ServerAddress(name, f"https://{HOST}:{port}")

    def list_names(self, role: ProcessRole) -> list[str]:
        return [name for name, process in self.processes.items() if process.role == role]

    def list_unprepared_sites(self) -> set[str]:
        layouts = {name: load_layout(get_node_directory(self.directory, name)) for name in self.list_names("site")}
        return {
            name for name, layout in layouts.items() if not (list_registrations(layout) or list_removed_keys(layout))
        }

    def find_process(self, name: str) -> psutil.Process | None:
        """Return the node's running process, also if something else has restarted it."""
        process = self.processes[name]
        pids = [process.pid]
        with suppress(OSError, ValueError):
            pids.append(int((Path(process.node_directory) / LOCK_FILE_NAME).read_text()))
        for pid in filter(None, pids):
            with suppress(psutil.Error):
                # A process id may have been reused. A zombie has no command line.
                if (candidate := psutil.Process(pid)).cmdline()[-2:] == process.command[-2:]:
                    return candidate
        return None

    def start_processes(self, names: Sequence[str] | None = None) -> None:
        """Start the nodes that are not running. They outlive this process."""
        for name in self.processes if names is None else names:
            process = self.processes[name]
            if running := self.find_process(name):
                process.pid = running.pid
                continue
            with (Path(process.node_directory) / LOG_NAME).open("ab") as log:
                self._children[name] = subprocess.Popen(
                    process.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )
            process.pid = self._children[name].pid
        _write_manifest(self.directory, list(self.processes.values()))

    def check_processes(self) -> None:
        """Raise `UnavailableError` if a process that this object started has exited."""
        for name, child in self._children.items():
            if child.poll() is not None:
                lines = (Path(self.processes[name].node_directory) / LOG_NAME).read_text().splitlines()
                raise UnavailableError(f"{name} exited with code {child.returncode}: {''.join(lines[-1:])}")

    def wait_until_ready(self) -> None:
        """Wait until every shard is attached and every site has caught up and published its data on every server."""
        client, poll_time, seconds, warning_count = Client(self.directory), time.monotonic(), 0.0, 0
        while pending := ", ".join(sorted(self._list_pending_nodes(client))):
            self.check_processes()
            previous_time, poll_time = poll_time, time.monotonic()
            seconds += min(poll_time - previous_time, _MAX_POLL_SECONDS)
            if seconds > _READY_TIMEOUT_SECONDS:
                self._report_log_tails()
                raise UnavailableError(f"not ready after {_READY_TIMEOUT_SECONDS:.0f} s: {pending}")
            if seconds > (warning_count + 1) * _WARNING_INTERVAL_SECONDS:
                _LOGGER.warning("still waiting for %s", pending)
                warning_count += 1
            time.sleep(0.05)

    def _report_log_tails(self) -> None:
        """Log the last lines of each node's log, which is deleted if the cluster's directory is temporary."""
        for process in self.processes.values():
            path = Path(process.node_directory) / LOG_NAME
            with suppress(OSError):
                lines = path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
                _LOGGER.warning("the last lines of %s:\n%s", path, "\n".join(lines))

    def _is_site_ready(self, site: SiteInfo) -> bool:
        """A site whose steward has removed its datasets has none to publish."""
        if site.is_connected and site.catch_up_reason is None and not site.is_serving and site.name in self.processes:
            return not list_registrations(load_layout(get_node_directory(self.directory, site.name)))
        return site.is_ready

    def _list_pending_nodes(self, client: Client) -> set[str]:
        try:
            overviews = client.get_overviews()
        except UnavailableError:
            overviews = []
        ready = {overview.server for overview in overviews}
        ready |= set(self.list_names("server")).difference(read_server_names(self.directory))  # Removed servers.
        ready |= {shard.name for overview in overviews for shard in overview.shards}
        site_sets = [{s.name for s in overview.sites if self._is_site_ready(s)} for overview in overviews]
        pending = self.processes.keys() - ready - (set.intersection(*site_sets) if site_sets else set())
        reasons = {s.name: s.catch_up_reason for overview in overviews for s in overview.sites if s.catch_up_reason}
        return {f"{name} ({reasons[name]})" if name in reasons else name for name in pending}

    def stop_processes(self, names: Sequence[str] | None = None) -> int:
        """Stop the running nodes and return their number."""
        names = list(self.processes if names is None else names)
        running = {name: process for name in names if (process := self.find_process(name))}
        for process in running.values():
            with suppress(psutil.NoSuchProcess):
                process.terminate()
                process.resume()
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        for name in running:
            while remaining := self.find_process(name):
                if time.monotonic() > deadline:
                    with suppress(psutil.NoSuchProcess):
                        remaining.kill()
                time.sleep(0.01)
        for name in self._children.keys() & names:
            self._children.pop(name).wait()
        return len(running)


def _write_manifest(directory: Path, processes: list[Process]) -> None:
    write_file(directory / MANIFEST_NAME, msgspec.json.format(msgspec.json.encode(_Manifest(processes))))
