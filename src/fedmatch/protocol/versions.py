"""Digests and round versions."""

import hashlib
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Any

import msgspec

from fedmatch.protocol.spec import SIDES, CellFilter, Parameters, RoundReport, Side, Spec

_ENCODER = msgspec.msgpack.Encoder(order="deterministic")
_FIRST_FORMAT_FIELD_COUNTS: dict[type, int] = {Spec: 5, Parameters: 2, CellFilter: 2, RoundReport: 5}
"""How many leading fields of each struct every digest covers. Later fields count only if they are set."""
_list_fields = cache(msgspec.structs.fields)


def _omit_unset_fields(value: Any) -> Any:
    """Return `value` without the later fields that have their default, so that new fields change no stored digest."""
    field_count = _FIRST_FORMAT_FIELD_COUNTS.get(type(value))
    if field_count is None:
        return value
    changes = {}
    for index, field in enumerate(_list_fields(value.__class__)):
        field_value = getattr(value, field.name)
        default = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        is_omitted = index >= field_count and field_value == default
        changes[field.name] = msgspec.UNSET if is_omitted else _omit_unset_fields(field_value)
    return msgspec.structs.replace(value, **changes)


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def compute_spec_digest(spec: Spec) -> str:
    """Return the digest of `spec`, which is also the parent version of round 0."""
    return compute_digest(_ENCODER.encode(_omit_unset_fields(spec)))


def compute_version(
    round_index: int, parent_version: str, transcripts: Mapping[Side, Sequence[str]], report: RoundReport
) -> str:
    """Return the version of a round.

    The transcript of a side holds the digests of its score blocks, its summary and its assignment, in that order.
    """
    content = (round_index, parent_version, [transcripts[side] for side in SIDES], _omit_unset_fields(report))
    return compute_digest(_ENCODER.encode(content))
