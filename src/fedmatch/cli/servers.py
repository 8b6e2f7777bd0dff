"""`fedmatch cluster servers` and `fedmatch cluster change-servers`."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli.node import parse_server
from fedmatch.cli.options import ClusterDirectory, JsonFlag, print_json

LIST_EPILOG = "Example: fedmatch cluster servers --cluster consortium"
CHANGE_EPILOG = "Example: fedmatch cluster change-servers --cluster consortium --add hub-4=https://hub-4.example:8443"


def list_cluster_servers(cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """List the consortium's servers. One that has not answered within 4 s is down."""
    from fedmatch.deploy.servers import list_servers

    entries = list_servers(cluster)
    if as_json:
        print_json(entries)
        return
    for entry in entries:
        print(f"{entry.name:<20} {entry.state:<8} {'up' if entry.is_reachable else 'down':<5} {entry.url}")


def change_cluster_servers(
    cluster: ClusterDirectory,
    added: Annotated[
        list[str] | None, typer.Option("--add", metavar="NAME=URL", help="A running server to add. Repeat it for each.")
    ] = None,
    removed: Annotated[
        list[str] | None, typer.Option("--remove", metavar="NAME", help="A server to remove. Repeat it for each.")
    ] = None,
    authority_directory: Annotated[
        Path | None, typer.Option("--authority", help="Directory of the CA. Default: CLUSTER/authority.")
    ] = None,
) -> None:
    """Add and remove servers while runs go on. Without --add or --remove, complete an interrupted change."""
    from fedmatch.deploy.servers import change_servers, list_absent_sites
    from fedmatch.transport.membership import MEMBERSHIP_FILE

    addresses = [parse_server(text, "--add") for text in added or ()]
    change = change_servers(cluster, authority_directory or cluster / "authority", addresses, removed or ())
    print(f"The servers are {', '.join(change.servers)}.")
    if change.lost_servers:
        print(f"No answer from {', '.join(change.lost_servers)}; the other servers and the sites supply those records.")
    if not (names := ", ".join(name for name in change.previous_servers if name not in change.servers)):
        return
    if sites := list_absent_sites(cluster):
        print(
            f"These sites are not connected to any of them: {', '.join(sites)}. A site learns of the change only from "
            f"a running server that it already knows. If none remains, give it a copy of {cluster / MEMBERSHIP_FILE} "
            f"and restart it, or keep {names} running until it has connected."
        )
    print(f"{'Then' if sites else 'Now'} stop {names}, and revoke each with `fedmatch certs revoke`.")
