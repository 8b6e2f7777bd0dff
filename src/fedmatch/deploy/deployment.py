"""The files of a consortium on many machines, from one inventory."""

import collections
import shlex
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedmatch.deploy.certificates import update_certificate_files
from fedmatch.deploy.generated_files import DEFAULT_LISTEN_HOST, GeneratedFiles, update_generated_files
from fedmatch.deploy.nodes import RESEARCHER_NAME, Node, create_nodes, get_node_directory, get_start_arguments
from fedmatch.errors import InputError
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE, Identity
from fedmatch.storage.files import create_directory, write_file
from fedmatch.transport.config import NodeConfig, load_node_config

RESEARCHER_DIRECTORY_NAME = "researcher"
_MAX_NODE_COUNT = 2000
_SafePath = Annotated[str, msgspec.Meta(pattern=r"\A/[\w./-]+\Z")]
"""An absolute path that needs no quoting in a systemd unit."""

_UNIT = """\
[Unit]
Description=fedmatch {role} {name}
After=network-online.target
Wants=network-online.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart={command}
Restart=always
RestartSec=1
CacheDirectory=fedmatch
Environment=NUMBA_CACHE_DIR=%C/fedmatch
MemoryMax=90%
LimitNOFILE=16384
UMask=0077
NoNewPrivileges=yes
PrivateTmp=yes
ProtectSystem=full

[Install]
WantedBy=multi-user.target
"""


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    nodes: Annotated[tuple[Node, ...], msgspec.Meta(max_length=_MAX_NODE_COUNT)]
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
        keys = [f"the name {node.name}" for node in self.nodes]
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


def write_deployment(inventory: Inventory, directory: Path) -> None:
    defaults = NodeConfig(listen_host=inventory.listen_host, round_deadline_seconds=inventory.round_deadline_seconds)
    create_nodes(directory, inventory.nodes, defaults)
    with update_generated_files(directory) as files:
        _write_researcher_directory(directory, files)
        for node in inventory.nodes:
            arguments = get_start_arguments(node.role, Path(inventory.install_directory, node.name))
            command = shlex.join([inventory.executable, *arguments])
            unit = _UNIT.format(role=node.role, name=node.name, user=inventory.user, command=command)
            node_directory = get_node_directory(directory, node.name)
            files.write_text(node_directory / "start.sh", f"#!/bin/sh\nexec {command}\n", ("exec ",), 0o755)
            files.write_text(node_directory / f"fedmatch-{node.name}.service", unit, ("User=", "ExecStart="), 0o644)
