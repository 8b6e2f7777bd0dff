"""Releases, their policy and the steward's commands, on real processes."""

import json
import shutil

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol import api
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import SIDES
from fedmatch.releases.interfaces import describe_refusal
from fedmatch.site.export import export_result, load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.truth import get_links
from fedmatch.synthetic.writer import simulate_pair
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.release_cluster import change_policy, complete_run, get_directory, serve_files

CELL_COUNT = 6000
FORMULA = "=1+1"
GENES = [gene for _, gene in get_links()[:2]]


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("releases") / "data"
    simulate_pair(directory, CELL_COUNT, 1, "balanced", thread_count=1)
    rna = anndata.read_h5ad(directory / "rna.h5ad")
    most_frequent = rna.obs["label"].value_counts().index[0]
    rna.obs["gaps"] = np.where(rna.obs["label"] == most_frequent, FORMULA, None)
    rna.obs["barcode"], rna.obs["record"] = rna.obs_names, rna.obs["donor"]
    rna.obs["sex"] = np.array(["female", "male"])[rna.obs["donor"].factorize()[0] % 2]
    rna.write_h5ad(directory / "rna.h5ad")
    return directory


@pytest.fixture(scope="module")
def cluster(data_directory):
    with serve_files(data_directory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return fedmatch.Client(cluster.directory)


@pytest.fixture(scope="module")
def run_id(client):
    """A run whose protein site has received the columns gaps and label, and `GENES`."""
    run_id = complete_run(client)
    client.transfer_labels(run_id, "gaps")
    client.transfer_labels(run_id, "label")
    client.impute_genes(run_id, GENES)
    return run_id


def list_releases(cluster, site):
    entries = read_audit_entries(load_layout(get_directory(cluster, site)))
    return [entry for entry in entries if entry.kind in ("labels", "genes")]


def list_audited_refusals(cluster, run_id):
    entries = read_audit_entries(load_layout(get_directory(cluster, "rna")))
    return [entry.content["reason"] for entry in entries if (entry.kind, entry.run_id) == ("refusal", run_id)]


def test_labels_arrive_in_both_directions(cluster, data_directory, run_id):
    options = ("--cluster", cluster.directory, "--column", "label", "--from", "protein")
    assert run_json_command("run", "transfer-labels", run_id, *options)["receiver"] == "rna"
    for side in SIDES:
        data = anndata.read_h5ad(data_directory / f"{side}.h5ad")
        fedmatch.annotate(data, get_directory(cluster, side), run_id)
        is_correct = data.obs["match_label"].astype(str) == data.obs["label"].astype(str)
        scores = data.obs["match_label_score"]
        assert is_correct.mean() > 0.5
        assert scores[is_correct].mean() > scores[~is_correct].mean()
        assert scores.isna().equals(data.obs["match_label"].isna())


def test_each_transferred_column_keeps_its_own_fields(cluster, run_id):
    newest, chosen = (load_result(get_directory(cluster, "protein"), run_id, column).obs for column in (None, "gaps"))
    for suffix in ("", "_score"):
        assert newest[f"match_label_label{suffix}"].equals(newest[f"match_label{suffix}"])
        assert newest[f"match_label_gaps{suffix}"].equals(chosen[f"match_label{suffix}"])


def test_imputed_genes_follow_their_markers(cluster, data_directory, run_id):
    protein = anndata.read_h5ad(data_directory / "protein.h5ad")
    fedmatch.annotate(protein, get_directory(cluster, "protein"), run_id)
    imputed = protein.obsm["match_imputed"]
    assert imputed.columns.tolist() == GENES
    assert max(imputed[gene].corr(np.log1p(protein.to_df()[marker])) for marker, gene in get_links()[:2]) > 0.3


def test_repeated_release_is_identical_and_audited_again(cluster, client, run_id):
    expected = load_result(get_directory(cluster, "protein"), run_id).obsm["match_imputed"]
    client.impute_genes(run_id, GENES)
    pd.testing.assert_frame_equal(
        load_result(get_directory(cluster, "protein"), run_id).obsm["match_imputed"], expected
    )
    first, second = (entry for entry in list_releases(cluster, "rna") if entry.kind == "genes")
    assert (first.digest, first.names, first.recipient, first.run_id) == (second.digest, (*GENES,), "protein", run_id)
    summary = run_command("site", "audit", "--directory", get_directory(cluster, "rna")).stdout
    assert f"Run {run_id} of researcher" in summary
    assert "genes to protein: 2 message(s)" in summary


def test_server_and_shard_store_no_release(cluster, run_id):
    def is_stored(name):
        return any(FORMULA.encode() in path.read_bytes() for path in get_directory(cluster, name).rglob("releases/*/*"))

    assert is_stored("protein")
    label = max(next(e.names for e in list_releases(cluster, "rna") if e.names[0] == "label"), key=len)
    for name in ("server-1", "shard-1"):
        paths = [path for path in get_directory(cluster, name).rglob("*") if path.is_file()]
        assert paths
        assert not any(label.encode() in path.read_bytes() for path in paths)


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"released_genes": ()}, f"release of gene {GENES[0]}"),
        ({"released_genes": (GENES[0],)}, f"release of gene {GENES[1]}"),
        ({"researchers": ()}, "researcher"),
        ({"partners": ()}, "partner"),
        ({"min_metacell_size": 50}, "at least 50 cells"),
        ({"format_version": 4}, "missing or invalid"),
    ],
)
def test_policy_refuses_before_anything_leaves(cluster, client, run_id, fields, cause):
    expected = list_releases(cluster, "rna")
    with change_policy(cluster, "rna", **fields), pytest.raises(PolicyError, match=cause):
        client.impute_genes(run_id, GENES)
    assert list_releases(cluster, "rna") == expected


