import os
import subprocess
import sys

import numpy as np
import pytest
from scipy.sparse import csc_matrix, csr_matrix

from tests.datasets.preparation.fixtures import (
    generate_counts,
    get_feature_names,
    prepare_file,
    prepare_matrix,
    write_matrix,
)

PRINT_DIGESTS = """
import sys
from pathlib import Path
from tests.datasets.preparation.fixtures import prepare_file
for side, path in zip(("protein", "rna"), sys.argv[1:]):
    print(prepare_file(Path(path), side, donor_column="donor", min_metacell_donors=2).digest)
"""


def test_digest_is_independent_of_thread_count(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmatch.datasets.preparation.blocks._MAX_BLOCK_ROWS", 300)
    monkeypatch.setattr("fedmatch.datasets.preparation.scan._MAX_MODEL_ENTRIES", 600_000)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._MAX_SHARD_CELLS", 1500)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._MAX_SMOOTHED_CELLS", 4000)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._LANDMARK_COUNT", 128)
    monkeypatch.setattr("fedmatch.datasets.preparation.partition._METACELLS_PER_REFINEMENT", 300)
    path = write_matrix(tmp_path, generate_counts(8000, 100)[0])
    assert len({prepare_file(path, thread_count=count).digest for count in (1, 2, 8)}) == 1


@pytest.mark.parametrize(("side", "feature_count"), [("protein", 30), ("rna", 300)])
def test_metacells_are_independent_of_row_order_and_cell_names(tmp_path, monkeypatch, side, feature_count):
    monkeypatch.setattr("fedmatch.datasets.preparation.blocks._MAX_BLOCK_ROWS", 300)
    monkeypatch.setattr("fedmatch.datasets.preparation.scan._MAX_MODEL_ENTRIES", 30_000)
    generator = np.random.default_rng(1)  # Seed 0 would repeat the cell types as donors.
    counts, donors = generate_counts(2000, feature_count)[0], generator.integers(5, size=2000).astype(str)
    counts[:100], counts[100:110] = counts[-100:], 0
    expected, actual = (
        prepare_file(
            write_matrix(tmp_path, counts[rows], donor=donors[rows]), side, donor_column="donor", min_metacell_donors=3
        )
        for rows in (np.arange(2000), generator.permutation(2000))
    )
    assert actual.secret == expected.secret
    assert {name for name in expected.checksums if actual.checksums[name] != expected.checksums[name]} == {"cell_order"}


def test_digest_is_independent_of_storage(tmp_path):
    counts, _ = generate_counts(400, 200)
    with_explicit_zeros = csr_matrix(counts + 1)
    with_explicit_zeros.data -= 1
    descending = csr_matrix(counts[:, ::-1])
    unsorted = csr_matrix((descending.data, 199 - descending.indices, descending.indptr), counts.shape)
    negative_zeros = np.where(counts == 0, np.float32(-0.0), counts)
    matrices = [counts, counts.astype(np.int64), negative_zeros, csc_matrix(counts), with_explicit_zeros, unsorted]
    paths = [write_matrix(tmp_path, matrix) for matrix in matrices]
    rows = [",".join([f"cell-{index}", *map(str, row)]) for index, row in enumerate(counts.astype(int))]
    paths.append(tmp_path / "table.csv")
    paths[-1].write_text("\n".join([",".join(["cell_id", *get_feature_names(200)]), *rows]))
    assert len({prepare_file(path).digest for path in paths}) == 1


def test_digest_is_independent_of_cpu_features(tmp_path, pytestconfig):
    paths = {
        side: write_matrix(tmp_path, generate_counts(600, feature_count)[0], donor=["a", "b", "c"] * 200)
        for side, feature_count in (("protein", 900), ("rna", 5200))
    }
    environment = os.environ | {
        "NUMBA_CPU_NAME": "generic",
        "NPY_DISABLE_CPU_FEATURES": " ".join(np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])),
        "OPENBLAS_CORETYPE": "Nehalem",
    }
    command = [sys.executable, "-c", PRINT_DIGESTS, *paths.values()]
    output = subprocess.check_output(command, env=environment, cwd=pytestconfig.rootpath, text=True)
    options = {"donor_column": "donor", "min_metacell_donors": 2}
    assert output.split() == [prepare_file(path, side, **options).digest for side, path in paths.items()]


def test_digest_depends_on_content_and_options(tmp_path):
    counts, _ = generate_counts(400)
    changed = counts.copy()
    changed[0, 0] += 1
    original, regrouped = prepare_matrix(tmp_path, counts), prepare_matrix(tmp_path, counts, metacell_count=30)
    edited = prepare_matrix(tmp_path, changed)
    assert original.secret == regrouped.secret != edited.secret
    assert len({original.digest, regrouped.digest, edited.digest}) == 3
