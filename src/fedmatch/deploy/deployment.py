"""The files of a consortium on many machines, from one inventory."""

import collections
import shlex
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from fedmatch.deploy.certificates import update_certificate_files
from fedmatch.deploy.generated_files import DEFAULT_LISTEN_HOST, GeneratedFiles, update_generated_files
from fedmatch.deploy.nodes import (
    RESEARCHER_NAME,
    Host,
    Node,
    StartRole,
    create_nodes,
    get_node_directory,
    get_start_arguments,
)
from fedmatch.errors import InputError
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE, Identity
from fedmatch.protocol.records import Name
from fedmatch.site.governance.policy import POLICY_TEMPLATE
from fedmatch.site.storage.workers import (
    WORKER_FILE,
    WorkerConfig,
    admit_worker,
    get_worker_directory,
    list_worker_directories,
    read_worker_config,
    remove_worker,
    write_worker_config,
)
from fedmatch.storage.files import create_directory, delete_path, write_file
from fedmatch.transport.config import NodeConfig, load_node_config

RESEARCHER_DIRECTORY_NAME = "researcher"
_MAX_NODE_COUNT = 2000
_SafePath = Annotated[str, msgspec.Meta(pattern=r"\A/[\w./-]+\Z")]
"""An absolute path that needs no quoting in a systemd unit."""

_UNIT = """\
[Unit]
RequiresMountsFor={mounts}
Description=fedmatch {role} {name}
After=network-online.target
Wants=network-online.target
StartLimitIntervalSec=0

[Service]
OOMPolicy=continue
User={user}
ExecStart={command}
Restart=always
RestartSec=1
CacheDirectory=fedmatch
Environment=NUMBA_CACHE_DIR=%C/fedmatch
MemoryMax=90%
{swap_limit}LimitNOFILE=16384
UMask=0077
NoNewPrivileges=yes
PrivateTmp=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""
_UPDATED_DIRECTIVES = ("RequiresMountsFor=", "OOMPolicy=", "User=", "ExecStart=")


class Worker(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    site: Name
    host: Host
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    nodes: Annotated[tuple[Node, ...], msgspec.Meta(max_length=_MAX_NODE_COUNT)]
    workers: Annotated[tuple[Worker, ...], msgspec.Meta(max_length=_MAX_NODE_COUNT)] = ()
    install_directory: _SafePath = "/var/lib/fedmatch"
    """On each host, the parent of its node directories."""
    executable: _SafePath = "/opt/fedmatch/bin/fedmatch"
    user: Annotated[str, msgspec.Meta(pattern=r"\A[a-z_][a-z0-9_-]*\Z")] = "fedmatch"
    listen_host: str = DEFAULT_LISTEN_HOST
    round_deadline_seconds: Annotated[float, msgspec.Meta(gt=0)] = NodeConfig().round_deadline_seconds
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        if not any(node.role == "server" for node in self.nodes):
            raise ValueError("it lists no server")
        for node in self.nodes:
            if node.role == "server" and not node.port:
                raise ValueError(f"server {node.name} needs a port")
        sites = {node.name: node for node in self.nodes if node.role == "site"}
        for worker in self.workers:
            if worker.site not in sites:
                raise ValueError(f"worker {worker.name} belongs to {worker.site}, which is not one of its sites")
            if sites[worker.site].has_own_key:
                raise ValueError(
                    f"site {worker.site} has its own key, so its steward admits worker {worker.name} with "
                    "`fedmatch site add-worker`"
                )
        keys = [f"the name {item.name}" for item in self.nodes] + [f"the name {item.name}" for item in self.workers]
        keys += [f"{worker.host}:{worker.port}" for worker in self.workers]
        keys += [f"{node.host}:{port}" for node in self.nodes for port in (node.port, node.metrics_port) if port]
        if repeated := [key for key, count in collections.Counter(keys).items() if count > 1]:
            raise ValueError(f"several nodes use {repeated[0]}")


def load_inventory(path: Path) -> Inventory:
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=Inventory)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load the inventory {path}: {error}") from error


def _write_researcher_directory(directory: Path, files: GeneratedFiles) -> None:
    """Copy the researcher's files out of `directory`, which also holds the keys of the CA and of the nodes."""
    create_directory(researcher_directory := directory / RESEARCHER_DIRECTORY_NAME)
    identity = Identity(RESEARCHER_NAME, "researcher")
    update_certificate_files(directory / "authority", researcher_directory, identity, can_issue=False)
    for name in (KEY_FILE, CERTIFICATE_FILE, CA_FILE, CRL_FILE):
        if (directory / name).exists() and not (researcher_directory / name).exists():
            write_file(researcher_directory / name, (directory / name).read_bytes())
    files.write_config(researcher_directory, load_node_config(directory))


