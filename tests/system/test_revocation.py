"""A revocation that only one site has installed."""

import time

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.pki.authority import install_crl, revoke_node
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from tests.archives.archive import extract_archive
from tests.system.commands import wait_until


def list_connected_sites(client):
    return {site.name for overview in client.get_overviews() for site in overview.sites if site.is_connected}


def test_site_learns_the_time_of_a_removal_and_passes_on_the_revocation_of_its_partner(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")
    cluster, layout = archive.get_cluster(), load_layout(archive.get_node_directory("rna"))
    try:
        start_cluster(cluster)
        client, removed_run_id, start_time = fedmatch.Client(tmp_path), archive.run_ids["succeeded"], time.time()
        client.remove_run(removed_run_id)
        wait_until(lambda: read_site_record(layout, removed_run_id).tombstone)
        assert start_time <= read_site_record(layout, removed_run_id).removed_at <= time.time()

        revoke_node(tmp_path / "authority", "protein")
        install_crl(layout.directory, tmp_path / "authority/crl.pem")
        wait_until(lambda: list_connected_sites(client) == {"rna"})
        run_id = client.submit_run("protein", "rna", protein_dataset="cells", rna_dataset="cells").run_id
        status = client.get_status(run_id)
        assert (status.is_terminal, status.rounds, status.waiting_for) == (False, 0, ("protein",))
        assert len(list(tmp_path.glob("crl-*.pem"))) == 1
    finally:
        cluster.stop_processes()
