"""The researcher's and the steward's commands, on real processes."""

import json

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import list_release_digests
from fedmatch.site.storage.runs import RunStorage
from tests.atlas.consortium import complete_atlas, run_consortium, wait_for_status
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.release_cluster import change_policy, get_directory

PAIR = ["protein-1", "rna-1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_consortium(tmp_path_factory.mktemp("atlas") / "cluster", 4, 1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return fedmatch.Client(cluster.directory)


@pytest.fixture(scope="module")
def status(cluster, client):
    """The status of the atlas `immune`, of all four sites."""
    run_command("atlas", "submit", "immune", "--label-column", "label", "--cluster", cluster.directory)
    output = run_command("atlas", "wait", "immune", "--cluster", cluster.directory, "--timeout", 240).stdout
    assert "runs: 4 of 4 succeeded" in output
    return client.get_atlas_status("immune")


def list_run_ids(status, site=""):
    return {run.run_id for run in status.runs if site in run.pair}


def test_consensus_is_the_weighted_vote_of_the_sites_runs(cluster, status):
    for site in ("protein-1", "rna-2"):
        results = [load_result(get_directory(cluster, site), run_id).obs for run_id in list_run_ids(status, site)]
        votes = [
            pd.get_dummies(obs["match_label"].astype(object)).mul(obs["match_label_score"], axis=0) for obs in results
        ]
        totals = votes[0].fillna(0).add(votes[1].fillna(0), fill_value=0).astype(float)
        obs, has_vote = load_atlas(get_directory(cluster, site), "immune").obs, totals.max(axis=1) > 0
        assert has_vote.mean() > 0.8
        assert (results[0]["match_label"].astype(str) != results[1]["match_label"].astype(str)).mean() > 0.02
        assert (obs["atlas_label"].astype(object) == totals.idxmax(axis=1))[has_vote].all()
        np.testing.assert_allclose(obs["atlas_label_score"][has_vote], totals.max(axis=1)[has_vote] / 2, atol=1e-4)


def test_every_format_has_the_consensus_and_annotate_reads_it(cluster, status, tmp_path):
    directory = get_directory(cluster, "protein-1")
    expected = load_atlas(directory, "immune").obs
    for suffix, read_table in ((".csv", pd.read_csv), (".parquet", pd.read_parquet)):
        path = tmp_path / f"atlas{suffix}"
        run_command("site", "export", "--atlas", "immune", "--directory", directory, "--output", path)
        table = read_table(path).set_index("cell")
        assert (
            table["atlas_label"].astype(object).fillna("").tolist()
            == expected["atlas_label"].astype(object).fillna("").tolist()
        )
    path = tmp_path / "atlas.h5ad"
    run_command("site", "export", "--atlas", f"{status.researcher}/immune", "--directory", directory, "--output", path)
    for arguments in ({"result_path": path}, {"result_path": directory, "atlas": "immune"}):
        data = anndata.AnnData(obs=pd.DataFrame(index=expected.index[::-2]))
        fedmatch.annotate(data, directory, min(list_run_ids(status, "protein-1")))
        fedmatch.annotate(data, **arguments)
        pd.testing.assert_frame_equal(
            data.obs[expected.columns], expected[::-2], check_index_type=False, check_categorical=False
        )
        assert "match_label" in data.obs and not np.array_equal(data.obsm["X_match"], data.obsm["X_atlas"])
        assert json.loads(data.uns["atlas"]["partners"]).keys() == {"rna-1/synthetic", "rna-2/synthetic"}
        data.write_h5ad(tmp_path / "annotated.h5ad")


def test_each_label_transfer_is_audited_once(cluster, status):
    entries = read_audit_entries(load_layout(get_directory(cluster, "rna-1")))
    transfers = [e.recipient for e in entries if e.kind == "labels" and e.run_id in list_run_ids(status)]
    assert sorted(transfers) == ["protein-1", "protein-2"]


def test_repeated_submit_and_unchanged_update_start_nothing(client, status):
    assert client.submit_atlas("immune", "label") == status
    assert client.update_atlas("immune") == status
    assert client.cancel_atlas("immune") == status
    with pytest.raises(InputError, match="atlas immune exists already"):
        client.submit_atlas("immune", "label", seed=1)


def test_another_researcher_has_their_own_names(cluster, status, tmp_path):
    issue_node(cluster.directory / "authority", tmp_path, "ada", "researcher")
    (tmp_path / "node.toml").write_bytes((cluster.directory / "node.toml").read_bytes())
    other = fedmatch.Client(tmp_path)
    assert other.list_atlases() == []
    with pytest.raises(NotFoundError, match="researcher ada has no atlas immune"):
        other.remove_atlas("immune")
    with pytest.raises(InputError, match="no dataset is visible to this researcher"):
        other.submit_atlas("immune", "label")
    with change_policy(cluster, PAIR[0], researchers=("*",)), change_policy(cluster, PAIR[1], researchers=("*",)):
        wait_until(lambda: sum(bool(site.datasets) for site in other.get_overviews()[0].sites) == len(PAIR))
        other.submit_atlas("immune", "label", labels_from="rna", embedding=False)
        assert complete_atlas(other, "immune").datasets == ("protein-1/synthetic", "rna-1/synthetic")
    with pytest.raises(InputError, match="several researchers have an atlas immune; choose one of: ada/immune"):
        load_atlas(get_directory(cluster, "protein-1"), "immune")
    with pytest.raises(InputError, match="has no embedding, and no partner of dataset synthetic sends labels"):
        load_atlas(get_directory(cluster, "rna-1"), "ada/immune")
    other.remove_atlas("immune")
    assert load_atlas(get_directory(cluster, "protein-1"), "immune").uns["atlas"]["researcher"] == status.researcher


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("Immune atlas", {}, "lower-case letters"),
        ("other", {"datasets": ["rna-1", "protein-9"]}, "'protein-9' is not among the datasets that are visible"),
        ("other", {"datasets": ["rna-1", "rna-2"]}, "needs a run between a protein dataset and an RNA dataset"),
        ("other", {"site_label_columns": {"rna1": "type"}}, "name the site 'rna1'"),
        ("other", {"label_map": {("rna1", "B"): "B cell"}}, "name the site 'rna1'"),
        (
            "other",
            {"datasets": PAIR, "site_label_columns": dict.fromkeys(PAIR), "embedding": False},
            "no site of the atlas would send",
        ),
        ("other", {"label_map": [("B", "B cell")]}, "label_map must be a path or a mapping, got list"),
        ("other", {"site_label_columns": "rna-1=type"}, "site_label_columns must map sites to columns"),
        ("other", {"labels_from": "all"}, "labels_from must be"),
    ],
)
def test_invalid_submit_names_the_cause(client, name, options, message):
    with pytest.raises(InputError, match=message):
        client.submit_atlas(name, "label", **options)
    assert "other" not in [status.name for status in client.list_atlases()]


