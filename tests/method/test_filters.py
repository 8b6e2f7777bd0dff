"""Which cells a filter leaves matched, on real tissue."""

import re

import numpy as np
import pytest

from fedmatch.lineages.names import encode_lineages
from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.unmatched import describe_unmatched_populations, read_unmatched_shares
from tests.method.harness import compute_result
from tests.method.tissues import BLOOD, TUMOUR, compute_partner_shares, match_tissues

SPLEEN = "codex_spleen_stvea"


@pytest.fixture(scope="module")
def blood(tissues):
    return [tissues.prepare_tissue("teaseq", side, BLOOD) for side in ("protein", "rna")]


@pytest.fixture(scope="module")
def carcinoma(tissues):
    return [tissues.prepare_tissue("mibi_dcis", side, TUMOUR) for side in ("protein", "rna")]


@pytest.fixture(scope="module")
def breast(tissues):
    return [tissues.prepare_tissue("mibi_breast", side, TUMOUR) for side in ("protein", "rna")]


@pytest.fixture(scope="module")
def spleen(tissues):
    return [tissues.prepare_tissue(SPLEEN, side, (*BLOOD, "erythroid")) for side in ("protein", "rna")]


def find_cells(tissue, *prefixes):
    return np.array([label.startswith(prefixes) for label in tissue.labels])


def get_matched_share(run, side, cells):
    return (compute_result(run, side)["pair"][cells] >= 0).mean()


def find_quadrant(tissue, is_below_median):
    positions = tissue.dataset.read_coordinates()[tissue.dataset.cell_order]
    return ((positions < np.median(positions, axis=0)) == is_below_median).all(axis=1)


def draw_region(tissue, other_share):
    """Return a region with 90% of the B cells and `other_share` of the others."""
    return np.random.default_rng(0).random(len(tissue.labels)) < np.where(find_cells(tissue, "B"), 0.9, other_share)


@pytest.mark.parametrize("values", [("0", "1", "2", "3"), ("blood",)])
def test_equal_filter_values_do_not_match_cells_without_a_selected_counterpart(blood, values):
    protein, rna = blood
    masks = {"protein": find_cells(protein, "T", "B.Naive"), "rna": find_cells(rna, "T", "Mono.CD14")}
    run = match_tissues(protein, rna, values=(values, values), **masks)
    for side, tissue, label in (("protein", protein, "B.Naive"), ("rna", rna, "Mono.CD14")):
        assert get_matched_share(run, side, tissue.labels == label) < 0.03
        assert get_matched_share(run, side, find_cells(tissue, "T")) > 0.9
        expected_share = (tissue.labels[masks[side]] == label).mean()
        assert read_unmatched_shares(run.reports)[side].excluded == pytest.approx(expected_share, abs=0.07)


def test_unmatched_shares_of_a_filter_and_a_missing_lineage_are_of_the_same_metacells(tissues, blood):
    rna = tissues.prepare_tissue(
        "teaseq", "rna", ("T", "NK", "myeloid"), lambda cells: cells[~cells.obs["label"].str.startswith("B")]
    )
    protein, is_selected = blood[0], find_cells(blood[0], "B", "Mono", "T.CD8.Naive")
    run = match_tissues(protein, rna, protein=is_selected, rna=find_cells(rna, "T"))
    shares, labels = read_unmatched_shares(run.reports)["protein"], protein.labels[is_selected]
    assert shares.left_out == pytest.approx(np.char.startswith(labels, "B").mean(), abs=0.03)
    assert shares.excluded == pytest.approx(np.char.startswith(labels, "Mono").mean(), abs=0.03)
    phrases = read_overlap(run.reports[0].metrics).describe_exclusions(run.spec)
    phrases += describe_unmatched_populations(run.spec, run.reports)
    percentages = re.findall(r"([\d.]+)% of the selected protein meta-cells", " ".join(phrases))
    assert sum(map(float, percentages)) == pytest.approx(100 * sum(shares), abs=0.3)


def test_a_selected_subtype_stays_unmatched_if_the_partner_excludes_it(blood):
    protein, rna = blood
    run = match_tissues(protein, rna, protein=find_cells(protein, "T.CD4"), rna=find_cells(rna, "T"))
    assert get_matched_share(run, "rna", find_cells(rna, "T.CD8")) < 0.3


def test_two_names_for_one_type_match_the_cells_that_carry_their_neighbors_markers(breast):
    protein, rna = breast
    run = match_tissues(protein, rna, protein=protein.labels == "T/NK", rna=rna.labels == "T/NK")
    assert get_matched_share(run, "protein", protein.labels == "T/NK") > 0.85


