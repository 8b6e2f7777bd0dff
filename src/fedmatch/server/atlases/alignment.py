"""Collects the summaries of an atlas's datasets, has a shard align them, and hands each site its part of the result.

It stores nothing. The alignment is a pure function of the summaries, so any server can repeat it after a crash.
A site's egress ends at the server, so each attempt asks every site whether its summary may still be used, and a result
leaves only after an attempt that follows the request.
"""

import asyncio
import random
import time
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasAlignment, AtlasRecord, describe_dataset
from fedmatch.protocol.atlas_state import classify_alignment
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
    """The summaries by SITE/DATASET that their sites have sent or confirmed in the last attempt."""
    result: AtlasAlignment | None = None
    attempt_count: int = 0
    confirmed_attempt: int = 0
    """The number of the last attempt in which every site has confirmed `result`."""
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
        deadline, earlier_count = time.monotonic() + _REPLY_SECONDS, state.attempt_count
        while state.confirmed_attempt <= earlier_count:
            if state.result is None and time.monotonic() >= deadline:
                return state.delay
            if state.task is None or state.task.done():
                state.task = asyncio.create_task(self._attempt_alignment(key, state))
            await asyncio.wait([state.task], timeout=max(deadline - time.monotonic(), _POLL_SECONDS))
            if state.result is None and (state.delay.is_server_unsuitable or state.delay.is_impossible):
                return state.delay
        if state.result is None:
            return state.delay
        prefix, datasets = f"{site}/", state.result.datasets
        own = {name.removeprefix(prefix): data for name, data in datasets.items() if name.startswith(prefix)}
        return messages.AlignmentReply(replace(state.result, datasets=own))

    async def _attempt_alignment(self, key: str, state: _State) -> None:
        """The pause at the end of an attempt limits the rate of requests, however many sites are waiting."""
        state.attempt_count += 1
        try:
            record, parts = await self._table.read_atlas(key)
            if lost_parts := record.header.run_digests.keys() - parts.keys():
                raise UnavailableError(f"server {self._scheduler.name} lacks the runs of site {min(lost_parts)}")
            progress = await self._table.read_progress(key)
            if (step := classify_alignment(progress.runs.values(), False, progress.obstacle)).state == "impossible":
                state.summaries, state.result = {}, None
                state.delay = messages.AlignmentReply(reason=step.cause, is_impossible=True)
                return
            names = record.header.datasets
            if absences := {n: c for n in names if (c := self._exchanger.describe_absence(n.partition("/")[0]))}:
                state.summaries = {name: summary for name, summary in state.summaries.items() if name not in absences}
                raise UnavailableError(next(iter(absences.values())))
            delays = await asyncio.gather(*(self._collect_summary(key, name, state) for name in names))
            state.delay = next(filter(None, delays), messages.AlignmentReply())
            if len(state.summaries) < len(names):
                state.result = None
            elif state.result is None:
                await self._align_summaries(record, state)
            elif self._check_digests(state, state.result.digest):
                state.confirmed_attempt = state.attempt_count
            seconds = _POLL_SECONDS + _POLL_SECONDS_PER_DATASET * len(names)
        except FedmatchError as error:
            state.result, state.delay = None, messages.AlignmentReply(reason=str(error), is_server_unsuitable=True)
            seconds = _POLL_SECONDS
        if state.result is None:
            is_refused = state.delay.reason and not state.delay.is_server_unsuitable
            await asyncio.sleep(_FAILURE_SECONDS if is_refused else seconds)

    async def _collect_summary(self, key: str, name: str, state: _State) -> messages.AlignmentReply | None:
        """Get the summary, or discard it unless its site confirms it. Return why the site refuses or is absent.

        A site that has not completed its runs merely sends nothing yet.
        """
        (site, _, dataset), held = name.partition("/"), state.summaries.pop(name, None)
        request = messages.ComputeAtlasSummary(key, dataset, is_confirmation=held is not None)
        try:
            self._scheduler.sites.check_version(site)  # The summaries of two releases differ.
            reply = await self._exchanger.call_site(site, request, _SITE_SECONDS)
        except FedmatchError as error:
            return messages.AlignmentReply(reason=str(error), is_server_unsuitable=True)
        match reply:
            case messages.AtlasSummary():
                state.summaries[name] = reply
            case messages.SummaryConfirmed() if held is not None:
                state.summaries[name] = replace(held, alignment_digest=reply.alignment_digest)
            case messages.Rejected(kind, reason) if kind != "busy":
                return messages.AlignmentReply(reason=f"site {site}: {reason}")
        return None

    def _check_digests(self, state: _State, digest: str) -> bool:
        """Return False, and start again, if a site has stored other axes. Its next summary then has their rotation."""
        if all(summary.alignment_digest in (None, digest) for summary in state.summaries.values()):
            return True
        reason = "a site can no longer send what the other sites were aligned with; run `fedmatch atlas update`"
        state.result, state.delay = None, messages.AlignmentReply(reason=reason)
        state.summaries.clear()
        return False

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
        if self._check_digests(state, digest):
            has_inconclusive_run = any(summary.has_inconclusive_run for summary in state.summaries.values())
            state.result = AtlasAlignment(digest, reply.alignments, has_inconclusive_run)
