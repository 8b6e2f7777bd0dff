"""Which of the partner's cells can be matched to a meta-cell of unknown lineage."""

import numpy as np
import pytest

from fedmatch.lineages.names import FULL_MASK, UNKNOWN_INDEX, encode_lineages
from fedmatch.method.site.lineages import LineageCalls
from tests.method.harness import compute_result, replace_arrays
from tests.method.tissues import BLOOD, compute_partner_shares, match_tissues


@pytest.fixture(scope="module")
def blood(tissues):
    return [tissues.prepare_tissue("teaseq", side, BLOOD) for side in ("protein", "rna")]


def forget_lineage(tissue, label):
    """Return `tissue` with unknown calls for the meta-cells of `label`, and the mask of their cells."""
    dataset = tissue.dataset
    sizes = np.diff(dataset.metacell_offsets)
    is_unknown = 2 * np.add.reduceat(tissue.labels == label, dataset.metacell_offsets[:-1], dtype=int) > sizes
    masks = dataset.metacell_lineage_masks.copy()
    masks[:3, is_unknown] = np.array([FULL_MASK, 0, FULL_MASK])[:, None]
    lineages = np.where(is_unknown, np.uint8(UNKNOWN_INDEX), dataset.metacell_lineages)
    dataset = replace_arrays(dataset, metacell_lineages=lineages, metacell_lineage_masks=masks)
    return tissue._replace(dataset=dataset), np.repeat(is_unknown, sizes)


def test_cells_of_a_clear_lineage_are_matched_to_the_metacells_that_show_it(blood):
    protein, (rna, is_unknown) = blood[0], forget_lineage(blood[1], "B.Activated")
    run, is_b_cell = match_tissues(protein, rna), np.char.startswith(protein.labels, "B")
    assert compute_partner_shares(run, "protein", rna, is_unknown)[is_b_cell].mean() < 0.02
    assert compute_partner_shares(run, "protein", rna, np.char.startswith(rna.labels, "B"))[is_b_cell].mean() > 0.9
    assert (compute_result(run, "rna")["pair"][is_unknown] >= 0).mean() > 0.9


def test_an_unknown_metacell_is_offered_only_to_the_lineages_that_the_tables_can_miss(blood):
    dataset = forget_lineage(blood[1], "B.Activated")[0].dataset
    calls = LineageCalls(dataset)
    masks = calls.compute_run_masks(calls.header)
    is_unknown = dataset.metacell_lineages == UNKNOWN_INDEX
    assert set(masks.offered[is_unknown]) == {encode_lineages(["myeloid"])}
    assert set(masks.permitted[is_unknown]) == {FULL_MASK}