@pytest.mark.parametrize(
    "labels", [("Epithelial", "Myeloid"), ("Epithelial", "Mesenchymal"), ("Epithelial", "Mesenchymal", "B")]
)
def test_a_filter_on_several_types_leaves_the_other_types_of_the_partner_unmatched(carcinoma, labels):
    protein, rna = carcinoma
    run = match_tissues(protein, rna, protein=np.isin(protein.labels, labels))
    assert get_matched_share(run, "rna", find_cells(rna, "CD4 T", "CD8 T")) < 0.1
    assert get_matched_share(run, "rna", rna.labels == "Epithelial") > 0.9


def test_a_selected_type_with_its_own_population_is_not_taken_for_spillover(carcinoma):
    protein, rna = carcinoma
    is_t_cell = find_cells(protein, "CD4 T", "CD8 T")
    masks = {"protein": is_t_cell | (protein.labels == "Myeloid"), "rna": find_cells(rna, "B", "Plasma", "Myeloid")}
    assert get_matched_share(match_tissues(protein, rna, **masks), "protein", is_t_cell) < 0.4


def test_a_filter_on_rare_types_leaves_the_other_types_of_the_partner_unmatched(tissues, spleen):
    protein, rna = spleen
    run = match_tissues(protein, rna, tissues.read_links(SPLEEN), protein=find_cells(protein, "NK", "Ery", "ery"))
    assert get_matched_share(run, "rna", rna.labels == "B") < 0.05


def test_a_region_of_a_section_leaves_the_partner_matched(tissues, spleen):
    protein, rna = spleen
    positions = protein.dataset.read_coordinates()[protein.dataset.cell_order, 0]
    run = match_tissues(
        protein, rna, tissues.read_links(SPLEEN), is_region=True, protein=positions < np.median(positions)
    )
    assert get_matched_share(run, "rna", rna.labels == "B") > 0.98


def test_a_region_that_is_rich_in_one_lineage_keeps_the_others(blood):
    protein, rna = blood
    run = match_tissues(protein, rna, is_region=True, protein=draw_region(protein, 0.3))
    assert get_matched_share(run, "rna", ~find_cells(rna, "B")) > 0.9
    assert get_matched_share(run, "protein", draw_region(protein, 0.3)) > 0.95


def test_selected_cells_without_a_paired_metacell_of_their_lineage_get_no_other_lineage(blood):
    protein, rna = blood
    region = draw_region(protein, 0.03)
    run = match_tissues(protein, rna, is_region=True, protein=region)
    assert get_matched_share(run, "protein", region & find_cells(protein, "T", "Mono")) < 0.05
    run = match_tissues(protein, rna, is_region=True, rna=(region := draw_region(rna, 0.03)))
    assert get_matched_share(run, "rna", region & find_cells(rna, "T", "Mono")) < 0.05


def test_a_filter_on_a_type_that_no_population_of_the_partner_chooses_fails(tissues):
    protein, rna = (tissues.prepare_tissue("cytof_blood", side, BLOOD) for side in ("protein", "rna"))
    run = match_tissues(protein, rna, tissues.read_links("cytof_blood"), protein=protein.labels == "pDC")
    assert "nothing can be matched" in run.reports[-1].failure


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a meta-cell is selected only if most of its cells are")
def test_a_region_with_a_tenth_of_a_lineage_matches_those_cells(blood):
    protein, rna = blood
    run = match_tissues(protein, rna, is_region=True, protein=(region := draw_region(protein, 0.1)))
    assert get_matched_share(run, "protein", region & ~find_cells(protein, "B")) > 0.9


def test_a_quadrant_of_a_section_leaves_the_partner_matched(tissues, spleen):
    protein, rna = spleen
    region = find_quadrant(protein, [False, True])
    run = match_tissues(protein, rna, tissues.read_links(SPLEEN), is_region=True, protein=region)
    assert get_matched_share(run, "rna", rna.labels == "B") > 0.9


def test_a_strip_of_each_image_leaves_the_partner_matched(tissues, breast):
    protein, rna = breast
    positions = protein.dataset.read_coordinates()[protein.dataset.cell_order, 0]
    run = match_tissues(
        protein,
        rna,
        tissues.read_links("mibi_breast"),
        is_region=True,
        protein=positions < np.quantile(positions, 0.33),
    )
    assert get_matched_share(run, "rna", rna.labels == "Tumour") > 0.9


