"""The verdict on lineages that are missing, cannot be identified or are wrongly declared."""

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import InputError
from fedmatch.lineages.overlap import read_overlap
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.writer import write_site
from tests.method.conftest import prepare_case
from tests.method.harness import compute_result
from tests.method.tissues import BLOOD, STROMA, TUMOUR, Tissue, compute_partner_shares, match_tissues

EPITHELIAL_LABELS = ["Epithelial", "Myoepithelial", "Tumour"]
MARROW = (*BLOOD, "erythroid", "progenitor")
RARE_LINEAGE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="doublets can imitate a lineage under 3.5%")


def remove_epithelium(cells):
    return cells[~cells.obs["label"].isin([*EPITHELIAL_LABELS, "unlabelled"])]


def reduce_tumour(cells):
    return cells[(cells.obs["label"] != "Tumour") | (np.random.default_rng(0).random(len(cells)) < 0.05)]


def remove_keratins(cells):
    return cells[::3, ~cells.var_names.str.contains("CK5|CK7|ECAD|PanKRT|Keratin")]


def scale_genes(cells):
    counts, cells = cells.to_df().to_numpy(np.float32), cells.copy()
    values = np.log1p(1e4 * counts / counts.sum(axis=1, keepdims=True))
    cells.X = np.minimum((values - values.mean(axis=0)) / (values.std(axis=0) + 1e-9), 10)
    return cells


def test_a_missing_lineage_without_any_marker_makes_the_run_inconclusive(tissues):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, remove_keratins)
    rna = tissues.prepare_tissue("mibi_dcis", "rna", BLOOD + STROMA, remove_epithelium)
    (report,) = match_tissues(protein, rna).reports
    assert "the rna dataset does not share epithelial, and the protein dataset has no features" in report.failure


def test_a_missing_lineage_with_only_a_marker_of_some_subtypes_makes_the_run_inconclusive(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, remove_keratins)  # It keeps CD138.
    rna = tissues.prepare_tissue("mibi_breast", "rna", BLOOD + STROMA, remove_epithelium)
    assert "epithelial" in protein.dataset.lineages.testable
    (report,) = match_tissues(protein, rna).reports
    assert "epithelial, and the protein dataset has no features that identify all of those cells" in report.failure


def test_a_declared_lineage_that_only_doublets_show_makes_the_run_inconclusive(tissues):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, lambda cells: cells[::3])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, remove_epithelium)
    (report,) = match_tissues(protein, rna).reports
    assert "the rna dataset declares epithelial but has no distinct population" in report.failure


def test_a_declared_lineage_that_only_ambient_barcodes_show_stays_unmatched(tissues):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, lambda cells: cells[::3])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, lambda cells: remove_epithelium(cells[::2]))
    run = match_tissues(protein, rna)
    assert run.reports[-1].failure is None
    assert "epithelial" not in read_overlap(run.reports[0].metrics).common_lineages
    assert (compute_result(run, "protein")["pair"][protein.labels == "Epithelial"] >= 0).mean() < 0.06


def test_a_large_lineage_that_the_declaration_omits_makes_the_run_inconclusive(tissues):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", BLOOD + STROMA, lambda cells: cells[::3])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", BLOOD + STROMA, remove_epithelium)
    (report,) = match_tissues(protein, rna).reports
    assert "seem to be epithelial, which that dataset does not declare" in report.failure


def test_a_small_lineage_that_the_declaration_omits_makes_the_run_inconclusive(tissues):
    lineages = ("T", "B", "myeloid", "endothelial")
    protein = tissues.prepare_tissue("mibi_dcis", "protein", lineages, remove_epithelium)
    (report,) = match_tissues(protein, tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR)).reports
    assert "seem to be stromal, which that dataset does not declare" in report.failure


