"""Chooses the server that drives a new run, and reassigns shards to servers that have none."""

import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from msgspec.structs import replace

from fedmatch.protocol import messages
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.records import RunRecord
from fedmatch.server.members import Members
from fedmatch.server.runs import RunTable
from fedmatch.server.shards import ShardPool
from fedmatch.server.sites import SiteRegistry

_REASSIGNMENT_INTERVAL_SECONDS = 1.0
_MAX_EXACT_COUNT = 64
_COUNT_DELAY_SECONDS = 0.001
"""The delay for each run; about fifty times the cost of counting it."""


class Balancer:
    def __init__(self, server: str, members: Members, runs: RunTable, sites: SiteRegistry, shards: ShardPool) -> None:
        self._server, self._members, self._runs, self._sites, self._shards = server, members, runs, sites, shards
        self._pending: dict[str, RunRecord] = {}
        """The assigned runs that are still on their way to the ledger."""
        self._counts, self._count_time = Counter[str | None](), 0.0
        self._unready_counts: dict[str, int] = {}
        """For how many reassignment intervals each server has seemed to have no shard."""
        self._next_reassignment_time = 0.0

    def count_owned_runs(self) -> Counter[str | None]:
        """Return how many of the unfinished runs that this server holds each server owns.

        A long queue is counted again only after a delay. Until then, the count follows this server's assignments.
        """
        run_count, now = len(self._runs.active) + len(self._pending), time.monotonic()
        if run_count <= _MAX_EXACT_COUNT or now >= self._count_time + run_count * _COUNT_DELAY_SECONDS:
            records = self._pending | {run_id: run.record for run_id, run in self._runs.active.items()}
            held = (record for run_id, record in records.items() if self._members.is_holder(run_id))
            self._counts = Counter(self._sites.select_owner(record) for record in held if not record.is_settled)
            self._count_time = now
        return self._counts

    @contextmanager
    def assign_run(self, record: RunRecord, reported_loads: Mapping[str, int]) -> Iterator[RunRecord]:
        """Yield `record` with the least loaded of its ready servers as the preferred one. This server wins a tie."""
        statuses = list(filter(None, map(self._sites.get_status, record.request.sites)))
        drivers = rank_servers(record.run_id, self._members.placement.get_holders(record.run_id))
        counts = self.count_owned_runs() if len(drivers) > 1 else Counter()
        # The other servers see the same counts, and make the same choices before they hear of this one's.
        pending = () if self._members.placement.is_partitioned else self._pending.values()
        unseen = Counter(other.preferred_server for other in pending)
        # A server of the previous release knows no preference, and is ready only for the sites of that release.
        is_current = statuses and all(status.version == messages.NODE_VERSION for status in statuses)
        preferred_server = min(
            (server for server in drivers if is_current and all(status.servers.get(server) for status in statuses)),
            key=lambda server: (
                any(server in status.slow_servers for status in statuses),
                bool(reported_loads) and server not in reported_loads,
                max(counts[server] + (len(drivers) - 1) * unseen[server], reported_loads.get(server, 0)),
                server != self._server,
            ),
            default=None,
        )
        self._pending[record.run_id] = record = replace(record, preferred_server=preferred_server)
        counts[preferred_server] += 1
        try:
            yield record
        finally:
            self._pending.pop(record.run_id, None)

    def reassign_shards(self) -> None:
        """Send a shard to each server that stays without one, because only three servers can drive a given run."""
        is_needed = self._members.placement.is_partitioned or self._members.membership.version
        if not is_needed or time.monotonic() < self._next_reassignment_time:
            return
        self._next_reassignment_time = time.monotonic() + _REASSIGNMENT_INTERVAL_SECONDS
        statuses = (link.status for link in self._sites.links.values())
        views = (status.servers for status in statuses if status and status.version == messages.NODE_VERSION)
        servers = max(views, key=len, default=dict[str, bool]())
        self._unready_counts = {name: self._unready_counts.get(name, 0) + 1 for name in servers if not servers[name]}
        for server, count in self._unready_counts.items():
            is_due = count in (2, 4, 8) or count % 16 == 0  # The status on an idle link can be a minute old.
            if is_due and rank_servers(server, servers.keys() - self._unready_counts.keys())[:1] == [self._server]:
                self._shards.reassign_shard(server)
