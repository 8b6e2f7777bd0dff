"""The options that say how files are read, through the commands."""

import json

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from tests.datasets.preparation.fixtures import generate_counts, get_feature_names
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    draw_columns,
    draw_intensities,
    write_matrix_market,
    write_table,
)
from tests.system.commands import run_command


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def prepare_arguments():
    run_command("init", "site", "--directory", "site", "--name", "north", "--server", "hub=https://hub.example:8443")
    options = "--side", "protein", "--name", "tonsil", "--donor-column", "donor", "--lineages", "T,B,myeloid"
    return "site", "prepare", "--directory", "site", *options


def test_files_of_several_donors_are_prepared_with_a_corrected_panel(tmp_path, prepare_arguments):
    cells = pd.concat([draw_intensities(MARKERS), draw_columns(["wobble"])], axis=1)
    cells["qc"] = np.resize(["ok", "ok", "ok", "doublet"], CELL_COUNT)
    paths = [write_table(tmp_path, cells.assign(CD3=np.roll(cells["CD3"], n)), name=f"P{n}_roi.csv") for n in range(3)]
    (tmp_path / "panel.csv").write_text("the user's file")
    arguments = (*prepare_arguments, *paths, "--name-pattern", "{donor}_*", "--exclude", "qc=doublet")
    assert "pass --panel panel-2.csv" in run_command(*arguments, expected_code=2).stderr
    assert (tmp_path / "panel.csv").read_text() == "the user's file"
    panel_path = tmp_path / "panel-2.csv"
    panel_path.write_text(panel_path.read_text().replace("unknown,wobble,", "marker,Vimentin,VIM/DES"))
    assert "900 cells" in run_command(*arguments, "--panel", panel_path).stdout
    info = json.loads((tmp_path / "site/catalog/tonsil.json").read_text())["info"]
    assert (info["linkable_features"][-1], info["marker_genes"]) == ("Vimentin", {"Vimentin": ["VIM", "DES"]})


def test_matrix_market_export_meets_the_default_donor_floor_with_cell_metadata(tmp_path, prepare_arguments):
    counts, labels = generate_counts(900, 60)
    barcodes = [f"cell{index}-1" for index in range(len(counts))]
    (tmp_path / "export").mkdir()
    lists = {"features.tsv": "\n".join(get_feature_names(60)), "barcodes.tsv": "\n".join(barcodes)}
    path = write_matrix_market(tmp_path / "export", counts, lists)
    table = pd.DataFrame({"donor": np.resize(["P1", "P2", "P3"], len(counts)), "type": labels}, barcodes)
    arguments = (*prepare_arguments[:4], path, "--side", "rna", "--name", "blood", "--lineages", "none")
    assert "--donor-column is required" in run_command(*arguments, expected_code=2).stderr
    arguments += ("--donor-column", "donor", "--cell-metadata", "metadata.csv")
    table.replace("P3", "P2").to_csv("metadata.csv")
    assert "has 2" in run_command(*arguments, expected_code=2).stderr
    table[::-1].to_csv("metadata.csv")
    assert "900 cells" in run_command(*arguments).stdout
    layout = load_layout(tmp_path / "site")
    registration = find_registration(layout, "blood")
    assert open_dataset(layout, registration.info.digest).options.min_metacell_donors == 3
    (tmp_path / "metadata.csv").unlink()
    with open_version_cells(layout, registration) as cells:
        assert cells.read_cell_names().to_pylist() == barcodes
        for name in table:
            assert list(map(str, cells.read_column(name))) == list(map(str, table[name]))


def test_prepare_names_two_spellings_of_a_donor_and_an_invalid_policy_key(tmp_path, prepare_arguments):
    path = write_table(tmp_path, draw_intensities(MARKERS).assign(donor=np.resize(["P01", "p01", "P2"], CELL_COUNT)))
    assert "'P01' and 'p01'" in run_command(*prepare_arguments, path, expected_code=2).stderr
    (tmp_path / "site/policy.toml").write_text('min_metacell_size = "20"')
    assert "`min_metacell_size`" in run_command(*prepare_arguments, path, expected_code=6).stderr


def test_inspect_prints_any_header_to_an_ascii_terminal(tmp_path):
    path = write_table(tmp_path, draw_columns(["Centroid X µm", "Centroid Y µm"]), draw_intensities(MARKERS))
    environment = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert r"Centroid X \xb5m" in run_command("site", "inspect", path, environment=environment).stdout


def test_match_takes_links_from_a_panel_and_transfers_every_label(tmp_path):
    run_command("simulate", "--cells", 3000, "--seed", 1, "--output", "data")
    links = pd.read_csv("data/links.csv").groupby("protein")["gene"].agg("/".join)
    rows = {"column": links.index, "role": "marker", "marker": [f"M{index}" for index in range(len(links))]}
    pd.DataFrame(rows | {"genes": links.to_numpy()}).to_csv("panel.csv", index=False)
    inputs = "--protein", "data/protein.h5ad", "--rna", "data/rna.h5ad", "--output", "matched", "--panel", "panel.csv"
    result = run_command("match", *inputs, "--transfer-label", "label", "--transfer-label", "donor")
    assert all(f"M{index}=" in result.stderr for index in range(len(links)))
    assert {"match_label_label", "match_label_donor"} <= set(anndata.read_h5ad("matched/protein.h5ad").obs)


@pytest.mark.parametrize(
    ("options", "message"),
    [(("--sample-size", "9" * 30), "sample size must be"), (("--rna", "c.h5ad"), "takes one value")],
)
def test_invalid_match_option_is_refused_before_any_file_is_read(options, message):
    result = run_command("match", "--protein", "a.csv", "--rna", "b.h5ad", "--output", "out", *options, expected_code=2)
    assert message in result.stderr
