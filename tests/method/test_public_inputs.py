"""Runs on public data whose values were rescaled or permuted."""

import anndata
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import Parameters, Spec
from fedmatch.synthetic.scoring import compute_accuracy
from tests.method.harness import run_in_process
from tests.method.test_accuracy import get_matching

TRANSFORMATIONS = {
    "standardised": lambda values: (values - values.mean(axis=0)) / values.std(axis=0),
    "maximum of 15": lambda values: 15 * values / values.max(),
    "divided by the 99th percentile": lambda values: values / np.percentile(values, 99, axis=0),
    "arcsinh": lambda values: np.arcsinh(values / 5),
    "dsb": lambda values: (np.log1p(values) - np.percentile(np.log1p(values), 30, axis=0)) / 0.3,
}


def prepare_file(path, output_directory, side, value_scale=None):
    return prepare_dataset(path, output_directory / side, PrepareOptions(side, value_scale=value_scale), thread_count=1)


def prepare_cells(cells, output_directory, side, value_scale=None):
    cells.write_h5ad(output_directory / f"{side}.h5ad")
    return prepare_file(output_directory / f"{side}.h5ad", output_directory, side, value_scale)


def run_with_built_in_links(protein, rna):
    links = resolve_links(protein.linkable_features, rna.linkable_features, None).links
    return run_in_process(protein, rna, Spec("", "", links, Parameters()))


@pytest.fixture(scope="module")
def mimitou_rna(shared_data, tmp_path_factory):
    return prepare_file(shared_data / "mimitou/rna.h5ad", tmp_path_factory.mktemp("mimitou"), "rna")


@pytest.mark.parametrize("name", TRANSFORMATIONS)
def test_rescaled_markers_keep_their_accuracy(shared_data, mimitou_rna, tmp_path, name):
    cells = anndata.read_h5ad(shared_data / "mimitou/protein.h5ad")
    values = csr_matrix(cells.X).toarray() + np.random.default_rng(0).random(cells.shape)
    cells.X = TRANSFORMATIONS[name](values).astype(np.float32)
    value_scale = "log" if name in ("arcsinh", "dsb") else "intensities"
    with pytest.raises(InputError, match=f"pass --value-scale {value_scale}"):
        prepare_cells(cells, tmp_path, "protein")
    datasets, names = (prepare_cells(cells, tmp_path, "protein", value_scale), mimitou_rna), []
    for dataset in datasets:
        table = pd.read_csv(shared_data / f"mimitou/{dataset.side}_labels.csv", index_col="cell")
        names.append(table["label"][dataset.read_cell_names().to_pylist()].to_numpy()[dataset.cell_order])
    labels = np.split(pd.factorize(np.concatenate(names))[0], [len(names[0])])
    assert compute_accuracy(*get_matching(run_with_built_in_links(*datasets), datasets, labels)).accuracy >= 0.66


def test_independently_permuted_genes_fail(shared_data, tmp_path):
    cells = anndata.read_h5ad(shared_data / "teaseq/rna.h5ad")
    cells.X = csr_matrix(np.random.default_rng(7).permuted(cells.X.toarray(), axis=0))
    protein = prepare_file(shared_data / "teaseq/protein.h5ad", tmp_path, "protein")
    run = run_with_built_in_links(protein, prepare_cells(cells, tmp_path, "rna"))
    assert "no better than shuffled links" in run.reports[-1].failure
