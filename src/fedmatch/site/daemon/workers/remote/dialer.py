"""The site's connections to its remote workers."""

import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from typing import NamedTuple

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


class _ProbeResult(NamedTuple):
    cause: str | None
    """Why the worker is unavailable or still holds an erased dataset, or None."""
    may_hold_cells: bool = False
    """False if it has answered without the erased datasets, or if its machine reports that it is not running."""


async def _probe_worker(directory: Path, erased_digests: Collection[str], timeout_seconds: float) -> _ProbeResult:
    result = _ProbeResult("it does not answer", may_hold_cells=True)
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            while True:
                try:
                    async with dial_worker(directory) as channel:
                        channel.send_message(messages.Ping())
                        reply = await channel.receive_message()
                    if isinstance(reply, messages.Heartbeat) and set(reply.held_digests).isdisjoint(erased_digests):
                        return _ProbeResult(None)
                    result = _ProbeResult("it has not restarted since it read the dataset", may_hold_cells=True)
                except (FedmatchError, OSError) as error:
                    result = _ProbeResult(str(error), not isinstance(error.__cause__, ConnectionRefusedError))
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
    return result


def _probe_all(
    site_directory: Path, erased_digests: Collection[str], timeout_seconds: float
) -> dict[str, _ProbeResult]:
    directories = list_worker_directories(site_directory)

    async def gather_results() -> list[_ProbeResult]:
        return await asyncio.gather(*(_probe_worker(path, erased_digests, timeout_seconds) for path in directories))

    results = asyncio.run(gather_results()) if directories else []
    return {directory.name: result for directory, result in zip(directories, results, strict=True)}


def probe_workers(site_directory: Path, timeout_seconds: float = _PROBE_SECONDS) -> dict[str, str | None]:
    """Return, for each admitted worker, None if it answers, or else the cause."""
    return {name: result.cause for name, result in _probe_all(site_directory, (), timeout_seconds).items()}


def list_uncleared_workers(site_directory: Path, erased_digests: Collection[str]) -> list[str]:
    """Wait until no worker holds any of `erased_digests`, and return a message for each one that may still do so."""
    results = _probe_all(site_directory, erased_digests, _PROBE_SECONDS) if erased_digests else {}
    return [
        f"worker {name} may still hold the erased cells in its memory: {result.cause}. Reset its machine and repeat "
        f"this command; if the machine is off, run `fedmatch site remove-worker {name}`"
        for name, result in results.items()
        if result.may_hold_cells
    ]
