"""Links that give the markers of two lineages each other's genes, on real tissue."""

from itertools import cycle

import numpy as np
import pytest

from tests.method.tissues import compute_partner_shares, match_tissues

B_MARKERS = ("CD19", "IgD", "IgM", "CD21", "CD40", "CD185")
MYELOID_MARKERS = ("CD14", "CD11b", "CD172a", "CD86")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="links with two swapped lineages pass the link test")
def test_swapped_lineage_links_do_not_match_b_cells_with_monocytes(tissues):
    protein, rna = (tissues.prepare_tissue("teaseq", side) for side in ("protein", "rna"))
    genes = dict(tissues.read_links("teaseq"))
    swaps = dict(zip(B_MARKERS, cycle(MYELOID_MARKERS))) | dict(zip(MYELOID_MARKERS, cycle(B_MARKERS)))
    run = match_tissues(protein, rna, [(marker, genes[swaps.get(marker, marker)]) for marker in genes])
    is_b_cell, is_monocyte = np.char.startswith(protein.labels, "B"), np.char.startswith(rna.labels, "Mono")
    assert run.reports[-1].failure or compute_partner_shares(run, "protein", rna, is_monocyte)[is_b_cell].mean() < 0.1
