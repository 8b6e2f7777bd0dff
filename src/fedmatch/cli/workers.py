"""`fedmatch site worker`, and the steward's commands that admit and remove one."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli.options import NodeDirectory

app = typer.Typer()
_WorkerName = Annotated[str, typer.Argument(metavar="NAME", help="Lower-case letters, digits and hyphens.")]


@app.command(
    "add-worker",
    epilog="Example: fedmatch site add-worker w1 --host w1.north.example --port 8445 --output w1 --directory site",
)
def add_site_worker(
    name: _WorkerName,
    directory: NodeDirectory,
    host: Annotated[str, typer.Option(help="The worker's machine, inside the hospital.")],
    port: Annotated[int, typer.Option(min=1, max=65535, help="The port on which the worker listens.")],
    output_directory: Annotated[Path, typer.Option("--output", help="A new directory, for the worker's machine.")],
    listen_host: Annotated[str | None, typer.Option(help="The address to listen on. Default: --host.")] = None,
) -> None:
    """Let another machine compute for this site. It receives the prepared values of single cells."""
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.site.storage.workers import WorkerConfig, admit_worker

    if not host:
        raise typer.BadParameter("it is empty", param_hint="--host")
    admit_worker(
        load_layout(directory).directory, WorkerConfig(name, host, port, listen_host or host), output_directory
    )
    print(f"Move {output_directory}, which holds a private key, to {host}, and run there:")
    print(f"  fedmatch site worker --directory {output_directory.name}")


@app.command("remove-worker", epilog="Example: fedmatch site remove-worker w1 --directory site")
def remove_site_worker(name: _WorkerName, directory: NodeDirectory) -> None:
    """Revoke a worker. A serving site disconnects it within seconds, and moves its runs."""
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.site.storage.workers import remove_worker

    remove_worker(load_layout(directory).directory, name)
    print(f"Worker {name} is removed.")


@app.command("worker", epilog="Example: fedmatch site worker --directory w1")
def start_worker(directory: NodeDirectory) -> None:
    """Compute for the site that has written this directory with `site add-worker`."""
    from fedmatch.site.daemon.workers.remote.listener import run_worker

    run_worker(directory)
