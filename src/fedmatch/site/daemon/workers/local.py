"""Starts a worker process on the site's machine."""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from fedmatch.pki.credentials import load_credentials
from fedmatch.site.daemon.workers.channel import Channel, open_socket_channel
from fedmatch.site.daemon.workers.messages import WorkerToSite
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)


class LocalWorker(NamedTuple):
    process: subprocess.Popen[bytes]
    channel: Channel

    def kill(self) -> asyncio.Future[int]:
        """Return the future of the exit code, which the caller need not await."""
        self.process.kill()
        self.channel.close()
        return asyncio.get_running_loop().run_in_executor(None, self.process.wait)


async def start_local_worker(layout: SiteLayout, thread_count: int, added_niceness: int = 0) -> LocalWorker:
    """The kernel kills the process when the site ends."""
    site = (await asyncio.to_thread(load_credentials, layout.directory)).identity.name
    arguments = map(str, (site, thread_count, layout.directory, *layout.dataset_roots))
    command = [sys.executable, "-P", "-m", "fedmatch.site.daemon.workers", *arguments]
    own_socket, worker_socket = socket.socketpair()
    with worker_socket:
        channel = await open_socket_channel(own_socket, WorkerToSite)
        # In its own process group, the worker gets no SIGINT from the site's terminal.
        process = subprocess.Popen(command, stdin=worker_socket.fileno(), process_group=0)
    with suppress(OSError):  # A system call filter may forbid it.
        os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + added_niceness)
    return LocalWorker(process, channel)


@asynccontextmanager
async def open_local_channel(layout: SiteLayout, thread_count: int) -> AsyncIterator[Channel]:
    """Yield the channel of a new worker, which is killed on exit."""
    worker = await start_local_worker(layout, thread_count)
    try:
        yield worker.channel
    finally:
        _LOGGER.warning("worker process %d has ended with code %d", worker.process.pid, await worker.kill())
