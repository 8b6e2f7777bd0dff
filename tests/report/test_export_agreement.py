"""A report agrees with the export of the same run, at sites with different lineages and with filters."""

import json
import random
import shutil
from unittest import mock

import anndata
import numpy as np
import pytest

from fedmatch import Client
from fedmatch.cli.report import write_report
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.report.summary import fetch_summary
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import NodeConfig
from tests.report.samples import read_rows
from tests.system.commands import run_command

LINEAGES = {"protein": "T,NK,myeloid,endothelial,stromal", "rna": "T,NK,B,endothelial,stromal"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    sources = tmp_path_factory.mktemp("agreement") / "sources"
    simulate_pair(sources, 8000, 1, "missing-lineage", thread_count=1)
    protein = anndata.read_h5ad(sources / "protein.h5ad")
    scans, x, y = np.indices((5, 40, 40)).reshape(3, -1)[:, np.random.default_rng(0).permutation(8000)]
    protein.obs = protein.obs[["donor", "label"]].assign(aufnahme=scans)
    protein.obsm["spatial"] = np.column_stack([x, y]) + np.random.default_rng(1).uniform(0, 0.7, (8000, 2))
    protein.write_h5ad(sources / "protein.h5ad")
    cluster = LocalCluster.create(sources.parent / "cluster", SIDES, 1, 1, NodeConfig(thread_count=1))
    for side in SIDES:
        directory = get_node_directory(cluster.directory, side)
        with mock.patch("secrets.token_bytes", random.Random(side).randbytes):  # The secret seeds the noise.
            load_site_secret(load_layout(directory))
        options = "--directory", directory, "--side", side, "--name", "tissue"
        options += "--donor-column", "donor", "--lineages", LINEAGES[side]
        run_command("site", "prepare", sources / f"{side}.h5ad", *options)
    return cluster


@pytest.fixture(scope="module")
def runs(cluster):
    """Return the researcher's summary of each run. The cluster is stopped, because a site's report needs none."""
    filters = {
        "lineages": {},
        "one filter": {"protein_where": "label=Endothelial"},
        "two filters": {"protein_where": "label=Endothelial,CD4 naive", "rna_where": "label=Endothelial"},
    }
    try:
        start_cluster(cluster)
        client, summaries = Client(cluster.directory), {}
        for name, options in filters.items():
            status = client.wait_for_run(client.submit_run(*SIDES, **options).run_id, timeout_seconds=300)
            assert status.state == "succeeded", status.reason
            client.transfer_labels(status.run_id, "label")
            summaries[name] = fetch_summary(client, status.run_id)
    finally:
        cluster.stop_processes()
    return summaries


@pytest.fixture
def open_site_report(open_report, tmp_path, capsys):
    def open_page(directory, run_id):
        capsys.readouterr()
        write_report(run_id, site_directory=directory, output_path=tmp_path / "report.html", as_json=True)
        return json.loads(capsys.readouterr().out), open_report((tmp_path / "report.html").read_text())

    return open_page


@pytest.mark.parametrize("side", SIDES)
@pytest.mark.parametrize("name", ["lineages", "one filter", "two filters"])
def test_sites_report_has_the_numbers_and_warnings_of_its_export(cluster, runs, open_site_report, name, side):
    directory, run = get_node_directory(cluster.directory, side), runs[name]
    export, (summary, page) = load_result(directory, run.run_id), open_site_report(directory, run.run_id)
    is_matched = export.obs["match_pair"] >= 0
    assert f"{is_matched.mean():.1%}" in page.locator(".tiles").inner_text()

    metacell_count = load_stored_result(directory, run.run_id).dataset.shared_metacell_count
    row = read_rows(page.locator("#coverage"))[SIDES.index(side)]
    assert row[1].removeprefix("about ") == f"{metacell_count:,}"
    assert row[-1] == f"{len(export.uns['match']['pair_metacells']) / metacell_count:.1%}"

    matched_populations = set(export.obs["match_population"][is_matched])
    table = page.locator("#support > details").nth(SIDES.index(side))
    results = {int(row[0]): row[4] == "matched" for row in read_rows(table)}
    assert results == {population: population in matched_populations for population in results}
    assert results == {row["population"]: row["is_matched"] for row in summary["populations"] if row["side"] == side}
    unmatched_count = len(results.keys() - matched_populations)
    assert table.locator("summary").first.inner_text().startswith(f"{side}: {unmatched_count} of {len(results)} ")

    verdict = page.locator("#verdict")
    for key in ("filter_warning", "unmatched_lineages", "unmatched_populations"):
        assert all(phrase in verdict.inner_text() for phrase in export.uns["match"].get(key, "").split("; "))
    for cell_filter in filter(None, map(run.spec.get_filter, SIDES)):
        assert str(cell_filter) in verdict.inner_text()
    if (name, side) == ("two filters", "protein"):
        assert "filter_warning" in export.uns["match"]
        assert verdict.get_attribute("data-state") != "succeeded"


def test_researchers_report_counts_the_populations_that_a_filter_leaves_out(cluster, runs):
    run = runs["one filter"]
    export = load_result(get_node_directory(cluster.directory, "protein"), run.run_id)
    is_paired = export.obs["match_metacell"].isin(export.uns["match"]["pair_metacells"])
    rows = [row for row in run.populations if row.side == "protein"]
    matched = {row.population for row in rows if row.is_matched}
    populations = export.obs["match_population"]
    assert set(populations[is_paired]) <= matched <= set(populations[export.obs["match_reason"] != "filtered"])
    assert len(matched) < len(rows) / 2


def test_report_warns_of_the_lost_release_for_which_the_export_is_refused(cluster, runs, open_site_report):
    directory, run_id = get_node_directory(cluster.directory, "protein"), runs["lineages"].run_id
    release_directories = list(directory.glob(f"**/releases/{run_id}"))
    try:
        for path in release_directories:
            shutil.move(path, path.with_suffix(".moved"))
        with pytest.raises(InputError, match="are lost or corrupt"):
            load_result(directory, run_id)
        verdict = open_site_report(directory, run_id)[1].locator("#verdict")
    finally:
        for path in release_directories:
            shutil.move(path.with_suffix(".moved"), path)
    assert "are lost or corrupt" in verdict.inner_text()
    assert verdict.get_attribute("data-state") != "succeeded"


def test_images_in_a_column_of_unknown_name_are_drawn_apart_with_captions(cluster, runs, open_site_report):
    _, page = open_site_report(get_node_directory(cluster.directory, "protein"), runs["lineages"].run_id)
    captions = page.locator("#tissue .map").first.locator(".field-caption")
    assert {text.rpartition("aufnahme ")[2] for text in captions.all_text_contents()} == set("01234")
    corners = captions.evaluate_all("items => items.map(item => `${item.offsetLeft} ${item.offsetTop}`)")
    assert len(set(corners)) == len(corners)