def test_an_undeclared_image_with_a_small_tumour_gives_few_cells_a_wrong_lineage(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein", None, reduce_tumour)
    rna = tissues.prepare_tissue("mibi_breast", "rna")
    run = match_tissues(protein, rna, tissues.read_links("mibi_breast"))
    errors = [
        compute_partner_shares(run, "protein", rna, rna.labels != label)[protein.labels == label]
        for label in ("T/NK", "B", "Myeloid", "Tumour")
    ]
    assert np.concatenate(errors).mean() < 0.25


def test_an_undeclared_run_gives_no_wrong_lineage_if_the_partner_has_few_cells_of_the_largest(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein")
    rna = tissues.prepare_tissue("mibi_breast", "rna", None, reduce_tumour)
    run = match_tissues(protein, rna, tissues.read_links("mibi_breast"))
    if not (run.reports[-1].failure or run.reports[-1].warning):
        pairs, partners = compute_result(run, "protein")["pair"], compute_result(run, "rna")["pair_metacells"]
        has_tumour = np.logical_or.reduceat(rna.labels == "Tumour", rna.dataset.metacell_offsets[:-1])
        assert ((pairs >= 0) & ~has_tumour[partners[pairs]])[protein.labels == "Tumour"].mean() < 0.25


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_lineage_whose_pan_marker_is_absent_or_has_failed_is_not_covered(tissues, is_dropped):
    def remove_cd3(cells):
        cells, is_cd3 = cells[::6].copy(), cells.var_names == "CD3"
        cells.X = cells.to_df().to_numpy() * ~is_cd3
        return cells[:, ~(is_cd3 & is_dropped)]

    lineages = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, remove_cd3).dataset.lineages
    assert "T" in lineages.shared
    assert {"T", "epithelial", "stromal"}.intersection(lineages.covered) == {"epithelial"}


def test_a_rare_missing_lineage_leaves_the_stroma_matched(tissues):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, lambda cells: cells[::3])
    lineages = tuple(name for name in TUMOUR if name != "B")
    rna = tissues.prepare_tissue(
        "mibi_dcis", "rna", lineages, lambda cells: cells[~cells.obs["label"].isin(["B", "Plasmablasts"])]
    )
    pairs = compute_result(match_tissues(protein, rna), "protein")["pair"]
    assert (pairs[protein.labels == "Mesenchymal"] >= 0).mean() > 0.8


@pytest.mark.parametrize("donor", ["6", "14"])
def test_a_correctly_declared_image_of_one_donor_passes_the_lineage_check(tissues, donor):
    lineages = ("T", "myeloid", "epithelial", *STROMA)
    protein = tissues.prepare_tissue(
        "mibi_breast", "protein", lineages, lambda cells: cells[cells.obs["donor"].astype(str) == donor]
    )
    rna = tissues.prepare_tissue("mibi_breast", "rna", (*lineages, "B"))
    assert match_tissues(protein, rna).reports[-1].failure is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="spillover gives the same ratio without these cells")
def test_the_rare_endothelium_of_an_image_is_confirmed(tissues):
    assert "endothelial" not in tissues.prepare_tissue("mibi_breast", "protein", TUMOUR).dataset.lineages.unconfirmed


def test_the_few_shared_metacells_of_a_mostly_local_tumour_confirm_its_lineage(tissues):
    def normalize_genes(cells):
        counts = cells.to_df()
        cells.X = np.log1p(counts.div(counts.sum(axis=1), axis=0) * 1e4).to_numpy(np.float32)
        return cells

    lineages = tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, normalize_genes, bytes([28]) * 32).dataset.lineages
    assert "epithelial" in set(lineages.shared) - set(lineages.unconfirmed)


def test_the_mixed_shared_metacells_of_a_mostly_local_tumour_confirm_its_lineage(tissues):
    rna = tissues.prepare_tissue(
        "mibi_dcis", "rna", TUMOUR, lambda cells: cells[np.random.default_rng(3).random(len(cells)) < 0.5], b"1"
    )
    assert "epithelial" in set(rna.dataset.lineages.shared) - set(rna.dataset.lineages.unconfirmed)


@pytest.mark.parametrize(
    ("name", "donor", "lineages", "expected"),
    [
        ("cytof_marrow", None, MARROW, {"progenitor"}),
        ("mibi_dcis", "CID4535", TUMOUR, {"T", "myeloid"}),
        pytest.param("mibi_dcis", "CID4535", TUMOUR, {"B"}, marks=RARE_LINEAGE),
    ],
)
def test_a_large_rna_lineage_beside_a_brighter_one_is_confirmed(tissues, name, donor, lineages, expected):
    rna = tissues.prepare_tissue(
        name, "rna", lineages, lambda cells: cells[cells.obs["donor"] == donor] if donor else cells
    )
    assert expected <= set(rna.dataset.lineages.shared) - set(rna.dataset.lineages.unconfirmed)


