"""A shard's connections: to three servers, to a fallback while none of them can use it, and to any without a shard."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import rank_servers
from fedmatch.transport.config import NodeConfig, ServerAddress
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import maintain_connection
from fedmatch.transport.events import wait_for_event
from fedmatch.transport.gossip import exchange_membership, store_membership
from fedmatch.transport.membership import MembershipStore

_SERVER_LINK = LinkOptions(messages.ServerToShard, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=0.4)
_SERVER_COUNT = 3
_FALLBACK_DELAY_SECONDS = 0.5
_STATUS_TIMEOUT_SECONDS = 2.0
"""A server that sends no status has another version, and does not use this shard."""
_LOAD_DELAY_SECONDS = 0.025
"""A shorter solve, or a shorter interval between two solves, is not reported to the other servers."""


class _Readiness:
    """Whether the server of any of a group of connections can use the shard."""

    def __init__(self) -> None:
        self.is_ready, self.is_unready = asyncio.Event(), asyncio.Event()
        self.is_unready.set()
        self._ready_connections: set[Connection] = set()

    def update_connection(self, connection: Connection, is_ready: bool) -> None:
        (self._ready_connections.add if is_ready else self._ready_connections.discard)(connection)
        (self.is_ready if self._ready_connections else self.is_unready).set()
        (self.is_unready if self._ready_connections else self.is_ready).clear()


class ServerLinks:
    def __init__(
        self,
        directory: Path,
        config: NodeConfig,
        solve_round: Callable[[messages.Solve], Awaitable[messages.Solved]],
        align_atlas: Callable[[messages.Align], Awaitable[messages.Aligned]],
    ) -> None:
        self._align_atlas = align_atlas
        self._directory, self._config, self._solve_round = directory, config, solve_round
        self._status = messages.ShardStatus("", messages.NODE_VERSION.algorithm, messages.NODE_VERSION.protocol)
        self._members = MembershipStore(directory, config)
        self._is_membership_changed, self._is_status_changed = asyncio.Event(), asyncio.Event()
        self._servers = self._rank_servers()
        self._readiness = _Readiness()
        self._dials: dict[ServerAddress, asyncio.Task[None]] = {}
        self._sent_statuses: dict[Connection, messages.ShardStatus] = {}
        """The last status that was sent to each server that has the shard's version."""
        self._solve_counts = Counter[str]()

    def _rank_servers(self) -> list[ServerAddress]:
        """Return the servers, the home first. One that has joined later becomes the home of its share of the shards."""
        addresses, configured = self._members.addresses, [server.name for server in self._config.servers]
        ranked = rank_servers(read_identity(self._directory).name, addresses)
        names = [name for name in ranked[:1] if name not in configured] + configured[:1] + ranked
        return [addresses[name] for name in dict.fromkeys(names) if name in addresses]

    async def serve_continuously(self) -> None:
        async with asyncio.TaskGroup() as self._tasks:
            self._tasks.create_task(self._report_continuously())
            while True:
                for address in self._servers[:_SERVER_COUNT]:
                    self._start_dial(address, self._readiness)
                fallback = self._tasks.create_task(self._follow_readiness())
                await self._is_membership_changed.wait()
                self._is_membership_changed.clear()
                fallback.cancel()
                self._tasks.create_task(store_membership(self._members))
                self._servers = self._rank_servers()
                self._is_status_changed.set()
                for address in self._dials.keys() - self._servers[:_SERVER_COUNT]:
                    self._dials.pop(address).cancel()

    def _start_dial(self, address: ServerAddress, readiness: _Readiness) -> None:
        if address not in self._dials:
            serve_server = partial(self._serve_server, readiness)
            self._dials[address] = self._tasks.create_task(self._attach_to_servers([address], serve_server))

    def _find_reassignment(self, server: str) -> ServerAddress | None:
        return next((item for item in self._dials.keys() - self._servers[:_SERVER_COUNT] if item.name == server), None)

    async def _attach_to_servers(
        self, servers: Sequence[ServerAddress], on_connection: Callable[[Connection], Awaitable[None]]
    ) -> None:
        await maintain_connection(
            self._directory, servers, messages.SHARD_PATH, _SERVER_LINK, on_connection, self._config.proxy
        )

    async def _follow_readiness(self) -> None:
        while True:
            await self._readiness.is_unready.wait()
            fallback = asyncio.create_task(self._attach_to_fallback())
            try:
                await self._readiness.is_ready.wait()
            finally:
                fallback.cancel()

    async def _attach_to_fallback(self) -> None:
        servers = [address for address in self._servers if address not in self._dials]

        async def serve_while_ready(connection: Connection) -> None:
            readiness = _Readiness()
            service = asyncio.create_task(self._serve_server(readiness, connection))
            try:
                if await wait_for_event(readiness.is_ready, _STATUS_TIMEOUT_SECONDS):
                    await readiness.is_unready.wait()
            finally:
                service.cancel()
            servers.sort(key=lambda server: server.name == connection.peer.name)  # The next dial tries it last.

        await asyncio.sleep(_FALLBACK_DELAY_SECONDS)
        await self._attach_to_servers(servers, serve_while_ready)

    def _get_status(self, server: str) -> messages.ShardStatus:
        is_busy_elsewhere = self._solve_counts.total() > self._solve_counts[server]
        return replace(self._status, is_home=server == self._servers[0].name, is_busy_elsewhere=is_busy_elsewhere)

    async def _report_continuously(self) -> None:
        while True:
            await self._is_status_changed.wait()
            await asyncio.sleep(_LOAD_DELAY_SECONDS)
            self._is_status_changed.clear()
            for connection, sent_status in self._sent_statuses.items():
                if (status := self._get_status(connection.peer.name)) != sent_status:
                    self._sent_statuses[connection] = status
                    connection.notify(status)

    async def _serve_server(self, readiness: _Readiness, connection: Connection) -> None:
        peer_name = connection.peer.name

        async def handle_message(_: Connection, message: messages.ServerToShard) -> messages.ShardToServer | None:
            match message:
                case messages.Align():
                    return await self._align_atlas(message)
                case messages.Solve():
                    return await self._count_solve(peer_name, message)
                case messages.ServerStatus(has_other_shard=True) if address := self._find_reassignment(peer_name):
                    self._dials.pop(address).cancel()  # The reassignment rested on an outdated status.
                case messages.ServerStatus() if not connection.is_closed:
                    readiness.update_connection(connection, message.is_ready)
                    self._sent_statuses.setdefault(connection, first_status)
                    self._is_status_changed.set()
                    await self._exchange_membership(connection, message)
                case messages.AttachToServer(server) if server in self._members.addresses:
                    self._start_dial(self._members.addresses[server], _Readiness())
            return None

        connection.notify(first_status := self._get_status(connection.peer.name))
        try:
            await connection.serve(handle_message)
        finally:
            readiness.update_connection(connection, False)
            self._sent_statuses.pop(connection, None)

    async def _exchange_membership(self, connection: Connection, status: messages.ServerStatus) -> None:
        membership = self._members.membership
        await exchange_membership(self._members, connection, status)
        if self._members.membership is not membership:
            self._is_membership_changed.set()

    async def _count_solve(self, server: str, message: messages.Solve) -> messages.Solved:
        self._solve_counts[server] += 1
        self._is_status_changed.set()
        try:
            return await self._solve_round(message)
        finally:
            self._solve_counts[server] -= 1
            self._is_status_changed.set()
