"""The process of a remote worker. It serves one connection of its site, and then restarts to clear its memory."""

import asyncio
import logging
import os
import resource
import sys
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from fedmatch.errors import UnavailableError
from fedmatch.method.self_test import check_kernels
from fedmatch.pki.pairs import create_pair_context
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.remote.datasets import RemoteDatasets
from fedmatch.site.daemon.workers.service import WorkerService
from fedmatch.site.storage.workers import WorkerConfig, read_worker_config
from fedmatch.storage.limits import read_memory_limit
from fedmatch.system import configure_allocator, get_default_thread_count
from fedmatch.transport.service import run_process

_LOGGER = logging.getLogger(__name__)


class SiteChannel(Channel):
    """Runs `serve_channel` once the handshake has ended, and closes when the site has been silent for the timeout."""

    def __init__(self, serve_channel: Callable[[Channel], Coroutine[Any, Any, None]]) -> None:
        super().__init__(messages.SiteToWorker)
        self._serve_channel, self.on_progress = serve_channel, self._end_silence

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._timer = asyncio.get_running_loop().call_later(messages.SILENCE_TIMEOUT_SECONDS, self.close)
        self._task = asyncio.create_task(self._serve_channel(self))

    def _end_silence(self) -> None:
        self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(messages.SILENCE_TIMEOUT_SECONDS, self.close)


def _restart_process() -> NoReturn:
    """A process that has held cells must end, also if its interpreter is gone."""
    try:
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
    except OSError as error:
        _LOGGER.error("cannot restart %s, so the worker ends: %s", sys.executable, error)
    finally:
        os._exit(1)


class _Listener:
    def __init__(self) -> None:
        self._site_channel: Channel | None = None
        """This reference to the channel also keeps its task alive after the transport has been closed."""
        self._datasets: RemoteDatasets | None = None

    async def handle_connection(self, channel: Channel) -> None:
        """A second process of the site, which may be a copy, is refused while the first is connected."""
        with closing(channel), suppress(OSError):
            match message := await channel.receive_message():
                case messages.Ping():
                    channel.send_message(
                        messages.Heartbeat((), tuple(self._datasets.digests if self._datasets else ()))
                    )
                    await channel.receive_message()
                case messages.Initialize() if self._site_channel is None:
                    await self._serve_site(channel, message)

    async def _serve_site(self, channel: Channel, message: messages.Initialize) -> None:
        self._site_channel = channel
        _LOGGER.info("the site has connected")
        service = WorkerService(channel, get_default_thread_count())
        self._datasets = RemoteDatasets(service.request_data, read_memory_limit() // 2)
        try:
            await service.serve_site(message, self._datasets.create_view)
        except* Exception as errors:
            _LOGGER.warning("restarting, because the site has disconnected or is silent: %r", errors.exceptions[0])
        _restart_process()


async def _listen(directory: Path, config: WorkerConfig) -> None:
    context = create_pair_context(directory, is_server=True)
    check_kernels()
    try:
        server = await asyncio.get_running_loop().create_server(
            partial(SiteChannel, _Listener().handle_connection), config.listen_host, config.port, ssl=context
        )
    except OSError as error:
        raise UnavailableError(f"cannot listen on {config.listen_host}:{config.port}: {error}") from error
    _LOGGER.info("listening on %s:%d", config.listen_host, config.port)
    with closing(server):
        await asyncio.Event().wait()


def run_worker(directory: Path) -> None:
    config = read_worker_config(directory)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core dump would put cells on the disk.
    configure_allocator()
    run_process(config.name, "worker", _listen(directory, config))
    os._exit(0)  # The interpreter would wait for threads that await the site's data.
