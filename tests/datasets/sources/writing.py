import zlib

import flowio
import numpy as np
import pandas as pd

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


def write_fcs(directory, *parts, detectors=None, stains=None):
    """By default, the column names are the detector names ($PnN)."""
    events = pd.concat(parts, axis=1)
    with (directory / "cells.fcs").open("wb") as file:
        flowio.create_fcs(file, events.to_numpy().ravel().tolist(), detectors or list(events), stains)
    return directory / "cells.fcs"
