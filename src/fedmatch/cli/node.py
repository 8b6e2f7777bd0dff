"""`fedmatch init` and `fedmatch check`: the setup of a node of any role."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli.certs import request_certificate
from fedmatch.cli.exit_codes import ExitCode
from fedmatch.cli.options import JsonFlag, NodeDirectory, print_json
from fedmatch.errors import InputError
from fedmatch.pki.identity import Role, validate_name
from fedmatch.storage.files import create_directory, write_file
from fedmatch.storage.paths import make_absolute
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, ServerAddress, write_node_config

INIT_EPILOG = "Example: fedmatch init site --directory site --name hospital-a --server hub=https://hub.example:8443"
CHECK_EPILOG = "Example: fedmatch check --directory site"


def parse_server(text: str, option: str = "--server") -> ServerAddress:
    name, separator, url = text.partition("=")
    if not separator:
        raise InputError(f"{option} must have the form NAME=https://HOST:PORT, got {text!r}")
    return ServerAddress(name, url)


def create_node(
    role: Annotated[Role, typer.Argument(help="The node's role.")],
    directory: NodeDirectory,
    name: Annotated[str, typer.Option(help="Name of the node: lower-case letters, digits and hyphens.")],
    servers: Annotated[
        list[str] | None, typer.Option("--server", metavar="NAME=URL", help="A server to dial. Repeat it for each.")
    ] = None,
    mirror_directory: Annotated[
        Path | None, typer.Option("--mirror", help="Site: a directory on a second disk. Default: DIRECTORY/mirror.")
    ] = None,
    proxy: Annotated[str | None, typer.Option(help="An HTTP proxy, as http://HOST:PORT.")] = None,
    listen_host: Annotated[str, typer.Option(help="Server: the address to listen on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="Server (required): the port.")] = 0,
) -> None:
    """Create a node's directory: node.toml, a private key, a signing request and, for a site, a closed policy."""
    from fedmatch.site.governance.policy import POLICY_TEMPLATE
    from fedmatch.site.state.identity import claim_mirror
    from fedmatch.site.storage.layout import SiteLayout

    validate_name(name)
    if (directory / CONFIG_FILE).exists():
        raise InputError(f"{directory / CONFIG_FILE} already exists; edit it instead")
    if role == "server" and not port:
        raise InputError("a server needs --port")
    if role != "server" and not servers:
        raise InputError(f"a {role} needs at least one --server NAME=https://HOST:PORT")
    mirror = "mirror" if mirror_directory is None else str(make_absolute(mirror_directory))
    config = NodeConfig(
        servers=tuple(map(parse_server, servers or ())),
        listen_host=listen_host,
        listen_port=port,
        mirror_directory=mirror if role == "site" else None,
        proxy=proxy,
    )
    layout = SiteLayout(directory, config)
    create_directory(layout.mirror_directory if role == "site" else directory)
    if role == "site":
        claim_mirror(layout, name)
    request_certificate(directory, name, role)
    if role == "site" and not layout.policy_path.exists():
        write_file(layout.policy_path, POLICY_TEMPLATE.encode())
        print(f"{layout.policy_path} forbids everything until you edit it.")
    write_node_config(directory, config)


def check_node(
    directory: NodeDirectory,
    awaited_sites: Annotated[
        list[str] | None,
        typer.Option("--wait-for", metavar="SITE", help="Researcher: first wait until this site publishes a dataset."),
    ] = None,
    timeout_seconds: Annotated[float, typer.Option("--timeout", min=0, help="For --wait-for, in seconds.")] = 300,
    as_json: JsonFlag = False,
) -> None:
    """Check a node's certificate, policy and storage, and its route to each server. Exits with 1 on a problem."""
    from fedmatch.deploy.diagnosis import diagnose_node

    findings = []
    for finding in diagnose_node(directory, awaited_sites or (), timeout_seconds):
        findings.append(finding)
        if not as_json:
            verdict = "WARN" if finding.is_warning else "ok" if finding.is_ok else "FAILED"
            print(f"{verdict:<7}{finding.subject}: {finding.detail}", flush=True)
    if as_json:
        print_json(findings)
    if not all(finding.is_ok for finding in findings):
        raise typer.Exit(ExitCode.ERROR)
