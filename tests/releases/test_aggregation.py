"""The floors of releases, checked against the single cells."""

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.releases.aggregation import Aggregator, ReleaseError
from fedmatch.releases.pooling import add_contributors, build_pools, create_contributors

CELL_COUNT = 1500
GENES = ["dense", "sparse", "nine_cells", "one_donor"]


@pytest.mark.parametrize("seed", range(20))
def test_every_pool_meets_both_floors_and_stays_within_its_group(seed):
    generator = np.random.default_rng(seed)
    neighbors, groups = generator.integers(0, 200, (200, 3)), generator.integers(0, 1 + seed % 3, 200)
    metacells, donors = generator.integers(0, [[200], [6]], (2, generator.integers(100, 3000)), np.int32)
    contributors = create_contributors(200, min_donor_count=3)
    add_contributors(contributors, metacells, donors)
    pools = build_pools(neighbors, contributors, 10, groups)
    assert pools.max() >= 0
    for pool in np.unique(pools[pools >= 0]):
        pool_donors = donors[pools[metacells] == pool]
        assert len(pool_donors) >= 10
        assert len(set(pool_donors)) >= 3
        assert len(set(groups[pools == pool])) == 1


@pytest.fixture(scope="module")
def cells():
    """Log-scale values, which are not normalised again, of three types and six donors."""
    generator = np.random.default_rng(0)
    types, donors = generator.integers(0, 3, CELL_COUNT), generator.integers(0, 6, CELL_COUNT)
    background = generator.random((3, 30))[types] * 4 + generator.random((CELL_COUNT, 30))
    is_expressed = [types >= 0, generator.random(CELL_COUNT) < 0.05, np.arange(CELL_COUNT) < 9, donors == 0]
    values = np.column_stack([background, np.transpose(is_expressed) * (1 + generator.random((CELL_COUNT, 4)))])
    values[-5:] = 0
    labels = np.array(["B", "NK", "T"], object)[types]
    labels[:9] = "rare"
    data = anndata.AnnData(values.astype(np.float32))
    data.var_names = [*(f"background{index}" for index in range(30)), *GENES]
    data.obs["donor"], data.obs["type"], data.obs["sample"] = donors.astype(str), labels, donors.astype(str)
    return data


@pytest.fixture(scope="module")
def dataset(cells, tmp_path_factory):
    directory = tmp_path_factory.mktemp("aggregation")
    cells.write_h5ad(directory / "rna.h5ad")
    options = PrepareOptions("rna", min_metacell_donors=2, donor_column="donor", value_scale="log")
    return prepare_dataset(directory / "rna.h5ad", directory / "dataset", options, thread_count=1)


@pytest.fixture(scope="module")
def aggregator(dataset):
    with open_source(dataset.source_path, "rna") as source:
        yield Aggregator(dataset, source)


def get_metacells(dataset):
    """Return the input rows of the non-empty cells, and the meta-cell of each."""
    count = dataset.cell_count - dataset.empty_cell_count
    metacells = np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))
    return dataset.cell_order[:count], metacells[:count]


@pytest.mark.parametrize("gene", ["dense", "sparse"])
def test_each_value_is_the_mean_of_enough_expressing_cells_and_donors(cells, dataset, aggregator, gene):
    rows, metacells = get_metacells(dataset)
    table = cells.obs.assign(value=cells.X[:, cells.var_names.get_loc(gene)]).iloc[rows]
    groups = table.groupby(aggregator.pool_genes([gene])[metacells, 0])
    assert len(groups) > 2
    for mean, group in groups:
        assert mean == pytest.approx(group["value"].mean(), rel=1e-5)
        assert (group["value"] > 0).sum() >= 10
        assert group["donor"][group["value"] > 0].nunique() >= 2


def test_genes_of_too_few_cells_or_donors_are_suppressed(dataset, aggregator):
    content = aggregator.compute_release("genes", GENES, np.arange(dataset.metacell_count))
    assert np.isnan(decode_arrays(content.arrays)["values"]).all(axis=0).tolist() == [False, False, True, True]


def test_values_do_not_depend_on_the_run_or_the_other_genes(dataset, aggregator):
    pair_metacells = np.arange(dataset.metacell_count)[::-2]
    whole = aggregator.compute_release("genes", GENES, np.arange(dataset.metacell_count))
    part = aggregator.compute_release("genes", ["SPARSE"], pair_metacells)
    expected = decode_arrays(whole.arrays)["values"][pair_metacells, 1]
    np.testing.assert_array_equal(decode_arrays(part.arrays)["values"][:, 0], expected)


def test_rare_label_does_not_leave(cells, dataset, aggregator):
    content = aggregator.compute_release("labels", ["type"], np.arange(dataset.metacell_count))
    assert content.label_names == ("B", "NK", "T")
    rows, metacells = get_metacells(dataset)
    labels = pd.Categorical.from_codes(decode_arrays(content.arrays)["labels"][metacells], content.label_names)
    assert (labels.astype(str) == cells.obs["type"].iloc[rows].astype(str)).mean() > 0.95


def test_label_of_a_single_donor_does_not_leave(dataset, aggregator):
    with pytest.raises(ReleaseError, match="enough neighbouring cells and donors"):
        aggregator.compute_release("labels", ["sample"], np.arange(dataset.metacell_count))


@pytest.mark.parametrize("kind", ["labels", "genes"])
def test_unknown_name_is_reported_without_a_path(dataset, aggregator, kind):
    with pytest.raises(ReleaseError, match="'absent'") as error:
        aggregator.compute_release(kind, ["absent"], np.arange(3))
    assert dataset.source_path.name not in str(error.value)
