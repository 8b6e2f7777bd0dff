"""The current code on the atlases, profiles, batches and persons that release 0.5.0 stored."""

import json

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.releases.selection import create_selection
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.export import load_result
from fedmatch.site.governance.verification import repair_stored_files
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_atlases
from tests.archives.exports import assert_same_export, assert_same_listing
from tests.system.commands import run_command

SITES = ("protein-1", "protein-2", "rna-1", "rna-2")


@pytest.fixture
def archive(tmp_path):
    return extract_atlases(tmp_path / "archive")


@pytest.fixture(scope="module")
def serving_archive(tmp_path_factory):
    archive = extract_atlases(tmp_path_factory.mktemp("archive"))
    start_cluster(cluster := archive.get_cluster())
    yield archive
    cluster.stop_processes()


def assert_same_versions(archive, site, directory, **options):
    for version in (1, 2):
        actual = load_atlas(directory, "immune", version=version, **options)
        expected = archive.read_export(f"version-{version}", site)
        pd.testing.assert_frame_equal(actual.obs[expected.obs.columns], expected.obs, check_exact=True)
        np.testing.assert_array_equal(actual.obsm["X_atlas"], expected.obsm["X_atlas"], strict=True)
        for name in ("version", "axis_shift", "agreement", "partners", "dropped"):
            np.testing.assert_equal(actual.uns["atlas"][name], expected.uns["atlas"][name])


@pytest.mark.parametrize("site", SITES)
def test_stopped_site_exports_both_versions_and_keeps_its_listings(archive, site):
    assert_same_versions(archive, site, archive.get_node_directory(site), offline=True)
    for listing in ("audit", "runs", "datasets", "donors", "atlases"):
        assert_same_listing(archive, listing, site)


def test_third_copy_of_the_alignments_is_added_and_is_no_damage(archive):
    layout = load_layout(archive.get_node_directory("rna-2"))
    assert not list(repair_stored_files(layout))
    assert len(list(layout.directory.glob("alignments/*.immune.*"))) == 2


@pytest.mark.parametrize(("site", "selection"), [("protein-2", {"genes": "*"}), ("rna-2", {"markers": "*"})])
def test_profiles_export_the_same_values(archive, site, selection):
    directory, run_id = archive.get_node_directory(site), archive.run_ids["profiles"]
    actual = load_result(directory, run_id, selection=create_selection(**selection), offline=True)
    assert_same_export(actual, archive.read_export("profiles", site))


@pytest.mark.parametrize("site", ["protein-1", "rna-1"])
def test_backup_restores_both_versions(archive, site, tmp_path):
    run_command("restore", archive.directory / "expected" / f"backup-{site}.zip", "--directory", tmp_path / site)
    run_command("site", "confirm-withdrawals", "--directory", tmp_path / site, "--yes")
    assert_same_versions(archive, site, tmp_path / site, offline=True)


def test_upgraded_consortium_keeps_the_states_and_the_exports(serving_archive):
    client = fedmatch.Client(serving_archive.directory)
    expected = json.loads((serving_archive.directory / "expected" / "atlases.json").read_text())
    statuses = {status.name: status for status in client.list_atlases()}
    assert set(statuses) == {row["name"] for row in expected} == {"immune", "cancelled", "unfinished"}
    for row in (row for row in expected if row["name"] != "unfinished"):
        status = statuses[row["name"]]
        assert (status.version, status.state) == (row["version"], row["state"])
        assert [(run.run_id, run.state) for run in status.runs] == [
            (run["run_id"], run["state"]) for run in row["runs"]
        ]
    for site in SITES:
        assert_same_versions(serving_archive, site, serving_archive.get_node_directory(site))


def test_unfinished_atlas_ends(serving_archive):
    status = fedmatch.Client(serving_archive.directory).wait_for_atlas("unfinished", timeout_seconds=240)
    assert status.state == ("succeeded" if ALGORITHM_VERSION == 5 else "failed"), status


def test_map_has_the_same_populations(serving_archive):
    with pytest.warns(UserWarning, match="label map omits"):
        actual = fedmatch.Client(serving_archive.directory).load_atlas_map("immune")
    expected = anndata.read_h5ad(serving_archive.directory / "expected" / "map.h5ad")
    pd.testing.assert_frame_equal(actual.obs[expected.obs.columns].astype(str), expected.obs.astype(str))
    np.testing.assert_array_equal(actual.obsm["X_atlas"], expected.obsm["X_atlas"], strict=True)