def test_release_does_not_depend_on_the_links_being_allowed(cluster, client, run_id):
    with change_policy(cluster, "rna", linkable_features=()):
        assert client.transfer_labels(run_id, "label").state == "delivered"


def test_forbidden_release_has_its_own_exit_code(cluster, run_id):
    options = ("--cluster", cluster.directory, "--column", "label")
    with change_policy(cluster, "rna", released_labels=("gaps",)):
        assert "column label" in run_command("run", "transfer-labels", run_id, *options, expected_code=6).stderr


@pytest.mark.parametrize("column", ["absent", "barcode", "donor", "record", "sex"])
def test_every_refusal_of_a_column_has_the_same_audited_reason(cluster, client, run_id, column):
    expected = list_releases(cluster, "rna")
    with pytest.raises(PolicyError if column == "donor" else InputError, match=describe_refusal(column)):
        client.transfer_labels(run_id, column)
    assert list_audited_refusals(cluster, run_id)[-1] == describe_refusal(column)
    assert list_releases(cluster, "rna") == expected


def test_release_is_bound_to_the_researcher_and_the_version(cluster, client, run_id, tmp_path):
    issue_node(cluster.directory / "authority", tmp_path, "other", "researcher")
    shutil.copy(cluster.directory / "node.toml", tmp_path)
    request = ReleaseRequest(run_id, client.get_status(run_id).version, "rna", "genes", tuple(GENES))
    signed = fedmatch.Client(tmp_path)._sign_statement(request)
    assert "only researcher" in client._servers.query_server(api.RequestRelease(signed), api.ReleaseStatus)[1].reason
    earlier_version = client.get_record(run_id).commits[0].version
    signed = client._sign_statement(ReleaseRequest(run_id, earlier_version, "rna", "labels", ("label",)))
    status = client._servers.query_server(api.RequestRelease(signed), api.ReleaseStatus)[1]
    assert status.state == "failed"
    assert "not the final version" in status.reason


