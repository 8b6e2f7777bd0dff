"""A program that saves an HDF5 file while fedmatch reads it must succeed, and the reader must notice the change."""

import os
import subprocess
import sys

import anndata
import h5py
import numpy as np
import pytest

from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import UnavailableError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities, write_h5ad

VALUES = draw_intensities(MARKERS)
WRITER = "import sys, h5py\nwith h5py.File(sys.argv[1], 'w') as file: file['values'] = [1, 2, 3]"


def overwrite_in_another_process(path):
    subprocess.run([sys.executable, "-c", WRITER, path], check=True)


def test_file_that_is_saved_during_a_read_is_complete_and_the_read_fails(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(VALUES))
    with pytest.raises(UnavailableError, match="changed while it was being read"), open_source(path, "protein"):
        overwrite_in_another_process(path)
    with h5py.File(path) as file:
        assert list(file["values"]) == [1, 2, 3]


def test_changed_file_has_no_interpretation(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(VALUES))
    status = path.stat()
    with open_source(path, "protein") as source:
        os.utime(path, (1, 1))
        with pytest.raises(UnavailableError, match="changed while it was being read"):
            source.get_interpretation()
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_file_that_the_caller_has_open_is_read(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(VALUES))
    backed = anndata.read_h5ad(path, backed="r")
    np.testing.assert_allclose(read_contents(path, "protein")["values"], VALUES, rtol=1e-6)
    np.testing.assert_array_equal(backed.X[:], VALUES)
    backed.file.close()
