"""No command acts on the directories or processes of a node that it was not given."""

import re
import shutil
import socket
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedmatch.cli.node import create_node
from fedmatch.cli.serve import _run_node
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.state.identity import claim_mirror
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.transport.config import NodeConfig, load_node_config, write_node_config
from tests.site.sites import create_site
from tests.system.commands import run_command


def test_second_site_cannot_use_a_mirror(tmp_path):
    servers, mirror = ["hub=https://127.0.0.1:8443"], tmp_path / "second-disk"
    create_node("site", tmp_path / "south", "south", servers, mirror)
    with pytest.raises(InputError, match="is the mirror of site south"):
        create_node("site", tmp_path / "west", "west", servers, mirror)
    layout = create_site(tmp_path)
    write_node_config(layout.directory, replace(layout.config, mirror_directory=str(mirror), servers=()))
    assert (
        "mirror of site south" in run_command("site", "serve", "--directory", layout.directory, expected_code=2).stderr
    )


def test_copy_of_a_cluster_has_its_own_nodes(tmp_path):
    LocalCluster.create(tmp_path / "original", ["north"], 1, 1, NodeConfig())
    cluster = LocalCluster(shutil.copytree(tmp_path / "original", tmp_path / "copy"))
    for process in cluster.processes.values():
        for path in (process.command[-1], process.node_directory, process.data_directory):
            assert Path(path).is_relative_to(tmp_path / "copy")


def test_site_whose_dataset_was_removed_is_not_prepared_again(archive):
    options = "--directory", archive.get_node_directory("rna")
    run_command("site", "remove-run", *archive.run_ids.values(), *options, expected_code=3)
    run_command("site", "remove-dataset", "cells", *options, expected_code=3)
    assert archive.get_cluster().list_unprepared_sites() == set()


def test_failed_start_leaves_the_running_nodes_alone(tmp_path):
    cluster = LocalCluster.create(tmp_path, [], 2, 0, NodeConfig())
    port = load_node_config(Path(cluster.processes["server-2"].node_directory)).listen_port
    cluster.start_processes(["server-1"])
    try:
        with socket.create_server(("127.0.0.1", port)), pytest.raises(UnavailableError, match="server-2 exited"):
            start_cluster(LocalCluster(tmp_path))
        assert cluster.find_process("server-1") is not None
    finally:
        cluster.stop_processes()


def test_backup_adds_no_secret_to_the_directory_that_is_copied_to_a_site(tmp_path):
    (tmp_path / "inventory.toml").write_text(
        '[[nodes]]\nname = "hub"\nrole = "server"\nhost = "127.0.0.1"\nport = 8443\n'
        '[[nodes]]\nname = "solver"\nrole = "shard"\nhost = "127.0.0.1"\n'
        '[[nodes]]\nname = "north"\nrole = "site"\nhost = "127.0.0.1"\n'
    )
    run_command("cluster", "deploy", "--inventory", tmp_path / "inventory.toml", "--directory", tmp_path / "output")
    run_command("backup", "--directory", tmp_path / "output/nodes/north", "--output", tmp_path / "north.zip")
    assert not list(tmp_path.rglob("secret*"))


@pytest.mark.parametrize("name", ["data", "mirror"])
def test_site_cannot_use_a_directory_of_another_site_for_its_data(archive, name):
    protein, rna = (load_layout(archive.get_node_directory(site)) for site in ("protein", "rna"))
    claim_mirror(protein, "protein")
    layout = SiteLayout(rna.directory, replace(rna.config, data_directory=str(protein.directory / name)))
    with pytest.raises(InputError, match="of site protein"):
        claim_mirror(layout, "rna")


@pytest.mark.parametrize(
    ("name", "role", "setting"),
    [("server-1", "server", "data_directory"), ("rna", "site", "data_directory"), ("rna", "site", "mirror_directory")],
)
def test_copy_of_a_serving_node_cannot_use_its_directories(archive, tmp_path, monkeypatch, name, role, setting):
    monkeypatch.setattr("fedmatch.transport.service.run_service", lambda *_: None)
    monkeypatch.setattr("fedmatch.storage.files._LOCK_TIMEOUT_SECONDS", 0)
    config = load_node_config(original := archive.get_node_directory(name))
    shared_directory, copy = original / getattr(config, setting), shutil.copytree(original, tmp_path / "copy")
    write_node_config(copy, replace(config, **{setting: str(shared_directory)}))
    shutil.rmtree(copy / getattr(config, setting))  # A site would refuse to start because of this former directory.
    _run_node(original, role, lambda _: None)
    with pytest.raises(InputError, match=re.escape(f"already serving {shared_directory}")):
        _run_node(copy, role, lambda _: None)
