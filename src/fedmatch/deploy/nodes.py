"""Creates the certificate authority and the node directories of a consortium that has one operator."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedmatch.deploy.certificates import ensure_authority, update_certificate_files
from fedmatch.deploy.generated_files import update_generated_files
from fedmatch.pki.identity import Identity
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.records import Name
from fedmatch.site.governance.policy import BUILT_IN_LINKS, DEFAULT_MIN_DONOR_COUNT, WILDCARD, Policy, write_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import create_directory
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, ServerAddress, load_node_config
from fedmatch.transport.membership import MembershipStore

RESEARCHER_NAME = "researcher"
ProcessRole = Literal["site", "server", "shard"]
StartRole = ProcessRole | Literal["worker"]
Host = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9.-]+\Z")]
_Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]
_SUBCOMMANDS = {"site": ("site", "serve"), "server": ("server",), "shard": ("shard",), "worker": ("site", "worker")}


class Node(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    role: ProcessRole
    host: Host
    port: _Port = 0
    """A server needs a fixed port. Sites and shards open none."""
    metrics_port: _Port | None = None
    has_own_key: bool = False
    """Whether the node's owner creates its key and has it signed, as a hospital should."""


def get_node_directory(directory: Path, name: str) -> Path:
    return directory / "nodes" / name


def get_start_arguments(role: StartRole, node_directory: Path) -> list[str]:
    """Return the arguments of the `fedmatch` command that starts a node."""
    return [*_SUBCOMMANDS[role], "--directory", str(node_directory)]


def _list_servers(directory: Path, nodes: Sequence[Node]) -> dict[str, ServerAddress]:
    """The first deployment determines the servers. From then on, only `change_servers` adds or removes one."""
    servers = {n.name: ServerAddress(n.name, f"https://{n.host}:{n.port}") for n in nodes if n.role == "server"}
    if not (directory / CONFIG_FILE).exists():
        return servers
    members = MembershipStore(directory, load_node_config(directory)).addresses
    return {name: servers.get(name, address) for name, address in members.items()} or servers


def create_nodes(directory: Path, nodes: Sequence[Node], defaults: NodeConfig) -> None:
    """Write the CA, a directory for each node, and the researcher's files at the top of `directory`.

    A repeated call keeps the keys and edited settings and updates the rest, so nodes can be added.
    """
    authority_directory = directory / "authority"
    ensure_authority(authority_directory, [directory, *(get_node_directory(directory, node.name) for node in nodes)])
    servers = _list_servers(directory, nodes)
    sites = tuple(node.name for node in nodes if node.role == "site")
    configs, shard_count = {directory: NodeConfig(servers=tuple(servers.values()))}, 0
    for node in nodes:
        node_directory = get_node_directory(directory, node.name)
        create_directory(node_directory)
        identity = Identity(node.name, node.role)
        update_certificate_files(authority_directory, node_directory, identity, can_issue=not node.has_own_key)
        fields: dict[str, object] = {}
        if node.role == "site":
            fields = {"servers": tuple(servers.values()), "mirror_directory": "mirror"}
        elif node.role == "server":
            fields = {"listen_port": node.port, "sites": sites}
        else:
            # Home servers rotate, which balances the shards; the fallback order spreads those of a lost server.
            home = list(servers)[shard_count % len(servers)]
            names = sorted(rank_servers(node.name, servers), key=lambda name: name != home)
            fields["servers"] = tuple(servers[name] for name in names)
            shard_count += 1
        configs[node_directory] = msgspec.structs.replace(defaults, metrics_port=node.metrics_port, **fields)
    update_certificate_files(authority_directory, directory, Identity(RESEARCHER_NAME, "researcher"))
    with update_generated_files(directory) as files:
        for node_directory, config in configs.items():
            files.write_config(node_directory, config)


def write_open_policy(
    node_directory: Path, min_metacell_donors: int = DEFAULT_MIN_DONOR_COUNT, cell_columns: tuple[str, ...] = ()
) -> None:
    """Allow the cluster's researcher everything above the floors. For synthetic data, or for one custodian's files."""
    policy = Policy(
        researchers=(RESEARCHER_NAME,),
        partners=(WILDCARD,),
        datasets=(WILDCARD,),
        linkable_features=(WILDCARD, BUILT_IN_LINKS),
        released_labels=(WILDCARD,),
        cell_columns=cell_columns,
        region_columns=(WILDCARD,),
        released_genes=(WILDCARD,),
        released_gene_profiles=(WILDCARD,),
        released_marker_profiles=(WILDCARD,),
        atlas_embedding=True,
        atlas_populations=True,
        atlas_profiles=True,
        atlas_metacells=True,
        min_metacell_donors=min_metacell_donors,
        accept_inconclusive=True,
    )
    write_policy(load_layout(node_directory).policy_path, policy)