def _write_start_files(
    inventory: Inventory, directory: Path, files: GeneratedFiles, name: str, role: StartRole
) -> None:
    command = shlex.join([inventory.executable, *get_start_arguments(role, Path(inventory.install_directory, name))])
    swap_limit = "MemorySwapMax=0\n" * (role == "worker")  # It must put no cell on its disk.
    node_directory = get_node_directory(directory, name)
    config = NodeConfig() if role == "worker" else load_node_config(node_directory)
    paths = (
        Path(inventory.install_directory, name, path) for path in (config.data_directory, config.mirror_directory or "")
    )
    mounts = shlex.join(map(str, paths)).replace("%", "%%")
    unit = _UNIT.format(
        role=role, name=name, user=inventory.user, command=command, swap_limit=swap_limit, mounts=mounts
    )
    files.write_text(node_directory / "start.sh", f"#!/bin/sh\nexec {command}\n", ("exec ",), 0o755)
    files.write_text(node_directory / f"fedmatch-{name}.service", unit, _UPDATED_DIRECTIVES, 0o644)


def _write_worker(directory: Path, worker: Worker, listen_host: str) -> None:
    """A repeated call keeps the keys, and admits no worker again that the steward has removed."""
    site_directory, worker_directory = (get_node_directory(directory, name) for name in (worker.site, worker.name))
    if not (worker_directory / WORKER_FILE).exists():
        admit_worker(site_directory, WorkerConfig(worker.name, worker.host, worker.port, listen_host), worker_directory)
    for target in (worker_directory, get_worker_directory(site_directory, worker.name)):
        if (target / WORKER_FILE).exists():
            write_worker_config(target, replace(read_worker_config(target), host=worker.host, port=worker.port))


def _remove_unlisted_workers(inventory: Inventory, directory: Path) -> None:
    """Revoke the generated workers that `inventory` lacks. A copy of the site's directory takes that to its host."""
    listed = {(worker.site, worker.name) for worker in inventory.workers}
    for site_directory in sorted(get_node_directory(directory, inventory.nodes[0].name).parent.iterdir()):
        for path in list_worker_directories(site_directory):
            worker_directory = get_node_directory(directory, path.name)
            is_generated = (worker_directory / WORKER_FILE).exists() and (
                read_worker_config(worker_directory).pair_id == read_worker_config(path).pair_id
            )
            if is_generated and (site_directory.name, path.name) not in listed:
                remove_worker(site_directory, path.name)
                delete_path(worker_directory)


def write_deployment(inventory: Inventory, directory: Path) -> None:
    defaults = NodeConfig(listen_host=inventory.listen_host, round_deadline_seconds=inventory.round_deadline_seconds)
    create_nodes(directory, inventory.nodes, defaults)
    with update_generated_files(directory) as files:
        _write_researcher_directory(directory, files)
        for node in inventory.nodes:
            _write_start_files(inventory, directory, files, node.name, node.role)
            if node.role == "site":  # A later copy to the host must not replace the steward's policy.toml.
                write_file(get_node_directory(directory, node.name) / "policy.template.toml", POLICY_TEMPLATE.encode())
        _remove_unlisted_workers(inventory, directory)
        for worker in inventory.workers:
            _write_worker(directory, worker, inventory.listen_host)
            _write_start_files(inventory, directory, files, worker.name, "worker")
