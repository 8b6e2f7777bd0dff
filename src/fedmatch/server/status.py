"""The status that a server reports for a run."""

import time
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.unmatched import describe_unmatched_populations, has_unmatched_selection
from fedmatch.protocol.api import RunState, RunStatus
from fedmatch.protocol.records import OutcomeStage, RunRecord
from fedmatch.protocol.spec import CellFilter, Spec
from fedmatch.protocol.text import shorten_text
from fedmatch.server.scheduler import Scheduler

_MAX_FILTER_LENGTH, _MAX_REASON_LENGTH = 500, 4000
"""A researcher's text must not determine what a list costs. The record has the whole text."""


class _Delay(NamedTuple):
    reason: str
    is_paused: bool
    site: str | None = None


def _shorten_filters(spec: Spec) -> Spec:
    def shorten_values(item: CellFilter | None) -> CellFilter | None:
        return item and replace(item, values=(shorten_text(",".join(item.values), _MAX_FILTER_LENGTH),))

    return replace(spec, protein_where=shorten_values(spec.protein_where), rna_where=shorten_values(spec.rna_where))


def get_run_status(record: RunRecord, scheduler: Scheduler) -> RunStatus:
    """`record` is a result of `RunTable.omit_own_commit`."""
    request, commits = record.request, record.commits
    state: RunState
    if record.outcome is not None and record.is_settled:
        state, run_seconds = record.outcome.state, record.outcome.run_seconds
        reason = None if state == "succeeded" else record.outcome.reason
        owner, waiting_for = None, tuple[str, ...]()
    else:
        owner, run_seconds = scheduler.sites.select_owner(record), max(time.time() - record.submitted_at, 0.0)
        state, reason, waiting_for = get_unsettled_state(record, scheduler, owner)
    reports = [commit.report for commit in commits]
    overlap = read_overlap(commits[0].report.metrics) if commits else None
    return RunStatus(
        run_id=record.run_id,
        state=state,
        rounds=len(commits),
        version=commits[-1].version if commits else None,
        run_seconds=round(run_seconds, 3),
        reason=reason and shorten_text(reason, _MAX_REASON_LENGTH),
        waiting_for=waiting_for,
        is_cancel_requested=record.cancellation is not None,
        researcher=request.researcher,
        protein_site=request.protein_site,
        rna_site=request.rna_site,
        seed=request.spec.parameters.seed,
        submitted_at=record.submitted_at,
        server=owner,
        warning=record.warning,
        notice=record.status_notice,
        protein_dataset=request.get_dataset_name("protein"),
        rna_dataset=request.get_dataset_name("rna"),
        common_lineages=overlap.common_lineages if overlap and overlap.is_declared else None,
        unmatched_lineages=tuple(overlap.describe_exclusions(request.spec)) if overlap else (),
        unmatched_populations=describe_unmatched_populations(request.spec, reports),
        name=request.name or None,
        filters=_shorten_filters(request.spec).describe_filters(),
        has_unmatched_selection=has_unmatched_selection(request.spec, reports),
    )


def _list_site_delays(record: RunRecord, scheduler: Scheduler) -> list[_Delay]:
    sites, delays = scheduler.sites, []
    for site in record.request.sites:
        status = sites.get_status(site)
        if status is None:
            seconds = sites.get_absence_seconds(site)
            reason = f"site {site} has been unreachable for {seconds:.0f} s"
            if (link := sites.links.get(site)) and link.withdrawal_error:
                reason = f"site {site} waits for server {scheduler.name}: {link.withdrawal_error}"
            elif link and link.start_failure:
                reason = f"site {site} cannot start: {link.start_failure}"
            delays.append(_Delay(reason, seconds >= scheduler.deadline_seconds, site))
        elif conflict := scheduler.members.describe_conflict(site):
            delays.append(_Delay(conflict, True, site))
        elif status.is_disk_blocked:
            delays.append(_Delay(f"a disk of site {site} does not respond", status.is_stalled, site))
        elif status.is_stalled or record.run_id in status.slow_runs:
            delays.append(_Delay(f"a computation at site {site} has exceeded the round deadline", True, site))
    if not record.is_stopped:
        delays += [_Delay(reason, True, site) for site, reason in sites.list_upgrades(record)]
    return delays


def get_unsettled_state(
    record: RunRecord, scheduler: Scheduler, owner: str | None
) -> tuple[RunState, str | None, tuple[str, ...]]:
    """Return the state, its reason and the sites that the run waits for."""
    run = scheduler.runs.active.get(record.run_id)
    state: RunState = "running" if record.commits or (run and (run.is_computing or run.record.commits)) else "queued"
    delays = _list_site_delays(record, scheduler)
    if owner not in (None, scheduler.name):
        delays = [delay for delay in delays if delay.site]  # Only the owner knows the other causes.
    elif fault := scheduler.runs.describe_ledger_fault():
        seconds = scheduler.runs.worker.get_blocked_seconds()
        delays.append(_Delay(fault, not 0 < seconds < scheduler.deadline_seconds))
    elif not delays and run and run.pause:
        delays = [_Delay(str(run.pause), True, run.pause.site)]
    elif not delays and not record.is_stopped and (shard_delay := scheduler.shards.describe_delay(record.run_id)):
        reason, seconds = shard_delay
        delays = [_Delay(reason, seconds >= scheduler.deadline_seconds or scheduler.shards.has_only_other_versions)]
        state = state if scheduler.shards.shards else "queued"
    elif not delays and run and run.queue_reason and not run.is_computing:
        return "queued", run.queue_reason, ()
    if not delays:
        return state, "waiting for both sites to start it" if state == "queued" else None, ()
    if record.outcome_stage == OutcomeStage.COPIED:
        delays.append(_Delay(f"the run has ended, and site {record.request.protein_site} has its outcome", False))
    waiting_for = tuple(dict.fromkeys(delay.site for delay in delays if delay.site))
    is_paused = any(delay.is_paused for delay in delays)
    return "paused" if is_paused else state, "; ".join(delay.reason for delay in delays), waiting_for
