"""The audit log: one JSON line for everything that leaves the site, durable in two places before it is sent.

It also has an entry for each removal, withdrawal, refused request and edit of the policy.
"""

import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime
from typing import Any, Literal

import msgspec

from fedmatch.errors import NotFoundError
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import RUN_NAME_PATTERN
from fedmatch.site.state.log_segments import TIME_FORMAT
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import list_site_run_ids
from fedmatch.site.storage.results import expand_site_run_id
from fedmatch.site.storage.segments import create_audit_store, encode_line, read_audit_segments

_ERASURE_KINDS = ("run-removal", "dataset-removal", "withdrawal")
DENIAL_KIND, POLICY_KIND = "denial", "policy"


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    kind: str
    """What left, as in docs/privacy.md; or an erasure, `DENIAL_KIND` or `POLICY_KIND`."""
    server: str
    """The server that received it. Like `recipient`, it is empty for an erasure."""
    recipient: str
    """Where it is bound for: a partner site, `shards`, `researchers`, or the researcher of `populations`."""
    run_id: str | None = None
    researcher: str | None = None
    """For the removal of a run, None means that the steward removed it."""
    round_index: int | None = None
    step_index: int | None = None
    content: dict[str, str]
    """The type and shape of each array, the digest of each published dataset, or the name of each erased digest."""
    names: tuple[str, ...] = ()
    """The genes of a release, its annotation column followed by the labels that left, or a withdrawal's runs."""
    byte_count: int
    digest: str
    format_version: Literal[1] = 1

    @property
    def is_erasure(self) -> bool:
        return self.kind in _ERASURE_KINDS

    @property
    def is_message(self) -> bool:
        """Whether it describes something of a dataset that has left."""
        return not self.is_erasure and self.kind not in (DENIAL_KIND, POLICY_KIND)

    def has_run(self, run_id: str) -> bool:
        return run_id == self.run_id or (self.kind == "withdrawal" and run_id in self.names)


def list_audited_erasures(layout: SiteLayout) -> set[str]:
    """Return the `tombstone_id` of each entry that `write_erasure_entry` has stored in both directories."""
    data, mirror = (
        {path.stem.rpartition("-")[2] for path in root.glob("*.jsonl")} for root in create_audit_store(layout).roots
    )
    return data & mirror


def write_erasure_entry(
    layout: SiteLayout,
    kind: str,
    tombstone_id: str,
    time: datetime,
    dataset_names: Mapping[str, str],
    **fields: Any,
) -> None:
    """Audit an erasure in a segment that is named after `tombstone_id`, so that a repetition adds no second entry."""
    store, suffix = create_audit_store(layout), f"-{tombstone_id}.jsonl"
    name = next(iter(store.list_names(f"*{suffix}")), f"{datetime.now(UTC):{TIME_FORMAT}}{suffix}")
    fields |= {"server": "", "recipient": "", "content": dict(dataset_names), "byte_count": 0}
    entry = AuditEntry(time=time, kind=kind, digest=tombstone_id, **fields)
    store.write_file(name, store.read_file(name) or (encode_line(entry),))


def read_audit_entries(layout: SiteLayout) -> Iterator[AuditEntry]:
    """Yield every entry of either copy. A line torn by a crash is skipped: what it describes was never sent."""
    for _, lines in read_audit_segments(layout):
        for line in lines:
            try:
                yield msgspec.json.decode(line, type=AuditEntry)
            except msgspec.DecodeError:
                continue


def _list_partner_run_ids(layout: SiteLayout, partner: str) -> set[str]:
    """Raise `NotFoundError` for an unknown `partner`, because a misspelt name must not look as if nothing had left."""
    run_ids: dict[str, set[str]] = {}
    for entry in read_audit_entries(layout):
        for name in filter(None, (entry.recipient, entry.content.get("partner"))) if entry.run_id else ():
            run_ids.setdefault(name, set()).add(entry.run_id or "")
    if partner not in run_ids:
        names = ", ".join(sorted(run_ids.keys() - {"shards", "researchers"})) or "none"
        raise NotFoundError(f"the audit log has no run with a site {partner}; its partners are: {names}")
    return run_ids[partner]


def select_audit_entries(
    layout: SiteLayout, run_id: str | None, partner: str | None, since: datetime | None
) -> Iterator[AuditEntry]:
    """Yield the entries that meet every given condition. Those of `partner` are all entries of the runs with it."""
    partner_run_ids = set() if partner is None else _list_partner_run_ids(layout, partner)
    for entry in read_audit_entries(layout):
        run_ids = entry.names if entry.kind == "withdrawal" else filter(None, [entry.run_id])
        if partner is not None and partner_run_ids.isdisjoint(run_ids):
            continue
        if (run_id is None or entry.has_run(run_id)) and (since is None or entry.time >= since):
            yield entry


def expand_audited_run_id(layout: SiteLayout, prefix: str) -> str:
    """Return the run that `prefix` names. The audit log outlives a removed run, and even a lost record."""
    if re.match(RUN_NAME_PATTERN, prefix):
        return expand_site_run_id(layout, prefix)
    run_ids = {*list_site_run_ids(layout)}
    if not any(run_id.startswith(prefix) for run_id in run_ids):
        run_ids = {entry.run_id for entry in read_audit_entries(layout) if entry.run_id}
    if (run_id := expand_run_id(prefix, lambda: run_ids)) not in run_ids:
        raise NotFoundError(f"run {run_id} is unknown at this site; `fedmatch site audit` lists the audited runs")
    return run_id


class AuditSummary(msgspec.Struct):
    """Everything of one kind that left for one run and recipient."""

    run_id: str | None
    researcher: str | None
    kind: str
    recipient: str
    first_time: datetime
    last_time: datetime
    message_count: int = 0
    byte_count: int = 0
    names: tuple[str, ...] = ()
    """The entries' names, the published datasets, or the reasons of refusals."""


def _list_summary_names(entry: AuditEntry) -> tuple[str, ...]:
    if entry.kind == "refusal":
        return (entry.content["reason"],)
    return tuple(entry.content) if entry.kind == "catalog" else entry.names


def summarize_entries(entries: Iterable[AuditEntry]) -> list[AuditSummary]:
    """Return the totals of `entries`, grouped by run in the order of each run's first entry."""
    runs: dict[str | None, dict[tuple[str, str], AuditSummary]] = {}
    for entry in entries:
        summary = runs.setdefault(entry.run_id, {}).setdefault(
            (entry.kind, entry.recipient),
            AuditSummary(entry.run_id, entry.researcher, entry.kind, entry.recipient, entry.time, entry.time),
        )
        summary.last_time = entry.time
        summary.message_count += 1
        summary.byte_count += entry.byte_count
        if names := _list_summary_names(entry):
            summary.names = tuple(dict.fromkeys(summary.names + names))
    return [summary for summaries in runs.values() for summary in summaries.values()]
