"""Collects the progress of versions from their sites, and stores it before any reply shows it."""

import asyncio
import time
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.errors import FedmatchError
from fedmatch.protocol.atlas import (
    AtlasProgress,
    AtlasRecord,
    RunProgress,
    describe_pair,
    get_decisions,
    list_run_datasets,
    split_key,
)
from fedmatch.protocol.atlas_api import VersionReport
from fedmatch.protocol.atlas_state import derive_version_outcome
from fedmatch.protocol.records import SiteNotice
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.atlases.exchange import PartExchanger
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_unsettled_state
from fedmatch.server.waits import SITE_REPLY_SECONDS

_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 1.0, 30.0
_POLL_FRACTION = 0.1
"""The poll interval as a fraction of the time for which the progress and the connected sites have not changed."""
_POLL_SECONDS_PER_RUN = 0.01


class _Poll(NamedTuple):
    """The last collection of a version's progress."""

    state: object
    """The result of `_get_state` at its start."""
    change_time: float
    due_time: float
    final_epoch: str | None
    """The table's epoch, if the stored progress gives an outcome."""


class ProgressCollector:
    def __init__(
        self, scheduler: Scheduler, verifier: RecordVerifier, table: AtlasTable, exchanger: PartExchanger
    ) -> None:
        self._scheduler, self._verifier, self._table, self._exchanger = scheduler, verifier, table, exchanger
        self._polls: dict[str, _Poll] = {}

    def _get_state(self, record: AtlasRecord) -> object:
        return self._table.epoch, [site for site in record.header.run_digests if self._exchanger.describe_absence(site)]

    def _is_poll_due(self, record: AtlasRecord) -> bool:
        poll = self._polls.get(record.key)
        if record.signed_commands or (poll is not None and poll.final_epoch == self._table.epoch):
            return False
        is_due = poll is None or poll.due_time <= time.monotonic() or poll.state != self._get_state(record)
        return is_due and get_decisions(record).is_active and self._scheduler.members.is_holder(record.placement_key)

    async def poll_continuously(self) -> None:
        """Collect the end of each version without a client, and progress that this server has missed or lost."""
        while True:
            for record in [entry.record for entry in self._table.entries.values()]:
                if self._is_poll_due(record):
                    with suppress(FedmatchError):  # The scheduler reports a fault of the ledger.
                        await self.collect_report(record.key)
            await asyncio.sleep(_MIN_POLL_SECONDS)

    def list_withdrawals(self, record: AtlasRecord) -> AtlasProgress:
        """Return the notices of the withdrawals that this server holds. A stopped site cannot add its own."""
        withdrawn, runs = self._scheduler.sites.withdrawn_datasets, {}
        for run in record.runs if withdrawn & self._table.get_entry(record.key).datasets else ():
            sites = [site for site, digest in list_run_datasets(run) if (site, digest) in withdrawn]
            if notices := [str(SiteNotice(run.run_id, site, "withdrawn")) for site in sorted(sites)]:
                runs[run.run_id] = RunProgress(notice="; ".join(notices))
        return AtlasProgress(record.key, runs)

    def _list_run_delays(self, record: AtlasRecord) -> dict[str, str]:
        """Return the cause of each paused run that this server holds."""
        scheduler, delays = self._scheduler, {}
        for run in record.runs:
            if (active := scheduler.runs.active.get(run.run_id)) and not active.record.is_settled:
                owner = scheduler.sites.select_owner(active.record)
                state, reason, _ = get_unsettled_state(active.record, scheduler, owner)
                if state == "paused" and reason:
                    delays[run.run_id] = reason
        return delays

    async def _read_kept_runs(self, record: AtlasRecord) -> AtlasProgress:
        """Return what the preceding version has stored of the runs that `record` keeps. Their transfers may differ."""
        keys = self._table.group_keys(record.header.researcher).get(record.header.name, [])
        earlier = self._table.list_started_records(key for key in keys if split_key(key)[2] < record.header.version)
        runs = (await self._table.read_progress(earlier[-1].key)).runs if earlier else {}
        kept_ids = runs.keys() & {run.run_id for run in record.runs}
        return AtlasProgress(record.key, {i: replace(runs[i], has_labels=False, obstacle=None) for i in kept_ids})

    async def collect_report(self, key: str) -> VersionReport:
        record, parts = await self._table.read_atlas(key)
        state, epoch, sites = (
            self._get_state(record),
            self._table.epoch,
            () if "remove" in record.actions else parts.keys(),
        )
        reports, absences = await self._exchanger.collect_reports(key, sites, SITE_REPLY_SECONDS)
        additions, delays = [self.list_withdrawals(record)], self._list_run_delays(record)
        for site, report in sorted(reports.items()):
            run_ids = {run.run_id for run in parts[site].runs}  # A site speaks only for its own runs.
            runs = {run_id: run for run_id, run in report.progress.runs.items() if run_id in run_ids}
            digests = {name: digest for name, digest in report.progress.alignment_digests.items() if name == site}
            additions.append(AtlasProgress(key, runs, digests))
            delays |= {run_id: delay for run_id, delay in report.delays.items() if run_id in run_ids}
        if self._verifier.is_signer_revoked(record.signed_header):
            additions.append(AtlasProgress(key, obstacle="the certificate that signed the version is revoked"))
        if not (stored := await self._table.read_progress(key)).runs:
            additions.append(await self._read_kept_runs(record))
        if (progress := stored.merge(*additions)) != stored:
            await self._table.store_progress(progress)
        pairs = {run.run_id: describe_pair(run.request) for run in record.runs}
        lost_sites = frozenset(record.header.run_digests.keys() - parts.keys())
        now, last = time.monotonic(), self._polls.get(key)
        change_time = last.change_time if last and last.state == state and progress == stored else now
        seconds = max(min(_POLL_FRACTION * (now - change_time), _MAX_POLL_SECONDS), _POLL_SECONDS_PER_RUN * len(pairs))
        is_final = derive_version_outcome(record.header, pairs, progress, not lost_sites) is not None
        self._polls[key] = _Poll(state, change_time, now + seconds, epoch if is_final else None)
        alignment_delay = min(filter(None, (report.alignment_delay for report in reports.values())), default=None)
        unpulled_sites = frozenset(absences.keys() - self._table.history.peers)
        return VersionReport(pairs, lost_sites, progress, absences, delays, alignment_delay, unpulled_sites)
