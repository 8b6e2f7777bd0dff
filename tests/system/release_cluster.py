"""A cluster whose sites "protein" and "rna" have the files of a directory as their dataset "cells"."""

from contextlib import contextmanager

import msgspec

from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.spec import SIDES
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.config import NodeConfig


@contextmanager
def serve_files(data_directory):
    cluster = LocalCluster.create(data_directory.parent / "cluster", SIDES, 1, 1, NodeConfig())
    for side in SIDES:
        source, options = (
            str(data_directory / f"{side}.h5ad"),
            PrepareOptions(side, min_metacell_donors=3, donor_column="donor"),
        )
        register_dataset(load_layout(get_directory(cluster, side)), "cells", source, options, thread_count=1)
    start_cluster(cluster)
    try:
        yield cluster
    finally:
        cluster.stop_processes()


def complete_run(client):
    status = client.wait_for_run(client.submit_run(*SIDES).run_id)
    assert status.state == "succeeded"
    return status.run_id


def get_directory(cluster, name):
    return get_node_directory(cluster.directory, name)


@contextmanager
def change_policy(cluster, site, **fields):
    path = load_layout(get_directory(cluster, site)).policy_path
    policy = load_policy(path)
    write_policy(path, msgspec.structs.replace(policy, **fields))
    try:
        yield
    finally:
        write_policy(path, policy)
