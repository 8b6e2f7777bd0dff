"""`fedmatch cluster deploy`."""

import configparser
import json
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedmatch import Client
from fedmatch.deploy.deployment import Inventory, Worker, load_inventory, write_deployment
from fedmatch.deploy.nodes import Node
from fedmatch.deploy.ports import PortReservations
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.governance.policy import Policy, load_policy
from fedmatch.site.storage.workers import WorkerConfig, list_worker_directories, read_worker_config, remove_worker
from fedmatch.transport.config import ServerAddress, load_node_config, write_node_config
from tests.system.commands import run_command, wait_until


def format_node(name, role, host="127.0.0.1", **fields):
    lines = [f'name = "{name}"', f'role = "{role}"', f'host = "{host}"', *(f"{k} = {v}" for k, v in fields.items())]
    return "\n".join(["[[nodes]]", *lines, ""])


def list_shards(directory):
    with suppress(UnavailableError):
        return [shard.name for overview in Client(directory).get_overviews() for shard in overview.shards]
    return None


def test_start_scripts_form_a_cluster_that_a_shard_joins_later(tmp_path):
    reservations = PortReservations()
    port = reservations.reserve_port()
    directory, inventory = tmp_path / "consortium", tmp_path / "inventory.toml"
    inventory.write_text(
        f'install_directory = "{directory}/nodes"\nexecutable = "{Path(sys.executable).with_name("fedmatch")}"\n'
        'listen_host = "127.0.0.1"\n'
        + format_node("hub", "server", port=port)
        + format_node("hospital", "site", has_own_key="true")
    )
    run_command("cluster", "deploy", "--inventory", inventory, "--directory", directory)
    assert not (directory / "nodes/hospital/key.pem").exists()
    assert [server.name for server in load_node_config(directory / "nodes/hospital").servers] == ["hub"]
    certificate = (directory / "nodes/hub/certificate.pem").read_bytes()
    processes = [subprocess.Popen([directory / "nodes/hub/start.sh"])]
    try:
        wait_until(lambda: list_shards(directory / "researcher") == [])
        inventory.write_text(inventory.read_text() + format_node("worker", "shard"))
        run_command("cluster", "deploy", "--inventory", inventory, "--directory", directory)
        processes.append(subprocess.Popen([directory / "nodes/worker/start.sh"]))
        wait_until(lambda: list_shards(directory / "researcher") == ["worker"])
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    assert (directory / "nodes/hub/certificate.pem").read_bytes() == certificate


HUB, SPARE = Node("hub", "server", "hub.example", port=1), Node("spare", "server", "spare.example", port=1)
SITE = Node("north", "site", "north.example")


@pytest.mark.parametrize("has_baseline", [True, False])
@pytest.mark.parametrize("name", ["nodes/north", "researcher", "."])
def test_repeated_deployment_keeps_edited_settings(tmp_path, name, has_baseline):
    write_deployment(Inventory((HUB, SITE)), tmp_path)
    settings = {"mirror_directory": "/mnt/b", "data_directory": "/mnt/a", "proxy": "http://proxy.example:1"}
    settings |= {"thread_count": 3, "metrics_port": 9, "listen_host": "127.0.0.2", "round_deadline_seconds": 7.0}
    write_node_config(tmp_path / name, replace(load_node_config(tmp_path / name), **settings))
    if not has_baseline:  # Release 0.2.0 wrote none.
        (tmp_path / "generated.json").unlink(missing_ok=True)
    write_deployment(Inventory((HUB, SPARE, SITE)), tmp_path)
    config = load_node_config(tmp_path / name)
    assert {key: getattr(config, key) for key in settings} == settings
    assert [server.name for server in config.servers] == ["hub"]