def sample_two_thirds(cells):
    return cells[np.sort(np.random.default_rng(5).permutation(len(cells))[: len(cells) * 2 // 3])]


def test_a_dim_rna_lineage_with_over_four_percent_is_confirmed(tissues):
    lineages = tissues.prepare_tissue("mimitou", "rna", BLOOD, sample_two_thirds).dataset.lineages
    assert "myeloid" in set(lineages.shared) - set(lineages.unconfirmed)


def test_the_largest_imitation_of_an_rna_lineage_stays_unconfirmed(tissues):
    def remove_t_cells(cells):
        cells = sample_two_thirds(cells)
        return cells[~cells.obs["label"].str.fullmatch(r"c\d_(0|1|2|5|6|7|8|11)")]

    lineages = tissues.prepare_tissue("mimitou", "rna", BLOOD, remove_t_cells).dataset.lineages
    assert "T" in set(lineages.shared) & set(lineages.unconfirmed)


def test_the_t_cells_of_three_donors_are_confirmed_under_the_donor_floor(tissues):
    rna = tissues.prepare_tissue(
        "mibi_dcis", "rna", TUMOUR, lambda cells: cells[cells.obs["donor"] != "CID4535"], bytes([6])
    )
    assert "T" in set(rna.dataset.lineages.shared) - set(rna.dataset.lineages.unconfirmed)


def test_marrow_progenitors_do_not_contradict_a_declaration_without_myeloid(tissues):
    protein = tissues.prepare_tissue("cytof_marrow", "protein", MARROW)
    lineages = tuple(name for name in MARROW if name != "myeloid")
    rna = tissues.prepare_tissue(
        "cytof_marrow", "rna", lineages, lambda cells: cells[~cells.obs["label"].isin(["Mono", "cDC", "pDC"])]
    )
    run = match_tissues(protein, rna)
    assert run.reports[-1].failure is None
    assert (compute_result(run, "protein")["pair"][protein.labels == "Mono"] >= 0).mean() < 0.05


@pytest.mark.parametrize(
    ("omitted", "removed_labels"), [({"myeloid"}, []), ({"myeloid", "progenitor"}, ["Mono", "cDC", "pDC", "HSPC"])]
)
def test_only_declared_progenitors_are_exempt_from_the_omitted_myeloid_cells(tissues, omitted, removed_labels):
    lineages = tuple(name for name in MARROW if name not in omitted)
    rna = tissues.prepare_tissue(
        "cytof_marrow", "rna", lineages, lambda cells: cells[~cells.obs["label"].isin(removed_labels)]
    )
    assert "myeloid" in rna.dataset.lineages.omitted


_REFUSED_IMAGE = pytest.mark.xfail(strict=True, raises=InputError, reason="its T cells are local at the partner")


@pytest.mark.parametrize(
    ("mixes_lineages", "accept_inconclusive"),
    [pytest.param(False, False, marks=_REFUSED_IMAGE), (False, True), (True, False)],
)
def test_ambient_transcripts_do_not_stand_for_a_local_tumour(tissues, mixes_lineages, accept_inconclusive):
    protein = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, site_secret=b"1", mixes_lineages=mixes_lineages)
    rna = tissues.prepare_tissue(
        "mibi_dcis",
        "rna",
        TUMOUR,
        lambda cells: cells[np.random.default_rng(18).random(len(cells)) < 0.5],
        bytes([6]),
        mixes_lineages=mixes_lineages,
    )
    run = match_tissues(protein, rna, accept_inconclusive=accept_inconclusive)
    errors = compute_partner_shares(run, "protein", rna, ~np.isin(rna.labels, EPITHELIAL_LABELS))
    assert errors[protein.labels == "Tumour"].mean() < 0.1


def select_microenvironment(cells):
    """The selection's nearly empty barcodes hold the keratins of the removed tumour."""
    return remove_epithelium(cells[cells.obs["donor"] == "CID4535"])


@pytest.mark.parametrize("edit_values", [lambda cells: cells, scale_genes], ids=["counts", "scaled"])
def test_ambient_keratins_are_no_counterpart_of_an_undeclared_tumour(tissues, edit_values):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", None, lambda cells: cells[::3])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", None, lambda cells: edit_values(select_microenvironment(cells)))
    assert "epithelial" not in rna.dataset.lineages.shared
    assert "of the protein meta-cells have no lineage" in match_tissues(protein, rna).reports[0].failure


@pytest.mark.parametrize("lineages", [BLOOD, (*BLOOD, "epithelial")], ids=["correct", "one-too-many"])
def test_immune_cells_with_ambient_keratins_leave_the_tumour_of_the_partner_unmatched(tissues, lineages):
    def select_immune_cells(cells):
        return select_microenvironment(cells[~cells.obs["label"].isin(["Mesenchymal", "Endothelial"])])

    protein = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, lambda cells: cells[::2])
    run = match_tissues(protein, tissues.prepare_tissue("mibi_dcis", "rna", lineages, select_immune_cells))
    assert run.reports[-1].failure is None
    assert (compute_result(run, "protein")["pair"][protein.labels == "Tumour"] >= 0).mean() < 0.1


