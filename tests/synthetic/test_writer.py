import hashlib
import os
import subprocess
import sys

import anndata
import numpy as np
import pandas as pd
import pytest
import typer
from typer.testing import CliRunner

from fedmatch.cli.simulate import simulate
from fedmatch.errors import InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic import writer
from fedmatch.synthetic.sites import SyntheticSite, describe_pair
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels
from fedmatch.synthetic.writer import simulate_pair

CELL_COUNT = 5000
FILE_NAMES = ["links.csv", "protein.h5ad", "protein_labels.csv", "rna.h5ad", "rna_labels.csv"]


@pytest.fixture(scope="module")
def pair_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pair")
    simulate_pair(directory, CELL_COUNT, 1, "balanced", thread_count=1)
    return directory


def read_tables(directory):
    return [anndata.read_h5ad(directory / f"{side}.h5ad") for side in SIDES]


def hash_content(directory):
    protein, rna = read_tables(directory)
    arrays = protein.X, protein.obsm["spatial"], rna.X.data, rna.X.indices, rna.X.indptr
    annotations = (protein.obs.to_csv() + rna.obs.to_csv()).encode()
    return hashlib.sha256(b"".join(array.tobytes() for array in arrays) + annotations).hexdigest()[:16]


def normalize_counts(table):
    counts = table.to_df().astype(np.float32)
    sizes = counts.sum(axis=1)
    return np.log1p(counts.div(sizes / sizes.median(), axis=0))


def test_content_is_frozen(pair_directory):
    """Synthetic sites regenerate their source after a disk loss, and the baseline figures refer to this content."""
    assert hash_content(pair_directory) == "bd4d7b4901204345"


@pytest.mark.parametrize(("scenario", "expected"), [("balanced", "dad957495a89dfca"), ("tumour", "72e26838766ae681")])
def test_generator_version_1_has_the_content_of_release_0_2_0(tmp_path, scenario, expected):
    site = SyntheticSite("rna", 500, 1, 1, scenario, generator_version=1)
    writer.write_site(site, tmp_path / "rna.h5ad", thread_count=1)
    rna = anndata.read_h5ad(tmp_path / "rna.h5ad")
    assert hashlib.sha256(rna.X.toarray().tobytes() + ",".join(rna.var_names).encode()).hexdigest()[:16] == expected


def test_files_are_identical_with_other_threads_and_cpu_features(pair_directory, tmp_path):
    script = (
        "import pathlib, sys; from fedmatch.synthetic.writer import simulate_pair;"
        f"simulate_pair(pathlib.Path(sys.argv[1]), {CELL_COUNT}, 1, 'balanced', thread_count=3)"
    )
    numpy_features = " ".join(np.show_config("dicts")["SIMD Extensions"].get("found", []))
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NPY_DISABLE_CPU_FEATURES": numpy_features}
    subprocess.run([sys.executable, "-c", script, tmp_path], env=environment, check=True)
    for name in FILE_NAMES:
        assert (tmp_path / name).read_bytes() == (pair_directory / name).read_bytes(), name


def test_content_is_independent_of_the_block_size(pair_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "_BLOCK_SIZE", 777)
    simulate_pair(tmp_path, CELL_COUNT, 1, "balanced", thread_count=2)
    assert hash_content(tmp_path) == hash_content(pair_directory)


def test_label_files_and_columns_agree_with_the_truth(pair_directory):
    for site, table in zip(describe_pair(CELL_COUNT, 1, "balanced"), read_tables(pair_directory), strict=True):
        labels = pd.read_csv(pair_directory / f"{site.side}_labels.csv")
        assert labels["cell"].tolist() == table.obs_names.tolist()
        expected_labels = [TYPE_NAMES[index] for index in generate_labels(site)]
        assert labels["label"].tolist() == table.obs["label"].tolist() == expected_labels
        assert table.obs["donor"].nunique() == 8


def test_counts_are_sparse_and_links_are_weak(pair_directory):
    protein, rna = read_tables(pair_directory)
    assert (protein.shape, rna.shape) == ((CELL_COUNT, 46), (CELL_COUNT, 5043))
    assert rna.X.has_canonical_format
    assert 0.05 < rna.X.nnz / np.prod(rna.shape) < 0.1
    markers, genes = normalize_counts(protein), normalize_counts(rna)
    links = pd.read_csv(pair_directory / "links.csv")
    correlations = pd.Series([markers[marker].corr(genes[gene]) for marker, gene in links.to_numpy()])
    assert len(correlations) == 30
    assert correlations.between(0.05, 0.5).sum() > 15
    assert (correlations < 0.05).sum() >= 3


def test_existing_files_are_not_replaced(tmp_path):
    (tmp_path / "rna.h5ad").write_text("measured data")
    with pytest.raises(InputError, match=r"already contains rna\.h5ad"):
        simulate_pair(tmp_path, 100, 1, "balanced", thread_count=1)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["measured data"]


def test_an_output_path_that_is_a_file_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(InputError, match="Not a directory"):
        simulate_pair(tmp_path / "file", 100, 1, "balanced", thread_count=1)


def test_an_interruption_leaves_no_output(tmp_path):
    def interrupt_second_side(stage, fraction):
        if "rna" in stage:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        simulate_pair(tmp_path / "a" / "b", 100, 1, "weak", thread_count=1, report_progress=interrupt_second_side)
    assert list(tmp_path.iterdir()) == []


def test_command_writes_the_files_and_shows_progress_on_stderr(tmp_path):
    application = typer.Typer()
    application.command()(simulate)
    result = CliRunner().invoke(application, ["--cells", "300", "--scenario", "unequal", "--output", f"{tmp_path}/out"])
    assert result.exit_code == 0
    assert "100%" in result.stderr
    assert "100%" not in result.stdout
    assert sorted(path.name for path in (tmp_path / "out").iterdir()) == FILE_NAMES
    assert [table.n_obs for table in read_tables(tmp_path / "out")] == [300, 30]
