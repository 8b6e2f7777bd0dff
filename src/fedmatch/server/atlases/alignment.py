"""Collects the summaries of an atlas's datasets, has a shard align them, and hands each site its part of the result.

It stores nothing. The alignment is a pure function of the summaries, so any server can repeat it after a crash.
"""

import asyncio
import random
import time
from dataclasses import dataclass, field

import msgspec

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasAlignment, AtlasRecord, describe_dataset
from fedmatch.protocol.versions import compute_digest
from fedmatch.server.atlases.exchange import PartExchanger
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.scheduler import Scheduler

_REPLY_SECONDS = 2.0
_RETENTION_SECONDS = 60.0
"""The time for which a state is kept after the last request of a site."""
_POLL_SECONDS, _POLL_SECONDS_PER_DATASET, _FAILURE_SECONDS = 0.1, 0.02, 3.0
_SITE_SECONDS = 60.0
_SHARD_SECONDS, _SHARD_SECONDS_PER_RUN = 120.0, 0.5


@dataclass
class _State:
    summaries: dict[str, messages.AtlasSummary] = field(default_factory=dict)
    """The summaries by SITE/DATASET."""
    result: AtlasAlignment | None = None
    delay: messages.AlignmentReply = field(default_factory=messages.AlignmentReply)
    task: asyncio.Task[None] | None = None
    expiry: asyncio.TimerHandle | None = None


class AlignmentCoordinator:
    def __init__(self, scheduler: Scheduler, table: AtlasTable, exchanger: PartExchanger) -> None:
        self._scheduler, self._table, self._exchanger = scheduler, table, exchanger
        self._states: dict[str, _State] = {}

    async def handle_request(self, site: str, message: messages.RequestAlignment) -> messages.AlignmentReply:
        key, server = message.key, self._scheduler.name
        if key not in self._table.entries or site not in self._table.entries[key].part_digests:
            return messages.AlignmentReply(reason=f"server {server} lacks the atlas", is_server_unsuitable=True)
        state = self._states.setdefault(key, _State())
        if state.expiry is not None:
            state.expiry.cancel()
        state.expiry = asyncio.get_running_loop().call_later(_RETENTION_SECONDS, self._states.pop, key)
        deadline = time.monotonic() + _REPLY_SECONDS
        while state.result is None and (seconds := deadline - time.monotonic()) > 0:
            if state.task is None or state.task.done():
                state.task = asyncio.create_task(self._attempt_alignment(key, state))
            await asyncio.wait([state.task], timeout=seconds)
            if state.delay.is_server_unsuitable:
                break
        if state.result is None:
            return state.delay
        prefix, datasets = f"{site}/", state.result.datasets
        own = {name.removeprefix(prefix): data for name, data in datasets.items() if name.startswith(prefix)}
        return messages.AlignmentReply(AtlasAlignment(state.result.digest, own))

    async def _attempt_alignment(self, key: str, state: _State) -> None:
        """The pause at the end of an attempt limits the rate of requests, however many sites are waiting."""
        try:
            record, parts = await self._table.read_atlas(key)
            if lost_parts := record.header.run_digests.keys() - parts.keys():
                raise UnavailableError(f"server {self._scheduler.name} lacks the runs of site {min(lost_parts)}")
            missing = [name for name in record.header.datasets if name not in state.summaries]
            for cause in filter(None, (self._exchanger.describe_absence(name.partition("/")[0]) for name in missing)):
                raise UnavailableError(cause)
            reasons = await asyncio.gather(*(self._collect_summary(key, name, state) for name in missing))
            state.delay = messages.AlignmentReply(reason=next(filter(None, reasons), None))
            if len(state.summaries) == len(record.header.datasets):
                await self._align_summaries(record, state)
            seconds = _POLL_SECONDS + _POLL_SECONDS_PER_DATASET * len(missing)
        except FedmatchError as error:
            state.delay = messages.AlignmentReply(reason=str(error), is_server_unsuitable=True)
            seconds = _POLL_SECONDS
        if state.result is None:
            is_refused = state.delay.reason and not state.delay.is_server_unsuitable
            await asyncio.sleep(_FAILURE_SECONDS if is_refused else seconds)

    async def _collect_summary(self, key: str, name: str, state: _State) -> str | None:
        """Return why the site refuses. A site that has not completed its runs merely sends nothing yet."""
        site, _, dataset = name.partition("/")
        match await self._exchanger.call_site(site, messages.ComputeAtlasSummary(key, dataset), _SITE_SECONDS):
            case messages.AtlasSummary() as summary:
                state.summaries[name] = summary
            case messages.Rejected(kind, reason) if kind != "busy":
                return f"site {site}: {reason}"
        return None

    async def _align_summaries(self, record: AtlasRecord, state: _State) -> None:
        summaries = {name: summary.arrays for name, summary in sorted(state.summaries.items())}
        if not (shards := [shard for shard in self._scheduler.shards.shards.values() if shard.is_responsive]):
            raise UnavailableError(f"no shard is attached to server {self._scheduler.name}")
        pairs = tuple((describe_dataset(r.request, "protein"), describe_dataset(r.request, "rna")) for r in record.runs)
        timeout_seconds = _SHARD_SECONDS + _SHARD_SECONDS_PER_RUN * len(pairs)
        shard = random.choice(shards)
        try:
            async with asyncio.timeout(2 * timeout_seconds):
                reply = await shard.connection.call(messages.Align(summaries, pairs, timeout_seconds))
        except TimeoutError:
            reply = None
        if not isinstance(reply, messages.Aligned) or reply.alignments.keys() != summaries.keys():
            raise UnavailableError(f"shard {shard.name} has not returned the alignment")
        digest = compute_digest(msgspec.msgpack.encode(reply.alignments, order="deterministic"))
        if any(summary.alignment_digest not in (None, digest) for summary in state.summaries.values()):
            reason = "a site can no longer send what the other sites were aligned with; run `fedmatch atlas update`"
            state.delay = messages.AlignmentReply(reason=reason)
        else:
            state.result = AtlasAlignment(digest, reply.alignments)
        state.summaries.clear()  # A site may have stored another server's alignment since it sent its summary.
