"""Starts a worker process on the site's machine."""

import asyncio
import logging
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, closing
from pathlib import Path

from fedmatch.site.daemon.workers.channel import BUFFER_BYTES, Channel
from fedmatch.site.daemon.workers.messages import WorkerToSite

_LOGGER = logging.getLogger(__name__)


@asynccontextmanager
async def start_local_worker(thread_count: int, dataset_roots: Sequence[Path]) -> AsyncIterator[Channel]:
    """The process is killed on exit, and by the kernel when the site ends."""
    command = [sys.executable, "-P", "-m", "fedmatch.site.daemon.workers", *map(str, (thread_count, *dataset_roots))]
    own_socket, worker_socket = socket.socketpair()
    with worker_socket:
        # In its own process group, the worker gets no SIGINT from the site's terminal.
        process = subprocess.Popen(command, stdin=worker_socket.fileno(), process_group=0)
    try:
        streams = await asyncio.open_unix_connection(sock=own_socket, limit=BUFFER_BYTES)
        with closing(Channel(*streams, WorkerToSite)) as channel:
            yield channel
    finally:
        process.kill()
        _LOGGER.warning("worker process %d has ended with code %d", process.pid, await asyncio.to_thread(process.wait))
