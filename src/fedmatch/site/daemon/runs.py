"""The open runs of a site, and the queueing of their requests."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import get_args

from prometheus_client import Gauge, Summary

from fedmatch.protocol import messages
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import RunRequest
from fedmatch.site.daemon.admission import Admission, Footprint, Lease, estimate_footprint
from fedmatch.site.daemon.host import RunContext, SiteHost
from fedmatch.transport.connection import Connection

_OPEN_RUNS = Gauge("fedmatch_site_open_runs", "Runs that hold memory at this site.")
_STEP_SECONDS = Summary("fedmatch_site_step_seconds", "Time from the start of a request to its reply.", ["message"])
_STEP_SECONDS_BY_TYPE = {item: _STEP_SECONDS.labels(item.__name__) for item in get_args(messages.RunMessage)}


@dataclass
class _OpenRun:
    context: RunContext
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    request_count: int = 0


class RunQueue:
    """Executes one request of each run at a time."""

    def __init__(self, host: SiteHost) -> None:
        self.admission = Admission()
        self._host = host
        self._runs: dict[str, _OpenRun] = {}
        _OPEN_RUNS.set_function(lambda: len(self._runs))

    def close_run(self, connection: Connection, message: messages.Close) -> None:
        self.release_leases(connection, message.run_id)
        if message.rejection is not None:
            self._host.replays.defer_run(message.run_id, message.rejection)

    def release_leases(self, connection: Connection, run_id: str | None = None) -> None:
        """Release the lease of `connection` on one run, or on all runs."""
        self.admission.release_leases(connection, run_id)
        for open_run_id in [key for key in self._runs if run_id in (None, key)]:
            self._free_unused_run(open_run_id)

    async def reset_runs(self, dataset_digests: set[str]) -> None:
        """Discard the model and the round in progress of each run on these datasets, once its current request ends."""
        for run in list(self._runs.values()):
            request = run.context.participant.record.request
            if request.spec.get_dataset(side := request.get_side(self._host.site)) in dataset_digests:
                async with run.lock:
                    run.context = RunContext(Participant(run.context.participant.record, side))

    def _free_unused_run(self, run_id: str) -> None:
        if not self.admission.is_open(run_id) and not self._runs[run_id].request_count:
            del self._runs[run_id]

    async def handle_message(self, connection: Connection, message: messages.RunMessage) -> messages.SiteToServer:
        server, is_granted = connection.peer.name, True
        if isinstance(message, messages.Open):
            self._request_lease(connection, message, (decision := asyncio.Future[bool]()).set_result)
            is_granted = await asyncio.shield(decision)
        run = self._find_run(connection, message, is_granted)
        if isinstance(run, messages.Rejected):
            return self._host.outbox.authorize_control_message(run)
        run.request_count += 1
        try:
            if isinstance(message, messages.Merge) and message.proposal is None:
                # A researcher's request waits for the reply, so it must not queue behind a step.
                side = message.record.request.get_side(self._host.site)
                return await self._execute_message(RunContext(Participant(message.record, side)), message, server)
            async with run.lock:
                return await self._execute_message(run.context, message, server)
        finally:
            run.request_count -= 1
            self._free_unused_run(run.context.participant.record.run_id)

    def _request_lease(
        self, connection: Connection, message: messages.Open, on_decision: Callable[[bool], None]
    ) -> None:
        request = message.record.request
        if message.record.is_stopped or connection.is_closed or self._host.site not in request.sites:
            on_decision(True)  # Nothing will be computed, so no capacity is needed.
        else:
            lease = Lease(connection, message.record, self._estimate_footprint(request), time.time())
            self.admission.request_lease(lease, on_decision, is_blocking=message.is_blocking)

    def _estimate_footprint(self, request: RunRequest) -> Footprint:
        side, metacell_count = request.get_side(self._host.site), self._host.registry.get_metacell_count(request)
        return estimate_footprint(request.spec, side, metacell_count)

    def _find_run(
        self, connection: Connection, message: messages.RunMessage, is_granted: bool
    ) -> _OpenRun | messages.Rejected:
        if not is_granted:
            return messages.Rejected("busy", f"{self.admission.run_count} runs are open")
        run_id = (message.position if isinstance(message, messages.Step | messages.Accept) else message.record).run_id
        if isinstance(message, messages.Open | messages.Merge):
            if self._host.site not in message.record.request.sites:
                return messages.Rejected("unavailable", f"this site does not take part in run {run_id}")
            participant = Participant(message.record, message.record.request.get_side(self._host.site))
            return self._runs.setdefault(run_id, _OpenRun(RunContext(participant)))
        if run_id in self._runs and self.admission.is_open(run_id, connection):
            return self._runs[run_id]
        return messages.Rejected("out_of_sync", f"run {run_id} is not open")

    async def _execute_message(
        self, context: RunContext, message: messages.RunMessage, server: str
    ) -> messages.SiteToServer:
        start_time = time.monotonic()
        reply = await self._host.handle_message(context, message, server)
        _STEP_SECONDS_BY_TYPE[type(message)].observe(time.monotonic() - start_time)
        return reply
