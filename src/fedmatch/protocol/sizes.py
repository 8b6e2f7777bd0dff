"""Whether the messages of a run fit their limit."""

from collections.abc import Iterable

from fedmatch.errors import InputError
from fedmatch.protocol.messages import MAX_ARRAY_BYTES
from fedmatch.protocol.spec import SIDES, Spec

_FIRST_ROW_BYTES, _LATER_ROW_BYTES = 4, 26
"""What a meta-cell takes in a summary besides its links: a byte for each in round 0, and later half a byte."""


def check_summary_size(spec: Spec, metacell_counts: Iterable[int]) -> None:
    """Raise `InputError` if the two summaries of an early round may not fit the one message that a shard gets."""
    link_count = len(spec.links)
    row_bytes = max(link_count + _FIRST_ROW_BYTES, (link_count + 1) // 2 + _LATER_ROW_BYTES)
    row_count = sum(min(count, spec.parameters.sample_size or count) for count in metacell_counts)
    if row_count * row_bytes > MAX_ARRAY_BYTES:
        raise InputError(
            f"a round of {row_count:,} meta-cells with {link_count} links exceeds the message limit of "
            f"{MAX_ARRAY_BYTES >> 20} MiB; use a --sample-size of at most {MAX_ARRAY_BYTES // row_bytes // len(SIDES)}"
        )
