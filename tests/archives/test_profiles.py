"""A request for profiles while a consortium of the previous release is upgraded, one role after another."""

import os
from contextlib import suppress
from unittest import mock

import msgspec

import fedmatch
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.protocol.spec import SIDES
from fedmatch.releases.selection import create_selection
from fedmatch.site.export import load_result
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.previous_release import extract_previous_release
from tests.archives.write_archive import is_ready
from tests.system.commands import run_command, wait_until


def repeat_run(archive, client):
    """Prepare the RNA dataset again as `site datasets` advises, and return the id of a run on its successor."""
    directory = archive.get_node_directory("rna")
    assert "releases no genes or markers" in run_command("site", "datasets", "--directory", directory).stdout
    options = "--side", "rna", "--name", "cells", "--donor-column", "donor", "--lineages", "T,NK,B,myeloid"
    run_command("site", "prepare", archive.directory / "sources" / "rna.h5ad", "--directory", directory, *options)
    digest = find_registration(load_layout(directory), "cells").info.digest.encode()
    wait_until(lambda: is_ready(client) and digest in client.plan_run(*SIDES).signed_request.body)
    return client.wait_for_run(client.submit_run(*SIDES).run_id, timeout_seconds=120).run_id


def test_request_names_each_node_to_upgrade_and_then_the_policy_key(tmp_path):
    archive = extract_archive(tmp_path / "archive", RELEASES[-1])
    cluster, client, run_id = archive.get_cluster(), fedmatch.Client(archive.directory), archive.run_ids["succeeded"]

    def wait_for_error(error_type, message):
        def has_error():
            with suppress(UnavailableError):
                try:
                    client.impute_genes(run_id)
                except error_type as error:
                    return message in str(error)

        wait_until(has_error)

    def upgrade_nodes(*names):
        cluster.stop_processes(names)
        cluster.start_processes(names)

    try:
        with mock.patch.dict(os.environ, extract_previous_release(tmp_path / "previous")):
            cluster.start_processes(["server-1", "server-2", "protein", "rna"])
        wait_for_error(PolicyError, "released_gene_profiles")
        upgrade_nodes("server-1", "server-2", "rna")
        wait_for_error(UnavailableError, "site protein has an older release of fedmatch and must be upgraded")
        upgrade_nodes("protein")
        wait_for_error(PolicyError, "once the site has prepared it again")
        cluster.start_processes(["shard-1"])
        run_id = repeat_run(archive, client)
        wait_for_error(PolicyError, "released_gene_profiles")
        path = load_layout(archive.get_node_directory("rna")).policy_path
        write_policy(path, msgspec.structs.replace(load_policy(path), released_gene_profiles=("*",)))
        client.impute_genes(run_id)
        result = load_result(archive.get_node_directory("protein"), run_id, selection=create_selection("*"))
        assert result.obsm["match_imputed"].notna().eq(result.obs["match_pair"] >= 0, axis=0).all(axis=None)
    finally:
        cluster.stop_processes()
