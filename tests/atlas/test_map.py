"""The common axes and the researcher's map under the default floors, on real processes."""

import json

import anndata
import msgspec
import numpy as np
import pandas as pd
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import fedmatch
from fedmatch.atlas.servers import AtlasServers
from fedmatch.errors import InputError, PolicyError
from fedmatch.pki.authority import issue_node
from fedmatch.pki.encryption import sign_recipient_key
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.records import Signed
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.servers import ServerPool
from tests.atlas.consortium import complete_atlas, run_consortium, wait_for_status
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.release_cluster import change_policy, get_directory

FIRST_SITES = ["protein-1", "rna-1", "protein-2"]
MARKER, GENE = get_links()[0]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_consortium(tmp_path_factory.mktemp("atlas") / "cluster", 4, 1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    """Version 1 of its atlas `immune` lacks rna-2, and version 2 has all sites."""
    client = fedmatch.Client(cluster.directory)
    client.submit_atlas("immune", "label", datasets=FIRST_SITES)
    complete_atlas(client, "immune")
    client.update_atlas("immune", add="rna-2")
    assert complete_atlas(client, "immune").embedding == "complete"
    return client


def list_entries(cluster, site, kind):
    return [entry for entry in read_audit_entries(load_layout(get_directory(cluster, site))) if entry.kind == kind]


def measure_transfer(source_positions, source_labels, positions, labels):
    """Return the share of `labels` that equal that of the nearest source row, among the rows that have both."""
    nearest = np.asarray(source_labels, object)[(positions @ source_positions.T).argmax(axis=1)]
    labels = np.asarray(labels, object)
    return (nearest == labels)[pd.notna(labels) & pd.notna(nearest)].mean()


def test_cells_of_sites_that_were_never_matched_share_axes(cluster, client):
    first, second = (load_atlas(get_directory(cluster, site), "immune") for site in ("protein-1", "protein-2"))
    np.testing.assert_allclose(np.linalg.norm(first.obsm["X_atlas"], axis=1), 1, atol=1e-5)
    arguments = first.obsm["X_atlas"], first.obs["atlas_label"], second.obsm["X_atlas"], second.obs["atlas_label"]
    assert measure_transfer(*arguments) > 0.8


def test_update_keeps_the_axes(cluster, client):
    first, second = (load_atlas(get_directory(cluster, "protein-1"), "immune", version) for version in (1, 2))
    assert np.isnan(first.uns["atlas"]["axis_shift"]) and 0 < second.uns["atlas"]["axis_shift"] < 0.3
    assert (first.obsm["X_atlas"] * second.obsm["X_atlas"]).sum(axis=1).mean() > 0.9


def test_researcher_gets_a_labelled_map_in_the_axes_of_the_cells(cluster, client, tmp_path):
    arguments = "atlas", "export", "immune", "--cluster", cluster.directory, "--output", tmp_path / "map.h5ad"
    result = run_command(*arguments, "--genes", f"{GENE},NOSUCHGENE", "--markers", MARKER)
    assert "rna-1/synthetic lacks NOSUCHGENE" in result.stderr
    assert "pass --force" in run_command(*arguments, expected_code=2).stderr
    data, cells = anndata.read_h5ad(tmp_path / "map.h5ad"), load_atlas(get_directory(cluster, "protein-1"), "immune")
    assert data.obs.groupby("site", observed=True)["share"].sum().round(4).to_dict() == dict.fromkeys(
        cluster.list_names("site"), 1
    )
    assert data.obs["label"].notna().mean() > 0.8
    rna = data[data.obs["side"] == "rna"]
    assert (
        measure_transfer(rna.obsm["X_atlas"], rna.obs["label"], cells.obsm["X_atlas"], cells.obs["atlas_label"]) > 0.8
    )
    table = data.to_df().groupby(data.obs["label"], observed=True).mean()
    assert table["NOSUCHGENE"].isna().all() and table[GENE].corr(table[f"{MARKER}_protein"]) > 0.7
    entry = list_entries(cluster, "rna-1", "populations")[-1]
    assert (entry.recipient, entry.content["atlas"], entry.names[:3]) == (
        "researcher",
        "immune",
        (GENE, "NOSUCHGENE", "label"),
    )


def test_metacells_average_to_the_populations_and_need_their_own_key(cluster, client, tmp_path):
    arguments = "atlas", "export", "immune", "--cluster", cluster.directory, "--output", tmp_path / "map.h5ad"
    with change_policy(cluster, "rna-2", atlas_metacells=False):
        result = run_command(*arguments, "--metacells", "--genes", GENE, "--markers", MARKER)
    assert "rna-2/synthetic has sent populations" in result.stderr and " meta-cells and " in result.stdout
    assert list_entries(cluster, "rna-1", "metacells") and not list_entries(cluster, "rna-2", "metacells")
    data, expected = (
        anndata.read_h5ad(tmp_path / "map.h5ad"),
        client.load_atlas_map("immune", genes=GENE, markers=MARKER),
    )
    assert data.obs["is_metacell"].eq(data.obs["site"] != "rna-2").all() and data.n_obs > 2 * expected.n_obs
    keys = data.obs["dataset"].astype(str) + "/" + data.obs["population"].astype(str)
    np.testing.assert_allclose(data.to_df().groupby(keys).mean().loc[expected.obs_names], expected.X, rtol=1e-3)
    np.testing.assert_allclose(data.obs["share"].groupby(keys).sum()[expected.obs_names], expected.obs["share"], 1e-5)
    rna, protein = (data[data.obs["site"] == site] for site in ("rna-1", "protein-1"))
    assert measure_transfer(rna.obsm["X_atlas"], rna.obs["label"], protein.obsm["X_atlas"], protein.obs["label"]) > 0.8


def test_all_genes_have_the_means_of_named_genes_and_only_those_that_the_policy_lists(cluster, client):
    with change_policy(cluster, "rna-2", released_genes=(GENE,)):
        data = client.load_atlas_map("immune", genes="*", markers="*")
    named = client.load_atlas_map("immune", genes=GENE.lower(), markers=MARKER)
    np.testing.assert_array_equal(data[:, [f"{MARKER}_protein", GENE]].X, named.X)
    counts = data.to_df().notna().groupby(data.obs["site"], observed=True).any().sum(axis=1)
    assert counts["rna-1"] > 1000 and counts["rna-2"] == 1 and counts["protein-1"] >= len(get_links())
    assert list_entries(cluster, "rna-2", "profiles")[-1].names[-1] == GENE
    with change_policy(cluster, "rna-1", atlas_profiles=False), pytest.raises(PolicyError, match="atlas_profiles"):
        client.load_atlas_map("immune", genes="*")
    with pytest.raises(InputError, match="cannot be combined"):
        client.load_atlas_map("immune", genes="*", metacells=True)


def test_fold_changes_of_linked_genes_and_markers_agree(cluster, client, tmp_path):
    markers, genes = zip(*get_links()[:10], strict=True)
    options = "--genes", ",".join(genes), "--markers", ",".join(markers), "--output", tmp_path / "table.csv"
    output = run_command("atlas", "fold-changes", "immune", "--cluster", cluster.directory, *options).stdout
    table = pd.read_csv(tmp_path / "table.csv", index_col=["label", "feature"])
    pd.testing.assert_frame_equal(table, client.load_atlas_fold_changes("immune", genes=genes, markers=markers), False)
    changes = table["log2_fold_change"].unstack()
    assert all(f"{label}: {row.idxmax()} {row.max():+.1f}" in output for label, row in changes.iterrows())
    changes = changes.reindex(columns=[*genes, *(f"{marker}_protein" for marker in markers)])
    correlations = [changes[gene].corr(changes[f"{marker}_protein"]) for marker, gene in get_links()[:10]]
    assert np.median(np.nan_to_num(correlations)) > 0.7  # A feature with too many withheld means counts as 0.


def test_another_version_gives_no_second_value_of_a_population(client):
    client.submit_atlas("pair", "label", datasets=FIRST_SITES[:2], seed=1)
    complete_atlas(client, "pair")
    first = client.load_atlas_map("pair", genes=GENE, markers=MARKER)
    second = client.load_atlas_map("immune", genes=[get_links()[1][1], GENE], markers=MARKER)[
        first.obs_names, first.var_names
    ]
    np.testing.assert_array_equal(first.X, second.X)
    assert first.obs.astype(str).equals(second.obs.astype(str))


def test_marker_is_found_in_another_spelling_unless_the_policy_forbids_it(cluster, client):
    data = client.load_atlas_map("immune", markers=[MARKER, spelling := MARKER.lower()])
    assert spelling != MARKER and not np.isnan(data[data.obs["side"] == "protein"].X).any()
    np.testing.assert_array_equal(*data.X.T)
    with (
        change_policy(cluster, "protein-1", linkable_features=(get_links()[1][0],)),
        pytest.raises(PolicyError, match=f"the release of marker {spelling}"),
    ):
        client.load_atlas_map("immune", markers=spelling)


@pytest.mark.parametrize(
    ("site", "fields", "message"),
    [
        ("rna-1", {"atlas_populations": False}, "lacks atlas_populations = true"),
        ("rna-1", {"released_labels": ()}, "the release of column label"),
        ("rna-1", {"released_genes": ()}, f"the release of gene {GENE}"),
        ("protein-1", {"linkable_features": ()}, f"the release of marker {MARKER}"),
        ("protein-1", {"partners": ("rna-1",)}, "partner rna-2"),
        ("protein-1", {"min_metacell_donors": 4}, "at least 4 donors"),
    ],
)
def test_policy_refuses_the_populations(cluster, client, site, fields, message):
    entry_count = len(list_entries(cluster, site, "populations"))
    others = [name for name in cluster.list_names("site") if name != site]
    with change_policy(cluster, site, **fields), pytest.raises(PolicyError, match=f"site {site}: .*{message}.*--skip"):
        client.load_atlas_map("immune", genes=GENE, markers=MARKER, skip=others)
    assert len(list_entries(cluster, site, "populations")) == entry_count


def test_map_names_every_site_that_refuses(cluster, client):
    with (
        change_policy(cluster, "protein-2", atlas_populations=False),
        change_policy(cluster, "rna-1", atlas_populations=False),
        pytest.raises(PolicyError, match=r"site rna-1: .*; --skip protein-2/synthetic --skip rna-1/synthetic exports"),
    ):
        client.load_atlas_map("immune")


def test_only_the_researcher_can_request_or_read_the_populations(cluster, client, tmp_path):
    issue_node(cluster.directory / "authority", tmp_path, "ada", "researcher")
    servers = AtlasServers(ServerPool(cluster.directory), "researcher")
    request = PopulationRequest(servers.read_atlas("immune").get_history("immune").keys[-1], "synthetic", ())

    def send_request(signer, key_owner):
        signed = Signed(body := msgspec.msgpack.encode(request), *sign_message(signer, body))
        message = messages.ComputePopulations(
            signed, sign_recipient_key(key_owner, X25519PrivateKey.generate(), request.digest)
        )
        return wait_until(
            lambda: not isinstance(reply := servers.relay_request("rna-1", message), messages.ReleasePending) and reply
        )

    assert "only researcher researcher can request" in send_request(tmp_path, tmp_path).reason
    assert "not signed by researcher researcher" in send_request(cluster.directory, tmp_path).reason
    assert b"positions" not in send_request(cluster.directory, cluster.directory).ciphertext


def test_alignment_waits_for_the_policy(cluster, client):
    directory = get_directory(cluster, "rna-1")
    with change_policy(cluster, "rna-1", atlas_embedding=False):
        client.submit_atlas("waiting", "label", datasets=FIRST_SITES[:2], labels_from="rna")
        status = wait_for_status(client, "waiting", lambda status: status.state == "paused")
        assert status.reason == "site rna-1: the policy lacks atlas_embedding = true"
        assert "atlas_embedding is not true" in run_command("site", "atlases", "--directory", directory).stdout
        assert "waiting" not in [entry.content["atlas"] for entry in list_entries(cluster, "rna-1", "alignment")]
    complete_atlas(client, "waiting")
    cells = load_atlas(directory, "waiting")
    assert cells.obs["atlas_label"].isna().all() and cells.obsm["X_atlas"].any()
    client.remove_atlas("waiting")
    wait_until(lambda: not any(load_layout(directory).mirror_directory.glob("alignments/*.waiting.*")))


def test_dry_run_lists_the_arrays_that_left(cluster, client):
    client.load_atlas_map("immune", genes=GENE, skip=FIRST_SITES[:1])
    arguments = "site", "dry-run", "synthetic", "--directory", get_directory(cluster, "rna-1"), "--atlas"
    arguments += (
        "--researcher",
        "researcher",
        "--partner",
        "protein-1",
        "--transfer-label",
        "label",
        "--impute-genes",
        GENE,
    )
    alignment, populations, *others = run_json_command(*arguments)[-4:]
    assert [entry["kind"] for entry in others] == ["profiles", "metacells"]
    sent = list_entries(cluster, "rna-1", "populations")[-1]
    assert (populations["content"] | {"atlas": "immune"}, tuple(populations["names"])) == (sent.content, sent.names)
    assert alignment["content"].keys() == list_entries(cluster, "rna-1", "alignment")[0].content.keys()


def test_withdrawal_reaches_the_exports_and_the_map_until_an_update_replaces_the_runs(cluster, client):
    """It changes protein-2, so it comes last."""
    directory, first = get_directory(cluster, "protein-2"), client.get_atlas_status("immune")
    cell_count = load_atlas(directory, "immune").n_obs
    layout = load_layout(directory)
    donor = open_dataset(layout, find_registration(layout, "synthetic").info.digest).donor_names[0]
    run_command("site", "withdraw", "--directory", directory, "--dataset", "synthetic", "--donor", donor)
    status = wait_for_status(client, "immune", lambda status: sum(bool(run.notice) for run in status.runs) == 2)
    assert 0 < len(load_atlas(directory, "immune").obsm["X_atlas"]) < cell_count
    assert load_atlas(directory, "immune").uns["atlas"]["notice"].count("has withdrawn") == 1
    assert (
        "protein-2 has withdrawn a donor"
        in load_atlas(get_directory(cluster, "rna-1"), "immune").uns["atlas"]["notice"]
    )
    for options in ({}, {"markers": "*"}, {"markers": MARKER, "metacells": True}):
        with pytest.raises(InputError, match=r"site protein-2: a donor has been withdrawn.*atlas update immune"):
            client.load_atlas_map("immune", **options)
    with pytest.warns(UserWarning, match="has withdrawn a donor"):
        assert json.loads(client.load_atlas_map("immune", skip="protein-2").uns["atlas_map"]["skipped"]) == [
            "protein-2"
        ]
    cluster.wait_until_ready()
    wait_until(lambda: all(site.datasets for site in client.get_overviews()[0].sites))
    client.update_atlas("immune")
    status = complete_atlas(client, "immune")
    assert {run.pair[:9] for run in status.runs if run in first.runs} == {"protein-1"}
    data = client.load_atlas_map("immune")
    assert data.obs["site"].nunique() == 4 and "warning" not in data.uns["atlas_map"]
    assert load_atlas(directory, "immune").uns["atlas"]["axis_shift"] < 0.3
