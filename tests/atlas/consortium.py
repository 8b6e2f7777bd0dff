"""A local consortium of small simulated sites under the default floors."""

import shutil
from contextlib import contextmanager
from pathlib import Path

from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.site.atlas_export import export_atlas, load_atlas
from fedmatch.transport.config import NodeConfig
from tests.system.commands import wait_until
from tests.system.release_cluster import get_directory

CELL_COUNT = 5000
TIMEOUT_SECONDS = 240


@contextmanager
def run_consortium(directory, site_count, server_count):
    """The sites are protein-1, rna-1, protein-2 and so on."""
    sites = describe_sites([CELL_COUNT] * site_count)
    cluster = LocalCluster.create(directory, list(sites), server_count, 1, NodeConfig())
    prepare_sites(cluster, sites, 60_000)
    start_cluster(cluster)
    try:
        yield cluster
    finally:
        cluster.stop_processes()


def kill_nodes(cluster, *names):
    for name in names:
        cluster.find_process(name).kill()
    wait_until(lambda: not any(map(cluster.find_process, names)))


def erase_data_directory(cluster, name):
    directory = Path(cluster.processes[name].data_directory)
    shutil.rmtree(directory)
    directory.mkdir()


def restart_nodes(cluster):
    cluster.start_processes()
    cluster.wait_until_ready()


def wait_for_status(client, name, condition):
    return wait_until(lambda: condition(status := client.get_atlas_status(name)) and status, TIMEOUT_SECONDS)


def complete_atlas(client, name):
    status = client.wait_for_atlas(name, timeout_seconds=TIMEOUT_SECONDS)
    assert status.state == "succeeded", status
    return status


def read_exports(cluster, name, output_directory):
    """Return the bytes of each site's CSV export, and those of its embedding."""
    exports = {}
    for site in cluster.list_names("site"):
        export_atlas(directory := get_directory(cluster, site), name, path := output_directory / f"{site}.csv")
        exports[site] = path.read_bytes(), load_atlas(directory, name).obsm["X_atlas"].tobytes()
    return exports
