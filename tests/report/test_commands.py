"""`fedmatch run report` and `fedmatch dashboard` on a cluster of real processes."""

import random
import re
import signal
import subprocess
import sys
from collections import Counter

import pytest
from playwright.sync_api import expect

from fedmatch import Client
from fedmatch.cli.report import write_report
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import InputError
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels, get_links
from tests.report.samples import read_rows
from tests.system.commands import run_command, run_json_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    run_command("cluster", "up", "--directory", directory, "--cells", 4000, "--shards", 1, "--round-deadline", 2)
    yield LocalCluster(directory)
    run_command("cluster", "down", "--directory", directory)


@pytest.fixture(scope="module")
def client(cluster):
    return Client(cluster.directory)


@pytest.fixture(scope="module")
def run(client):
    status = client.wait_for_run(client.submit_run("protein-1", "rna-1").run_id)
    assert status.state == "succeeded"
    return status


@pytest.fixture
def dashboard_url(cluster):
    command = [sys.executable, "-m", "fedmatch", "dashboard", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        yield process.stdout.readline().split()[-1]
        process.terminate()
        assert process.communicate()[1] == ""
    assert process.returncode == 128 + signal.SIGTERM


def test_researchers_report_has_every_plot_and_no_cells(cluster, run, open_report, tmp_path):
    path = tmp_path / "report.html"
    summary = run_json_command("run", "report", run.run_id, "--cluster", cluster.directory, "--output", path)
    for name in ("run_id", "state", "rounds", "version", "run_seconds"):
        assert summary[name] == getattr(run, name)
    assert (summary["output"], summary["cells"]) == (str(path), None)
    page = open_report(path.read_text())
    assert len(read_rows(page.locator("#convergence"))) == run.rounds
    assert page.locator("#canonical img").count() == 1
    assert "passed its quality check" in page.locator("#verdict").inner_text()
    assert summary["quality_check"]["agreement"] > summary["quality_check"]["required_agreement"]
    assert [len(row) for row in read_rows(page.locator("#links"))] == [3] * len(summary["spec"]["links"])
    metacell_count = list_registrations(load_layout(get_node_directory(cluster.directory, "rna-1")))[
        0
    ].info.metacell_count
    assert read_rows(page.locator("#coverage"))[1][:2] == ["rna-1", f"{metacell_count:,}"]
    assert page.locator("#embedding, #tissue, #populations").count() == 0
    assert len(read_rows(page.locator("#support"))) == len(summary["populations"]) > 20
    for side in ("protein", "rna"):
        assert sum(row["share"] for row in summary["populations"] if row["side"] == side) == pytest.approx(1, abs=0.01)


def test_sites_report_counts_own_and_transferred_labels(cluster, client, run, open_report, tmp_path):
    client.transfer_labels(run.run_id, "label")
    directory, path = get_node_directory(cluster.directory, "protein-1"), tmp_path / "report.html"
    options = ("--site-directory", directory, "--label-column", "label", "--output", path)
    populations = run_json_command("run", "report", run.run_id, *options)["cells"]["source_populations"]
    labels = generate_labels(list_registrations(load_layout(directory))[0].source)
    annotations = load_result(directory, run.run_id).obs
    pivot_labels = labels[annotations["match_status"] == "pivot"]
    for field, indices in (("cell_count", labels), ("pivot_count", pivot_labels)):
        assert Counter({row["name"]: row[field] for row in populations}) == Counter(TYPE_NAMES[i] for i in indices)
    page = open_report(path.read_text())
    assert [row[0] for row in read_rows(page.locator("#source-populations"))] == [row["name"] for row in populations]
    counts = {row[0]: int(row[1].replace(",", "")) for row in read_rows(page.locator("#transferred-populations"))}
    assert counts == Counter(annotations["match_label"].astype(object).fillna("no label"))
    assert page.locator("#tissue figcaption").first.inner_text() == "Transferred label"
    assert (page.locator("#tissue .columns img").count(), page.locator("#embedding img").count()) == (2, 2)


def test_run_with_wrong_links_has_a_report_without_cells(cluster, client, open_report, tmp_path):
    markers, genes = zip(*get_links(), strict=True)
    links = zip(markers, random.Random(1).sample(genes, len(genes)), strict=True)
    status = client.wait_for_run(client.submit_run("protein-1", "rna-1", links=links).run_id)
    options = ("--site-directory", get_node_directory(cluster.directory, "protein-1"), "--output", tmp_path / "r.html")
    summary = run_json_command("run", "report", status.run_id, *options)
    assert (summary["state"], summary["reason"], summary["cells"]) == ("failed", status.reason, None)
    page = open_report((tmp_path / "r.html").read_text())
    assert "Failed the quality check" in page.locator("#verdict").inner_text()
    assert "no evidence" in page.locator("#links").inner_text()


def test_invalid_options_name_the_cause_and_write_nothing(cluster, run, tmp_path):
    data_path, site_directory = tmp_path / "cells.csv", get_node_directory(cluster.directory, "protein-1")
    data_path.write_text("data")
    for options, expected_text in [
        ({}, "--cluster or --site-directory"),
        ({"cluster": cluster.directory, "label_column": "label"}, "needs --site-directory"),
        ({"site_directory": site_directory, "label_column": "missing"}, "missing"),
        ({"site_directory": site_directory, "output_path": data_path}, "not an .html file"),
        ({"site_directory": site_directory, "output_path": tmp_path / "absent" / "report.html"}, "does not exist"),
    ]:
        with pytest.raises(InputError, match=expected_text):
            write_report(run.run_id, **{"output_path": tmp_path / "report.html"} | options)
    assert (list(tmp_path.iterdir()), data_path.read_text()) == ([data_path], "data")


def submit_run(page):
    """Submit the form and return the new run's id and row."""
    with page.expect_response("**/runs") as response:
        page.get_by_role("button", name="Submit").click()
    run_id = response.value.json()["run"]["run_id"]
    expect(page.locator("#message")).to_contain_text(f"Submitted run {run_id}")
    return run_id, page.locator(f'#runs [data-id="{run_id}"]')


def test_dashboard_submits_a_run_and_opens_its_report(page, dashboard_url, client, tmp_path):
    page.goto(dashboard_url)
    expect(page.locator("#site-count")).to_have_text("2 of 2")
    links_path = tmp_path / "links.csv"
    links_path.write_text("protein,gene\nunknown-marker,CD4\n")
    page.set_input_files("[name=links]", links_path)
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text("unknown-marker")

    links_path.write_text("\n".join(map(",".join, [("protein", "gene"), *get_links()])))
    page.set_input_files("[name=links]", links_path)
    page.fill("[name=seed]", str(2**63 - 1))
    page.fill("[name=sample_size]", "all")
    run_id, row = submit_run(page)
    expect(row.locator(".badge")).to_have_text("succeeded")
    expected_plan = client.plan_run("protein-1", "rna-1", links=links_path)
    spec = client.get_record(run_id).request.spec
    assert (spec.links, spec.parameters.seed, spec.parameters.sample_size) == (
        expected_plan.links.links,
        2**63 - 1,
        None,
    )
    with page.expect_popup() as popup:
        row.get_by_role("link", name="Report").click()
    expect(popup.value.locator("#verdict h2")).to_have_text(re.compile("^Succeeded"))


def test_dashboard_names_the_absent_site_resumes_cancels_and_outlasts_the_server(page, dashboard_url, cluster, client):
    page.goto(dashboard_url)
    expect(page.locator("#site-count")).to_have_text("2 of 2")
    cluster.stop_processes(["rna-1"])
    run_id, row = submit_run(page)
    expect(row.locator(".status")).to_contain_text("paused waiting for rna-1")
    row.get_by_role("button", name="Resume").click()
    expect(page.locator("#message")).to_contain_text("it needs rna-1")

    page.once("dialog", lambda dialog: dialog.dismiss())
    row.get_by_role("button", name="Cancel").click()
    assert not client.get_status(run_id).is_cancel_requested
    page.once("dialog", lambda dialog: dialog.accept())
    row.get_by_role("button", name="Cancel").click()
    expect(row.locator(".badge")).to_have_text("cancelled")

    cluster.stop_processes(["server-1"])
    expect(page.locator("#connection")).to_contain_text("server-1")
    cluster.start_processes()
    expect(row.locator(".badge")).to_have_text("cancelled")
    expect(page.locator("#connection")).to_be_hidden()
