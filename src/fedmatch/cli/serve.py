"""The commands that start a node."""

from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

from fedmatch.cli.options import NodeDirectory
from fedmatch.errors import InputError
from fedmatch.storage.files import create_directory, lock_directory, lock_storage_directory


def _run_node(directory: Path, role: str, serve: Callable[[Path], Coroutine[Any, Any, None]]) -> None:
    from fedmatch.pki.signatures import read_identity
    from fedmatch.transport.config import load_node_config
    from fedmatch.transport.service import run_service

    if (identity := read_identity(directory)).role != role:
        raise InputError(f"the certificate in {directory} is that of {identity}, expected a {role}")
    storage_directories = [directory / load_node_config(directory).data_directory] if role == "server" else []
    if role == "site":
        from fedmatch.site.state.identity import claim_mirror
        from fedmatch.site.storage.layout import REMOVED_RUNS, load_layout

        claim_mirror(layout := load_layout(directory), identity.name)
        with suppress(OSError):  # A removal that has to free a full disk could not create it.
            create_directory(directory / REMOVED_RUNS)
        storage_directories = [layout.data_directory, layout.mirror_directory]
    lock_directory(directory)
    for storage_directory in storage_directories:
        lock_storage_directory(storage_directory)
    run_service(directory, serve(directory))


def start_server(directory: NodeDirectory) -> None:
    """Run a server, which admits runs and drives their rounds."""
    from fedmatch.server.service import serve_server

    _run_node(directory, "server", serve_server)


def start_shard(directory: NodeDirectory) -> None:
    """Run a shard, which solves assignments. Start one for each core."""
    from fedmatch.shard.service import serve_shard

    _run_node(directory, "shard", serve_shard)


def start_site(directory: NodeDirectory) -> None:
    """Run the site. It dials the servers and opens no port."""
    from fedmatch.site.daemon.service import serve_site

    _run_node(directory, "site", serve_site)
