"""`fedmatch dashboard`."""

from contextlib import suppress
from typing import Annotated

import typer

from fedmatch.cli.options import ClusterDirectory

EPILOG = "Example: fedmatch dashboard --cluster DIR --port 8765"


def start_dashboard(
    cluster: ClusterDirectory,
    port: Annotated[int, typer.Option(min=0, max=65535, help="Port on 127.0.0.1; 0 selects a free one.")] = 0,
) -> None:
    """Serve a live page of sites, servers, shards and runs on this machine, until interrupted."""
    import asyncio

    from fedmatch.report.dashboard import serve_dashboard

    async def serve_forever() -> None:
        async with serve_dashboard(cluster, port) as url:
            print(f"Dashboard: {url}")
            print(
                "Anyone on this machine who has this URL can act with your certificate. Stop with Ctrl-C.", flush=True
            )
            await asyncio.Event().wait()

    with suppress(KeyboardInterrupt):
        asyncio.run(serve_forever())
