"""The current daemons on the directories of an earlier release."""

import shutil
from contextlib import suppress
from functools import partial

import anndata
import msgspec
import pytest

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.exports import assert_same_export
from tests.system.commands import run_command, wait_until

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module", params=RELEASES)
def archive(request, tmp_path_factory):
    archive = extract_archive(tmp_path_factory.mktemp("archive"), request.param)
    cluster = archive.get_cluster()
    start_cluster(cluster)
    yield archive
    cluster.stop_processes()


@pytest.fixture(scope="module")
def client(archive):
    return fedmatch.Client(archive.directory)


def test_ended_runs_keep_their_state_and_version(archive, client):
    listed = {status.run_id: (status.state, status.version) for status in client.list_runs()}
    states = {name: name for name in ("succeeded", "failed", "refused", "cancelled")}
    for run_name, state in (states | {"released": "succeeded", "removed_by_steward": "succeeded"}).items():
        assert listed[archive.run_ids[run_name]] == (state, archive.versions[run_name])
    assert archive.run_ids["removed"] not in listed
    assert not list(archive.directory.rglob("*.corrupt-*"))


def test_results_export_the_same_values(archive):
    for run_name, site in archive.list_results():
        actual = load_result(archive.get_node_directory(site), archive.run_ids[run_name])
        assert_same_export(actual, archive.read_export(run_name, site))


def test_paused_run_ends(archive, client):
    status = client.wait_for_run(archive.run_ids["paused"], timeout_seconds=TIMEOUT_SECONDS)
    is_current = client.get_record(status.run_id).request.spec.algorithm_version == ALGORITHM_VERSION
    assert status.state == ("succeeded" if is_current else "failed")


def test_old_run_accepts_a_label_transfer(archive, client):
    run_id = archive.run_ids["succeeded"]
    policy_path = archive.get_node_directory("rna") / "policy.toml"
    policy = policy_path.read_text()
    defaults = policy.partition("[dataset.")[0]  # The table is for a dataset of the other site.
    policy_path.write_text(defaults.replace("min_metacell_donors = 1", "min_metacell_donors = 5"))
    client.transfer_labels(run_id, "label")
    policy_path.write_text(policy)
    assert load_result(archive.get_node_directory("protein"), run_id).obs["match_label"].notna().any()


def test_old_run_releases_no_genes_because_its_dataset_has_an_earlier_donor_floor(archive, client):
    run_id, genes = archive.run_ids["succeeded"], [gene for _, gene in archive.links[:2]]
    with pytest.raises(PolicyError, match="no cap and no" if archive.release < "0.3.0" else "floor of a release"):
        client.impute_genes(run_id, genes)
    assert "match_imputed" not in load_result(archive.get_node_directory("protein"), run_id).obsm


def prepare_datasets(archive):
    for side in SIDES:
        options = ("--directory", archive.get_node_directory(side), "--side", side, "--name", "cells")
        run_command(
            "site",
            "prepare",
            archive.directory / "sources" / f"{side}.h5ad",
            *options,
            "--donor-column",
            "donor",
            "--lineages",
            "T,NK,B,myeloid",
        )


def test_only_a_dataset_with_the_floors_of_0_3_0_gets_a_successor_at_the_start(archive):
    for side in SIDES:
        layout = load_layout(archive.get_node_directory(side))
        datasets = [
            open_dataset(layout, item.info.digest) for item in find_registration(layout, "cells").list_versions()
        ]
        expected = {"0.3.0": [False, True], "0.4.0": [True], "0.5.0": [True]}.get(archive.release, [False])
        assert [dataset.has_strict_floors for dataset in datasets] == expected


