import shutil

import psutil
import pytest
from msgspec.structs import replace

from fedmatch.datasets.preparation import prepare
from fedmatch.deploy.nodes import write_open_policy
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import Link, Parameters, Spec
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.sites import create_site, prepare_counts


@pytest.fixture
def layout(tmp_path):
    layout = create_site(tmp_path)
    write_open_policy(layout.directory, min_metacell_donors=1)
    return layout


def create_request(site, info):
    links = tuple(Link(name, (name,)) for name in info.linkable_features[:5])
    spec = Spec(info.digest, "0" * 64, links, Parameters(), algorithm_version=2)
    return RunRequest("nonce", "researcher", site, "rna", spec)


def test_open_files_do_not_grow_with_the_dataset_count(layout):
    infos = [prepare_counts(layout, f"d{seed}", generate_counts(300, seed=seed)[0], None).info for seed in range(5)]
    descriptor_count, registry = psutil.Process().num_fds(), DatasetRegistry(layout, "north", 1)
    datasets = [registry.authorize_run(create_request("north", info)) for info in infos]
    assert all(dataset.neighbors.any() and dataset.cell_components[:].any() for dataset in datasets)
    assert psutil.Process().num_fds() <= descriptor_count


def test_run_on_a_version_1_dataset_is_refused_with_the_command(archive):
    layout = load_layout(archive.get_node_directory("protein"))
    request = create_request("protein", find_registration(layout, "cells").info)
    with pytest.raises(RejectionError, match=r"format version 1.*fedmatch site prepare") as error:
        DatasetRegistry(layout, "protein", 1).authorize_run(request)
    assert error.value.kind == "refused"
    assert str(layout.directory) not in str(error.value)


def test_run_below_a_raised_floor_is_refused_with_the_command(layout):
    request = create_request("north", prepare_counts(layout, "cells", generate_counts(300)[0], None).info)
    write_policy(layout.policy_path, replace(load_policy(layout.policy_path), min_metacell_size=11))
    with pytest.raises(RejectionError, match=r"at least 11 cells.*fedmatch site prepare"):
        DatasetRegistry(layout, "north", 1).authorize_run(request)


def test_dataset_is_restored_from_its_source_after_the_links_table_has_changed(layout, monkeypatch):
    registration = prepare_counts(layout, "cells", generate_counts(300)[0], None, side="rna")
    for root in layout.dataset_roots:
        shutil.rmtree(root)
    monkeypatch.setattr(prepare, "select_linkable_genes", lambda names, extra_genes: names[:10])
    restore_dataset(layout, registration, thread_count=1)
    assert open_dataset(layout, registration.info.digest).linkable_features == registration.info.linkable_features
