"""Scales and unmeasured markers that the values show only weakly."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.inspection import inspect_source
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import COUNTS, INTENSITIES, ION_COUNTS, NORMALIZED, standardize_columns
from tests.datasets.sources.writing import create_anndata, write_h5ad, write_table


def write_matrices(directory, *matrices):
    frames = (pd.DataFrame(matrix).add_prefix("Marker") for matrix in matrices)
    return [write_h5ad(directory, create_anndata(frame), f"{index}.h5ad") for index, frame in enumerate(frames)]


@pytest.mark.parametrize("quantile", [0.95, 0.98, 0.99, 0.995, 0.999])
def test_clipped_linear_values_are_not_exponentiated(tmp_path, quantile):
    values = np.minimum(INTENSITIES / np.quantile(INTENSITIES, quantile, axis=0), 1)
    with open_files(write_matrices(tmp_path, values)) as source:
        assert infer_value_scale(source) == "intensities"


def test_binned_logarithms_from_zero_are_no_counts(tmp_path):
    (path,) = write_matrices(tmp_path, np.rint(150 * np.arcsinh(np.maximum(ION_COUNTS, 0) / 5)))
    assert inspect_source(path, "protein", SourceOptions())[0].value_scale in ("log", "ambiguous")


def test_ambiguous_scale_must_be_stated(tmp_path):
    values = np.sqrt(np.minimum(INTENSITIES / np.quantile(INTENSITIES, 0.95, axis=0), 1))
    (path,) = write_matrices(tmp_path, values)
    with open_files([path]) as source, pytest.raises(InputError, match="--value-scale, or with --protein-scale"):
        infer_value_scale(source)
    assert inspect_source(path, "protein", SourceOptions())[0].value_scale == "ambiguous"


@pytest.mark.parametrize(
    ("side", "matrices"),
    [("rna", (COUNTS, np.log1p(NORMALIZED))), ("protein", (INTENSITIES, np.arcsinh(INTENSITIES / 5)))],
)
def test_files_on_different_scales_are_refused(tmp_path, side, matrices):
    paths = write_matrices(tmp_path, *matrices)
    with open_files(paths, side) as source, pytest.raises(InputError, match=r"log in .*1\.h5ad, and linear in"):
        infer_value_scale(source)


@pytest.mark.parametrize(
    ("side", "matrices"), [("rna", (COUNTS, NORMALIZED)), ("protein", np.split(INTENSITIES / 100, [3, 40, 150, 260]))]
)
def test_linear_files_of_any_size_are_accepted(tmp_path, side, matrices):
    with open_files(write_matrices(tmp_path, *matrices), side) as source:
        assert infer_value_scale(source) == "intensities"


@pytest.mark.parametrize(("cell_count", "zero_share", "bounds"), [(3000, 0.6, []), (250, 0, []), (150, 0.5, [100])])
def test_zero_filled_markers_in_sparse_or_small_sources(tmp_path, cell_count, zero_share, bounds):
    generator = np.random.default_rng(0)
    values = generator.lognormal(3, 1, (cell_count, 24)) * (generator.random((cell_count, 24)) >= zero_share)
    with open_files(write_matrices(tmp_path, *np.split(values, bounds))) as source:
        assert source.warnings == ()
    values[-cell_count // 3 :, 1::4] = 0
    with pytest.raises(InputError, match="not measured there: 'Marker1', 'Marker5', 'Marker9'"):
        open_files(write_matrices(tmp_path, *np.split(values, bounds)))


def test_single_marker_that_a_file_lacks_is_reported(tmp_path):
    with open_files(write_matrices(tmp_path, INTENSITIES, INTENSITIES * (np.arange(20) != 3))) as source:
        assert "zero throughout some files: 'Marker3'" in source.warnings[0]


def draw_sparse_markers(generator, zero_share):
    return generator.lognormal(3, 1, (3000, 24)) * (generator.random((3000, 24)) >= zero_share)


def draw_rare_markers(positive_share):
    generator, shape = np.random.default_rng(0), (5000, 9)
    is_positive = generator.random(shape) < positive_share
    return np.where(is_positive, generator.lognormal(4, 0.7, shape), generator.exponential(1.5, shape)) / 5


def infer_scale(directory, values):
    return inspect_source(*write_matrices(directory, values), "protein", SourceOptions())[0].value_scale


JOINT_ZEROS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="sparse data has many joint zeros")
OUTER_GAP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few positive cells resemble a long tail")


@pytest.mark.parametrize("zero_share", [0.6, pytest.param(0.8, marks=JOINT_ZEROS)])
def test_zero_filled_markers_in_shuffled_sparse_cells(tmp_path, zero_share):
    values = draw_sparse_markers(np.random.default_rng(0), zero_share)
    values[::3, 1::4] = 0
    with pytest.raises(InputError, match="not measured there"), open_files(write_matrices(tmp_path, values)):
        pass


@pytest.mark.parametrize("is_table", [False, True])
@pytest.mark.parametrize(("column", "category_count"), [("panel", 3), ("staining_batch", 6), ("PatientID", 60)])
def test_annotation_reveals_zero_filled_markers(tmp_path, column, category_count, is_table):
    def open_cells():
        frame, batches = pd.DataFrame(values).add_prefix("CD1"), [f"P{row % category_count}" for row in range(3000)]
        if is_table:
            return open_files([write_table(tmp_path, frame.assign(**{column: batches}))])
        return open_files([write_h5ad(tmp_path, create_anndata(frame, **{column: batches}))])

    values = draw_sparse_markers(np.random.default_rng(0), 0.85)[:, :20]
    with open_cells() as source:
        assert len(source.feature_names) == 20
    values[::3, 1::4] = 0
    with pytest.raises(InputError, match=r"not measured there: 'CD11', 'CD15', 'CD19', 'CD113', 'CD117'\."):
        open_cells()


def test_cell_types_with_exclusive_sparse_markers_are_no_batches(tmp_path):
    generator = np.random.default_rng(0)
    values = draw_sparse_markers(generator, 0.6)
    cell_types = generator.integers(0, 3, (3000, 1))
    values[:, :12] *= np.arange(12) % 3 == cell_types
    data = create_anndata(pd.DataFrame(values).add_prefix("Marker"), cell_type=cell_types.ravel())
    for paths in ([write_h5ad(tmp_path, data)], write_matrices(tmp_path, values)):
        with open_files(paths) as source:
            assert len(source.feature_names) == 24


@pytest.mark.parametrize("is_rescaled", [False, True])
@pytest.mark.parametrize("positive_share", [0.03, 0.06, 0.1])
def test_clipped_logarithms_of_rare_markers_are_ambiguous(tmp_path, positive_share, is_rescaled):
    linear = draw_rare_markers(positive_share)
    for values, expected_scale in ((np.arcsinh(linear), "ambiguous"), (linear, "intensities")):
        limits = np.quantile(values, 0.99, axis=0)
        assert infer_scale(tmp_path, np.minimum(values, limits) / (limits if is_rescaled else 1)) == expected_scale


@pytest.mark.parametrize("positive_share", [pytest.param(0.005, marks=OUTER_GAP), 0.01, 0.02, 0.03])
def test_logarithms_of_only_rare_markers_are_no_intensities(tmp_path, positive_share):
    linear = draw_rare_markers(positive_share)
    assert infer_scale(tmp_path, linear) == "intensities"
    assert infer_scale(tmp_path, np.arcsinh(linear)) in ("log", "ambiguous")


def test_standardized_logarithms_of_rare_markers_are_no_intensities(tmp_path):
    assert infer_scale(tmp_path, standardize_columns(np.arcsinh(draw_rare_markers(0.02)))) in ("scaled", "ambiguous")


@pytest.mark.parametrize("background", [50, 200, 5000])
def test_logarithms_over_a_high_background_are_no_intensities(tmp_path, background):
    assert infer_scale(tmp_path, background + INTENSITIES) == "intensities"
    assert infer_scale(tmp_path, np.log1p(background + INTENSITIES)) in ("log", "ambiguous")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="standardisation removes the background")
def test_standardized_logarithms_over_a_high_background_are_no_intensities(tmp_path):
    assert infer_scale(tmp_path, standardize_columns(np.log1p(500 + INTENSITIES))) in ("scaled", "ambiguous")