def test_datasets_prepared_again_serve_new_runs_and_leave_the_old_results(archive, client):
    superseded_sides = () if archive.release == "0.3.0" else SIDES  # Its successors have the present rules.
    if archive.release >= "0.3.0":
        status = client.wait_for_run(client.submit_run(*SIDES).run_id, timeout_seconds=TIMEOUT_SECONDS)
        assert status.state == "succeeded", status.reason
    outdated_plan = client.plan_run(*SIDES)
    prepare_datasets(archive)

    def is_published(side):
        specs = (decode_spec(plan) for plan in (outdated_plan, client.plan_run(*SIDES)))
        return len({spec.get_dataset(side) for spec in specs}) == 1 + (side in superseded_sides)

    wait_until(lambda: all(map(is_published, SIDES)))
    status = client.wait_for_run(client.submit_run(*SIDES).run_id, timeout_seconds=TIMEOUT_SECONDS)
    assert status.state == "succeeded", status.reason
    status = client.wait_for_run(client.submit_plan(outdated_plan).run_id, timeout_seconds=TIMEOUT_SECONDS)
    if superseded_sides:
        assert (status.state, "submit the run again" in status.reason) == ("refused", True)
    else:
        assert status.state == "succeeded", status.reason
    for run_name, site in archive.list_results():
        actual = load_result(archive.get_node_directory(site), archive.run_ids[run_name])
        assert_same_export(actual, archive.read_export(run_name, site))


def decode_spec(plan):
    return msgspec.msgpack.decode(plan.signed_request.body, type=RunRequest).spec


def test_old_results_survive_the_loss_of_the_data_directories(archive):
    """Neither the results nor the datasets of an earlier release can be recomputed."""
    cluster = archive.get_cluster()
    for site in SIDES:
        wait_until(partial(is_mirrored, archive.get_node_directory(site), "datasets"))
    cluster.stop_processes(SIDES)
    (archive.directory / "sources").rename(archive.directory / "moved")
    for site in SIDES:
        shutil.rmtree(archive.get_node_directory(site) / "data")
    cluster.start_processes()
    for run_name, site in archive.list_results():
        (actual,) = wait_until(partial(try_export, archive.get_node_directory(site), archive.run_ids[run_name]))
        assert_same_export(actual, archive.read_export(run_name, site))
    for site in SIDES:
        directory = archive.get_node_directory(site)
        wait_until(lambda directory=directory: all(is_mirrored(directory, name) for name in ("results", "releases")))
    (archive.directory / "moved").rename(archive.directory / "sources")


def test_export_names_the_lost_releases_until_they_are_repeated(archive, client, tmp_path):
    """Only the servers' copies of the record survive. Release 0.1.0 did not list deliveries in it."""
    cluster, directory, run_id = (
        archive.get_cluster(),
        archive.get_node_directory("protein"),
        archive.run_ids["released"],
    )
    wait_until(lambda: len(client.get_record(run_id).deliveries) == 5)
    cluster.stop_processes(["protein"])
    for name in ("data", "mirror/releases"):
        shutil.rmtree(directory / name)
    cluster.start_processes()
    cluster.wait_until_ready()
    wait_until(lambda: try_export(directory, run_id, accept_lost_releases=True))
    options = (run_id, "--directory", directory, "--output", tmp_path / "result.h5ad")
    message = run_command("site", "export", *options, expected_code=2).stderr
    assert "2 release(s) of genes and 2 release(s) of labels" in message
    assert not (tmp_path / "result.h5ad").exists()
    run_command("site", "export", *options, "--accept-lost-releases")
    assert "lost_releases" in anndata.read_h5ad(tmp_path / "result.h5ad").uns["match"]

    client.transfer_labels(run_id, "gaps")
    with pytest.raises(InputError, match=r" 1 release\(s\) of labels"):
        load_result(directory, run_id)
    client.transfer_labels(run_id, "label")
    result = load_result(directory, run_id, accept_lost_releases=True)  # Its dataset releases no further genes.
    assert result.obs["match_label"].notna().any()
    assert "of genes" in result.uns["match"]["lost_releases"]
    assert "of labels" not in result.uns["match"]["lost_releases"]


def is_mirrored(directory, name):
    first, second = (
        {path.relative_to(root) for path in root.glob(f"{name}/**/*")}
        for root in (directory / "data", directory / "mirror")
    )
    return first and first == second


def try_export(directory, run_id, **options):
    with suppress(UnavailableError):
        return [load_result(directory, run_id, **options)]
    return []
