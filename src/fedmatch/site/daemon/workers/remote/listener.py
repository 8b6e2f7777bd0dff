"""The process of a remote worker. It serves one connection of its site, and then restarts to clear its memory."""

import asyncio
import logging
import os
import resource
import sys
from contextlib import closing, suppress
from pathlib import Path

from fedmatch.errors import UnavailableError
from fedmatch.method.self_test import check_kernels
from fedmatch.pki.pairs import create_pair_context
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.channel import BUFFER_BYTES, Channel
from fedmatch.site.daemon.workers.remote.datasets import RemoteDatasets
from fedmatch.site.daemon.workers.service import WorkerService
from fedmatch.site.storage.workers import WorkerConfig, read_worker_config
from fedmatch.storage.limits import read_memory_limit
from fedmatch.system import configure_allocator, get_default_thread_count
from fedmatch.transport.service import run_process

_LOGGER = logging.getLogger(__name__)


class _Listener:
    def __init__(self) -> None:
        self._is_serving = False

    async def handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """A second process of the site, which may be a copy, is refused while the first is connected."""
        channel = Channel(reader, writer, messages.SiteToWorker, messages.SILENCE_TIMEOUT_SECONDS)
        with closing(channel), suppress(OSError):
            match message := await channel.receive_message():
                case messages.Ping():
                    channel.send_message(messages.Heartbeat(()))
                    await channel.receive_message()
                case messages.Initialize() if not self._is_serving:
                    await self._serve_site(channel, message)

    async def _serve_site(self, channel: Channel, message: messages.Initialize) -> None:
        self._is_serving = True
        _LOGGER.info("the site has connected")
        service = WorkerService(channel, get_default_thread_count())
        try:
            await service.serve_site(
                message, RemoteDatasets(service.request_data, read_memory_limit() // 2).create_view
            )
        except* Exception as errors:
            _LOGGER.warning("restarting, because the connection to the site has ended: %r", errors.exceptions[0])
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


async def _listen(directory: Path, config: WorkerConfig) -> None:
    context = create_pair_context(directory, is_server=True)
    check_kernels()
    try:
        server = await asyncio.start_server(
            _Listener().handle_connection, config.listen_host, config.port, ssl=context, limit=BUFFER_BYTES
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
