"""Linear values in the range of logarithms, and files that hold both scales."""

from contextlib import suppress

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources import scale
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.site.commands.prepare import register_dataset
from tests.datasets.sources.reading import open_files, read_dense
from tests.datasets.sources.test_fcs_misreads import SIGNALS, SPILLOVER, write_events
from tests.datasets.sources.test_scale import COUNTS, INTENSITIES, NORMALIZED, standardize_columns
from tests.datasets.sources.test_weak_evidence import write_matrices
from tests.site.sites import create_site

EVENTS = np.random.default_rng(0).lognormal(6, 1.5, (8000, 6))


def infer_matrix_scale(directory, values, side="rna"):
    with open_files(write_matrices(directory, values), side) as source:
        return infer_value_scale(source)


@pytest.mark.parametrize("maximum", [2, 15])
def test_small_linear_events_are_compensated(tmp_path, maximum):
    expected = maximum * EVENTS / EVENTS.max()
    with open_files([write_events(tmp_path, expected @ SPILLOVER)]) as source:
        assert infer_value_scale(source) == "intensities"
        np.testing.assert_allclose(read_dense(source, 1000), expected, atol=1e-5)


@pytest.mark.parametrize("value_scale", ["intensities", "log"])
@pytest.mark.parametrize("divisor", [1, 2000])
def test_stated_scale_decides_the_compensation(tmp_path, value_scale, divisor):
    path, layout = write_events(tmp_path, SIGNALS @ SPILLOVER / divisor), create_site(tmp_path)
    options = PrepareOptions("protein", value_scale=value_scale)
    first, repeated = (register_dataset(layout, "cells", str(path), options, thread_count=1) for _ in range(2))
    assert repeated.key == first.key
    with open_source(path, "protein", stored=first.interpretation) as source:
        expected = SIGNALS if value_scale == "intensities" else SIGNALS @ SPILLOVER
        np.testing.assert_allclose(read_dense(source, 1000) * divisor, expected, atol=0.05)


def test_file_that_stays_uncompensated_among_linear_ones_is_ambiguous(tmp_path):
    events = 15 * EVENTS @ SPILLOVER / EVENTS.max()
    paths = [write_events(tmp_path, events[50:], name="a.fcs"), write_events(tmp_path, events[:50], name="b.fcs")]
    with open_files(paths) as source, pytest.raises(AmbiguousScaleError, match="do not show whether"):
        infer_value_scale(source)


@pytest.mark.parametrize(("total", "decimal_count"), [(1, 9), (50, 9), (50, 3)])
def test_linear_genes_that_were_filtered_after_normalization_are_no_logarithms(tmp_path, total, decimal_count):
    values = (NORMALIZED[:, :150] * total / 1e4).round(decimal_count)
    assert values.max() < 20
    assert infer_matrix_scale(tmp_path, values) == "intensities"


@pytest.mark.parametrize("gene_count", [10, 200])
@pytest.mark.parametrize(
    "values",
    [np.log1p(NORMALIZED / 1e4), np.log2(1 + NORMALIZED / 100), np.log2(1 + COUNTS), np.log1p(NORMALIZED).round(1)],
)
def test_logarithms_near_multiples_or_integers_are_accepted(tmp_path, values, gene_count):
    assert infer_matrix_scale(tmp_path, values[:, 1:gene_count]) == "log"


@pytest.mark.parametrize("row_count", [30, 370])
@pytest.mark.parametrize(
    ("side", "counts", "logarithms"),
    [
        ("rna", COUNTS, np.log1p(NORMALIZED)),
        ("rna", COUNTS, standardize_columns(np.log1p(NORMALIZED)).clip(max=5)),
        ("protein", np.rint(INTENSITIES), np.arcsinh(INTENSITIES / 5)),
    ],
)
def test_counts_and_logarithms_in_one_file_are_refused(tmp_path, side, counts, logarithms, row_count):
    with pytest.raises(AmbiguousScaleError, match="have logarithms, and the others counts"):
        infer_matrix_scale(tmp_path, np.vstack([counts[:row_count], logarithms[row_count:]]), side)


