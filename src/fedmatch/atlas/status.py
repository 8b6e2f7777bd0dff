"""The status of an atlas, from its decisions and the progress that the servers have stored."""

from fedmatch.protocol.atlas import AtlasOutcome, AtlasRecord, RunProgress, get_decisions
from fedmatch.protocol.atlas_api import AtlasRunStatus, AtlasState, AtlasStatus, VersionReport
from fedmatch.protocol.atlas_state import classify_embedding, classify_run, derive_version_outcome
from fedmatch.protocol.spec import SIDES
from fedmatch.protocol.text import escape_text


def _get_run_status(
    run_id: str, pair: str, progress: RunProgress, obstacle: str | None, delay: str | None
) -> AtlasRunStatus:
    """The texts come from sites, and end up in the researcher's terminal."""
    step, count = classify_run(progress, obstacle), progress.round_count
    texts = progress.reason, progress.notice, step.cause, delay
    reason, notice, cause, delay = (text and escape_text(text) for text in texts)
    if step.state == "done":
        return AtlasRunStatus(run_id, pair, "succeeded", count, warning=reason, notice=notice)
    if progress.state not in (None, "succeeded"):
        return AtlasRunStatus(run_id, pair, progress.state, count, reason)
    if step.state == "impossible":
        return AtlasRunStatus(run_id, pair, "failed", count, f"it {cause}")
    if delay:
        return AtlasRunStatus(run_id, pair, "paused", count, delay)
    return AtlasRunStatus(run_id, pair, "transferring" if progress.state else "running" if count else "queued", count)


def observe_outcome(record: AtlasRecord, report: VersionReport) -> AtlasOutcome | None:
    """Return the outcome to propose, or None."""
    if "cancel" in record.actions:  # Release 0.5.0 stored it without a decision.
        return "cancelled"
    return derive_version_outcome(record.header, report.pairs, report.progress, not report.lost_sites)


def get_atlas_status(record: AtlasRecord, report: VersionReport, delay: str | None = None) -> AtlasStatus:
    """`delay` is why the outcome that `report` shows could not be decided."""
    header, decisions, progress, absences = record.header, get_decisions(record), report.progress, report.absences
    outcome, runs, waiting_for = decisions.outcome, [], set(report.lost_sites)
    if outcome is None and (record.has_ended or "cancel" in record.actions):  # Release 0.5.0 may have reported it.
        outcome = observe_outcome(record, report)
    for run_id, pair in report.pairs.items():
        absent_sites = [site for dataset in pair.split(" x ") if (site := dataset.partition("/")[0]) in absences]
        run_delay = "; ".join(absences[site] for site in absent_sites) or report.delays.get(run_id)
        run = _get_run_status(run_id, pair, progress.runs.get(run_id, RunProgress()), progress.obstacle, run_delay)
        is_outdated = len(report.unpulled_sites.intersection(absent_sites)) == len(SIDES)
        if (is_outdated or outcome in ("succeeded", "failed")) and not run.is_terminal:
            run = AtlasRunStatus(run_id, pair, "unknown", run.rounds, run_delay)
        waiting_for.update(() if run.is_terminal else absent_sites)
        runs.append(run)
    embedding, reason = classify_embedding(header, progress), None
    if all(run.state == "succeeded" for run in runs) and outcome in (None, "failed"):
        reason = embedding.cause and f"{embedding.cause}; run `fedmatch atlas update {header.name}`"
        if embedding.state == "pending" and outcome is None:
            waiting_for.update(absences)
            reason = min(absences.values(), default=report.alignment_delay)
    reason = reason if outcome else delay or reason
    is_paused = reason or report.lost_sites or any(run.state in ("paused", "unknown") for run in runs)
    state: AtlasState = "removed" if "remove" in decisions.actions else outcome or "running"
    is_aligned = outcome == "succeeded" or embedding.state == "done"
    return AtlasStatus(
        name=header.name,
        version=header.version,
        state="paused" if state == "running" and is_paused else state,
        researcher=header.researcher,
        submitted_at=header.submitted_at,
        datasets=header.datasets,
        dropped=header.settings.dropped_datasets + header.settings.dropped_pairs,
        waiting_for=tuple(sorted(waiting_for)),
        runs=tuple(sorted(runs, key=lambda run: run.pair)),
        embedding=("complete" if is_aligned else "pending") if header.settings.has_embedding else "none",
        reason=reason and escape_text(reason),
    )
