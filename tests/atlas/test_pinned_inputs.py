"""A version's labels come from one import, and its axes continue the last ones that a site could export."""

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

import fedmatch
from fedmatch.errors import InputError
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import load_result
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import write_site
from tests.atlas.consortium import complete_atlas, run_consortium, wait_for_status
from tests.system.commands import wait_until
from tests.system.release_cluster import change_policy, get_directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_consortium(tmp_path_factory.mktemp("atlas") / "cluster", 4, 1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return fedmatch.Client(cluster.directory)


def list_labels(cluster, site, version=None):
    return set(load_atlas(get_directory(cluster, site), "labels", version).obs["atlas_label"].dropna())


def test_update_of_a_paused_atlas_keeps_its_exported_axes(cluster, client):
    directory, datasets = get_directory(cluster, "rna-2"), ["protein-1", "rna-1", "rna-2"]
    with change_policy(cluster, "rna-1", released_labels=()):
        client.submit_atlas("axes", "label", datasets=datasets, labels_from="rna")
        status = wait_for_status(client, "axes", lambda status: status.embedding == "complete")
        assert status.state != "succeeded"
        first = load_atlas(directory, "axes")
        client.update_atlas("axes", drop="rna-1")
        complete_atlas(client, "axes")
    second = load_atlas(directory, "axes")
    assert second.uns["atlas"]["axis_shift"] < 0.5
    assert np.linalg.norm(first.obsm["X_atlas"] - second.obsm["X_atlas"], axis=1).mean() < 0.5


def test_export_warns_of_an_inconclusive_run_of_other_datasets(cluster, client):
    pair, directory = ["protein-1", "rna-1"], get_directory(cluster, "rna-1")
    links = [(link.protein, link.genes[0]) for link in client.plan_run(*pair).links.links]
    wrong_links = [(marker, gene) for (marker, _), (_, gene) in zip(links, reversed(links), strict=True)]
    options = {"datasets": pair, "labels_from": "protein", "accept_conflicting_links": True}
    client.submit_atlas("doubtful", "label", links=wrong_links[:8], accept_inconclusive=True, **options)
    complete_atlas(client, "doubtful")
    client.update_atlas("doubtful", links=links)
    complete_atlas(client, "doubtful")
    store = create_alignment_store(load_layout(directory))
    first, second = map(store.read_file, keys := store.list_names("*.doubtful.*"))
    assert first.has_inconclusive_run and "warning" not in load_atlas(directory, "doubtful").uns["atlas"]
    store.write_file(keys[1], replace(second, has_inconclusive_run=True))  # As from a third dataset's summary.
    assert "run of other datasets that is inconclusive" in load_atlas(directory, "doubtful").uns["atlas"]["warning"]


def test_version_has_the_labels_of_one_import(cluster, client, tmp_path):
    def import_labels(prefix, **other_columns):
        cells = source.copy()
        cells.obs["label"] = prefix + cells.obs["label"].astype(str)
        cells.obs = cells.obs.assign(**other_columns)
        cells.write_h5ad(path)
        previous = client.list_datasets().get("rna-1/edited")
        register_dataset(layout, "edited", str(path), options, thread_count=1)
        wait_until(lambda: client.list_datasets().get("rna-1/edited") != previous)

    layout, path = load_layout(get_directory(cluster, "rna-1")), tmp_path / "cells.h5ad"
    registration = find_registration(layout, "synthetic")
    write_site(registration.source, path, thread_count=1)
    source, options = anndata.read_h5ad(path), registration.options
    with change_policy(cluster, "rna-1", datasets=("*",)):
        import_labels("old ")
        client.submit_atlas("labels", "label", datasets=["protein-1", "rna-1/edited"], labels_from="rna")
        (run,) = complete_atlas(client, "labels").runs
        expected = client.load_atlas_map("labels").obs
        import_labels("old ", note="unrelated")
        assert client.load_atlas_map("labels").obs.equals(expected)
        client.transfer_labels(run.run_id, "label")
        assert "notice" not in load_atlas(get_directory(cluster, "protein-1"), "labels").uns["atlas"]
        import_labels("new ")
        client.transfer_labels(run.run_id, "label")
        notice = load_atlas(get_directory(cluster, "protein-1"), "labels").uns["atlas"]["notice"]
        assert notice == "this version lacks the corrected labels of rna-1/edited; run `fedmatch atlas update`"
        with pytest.raises(InputError, match=r"annotations of dataset edited have changed .* `fedmatch atlas update`"):
            client.load_atlas_map("labels")
        assert client.update_atlas("labels").version == 2
        assert complete_atlas(client, "labels").runs[0].run_id == run.run_id
        assert {label[:3] for label in list_labels(cluster, "protein-1")} == {"new"}
        assert {label[:3] for label in list_labels(cluster, "protein-1", 1)} == {"old"}
        labels = load_result(get_directory(cluster, "protein-1"), run.run_id).obs["match_label"].dropna()
        assert {label[:3] for label in labels} == {"new"}

        with change_policy(cluster, "rna-1", released_labels=()):
            client.update_atlas("labels", add="protein-2")
            import_labels("third ")
        wait_for_status(client, "labels", lambda status: any("have changed" in (r.reason or "") for r in status.runs))
        assert client.wait_for_atlas("labels", timeout_seconds=120).state == "failed"
        client.update_atlas("labels")
        complete_atlas(client, "labels")
        assert {label[:3] for site in ("protein-1", "protein-2") for label in list_labels(cluster, site)} == {"thi"}