def test_preparation_finds_logarithms_between_the_sampled_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(scale, "_MAX_SAMPLE_ENTRIES", 16 * 10 * COUNTS.shape[1])
    values = np.tile(COUNTS, (4, 1))
    values[20:90] = np.log1p(NORMALIZED[20:90])
    assert infer_matrix_scale(tmp_path, values) == "counts"
    with pytest.raises(AmbiguousScaleError, match=r"4\.4% have logarithms"):
        prepare_dataset(*write_matrices(tmp_path, values), tmp_path / "dataset", PrepareOptions("rna"), thread_count=1)


@pytest.mark.parametrize("row_count", [30, 200, 370])
@pytest.mark.parametrize("logarithms", [np.log1p(NORMALIZED), np.log2(1 + 100 * NORMALIZED).round(3), np.log1p(COUNTS)])
def test_fractional_linear_values_and_logarithms_in_one_file_are_refused(tmp_path, logarithms, row_count):
    with pytest.raises(AmbiguousScaleError, match="have logarithms, and the others linear values"):
        infer_matrix_scale(tmp_path, np.vstack([NORMALIZED[:row_count], logarithms[row_count:]]))


@pytest.mark.parametrize("decimal_count", [1, 6])
@pytest.mark.parametrize("unit", [0.001, 0.37, np.log(2)])
def test_linear_sample_with_small_values_is_accepted_among_linear_ones(tmp_path, unit, decimal_count):
    values = np.vstack([NORMALIZED[:200], unit * COUNTS[200:].clip(max=25)])
    assert infer_matrix_scale(tmp_path, values.round(decimal_count)) == "intensities"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="logarithms of markers resemble dim cells")
def test_fractional_intensities_and_logarithms_in_one_file_are_refused(tmp_path):
    with pytest.raises(AmbiguousScaleError):
        infer_matrix_scale(tmp_path, np.vstack([INTENSITIES, np.arcsinh(INTENSITIES / 5)]), "protein")


def test_rounded_logarithms_with_an_integer_maximum_are_accepted(tmp_path):
    values = np.log1p(NORMALIZED / 100).round(1).clip(max=1.9)
    values[:5] = 2 * np.eye(5, values.shape[1])
    assert infer_matrix_scale(tmp_path, values) == "log"


@pytest.mark.parametrize("decimal_count", [1, 2, 3])
def test_rounding_steps_of_logarithms_are_not_count_units(tmp_path, decimal_count):
    values = np.log1p(np.random.default_rng(0).lognormal(-1, 3, (400, 200)))
    assert infer_matrix_scale(tmp_path, values.round(decimal_count)) == "log"


@pytest.mark.parametrize("values", [NORMALIZED / 1e3, np.log1p(NORMALIZED / 1e3)])
def test_single_counts_rounded_to_one_step_are_ambiguous(tmp_path, values):
    with pytest.raises(AmbiguousScaleError, match="do not show whether"):
        infer_matrix_scale(tmp_path, values.round(1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a homogeneous population has a short tail on any scale")
@pytest.mark.parametrize("is_standardized", [False, True])
def test_small_linear_events_of_one_cell_type_are_no_logarithms(tmp_path, is_standardized):
    events = np.random.default_rng(0).lognormal(6, 0.1, (2000, 6)) @ SPILLOVER
    path = write_events(tmp_path, standardize_columns(events) if is_standardized else 10 * events / events.max())
    with open_files([path]) as source, suppress(AmbiguousScaleError):
        assert infer_value_scale(source) == "intensities"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no gene has a count of 1 that shows a cell's unit")
def test_small_linear_values_of_few_abundant_genes_are_no_logarithms(tmp_path):
    counts = np.random.default_rng(0).poisson(20, (400, 200))
    with suppress(AmbiguousScaleError):
        assert infer_matrix_scale(tmp_path, 100 * counts[:, :15] / counts.sum(axis=1, keepdims=True)) == "intensities"
