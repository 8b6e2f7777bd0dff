"""Real pairs in which one site lacks a type of a common lineage, or a filter or the donor floor removes one."""

import numpy as np
import pytest

from fedmatch.lineages.names import CALL_NAMES
from fedmatch.lineages.overlap import Overlap, SiteLineages, read_overlap
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.overlap import find_doubtful_overlap
from fedmatch.protocol.spec import SIDES
from tests.method.harness import compute_result
from tests.method.tissues import BLOOD, TUMOUR, compute_partner_shares, match_tissues

GRANULOCYTES = ("Neutrophils", "Eosinophils", "basophils")
MARROW = (*BLOOD, "progenitor", "erythroid")


def omit_labels(pattern):
    return lambda cells: cells[~cells.obs["label"].str.fullmatch(pattern)]


def measure_matched_share(run, side, is_counted, min_score=0):
    result = compute_result(run, side)
    return np.mean(((result["pair"] >= 0) & (result["score"] >= min_score))[is_counted])


def measure_confident_share(run, side, is_counted):
    """A lower `match_score` keeps `match_label_score` under 0.7."""
    return measure_matched_share(run, side, is_counted, 0.49)


def describe_exclusions(run):
    return "; ".join(read_overlap(run.reports[-1].metrics).describe_exclusions(run.spec))


@pytest.fixture(scope="module")
def blood(tissues):
    return [tissues.prepare_tissue("cytof_blood", side, BLOOD) for side in SIDES]


def test_neutrophils_are_left_out_unless_the_partner_declares_granulocytes(tissues, blood):
    (protein, rna), is_neutrophil = blood, blood[0].labels == "Neutrophils"
    run = match_tissues(protein, rna)
    assert measure_matched_share(run, "protein", is_neutrophil) < 0.02
    assert compute_partner_shares(run, "rna", protein, protein.labels == "Mono")[rna.labels == "Mono"].mean() > 0.7
    assert describe_exclusions(run).startswith("granulocyte (2")
    assert "which the rna dataset does not declare" in describe_exclusions(run)

    declaring = tissues.prepare_tissue("cytof_blood", "rna", (*BLOOD, "granulocyte"))
    assert declaring.dataset.digest != rna.dataset.digest
    run = match_tissues(protein, declaring)
    assert measure_matched_share(run, "protein", is_neutrophil) > 0.9
    assert measure_confident_share(run, "protein", is_neutrophil) < 0.15
    assert "granulocyte" not in describe_exclusions(run)


def test_myeloid_is_not_common_if_all_its_cells_are_granulocytes(tissues, blood):
    def keep_neutrophils(cells):
        return omit_labels("Mono|pDC|DC.*|Eosinophils|basophils|unlabelled")(cells)

    protein, rna = tissues.prepare_tissue("cytof_blood", "protein", BLOOD, keep_neutrophils), blood[1]
    run = match_tissues(protein, rna)
    assert run.reports[-1].failure is None
    assert read_overlap(run.reports[-1].metrics).common_lineages == ("T", "NK", "B")
    assert measure_matched_share(run, "rna", rna.labels == "Mono") < 0.1


def test_leaving_out_granulocytes_does_not_enlarge_a_trace():
    """The protein site's distinct epithelium is 1/12.5 of the partner's share, and 1/11.25 without its granulocytes."""
    names, shares = ("myeloid", "epithelial"), {"myeloid": 0.96, "epithelial": 0.04}
    protein = SiteLineages(names, True, True, shares, {"myeloid": 0.1}, distinct=shares, granulocytes=0.1)
    rna = SiteLineages(names, True, True, shares := dict.fromkeys(names, 0.5), {}, distinct=shares)
    assert "so few distinct epithelial" in find_doubtful_overlap(Overlap({"protein": protein, "rna": rna})).cause


