"""Applies received releases to a site's own cells."""

import numpy as np

from fedmatch.arrays import Array, decode_arrays
from fedmatch.protocol.releases import ReleaseContent


def assign_labels(content: ReleaseContent, pairs: Array, scores: Array) -> tuple[Array, Array]:
    """Return each cell's index into `content.label_names`, or -1, and its confidence, or NaN."""
    arrays = decode_arrays(content.arrays)
    labels = np.append(arrays["labels"], np.int32(-1))[pairs]
    shares = np.append(arrays["shares"], np.uint8(0)).astype(np.float32)[pairs] / 100
    return labels, np.where(labels >= 0, shares * scores, np.float32("nan"))


def impute_gene(pair_values: Array, pairs: Array) -> Array:
    """Return each cell's value of one gene; NaN if the cell is unmatched or its pair's value is suppressed."""
    return np.append(pair_values.astype(np.float32), np.float32("nan"))[pairs]
