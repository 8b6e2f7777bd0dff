"""A real tumour pair under the donor floor, with secrets whose noise misleads the support."""

from contextlib import nullcontext

import numpy as np
import pytest

from fedmatch.lineages.unmatched import read_unmatched_shares
from tests.method.tissues import TUMOUR, match_tissues
from tests.site.earlier_rules import use_rules_of_0_5


def draw_secret(*seed):
    return np.random.default_rng(seed).bytes(32)


@pytest.fixture(scope="module")
def proteins(tissues):
    """The noise of the first halves the pan-keratin of the tumour, whose signature then rests on keratin 6."""
    lineages = tuple(name for name in TUMOUR if name != "NK")
    return [
        tissues.prepare_tissue("mibi_breast", "protein", lineages, site_secret=draw_secret(seed, 0)) for seed in (3, 5)
    ]


@pytest.fixture(scope="module", params=[use_rules_of_0_5, nullcontext])
def rna(tissues, request):
    def select_third(cells):
        return cells[np.random.default_rng(0).integers(0, 3, len(cells)) == 1]

    with request.param():
        return tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, select_third, site_secret=draw_secret(5, 1))


def test_a_gene_that_the_floor_withholds_is_no_evidence_against_the_partners_tumour(proteins, rna):
    """The pools of release 0.5.0 withhold the gene. The present ones keep a part of it."""
    row = rna.dataset.linkable_features.index("KRT6B")
    assert rna.dataset.linkable_values[row, : rna.dataset.shared_metacell_count].any() != rna.dataset.has_outdated_pools
    reports = match_tissues(proteins[0], rna).reports
    assert reports[-1].failure is None
    assert read_unmatched_shares(reports)["protein"].unsupported < 0.02


def test_mixing_does_not_make_a_population_look_like_a_missing_subtype(proteins, rna):
    assert read_unmatched_shares(match_tissues(proteins[1], rna).reports)["protein"].unsupported == 0


def test_the_lineages_of_single_cells_do_not_depend_on_the_noise(proteins):
    first, second = (protein.dataset for protein in proteins)
    assert not np.array_equal(first.linkable_values, second.linkable_values)
    np.testing.assert_array_equal(first.cell_lineage_masks, second.cell_lineage_masks)
