"""Granulocyte calls on small panels, capped scores, and the omitted means of one donor's genes."""

import numpy as np
import pytest

from fedmatch.datasets.preparation.released_means import map_pooled_features
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.formats import open_source
from fedmatch.method.parameters import METHOD
from fedmatch.protocol.spec import SIDES
from tests.method.harness import compute_result
from tests.method.tissues import BLOOD, TUMOUR, compute_partner_shares, match_tissues

OMITTED_LABELS = ["Neutrophils", "Eosinophils", "basophils", "unlabelled"]


@pytest.mark.parametrize("has_cd15", [False, True])
def test_monocytes_are_matched_without_a_mononuclear_marker(tissues, has_cd15):
    def reduce_panel(cells):
        is_omitted = cells.obs["label"].isin(OMITTED_LABELS)
        return cells[~is_omitted, ~cells.var_names.isin(["CD14", "HLA-DR", *([] if has_cd15 else ["CD15"])])]

    protein = tissues.prepare_tissue("cytof_blood", "protein", BLOOD, reduce_panel)
    run = match_tissues(protein, rna := tissues.prepare_tissue("cytof_blood", "rna", BLOOD))
    assert compute_partner_shares(run, "protein", rna, rna.labels == "Mono")[protein.labels == "Mono"].mean() > 0.8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their CD15 background is evident against CD14")
def test_pdcs_are_matched_without_hla_dr(tissues):
    def reduce_panel(cells):
        return cells[~cells.obs["label"].isin(OMITTED_LABELS), cells.var_names != "HLA-DR"]

    protein = tissues.prepare_tissue("cytof_blood", "protein", BLOOD, reduce_panel)
    run = match_tissues(protein, tissues.prepare_tissue("cytof_blood", "rna", BLOOD))
    is_pdc = protein.labels == "pDC"
    if not is_pdc.any():
        pytest.fail("the dataset has no label pDC")
    assert np.mean(compute_result(run, "protein")["pair"][is_pdc] >= 0) > 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="right myeloid populations count as displaced")
def test_cap_spares_most_myeloid_cells_with_a_myeloid_partner(tissues):
    protein, rna = (tissues.prepare_tissue("mibi_dcis", side, TUMOUR) for side in SIDES)
    run = match_tissues(protein, rna)
    has_myeloid_partner = compute_partner_shares(run, "protein", rna, rna.labels == "Myeloid") > 0.5
    scores = compute_result(run, "protein")["score"][(protein.labels == "Myeloid") & has_myeloid_partner]
    assert np.mean(scores <= METHOD.max_doubtful_score) < 0.3


@pytest.mark.parametrize("is_expressed", [False, True])
def test_omitted_means_do_not_name_the_genes_of_one_donor(tissues, tmp_path, is_expressed):
    """With `is_expressed`, the T cells of one of five donors express every second of 40 monocyte genes."""
    features, is_private, path = [], np.arange(40) % 2 == 0, tmp_path / "rna.h5ad"

    def add_private_genes(cells):
        generator, counts = np.random.default_rng(0), cells.X.toarray()
        cells.obs["donor"] = [f"P{index}" for index in generator.integers(5, size=len(cells))]
        is_t, is_monocyte = (cells.obs["label"].str.startswith(prefix).to_numpy() for prefix in ("T.", "Mono.CD14"))
        levels = counts[is_monocyte].mean(axis=0)
        features.extend(np.sort(np.argsort(-levels * (counts[is_t].mean(axis=0) < 0.06 * levels))[: len(is_private)]))
        is_changed = is_t & (cells.obs["donor"] == "P0").to_numpy()
        for feature in np.array(features)[is_private & is_expressed]:
            counts[is_changed, feature] = generator.choice(counts[is_monocyte, feature], is_changed.sum())
        cells.X = counts
        cells.write_h5ad(path)
        return cells

    dataset = tissues.prepare_tissue("teaseq", "rna", BLOOD, add_private_genes, site_secret=bytes(32)).dataset
    with open_source(path, "rna") as source:
        shares = list(
            map_pooled_features(lambda item: item.is_omitted.mean(), dataset, source, np.array(features), Workers())
        )
    assert np.corrcoef(shares, is_private)[0, 1] < 0.6