def test_update_with_a_label_map_repeats_no_run_and_reports_omitted_labels(cluster, client, tmp_path):
    client.submit_atlas("mapped", "label", datasets=PAIR, embedding=False)
    first, directory = complete_atlas(client, "mapped"), get_directory(cluster, "protein-1")
    labels = load_atlas(directory, "mapped").obs["atlas_label"]
    joined, other_joined, ignored, *omitted = labels.value_counts().index
    rows = [("", joined, "Joined"), ("", other_joined, "Wrong"), ("rna-1", other_joined, "Joined"), ("", ignored, "")]
    pd.DataFrame(rows, columns=["site", "label", "atlas_label"]).to_csv(tmp_path / "map.csv", index=False)
    run_command("atlas", "update", "mapped", "--label-map", tmp_path / "map.csv", "--cluster", cluster.directory)
    second = complete_atlas(client, "mapped")
    assert (second.version, list_run_ids(second)) == (2, list_run_ids(first))
    path = tmp_path / "mapped.h5ad"
    warning = run_command("site", "export", "--atlas", "mapped", "--directory", directory, "--output", path).stderr
    assert all(repr(label) in warning for label in omitted) and repr(joined) not in warning
    expected = labels.astype(object).replace({joined: "Joined", other_joined: "Joined", ignored: ""}).fillna("")
    assert anndata.read_h5ad(path).obs["atlas_label"].astype(object).fillna("").tolist() == expected.tolist()
    earlier = load_atlas(directory, "mapped", version=1)
    assert earlier.obs["atlas_label"].equals(labels) and "has replaced this version" in earlier.uns["atlas"]["notice"]


