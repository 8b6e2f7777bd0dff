"""Short descriptions of records and messages for the trace."""

from fedmatch.protocol.messages import Message, Position
from fedmatch.protocol.records import Outcome, RunRecord
from fedmatch.protocol.versions import compute_digest

_SHOWN_FIELDS = ("position", "record", "proposal", "version", "checkpoint_versions", "rejection", "kind", "reason")
_ARRAY_FIELDS = ("arrays", "partner_arrays", "assignment")


def describe_value(value):
    match value:
        case RunRecord():
            parts = [f"run {value.run_id[:6]}", f"commits {describe_value(tuple(c.version for c in value.commits))}"]
            parts += [field for field in ("has_conflict", "cancellation", "tombstone") if getattr(value, field)]
            if value.outcome is not None:
                parts.append(f"{value.outcome_stage.name} {describe_value(value.outcome)}")
            return f"<{' '.join(parts)}>"
        case Outcome():
            return f"{value.state}@{value.run_seconds:.0f}"
        case Position(run_id, round_index, parent_version, step_index):
            return f"<run {run_id[:6]} round {round_index} parent {parent_version[:6]} step {step_index}>"
        case Message():
            parts = [describe_value(item) for field in _SHOWN_FIELDS if (item := getattr(value, field, None))]
            parts += [f"{f} {compute_digest(item)[:6]}" for f in _ARRAY_FIELDS if (item := getattr(value, f, None))]
            return " ".join([type(value).__name__, *parts])
        case tuple():
            return f"[{' '.join(map(describe_value, value))}]"
        case str() if len(value) == 64 and value.isalnum():
            return value[:6]
    return str(value)
