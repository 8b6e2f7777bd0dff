"""Loopback TCP relays whose traffic can be held back in either direction."""

import asyncio
import json
import threading
from collections import Counter
from contextlib import contextmanager, suppress

from fedmatch.transport.config import ServerAddress
from fedmatch.transport.membership import MembershipStore

_POLL_SECONDS = 0.02


def get_relays_path(directory):
    """The file is beside the node's directory, because a restore replaces that."""
    return directory.with_name(f"{directory.name}.relays.json")


def use_relays(directory):
    """Make this process reach added servers through its own relays too. A membership has one URL for all nodes."""
    set_membership, path = MembershipStore._set_membership, get_relays_path(directory.absolute())

    def set_relayed_membership(store, membership):
        urls = json.loads(path.read_text()) if path.exists() else {}
        store._configured = store._configured | {name: ServerAddress(name, url) for name, url in urls.items()}
        set_membership(store, membership)

    MembershipStore._set_membership = set_relayed_membership


class Network:
    """A blocked direction delivers nothing, not even the end of a connection, until it is unblocked.

    That is how TCP behaves in a partition: it retransmits lost segments and never skips any.
    """

    def __init__(self):
        self._block_counts = Counter()
        self._lock = threading.Lock()
        self._listeners = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.idle_timeout_seconds = None
        """If set, a relay closes a connection that has been idle for this long, as some proxies do."""

    def close(self):
        async def cancel_tasks():
            for listener in self._listeners:
                listener.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(cancel_tasks(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def open_relay(self, client, server, server_port):
        """Return the port through which node `client` reaches node `server`."""

        async def relay_connection(client_reader, client_writer):
            writers = [client_writer]
            with suppress(OSError, asyncio.CancelledError):
                await self._wait_until_unblocked(client, server)
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port)
                writers.append(server_writer)
                await asyncio.gather(
                    self._copy_stream(client_reader, server_writer, client, server),
                    self._copy_stream(server_reader, client_writer, server, client),
                )
            for writer in writers:
                writer.close()

        start = asyncio.start_server(relay_connection, "127.0.0.1", 0)
        self._listeners.append(asyncio.run_coroutine_threadsafe(start, self._loop).result())
        return self._listeners[-1].sockets[0].getsockname()[1]

    @contextmanager
    def block_directions(self, directions):
        """Block each (sender, receiver) in `directions`."""
        with self._lock:
            self._block_counts.update(directions)
        try:
            yield
        finally:
            with self._lock:
                self._block_counts.subtract(directions)

    async def _wait_until_unblocked(self, sender, receiver):
        while self._block_counts[sender, receiver]:
            await asyncio.sleep(_POLL_SECONDS)

    async def _copy_stream(self, reader, writer, sender, receiver):
        with suppress(OSError):
            while data := await asyncio.wait_for(reader.read(1 << 18), self.idle_timeout_seconds):
                await self._wait_until_unblocked(sender, receiver)
                writer.write(data)
                await writer.drain()
        await self._wait_until_unblocked(sender, receiver)
        writer.close()
