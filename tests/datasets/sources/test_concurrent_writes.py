"""A program that saves an HDF5 file while fedmatch reads it must succeed, and the reader must notice the change."""

import subprocess
import sys

import anndata
import h5py
import numpy as np
import pytest

from fedmatch.datasets.inspection import inspect_source
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.errors import UnavailableError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities, write_fcs, write_h5ad, write_table

VALUES = draw_intensities(MARKERS)
WRITER = "import sys, h5py\nwith h5py.File(sys.argv[1], 'w') as file: file['values'] = [1, 2, 3]"


def overwrite_in_another_process(path):
    subprocess.run([sys.executable, "-c", WRITER, path], check=True)


def write_during_read(monkeypatch, write):
    """Call `write` when the source has been opened, and before its cell names are read."""
    iterate_cell_names = FileSource.iterate_cell_names

    def write_and_read(source):
        write()
        return iterate_cell_names(source)

    monkeypatch.setattr(FileSource, "iterate_cell_names", write_and_read)


def test_file_that_is_saved_during_a_read_is_complete_and_the_read_fails(tmp_path, monkeypatch):
    path = write_h5ad(tmp_path, create_anndata(VALUES))
    write_during_read(monkeypatch, lambda: overwrite_in_another_process(path))
    with pytest.raises(UnavailableError, match="changed while it was being read"):
        inspect_source(path, "protein", SourceOptions())
    with h5py.File(path) as file:
        assert list(file["values"]) == [1, 2, 3]


@pytest.mark.parametrize("suffix", ["h5ad", "fcs", "csv"])
def test_file_that_is_replaced_between_reads_gives_no_dataset(tmp_path, monkeypatch, suffix):
    def write_file(stem, values):
        if suffix == "h5ad":
            return write_h5ad(tmp_path, create_anndata(values), f"{stem}.h5ad")
        return (write_fcs if suffix == "fcs" else write_table)(tmp_path, values, name=f"{stem}.{suffix}")

    paths = [write_file(index, VALUES) for index in range(10)]
    directory, samples = collect_samples(paths)
    options = PrepareOptions("protein", source=SourceOptions(samples=samples), value_scale="intensities")
    write_during_read(monkeypatch, lambda: write_file("new", 2 * VALUES).replace(paths[0]))
    with pytest.raises(UnavailableError, match="changed while it was being read"):
        prepare_dataset(directory, tmp_path / "dataset", options, thread_count=1)
    assert not (tmp_path / "dataset").exists()


def test_cell_metadata_that_changes_during_the_read_is_detected(tmp_path, monkeypatch):
    path, table_path = write_h5ad(tmp_path, create_anndata(VALUES)), tmp_path / "metadata.csv"
    VALUES[[]].assign(donor="P1").to_csv(table_path)
    write_during_read(monkeypatch, lambda: VALUES[[]].assign(donor="P22").to_csv(table_path))
    with pytest.raises(UnavailableError, match="changed while it was being read"):
        inspect_source(path, "protein", SourceOptions(cell_metadata=str(table_path)))


def test_file_that_the_caller_has_open_is_read(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(VALUES))
    backed = anndata.read_h5ad(path, backed="r")
    np.testing.assert_allclose(read_contents(path, "protein")["values"], VALUES, rtol=1e-6)
    np.testing.assert_array_equal(backed.X[:], VALUES)
    backed.file.close()
