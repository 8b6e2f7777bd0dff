"""`fedmatch cluster`: a synthetic consortium on this machine, or the files of one on many machines."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli import servers
from fedmatch.cli.options import DEFAULT_METACELL_COUNT, MetacellCount, Seed
from fedmatch.cli.progress import show_progress
from fedmatch.errors import InputError
from fedmatch.transport.config import NodeConfig

app = typer.Typer(help="Run a synthetic consortium on this machine, or deploy one on many.", no_args_is_help=True)
app.command("servers", epilog=servers.LIST_EPILOG)(servers.list_cluster_servers)
app.command("change-servers", epilog=servers.CHANGE_EPILOG)(servers.change_cluster_servers)

_Directory = Annotated[Path, typer.Option("--directory", help="Directory of the cluster.")]


@app.command("up", epilog="Example: fedmatch cluster up --directory cluster --sites 4 --cells 50000 --servers 3")
def start_consortium(
    directory: _Directory,
    site_count: Annotated[int, typer.Option("--sites", min=2, max=1000, help="protein-1, rna-1, protein-2, ...")] = 2,
    cell_count: Annotated[int, typer.Option("--cells", min=1000, help="Cells per site.")] = 20_000,
    shard_count: Annotated[int, typer.Option("--shards", min=1, max=1000, help="Shard processes.")] = 2,
    server_count: Annotated[int, typer.Option("--servers", min=1, max=64, help="Server processes.")] = 1,
    metacell_count: MetacellCount = DEFAULT_METACELL_COUNT,
    seed: Seed = 0,
    deadline_seconds: Annotated[
        float, typer.Option("--round-deadline", min=1, help="Seconds of a site's absence before its runs pause.")
    ] = NodeConfig().round_deadline_seconds,
) -> None:
    """Create a cluster and return when it is ready. For an existing cluster, start the nodes that are not running."""
    from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster, upgrade_site_dataset
    from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster

    sites = describe_sites([cell_count] * site_count, seed)
    if (directory / MANIFEST_NAME).exists():
        cluster = LocalCluster(directory)
        if cluster.list_unprepared_sites() - sites.keys():
            raise InputError(f"the cluster in {directory} is incomplete; repeat the options that created it")
        for name in cluster.list_names("site"):
            upgrade_site_dataset(cluster, name)
    else:
        defaults = NodeConfig(round_deadline_seconds=deadline_seconds)
        cluster = LocalCluster.create(directory, list(sites), server_count, shard_count, defaults)
    with show_progress() as report_progress:
        prepare_sites(cluster, sites, metacell_count, report_progress)
    start_cluster(cluster)
    counts = ", ".join(f"{len(cluster.list_names(role))} {role}(s)" for role in ("site", "server", "shard"))
    print(f"The cluster in {directory} is ready: {counts}.")
    print(f"Try: fedmatch run submit --cluster {directory} --protein-site protein-1 --rna-site rna-1")


@app.command("down", epilog="Example: fedmatch cluster down --directory cluster")
def stop_consortium(directory: _Directory) -> None:
    """Stop the cluster's processes. Its data stays, and `cluster up` starts it again."""
    from fedmatch.deploy.local import LocalCluster

    print(f"Stopped {LocalCluster(directory).stop_processes()} processes.")


@app.command("deploy", epilog="Example: fedmatch cluster deploy --inventory inventory.toml --directory consortium")
def deploy_consortium(
    inventory_path: Annotated[
        Path, typer.Option("--inventory", help="TOML file with each node's host, role and port.")
    ],
    directory: _Directory,
) -> None:
    """Write each machine's configuration, certificate, start script and systemd unit. Repeat it to add nodes."""
    from fedmatch.deploy.deployment import RESEARCHER_DIRECTORY_NAME, load_inventory, write_deployment
    from fedmatch.transport.membership import read_server_names

    inventory = load_inventory(inventory_path)
    write_deployment(inventory, directory)
    print(f"Wrote {len(inventory.nodes)} node directories to {directory / 'nodes'}.")
    print(f"Copy each to {inventory.install_directory}/NAME on its host, and run its start.sh or install its unit.")
    print(f"Give the researcher only {directory / RESEARCHER_DIRECTORY_NAME}: the rest holds the CA's and nodes' keys.")
    if set(members := read_server_names(directory)) != {node.name for node in inventory.nodes if node.role == "server"}:
        print(f"The servers remain {', '.join(members)} until you run `fedmatch cluster change-servers`.")