@pytest.mark.parametrize(("fixture_name", "name"), [("carcinoma", "mibi_dcis"), ("breast", "mibi_breast")])
def test_a_filter_on_half_of_the_donors_leaves_the_partner_matched(request, tissues, fixture_name, name):
    protein, rna = request.getfixturevalue(fixture_name)
    donors = tissues.read_donors(name, "protein")[protein.dataset.cell_order]
    generator = np.random.default_rng(0)
    _, order = (generator.permutation(np.unique(donors)) for _ in range(2))
    run = match_tissues(
        protein, rna, tissues.read_links(name), is_region=True, protein=np.isin(donors, order[len(order) // 2 :])
    )
    assert get_matched_share(run, "rna", find_cells(rna, "Epithelial", "Tumour")) > 0.9


UNLABELLED_T_CELLS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a false declaration: the region keeps 1,315 unlabelled T cells"
)
REGION_AS_TYPES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a region that is given as types leaves half of the tumour unmatched"
)


@pytest.fixture(scope="module")
def quadrant_runs(tissues, breast):
    """By `is_region`, the runs of a quadrant without its T cells. Release 0.4.0 met both limits in one run."""
    region = find_quadrant(breast[0], [False, False]) & (breast[0].labels != "T/NK")
    links = tissues.read_links("mibi_breast")
    return {flag: match_tissues(*breast, links, is_region=flag, protein=region) for flag in (False, True)}


@pytest.mark.parametrize("is_region", [False, True])
def test_a_quadrant_without_its_t_cells_leaves_those_of_the_partner_unmatched(breast, quadrant_runs, is_region):
    assert get_matched_share(quadrant_runs[is_region], "rna", breast[1].labels == "T/NK") < 0.1


@pytest.mark.parametrize("is_region", [pytest.param(False, marks=REGION_AS_TYPES), True])
def test_a_quadrant_without_its_t_cells_leaves_the_tumour_of_the_partner_matched(breast, quadrant_runs, is_region):
    assert get_matched_share(quadrant_runs[is_region], "rna", breast[1].labels == "Tumour") > 0.9


@pytest.mark.parametrize("is_region", [False, pytest.param(True, marks=UNLABELLED_T_CELLS)])
def test_a_filter_without_a_minority_type_leaves_it_unmatched_at_the_partner(tissues, spleen, is_region):
    protein, rna = spleen
    region = find_quadrant(protein, [False, False]) & (protein.labels != "T")
    run = match_tissues(protein, rna, tissues.read_links(SPLEEN), is_region=is_region, protein=region)
    assert get_matched_share(run, "rna", rna.labels == "T") < 0.25


@pytest.mark.parametrize("quadrant", [(False, False), (True, True)])
def test_a_region_without_labelled_or_unlabelled_t_cells_leaves_those_of_the_partner_unmatched(
    tissues, spleen, quadrant
):
    protein, rna = spleen
    region = find_quadrant(protein, quadrant) & ~np.isin(protein.labels, ["T", "unlabelled"])
    run = match_tissues(protein, rna, tissues.read_links(SPLEEN), is_region=True, protein=region)
    assert get_matched_share(run, "rna", rna.labels == "T") < 0.1
    assert get_matched_share(run, "rna", rna.labels == "B") > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a false declaration: spillover stands for the T cells")