def test_export_warns_of_a_partner_whose_labels_are_swapped(cluster, client, status):
    directory = get_directory(cluster, "protein-1")
    expected = load_atlas(directory, "immune")
    assert "label_warning" not in expected.uns["atlas"]
    first, second = sorted(expected.obs["atlas_label"].value_counts().index[:2])
    label_map = {("rna-2", first): second, ("rna-2", second): first}
    client.submit_atlas(
        "swapped", "label", datasets=[*PAIR, "rna-2"], labels_from="rna", label_map=label_map, embedding=False
    )
    complete_atlas(client, "swapped")
    description = load_atlas(directory, "swapped").uns["atlas"]
    assert f"rna-2/synthetic appears to swap the labels {first!r} and {second!r}" in description["label_warning"]
    third = expected.obs["atlas_label"].value_counts().index[2]
    assert all(third in labels for labels in json.loads(description["unmapped_labels"]).values())
    assert description["label_warning"].count(repr(third)) == 1
    shares = [json.loads(item["agreement"])["rna-2/synthetic"] for item in (description, expected.uns["atlas"])]
    assert shares[0] < shares[1] - 0.1


def test_refused_labels_pause_the_atlas_until_the_steward_allows_them(cluster, client):
    directory = get_directory(cluster, "rna-1")
    with change_policy(cluster, "rna-1", released_labels=()):
        client.submit_atlas("paused", "label", datasets=PAIR, labels_from="rna", embedding=False)
        (run,) = wait_for_status(client, "paused", lambda status: status.state == "paused").runs
        assert run.reason == "site rna-1: the policy does not allow the release of column label"
        with pytest.raises(UnavailableError, match="has not delivered its labels yet"):
            load_atlas(get_directory(cluster, "protein-1"), "paused")
        (summary,) = (s for s in run_json_command("site", "atlases", "--directory", directory) if s["name"] == "paused")
        assert summary["missing_policy_entries"] == {"synthetic": {"released_labels": ["label"]}}
        assert summary["label_columns"] == {"synthetic": "label"}
        run_command("atlas", "wait", "paused", "--cluster", cluster.directory, "--timeout", 0, expected_code=5)
        with pytest.raises(InputError, match="cancel it before you remove it"):
            client.remove_atlas("paused")
    complete_atlas(client, "paused")


def test_failed_run_prevents_a_consensus_until_it_is_dropped_or_repeated(cluster, client):
    directory = get_directory(cluster, "protein-1")
    with change_policy(cluster, "rna-2", partners=("protein-2",)):
        client.submit_atlas("partial", "label", datasets=[*PAIR, "rna-2/synthetic"], labels_from="rna", embedding=False)
        output = run_command("atlas", "wait", "partial", "--cluster", cluster.directory, expected_code=4).stdout
        assert "1 of 2 succeeded, 1 refused" in output and "does not allow partner protein-1" in output
        with pytest.raises(InputError, match=r"incomplete at this site: .* is refused"):
            load_atlas(directory, "partial")
        output = run_command("site", "atlases", "--directory", get_directory(cluster, "rna-2")).stdout
        assert 'for dataset synthetic, partners lacks ["protein-1"]' in output
    first = client.get_atlas_status("partial")
    run_command("atlas", "update", "partial", "--drop-failed-runs", "--cluster", cluster.directory)
    assert list_run_ids(complete_atlas(client, "partial")) == list_run_ids(first, "rna-1")
    description = load_atlas(directory, "partial").uns["atlas"]
    assert json.loads(description["dropped"]) == ["protein-1/synthetic x rna-2/synthetic"]
    client.update_atlas("partial", add="rna-2")
    third = complete_atlas(client, "partial")
    assert len(third.runs) == 2 and list_run_ids(third) & list_run_ids(first) == list_run_ids(first, "rna-1")
    assert load_atlas(directory, "partial").obs.equals(load_atlas(directory, "immune").obs)


