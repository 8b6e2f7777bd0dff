"""The status of an atlas, from its record and the progress that the sites report."""

from collections.abc import Mapping

from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord, AtlasRun, RunProgress, describe_pair
from fedmatch.protocol.atlas_api import AtlasRunStatus, AtlasState, AtlasStatus
from fedmatch.protocol.text import escape_text


def _get_run_status(run: AtlasRun, progress: RunProgress, delay: str | None) -> AtlasRunStatus:
    """The texts come from sites, and end up in the researcher's terminal."""
    reason, notice, delay = (text and escape_text(text) for text in (progress.reason, progress.notice, delay))
    fields = run.run_id, describe_pair(run.request)
    if progress.has_labels:
        return AtlasRunStatus(*fields, "succeeded", progress.round_count, warning=reason, notice=notice)
    if progress.state == "succeeded" and notice:
        return AtlasRunStatus(*fields, "failed", progress.round_count, f"its labels are missing, and {notice}")
    if progress.state not in (None, "succeeded"):
        return AtlasRunStatus(*fields, progress.state, progress.round_count, reason)
    if delay:
        return AtlasRunStatus(*fields, "paused", progress.round_count, delay)
    if progress.state:
        return AtlasRunStatus(*fields, "transferring", progress.round_count)
    return AtlasRunStatus(*fields, "running" if progress.round_count else "queued", progress.round_count)


def _get_state(record: AtlasRecord, runs: list[AtlasRunStatus], has_all_runs: bool) -> AtlasState:
    if "remove" in record.actions:
        return "removed"
    if "cancel" in record.actions:
        return "cancelled"
    if not has_all_runs or any(run.state == "paused" for run in runs):
        return "paused"
    if not all(run.is_terminal for run in runs):
        return "running"
    return "succeeded" if all(run.state == "succeeded" for run in runs) else "failed"


def get_atlas_status(
    record: AtlasRecord,
    progress: AtlasProgress,
    absences: Mapping[str, str],
    delays: Mapping[str, str],
    lost_parts: set[str],
    alignment_delay: str | None = None,
) -> AtlasStatus:
    """`absences` are by site and `delays` by run id. `lost_parts` are the sites of which `record` lacks runs."""
    header, runs, waiting_for = record.header, [], set(lost_parts)
    for run in record.runs:
        absent_sites = [site for site in run.request.sites if site in absences]
        delay = "; ".join(absences[site] for site in absent_sites) or delays.get(run.run_id)
        runs.append(_get_run_status(run, progress.runs.get(run.run_id, RunProgress()), delay))
        waiting_for.update(() if runs[-1].is_terminal else absent_sites)
    state, digests = _get_state(record, runs, not lost_parts), progress.alignment_digests
    unaligned_sites = header.run_digests.keys() - digests.keys() if header.settings.has_embedding else set()
    if len(set(digests.values())) > 1 and state == "succeeded":
        state, alignment_delay = "failed", "the sites have different axes"
    elif unaligned_sites and state == "succeeded":
        waiting_for.update(absences)
        alignment_delay = min(absences.values(), default=alignment_delay)
        state = "paused" if alignment_delay else "running"
    return AtlasStatus(
        name=header.name,
        version=header.version,
        state=state,
        researcher=header.researcher,
        submitted_at=header.submitted_at,
        datasets=header.datasets,
        dropped=header.settings.dropped_datasets + header.settings.dropped_pairs,
        waiting_for=tuple(sorted(waiting_for)),
        runs=tuple(sorted(runs, key=lambda run: run.pair)),
        embedding=("pending" if unaligned_sites else "complete") if header.settings.has_embedding else "none",
        reason=alignment_delay and escape_text(alignment_delay),
    )