def test_filter_without_the_granulocytes_keeps_the_partners_monocytes(blood):
    protein, rna = blood
    run = match_tissues(protein, rna, protein=~np.isin(protein.labels, [*GRANULOCYTES, "unlabelled"]))
    assert measure_matched_share(run, "rna", rna.labels == "Mono") > 0.8


@pytest.mark.parametrize(("missing", "present"), [("T.CD4", "T.CD8"), ("T.CD8", "T.CD4")])
def test_t_cells_whose_coreceptor_the_partner_lacks_are_not_confident(tissues, missing, present):
    protein = tissues.prepare_tissue("teaseq", "protein", BLOOD)
    run = match_tissues(protein, tissues.prepare_tissue("teaseq", "rna", BLOOD, omit_labels(f"{missing}.*")))
    assert measure_confident_share(run, "protein", np.char.startswith(protein.labels, missing)) < 0.25
    assert measure_confident_share(run, "protein", np.char.startswith(protein.labels, present)) > 0.6


def test_displaced_population_keeps_its_matches_but_not_its_confidence(tissues):
    protein, rna = (tissues.prepare_tissue("cytof_marrow", side, MARROW) for side in SIDES)
    run, is_basophil = match_tissues(protein, rna, tissues.read_links("cytof_marrow")), protein.labels == "Basophils"
    assert measure_matched_share(run, "protein", is_basophil) > 0.7
    assert np.median(compute_result(run, "protein")["score"][is_basophil]) <= METHOD.max_doubtful_score
    assert measure_confident_share(run, "protein", protein.labels == "Mono") > 0.8


@pytest.mark.parametrize(("label", "limits"), [("Myoepithelial", (0, 0.15)), ("Epithelial", (0.7, 1))])
def test_filter_on_a_minority_of_its_populations_gives_no_confidence(tissues, label, limits):
    protein, rna = (tissues.prepare_tissue("mibi_dcis", side, TUMOUR) for side in SIDES)
    run = match_tissues(protein, rna, protein=protein.labels == label)
    assert limits[0] <= measure_confident_share(run, "rna", compute_result(run, "rna")["pair"] >= 0) <= limits[1]


@pytest.mark.parametrize("seed", [0, 3])
def test_lineage_of_two_donors_is_not_labelled_as_another(tissues, seed):
    """A fifth of the NK cells are shared. The floors erase their genes, so only the plain means show them."""

    def prepare_site(side, nk_donor_count):
        def assign_donors(cells):
            random, is_nk = np.random.default_rng(seed + 1), (cells.obs["label"] == "NK").to_numpy()
            donors = random.integers(6, size=len(cells))
            if nk_donor_count < 6:
                donors[is_nk] = random.random(is_nk.sum()) * nk_donor_count
            cells.obs["donor"] = [f"{side}-donor-{index}" for index in donors]
            return cells

        return tissues.prepare_tissue("teaseq", side, BLOOD, assign_donors, site_secret=bytes(32))

    protein, rna = prepare_site("protein", 6), prepare_site("rna", 2)
    run = match_tissues(protein, rna)
    assert "which the donor floor keeps local at the rna site" in describe_exclusions(run)
    is_t = compute_partner_shares(run, "rna", protein, np.char.startswith(protein.labels, "T.")) > 0.5
    assert np.mean((is_t & (compute_result(run, "rna")["score"] >= 0.49))[rna.labels == "NK"]) < 0.15


@pytest.mark.parametrize("transform", [np.asarray, np.log1p])
def test_genes_per_million_show_the_nk_lineage(tissues, transform):
    def scale_cells(cells):
        counts = cells.X.toarray()
        cells.X = transform(counts / counts.sum(axis=1, keepdims=True) * 1e6).astype(np.float32)
        return cells

    rna = tissues.prepare_tissue("teaseq", "rna", BLOOD, scale_cells)
    calls = np.repeat(rna.dataset.metacell_lineages, np.diff(rna.dataset.metacell_offsets))
    assert np.mean(calls[rna.labels == "NK"] == CALL_NAMES.index("NK")) > 0.7
