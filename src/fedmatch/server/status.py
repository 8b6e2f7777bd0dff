"""The status that a server reports for a run."""

import time

from fedmatch.protocol.api import RunState, RunStatus
from fedmatch.protocol.records import RunRecord
from fedmatch.server.scheduler import Scheduler


def get_run_status(record: RunRecord, scheduler: Scheduler, deadline_seconds: float) -> RunStatus:
    request = record.request
    state: RunState
    if record.outcome is not None and record.is_settled:
        state, reason, run_seconds = record.outcome.state, record.outcome.reason, record.outcome.run_seconds
        owner, waiting_for = None, tuple[str, ...]()
    else:
        state, reason, waiting_for = _get_unsettled_state(record, scheduler, deadline_seconds)
        owner, run_seconds = scheduler.sites.select_owner(record), max(time.time() - record.submitted_at, 0.0)
    return RunStatus(
        run_id=record.run_id,
        state=state,
        rounds=len(record.commits),
        version=record.commits[-1].version if record.commits else None,
        run_seconds=round(run_seconds, 3),
        reason=reason,
        waiting_for=waiting_for,
        is_cancel_requested=record.cancellation is not None,
        researcher=request.researcher,
        protein_site=request.protein_site,
        rna_site=request.rna_site,
        seed=request.spec.parameters.seed,
        submitted_at=record.submitted_at,
        server=owner,
        warning=record.warning,
    )


def _get_unsettled_state(
    record: RunRecord, scheduler: Scheduler, deadline_seconds: float
) -> tuple[RunState, str | None, tuple[str, ...]]:
    """Return the state, its reason and the sites that the run waits for."""
    run, sites = scheduler.runs.active.get(record.run_id), scheduler.sites
    state: RunState = "running" if record.commits or (run and run.is_computing) else "queued"
    causes = {}
    for site in record.request.sites:
        status = sites.get_status(site)
        if status is None:
            causes[site] = f"site {site} has been unreachable for {sites.get_absence_seconds(site):.0f} s"
        elif status.is_stalled:
            causes[site] = f"a computation at site {site} has exceeded the round deadline"
        if site in causes and (status is not None or sites.get_absence_seconds(site) >= deadline_seconds):
            state = "paused"
    if causes:
        return state, "; ".join(causes.values()), tuple(causes)
    if run and run.pause:
        return "paused", str(run.pause), (run.pause.site,) if run.pause.site else ()
    if not scheduler.shards.shards and sites.select_owner(record) == scheduler.name:
        return state, "no shard is attached to a server that both sites reach", ()
    return state, None, ()
