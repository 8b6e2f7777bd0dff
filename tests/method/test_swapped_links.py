"""Links that give the markers of two lineages each other's genes, on real tissue."""

from functools import partial
from itertools import cycle

import pytest

from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from tests.method.tissues import match_tissues

B_MARKERS = ("CD19", "IgD", "IgM", "CD21", "CD40", "CD185")
MYELOID_MARKERS = ("CD14", "CD11b", "CD172a", "CD86")


@pytest.fixture(scope="module")
def swapped_case(tissues):
    """Return the protein tissue, the RNA tissue and the links."""
    protein, rna = (tissues.prepare_tissue("teaseq", side) for side in ("protein", "rna"))
    genes = dict(tissues.read_links("teaseq"))
    swaps = dict(zip(B_MARKERS, cycle(MYELOID_MARKERS))) | dict(zip(MYELOID_MARKERS, cycle(B_MARKERS)))
    return protein, rna, [(marker, genes[swaps.get(marker, marker)]) for marker in genes]


def test_links_that_swap_b_cells_and_monocytes_are_refused(swapped_case):
    with pytest.raises(InputError, match="CD14 is linked to CD19 instead of CD14"):
        match_tissues(*swapped_case)


def test_accepted_swapped_links_do_not_match_b_cells_with_monocytes(swapped_case, monkeypatch):
    """Links of markers outside the built-in table are accepted without an option."""
    monkeypatch.setattr("tests.method.tissues.resolve_links", partial(resolve_links, accept_conflicts=True))
    failure = match_tissues(*swapped_case).reports[-1].failure
    assert "the links match most B and myeloid meta-cells to other lineages" in failure
