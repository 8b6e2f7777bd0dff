"""Digests and round versions."""

import hashlib
from collections.abc import Mapping, Sequence

import msgspec

from fedmatch.protocol.spec import SIDES, RoundReport, Side, Spec

_ENCODER = msgspec.msgpack.Encoder(order="deterministic")


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def compute_spec_digest(spec: Spec) -> str:
    """Return the digest of `spec`, which is also the parent version of round 0."""
    return compute_digest(_ENCODER.encode(spec))


def compute_version(
    round_index: int, parent_version: str, transcripts: Mapping[Side, Sequence[str]], report: RoundReport
) -> str:
    """Return the version of a round.

    The transcript of a side holds the digests of its score blocks, of its summary and of its half, in that order.
    """
    return compute_digest(_ENCODER.encode((round_index, parent_version, [transcripts[side] for side in SIDES], report)))
