import anndata
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

import fedmatch
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.errors import InputError
from fedmatch.synthetic.writer import simulate_pair
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.writing import (
    MARKERS,
    create_anndata,
    draw_columns,
    draw_intensities,
    write_h5ad,
    write_matrices,
    write_table,
)

GENERATOR = np.random.default_rng(0)
COUNTS = GENERATOR.poisson(GENERATOR.lognormal(-1.5, 1.5, 200), (400, 200)).astype(np.float64)
COUNTS[0] += 1
NORMALIZED = 1e4 * COUNTS / COUNTS.sum(axis=1, keepdims=True)
INTENSITIES = GENERATOR.lognormal(4, 1.2, (400, 20))
ION_COUNTS = GENERATOR.poisson(INTENSITIES) * (GENERATOR.random((400, 20)) < 0.5) - GENERATOR.random((400, 20))
ANTIBODY_COUNTS = np.rint(INTENSITIES)
DENOISED = (COUNTS.mean(axis=0) + 0.05) * GENERATOR.lognormal(0, 0.3, COUNTS.shape)
DENOISED /= DENOISED.sum(axis=1, keepdims=True)
RARE_MARKERS = np.where(
    GENERATOR.random((5000, 20)) < 0.005,
    GENERATOR.lognormal(4, 0.7, (5000, 20)),
    GENERATOR.exponential(1.5, (5000, 20)),
)
ONE_CELL_TYPE = GENERATOR.lognormal(6, 0.1, (2000, 20))
ABUNDANT_COUNTS = GENERATOR.poisson(20, (400, 200))


def standardize_columns(matrix):
    return (matrix - matrix.mean(axis=0)) / matrix.std(axis=0)


def compute_seurat_clr(counts, axis):
    return np.log1p(counts / np.exp(np.log1p(counts).mean(axis=axis, keepdims=True)))


def infer_scale(directory, *matrices):
    """A matrix of 20 columns holds markers."""
    with open_files(write_matrices(directory, *matrices), "protein" if matrices[0].shape[1] == 20 else "rna") as source:
        return infer_value_scale(source)


