"""Audits each state of the policy that the serving site has read, in a segment of its own."""

from datetime import UTC, datetime, timedelta

import msgspec

from fedmatch.checksums import has_valid_checksum
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.governance.audit import POLICY_KIND, AuditEntry
from fedmatch.site.governance.policy import Policy
from fedmatch.site.state.log_segments import TIME_FORMAT
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.segments import create_audit_store, encode_line

_SUFFIX = f"-{POLICY_KIND}.jsonl"


def _list_settings(policy: Policy | None) -> dict[str, str]:
    """Return each value as JSON, by its dotted key. None stands for a missing or invalid file."""
    if policy is None:
        return {"is_valid": "false"}
    settings = msgspec.structs.asdict(policy)
    for name, table in settings.pop("dataset").items():
        settings |= {f"dataset.{name}.{key}": value for key, value in table.items()}
    return {key: msgspec.json.format(msgspec.json.encode(value), indent=0).decode() for key, value in settings.items()}


def audit_policy(layout: SiteLayout, policy: Policy | None) -> None:
    """Write an entry with all settings, which names those that differ from the previous entry's, unless none does."""
    store, settings, previous = create_audit_store(layout), _list_settings(policy), dict[str, str]()
    segments = store.list_names(f"*{_SUFFIX}")
    for line in filter(has_valid_checksum, (store.read_file(segments[-1]) or ()) if segments else ()):
        previous = msgspec.json.decode(line, type=AuditEntry).content
    if settings == previous:
        return
    changed = [key for key in settings | previous if settings.get(key) != previous.get(key) and key != "is_valid"]
    digest = compute_digest(msgspec.json.encode(settings))
    entry = AuditEntry(
        kind=POLICY_KIND,
        server="",
        recipient="",
        content=settings,
        names=tuple(changed) if policy else (),
        byte_count=0,
        digest=digest,
    )
    times = [datetime.strptime(name, TIME_FORMAT + _SUFFIX).replace(tzinfo=UTC) for name in segments[-1:]]
    name_time = max([entry.time, *(time + timedelta(microseconds=1) for time in times)])  # The clock may step back.
    store.write_file(f"{name_time:{TIME_FORMAT}}{_SUFFIX}", (encode_line(entry),))