def test_many_ambient_barcodes_do_not_disable_the_lineage_check(tissues):
    def select_lymphocytes(cells):
        cells = cells[cells.obs["donor"] == "CID4535"]
        return cells[cells.obs["label"].isin(["CD4 T", "CD8 T", "NK cells", "B", "Plasmablasts", "unlabelled"])]

    protein = tissues.prepare_tissue("mibi_dcis", "protein", None, lambda cells: cells[::5])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", None, select_lymphocytes)
    assert "of the protein meta-cells have no lineage" in str(match_tissues(protein, rna).reports[0].failure)


def test_undeclared_tumour_is_not_matched_with_rna_that_lacks_it(tissues):
    def select_cells(cells):
        return cells[::4][~cells.obs["label"][::4].isin(EPITHELIAL_LABELS)]

    protein = tissues.prepare_tissue("mibi_breast", "protein", None, lambda cells: cells[::5])
    rna = tissues.prepare_tissue("mibi_dcis", "rna", None, select_cells)
    run = match_tissues(protein, rna)
    is_tumour = protein.labels == "Tumour"
    assert run.reports[-1].failure or (compute_result(run, "protein")["pair"][is_tumour] >= 0).mean() < 0.2


def test_plasmacytoid_dendritic_cells_are_no_b_lineage(tissues):
    def select_cells(cells):
        is_t_cell = cells.obs["label"] == "CD8 T"
        return cells[(cells.obs["label"] == "Myeloid") | (is_t_cell & (is_t_cell.cumsum() <= 300))]

    lineages = tissues.prepare_tissue("mibi_dcis", "rna", ("T", "B", "myeloid"), select_cells).dataset.lineages
    assert "B" not in set(lineages.shared) - set(lineages.unconfirmed)


def test_the_few_b_cells_of_a_simulated_tumour_are_confirmed(tmp_path):
    write_site(describe_pair(20_000, 3, "tumour")[0], path := tmp_path / "protein.h5ad", thread_count=1)
    options = PrepareOptions("protein", donor_column="donor", min_metacell_donors=3, lineages=TUMOUR)
    lineages = prepare_dataset(path, tmp_path / "dataset", options, thread_count=1).lineages
    assert "B" in set(lineages.shared) - set(lineages.unconfirmed)


def test_scaled_genes_are_checked_like_counts(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein", None, lambda cells: cells[::2])
    rna = tissues.prepare_tissue("mibi_breast", "rna", None, lambda cells: scale_genes(remove_epithelium(cells)))
    assert rna.dataset.value_scale == "scaled"
    assert "of the protein meta-cells have no lineage" in match_tissues(protein, rna).reports[0].failure
    report = match_tissues(protein, tissues.prepare_tissue("mibi_breast", "rna", None, scale_genes)).reports[-1]
    assert (report.failure, report.warning) == (None, None)


def test_a_run_whose_genes_identify_no_lineage_is_reported_as_inconclusive(tissues):
    sites = (tissues.prepare_tissue("codex_pancreas", side) for side in ("protein", "rna"))
    report = match_tissues(*sites, tissues.read_links("codex_pancreas")).reports[-1]
    assert "too few rna meta-cells to check" in report.warning


DIM_LINEAGE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lineage's markers are too dim to detect")


@pytest.mark.parametrize("seed", [1, pytest.param(33, marks=DIM_LINEAGE)])
def test_undeclared_images_with_a_high_background_pass_the_lineage_check(tmp_path, seed):
    report = match_tissues(*map(Tissue, *prepare_case(tmp_path, "imaging", 20_000, seed))).reports[-1]
    assert (report.failure, report.warning) == (None, None)