def test_update_repeats_inconclusive_runs_with_other_options(cluster, client):
    links = [(link.protein, link.genes[0]) for link in client.plan_run(*PAIR).links.links]
    wrong_links = [(marker, gene) for (marker, _), (_, gene) in zip(links, reversed(links), strict=True)]
    options = {"datasets": PAIR, "labels_from": "rna", "embedding": False, "accept_conflicting_links": True}
    client.submit_atlas("doubtful", "label", links=wrong_links[:8], **options)
    output = run_command("atlas", "wait", "doubtful", "--cluster", cluster.directory, expected_code=4).stdout
    assert "is inconclusive" in output and "also with other --links or with --accept-inconclusive" in output
    with pytest.raises(InputError, match="every pair of the atlas would be dropped"):
        client.update_atlas("doubtful", drop_failed_runs=True)
    run_command("atlas", "update", "doubtful", "--accept-inconclusive", "--cluster", cluster.directory)
    assert "inconclusive" in complete_atlas(client, "doubtful").runs[0].warning
    client.update_atlas("doubtful", links=links)
    assert complete_atlas(client, "doubtful").runs[0].warning is None


def test_accepting_inconclusive_runs_repeats_no_succeeded_one(client):
    client.submit_atlas("strict", "label", datasets=PAIR, labels_from="rna", embedding=False)
    first = complete_atlas(client, "strict")
    assert list_run_ids(client.update_atlas("strict", accept_inconclusive=True)) == list_run_ids(first)


def test_steward_sees_that_the_dataset_lacks_the_column(cluster, client):
    client.submit_atlas("misspelt", "label", datasets=PAIR, site_label_columns={"rna-1": "lable"}, embedding=False)
    for site, text in (("rna-1", "has no column 'lable'"), ("protein-1", "sends the labels of column 'label'")):
        output = run_command("site", "atlases", "--directory", get_directory(cluster, site)).stdout
        assert text in output.partition("/misspelt")[2].splitlines()[1]
    client.cancel_atlas("misspelt")


def test_unpublished_dataset_has_to_be_dropped_explicitly(cluster, client, status):
    with change_policy(cluster, "rna-2", datasets=()):
        wait_until(lambda: not any(s.datasets for s in client.get_overviews()[0].sites if s.name == "rna-2"))
        with pytest.raises(InputError, match=r"no longer publishes rna-2/synthetic .* --drop rna-2/synthetic"):
            client.update_atlas("immune")
    cluster.wait_until_ready()


def test_removal_deletes_the_runs_of_all_versions_and_frees_the_name(cluster, client):
    client.submit_atlas("removed", "label", datasets=PAIR, labels_from="rna", embedding=False)
    run_ids = list_run_ids(complete_atlas(client, "removed"))
    client.update_atlas("removed", add=["rna-2"], drop=["rna-1"])
    run_ids |= list_run_ids(complete_atlas(client, "removed"))
    layout = load_layout(get_directory(cluster, "protein-1"))
    assert len(run_ids) == 2 and run_ids <= list_release_digests(layout).keys()
    run_command("atlas", "remove", "removed", "--cluster", cluster.directory)
    wait_until(lambda: run_ids.isdisjoint({*RunStorage(layout).list_run_ids(), *list_release_digests(layout)}))
    wait_until(lambda: run_ids.isdisjoint(run.run_id for run in client.list_runs()))
    assert "removed" not in run_command("atlas", "list", "--cluster", cluster.directory).stdout
    with pytest.raises(NotFoundError, match="unknown at this site, or removed"):
        load_atlas(layout.directory, "removed")
    assert client.submit_atlas("removed", "label", datasets=PAIR, labels_from="rna", embedding=False).version == 3
    complete_atlas(client, "removed")
    assert load_atlas(layout.directory, "removed").uns["atlas"]["version"] == 3
