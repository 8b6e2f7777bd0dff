"""Scales and unmeasured markers that the values show only weakly."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.inspection import inspect_source
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import COUNTS, INTENSITIES, ION_COUNTS, NORMALIZED
from tests.datasets.sources.writing import create_anndata, write_h5ad


def write_matrices(directory, *matrices):
    frames = (pd.DataFrame(matrix).add_prefix("Marker") for matrix in matrices)
    return [write_h5ad(directory, create_anndata(frame), f"{index}.h5ad") for index, frame in enumerate(frames)]


@pytest.mark.parametrize("quantile", [0.95, 0.98, 0.99])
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


def test_zero_filled_markers_in_shuffled_sparse_cells(tmp_path):
    generator = np.random.default_rng(0)
    values = generator.lognormal(3, 1, (3000, 24)) * (generator.random((3000, 24)) >= 0.6)
    values[::3, 1::4] = 0
    with pytest.raises(InputError, match="not measured there"), open_files(write_matrices(tmp_path, values)):
        pass


@pytest.mark.parametrize("is_rescaled", [False, True])
@pytest.mark.parametrize("positive_share", [0.03, 0.06, 0.1])
def test_clipped_logarithms_of_rare_markers_are_ambiguous(tmp_path, positive_share, is_rescaled):
    generator, shape = np.random.default_rng(0), (5000, 9)
    is_positive = generator.random(shape) < positive_share
    linear = np.where(is_positive, generator.lognormal(4, 0.7, shape), generator.exponential(1.5, shape)) / 5
    for values, expected_scale in ((np.arcsinh(linear), "ambiguous"), (linear, "intensities")):
        limits = np.quantile(values, 0.99, axis=0)
        (path,) = write_matrices(tmp_path, np.minimum(values, limits) / (limits if is_rescaled else 1))
        assert inspect_source(path, "protein", SourceOptions())[0].value_scale == expected_scale


def test_cell_types_with_exclusive_sparse_markers_are_no_batches(tmp_path):
    generator = np.random.default_rng(0)
    values = generator.lognormal(3, 1, (3000, 24)) * (generator.random((3000, 24)) >= 0.6)
    values[:, :12] *= np.arange(12) % 3 == generator.integers(0, 3, (3000, 1))
    with open_files(write_matrices(tmp_path, values)) as source:
        assert len(source.feature_names) == 24


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Joint zeros are common in very sparse data.")
def test_zero_filled_markers_in_shuffled_very_sparse_cells(tmp_path):
    generator = np.random.default_rng(0)
    values = generator.lognormal(3, 1, (3000, 24)) * (generator.random((3000, 24)) >= 0.8)
    values[::3, 1::4] = 0
    with pytest.raises(InputError, match="not measured there"), open_files(write_matrices(tmp_path, values)):
        pass


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Rare markers have a long tail on any scale.")
def test_logarithms_of_only_rare_markers_are_no_intensities(tmp_path):
    generator, shape = np.random.default_rng(0), (5000, 9)
    is_positive = generator.random(shape) < 0.02
    linear = np.where(is_positive, generator.lognormal(4, 0.7, shape), generator.exponential(1.5, shape))
    (path,) = write_matrices(tmp_path, np.arcsinh(linear / 5))
    assert inspect_source(path, "protein", SourceOptions())[0].value_scale in ("log", "ambiguous")
