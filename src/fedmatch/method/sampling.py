"""The size of each early round's sample."""

_SAMPLE_QUARTERS = (2, 2, 2, 2, 3, 3, 4, 4)
"""The first rounds only have to find the populations. journal/speed-rounds.md compares other schedules."""
_MIN_REDUCED_SIZE = 2000


def get_round_sample_size(sample_size: int, round_index: int) -> int:
    return max(sample_size * _SAMPLE_QUARTERS[round_index] // 4, min(sample_size, _MIN_REDUCED_SIZE))
