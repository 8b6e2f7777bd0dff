"""The endpoint of the researcher API."""

import asyncio
import time
from collections.abc import Callable

import msgspec
from aiohttp import web

from fedmatch.errors import UnavailableError
from fedmatch.protocol import api
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.exchanges import RecordExchanger
from fedmatch.server.lists import ListReader
from fedmatch.server.reads import RunReader
from fedmatch.server.release_gate import ReleaseGate
from fedmatch.server.responses import create_response
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.waits import SITE_REPLY_SECONDS
from fedmatch.server.writes import RunWriter
from fedmatch.transport.endpoints import get_request_identity, read_body

_REQUESTS_PER_ITERATION = 16
"""Further requests wait for the next iteration of the event loop, so that heartbeats and rounds pass in between."""
_RELEASE_POLL_SECONDS = 45.0
"""With the wait at the `ReleaseGate`, this is below a client's timeout."""
_DECODER = msgspec.msgpack.Decoder(api.Request)


class ResearcherApi:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._scheduler, self._members = scheduler, scheduler.members
        exchanger = RecordExchanger(scheduler, verifier)
        self.reader = RunReader(scheduler, exchanger)
        self.writer = RunWriter(scheduler, verifier, exchanger, self.reader)
        self._lists = ListReader(scheduler, self.reader)
        self._release_gate = ReleaseGate(lambda: scheduler.driver_count > 0)
        self._request_starts = asyncio.Semaphore(_REQUESTS_PER_ITERATION)

    async def handle_request(self, request: web.Request) -> web.Response:
        researcher = get_request_identity(request, "researcher")
        body = await read_body(request)
        async with self._request_starts:
            await asyncio.sleep(0)

        async def create_reply() -> api.Reply:
            try:
                return await self._dispatch_request(
                    researcher.name, _DECODER.decode(body), lambda: request.transport is None
                )
            except LedgerError as error:
                raise UnavailableError(f"server {self._scheduler.name}: {error}") from error

        response = await create_response(create_reply)
        get_request_identity(request, "researcher")  # A site may have reported a revocation while the request waited.
        placement = self._members.placement
        has_other_servers = request.query.get(api.SERVERS_PARAMETER, placement.digest) != placement.digest
        if response.status == 404 and has_other_servers and self._members.list_configured_servers():
            text = f"{response.text}; {api.describe_other_servers(placement.servers)}"
            return web.Response(status=api.UNCONFIRMED_ABSENCE_STATUS_CODE, text=text)
        return response

    async def _dispatch_request(
        self, researcher: str, request: api.Request, is_abandoned: Callable[[], bool]
    ) -> api.Reply:
        deadline = time.monotonic() + SITE_REPLY_SECONDS
        match request:
            case api.SubmitRun():
                return await self.writer.submit_run(researcher, request, deadline)
            case api.CommandRun():
                return await self.writer.command_run(researcher, request.signed_command, deadline)
            case api.CancelWithoutSites():
                return await self.writer.cancel_without_sites(researcher, request, deadline)
            case api.RequestRelease():
                async with self._release_gate.admit_request(researcher):
                    return await self.writer.request_release(
                        researcher,
                        request.signed_release,
                        is_repeated=request.pending_server == self._scheduler.name,
                        timeout_seconds=_RELEASE_POLL_SECONDS,
                    )
            case api.ResumeRun():
                return await self.reader.resume_run(researcher, request.run_id, deadline)
            case api.GetStatus():
                return await self.reader.read_status(researcher, request, deadline)
            case api.GetRecord():
                return await self.reader.find_listed_record(researcher, request.run_id)
            case api.ListRuns():
                return await self._lists.list_runs(researcher, request, is_abandoned)
            case api.GetSites():
                return await self._lists.find_sites(researcher, request.names)
            case api.GetOverview():
                return self._lists.get_overview(researcher)
            case api.GetLoad() if self._scheduler.runs.worker.is_slow:
                raise UnavailableError(f"the ledger of server {self._scheduler.name} is slow")
            case api.GetLoad():
                return self._scheduler.balancer.count_owned_runs()[self._scheduler.name]
