"""A withdrawal still applies to an atlas after the site has been reverted to a snapshot that precedes it."""

import shutil
from contextlib import suppress

import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.continuity import write_ctime_marker
from tests.atlas.consortium import TIMEOUT_SECONDS, complete_atlas
from tests.faults import disks
from tests.faults.cluster import RecordedCluster
from tests.faults.recorder import ATLAS_AUDIT_KINDS
from tests.system.commands import run_command, wait_until

SITE, ATLAS = "protein-1", "immune"


def count_atlas_releases(cluster):
    return sum(len(cluster.read_events(SITE, "send", message_type)) for message_type in ATLAS_AUDIT_KINDS)


def test_reverted_site_releases_and_exports_nothing_of_a_withdrawn_donor(tmp_path):
    with RecordedCluster(tmp_path, [SITE, "rna-1"], 3, 1) as cluster:
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        client, site, outdated_server = cluster.client, cluster.nodes[SITE], cluster.nodes["server-1"]
        client.submit_atlas(ATLAS, "label", accept_inconclusive=True)
        complete_atlas(client, ATLAS)
        client.load_atlas_map(ATLAS)
        all_names, layout = set(load_atlas(site.directory, ATLAS).obs_names), load_layout(site.directory)
        donor = open_dataset(layout, find_registration(layout, "synthetic").info.digest).donor_names[0]
        disks.take_snapshot(site)

        outdated_server.kill_process()
        run_command("site", "withdraw", "--directory", site.directory, "--dataset", "synthetic", "--donor", donor)
        remaining_names, release_count = set(load_atlas(site.directory, ATLAS).obs_names), count_atlas_releases(cluster)
        assert remaining_names < all_names and release_count

        site.kill_process(includes_children=True)
        disks.revert_to_snapshot(site)
        # An export in the directory of a local cluster does not require the servers' replies.
        snapshot = shutil.copytree(site.directory, tmp_path / "snapshot")
        for path in snapshot.rglob(".caught-up"):
            write_ctime_marker(path.parent)
        with cluster.network.block_directions([(SITE, "server-2"), (SITE, "server-3")]):
            connection_count = len(cluster.read_events(SITE, "connect"))
            outdated_server.start_process()
            site.start_process()
            wait_until(lambda: len(cluster.read_events(SITE, "connect")) > connection_count, TIMEOUT_SECONDS)
            with pytest.raises(UnavailableError):
                client.load_atlas_map(ATLAS)
            with pytest.raises(UnavailableError, match=r"too few servers have answered|it lacks a withdrawal"):
                load_atlas(snapshot, ATLAS)

        def read_final_refusal():
            with pytest.raises((InputError, UnavailableError)) as error:
                client.load_atlas_map(ATLAS)
            return error.type is InputError and str(error.value)

        def read_exported_names():
            with suppress(UnavailableError):
                return set(load_atlas(site.directory, ATLAS).obs_names)

        assert "a donor has been withdrawn" in wait_until(read_final_refusal, TIMEOUT_SECONDS)
        assert wait_until(read_exported_names, TIMEOUT_SECONDS) == remaining_names
        assert count_atlas_releases(cluster) == release_count