PROVED = {
    "counts": (COUNTS, "counts"),
    "antibody counts": (ANTIBODY_COUNTS, "counts"),
    "integer intensities with a background": (np.rint(200 + INTENSITIES / 2), "counts"),
    "counts per 10,000": (NORMALIZED, "intensities"),
    "fluorescence": (INTENSITIES, "intensities"),
    "background-subtracted": (INTENSITIES - 40, "intensities"),
    "randomised ion counts": (ION_COUNTS, "intensities"),
    "standardised genes": (standardize_columns(np.log1p(NORMALIZED)), "scaled"),
    "CLR by marker": (compute_seurat_clr(ANTIBODY_COUNTS, 0), "log"),
    "CLR by cell": (compute_seurat_clr(ANTIBODY_COUNTS // 3, 1), "log"),
    "arcsinh of counts": (np.arcsinh(ANTIBODY_COUNTS / 5), "log"),
}


@pytest.mark.parametrize("case", PROVED)
def test_proved_scale_needs_no_option(tmp_path, case):
    matrix, expected_scale = PROVED[case]
    assert infer_scale(tmp_path, matrix) == expected_scale


@pytest.mark.parametrize("gene_count", [8, 30, 200])
@pytest.mark.parametrize(
    "values",
    [
        np.log1p(NORMALIZED),
        np.log1p(NORMALIZED).round(3),
        np.log1p(NORMALIZED / 1e4 * np.median(COUNTS.sum(axis=1))),
        np.log1p(NORMALIZED / 1e4),
        np.log2(1 + 100 * NORMALIZED),
        np.log10(1 + NORMALIZED),
        np.log2(1 + COUNTS),
        np.log1p(1e4 * ABUNDANT_COUNTS / ABUNDANT_COUNTS.sum(axis=1, keepdims=True)),
    ],
)
def test_log_normalized_counts_need_no_option_in_any_subset(tmp_path, values, gene_count):
    assert infer_scale(tmp_path, values[:, -gene_count:].astype(np.float32)) == "log"


AMBIGUOUS = {
    "channel values": (np.rint(200 + 100 * np.log(INTENSITIES)), "log"),
    "unrounded channel values": (200 + 100 * np.log(INTENSITIES), "log"),
    "binned arcsinh": (np.rint(150 * np.arcsinh(np.maximum(ION_COUNTS, 0) / 5)), "log"),
    "arcsinh": (np.arcsinh(ION_COUNTS / 5), "log"),
    "dsb": (np.log(INTENSITIES) / 0.3 - 10, "log"),
    "standardised logarithms": (standardize_columns(np.log(INTENSITIES)), "scaled"),
    "standardised linear markers": (standardize_columns(INTENSITIES), "intensities"),
    "small linear markers": (15 * INTENSITIES / INTENSITIES.max(), "intensities"),
    "denoised fractions": (DENOISED, "intensities"),
    "denoised fractions of some genes": (DENOISED[:, 50:], "intensities"),
    "fractions of some genes": (NORMALIZED[:, :150] / 1e4, "intensities"),
    "coarsely rounded logarithms": (np.log1p(NORMALIZED).round(1), "log"),
    # The distributions of these suggest the other scale.
    "standardised logarithms over a background": (standardize_columns(np.log1p(500 + INTENSITIES)), None),
    "logarithms of rare markers": (np.arcsinh(RARE_MARKERS / 5), None),
    "small linear values of one cell type": (10 * ONE_CELL_TYPE / ONE_CELL_TYPE.max(), None),
    "standardised linear values of one cell type": (standardize_columns(ONE_CELL_TYPE), None),
    "small linear genes": (NORMALIZED[:, :150] / 200, None),
    "a few abundant genes": (100 * ABUNDANT_COUNTS[:, :15] / ABUNDANT_COUNTS.sum(axis=1, keepdims=True), None),
}


@pytest.mark.parametrize("case", AMBIGUOUS)
def test_unproved_scale_is_refused_with_a_suggestion(tmp_path, case):
    matrix, suggestion = AMBIGUOUS[case]
    with pytest.raises(AmbiguousScaleError, match=f"pass --value-scale {suggestion or ''}"):
        infer_scale(tmp_path, matrix)


@pytest.mark.parametrize(
    ("values", "expected_scale"),
    [
        (np.log1p(INTENSITIES), "log"),
        (standardize_columns(np.log1p(INTENSITIES)), "scaled"),
        (ANTIBODY_COUNTS, "counts"),
        (INTENSITIES, "intensities"),
        (DENOISED[:, :20], None),
    ],
)
def test_log1p_record_of_scanpy_applies_unless_the_values_contradict_it(tmp_path, values, expected_scale):
    cells = create_anndata(pd.DataFrame(values).add_prefix("Marker"))
    cells.uns["log1p"], cells.layers["other"] = {"base": 2}, INTENSITIES / 1000
    with open_files([write_h5ad(tmp_path, cells)], layer="other") as source, pytest.raises(AmbiguousScaleError):
        infer_value_scale(source)
    del cells.layers["other"]
    with open_files([write_h5ad(tmp_path, cells)]) as source:
        if expected_scale:
            assert infer_value_scale(source) == expected_scale
        else:
            with pytest.raises(AmbiguousScaleError):
                infer_value_scale(source)


def test_header_of_raw_means_does_not_decide_the_scale(tmp_path):
    values = np.arcsinh(draw_intensities(f"{marker}: Cell: Mean" for marker in MARKERS))
    with open_files([write_table(tmp_path, values)]) as source, pytest.raises(InputError, match="--value-scale log"):
        infer_value_scale(source)


def test_pixel_coordinates_do_not_affect_the_scale(tmp_path):
    values = standardize_columns(np.log(draw_intensities(MARKERS)))
    path = write_table(tmp_path, values, draw_columns(["row", "col"], 9000))
    with open_files([path]) as source, pytest.raises(InputError, match="pass --value-scale scaled"):
        infer_value_scale(source)
    assert list(source.feature_names) == MARKERS


MIXTURES = [
    (COUNTS, np.log1p(NORMALIZED)),
    (COUNTS, standardize_columns(np.log1p(NORMALIZED)).clip(max=5)),
    (NORMALIZED, np.log1p(NORMALIZED)),
    (NORMALIZED, np.log1p(NORMALIZED).round(1)),
    (np.log1p(NORMALIZED), standardize_columns(np.log1p(NORMALIZED))),
    (ANTIBODY_COUNTS, np.arcsinh(INTENSITIES / 5)),
    (INTENSITIES, np.arcsinh(INTENSITIES / 5)),
]


@pytest.mark.parametrize("row_count", [30, 200, 370])
@pytest.mark.parametrize(("first", "second"), MIXTURES)
def test_samples_on_different_scales_are_refused(tmp_path, first, second, row_count):
    matrices = first[:row_count], second[row_count:]
    for files in (matrices, [np.random.default_rng(0).permutation(np.vstack(matrices))]):
        with pytest.raises(AmbiguousScaleError):
            infer_scale(tmp_path, *files)


def test_counts_and_other_linear_values_share_a_scale(tmp_path):
    assert infer_scale(tmp_path, COUNTS, NORMALIZED[:3], NORMALIZED) == "intensities"


def test_every_donor_must_show_the_scale(tmp_path):
    values = np.random.default_rng(0).lognormal(2.5, 1.2, (20_000, 20))
    donors = np.repeat(["a", "b", "c"], [400, 100, 19_500])
    values[donors == "b"] = np.arcsinh(values[donors == "b"] / 5)
    path = write_h5ad(tmp_path, create_anndata(pd.DataFrame(values).add_prefix("Marker"), donor=donors))
    with open_files([path]) as source:
        assert infer_value_scale(source) == "intensities"
        with pytest.raises(AmbiguousScaleError, match="different value scales"):
            infer_value_scale(source, "donor")


def test_preparation_finds_a_small_sample_of_logarithms(tmp_path):
    values = np.tile(COUNTS, (40, 1))
    values[20:320] = np.log1p(NORMALIZED[20:320])
    with pytest.raises(AmbiguousScaleError):
        prepare_dataset(*write_matrices(tmp_path, values), tmp_path / "dataset", PrepareOptions("rna"), thread_count=1)


def test_sparse_matrix_with_stored_zeros_has_the_same_scale(tmp_path):
    matrix = csr_matrix(np.log1p(NORMALIZED))
    matrix.data[::7] = 0
    with open_files([write_h5ad(tmp_path, anndata.AnnData(matrix))], "rna") as source:
        assert infer_value_scale(source) == "log"


def test_python_error_names_the_parameter(tmp_path):
    simulate_pair(tmp_path, 1000, 0, "balanced", thread_count=1)
    protein, rna = (anndata.read_h5ad(tmp_path / f"{side}.h5ad") for side in ("protein", "rna"))
    protein.X = np.log1p(protein.X + np.random.default_rng(0).random(protein.shape))
    with pytest.raises(InputError, match='pass protein_scale="log"'):
        fedmatch.match(protein, rna)
    protein.uns["log1p"] = {"base": None}
    assert fedmatch.match(protein, rna).value_scales == {"protein": "log", "rna": "counts"}


def test_counts_of_a_few_genes_are_no_empty_droplets(tmp_path):
    counts = COUNTS[:, :15].copy()
    counts[:100, 0] += 500
    assert infer_scale(tmp_path, counts) == "counts"
