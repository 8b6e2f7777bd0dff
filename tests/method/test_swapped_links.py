"""Links that give the markers of two lineages each other's genes, on real tissue."""

from itertools import cycle

import pytest

from fedmatch.errors import InputError
from tests.method.tissues import match_tissues

B_MARKERS = ("CD19", "IgD", "IgM", "CD21", "CD40", "CD185")
MYELOID_MARKERS = ("CD14", "CD11b", "CD172a", "CD86")


def test_links_that_swap_b_cells_and_monocytes_are_refused(tissues):
    protein, rna = (tissues.prepare_tissue("teaseq", side) for side in ("protein", "rna"))
    genes = dict(tissues.read_links("teaseq"))
    swaps = dict(zip(B_MARKERS, cycle(MYELOID_MARKERS))) | dict(zip(MYELOID_MARKERS, cycle(B_MARKERS)))
    with pytest.raises(InputError, match="CD14 is linked to CD19 instead of CD14"):
        match_tissues(protein, rna, [(marker, genes[swaps.get(marker, marker)]) for marker in genes])
