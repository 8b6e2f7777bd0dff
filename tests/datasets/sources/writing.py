import zlib

import anndata
import flowio
import numpy as np
import pandas as pd
import scipy.io
from scipy.sparse import csr_matrix

CELL_COUNT = 400
MARKERS = ["CD3", "CD4", "CD8a", "CD19", "CD14", "CD56"]


def _create_generator(name):
    return np.random.default_rng(zlib.crc32(name.encode()))


def draw_intensities(names):
    return pd.DataFrame({name: _create_generator(name).lognormal(2, 1, CELL_COUNT) for name in names})


def draw_columns(names, maximum=1000, dtype=float):
    return pd.DataFrame({name: _create_generator(name).uniform(0, maximum, CELL_COUNT).astype(dtype) for name in names})


def write_table(directory, *parts, name="cells.csv"):
    pd.concat(parts, axis=1).to_csv(directory / name, index=False)
    return directory / name


def write_fcs(directory, *parts, detectors=None, stains=None, name="cells.fcs", keywords=None):
    """By default, the column names are the detector names ($PnN)."""
    events = pd.concat(parts, axis=1)
    with (directory / name).open("wb") as file:
        flowio.create_fcs(file, events.to_numpy().ravel().tolist(), detectors or list(events), stains, keywords)
    return directory / name


def create_anndata(values, **obs):
    """`values` is a data frame, and `obs` has further columns."""
    return anndata.AnnData(
        values.to_numpy(), pd.DataFrame(obs, values.index.astype(str)), pd.DataFrame(index=values.columns)
    )


def write_h5ad(directory, data, name="cells.h5ad"):
    data.write_h5ad(directory / name)
    return directory / name


def write_matrix_market(directory, values, lists, name="matrix.mtx"):
    """`lists` has the text of each file beside the matrix."""
    scipy.io.mmwrite(directory / name, csr_matrix(values).T)
    for list_name, text in lists.items():
        (directory / list_name).write_text(text)
    return directory


def write_matrices(directory, *matrices):
    frames = (pd.DataFrame(matrix).add_prefix("Marker") for matrix in matrices)
    return [write_h5ad(directory, create_anndata(frame), f"{index}.h5ad") for index, frame in enumerate(frames)]