def test_repeated_deployment_changes_addresses_but_not_the_list_of_servers(tmp_path):
    write_deployment(Inventory((HUB, SITE)), tmp_path)
    added = SPARE, Node("south", "site", "south.example"), Node("worker", "shard", "worker.example")
    write_deployment(Inventory((replace(HUB, port=2), SITE, *added)), tmp_path)
    for name in (".", "researcher", "nodes/north", "nodes/south", "nodes/worker"):
        assert load_node_config(tmp_path / name).servers == (ServerAddress("hub", "https://hub.example:2"),)


def test_changes_of_the_inventory_are_merged_with_edits(tmp_path):
    write_deployment(Inventory((HUB, replace(SPARE, port=2), replace(SITE, metrics_port=9))), tmp_path)
    directory, gateway = tmp_path / "nodes/north", ServerAddress("hub", "https://gateway.example:2")
    write_node_config(directory, replace(load_node_config(directory), servers=(gateway,)))
    unit_path = directory / "fedmatch-north.service"
    unit_path.write_text(unit_path.read_text().replace("MemoryMax=90%", "MemoryMax=8G"))
    write_deployment(Inventory((HUB, SPARE, SITE), user="steward", round_deadline_seconds=30), tmp_path)
    config = load_node_config(directory)
    assert config.servers == (gateway, ServerAddress("spare", "https://spare.example:1"))
    assert (config.metrics_port, config.round_deadline_seconds) == (None, 30)
    assert {"User=steward", "MemoryMax=8G"} <= set(unit_path.read_text().splitlines())


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("deployment")
    write_deployment(Inventory((Node("hub", "server", "127.0.0.1", port=1),)), directory)
    return directory


def test_researcher_directory_holds_no_other_private_key(deployment):
    keys = [path.read_bytes() for path in (deployment / "researcher").rglob("*") if b"PRIVATE" in path.read_bytes()]
    assert keys == [(deployment / "key.pem").read_bytes()]


def test_systemd_unit_has_no_start_limit(deployment):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(deployment / "nodes/hub/fedmatch-hub.service")
    assert (unit["Unit"]["StartLimitIntervalSec"], unit["Service"]["Restart"]) == ("0", "always")


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (format_node("a", "shard"), "no server"),
        (format_node("a", "server"), "needs a port"),
        (format_node("a", "server", port=1) + format_node("a", "shard"), "the name a"),
        (format_node("a", "server", port=1) + format_node("b", "shard", port=1), "127.0.0.1:1"),
        (format_node("../a", "server", port=1), "name"),
        ('executable = "/bin/true; reboot"\n' + format_node("a", "server", port=1), "executable"),
    ],
)
def test_invalid_inventory_names_its_cause(tmp_path, content, cause):
    (tmp_path / "inventory.toml").write_text(content)
    with pytest.raises(InputError, match=cause):
        load_inventory(tmp_path / "inventory.toml")


def test_workers_of_an_inventory_keep_their_keys_and_stay_removed(tmp_path):
    nodes = Node("hub", "server", "hub.example", 8443), Node("north", "site", "north.example")
    workers = tuple(Worker(name, "north", f"{name}.example", 8445) for name in ("w1", "w2"))
    write_deployment(Inventory(nodes, workers), tmp_path)
    site_directory, worker_directory = tmp_path / "nodes/north", tmp_path / "nodes/w1"
    key = (worker_directory / "key.pem").read_bytes()
    assert "site worker --directory /var/lib/fedmatch/w1" in (worker_directory / "start.sh").read_text()
    assert "MemorySwapMax=0" in (worker_directory / "fedmatch-w1.service").read_text()
    remove_worker(site_directory, "w2")
    write_deployment(Inventory(nodes, (replace(workers[0], port=8446), workers[1])), tmp_path)
    assert (worker_directory / "key.pem").read_bytes() == key
    assert [read_worker_config(path).port for path in list_worker_directories(site_directory)] == [8446]
    assert run_command("check", "--directory", worker_directory).stdout.startswith("ok")


