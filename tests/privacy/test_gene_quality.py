"""The partner reads the flag and the predictability that come with each released gene."""

import json

import anndata
import numpy as np
import pandas as pd
import pyarrow.parquet
import pytest
from typer.testing import CliRunner

import fedmatch
from fedmatch.arrays import decode_arrays
from fedmatch.cli.main import app
from fedmatch.errors import PolicyError
from tests.privacy.cohorts import COMMON_GENES, MARKER_GENES, create_rna_cells, get_donors, get_expression, set_counts
from tests.privacy.consortium import PARTNER, SENDER, run_command
from tests.privacy.figures import check_figures, correlate

DATASET = "qualities"
WITHHELD_GENES = ["ABSENT", "ONECELL", "ONEDONOR"]
SHARED_GENES = ["SHARED", "SHAREDANDONECELL", "SHAREDANDCLONE", "SHAREDANDONEDONOR", "SHAREDANDTWODONORS"]
"""One type of all donors expresses them, and so do the cells in their names."""
EXPECTED_STATUSES = {
    **dict.fromkeys(WITHHELD_GENES, "withheld"),
    **dict(zip(SHARED_GENES, ["usable", "usable", "usable", "suppressed", "suppressed"], strict=True)),
    MARKER_GENES[0]: "usable",
    "NOISE": "poorly_predicted",
}
GENES = list(EXPECTED_STATUSES)


@pytest.fixture(scope="module")
def run(consortium):
    cells, random = (
        create_rna_cells(40, extra_genes=[*WITHHELD_GENES, *SHARED_GENES, "NOISE"]),
        np.random.default_rng(40),
    )
    donors, is_type = get_donors(cells), (cells.obs["label"] == "lineage-0").to_numpy()
    counts, one_cell = random.poisson(0.3, np.count_nonzero(is_type)), np.flatnonzero(~is_type)[:1]
    for gene in SHARED_GENES:
        set_counts(cells, is_type, gene, counts)
    for prefix in ("", "SHAREDAND"):
        set_counts(cells, one_cell, f"{prefix}ONECELL", 30)
        set_counts(cells, donors == 0, f"{prefix}ONEDONOR", 2)
    set_counts(cells, donors < 2, "SHAREDANDTWODONORS", 2)
    for gene in ("SHAREDANDCLONE", *COMMON_GENES[:15]):  # These cells stay local.
        set_counts(cells, np.flatnonzero(~is_type & (donors == 7))[:150], gene, 40)
    set_counts(cells, slice(None), "NOISE", random.poisson(1, len(cells)))
    consortium.prepare_dataset(DATASET, cells)
    return consortium.complete_run(DATASET)


@pytest.fixture(scope="module")
def arrays(consortium, run):
    return receive_arrays(consortium, run, GENES)


def receive_arrays(consortium, run, genes):
    consortium.client.impute_genes(run.run_id, genes)
    return decode_arrays(consortium._read_newest_release(run)["arrays"])


def test_absent_and_withheld_genes_have_the_same_bytes(arrays):
    assert set(arrays) == {"values", "is_suppressed", "predictabilities"}
    assert np.isnan(arrays["values"][:, 0]).all()
    for array in arrays.values():
        assert len({array[..., GENES.index(gene)].tobytes() for gene in WITHHELD_GENES}) == 1


@pytest.mark.parametrize("other_genes", [[], ["SHARED"]])
def test_gene_that_the_source_lacks_fails_no_request_and_has_the_same_bytes(consortium, run, arrays, other_genes):
    other_run = consortium.complete_run(DATASET)
    for name, array in receive_arrays(consortium, other_run, ["ABSENT2", *other_genes]).items():
        assert array.tobytes() == arrays[name][..., list(map(GENES.index, ["ABSENT", *other_genes]))].tobytes()


def test_flag_shows_neither_one_cell_nor_a_clone_nor_whether_one_donor_has_the_lost_signal(arrays):
    shared, one_cell, clone, one_donor, two_donors = arrays["is_suppressed"][
        [GENES.index(gene) for gene in SHARED_GENES]
    ]
    assert (shared, one_donor) == (0, 1)
    check_figures(
        one_cell_detected=(one_cell != shared, 0),
        clone_detected=(clone != shared, 0),
        donor_count_detected=(one_donor != two_donors, 0),
    )


def test_other_runs_and_requests_give_no_second_value(consortium, arrays):
    other_arrays = receive_arrays(consortium, consortium.complete_run(DATASET, seed=1), GENES[:0:-1])
    for name in ("is_suppressed", "predictabilities"):
        np.testing.assert_array_equal(other_arrays[name], arrays[name][:0:-1])


