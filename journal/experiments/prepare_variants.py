"""Rejected options of dataset preparation; see journal/prepare-purity.md and journal/prepare-scale.md."""

import numpy as np
from fedmatch.datasets.graph import TILE_SIZE, find_neighbors
from fedmatch.datasets.partition import partition_cells, refine_partition
from scipy import sparse
from scipy.sparse.linalg import eigsh


def shrink_components(components, variances, exponent=0.5):
    """Down-weight the components near the noise level, which the last variance estimates."""
    return components * (np.maximum(variances - variances[-1], 0) / variances) ** exponent


def build_adjacency(neighbors):
    row_count, neighbor_count = neighbors.shape
    offsets = np.arange(row_count + 1) * neighbor_count
    return sparse.csr_array((np.ones(neighbors.size), neighbors.ravel(), offsets), (row_count, row_count))


def smooth_stored_values(values, neighbors, weight):
    """Smooth the cell components or linked genes that are stored, not only the coordinates for grouping."""
    return (1 - weight) * values + weight * (build_adjacency(neighbors) @ values) / neighbors.shape[1]


def append_diffusion_components(components, neighbors, count=14):
    """Append eigenvectors of the cell graph, so that the linear PLS can use nonlinear structure."""
    adjacency = build_adjacency(neighbors)
    adjacency = adjacency + adjacency.T
    scales = sparse.diags_array(adjacency.sum(axis=1) ** -0.5)
    vectors = scales @ eigsh(scales @ adjacency @ scales, count + 1, which="LA", tol=1e-3)[1][:, :-1]
    return np.hstack([components, vectors / vectors.std(axis=0) * np.median(components.std(axis=0))])


def allocate_metacells(count, lower_size, upper_size, min_size, exponent=0.7):
    """Return the lower branch's share of `count` meta-cells, favouring the smaller branch."""
    lower_count = round(count * lower_size**exponent / (lower_size**exponent + upper_size**exponent))
    lower_count = max(min(lower_count, lower_size // min_size), count - upper_size // min_size)
    return min(max(lower_count, 1), count - 1)


def find_site_neighbors(points, workers, searched_tile_count=32):
    """Build one graph over all cells of a site instead of one per shard; return the row order and the neighbours."""
    tiles = partition_cells(points, len(points) // TILE_SIZE, TILE_SIZE // 2, workers)
    refine_partition(points, tiles, workers)
    return tiles.order, find_neighbors(points[tiles.order], searched_tile_count, workers, tiles.offsets)
