"""Servers without the revocation list give a site what it needs to apply its own."""

import time

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.pki.authority import install_crl, revoke_node
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from tests.archives.archive import extract_archive
from tests.system.commands import wait_until


def test_site_learns_the_time_of_a_removal_and_the_certificate_of_its_partner(tmp_path):
    archive = extract_archive(tmp_path, "0.3.0")
    cluster, layout = archive.get_cluster(), load_layout(archive.get_node_directory("rna"))
    revoke_node(tmp_path / "authority", "protein")
    install_crl(layout.directory, tmp_path / "authority/crl.pem")
    try:
        start_cluster(cluster)
        client, removed_run_id, start_time = fedmatch.Client(tmp_path), archive.run_ids["succeeded"], time.time()
        client.remove_run(removed_run_id)
        wait_until(lambda: read_site_record(layout, removed_run_id).tombstone)
        assert start_time <= read_site_record(layout, removed_run_id).removed_at <= time.time()

        run_id = client.submit_run("protein", "rna", protein_dataset="cells", rna_dataset="cells").run_id
        expected_reason = "site rna: the certificate of its partner is revoked"
        wait_until(lambda: (status := client.get_status(run_id)).is_terminal or status.reason == expected_reason)
        status = client.get_status(run_id)
        assert not status.is_terminal and status.rounds == 0
    finally:
        cluster.stop_processes()
