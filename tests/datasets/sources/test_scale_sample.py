from itertools import pairwise

import numpy as np
import pandas as pd

from fedmatch.datasets.preparation.blocks import PackedSource, compress_matrix
from fedmatch.datasets.sources.scale import _sample_cells

VALUES = np.random.default_rng(0).poisson(2, (20_000, 8)).astype(np.float32)


class GroupedSource(PackedSource):
    """1,000 donors, each with consecutive cells, in four groups of rows."""

    side, feature_names, cell_count = "rna", tuple("abcdefgh"), len(VALUES)
    group_offsets = range(0, len(VALUES) + 1, 5000)
    read_cell_names = read_coordinates = None

    def __init__(self):
        self.read_indices = []

    def read_group(self, index):
        self.read_indices.append(index)
        return compress_matrix(VALUES[slice(*list(pairwise(self.group_offsets))[index])])

    def read_column(self, name):
        return pd.Categorical(np.arange(len(VALUES)) // 20)


def test_sample_of_many_donors_decodes_each_group_once():
    cells = _sample_cells(source := GroupedSource(), "donor")
    assert source.read_indices == [0, 1, 2, 3]
    assert np.array_equal(cells.matrix.toarray()[:64], VALUES[:64])
