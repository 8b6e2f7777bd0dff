"""The arrays of a summary and of an alignment, and the arithmetic that both ends share."""

import numpy as np

from fedmatch.arrays import Array, Arrays, describe_arrays
from fedmatch.numerics.elementary import compute_exponential
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import normalize_rows, transform_rows

PIVOT_COUNT = 1024
"""The most pivot pairs of one run that a summary describes."""
NO_POPULATION = 255
CLUSTER_COUNT = 32
SHIFT_COUNT = 3
AXIS_SHAPES = {"axis_rotation": (DIMENSION_COUNT, DIMENSION_COUNT), "axis_shift": (1,)}
"""The arrays that depend on an earlier version. Every site keeps them, because its `reference` cannot be recomputed."""
_AXIS_TYPES = {name: f"float32{list(shape)}" for name, shape in AXIS_SHAPES.items()}
_SHARPNESS = np.float32(10)


def is_valid_summary(summary: Arrays, run_count: int, population_count: int) -> bool:
    """`shares` is the part of the shared meta-cells in each population, and `scores` their mean in each run.

    `pivot_populations` has the population of the site's end of each sampled pivot pair, padded with `NO_POPULATION`.
    `reference` has the populations' positions in the earlier version `reference_version`, or zeros if there are none.
    `axis_rotation` and `axis_shift` are those of the site's alignment of this version, or zeros if it has none.
    """
    return describe_arrays(summary) == {
        "shares": f"float32{[population_count]}",
        "scores": f"float32{[run_count, population_count, DIMENSION_COUNT]}",
        "pivot_populations": f"uint8{[run_count, PIVOT_COUNT]}",
        "reference": f"float32{[population_count, DIMENSION_COUNT]}",
        "reference_version": "int32[1]",
        **_AXIS_TYPES,
    }


def is_valid_alignment(alignment: Arrays, run_count: int) -> bool:
    """`rotations` and `offsets` map each run's scores to the common axes, and `shifts` move each of the `centroids`.

    They include `axis_rotation`, which fits the populations to their `reference`.
    `axis_shift` is the mean distance that remains, or NaN without any.
    """
    return describe_arrays(alignment) == {
        "rotations": f"float32{[run_count, DIMENSION_COUNT, DIMENSION_COUNT]}",
        "offsets": f"float32{[run_count, DIMENSION_COUNT]}",
        "centroids": f"float32{[CLUSTER_COUNT, DIMENSION_COUNT]}",
        "shifts": f"float32{[SHIFT_COUNT, CLUSTER_COUNT, DIMENSION_COUNT]}",
        **_AXIS_TYPES,
    }


def compute_memberships(directions: Array, centroids: Array) -> Array:
    """Return each row's share in each soft cluster. A centroid of zeros is padding."""
    weights = compute_exponential(_SHARPNESS * (transform_rows(directions, centroids.T) - 1)) * centroids.any(axis=1)
    return weights / sum_rows(weights).astype(np.float32)[:, None]


def shift_directions(directions: Array, centroids: Array, shifts: Array) -> Array:
    return normalize_rows(directions + transform_rows(compute_memberships(directions, centroids), shifts))
