"""The server's end of `fedmatch.transport.tls_process`. See journal/burst-server.md."""

import asyncio
import logging
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.pki.tls import PeerCertificate

logger = logging.getLogger(__name__)

_MAX_REPORT_BYTES = 4096
_RESTART_DELAY_SECONDS = 0.25
ServeSocket = Callable[[socket.socket, PeerCertificate], Awaitable[None]]


class TlsSupervisor:
    """Starts the process, and replaces it if it ends. All its connections end with it, and the peers dial again."""

    def __init__(self, directory: Path, host: str, port: int, serve_socket: ServeSocket) -> None:
        self._directory, self._host, self.port, self._serve_socket = directory, host, port, serve_socket
        self._tasks: set[asyncio.Future[None]] = set()

    async def start(self) -> None:
        """Return once the process listens, or raise `OSError`."""
        await self._start_process()
        self._start_task(self._supervise_continuously())

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._stop_process()

    def _start_task(self, awaitable: Awaitable[None]) -> None:
        self._tasks.add(task := asyncio.ensure_future(awaitable))
        task.add_done_callback(self._tasks.discard)

    async def _start_process(self) -> None:
        arguments = map(str, (self._directory, self._host, self.port))
        command = [sys.executable, "-P", "-m", "fedmatch.transport.tls_process", *arguments]
        self._control, process_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._control.setblocking(False)
        with process_socket:
            # In its own process group, it gets no SIGINT from the server's terminal.
            self.process = subprocess.Popen(command, stdin=process_socket.fileno(), process_group=0)
        try:
            data = await asyncio.get_running_loop().sock_recv(self._control, _MAX_REPORT_BYTES)
            report = msgspec.json.decode(data) if data else "the process for TLS has ended"
            if not isinstance(report, int):
                raise OSError(None, report)
        except BaseException:
            self._stop_process()
            raise
        self.port = report

    def _stop_process(self) -> None:
        if self._control.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._control)
            self._control.close()
        self.process.kill()
        self.process.wait()

    async def _supervise_continuously(self) -> None:
        while True:
            has_ended = asyncio.Event()
            asyncio.get_running_loop().add_reader(self._control, self._receive_connections, has_ended)
            await has_ended.wait()
            self._stop_process()
            logger.warning("the process for TLS has ended with code %d", self.process.returncode)
            await self._restart_process()

    async def _restart_process(self) -> None:
        while True:
            await asyncio.sleep(_RESTART_DELAY_SECONDS)
            try:
                return await self._start_process()
            except OSError as error:
                logger.error("cannot listen on %s:%d: %s", self._host, self.port, error.strerror)

    def _receive_connections(self, has_ended: asyncio.Event) -> None:
        with suppress(BlockingIOError):
            while (report := socket.recv_fds(self._control, _MAX_REPORT_BYTES, 1))[0]:
                certificate = msgspec.json.decode(report[0], type=PeerCertificate)
                if not report[1]:
                    logger.warning("dropped a connection of %s: too many open files", certificate.identity)
                for descriptor in report[1]:
                    self._start_task(self._serve_socket(socket.socket(fileno=descriptor), certificate))
            has_ended.set()