def test_changed_source_is_refused_without_naming_its_path(client, data_directory, run_id, tmp_path):
    path = data_directory / "rna.h5ad"
    changed = anndata.read_h5ad(path)
    changed.X.data[0] += 1
    shutil.copy(path, tmp_path / "original.h5ad")
    changed.write_h5ad(path)
    with pytest.raises(InputError, match="differs from the imported cells") as error:
        client.transfer_labels(run_id, "label")
    shutil.copy(tmp_path / "original.h5ad", path)
    assert str(data_directory) not in str(error.value)


def test_labels_with_gaps_survive_a_round_trip_on_a_reordered_subset(cluster, data_directory, run_id, tmp_path):
    """Strings with missing values could not be saved."""
    export_result(get_directory(cluster, "protein"), run_id, tmp_path / "result.h5ad", "gaps")
    exported = anndata.read_h5ad(tmp_path / "result.h5ad")
    subset = anndata.read_h5ad(data_directory / "protein.h5ad")[::-3].copy()
    fedmatch.annotate(subset, tmp_path / "result.h5ad")
    subset.write_h5ad(tmp_path / "annotated.h5ad")
    actual, expected = anndata.read_h5ad(tmp_path / "annotated.h5ad"), exported[::-3].copy()
    assert actual.obs["match_label"].cat.categories.tolist() == [FORMULA]
    assert 0 < actual.obs["match_label"].isna().mean() < 1
    pd.testing.assert_frame_equal(actual.obs[exported.obs.columns], expected.obs, check_categorical=False)
    pd.testing.assert_frame_equal(actual.obsm["match_imputed"], expected.obsm["match_imputed"])
    np.testing.assert_array_equal(actual.obsm["X_match"], expected.obsm["X_match"])


def test_tables_agree_with_the_h5ad_export_and_hold_no_formula(cluster, run_id, tmp_path):
    directory = get_directory(cluster, "protein")
    expected = load_result(directory, run_id, "gaps")
    for name in ("result.csv", "result.parquet"):
        export_result(directory, run_id, tmp_path / name, "gaps")
    csv, parquet = pd.read_csv(tmp_path / "result.csv"), pd.read_parquet(tmp_path / "result.parquet")
    for table in (csv, parquet):
        assert table["cell"].tolist() == expected.obs_names.tolist()
        assert table["match_pair"].tolist() == expected.obs["match_pair"].tolist()
        np.testing.assert_allclose(table[f"imputed_{GENES[0]}"], expected.obsm["match_imputed"][GENES[0]], rtol=1e-6)
    assert set(csv["match_label"].dropna()) == {f"'{FORMULA}"}
    assert set(parquet["match_label"].dropna()) == {FORMULA}
    np.testing.assert_array_equal(np.stack(parquet["X_match"]), expected.obsm["X_match"])


def test_export_refuses_a_source_and_an_unknown_format(cluster, data_directory, run_id, tmp_path):
    (tmp_path / "link").symlink_to(data_directory)
    with pytest.raises(InputError, match="would overwrite the source"):
        export_result(get_directory(cluster, "rna"), run_id, tmp_path / "link" / "rna.h5ad")
    with pytest.raises(InputError, match="must end in"):
        export_result(get_directory(cluster, "rna"), run_id, tmp_path / "result.xlsx")


def test_dry_run_predicts_the_audit_log_and_sends_nothing(cluster, run_id):
    layout = load_layout(get_directory(cluster, "rna"))
    audited = [entry for entry in read_audit_entries(layout) if entry.is_message]
    options = ("cells", "--directory", layout.directory, "--researcher", "researcher", "--partner", "protein")
    predicted = run_json_command("site", "dry-run", *options, "--transfer-label", "label", "--impute-genes", GENES[0])
    assert [entry for entry in read_audit_entries(layout) if entry.is_message] == audited
    assert {(entry["kind"], entry["recipient"], name) for entry in predicted for name in entry["content"]} == {
        (entry.kind, entry.recipient, name) for entry in audited if entry.kind != "refusal" for name in entry.content
    }
    with change_policy(cluster, "rna", partners=("other",)):
        assert "partner protein" in run_command("site", "dry-run", *options, expected_code=6).stderr


