"""Rejected: a donor offset for each cluster, after the global one. See journal/prepare-donors.md."""

import numpy as np

from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers


def remove_cluster_offsets(components, donors, donor_offsets, mode=None, limit=0.2, cluster_count=20):
    """Return the int16 `components` after one pass. `mode` bounds an offset by the donor's global one."""
    partition = partition_cells(components, cluster_count, 1, Workers())
    clusters = partition.get_metacells(len(components))
    groups, references = clusters * len(donor_offsets) + donors, np.tile(donor_offsets, (cluster_count, 1))
    offsets = np.zeros(references.shape)
    np.add.at(offsets, groups, components - compute_centroids(components, partition)[clusters])
    offsets /= np.bincount(groups, minlength=len(offsets))[:, None] + 20
    squared_norms = np.square(references).sum(axis=1, keepdims=True)
    if mode == "clip":
        ratios = np.sqrt(np.square(offsets).sum(axis=1, keepdims=True) / squared_norms)
        offsets *= limit / np.maximum(ratios, limit)
    elif mode == "along":
        offsets = references * np.clip((offsets * references).sum(axis=1, keepdims=True) / squared_norms, -limit, limit)
    return np.rint(components - offsets[groups]).astype(np.int16)
