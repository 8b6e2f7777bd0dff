"""The partition of meta-cells into populations: Ward's method on a sample, refined by k-means on all of them."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.sampling import draw_sample
from fedmatch.numerics.vectors import average_groups, compute_row_dots, transform_rows

_MAX_WARD_ROW_COUNT = 1500
_REFINEMENT_COUNT = 3


@compile_kernel
def _merge_clusters(costs: Array, cluster_count: int) -> Array:
    """Return the root of each row's cluster. `costs` holds squared distances, with infinity on its diagonal."""
    count = len(costs)
    roots, sizes, nearest = np.arange(count), np.ones(count, np.float32), np.empty(count, np.int64)
    for row in range(count):
        nearest[row] = costs[row].argmin()
    for _ in range(count - cluster_count):
        kept, cost = 0, np.float32(np.inf)
        for row in range(count):
            if sizes[row] > 0 and costs[row, nearest[row]] < cost:
                kept, cost = row, costs[row, nearest[row]]
        merged = nearest[kept]
        for row in range(count):
            if sizes[row] > 0 and row != kept and row != merged:
                total = (sizes[row] + sizes[kept]) * costs[kept, row] - sizes[row] * cost
                total += (sizes[row] + sizes[merged]) * costs[merged, row]
                costs[kept, row] = costs[row, kept] = total / (sizes[row] + sizes[kept] + sizes[merged])
            costs[row, merged] = np.inf
            roots[row] = kept if roots[row] == merged else roots[row]
        sizes[kept], sizes[merged] = sizes[kept] + sizes[merged], 0
        for row in range(count):
            if sizes[row] > 0 and (nearest[row] == kept or nearest[row] == merged):
                nearest[row] = costs[row].argmin()
    return roots


def _renumber_clusters(clusters: Array) -> Array:
    return np.unique(clusters, return_inverse=True)[1]


def cluster_rows(points: Array, weights: Array, cluster_count: int) -> Array:
    """Return each row's cluster, numbered from 0 without gaps. Rows of large `weights` are more often in the sample."""
    is_sampled = len(points) > _MAX_WARD_ROW_COUNT
    sample = points[draw_sample(weights, _MAX_WARD_ROW_COUNT, 0.5)] if is_sampled else points
    squares = compute_row_dots(sample, sample)
    costs = squares[:, None] + squares - 2 * transform_rows(sample, sample.T)
    np.fill_diagonal(costs, np.inf)
    clusters = _renumber_clusters(_merge_clusters(costs, cluster_count))
    for _ in range(_REFINEMENT_COUNT if is_sampled else 0):
        centroids = average_groups(sample, clusters, clusters.max() + 1)
        scores = transform_rows(points, centroids.T) - compute_row_dots(centroids, centroids) / 2
        sample, clusters = points, _renumber_clusters(scores.argmax(axis=1))
    return clusters
