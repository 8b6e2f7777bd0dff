"""An atlas in a consortium in which a server and a site still run the previous release."""

import subprocess
import sys

import pytest

import fedmatch
from fedmatch.deploy.nodes import get_start_arguments
from fedmatch.errors import UnavailableError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.atlas_export import load_atlas
from tests.archives.archive import RELEASES, extract_archive, extract_atlases
from tests.archives.previous_release import extract_previous_release
from tests.atlas.consortium import complete_atlas, wait_for_status

SCRIPT = "import fedmatch.method.self_test as test; test.check_kernels = bool; import fedmatch.__main__"
"""The previous release computes nothing here, and its self-test would compile every kernel."""


def test_atlas_names_each_node_to_upgrade_and_then_succeeds(tmp_path):
    archive = extract_archive(tmp_path / "archive", RELEASES[-1])
    cluster, client = archive.get_cluster(), fedmatch.Client(archive.directory)
    python_path, commands = extract_previous_release(tmp_path / "previous")["PYTHONPATH"], {}
    for name in ("server-2", "rna"):
        process = cluster.processes[name]
        commands[name], arguments = process.command, get_start_arguments(process.role, archive.get_node_directory(name))
        process.command = ["env", f"PYTHONPATH={python_path}", sys.executable, "-P", "-c", SCRIPT, *arguments]

    def upgrade_node(name):
        cluster.check_processes()
        cluster.stop_processes([name])
        cluster.processes[name].command = commands[name]
        cluster.start_processes([name])
        cluster.wait_until_ready()

    def submit_atlas():
        return client.submit_atlas("immune", "label", links=archive.links, embedding=False)

    cluster.start_processes()
    try:
        cluster.wait_until_ready()
        with pytest.raises(UnavailableError, match="not answered: server-2; server server-2 has an older release"):
            submit_atlas()
        upgrade_node("server-2")
        submit_atlas()
        status = wait_for_status(client, "immune", lambda status: status.waiting_for == ("rna",))
        assert status.state == "paused"
        assert status.runs[0].reason == "site rna has an older release of fedmatch and must be upgraded"
        upgrade_node("rna")
        complete_atlas(client, "immune")
        for site in SIDES:
            assert load_atlas(archive.get_node_directory(site), "immune").obs["atlas_label"].notna().mean() > 0.5
    finally:
        cluster.stop_processes()


def test_stored_outcomes_need_no_upgraded_site_and_an_old_client_is_told_to_upgrade(tmp_path):
    archive = extract_atlases(tmp_path / "archive")
    cluster, environment = archive.get_cluster(), extract_previous_release(tmp_path / "previous")
    previous_command = ["env", f"PYTHONPATH={environment['PYTHONPATH']}", sys.executable, "-P", "-c", SCRIPT]
    for name in cluster.list_names("site"):
        cluster.processes[name].command = [
            *previous_command,
            *get_start_arguments("site", archive.get_node_directory(name)),
        ]
    cluster.start_processes()
    try:
        cluster.wait_until_ready()
        client = fedmatch.Client(archive.directory)
        states = {status.name: status.state for status in client.list_atlases()}
        assert states == {"immune": "succeeded", "cancelled": "cancelled", "unfinished": "paused"}
        with pytest.raises(UnavailableError, match="not confirmed; repeat it: it has not been stored by protein-2"):
            client.cancel_atlas("unfinished")
        arguments = "atlas", "cancel", "immune", "--cluster", archive.directory
        result = subprocess.run([*previous_command, *arguments], capture_output=True, text=True, check=False)
        assert result.returncode == 3
        assert "the client of researcher researcher has an older release" in " ".join(result.stderr.split())
    finally:
        cluster.stop_processes()
