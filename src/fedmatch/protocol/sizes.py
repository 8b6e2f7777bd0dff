"""Whether the messages of a run fit their limit."""

from collections.abc import Iterable

from fedmatch.errors import InputError
from fedmatch.protocol.messages import MAX_ARRAY_BYTES
from fedmatch.protocol.spec import SIDES, Spec

_FIRST_ROW_BYTES, _LATER_ROW_BYTES = 4, 26
"""What a meta-cell takes in a summary besides its links: a byte for each in round 0, and later half a byte."""


def _count_row_bytes(spec: Spec) -> int:
    return max(len(spec.links) + _FIRST_ROW_BYTES, (len(spec.links) + 1) // 2 + _LATER_ROW_BYTES)


def estimate_summary_bytes(spec: Spec, metacell_counts: Iterable[int]) -> int:
    """Return the largest size of the two summaries of an early round."""
    return _count_row_bytes(spec) * sum(min(count, spec.parameters.sample_size or count) for count in metacell_counts)


def check_summary_size(spec: Spec, metacell_counts: Iterable[int]) -> None:
    """Raise `InputError` if the two summaries of an early round may not fit the one message that a shard gets."""
    if (byte_count := estimate_summary_bytes(spec, metacell_counts)) > MAX_ARRAY_BYTES:
        raise InputError(
            f"with {len(spec.links)} links, a round takes {byte_count >> 20} MiB, but a message has at most "
            f"{MAX_ARRAY_BYTES >> 20} MiB; use a --sample-size of at most "
            f"{MAX_ARRAY_BYTES // _count_row_bytes(spec) // len(SIDES)}"
        )
