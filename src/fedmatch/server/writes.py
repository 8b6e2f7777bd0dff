"""Submits, cancellations, removals and releases."""

import asyncio
import time
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace

from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.records import RunCommand, RunRecord, Signed, settle_cancellation
from fedmatch.protocol.releases import decode_release_request
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.exchanges import Exchange, RecordExchanger
from fedmatch.server.reads import RunReader
from fedmatch.server.releases import relay_release
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.shared_calls import SharedCalls
from fedmatch.server.waits import SITE_REPLY_SECONDS, wait_until

_RELEASE_SECONDS = 30.0
MAX_UNFINISHED_COUNT = 10_000
"""Bounds a server's memory and the duration of a scheduling pass."""
_RESERVED_UNFINISHED_COUNT = 100
"""What each researcher may have even at a full server."""


def check_capacity(scheduler: Scheduler, researcher: str, run_count: int = 1) -> None:
    """Raise `UnavailableError` unless the server may hold `run_count` further runs of `researcher`."""
    if len(runs := scheduler.runs.active.values()) + run_count <= MAX_UNFINISHED_COUNT:
        return
    own_runs = (run for run in reversed(runs) if run.solve_context.researcher == researcher)
    if (remaining_count := _RESERVED_UNFINISHED_COUNT - run_count) < 0 or any(islice(own_runs, remaining_count, None)):
        raise UnavailableError(
            f"server {scheduler.name} has {len(runs)} unfinished runs, and no capacity for {run_count} more; wait for "
            "some, or cancel them"
        )