@pytest.mark.parametrize("revoker", ["steward", "inventory"])
def test_copy_of_generated_files_admits_no_revoked_worker(tmp_path, revoker):
    def deploy_workers(*workers):
        write_deployment(Inventory(nodes, workers), tmp_path / "consortium")
        shutil.copytree(tmp_path / "consortium/nodes/north", tmp_path / "host", dirs_exist_ok=True)
        return [path.name for path in list_worker_directories(tmp_path / "host")]

    nodes = Node("hub", "server", "hub.example", 8443), Node("north", "site", "north.example")
    worker = Worker("w1", "north", "w1.example", 8445)
    assert deploy_workers(worker) == ["w1"]
    if revoker == "steward":
        remove_worker(tmp_path / "host", "w1")
        assert deploy_workers(worker) == []
    assert deploy_workers() == []
    assert deploy_workers(worker) == ["w1"]


@pytest.mark.parametrize("keeps_first_site", [False, True])
def test_worker_that_moves_to_another_site_gets_new_keys(tmp_path, keeps_first_site):
    hub = Node("hub", "server", "hub.example", 8443)
    north, south = (Node(name, "site", f"{name}.example") for name in ("north", "south"))
    write_deployment(Inventory((hub, north, south), (worker := Worker("w1", "north", "w1.example", 8445),)), tmp_path)
    nodes = (hub, south, *[north] * keeps_first_site)
    write_deployment(Inventory(nodes, (replace(worker, site="south"),)), tmp_path)
    assert not list_worker_directories(tmp_path / "nodes/north")
    assert read_worker_config(tmp_path / "nodes/south/workers/w1") == read_worker_config(tmp_path / "nodes/w1")


def test_worker_with_an_invalid_host_is_refused():
    with pytest.raises(InputError, match="invalid host"):
        WorkerConfig("w1", "w1..example", 8445, "0.0.0.0")


def test_inventory_admits_no_worker_at_a_site_with_its_own_key():
    nodes = Node("hub", "server", "hub.example", 8443), Node("north", "site", "north.example", has_own_key=True)
    with pytest.raises(ValueError, match="site add-worker"):
        Inventory(nodes, (Worker("w1", "north", "w1.example", 8445),))


def test_redeployment_adds_new_directives_once_and_follows_the_mirror(tmp_path):
    inventory = Inventory((Node("hub", "server", "hub.example", 8443), Node("north", "site", "north.example")))
    write_deployment(inventory, tmp_path)
    directory, baseline_path = tmp_path / "nodes/north", tmp_path / "generated.json"
    path, baseline = directory / "fedmatch-north.service", json.loads(baseline_path.read_text())

    def remove_directives(lines):
        return [line for line in lines if not line.startswith(("OOMPolicy=", "RequiresMountsFor="))]

    def read_unit():
        (unit := configparser.ConfigParser(interpolation=None)).read(path)
        return unit

    baseline["lines"] = {key: remove_directives(lines) for key, lines in baseline["lines"].items()}
    baseline_path.write_text(json.dumps(baseline))
    path.write_text("\n".join(remove_directives(path.read_text().splitlines())))
    write_deployment(inventory, tmp_path)
    assert read_unit()["Service"]["OOMPolicy"] == "continue"
    path.write_text(path.read_text().replace("OOMPolicy=continue\n", ""))
    write_node_config(directory, replace(load_node_config(directory), mirror_directory="/mnt/second disk/100%"))
    write_deployment(inventory, tmp_path)
    assert "OOMPolicy" not in read_unit()["Service"]
    assert read_unit()["Unit"]["RequiresMountsFor"] == "/var/lib/fedmatch/north/data '/mnt/second disk/100%%'"


def test_site_gets_a_template_that_forbids_everything_and_no_policy(tmp_path):
    write_deployment(Inventory((Node("hub", "server", "hub", 1), Node("north", "site", "north"))), tmp_path)
    (path,) = tmp_path.rglob("policy*.toml")
    assert path == tmp_path / "nodes/north/policy.template.toml" and load_policy(path) == Policy()
