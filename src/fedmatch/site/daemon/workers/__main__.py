"""A worker process. Its arguments are the thread count and the site's dataset roots.

Standard input is the control channel. It brings the digests of the datasets to preload, and then one socket for each
run. The worker replies with its version, and then sends heartbeats that name the datasets in which it has found damage.
"""

import gc
import os
import socket
import sys
import threading
import time
import traceback
from contextlib import suppress
from functools import cache, lru_cache, partial
from pathlib import Path

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError, VerifiedDataset
from fedmatch.method.self_test import check_kernels
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.computation import EncodedModel, create_executors
from fedmatch.site.daemon.workers.channel import HEARTBEAT_SECONDS, Channel
from fedmatch.site.storage.datasets import open_copies
from fedmatch.system import configure_allocator, exit_with_parent


class _Worker:
    def __init__(self, control: Channel, thread_count: int, dataset_roots: list[Path]) -> None:
        self._control, self._dataset_roots = control, dataset_roots
        self._executors = create_executors(thread_count)
        self._damaged_digests: set[str] = set()
        self._get_dataset = cache(self._open_dataset)
        self._get_view = lru_cache(maxsize=1)(self._create_view)
        """The arrays by meta-cell of the last dataset stay in memory."""

    def serve_site(self) -> None:
        """Raise `OSError` when the site process ends."""
        preloaded_digests = self._control.receive_object()
        check_kernels()
        for digest in preloaded_digests:
            with suppress(DamagedDatasetError):
                _load_arrays(self._get_view(digest))
        gc.freeze()
        self._control.send_object(NODE_VERSION)
        threading.Thread(target=self._accept_runs, daemon=True).start()
        while True:
            time.sleep(HEARTBEAT_SECONDS)
            self._control.send_object([self._damaged_digests.pop() for _ in range(len(self._damaged_digests))])

    def _open_dataset(self, digest: str) -> VerifiedDataset:
        """A withdrawal writes to directories of another name, so a run never reads the redacted dataset."""
        return open_copies([root / digest for root in self._dataset_roots], partial(self._damaged_digests.add, digest))

    def _create_view(self, digest: str) -> PreparedDataset:
        return self._get_dataset(digest).create_view()

    def _accept_runs(self) -> None:
        try:
            while descriptors := socket.recv_fds(self._control.socket, 1, 1)[1]:
                threading.Thread(target=self._serve_run, args=descriptors, daemon=True).start()
        finally:
            os._exit(1)

    def _serve_run(self, descriptor: int) -> None:
        """Each request is a call of the run's model. The reply is its output, or the exception."""
        channel, model = Channel(socket.socket(fileno=descriptor)), None
        with suppress(OSError):
            digest, spec, selection = channel.receive_object()
            while call := channel.receive_object():
                try:
                    model = model or EncodedModel(self._executors, self._get_view(digest), spec, selection)
                    channel.send_object(model.execute_call(call))
                except Exception as error:
                    error.add_note(traceback.format_exc())
                    channel.send_object(error)


def _load_arrays(dataset: PreparedDataset) -> None:
    """Read each array of the method, or verify its file if the method reads it in parts."""
    for name in dir(CalledDataset):
        getattr(getattr(dataset, name, None), "shape", None)


if __name__ == "__main__":
    exit_with_parent()
    configure_allocator()
    with suppress(ConnectionError):
        _Worker(Channel(socket.socket(fileno=0)), int(sys.argv[1]), list(map(Path, sys.argv[2:]))).serve_site()
