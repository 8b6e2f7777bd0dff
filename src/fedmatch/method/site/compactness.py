"""The compactness of a site's meta-cells in the joint embedding."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, divide_safely


def estimate_compactness(dataset: CalledDataset, metacells: Array, loadings: Array, norms: Array) -> Array:
    """Estimate the length of the mean direction of each meta-cell's cells; it is lower if they are of mixed types.

    `norms` are the lengths of the scores of `metacells` under `loadings`. Every meta-cell's variance is taken to be
    spread over the components in the same proportions, so that no cell has to be read.
    """
    proportions = np.square(dataset.component_deviations)
    gain = compute_mean(proportions * compute_row_dots(loadings, loadings)) / compute_mean(proportions)
    squares = np.square(norms)
    return np.sqrt(divide_safely(squares, squares + gain * dataset.metacell_variances.take(metacells)))
