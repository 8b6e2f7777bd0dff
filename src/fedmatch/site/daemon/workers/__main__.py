"""A worker process on the site's machine. Its arguments are the site's name, the thread count, the site's directory
and its dataset roots. Standard input is its channel to the site.
"""

import os
import select
import socket
import sys
from functools import cache, partial
from pathlib import Path

import uvloop

from fedmatch.datasets.verified import VerifiedDataset
from fedmatch.method.self_test import check_kernels
from fedmatch.numerics.kernels import load_compiler
from fedmatch.site.daemon.workers.channel import open_socket_channel
from fedmatch.site.daemon.workers.messages import SiteToWorker
from fedmatch.site.daemon.workers.service import WorkerService
from fedmatch.site.storage.datasets import open_copies
from fedmatch.system import configure_allocator, exit_with_parent
from fedmatch.transport.json_log import configure_logging


async def _serve_parent(thread_count: int, site_directory: Path, *dataset_roots: Path) -> None:
    channel = await open_socket_channel(socket.socket(fileno=os.dup(0)), SiteToWorker)
    service = WorkerService(channel, thread_count, site_directory)

    @cache
    def open_dataset(digest: str) -> VerifiedDataset:
        """A withdrawal writes to directories of another name, so a run never reads the redacted dataset."""
        return open_copies([root / digest for root in dataset_roots], partial(service.damaged_digests.add, digest))

    try:
        first_message = await channel.receive_message()
        await service.serve_site(first_message, lambda digest: open_dataset(digest).create_view(), check_kernels)
    except* ConnectionError:
        os._exit(0)  # The interpreter would wait for the calls in progress.


if __name__ == "__main__":
    exit_with_parent()
    configure_allocator()
    configure_logging(sys.argv[1], "worker")
    if not select.select([0], [], [], 0)[0]:  # A starting site sends nothing until it has checked the kernels.
        load_compiler()
    uvloop.run(_serve_parent(int(sys.argv[2]), *map(Path, sys.argv[3:])))
