"""The shard process. It stores nothing: slots exist here only in memory, during a solve."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from aiohttp import web
from prometheus_client import Summary

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.errors import InputError
from fedmatch.method.self_test import check_kernels
from fedmatch.method.shard.lead import solve_round
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES
from fedmatch.protocol.versions import compute_digest
from fedmatch.shard.scans import RemoteScanPool, ScanSession
from fedmatch.shard.worker import Worker
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import accept, maintain_connection, start_listener
from fedmatch.transport.events import wait_for_event
from fedmatch.transport.gossip import exchange_membership
from fedmatch.transport.membership import MembershipStore

_LOGGER = logging.getLogger(__name__)
_SERVER_LINK = LinkOptions(messages.ServerToShard, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=0.4)
_LEAD_LINK = LinkOptions(messages.LeadToShard, messages.MAX_MESSAGE_BYTES)
_FALLBACK_DELAY_SECONDS = 0.5
_STATUS_TIMEOUT_SECONDS = 2.0
"""A server that sends no status has another version, and does not use this shard."""
_SOLVE_SECONDS = Summary("fedmatch_solve_seconds", "Duration of the solves that this shard has led.")


@dataclass
class _ServerLink:
    is_ready: asyncio.Event = field(default_factory=asyncio.Event)
    is_unready: asyncio.Event = field(default_factory=asyncio.Event)

    def set_readiness(self, is_ready: bool) -> None:
        (self.is_ready if is_ready else self.is_unready).set()
        (self.is_unready if is_ready else self.is_ready).clear()


class _Shard:
    def __init__(self, directory: Path, config: NodeConfig) -> None:
        self._directory, self._config = directory, config
        self._solve_worker, self._scan_worker = Worker(), Worker()
        self._url = ""
        self._home = _ServerLink()
        self._home.set_readiness(False)
        self._members = MembershipStore(directory, config)
        self._is_membership_changed = asyncio.Event()
        self._loans: dict[str, asyncio.Task[None]] = {}
        """The connection to each server that had no shard."""

    async def serve(self) -> None:
        application = web.Application()
        application.router.add_get(messages.SCAN_PATH, self._accept_lead)
        config = self._config
        listener = await start_listener(self._directory, application, config.listen_host, config.listen_port)
        self._url = f"https://{config.advertise_host or config.listen_host}:{listener.port}"
        try:
            while True:
                await self._serve_home(self._list_servers()[0])
        finally:
            await listener.close()

    def _list_servers(self) -> list[ServerAddress]:
        """Return the servers, the home first. One that has joined later becomes the home of its share of the shards."""
        addresses, configured = self._members.addresses, [server.name for server in self._config.servers]
        ranked = rank_servers(read_identity(self._directory).name, addresses)
        names = [name for name in ranked[:1] if name not in configured] + configured + ranked
        return [addresses[name] for name in dict.fromkeys(names) if name in addresses]

    async def _serve_home(self, home: ServerAddress) -> None:
        """Return after a change of servers that affects `home` or the fallback in use."""
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._attach_to_servers([home], partial(self._serve_server, self._home))),
                group.create_task(self._follow_home_server()),
            ]
            while True:
                await self._is_membership_changed.wait()
                self._is_membership_changed.clear()
                for name in self._loans.keys() - self._members.addresses.keys():
                    self._loans.pop(name).cancel()
                if self._list_servers()[0] != home or not self._home.is_ready.is_set():
                    break
            for task in tasks:
                task.cancel()

    async def _attach_to_servers(
        self, servers: Sequence[ServerAddress], on_connection: Callable[[Connection], Awaitable[None]]
    ) -> None:
        await maintain_connection(
            self._directory, servers, messages.SHARD_PATH, _SERVER_LINK, on_connection, self._config.proxy
        )

    async def _follow_home_server(self) -> None:
        """Work for another server for as long as the home is down or cannot use a shard."""
        while True:
            await self._home.is_unready.wait()
            fallback = asyncio.create_task(self._attach_to_fallback())
            try:
                await self._home.is_ready.wait()
            finally:
                fallback.cancel()

    async def _attach_to_fallback(self) -> None:
        servers = self._list_servers()[1:]

        async def serve_while_ready(connection: Connection) -> None:
            link = _ServerLink()
            service = asyncio.create_task(self._serve_server(link, connection))
            try:
                if await wait_for_event(link.is_ready, _STATUS_TIMEOUT_SECONDS):
                    await link.is_unready.wait()
            finally:
                service.cancel()
            servers.sort(key=lambda server: server.name == connection.peer.name)  # The next dial tries it last.

        await asyncio.sleep(_FALLBACK_DELAY_SECONDS)
        await self._attach_to_servers(servers, serve_while_ready)

    async def _serve_server(self, link: _ServerLink, connection: Connection) -> None:
        connection.notify(messages.ShardStatus(self._url, ALGORITHM_VERSION, messages.NODE_VERSION.protocol))
        try:
            await connection.serve(partial(self._handle_message, link))
        finally:
            link.set_readiness(False)

    def _start_loan(self, server: str) -> None:
        is_attached = server in self._loans or server == self._list_servers()[0].name
        if not is_attached and (address := self._members.addresses.get(server)):
            serve_server = partial(self._serve_server, _ServerLink())
            self._loans[server] = asyncio.create_task(self._attach_to_servers([address], serve_server))

    async def _accept_lead(self, request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _LEAD_LINK, "shard")
        await connection.serve(ScanSession(self._scan_worker).handle_message)
        return connection.response

    async def _handle_message(
        self, link: _ServerLink, connection: Connection, message: messages.ServerToShard
    ) -> messages.Solved | None:
        if isinstance(message, messages.ServerStatus):
            link.set_readiness(message.is_ready and not connection.is_closed)
            membership = self._members.membership
            await exchange_membership(self._members, connection, message)
            if self._members.membership is not membership:
                self._is_membership_changed.set()
        elif isinstance(message, messages.AttachToServer):
            self._start_loan(message.server)
        if not isinstance(message, messages.Solve):
            return None
        pool = RemoteScanPool(self._directory, message.scan_shards, message.timeout_seconds)
        try:
            return await self._solve_worker.execute_call(partial(_solve, message, pool), message.timeout_seconds)
        finally:
            pool.close()


def _solve(message: messages.Solve, pool: RemoteScanPool) -> messages.Solved:
    if message.algorithm_version != ALGORITHM_VERSION:
        raise InputError(f"the run has algorithm version {message.algorithm_version}, expected {ALGORITHM_VERSION}")
    with _SOLVE_SECONDS.time():
        protein, rna = (decode_arrays(message.summaries[side]) for side in SIDES)
        solution = solve_round(
            message.parameters, message.previous_reports, protein, rna, pool if pool.worker_count > 1 else None
        )
    return messages.Solved(
        message.position,
        {side: compute_digest(message.summaries[side]) for side in SIDES},
        {"protein": encode_arrays(solution.protein_assignment), "rna": encode_arrays(solution.rna_assignment)},
        solution.report,
    )


async def serve_shard(directory: Path) -> None:
    config = load_node_config(directory)
    if not config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    check_kernels()
    await _Shard(directory, config).serve()