def test_check_reports_each_problem(cluster, tmp_path):
    directory = get_directory(cluster, "rna")
    assert {"certificate", "policy"} < {item["subject"] for item in run_json_command("check", "--directory", directory)}
    with change_policy(cluster, "rna", partners=()):
        assert "empty: partners" in run_command("check", "--directory", directory, expected_code=1).stdout
    server = load_layout(directory).config.servers[0]
    run_command("init", "researcher", "--directory", tmp_path, "--name", "new", "--server", f"wrong={server.url}")
    assert "none is installed" in run_command("check", "--directory", tmp_path, expected_code=1).stdout
    issue_node(cluster.directory / "authority", tmp_path, "new", "researcher")
    assert "identifies server server-1" in run_command("check", "--directory", tmp_path, expected_code=1).stdout


def test_releases_survive_the_loss_of_the_data_directory(cluster, client, run_id):
    directory = get_directory(cluster, "protein")
    expected = load_result(directory, run_id)
    cluster.stop_processes(["protein"])
    with pytest.raises(UnavailableError, match="site protein is not connected"):
        client.impute_genes(run_id, GENES)
    shutil.rmtree(directory / "data")
    cluster.start_processes()
    wait_until((directory / "data" / "results" / run_id).exists)
    wait_until(lambda: run_id in run_command("site", "runs", "--directory", directory).stdout)
    actual = load_result(directory, run_id)
    pd.testing.assert_frame_equal(actual.obs, expected.obs)
    pd.testing.assert_frame_equal(actual.obsm["match_imputed"], expected.obsm["match_imputed"])


def test_filters_restrict_both_results_and_never_select_other_cells(cluster, client, data_directory, tmp_path):
    cells = {side: anndata.read_h5ad(data_directory / f"{side}.h5ad") for side in SIDES}
    values = [label for label in cells["rna"].obs["label"].value_counts().index[:8] if label.startswith("CD4")]
    filters = {f"{side}_where": f"label={','.join(values)}" for side in SIDES}
    first = client.wait_for_run(client.submit_run(*SIDES, **filters).run_id)
    client.transfer_labels(first.run_id, "label")
    for side in SIDES:
        is_matched = load_result(get_directory(cluster, side), first.run_id).obs["match_pair"] >= 0
        is_selected = cells[side].obs["label"].isin(values)
        assert not is_matched[~is_selected].any()
        assert is_matched[is_selected].mean() > 0.8
    assert set(load_result(get_directory(cluster, "protein"), first.run_id).obs["match_label"].dropna()) <= set(values)

    path = data_directory / "rna.h5ad"
    shutil.copy(path, tmp_path / "original.h5ad")
    cells["rna"].obs["label"] = np.roll(cells["rna"].obs["label"], 1)
    cells["rna"].write_h5ad(path)
    second = client.wait_for_run(client.submit_run(*SIDES, **filters).run_id)
    shutil.copy(tmp_path / "original.h5ad", path)
    third = client.wait_for_run(client.submit_run(*SIDES, **filters).run_id)
    assert (second.state, second.rounds, third.version) == ("refused", 0, first.version)
    for status in (first, second, third):
        client.remove_run(status.run_id)


@pytest.mark.parametrize(
    ("cell_filter", "cause"),
    [
        ("absent=1", describe_refusal("absent")),
        ("label=absent", describe_refusal("label")),
        ("donor=1", describe_refusal("donor")),
        ("sex=female", describe_refusal("sex")),
        ("gaps=1", "does not allow a filter on column gaps"),
    ],
)
def test_invalid_filter_is_refused_before_round_0(cluster, client, cell_filter, cause):
    with change_policy(cluster, "rna", released_labels=("absent", "label", "donor", "sex")):
        status = client.wait_for_run(client.submit_run(*SIDES, rna_where=cell_filter).run_id)
    assert (status.state, status.rounds) == ("refused", 0)
    assert cause in status.reason
    assert set(list_audited_refusals(cluster, status.run_id)) == (set() if cell_filter == "gaps=1" else {cause})
    client.remove_run(status.run_id)