class RunWriter:
    def __init__(
        self, scheduler: Scheduler, verifier: RecordVerifier, exchanger: RecordExchanger, reader: RunReader
    ) -> None:
        self._scheduler, self._runs, self._sites = scheduler, scheduler.runs, scheduler.sites
        self._catch_up, self._members = scheduler.sites.catch_up, scheduler.members
        self._verifier, self._exchanger, self._reader = verifier, exchanger, reader
        self._deliveries = SharedCalls[api.ReleaseStatus]()

    async def submit_run(self, researcher: str, request: api.SubmitRun, deadline: float) -> api.RunStatus:
        record = RunRecord(request.signed_request, submitted_at=time.time())
        if record.request.researcher != researcher:
            raise InputError(
                f"the request names researcher {record.request.researcher}, but researcher {researcher} sent it"
            )
        if request.is_assigned or await self._runs.read_record(record.run_id):
            return await self._get_confirmation(await self._store_durably(record, request.signed_request, deadline))
        check_capacity(self._scheduler, researcher)
        if not self._members.placement.is_partitioned:
            await self._wait_for_sites(record.request.sites)
        with self._scheduler.balancer.assign_run(record, request.loads) as assigned:
            exchange = await self._store_durably(assigned, request.signed_request, deadline, is_new=True)
            return await self._get_confirmation(exchange)

    async def _add_logical_time(self, record: RunRecord) -> RunRecord:
        """Call it after the wait for the sites, which can report the placement, later runs and this run itself."""
        # A server that holds only some runs would go on misordering them after the correction of a clock.
        if self._members.placement.is_partitioned or await self._runs.read_record(record.run_id):
            return record
        clock_time = time.time()
        return replace(record, submitted_at=clock_time, logical_time=self._runs.create_logical_time(clock_time))

    async def command_run(self, researcher: str, signed_command: Signed, deadline: float) -> api.RunStatus:
        command = msgspec.msgpack.decode(signed_command.body, type=RunCommand)
        record = await self._reader.find_record(researcher, command.run_id)
        if command.action == "remove":
            if not record.is_settled:
                exchange = await self._reader.read_record(record, deadline)
                if not (record := exchange.record).is_settled:
                    self._reader.check_read_quorum(exchange)
                    raise UnavailableError(api.describe_unfinished_removal(command.run_id))
            if record.tombstone != signed_command:
                record = replace(record, tombstone=signed_command, removed_at=time.time())
        elif record.is_settled:
            return await self._reader.get_status(await self._reader.read_record(record, deadline))
        else:
            record = replace(record, cancellation=signed_command)
        return await self._get_confirmation(await self._store_durably(record, signed_command, deadline))

    async def request_release(
        self,
        researcher: str,
        signed_release: Signed,
        *,
        is_repeated: bool = False,
        timeout_seconds: float | None = None,
    ) -> api.ReleaseStatus:
        """Equal requests share a delivery. After `timeout_seconds` it is reported as pending, and goes on."""
        request = decode_release_request(signed_release)
        record = await self._reader.find_record(researcher, request.run_id)
        deliver_release = partial(self._deliver_release, record, signed_release)
        delivery = self._deliveries.join_call(signed_release, deliver_release, accepts_started=is_repeated)
        if (await asyncio.wait([delivery], timeout=timeout_seconds))[0]:
            return delivery.result()
        sender = record.request.get_site(request.sender)
        return api.ReleaseStatus("pending", sender, record.request.get_partner(sender), 0.0)

    async def _deliver_release(self, record: RunRecord, signed_release: Signed) -> api.ReleaseStatus:
        """Both sites first merge a read quorum. A delivery is confirmed once this server and both sites list it."""
        exchange = await self._exchange_with_both_sites(record)
        if not self._exchanger.has_read_quorum(exchange):
            self._reader.check_read_quorum(
                await self._reader.read_record(record, time.monotonic() + SITE_REPLY_SECONDS)
            )
            exchange = await self._exchange_with_both_sites(record)
        if exchange.record != record:  # An exchange does not report the failure of its write-back.
            await self._exchange_with_both_sites(record)
        status = await relay_release(self._sites, record, signed_release)
        if status.state == "delivered":
            await self._exchange_with_both_sites((await self._exchange_with_both_sites(record)).record)
        return status

    async def _exchange_with_both_sites(self, record: RunRecord) -> Exchange:
        exchange = await self._exchanger.exchange_record(record, lambda _: False, time.monotonic() + _RELEASE_SECONDS)
        for site in record.request.sites:
            if self._sites.get_status(site) is None:
                raise UnavailableError(f"site {site} is not connected to this server")
            if site not in exchange.acknowledging_nodes:
                raise UnavailableError(exchange.describe_failure(site))
        return exchange

    async def cancel_without_sites(
        self, researcher: str, request: api.CancelWithoutSites, deadline: float
    ) -> api.CancellationStored:
        """See "Cancellation" in docs/architecture.md for why the run's servers and one site suffice."""
        command = msgspec.msgpack.decode(request.signed_command.body, type=RunCommand)
        record = await self._reader.find_record(researcher, command.run_id)
        if researcher != record.request.researcher:
            raise InputError(f"only researcher {record.request.researcher} can cancel run {record.run_id}")
        if not record.is_settled:
            record = replace(record, cancellation=request.signed_command)
            if self._members.placement.get_holders(record.run_id).issubset(request.confirming_servers):
                record = settle_cancellation(record, request.run_seconds)
        exchange = await self._store_durably(record, request.signed_command, deadline)
        return api.CancellationStored(await self._get_confirmation(exchange), exchange.record.is_success_excluded)

    async def _wait_for_sites(self, sites: tuple[str, str]) -> None:
        """After a start, give `sites` a moment to connect and to report their runs."""

        def has_reported(site: str) -> bool:
            return self._sites.get_status(site) is not None and site in self._catch_up.history.peers

        await wait_until(lambda: all(map(has_reported, sites)) or self._sites.is_wait_over(sites))

    async def _store_durably(
        self, record: RunRecord, statement: Signed, deadline: float, *, is_new: bool = False
    ) -> Exchange:
        """Store `record`, which has the researcher's new `statement`, here, and then at one or both of its sites."""
        self._verifier.verify_record(record)
        sites, epoch = record.request.sites, self._catch_up.epoch
        await self._wait_for_sites(sites)
        is_retired = record.tombstone == statement and self._catch_up.retired_sites.issuperset(sites)
        if not (is_retired or any(map(self._sites.get_status, sites))):
            raise UnavailableError(f"neither site {sites[0]} nor site {sites[1]} is connected to this server")
        self._verifier.check_not_revoked(statement)  # The sites' revocations precede their statuses.
        if record.cancellation == statement:
            self._runs.note_own_cancellation(record.run_id)
        record = await self._runs.store_record(await self._add_logical_time(record) if is_new else record)
        exchange = await self._exchanger.exchange_record(record, self._exchanger.has_write_quorum, deadline)
        self._catch_up.check_epoch(epoch)
        if is_retired and exchange.acknowledging_nodes.isdisjoint(sites):
            # With one site, the write quorum is all the run's servers. Every read of such a run has most of them.
            return exchange._replace(acknowledging_nodes=exchange.acknowledging_nodes | {sites[0]})
        if exchange.acknowledging_nodes.isdisjoint(sites):
            raise UnavailableError("; ".join(map(exchange.describe_failure, sites)))
        return exchange

    async def _get_confirmation(self, exchange: Exchange) -> api.StatusReply:
        return replace(await self._reader.get_status(exchange), acknowledging_nodes=exchange.acknowledging_nodes)
