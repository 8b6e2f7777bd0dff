"""What stewards and researchers see of lineages, if all B cells of the RNA site come from one donor."""

import re

import anndata
import pandas as pd
import pytest

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import RunError
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.panel import IMMUNE_PANEL, get_declared_lineage
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import NodeConfig
from tests.system.commands import run_command, run_json_command

TYPE_LINEAGES = {cell_type.name: get_declared_lineage(cell_type) for cell_type in IMMUNE_PANEL.cell_types}


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lineages") / "sources"
    simulate_pair(directory, 4000, 1, "balanced", thread_count=1)
    rna = anndata.read_h5ad(directory / "rna.h5ad")
    rna.obs.loc[find_b_cells(rna), "donor"] = rna.obs["donor"].cat.categories[0]
    rna.write_h5ad(directory / "rna.h5ad")
    return directory


@pytest.fixture
def objects(sources):
    return [anndata.read_h5ad(sources / f"{side}.h5ad") for side in SIDES]


@pytest.fixture(scope="module")
def cluster(sources):
    cluster = LocalCluster.create(sources.parent / "cluster", SIDES, 1, 1, NodeConfig(thread_count=1))
    yield cluster
    cluster.stop_processes()


@pytest.fixture(scope="module")
def preparations(cluster, sources):
    return {
        side: prepare_file(cluster, side, sources / f"{side}.h5ad", "--lineages", "t,nk,b,Myeloid") for side in SIDES
    }


@pytest.fixture(scope="module")
def run_id(cluster, preparations):
    start_cluster(cluster)
    client = fedmatch.Client(cluster.directory)
    status = client.wait_for_run(client.submit_run(*SIDES).run_id, timeout_seconds=120)
    assert status.state == "succeeded", status.reason
    return status.run_id


def find_b_cells(data):
    return (data.obs["label"].map(TYPE_LINEAGES) == "B").to_numpy()


def prepare_file(cluster, side, path, *arguments, expected_code=0):
    options = "--directory", get_node_directory(cluster.directory, side), "--side", side, "--name", "blood"
    return run_command(
        "site", "prepare", path, *options, "--donor-column", "donor", *arguments, expected_code=expected_code
    )


@pytest.mark.parametrize("arguments", [(), ("--lineages", "T,myloid")])
def test_prepare_lists_the_names_before_it_opens_the_file(cluster, arguments):
    message = prepare_file(cluster, "rna", "missing.h5ad", *arguments, expected_code=2).stderr
    assert re.search("--lineages.*T, NK, B, myeloid, erythroid, progenitor, epithelial, endothelial, stromal", message)


def test_every_output_of_the_site_counts_the_same_local_cells(cluster, preparations, run_id, objects, tmp_path):
    rna, directory = objects[1], get_node_directory(cluster.directory, "rna")
    fedmatch.annotate(rna, directory, run_id)
    assert (rna.obs["match_local"] == find_b_cells(rna)).mean() > 0.98
    local_count = (rna.obs["match_local"] & (rna.obs["match_lineage"] == "B")).sum()
    assert local_count > 0.9 * find_b_cells(rna).sum()
    assert "Prepared blood: 4,000 cells" in preparations["rna"].stdout
    assert re.search(rf"\n  B .* {local_count:,} \(", preparations["rna"].stdout)
    assert f"B {local_count:,} of" in rna.uns["match"]["local_cells"]
    assert rna.uns["match"]["local_cells"] in run_command("site", "datasets", "--directory", directory).stdout
    report = run_json_command("run", "report", run_id, "--site-directory", directory, "--output", tmp_path / "r.html")
    assert {row["name"]: row["local_count"] for row in report["cells"]["lineages"]}["B"] == local_count
    assert "Local cells here" in (tmp_path / "r.html").read_text()


def test_the_catalog_omits_a_local_lineage(cluster, run_id):
    sites = fedmatch.Client(cluster.directory).get_overviews()[0].sites
    lineages = {site.name: site.datasets[0].lineages for site in sites}
    assert lineages == {"protein": ("T", "NK", "B", "myeloid"), "rna": ("T", "NK", "myeloid")}


def test_status_report_and_export_name_the_unmatched_lineage(cluster, run_id, objects, tmp_path):
    status = run_command("run", "status", run_id, "--cluster", cluster.directory).stdout
    assert "common_lineages: T, NK, myeloid\nunmatched_lineages: B (" in status
    run_command("run", "report", run_id, "--cluster", cluster.directory, "--output", tmp_path / "report.html")
    assert "Unmatched:</strong> B (" in (tmp_path / "report.html").read_text()
    directory = get_node_directory(cluster.directory, "protein")
    run_command("site", "export", run_id, "--directory", directory, "--output", tmp_path / "cells.csv")
    reasons = pd.read_csv(tmp_path / "cells.csv")["match_reason"]
    assert (reasons[find_b_cells(objects[0])] == "missing_lineage").mean() > 0.9


def test_match_asks_for_declarations_and_then_leaves_out_the_missing_lineage(objects):
    protein, rna = objects[0], objects[1][~find_b_cells(objects[1])].copy()
    with pytest.raises(RunError, match="protein_lineages"):
        fedmatch.match(protein, rna)
    options = {"protein_lineages": "T,NK,B,myeloid", "rna_lineages": ["T", "NK", "myeloid", "erythroid"]}
    with pytest.warns(UserWarning, match=r"rna lineages: declared but not detected: erythroid\.") as caught:
        summary = fedmatch.match(protein, rna, **options)
    assert caught[0].filename == __file__
    assert summary.common_lineages == ("T", "NK", "myeloid")
    assert (protein.obs["match_pair"][find_b_cells(protein)] < 0).mean() > 0.9


def test_prepare_warns_about_an_undeclared_and_an_untestable_lineage(sources, tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", SIDES, 1, 1, NodeConfig())
    message = prepare_file(cluster, "protein", sources / "protein.h5ad", "--lineages", "T,NK,B,stromal").stderr
    assert "detected but not declared: myeloid." in message
    assert "no markers that identify it: stromal" in message


def test_status_report_and_export_show_what_two_filters_leave_unmatched(cluster, run_id, objects, tmp_path):
    filters = "--protein-where", "label=CD4 naive,Monocyte classical", "--rna-where", "label=CD4 naive"
    options = "--cluster", cluster.directory
    submission = run_json_command("run", "submit", *options, "--protein-site", "protein", "--rna-site", "rna", *filters)
    run_id, phrase = submission["run_id"], "of the selected protein meta-cells, whose counterparts the rna filter"
    fedmatch.Client(cluster.directory).wait_for_run(run_id, timeout_seconds=120)
    assert phrase in run_command("run", "status", run_id, *options).stdout
    run_command("run", "report", run_id, *options, "--output", tmp_path / "report.html")
    assert phrase in (page := (tmp_path / "report.html").read_text())
    assert "<h2>Succeeded</h2>" not in page
    fedmatch.annotate(objects[1], get_node_directory(cluster.directory, "rna"), run_id)
    assert phrase in objects[1].uns["match"]["unmatched_populations"]
