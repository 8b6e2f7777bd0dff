"""The site's end of one worker process, and of a run in it."""

import socket
import subprocess
import sys
import weakref
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.spec import Spec
from fedmatch.site.daemon.computation import ModelLostError
from fedmatch.site.daemon.workers.channel import HEARTBEAT_SECONDS, Channel


class WorkerProcess:
    """The kernel kills the process when the thread that has created this object ends."""

    def __init__(self, thread_count: int, dataset_roots: Sequence[Path]) -> None:
        command = [
            sys.executable,
            "-P",
            "-m",
            "fedmatch.site.daemon.workers",
            *map(str, (thread_count, *dataset_roots)),
        ]
        own_socket, worker_socket = socket.socketpair()
        own_socket.settimeout(HEARTBEAT_SECONDS)
        self.control = Channel(own_socket)
        with worker_socket:
            # In its own process group, the worker gets no SIGINT from the site's terminal.
            self.process = subprocess.Popen(command, stdin=worker_socket.fileno(), process_group=0)
        self.is_ready = False
        self.dataset_digests: set[str] = set()
        """The datasets that it may have read."""
        self.models = weakref.WeakSet[RemoteModel]()

    def receive_report(self, timeout_seconds: float) -> Any:
        """Time for which this process is stopped too counts as at most one heartbeat interval."""
        for _ in range(round(timeout_seconds / HEARTBEAT_SECONDS) - 1):
            with suppress(TimeoutError):
                self.control.socket.recv(1, socket.MSG_PEEK)
                break
        return self.control.receive_object()

    def open_channel(self) -> Channel:
        own_socket, worker_socket = socket.socketpair()
        channel = Channel(own_socket)
        with worker_socket:
            socket.send_fds(self.control.socket, [b"\0"], [worker_socket.fileno()])
        return channel


class RemoteModel:
    """The `RunModel` that forwards its calls to an `EncodedModel` in `worker`. Freeing it frees that model."""

    def __init__(self, worker: WorkerProcess, dataset_digest: str, spec: Spec, selection: Selection | None) -> None:
        self._worker, self._inputs = worker, (dataset_digest, spec, selection)
        self._channel: Channel | None = None
        worker.dataset_digests.add(dataset_digest)
        worker.models.add(self)

    def execute_call(self, call: Call) -> CallOutput:
        try:
            if self._channel is None:
                self._channel = self._worker.open_channel()
                self._channel.send_object(self._inputs)
            self._channel.send_object(call)
            reply = self._channel.receive_object()
        except OSError as error:
            raise ModelLostError("the run's worker process has ended") from error
        if isinstance(reply, Exception):
            raise reply
        return reply
