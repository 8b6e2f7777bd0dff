import json

import anndata
import flowio
import numpy as np
import pandas as pd
import pytest
import scipy.io
import typer
from typer.testing import CliRunner

from fedmatch.cli.inspect import inspect_file
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_dense

MCMICRO = "mcmicro_exemplar-001--unmicst_cell.csv"
QUPATH_MARKERS = (
    "CD163,CD127,sox9,CD14,CD4,mpo,cd68,cd45,foxp3,lcp1,pd1,cd8,hif1a,ki67,cd19,cd206,znf90,asma,cd3,cd86,hist3h2a,"
    "cd34,CD11c"
)


def run_inspect(*arguments):
    app = typer.Typer()
    app.command()(inspect_file)
    return CliRunner().invoke(app, [str(argument) for argument in arguments], catch_exceptions=False).stdout


def assert_table_equal(path, markers, values, cell_ids, coordinates):
    with open_source(path, "protein") as source:
        assert source.feature_names == tuple(markers)
        np.testing.assert_allclose(read_dense(source, 1000), values, rtol=1e-6)
        np.testing.assert_allclose(source.read_coordinates(), coordinates, rtol=1e-6)
        assert source.read_cell_names().to_pylist() == [str(cell_id) for cell_id in cell_ids]


def test_qupath(shared_data):
    path, markers = shared_data / "formats/qupath_sample.qptiff.tsv.gz", QUPATH_MARKERS.split(",")
    frame = pd.read_csv(path, sep="\t")
    values = frame[[f"{marker}: Cell: Mean" for marker in markers]]
    assert_table_equal(path, markers, values, frame["Cell.ID"], frame[["Cell.X", "Cell.Y"]])


def test_mcmicro(shared_data):
    path = shared_data / "formats" / MCMICRO
    frame, markers = pd.read_csv(path), ["ELANE", "CD57", "CD45", "CD11B", "SMA", "CD16", "ECAD", "FOXP3", "NCAM"]
    assert_table_equal(path, markers, frame[markers], frame["CellID"], frame[["X_centroid", "Y_centroid"]])


def test_inform(shared_data):
    path, markers = shared_data / "formats/inform_comma_cell_seg_data.txt", ["Alexa 594", "Cy3", "Cy5", "FITC"]
    frame = pd.read_csv(path, sep="\t", decimal=",")
    values = frame[[f"Entire Cell {marker} Mean (Normalized Counts, Total Weighting)" for marker in markers]]
    assert_table_equal(path, markers, values, frame["Cell ID"], frame[["Cell X Position", "Cell Y Position"]])


def test_halo(shared_data):
    path, markers = shared_data / "formats/halo_tiny.csv.gz", [f"Opal {n}" for n in (620, 650, 520, 570, 540, 690)]
    frame = pd.read_csv(path)
    values = frame[[f"Dye {number} Nucleus Intensity" for number in range(2, 8)]]
    centers = (frame[["XMin", "YMin"]].to_numpy() + frame[["XMax", "YMax"]].to_numpy()) / 2
    assert_table_equal(path, markers, values, frame["Object Id"], centers)


def test_codex(shared_data):
    path = shared_data / "formats/codex_hpap071.h5ad"
    data = anndata.read_h5ad(path)
    assert_table_equal(path, data.var_names, data.X, data.obs_names, data.obsm["spatial"])


def test_cytof(shared_data):
    path = shared_data / "formats/cytof_data_02.fcs"
    data, channels = flowio.FlowData(path), [10, *range(12, 47)]
    with open_source(path, "protein") as source:
        assert list(source.feature_names) == [data.pns_labels[index] for index in channels]
        np.testing.assert_array_equal(read_dense(source, 1000), data.as_array()[:, channels])


@pytest.mark.parametrize("name", ["10x_v3_filtered_feature_bc_matrix.h5", "10x_v3_mtx", "10x_v3_mtx/matrix.mtx.gz"])
def test_cell_ranger(shared_data, name):
    directory = shared_data / "formats/10x_v3_mtx"
    genes, barcodes = (pd.read_csv(directory / f"{n}.tsv.gz", sep="\t", header=None) for n in ("features", "barcodes"))
    with open_source(shared_data / "formats" / name, "rna") as source:
        assert list(source.feature_names) == list(genes[1])
        assert source.read_cell_names().to_pylist() == list(barcodes[0])
        np.testing.assert_array_equal(read_dense(source, 100), scipy.io.mmread(directory / "matrix.mtx.gz").toarray().T)
    with pytest.raises(InputError, match="requires features of type 'Antibody Capture'"):
        open_source(shared_data / "formats" / name, "protein")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("qupath_sample.qptiff.tsv.gz", (1093, 23, "intensities")),
        (MCMICRO, (11201, 9, "intensities")),
        ("inform_comma_cell_seg_data.txt", (270, 4, "ambiguous")),
        ("halo_tiny.csv.gz", (10, 6, "ambiguous")),
        ("cytof_data_02.fcs", (12217, 36, "intensities")),
        ("codex_hpap071.h5ad", (1516, 24, "ambiguous")),
        ("10x_v3_filtered_feature_bc_matrix.h5", (1107, 507, "counts")),
    ],
)
def test_inspect_prints_json(shared_data, name, expected):
    result = json.loads(run_inspect(shared_data / "formats" / name, "--json"))
    assert (result["cell_count"], len(result["features"]), result["value_scale"]) == expected


def test_inspect_lists_links_and_dropped_columns(tmp_path):
    (tmp_path / "cells.csv").write_text("id,PD1,[bold]Novel,DAPI,CD4\n1,0.5,2,3,4\n")
    output = " ".join(run_inspect(tmp_path / "cells.csv", "--drop-feature", "CD4", "--keep-feature", "*Novel").split())
    for expected in ("PD1 -> PDCD1", "unlinked markers [bold]Novel", "nuclear stain DAPI", "on request CD4"):
        assert expected in output


@pytest.mark.parametrize("donor", ["1", "29", "32"])
def test_one_donor_of_a_standardized_cohort_gets_the_suggestion_of_the_cohort(shared_data, tmp_path, donor):
    cells = anndata.read_h5ad(shared_data / "mibi_breast" / "protein.h5ad")
    cells[cells.obs["donor"] == donor].copy().write_h5ad(tmp_path / "donor.h5ad")
    with (
        open_source(tmp_path / "donor.h5ad", "protein") as source,
        pytest.raises(InputError, match="pass --value-scale intensities"),
    ):
        infer_value_scale(source)
