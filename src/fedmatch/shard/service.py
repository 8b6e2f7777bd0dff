"""The shard process. It stores nothing: slots exist here only in memory, during a solve."""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web
from prometheus_client import Summary

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.errors import InputError
from fedmatch.method.self_test import check_shard_kernels
from fedmatch.method.shard.lead import solve_round
from fedmatch.protocol import messages
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES
from fedmatch.protocol.versions import compute_digest
from fedmatch.shard.scans import RemoteScanPool, ScanSession
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import accept, maintain_connection, start_listener

_LOGGER = logging.getLogger(__name__)
_SERVER_LINK = LinkOptions(messages.ServerToShard, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=0.4)
_LEAD_LINK = LinkOptions(messages.LeadToShard, messages.MAX_MESSAGE_BYTES)
_FALLBACK_DELAY_SECONDS = 0.5
_SOLVE_SECONDS = Summary("fedmatch_solve_seconds", "Duration of the solves that this shard has led.")


class _Shard:
    def __init__(self, directory: Path, config: NodeConfig) -> None:
        self._directory, self._config = directory, config
        # One thread each bounds memory to one solve and one scan.
        self._solve_executor, self._scan_executor = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self._url = ""
        self._fallback: asyncio.Task[None] | None = None

    async def serve(self) -> None:
        application = web.Application()
        application.router.add_get(messages.SCAN_PATH, self._accept_lead)
        config = self._config
        listener = await start_listener(self._directory, application, config.listen_host, config.listen_port)
        self._url = f"https://{config.advertise_host or config.listen_host}:{listener.port}"
        self._fallback = asyncio.create_task(self._attach_to_fallback())
        try:
            await self._attach_to_servers(config.servers[:1], is_home=True)
        finally:
            self._fallback.cancel()
            await listener.close()

    async def _attach_to_servers(self, servers: tuple[ServerAddress, ...], *, is_home: bool) -> None:
        on_connection = self._serve_home_server if is_home else self._serve_server
        await maintain_connection(
            self._directory, servers, messages.SHARD_PATH, _SERVER_LINK, on_connection, self._config.proxy
        )

    async def _attach_to_fallback(self) -> None:
        """Work for the next server that answers, for as long as the first one of the configuration does not."""
        await asyncio.sleep(_FALLBACK_DELAY_SECONDS)
        if servers := self._config.servers[1:]:
            await self._attach_to_servers(servers, is_home=False)

    async def _serve_home_server(self, connection: Connection) -> None:
        if self._fallback is not None:
            self._fallback.cancel()
        try:
            await self._serve_server(connection)
        finally:
            self._fallback = asyncio.create_task(self._attach_to_fallback())

    async def _serve_server(self, connection: Connection) -> None:
        connection.notify(messages.ShardStatus(self._url, ALGORITHM_VERSION))
        await connection.serve(self._lead_solve)

    async def _accept_lead(self, request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _LEAD_LINK, "shard")
        await connection.serve(ScanSession(self._scan_executor).handle_message)
        return connection.response

    async def _lead_solve(self, _: Connection, message: messages.Solve) -> messages.Solved:
        pool = RemoteScanPool(self._directory, message.scan_shards)
        try:
            return await asyncio.get_running_loop().run_in_executor(self._solve_executor, _solve, message, pool)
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
        {"protein": encode_arrays(solution.protein_half), "rna": encode_arrays(solution.rna_half)},
        solution.report,
    )


async def serve_shard(directory: Path) -> None:
    config = load_node_config(directory)
    if not config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    check_shard_kernels()
    await _Shard(directory, config).serve()