def list_run_files(directory, run_id):
    """Return the directories with an entry of the run. A removal keeps its record, like that in the ledger."""
    return [str(path.parent.relative_to(directory)) for path in directory.glob(f"*/*/{run_id}")]


def test_researcher_removal_deletes_the_releases(cluster, client):
    run_id, directory = complete_run(client), get_directory(cluster, "protein")
    client.impute_genes(run_id, GENES)
    assert len(list(directory.glob(f"*/releases/{run_id}/*"))) == 2
    client.remove_run(run_id)
    wait_until(lambda: list_run_files(directory, run_id) == ["mirror/records"])
    with pytest.raises(InputError, match="removed"):
        client.impute_genes(run_id, GENES)


def test_steward_removes_a_run_without_a_replay_and_then_its_dataset(cluster, client, run_id):
    directory = get_directory(cluster, "protein")
    options = ("--directory", directory)
    assert run_id in run_command("site", "remove-dataset", "cells", *options, expected_code=2).stderr
    run_command("site", "remove-run", run_id, *options)
    audited = [entry for entry in read_audit_entries(load_layout(directory)) if entry.run_id == run_id]
    cluster.stop_processes(["protein"])
    cluster.start_processes()
    later_run_id = complete_run(client)
    assert list_run_files(directory, run_id) == ["mirror/records"]
    assert [entry for entry in read_audit_entries(load_layout(directory)) if entry.run_id == run_id] == audited
    with pytest.raises(InputError, match="removed"):
        load_result(directory, run_id)
    assert [row["run_id"] for row in run_json_command("site", "runs", *options)] == [later_run_id]
    assert run_json_command("site", "datasets", *options)[0]["run_count"] == 1
    run_command("site", "remove-run", later_run_id, *options)
    run_command("site", "remove-dataset", "cells", *options)
    assert not list((directory / "data" / "datasets").iterdir())
    wait_until(lambda: not next(site for site in client.get_overviews()[0].sites if site.name == "protein").datasets)


def test_match_transfers_both_ways_whatever_the_option_order(data_directory, tmp_path):
    """The result must not depend on which input comes first."""
    inputs = [(f"--{side}", data_directory / f"{side}.h5ad") for side in SIDES]
    options = ("--transfer-label", "label", "--impute-genes", ",".join(GENES))
    run_command("match", *inputs[0], *inputs[1], "--output", tmp_path / "first", *options)
    run_command("match", *inputs[1], *inputs[0], "--output", tmp_path / "second")
    first, second = (json.loads((tmp_path / name / "run.json").read_text()) for name in ("first", "second"))
    assert first["version"] == second["version"]
    protein, rna = (anndata.read_h5ad(tmp_path / "first" / f"{side}.h5ad") for side in SIDES)
    assert protein.obsm["match_imputed"].columns.tolist() == GENES
    assert min(exported.obs["match_label"].notna().mean() for exported in (protein, rna)) > 0.5
    swapped = ("--protein", inputs[1][1], "--rna", inputs[0][1], "--output", tmp_path / "swapped")
    assert "swapped" in run_command("match", *swapped, expected_code=2).stderr
    assert not (tmp_path / "swapped").exists()


@pytest.mark.parametrize(
    ("option", "name"), [("--transfer-label", "absent"), ("--transfer-label", "barcode"), ("--impute-genes", "absent")]
)
def test_match_checks_the_names_before_it_prepares(data_directory, tmp_path, option, name):
    inputs = [argument for side in SIDES for argument in (f"--{side}", data_directory / f"{side}.h5ad")]
    result = run_command("match", *inputs, "--output", tmp_path / "output", option, name, expected_code=2)
    assert repr(name) in result.stderr
    assert "Reading" not in result.stderr
    assert not (tmp_path / "output").exists()
