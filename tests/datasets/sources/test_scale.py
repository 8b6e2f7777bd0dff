import anndata
import numpy as np
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import infer_value_scale
from tests.datasets.sources.writing import MARKERS, draw_columns, draw_intensities, write_table

GENERATOR = np.random.default_rng(0)
COUNTS = GENERATOR.poisson(GENERATOR.lognormal(-1.5, 1.5, 200), (400, 200)).astype(np.float64)
COUNTS[0] += 1
NORMALIZED = 1e4 * COUNTS / COUNTS.sum(axis=1, keepdims=True)
INTENSITIES = GENERATOR.lognormal(4, 1.2, (400, 20))
ION_COUNTS = GENERATOR.poisson(INTENSITIES) * (GENERATOR.random((400, 20)) < 0.5) - GENERATOR.random((400, 20))
LOWER, UPPER = np.percentile(INTENSITIES, [5, 95], axis=0)


def standardize_columns(matrix):
    return (matrix - matrix.mean(axis=0)) / matrix.std(axis=0)


CASES = {
    "sparse counts": (csr_matrix(COUNTS), "counts"),
    "counts per 10,000": (csr_matrix(NORMALIZED), "intensities"),
    "log1p": (csr_matrix(np.log1p(NORMALIZED)), "log"),
    "standardised genes": (standardize_columns(np.log1p(NORMALIZED)), "scaled"),
    "fluorescence": (INTENSITIES, "intensities"),
    "background-subtracted": (INTENSITIES - 40, "intensities"),
    "randomised ion counts": (ION_COUNTS, "intensities"),
    "channel values": (np.rint(200 + 100 * np.log(INTENSITIES)), "log"),
    "integer intensities with a background": (np.rint(200 + INTENSITIES / 2), "counts"),
    "arcsinh": (np.arcsinh(ION_COUNTS / 5), "log"),
    "standardised markers": (standardize_columns(np.log(INTENSITIES)), "scaled"),
    "standardised linear markers": (standardize_columns(INTENSITIES), "intensities"),
    "small linear markers": (15 * INTENSITIES / INTENSITIES.max(), "intensities"),
    "log markers in deviations of the background": (np.log(INTENSITIES) / 0.3, "log"),
    "percentile-rescaled": (np.clip((INTENSITIES - LOWER) / (UPPER - LOWER), 0, 1), "intensities"),
    "one marker multiplied by 1,000": (COUNTS * np.where(np.arange(200) == 0, 1000, 1), "counts"),
}


@pytest.mark.parametrize("case", CASES)
def test_value_scale_is_inferred(tmp_path, case):
    matrix, expected_scale = CASES[case]
    anndata.AnnData(matrix).write_h5ad(tmp_path / "data.h5ad")
    with open_source(tmp_path / "data.h5ad", "protein" if matrix.shape[1] == 20 else "rna") as source:
        assert infer_value_scale(source) == expected_scale


def test_arcsinh_values_are_recognised_under_a_header_of_raw_means(tmp_path):
    values = np.arcsinh(draw_intensities(f"{marker}: Cell: Mean" for marker in MARKERS))
    with open_source(write_table(tmp_path, values), "protein") as source:
        assert infer_value_scale(source) == "log"


def test_pixel_coordinates_do_not_affect_the_scale(tmp_path):
    values = standardize_columns(np.log(draw_intensities(MARKERS)))
    with open_source(write_table(tmp_path, values, draw_columns(["row", "col"], 9000)), "protein") as source:
        assert (list(source.feature_names), infer_value_scale(source)) == (MARKERS, "scaled")
