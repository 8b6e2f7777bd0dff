"""A dataset of an earlier release regains its digest when it is prepared again after the loss of both copies."""

import hashlib

import anndata
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset


@pytest.mark.parametrize(
    ("name", "options", "digest"),
    [
        (
            "codex_pancreas",
            PrepareOptions("protein", value_scale="intensities"),
            "98c42562c3e15aa539c85bf4b2cb0cd99cc2f535c44c911e3fd59602ae494cbd",
        ),
        (
            "teaseq_shifted",
            PrepareOptions("rna", lineages=("NK", "B", "myeloid")),
            "5c7411011a3c1e2b61e5c1a24c5a2db89d9b5e371d6a7489fd8fc2573bc74d17",
        ),
        (
            "cytof_marrow",
            PrepareOptions("rna", lineages=("T", "B", "myeloid", "progenitor")),
            "40d5659fd3e8ee3371be03d537dda1aec60053bdc7398410a8721f15df931ed2",
        ),
        (
            "mibi_breast",
            PrepareOptions("protein", min_metacell_donors=3, donor_column="donor", value_scale="intensities"),
            "0507b6effac21d90e0d1c0d2735928651faaa89b084020cfa5cbd09bbb73afc1",
        ),
    ],
)
def test_the_expected_digest_selects_the_earlier_lineage_calls(shared_data, tmp_path, name, options, digest):
    path = shared_data / name / f"{options.side}.h5ad"
    assert prepare_dataset(path, tmp_path / "new", options, thread_count=1).digest != digest
    assert (
        prepare_dataset(path, tmp_path / "restored", options, thread_count=1, expected_digest=digest).digest == digest
    )


def test_the_expected_digest_selects_the_earlier_unit_of_small_genes(shared_data, tmp_path):
    digest = "0f824b0b0725f3fd08b8862cff2bd8ba51fbaf00ee9c89de73c884c814dbe482"
    cells, path = anndata.read_h5ad(shared_data / "teaseq_shifted" / "rna.h5ad"), tmp_path / "rna.h5ad"
    cells.X = cells.X / 1024
    cells.write_h5ad(path)
    options = PrepareOptions("rna", value_scale="intensities")
    assert prepare_dataset(path, tmp_path / "new", options, thread_count=1).digest != digest
    assert prepare_dataset(path, tmp_path / "old", options, thread_count=1, expected_digest=digest).digest == digest


def test_the_expected_digest_selects_the_pools_of_release_0_5(shared_data, tmp_path):
    digest, path = (
        "28e9040ee532ba6a0f1ffe6941f9418304ab8fcd0e676755bcec4a3a412a8c84",
        shared_data / "mibi_dcis/rna.h5ad",
    )
    lineages = ("T", "B", "myeloid", "epithelial", "endothelial", "stromal", "NK")
    options = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor", lineages=lineages, mixes_lineages=True)
    arguments = {"thread_count": 1, "site_secret": hashlib.sha256(bytes(1)).digest(), "expected_digest": digest}
    dataset = prepare_dataset(path, tmp_path / "restored", options, **arguments)
    assert (dataset.digest, dataset.has_outdated_pools) == (digest, True)
