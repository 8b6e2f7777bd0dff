"""Classifies the steps of a version of an atlas, and derives its outcome. It does no I/O.

Servers, sites, exports and clients all use it. A step is impossible only because of a permanent fact.
"""

from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple

from fedmatch.protocol.atlas import AtlasHeader, AtlasOutcome, AtlasProgress, AtlasRecord, RunProgress, get_decisions


class Step(NamedTuple):
    state: Literal["done", "pending", "impossible"]
    cause: str | None = None
    """Why it is impossible."""


_DONE, _PENDING = Step("done"), Step("pending")


def describe_stop(record: AtlasRecord) -> str | None:
    """Return the decision after which a missing step of the version stays missing, or None."""
    if (decisions := get_decisions(record)).actions:
        return "the version has been cancelled or superseded"
    return "the version has failed" if decisions.outcome == "failed" else None


def classify_run(run: RunProgress, stop: str | None = None) -> Step:
    """Classify a run together with its label transfers. `stop` is a permanent cause that applies to all runs."""
    if run.has_labels:
        return _DONE
    if run.state not in (None, "succeeded"):
        return Step("impossible", f"is {run.state} ({run.reason})")
    if cause := (run.state and (run.notice or run.obstacle)) or stop:
        return Step("impossible", f"has no labels, and {cause}")
    return _PENDING


def classify_alignment(runs: Iterable[RunProgress], is_stored: bool, stop: str | None = None) -> Step:
    """The alignment needs a summary of every run, which a run with a notice no longer gives."""
    if is_stored:
        return _DONE
    for run in runs:
        if run.state not in (None, "succeeded"):
            return Step("impossible", f"the axes need a run that is {run.state}")
        if run.notice:
            return Step("impossible", f"the axes need every run, but {run.notice}")
    return Step("impossible", stop) if stop else _PENDING


def classify_embedding(header: AtlasHeader, progress: AtlasProgress) -> Step:
    """Classify the alignments of all sites."""
    if len(set(progress.alignment_digests.values())) > 1:
        return Step("impossible", "the sites have different axes")
    is_stored = not header.settings.has_embedding or progress.alignment_digests.keys() >= header.run_digests.keys()
    return classify_alignment(progress.runs.values(), is_stored, progress.obstacle)


def derive_outcome(steps: Collection[Step], embedding: Step) -> AtlasOutcome | None:
    """Return the outcome that follows from the `steps` of all runs, or None. It counts only once it is decided."""
    if _PENDING in steps:
        return None
    if any(step.state == "impossible" for step in (*steps, embedding)):
        return "failed"
    return "succeeded" if embedding == _DONE else None


def derive_version_outcome(
    header: AtlasHeader, run_ids: Iterable[str], progress: AtlasProgress, has_all_runs: bool
) -> AtlasOutcome | None:
    steps = [classify_run(progress.runs.get(run_id, RunProgress()), progress.obstacle) for run_id in run_ids]
    return derive_outcome(steps, classify_embedding(header, progress)) if has_all_runs else None
