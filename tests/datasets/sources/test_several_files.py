"""Each file of a source is read as it would be alone, or the source is refused."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import PanelRow
from fedmatch.datasets.sources.panel import read_panel, write_panel
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_dense
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_intensities,
    write_fcs,
    write_h5ad,
    write_table,
)

VALUES = draw_intensities(MARKERS).astype(np.float32)
ID_COLUMNS = ["CellID", "Cell ID", "Object Id", "barcode", "index", None]
AXIS_NAMES = [("X_centroid", "Y_centroid"), ("Centroid X px", "Centroid Y px"), ("x", "y")]


def write_random_file(directory, stem, cells, generator):
    """Write `cells` in a random format and layout; return the path and the names that the file gives the cells."""
    suffix = generator.choice(["csv", "tsv", "parquet", "h5ad", "zarr", "fcs"])
    path, cells = directory / f"{stem}.{suffix}", cells.copy()
    for name in ("donor", "cluster"):
        if cells[name].notna().all() and generator.random() < 0.5:
            cells[name] = cells[name].astype(int)
    cells = cells.rename(columns=dict(zip("xy", AXIS_NAMES[generator.integers(3)], strict=True)))
    cells = cells[generator.permutation(list(cells))]
    row_numbers = list(map(str, range(len(cells))))
    if suffix in ("h5ad", "zarr"):
        annotations = {name: cells[name].to_numpy() for name in cells if name not in MARKERS}
        getattr(create_anndata(cells.drop(columns=list(annotations)), **annotations), f"write_{suffix}")(path)
        return path, list(map(str, cells.index))
    if suffix == "fcs":
        return write_fcs(directory, cells.astype(float), name=path.name), row_numbers
    id_column = generator.choice(ID_COLUMNS)
    if id_column not in ("index", None):
        cells.insert(int(generator.integers(cells.shape[1])), id_column, cells.index)
    if suffix == "parquet":
        cells.to_parquet(path, index=id_column == "index")
    else:
        cells.to_csv(path, sep="," if suffix == "csv" else "\t", index=id_column == "index")
    return path, list(map(str, cells.index)) if id_column else row_numbers


@pytest.mark.filterwarnings("ignore:Writing zarr v2")
@pytest.mark.parametrize("seed", range(25))
def test_split_dataset_keeps_every_cell(tmp_path, seed):
    generator = np.random.default_rng(seed)
    cells = VALUES.set_axis(1 + generator.permutation(CELL_COUNT))
    cells[["x", "y"]] = generator.uniform(0, 999, (CELL_COUNT, 2)).astype(np.float32)
    cells[["donor", "cluster"]] = generator.integers(1, 5, (CELL_COUNT, 2)).astype(float)
    cells.loc[1, "cluster"] = np.nan
    bounds = [0, *np.sort(generator.choice(np.arange(1, CELL_COUNT), 3, replace=False)), CELL_COUNT]
    paths, expected_names = [], []
    for index, stem in enumerate("abcd"):
        path, names = write_random_file(tmp_path, stem, cells.iloc[bounds[index] : bounds[index + 1]], generator)
        paths.append(path)
        expected_names += [f"{stem}_{name}" for name in names]
    stored = None
    for _ in range(2):
        with open_files(paths, stored=stored) as source:
            assert source.read_cell_names().to_pylist() == expected_names
            assert sorted(source.feature_names) == sorted(MARKERS)
            np.testing.assert_array_equal(read_dense(source, 150), cells[list(source.feature_names)])
            np.testing.assert_array_equal(source.read_coordinates(), cells[["x", "y"]])
            for name in ("donor", "cluster"):
                column = source.read_column(name)
                assert len(column.categories) == 4
                np.testing.assert_array_equal(np.asarray(column, float), cells[name])
            stored = source.get_interpretation()


def write_halo_table(directory, name, stains):
    table = VALUES[stains].set_axis([f"Dye {index + 1} Cell Intensity" for index in range(len(stains))], axis=1)
    table["Analysis Inputs"] = ";".join(f"Dye {index + 1}:{stain}" for index, stain in enumerate(stains))
    return write_table(directory, table, name=name)


def test_each_file_names_its_own_dyes(tmp_path):
    paths = [write_halo_table(tmp_path, "a.csv", MARKERS), write_halo_table(tmp_path, "b.csv", MARKERS[::-1])]
    with open_files(paths) as source:
        stored = source.get_interpretation()
        write_panel(tmp_path / "panel.csv", source.describe_columns(), {})
    for options in ({}, {"stored": stored}, {"panel": read_panel(tmp_path / "panel.csv")}):
        with open_files(paths, **options) as source:
            np.testing.assert_array_equal(read_dense(source, 300), pd.concat([VALUES, VALUES]))
    with pytest.raises(InputError, match="different stains or channels in different files: 'Dye 1 Cell Intensity'"):
        open_files(paths, panel=(PanelRow("Dye 1 Cell Intensity", "feature", "CD3"),))


def write_pulses(directory, name, pulses):
    parts = [
        (VALUES / (1 if pulse == "A" else 7)).set_axis([f"FL{index}-{pulse}" for index in range(1, 7)], axis=1)
        for pulse in pulses
    ]
    return write_fcs(directory, *parts, stains=MARKERS * len(pulses), name=name)


def test_pulse_areas_are_read_in_any_order_and_never_mixed_with_heights(tmp_path):
    with open_files([write_pulses(tmp_path, "a.fcs", "AH"), write_pulses(tmp_path, "b.fcs", "HA")]) as source:
        np.testing.assert_array_equal(read_dense(source, 300), pd.concat([VALUES, VALUES]))
    with pytest.raises(InputError, match="the pulse parameter is 'H'"):
        open_files([tmp_path / "a.fcs", write_pulses(tmp_path, "b.fcs", "H")])


def test_two_antibodies_of_one_marker_keep_their_detectors(tmp_path):
    events, stains = draw_intensities(["Nd142Di", "Nd143Di", "Nd144Di"]).astype(np.float32), ["CD3", "CD4", "CD3"]
    paths = [
        write_fcs(tmp_path, events.iloc[:, ::step], stains=stains, name=name)
        for name, step in (("a.fcs", 1), ("b.fcs", -1))
    ]
    with open_files(paths) as source:
        np.testing.assert_array_equal(read_dense(source, 300), pd.concat([events, events]))


def test_different_compartments_are_refused(tmp_path):
    paths = [
        write_table(tmp_path, VALUES.add_suffix(f": {name}: Mean"), name=f"{name}.csv") for name in ("Cell", "Nucleus")
    ]
    with pytest.raises(InputError, match="the compartment is 'nucleus'"):
        open_files(paths)


@pytest.mark.filterwarnings("ignore:Variable names are not unique")
def test_gene_and_antibody_of_one_name_are_told_apart_in_each_file(tmp_path):
    data = create_anndata(pd.concat([VALUES, 3 * VALUES], axis=1))
    data.var["feature_types"] = np.repeat(["Antibody Capture", "Gene Expression"], len(MARKERS))
    paths = [write_h5ad(tmp_path, data, "a.h5ad"), write_h5ad(tmp_path, data[:, ::-1].copy(), "b.h5ad")]
    with open_files(paths) as source:
        np.testing.assert_array_equal(read_dense(source, 300), pd.concat([VALUES, VALUES]))


@pytest.mark.parametrize("first_count", [0, 1])
def test_tiny_first_file_does_not_decide_the_ids(tmp_path, first_count):
    table = VALUES.assign(Kind="T")
    table.insert(0, "Key", [f"k{index}" for index in range(CELL_COUNT)])
    paths = [write_table(tmp_path, table[:first_count], name="a.csv"), write_table(tmp_path, table, name="b.csv")]
    with open_files(paths) as source:
        assert source.read_cell_names()[-1].as_py() == "b_k399"


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (["1", "2"], ["2.0", "2.5"], ["1", "2", "2.5"]),
        (["TRUE", "FALSE"], ["True", "False"], ["False", "True"]),
        (["1", "2"], ["1", "1.0"], ["1", "1.0", "2"]),
        (["1.0", "2.0"], ["2.0", "3.0"], ["1.0", "2.0", "3.0"]),
    ],
)
def test_only_the_data_types_of_annotations_are_unified(tmp_path, first, second, expected):
    paths = [
        write_table(tmp_path, VALUES.assign(cluster=values * (CELL_COUNT // 2)), name=name)
        for name, values in {"a.csv": first, "b.csv": second}.items()
    ]
    with open_files(paths) as source:
        assert list(source.read_column("cluster").categories) == expected


def test_few_hdf5_files_are_open_at_a_time(tmp_path):
    def count_descriptors():
        return len(os.listdir("/proc/self/fd"))  # noqa: PTH208

    starts = range(0, CELL_COUNT, 5)
    paths = [write_h5ad(tmp_path, create_anndata(VALUES[start : start + 5]), f"{start:03}.h5ad") for start in starts]
    initial_count = count_descriptors()
    with open_files(paths) as source, ThreadPoolExecutor(16) as executor:
        blocks = list(executor.map(lambda start: source.read_rows(start, start + 5), starts))
        np.testing.assert_array_equal(np.concatenate(blocks), VALUES)
        assert len(source.read_cell_names()) == CELL_COUNT
        assert count_descriptors() < initial_count + len(paths) / 2
    write_h5ad(tmp_path, create_anndata(VALUES), paths[-1].name)  # HDF5 refuses to truncate an open file.
