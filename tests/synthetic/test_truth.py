import numpy as np
import pytest
from scipy.spatial import KDTree

from fedmatch.errors import InputError
from fedmatch.synthetic.biology import generate_biology
from fedmatch.synthetic.panel import IMMUNE_PANEL, TISSUE_PANEL, get_ancestry
from fedmatch.synthetic.scoring import Scores, compute_accuracy
from fedmatch.synthetic.sites import PAIRED_SCENARIOS, SyntheticSite, describe_pair
from fedmatch.synthetic.truth import create_cohort, generate_labels


def compute_shares(site):
    return np.bincount(generate_labels(site), minlength=len(IMMUNE_PANEL.cell_types)) / site.cell_count


def get_types_by_name(site):
    cohort = create_cohort(site)
    cells = cohort.generate_cells(0, site.cell_count)
    return dict(zip(cohort.format_names(cells), cells.types, strict=True))


def test_the_type_hierarchy_names_only_markers_of_the_panel():
    assert (len(IMMUNE_PANEL.marker_names), len(TISSUE_PANEL.marker_names)) == (46, 52)
    for cell_type in TISSUE_PANEL.cell_types:
        entries = [entry for _, markers in get_ancestry(cell_type) for entry in markers.split()]
        assert {entry.split("=")[0] for entry in entries} <= set(TISSUE_PANEL.marker_names)


@pytest.mark.parametrize("scenario", PAIRED_SCENARIOS)
def test_equal_names_denote_the_same_cell_in_different_rows(scenario):
    protein, rna = map(get_types_by_name, describe_pair(10_000, 4, scenario))
    assert (len(protein), len(rna)) == (10_000, 1000 if scenario == "unequal" else 10_000)
    shared_names = protein.keys() & rna.keys()
    assert len(shared_names) >= len(rna) * (0.5 if scenario in ("shifted", "site-only") else 1)
    assert all(protein[name] == rna[name] for name in shared_names)
    assert sum(left == right for left, right in zip(protein, rna, strict=False)) < 100


@pytest.mark.parametrize("seed", range(3))
def test_compositions_follow_the_scenario(seed):
    protein, rna = map(compute_shares, describe_pair(50_000, seed, "balanced"))
    np.testing.assert_array_equal(protein, rna)
    assert protein.min() > 0.002
    assert (protein < 0.01).sum() >= 3

    protein, rna = map(compute_shares, describe_pair(50_000, seed, "shifted"))
    assert np.abs(protein - rna).sum() / 2 > 0.2

    protein, rna = map(compute_shares, describe_pair(50_000, seed, "site-only"))
    assert ((protein == 0) & (rna > 0)).sum() == ((rna == 0) & (protein > 0)).sum() == 2


def test_consortium_sites_have_distinct_cells_and_compositions():
    sites = [SyntheticSite(side, 20_000, 1, 1, site_index=index) for side in ("protein", "rna") for index in (1, 2)]
    assert len({name for site in sites for name in get_types_by_name(site)}) == 80_000
    assert all(0.03 < np.abs(compute_shares(sites[0]) - compute_shares(site)).sum() / 2 < 0.3 for site in sites[1:])


@pytest.mark.parametrize(("scenario", "expected_count"), [("balanced", 26), ("weak", 12)])
def test_useful_link_count(scenario, expected_count):
    assays = generate_biology(1, scenario).assays
    markers = [IMMUNE_PANEL.marker_names.index(marker) for marker, _ in IMMUNE_PANEL.links]
    products = assays["protein"].loadings[:6, markers] * assays["rna"].loadings[:6, : len(markers)]
    has_loading = assays["protein"].loadings[:6, markers].any(axis=0)
    assert expected_count - (~has_loading).sum() <= (products.sum(axis=0) > 0).sum() <= expected_count
    assert (products.sum(axis=0) < 0).any()


def test_neighbors_in_the_tissue_tend_to_share_a_type():
    cohort = create_cohort(SyntheticSite("protein", 20_000, 1, 1))
    cells = cohort.generate_cells(0, 20_000)
    coordinates = cohort.generate_coordinates(cells)
    nearest = KDTree(coordinates).query(coordinates, k=2)[1][:, 1]
    assert (cells.types == cells.types[nearest]).mean() > 1.5 * (cells.types == np.roll(cells.types, 1)).mean()


@pytest.mark.parametrize(
    ("cell_count", "scenario", "message"),
    [(0, "weak", "0 cells"), (10**9, "weak", "200,000,000"), (5, "unequal", "rna site"), (100, "other", "'other'")],
)
def test_invalid_descriptions_are_refused(cell_count, scenario, message):
    with pytest.raises(InputError, match=message):
        describe_pair(cell_count, 0, scenario)


def test_scores_count_unmatched_cells_as_errors_and_omit_site_only_types():
    # Type 0: 150 cells at a pure meta-cell and 50 unmatched. Type 1: 1 cell at a mixed one. Type 2: protein only.
    scores = compute_accuracy(
        protein_labels=np.repeat([0, 0, 1, 2], [150, 50, 1, 49]),
        protein_pairs=np.repeat([1, -1, 0, 0], [150, 50, 1, 49]),
        rna_labels=np.array([0, 0, 1, 3]),
        rna_metacells=np.array([0, 0, 1, 1]),
        rna_pair_metacells=np.array([1, 0]),
    )
    assert scores == Scores(accuracy=150.5 / 201, macro_recall=(0.75 + 0.5) / 2, rare_recall=0.5, coverage=0.8)