def test_profiles_are_refused_by_default_and_only_the_partner_reads_them(consortium, run, arrays):
    with pytest.raises(PolicyError, match="released_gene_profiles"):
        consortium.client.impute_genes(run.run_id)
    offset = len(consortium.read_server_traffic())
    with consortium.restrict_policy(released_gene_profiles=GENES):
        consortium.client.impute_genes(run.run_id)
    content, traffic = consortium._read_newest_release(run), consortium.read_server_traffic()[offset:]
    assert set(content["feature_names"]) == set(GENES) - set(WITHHELD_GENES)
    profiles, columns = decode_arrays(content["arrays"]), list(map(GENES.index, content["feature_names"]))
    for name in ("is_suppressed", "predictabilities"):
        np.testing.assert_array_equal(profiles[name], arrays[name][columns])
    assert b"ciphertext" in traffic and b"SHARED" not in traffic and profiles["directions"].tobytes() not in traffic


def test_audit_log_and_dry_run_list_the_measures(consortium, run, arrays):
    site = ("--directory", consortium.directory / SENDER)
    audit = run_command("site", "audit", *site, "--json")
    options = (DATASET, "--researcher", "analyst", "--partner", PARTNER, "--impute-genes", ",".join(GENES))
    dry_run = run_command("site", "dry-run", *site, *options)
    entry = next(line for line in audit.splitlines() if run.run_id in line and GENES[0] in line)
    for text in (entry, dry_run):
        assert all(name in text for name in ("is_suppressed", "predictabilities", f"uint8[{len(GENES)}]"))


@pytest.mark.parametrize("suffix", ["h5ad", "parquet", "csv", "html"])
def test_every_output_names_the_genes_that_are_not_usable(consortium, run, arrays, tmp_path, suffix):
    path, directory = tmp_path / f"result.{suffix}", consortium.directory / PARTNER
    command = ("run", "report", "--site-directory") if suffix == "html" else ("site", "export", "--directory")
    result = CliRunner().invoke(app, [*command, str(directory), run.run_id, "--output", str(path)])
    assert result.exit_code == 0, result.output
    warning = result.stderr.replace(",", " ").replace(".", " ").split()
    assert [gene for gene in GENES if gene not in warning] == [*SHARED_GENES[:3], MARKER_GENES[0]]
    if suffix == "html":
        rows = (f">{gene}</th><td>{status.replace('_', ' ')}<" for gene, status in EXPECTED_STATUSES.items())
        assert all(row in path.read_text() for row in rows)
    elif suffix == "csv":
        assert pd.read_csv(path).filter(like="imputed_").isna().all().tolist() == [g in WITHHELD_GENES for g in GENES]
    elif suffix == "parquet":
        genes = json.loads(pyarrow.parquet.read_schema(path).metadata[b"match_imputed_genes"])
        assert {gene: row["status"] for gene, row in genes.items()} == EXPECTED_STATUSES
    else:
        data = anndata.read_h5ad(consortium.directory / "panel.h5ad")
        with pytest.warns(UserWarning, match="do not rely on 6 of the 10 imputed genes"):
            fedmatch.annotate(data, path)
        data.write_h5ad(tmp_path / "annotated.h5ad")
        genes = anndata.read_h5ad(tmp_path / "annotated.h5ad").uns["match"]["imputed_genes"]
        assert genes["status"].to_dict() == EXPECTED_STATUSES
        assert genes["predictability"][MARKER_GENES[0]] >= 0.7
        assert data.obsm["match_imputed"].isna().all().equals(genes["status"] == "withheld")


def test_withdrawn_donor_is_not_recovered_from_the_predictabilities(consortium):
    """The limit is that of the means. The donor's deviation raises a gene's variance whatever its sign."""
    cells, genes, steps = create_rna_cells(41), MARKER_GENES + COMMON_GENES[:60], []
    consortium.prepare_dataset("predictabilities", cells)
    donor, expression = cells.obs["donor"].iloc[0], get_expression(cells, genes)
    for is_withdrawn in (False, True):
        if is_withdrawn:
            consortium.withdraw_donor("predictabilities", donor)
        run = consortium.complete_run("predictabilities")
        steps.append(receive_arrays(consortium, run, genes)["predictabilities"].astype(int))
    is_donor = (cells.obs["donor"] == donor).to_numpy()
    deviations = expression[is_donor].mean(axis=0) - expression[~is_donor].mean(axis=0)
    differences = steps[0] - steps[1]
    assert np.ptp(differences)
    check_figures(
        profile_correlation=(abs(correlate(differences, deviations)), 0.6),
        magnitude_correlation=(abs(correlate(differences, np.abs(deviations))), 0.6),
    )
