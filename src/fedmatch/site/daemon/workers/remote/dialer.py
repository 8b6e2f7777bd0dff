"""The site's connections to its remote workers."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.pairs import create_pair_context
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.storage.workers import list_worker_directories, read_worker_config

_CONNECT_TIMEOUT_SECONDS = 3.0
_PROBE_SECONDS = 10.0
"""A worker that restarts does not listen for a few seconds."""
_PROBE_INTERVAL_SECONDS = 0.25


@asynccontextmanager
async def dial_worker(directory: Path) -> AsyncIterator[Channel]:
    """`directory` is the site's for that worker."""
    config = await asyncio.to_thread(read_worker_config, directory)
    context = await asyncio.to_thread(create_pair_context, directory, is_server=False)
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            _, channel = await asyncio.get_running_loop().create_connection(
                lambda: Channel(messages.WorkerToSite), config.host, config.port, ssl=context
            )
    except OSError as error:
        raise UnavailableError(f"cannot reach {config.host}:{config.port}: {str(error) or 'timed out'}") from error
    with closing(channel):
        yield channel


async def _probe_worker(directory: Path, timeout_seconds: float) -> str | None:
    cause = "it does not answer"
    try:
        async with asyncio.timeout(timeout_seconds):
            while True:
                try:
                    async with dial_worker(directory) as channel:
                        channel.send_message(messages.Ping())
                        await channel.receive_message()
                    return None
                except (FedmatchError, OSError) as error:
                    cause = str(error)
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
    except TimeoutError:
        return cause


def probe_workers(site_directory: Path, timeout_seconds: float = _PROBE_SECONDS) -> dict[str, str | None]:
    """Return, for each admitted worker, None if it answers, or else the cause."""
    directories = list_worker_directories(site_directory)

    async def probe_all() -> list[str | None]:
        return await asyncio.gather(*(_probe_worker(directory, timeout_seconds) for directory in directories))

    causes = asyncio.run(probe_all()) if directories else []
    return {directory.name: cause for directory, cause in zip(directories, causes, strict=True)}
