import anndata
import numpy as np
import pandas as pd
import pytest
from scipy.spatial import KDTree

from fedmatch.synthetic import writer
from fedmatch.synthetic.panel import TISSUE_PANEL, get_lineage
from fedmatch.synthetic.sites import SyntheticSite, describe_pair
from fedmatch.synthetic.truth import generate_labels
from fedmatch.synthetic.writer import simulate_pair, write_site
from tests.synthetic.test_writer import hash_content, read_tables

CELL_COUNT = 8000
LINEAGES = {cell_type.name: get_lineage(cell_type) for cell_type in TISSUE_PANEL.cell_types}


@pytest.fixture(scope="module")
def tumour_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tumour")
    simulate_pair(directory, CELL_COUNT, 1, "tumour", thread_count=1)
    return directory


@pytest.fixture(scope="module")
def protein(tumour_directory):
    table = read_tables(tumour_directory)[0]
    table.X = np.log1p(table.X.astype(float))
    table.obs["lineage"] = table.obs["label"].astype(str).map(LINEAGES)
    return table


def compute_explained_shares(table, column):
    """Return the share of each marker's variance that lies between the groups of `column`."""
    values = table.to_df()
    return values.groupby(table.obs[column], observed=True).transform("mean").var() / values.var()


def test_content_is_frozen_and_independent_of_the_block_size(tumour_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "_BLOCK_SIZE", 777)
    simulate_pair(tmp_path, CELL_COUNT, 1, "tumour", thread_count=2)
    assert hash_content(tmp_path) == hash_content(tumour_directory) == "8f313dd8fb9a58f6"


def test_the_sites_share_no_cell_and_no_donor(tumour_directory):
    protein, rna = read_tables(tumour_directory)
    assert protein.obs_names.intersection(rna.obs_names).empty
    assert len({*protein.obs["donor"], *rna.obs["donor"]}) == 16
    assert protein.obs.groupby("donor", observed=True)["image"].nunique().tolist() == [3] * 8
    links = pd.read_csv(tumour_directory / "links.csv")
    assert links["protein"].isin(protein.var_names).sum() == links["gene"].isin(rna.var_names).sum() == 36


@pytest.mark.parametrize(
    ("scenario", "absent_at_protein", "absent_at_rna"),
    [
        ("tumour", set(), set()),
        ("imaging", {"epithelium"}, {"epithelium"}),
        ("missing-lineage", {"epithelium", "B"}, {"epithelium", "myeloid"}),
        ("one-lineage", set(LINEAGES.values()) - {"T"}, {"epithelium"}),
    ],
)
def test_lineages_follow_the_scenario(scenario, absent_at_protein, absent_at_rna):
    lineages = np.array(list(LINEAGES.values()))
    absent = [set(lineages) - set(lineages[generate_labels(site)]) for site in describe_pair(100_000, 2, scenario)]
    assert absent == [absent_at_protein, absent_at_rna]


def test_a_tumour_differs_between_donors_more_than_t_cells_do(protein):
    tumour, t_cells = (protein[protein.obs["lineage"] == name] for name in ("epithelium", "T"))
    assert compute_explained_shares(tumour, "donor").mean() > 2 * compute_explained_shares(t_cells, "donor").mean()


def test_images_of_one_donor_differ(protein):
    cells = protein[(protein.obs["lineage"] == "epithelium") & (protein.obs["donor"] == protein.obs["donor"].iloc[0])]
    assert compute_explained_shares(cells, "image").mean() > 0.02


def test_a_cell_receives_the_markers_of_its_neighbors(protein):
    neighbors = KDTree(protein.obsm["spatial"]).query(protein.obsm["spatial"], k=5)[1][:, 1:]
    lineages, values = protein.obs["lineage"].to_numpy(), protein.to_df()[["CD19", "CD20"]].mean(axis=1)
    has_b_neighbor = (lineages[neighbors] == "B").any(axis=1)
    assert values[(lineages == "T") & has_b_neighbor].mean() > values[(lineages == "T") & ~has_b_neighbor].mean() + 0.15


@pytest.mark.parametrize("cell_count", [1, 25])
def test_a_site_with_about_as_many_cells_as_images_is_written(cell_count, tmp_path):
    write_site(SyntheticSite("protein", cell_count, 0, 0, "imaging"), tmp_path / "site.h5ad", thread_count=1)
    assert anndata.read_h5ad(tmp_path / "site.h5ad").shape == (cell_count, 52)
