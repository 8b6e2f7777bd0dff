"""What a preparation needs of its machine. journal/prepare-sampling.md has the measurements."""

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.sampling import get_sample_size
from fedmatch.errors import InputError
from fedmatch.storage.limits import check_memory

MAX_CELL_COUNT = 2**31 - 1
"""Rows are int32."""
_BASE_BYTES, _BYTES_PER_SAMPLED_CELL, _BYTES_PER_CELL = 300_000_000, 600, 16
_STORED_CELL_BYTES, _STORED_METACELL_BYTES = 190, 2000
_SORTED_CELL_BYTES = 150
_SAMPLE_SIZE_RATIO = 2
"""The ratio of a sampled cell's uncompressed bytes to those in the cell store."""


def check_preparation_limits(cell_count: int, options: PrepareOptions) -> None:
    """Raise an error with the figure unless this machine has the memory for preparing `cell_count` cells."""
    if cell_count > MAX_CELL_COUNT:
        raise InputError(f"the dataset would have {cell_count:,} cells, but the limit is {MAX_CELL_COUNT:,}")
    sampled_count = min(cell_count, get_sample_size(options))
    check_memory(
        _BASE_BYTES + _BYTES_PER_SAMPLED_CELL * sampled_count + _BYTES_PER_CELL * cell_count,
        f"preparing {cell_count:,} cells, of which {sampled_count:,} form up to {options.metacell_count:,} meta-cells,",
    )


def estimate_dataset_size(cell_count: int, options: PrepareOptions) -> int:
    metacell_count = min(options.metacell_count, cell_count // options.min_metacell_size)
    return _STORED_CELL_BYTES * cell_count + _STORED_METACELL_BYTES * metacell_count


def estimate_temporary_size(cell_count: int, options: PrepareOptions, imported_bytes: int = 0) -> int:
    """Return the bytes of the sample or of the sorted runs, which do not exist together."""
    sampled_share = min(1, get_sample_size(options) / max(cell_count, 1))
    return max(_SORTED_CELL_BYTES * cell_count, int(_SAMPLE_SIZE_RATIO * sampled_share * imported_bytes))
