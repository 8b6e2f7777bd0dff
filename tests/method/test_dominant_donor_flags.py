"""The flags of genes of which one donor has over two thirds of the whole signal."""

import numpy as np
import pytest

from fedmatch.datasets.preparation.released_means import map_pooled_features
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.formats import open_source
from tests.method.tissues import BLOOD

DOMINATION_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dominated total sets every flag")


@pytest.mark.parametrize("is_expressed", [False, pytest.param(True, marks=DOMINATION_FAILURE)])
def test_flags_do_not_name_one_donor_among_the_genes_of_a_small_lineage(tissues, tmp_path, is_expressed):
    """With `is_expressed`, the T cells of one of four donors express every second of 20 NK cell genes."""
    features, is_private, path = [], np.arange(20) % 2 == 0, tmp_path / "rna.h5ad"

    def add_private_genes(cells):
        generator, counts = np.random.default_rng(0), cells.X.toarray()
        cells.obs["donor"] = [f"P{index}" for index in generator.integers(4, size=len(cells))]
        is_t, is_nk = (cells.obs["label"].str.startswith(prefix).to_numpy() for prefix in ("T.", "NK"))
        levels = counts[is_nk].mean(axis=0)
        is_specific = counts[~is_nk].mean(axis=0) < 0.12 * levels
        features.extend(np.sort(np.argsort(-levels * is_specific)[: len(is_private)]))
        is_changed = is_t & (cells.obs["donor"] == "P0").to_numpy()
        for feature in np.array(features)[is_private & is_expressed]:
            counts[is_changed, feature] = generator.choice(counts[is_nk, feature], is_changed.sum())
        cells.X = counts
        cells.write_h5ad(path)
        return cells

    dataset = tissues.prepare_tissue("teaseq", "rna", BLOOD, add_private_genes, site_secret=bytes(32)).dataset
    with open_source(path, "rna") as source:
        shares = list(
            map_pooled_features(lambda item: item.is_omitted.mean(), dataset, source, np.array(features), Workers())
        )
    assert np.corrcoef(shares, is_private)[0, 1] < 0.6
