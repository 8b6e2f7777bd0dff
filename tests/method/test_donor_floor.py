"""A real tumour pair under the donor floor, whatever noise the site's secret draws."""

import numpy as np
import pytest

from tests.method.harness import compute_result
from tests.method.tissues import TUMOUR, match_tissues

DIM_KERATIN_SECRET = np.random.default_rng([3, 0]).bytes(32)
"""Its noise halves the pan-keratin of the tumour, whose signature then rests on keratin 6."""


@pytest.fixture(scope="module")
def protein(tissues):
    return tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, site_secret=DIM_KERATIN_SECRET)


def test_a_gene_that_the_floor_withholds_is_no_evidence_against_the_partners_tumour(tissues, protein):
    rna = tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, lambda cells: cells[::2], site_secret=b"1")
    row = rna.dataset.linkable_features.index("KRT6B")
    assert not rna.dataset.linkable_values[row, : rna.dataset.shared_metacell_count].any()
    run = match_tissues(protein, rna)
    assert run.reports[-1].failure is None
    assert (compute_result(run, "protein")["pair"][protein.labels == "Tumour"] >= 0).mean() > 0.9


def test_the_lineages_of_single_cells_do_not_depend_on_the_noise(tissues, protein):
    other = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, site_secret=b"1").dataset
    assert not np.array_equal(other.linkable_values, protein.dataset.linkable_values)
    np.testing.assert_array_equal(other.cell_lineage_masks, protein.dataset.cell_lineage_masks)