def test_a_group_of_donors_without_its_rare_t_cells_leaves_those_of_the_partner_unmatched(tissues, carcinoma):
    protein, rna = carcinoma
    donors = tissues.read_donors("mibi_dcis", "protein")[protein.dataset.cell_order]
    order = np.random.default_rng(0).permutation(np.unique(donors))
    region = np.isin(donors, order[len(order) // 2 :]) & ~find_cells(protein, "CD4 T", "CD8 T")
    run = match_tissues(protein, rna, tissues.read_links("mibi_dcis"), is_region=True, protein=region)
    assert get_matched_share(run, "rna", find_cells(rna, "CD4 T", "CD8 T")) < 0.25


def test_a_type_filter_without_a_subtype_leaves_it_unmatched_at_the_partner(tissues, blood):
    protein, rna = blood
    region = (np.random.default_rng(0).random(len(protein.labels)) < 0.5) & (protein.labels != "T.CD4.Naive")
    run = match_tissues(protein, rna, tissues.read_links("teaseq"), protein=region)
    assert get_matched_share(run, "rna", rna.labels == "T.CD4.Naive") < 0.25
    assert get_matched_share(run, "rna", find_cells(rna, "B", "Mono")) > 0.9


def test_a_type_filter_without_a_type_with_noisy_labels_leaves_it_unmatched_at_the_partner(tissues, spleen):
    protein, rna = spleen
    is_myeloid = [find_cells(tissue, "Mono", "Mph", "Neutro", "DC", "pDC") for tissue in spleen]
    region = find_quadrant(protein, [True, True]) & ~is_myeloid[0]
    run = match_tissues(protein, rna, tissues.read_links(SPLEEN), protein=region)
    assert get_matched_share(run, "rna", is_myeloid[1]) < 0.25


@pytest.mark.parametrize("quadrant", [(False, True), (True, False)])
def test_a_region_with_only_the_spillover_of_a_lineage_leaves_that_lineage_unmatched(tissues, breast, quadrant):
    protein, rna = breast
    region = find_quadrant(protein, quadrant) & (protein.labels != "T/NK")
    run = match_tissues(protein, rna, tissues.read_links("mibi_breast"), is_region=True, protein=region)
    assert get_matched_share(run, "rna", rna.labels == "T/NK") < 0.1
    assert get_matched_share(run, "rna", rna.labels == "Tumour") > 0.9


def test_a_filter_that_selects_every_cell_changes_no_pair(blood):
    runs = match_tissues(*blood), match_tissues(*blood, protein=np.ones(len(blood[0].labels), bool))
    np.testing.assert_array_equal(*(compute_result(run, "rna")["pair"] for run in runs))


def test_a_filter_on_all_other_lineages_leaves_the_myeloid_cells_of_the_partner_unmatched(tissues, spleen):
    def sample_cells(cells):
        return cells[np.sort(np.random.default_rng(5).permutation(len(cells))[:12_000])]

    protein, rna = tissues.prepare_tissue(SPLEEN, "protein", (*BLOOD, "erythroid"), sample_cells), spleen[1]
    run = match_tissues(protein, rna, protein=np.isin(protein.labels, ["T", "B", "NK", "Erythroid"]))
    assert get_matched_share(run, "rna", find_cells(rna, "Mono", "Mph", "Neutro", "DC", "pDC")) < 0.4


@pytest.fixture(scope="module")
def myeloid_run(tissues, spleen):
    """The run with a filter on the protein site's myeloid cells, and the masks of both sites' myeloid cells."""
    is_myeloid = [find_cells(tissue, "Mono", "Mph", "Neutro", "DC", "pDC") for tissue in spleen]
    return match_tissues(*spleen, tissues.read_links(SPLEEN), protein=is_myeloid[0]), is_myeloid


def test_a_filter_on_myeloid_cells_finds_the_unknown_ones_of_the_partner(spleen, myeloid_run):
    (protein, rna), (run, is_myeloid) = spleen, myeloid_run
    # A pDC whose own markers rule out the myeloid lineage stays unmatched.
    is_permitted = is_myeloid[0] & (protein.dataset.cell_lineage_masks & encode_lineages(["myeloid"]) > 0)
    assert compute_partner_shares(run, "protein", rna, is_myeloid[1])[is_permitted].mean() > 0.85
    assert compute_partner_shares(run, "protein", rna, ~is_myeloid[1])[is_myeloid[0]].mean() < 0.05
    assert get_matched_share(run, "protein", is_permitted & (protein.labels == "pDC")) > 0.9


def test_a_filter_on_myeloid_cells_finds_myeloid_partners_if_granulocytes_are_declared(tissues):
    spleen = [tissues.prepare_tissue(SPLEEN, side, (*BLOOD, "erythroid", "granulocyte")) for side in ("protein", "rna")]
    is_myeloid = [find_cells(tissue, "Mono", "Mph", "Neutro", "DC", "pDC") for tissue in spleen]
    run = match_tissues(*spleen, tissues.read_links(SPLEEN), protein=is_myeloid[0])
    assert compute_partner_shares(run, "protein", spleen[1], is_myeloid[1])[is_myeloid[0]].mean() > 0.85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="half of the undeclared neutrophils are left out")
def test_a_filter_on_myeloid_cells_finds_myeloid_partners_for_most_of_them(spleen, myeloid_run):
    run, is_myeloid = myeloid_run
    assert compute_partner_shares(run, "protein", spleen[1], is_myeloid[1])[is_myeloid[0]].mean() > 0.85


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the markers of some pDCs rule out the myeloid lineage")
def test_a_filter_on_myeloid_cells_finds_partners_for_those_with_any_lineage_call(spleen, myeloid_run):
    protein, (run, is_myeloid) = spleen[0], myeloid_run
    is_ruled_out = is_myeloid[0] & (protein.dataset.cell_lineage_masks & encode_lineages(["myeloid"]) == 0)
    assert get_matched_share(run, "protein", is_ruled_out) > 0.5


def test_a_missing_erythroid_lineage_leaves_the_unknown_dendritic_cells_matched(tissues, spleen):
    run = match_tissues(*spleen, tissues.read_links(SPLEEN))
    assert get_matched_share(run, "rna", spleen[1].labels == "pDC") > 0.8
