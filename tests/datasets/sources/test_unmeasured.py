"""Markers that were not measured in some cells, and were filled with zeros."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import INTENSITIES
from tests.datasets.sources.writing import create_anndata, write_h5ad, write_matrices, write_table


@pytest.mark.parametrize(("cell_count", "zero_share", "bounds"), [(3000, 0.6, []), (250, 0, []), (150, 0.5, [100])])
def test_zero_filled_markers_in_sparse_or_small_sources(tmp_path, cell_count, zero_share, bounds):
    generator = np.random.default_rng(0)
    values = generator.lognormal(3, 1, (cell_count, 24)) * (generator.random((cell_count, 24)) >= zero_share)
    with open_files(write_matrices(tmp_path, *np.split(values, bounds))) as source:
        assert source.warnings == ()
    values[-cell_count // 3 :, 1::4] = 0
    with pytest.raises(InputError, match="not measured there: 'Marker1', 'Marker5', 'Marker9'"):
        open_files(write_matrices(tmp_path, *np.split(values, bounds)))


def test_single_marker_that_a_file_lacks_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"throughout file '.*1\.h5ad'.* not measured there: 'Marker3'\."):
        open_files(write_matrices(tmp_path, INTENSITIES, INTENSITIES * (np.arange(20) != 3)))


def draw_sparse_markers(generator, zero_share):
    return generator.lognormal(3, 1, (3000, 24)) * (generator.random((3000, 24)) >= zero_share)


JOINT_ZEROS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="sparse data has many joint zeros")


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
        frame, batches = pd.DataFrame(values).add_prefix("Marker"), [f"P{row % category_count}" for row in range(3000)]
        if is_table:
            return open_files([write_table(tmp_path, frame.assign(**{column: batches}))])
        return open_files([write_h5ad(tmp_path, create_anndata(frame, **{column: batches}))])

    values = draw_sparse_markers(np.random.default_rng(0), 0.85)[:, :20]
    with open_cells() as source:
        assert len(source.feature_names) == 20
    values[::3, 1::4] = 0
    with pytest.raises(
        InputError, match=r"not measured there: 'Marker1', 'Marker5', 'Marker9', 'Marker13', 'Marker17'"
    ):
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


@pytest.mark.parametrize("column", ["donor", "batch"])
@pytest.mark.parametrize(("zero_share", "names"), [(0, ["Marker1"]), (0.4, ["Marker1", "Marker2", "Marker3"])])
def test_common_marker_that_a_dissimilar_batch_lacks_is_refused(tmp_path, column, zero_share, names):
    generator = np.random.default_rng(0)
    values = pd.DataFrame(draw_sparse_markers(generator, zero_share)).add_prefix("Marker")
    batches = np.arange(3000) % 3
    values.loc[batches == 0] *= generator.random((1000, 24)) < 0.3
    values.loc[batches == 0, names] = 0
    path = write_h5ad(tmp_path, create_anndata(values, **{column: batches}))
    with pytest.raises(InputError, match=f"throughout {column} 0.* not measured there: {str(names)[1:-1]}\\. Pass"):
        open_files([path])
    with open_files([path], keep_features=tuple(names)) as source:
        assert len(source.feature_names) == 24
