"""What a preparation needs of its machine. journal/prepare-sampling.md has the measurements."""

from collections.abc import Sequence

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.sampling import get_sample_size
from fedmatch.errors import InputError
from fedmatch.links.resolve import select_linkable_genes
from fedmatch.storage.limits import check_memory

MAX_CELL_COUNT = 2**31 - 1
"""Rows are int32."""
_BASE_BYTES, _BYTES_PER_SAMPLED_CELL, _BYTES_PER_CELL = 300_000_000, 600, 16
_METACELL_BYTES = {"protein": (1000, 100), "rna": (1300, 38)}
"""The bytes for each meta-cell, and for each of its linkable features. Markers also enter the graph."""
_STORED_CELL_BYTES, _STORED_METACELL_BYTES = 190, 2000
_SORTED_CELL_BYTES = 150
_SAMPLE_SIZE_RATIO = 2
"""The ratio of a sampled cell's uncompressed bytes to those in the cell store."""


def check_preparation_limits(cell_count: int, feature_names: Sequence[str], options: PrepareOptions) -> None:
    """Raise an error with the figure unless this machine has the memory for preparing `cell_count` cells."""
    if cell_count > MAX_CELL_COUNT:
        raise InputError(f"the dataset would have {cell_count:,} cells, but the limit is {MAX_CELL_COUNT:,}")
    sampled_count = min(cell_count, get_sample_size(options))
    linkable = feature_names if options.side == "protein" else select_linkable_genes(feature_names, options.extra_genes)
    metacell_count, (metacell_bytes, feature_bytes) = (
        _count_metacells(cell_count, options),
        _METACELL_BYTES[options.side],
    )
    check_memory(
        _BASE_BYTES
        + _BYTES_PER_SAMPLED_CELL * sampled_count
        + _BYTES_PER_CELL * cell_count
        + (metacell_bytes + feature_bytes * len(linkable)) * metacell_count,
        f"preparing {cell_count:,} cells, of which {sampled_count:,} form up to {metacell_count:,} meta-cells "
        f"(--metacells) with {len(linkable):,} linkable features,",
    )


def _count_metacells(cell_count: int, options: PrepareOptions) -> int:
    return min(options.metacell_count, cell_count // options.min_metacell_size)


def estimate_dataset_size(cell_count: int, options: PrepareOptions) -> int:
    return _STORED_CELL_BYTES * cell_count + _STORED_METACELL_BYTES * _count_metacells(cell_count, options)


def estimate_temporary_size(cell_count: int, options: PrepareOptions, imported_bytes: int = 0) -> int:
    """Return the bytes of the sample or of the sorted runs, which do not exist together."""
    sampled_share = min(1, get_sample_size(options) / max(cell_count, 1))
    return max(_SORTED_CELL_BYTES * cell_count, int(_SAMPLE_SIZE_RATIO * sampled_share * imported_bytes))
