"""Each gene and each marker has a column of its own in the map."""

from types import SimpleNamespace

import numpy as np

from fedmatch.arrays import encode_arrays
from fedmatch.atlas.map import DatasetPopulations, build_map
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.atlas import AtlasHeader, AtlasSettings, PopulationRequest
from fedmatch.protocol.releases import ReleaseContent


def create_population(side, means):
    arrays = {
        "shares": np.ones(1, np.float32),
        "positions": np.ones((1, DIMENSION_COUNT), np.float32),
        "labels": np.full(1, -1, np.int32),
        "means": np.array([list(means.values())], np.float32),
    }
    return DatasetPopulations(side, PopulationRequest("", "cells", tuple(means)), ReleaseContent(encode_arrays(arrays)))


def test_gene_that_is_named_like_the_column_of_a_marker():
    datasets = {
        "north/cells": create_population("protein", {"CD4": 1}),
        "south/cells": create_population("rna", {"CD4": 2, "CD4_protein": 3, "CD4_protein_rna": 4}),
    }
    header = AtlasHeader("ada", "immune", 1, 0.0, AtlasSettings(""), tuple(datasets), {})
    result = build_map(header, SimpleNamespace(runs=(), dropped=()), datasets, ())
    expected_sides = {"CD4_protein": "protein"} | dict.fromkeys(
        ["CD4", "CD4_protein_rna_rna", "CD4_protein_rna"], "rna"
    )
    assert list(result.var["side"].items()) == list(expected_sides.items())
    np.testing.assert_array_equal(result.X, [[1, np.nan, np.nan, np.nan], [np.nan, 2, 3, 4]])
