"""`fedmatch run report` and `fedmatch dashboard` on a cluster of real processes."""

import random
import re
import signal
import subprocess
import sys
from collections import Counter
from datetime import datetime
from importlib.metadata import version

import anndata
import pandas as pd
import pytest
from playwright.sync_api import expect

from fedmatch import Client, annotate
from fedmatch.cli.report import write_report
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import InputError
from fedmatch.site.export import export_result, load_result
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import read_removed_runs
from fedmatch.synthetic.truth import TYPE_NAMES, generate_labels, get_links
from tests.report.samples import read_rows
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.release_cluster import change_policy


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
def dashboard(cluster):
    command = [sys.executable, "-m", "fedmatch", "dashboard", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        yield process, process.stdout.readline().split()[-1]
        process.terminate()
        assert process.communicate()[1] == ""
    assert process.returncode == 128 + signal.SIGTERM


@pytest.fixture
def dashboard_url(dashboard):
    return dashboard[1]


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
    assert "donor" in page.locator("#fields").inner_text()
    assert page.locator("#tissue figcaption").first.inner_text() == "Transferred label"
    assert (page.locator("#tissue > div img").count(), page.locator("#embedding img").count()) == (2, 2)


def shuffle_links():
    markers, genes = zip(*get_links(), strict=True)
    links = list(zip(markers, random.Random(1).sample(genes, len(genes)), strict=True))
    return {"links": links, "accept_conflicting_links": True}


def test_every_output_of_an_accepted_inconclusive_run_says_so(cluster, client, run, page, dashboard_url, tmp_path):
    run_id = client.submit_run("protein-1", "rna-1", **shuffle_links(), seed=7, accept_inconclusive=True).run_id
    site_directory, cluster_option = get_node_directory(cluster.directory, "rna-1"), ("--cluster", cluster.directory)
    status_text = run_command("run", "wait", run_id[:8], *cluster_option).stdout
    assert "warning: The quality check is inconclusive" in status_text
    dataset_name = list_registrations(load_layout(site_directory))[0].info.name
    assert f" x rna-1/{dataset_name}\nseed: 7\nresearcher: researcher\n" in status_text
    for arguments in (("run", "list", *cluster_option), ("site", "runs", "--directory", site_directory)):
        lines = {line.split()[0]: line for line in run_command(*arguments).stdout.splitlines()}
        assert ["inconclusive" in lines[key] for key in (run_id, run.run_id)] == [True, False]

    report = run_command("run", "report", run_id[:8], *cluster_option, "--output", tmp_path / "report.html")
    assert "inconclusive" in report.stderr
    assert "<h2>Succeeded, but the quality check is inconclusive" in (tmp_path / "report.html").read_text()
    page.goto(dashboard_url)
    expect(page.locator(f'#runs [data-id="{run_id}"]')).to_contain_text("succeeded inconclusive")

    export = run_command("site", "export", run_id[:8], "--directory", site_directory, "--output", tmp_path / "r.h5ad")
    assert "inconclusive" in export.stderr
    assert "inconclusive" in anndata.read_h5ad(tmp_path / "r.h5ad").uns["match"]["warning"]
    for name, read_table in (("r.csv", pd.read_csv), ("r.parquet", pd.read_parquet)):
        export_result(site_directory, run_id, tmp_path / name)
        assert set(read_table(tmp_path / name)["match_warning"]) == {"inconclusive quality check"}
        export_result(site_directory, run.run_id, tmp_path / name)
        assert "match_warning" not in read_table(tmp_path / name)

    run_command("site", "remove-run", run_id, "--directory", site_directory)
    write_report(run_id[:8], site_directory=site_directory, output_path=tmp_path / "report.html")
    assert "<h2>Removed at site rna-1" in (tmp_path / "report.html").read_text()


def test_run_with_wrong_links_has_a_report_without_cells(cluster, client, open_report, tmp_path):
    status = client.wait_for_run(client.submit_run("protein-1", "rna-1", **shuffle_links()).run_id)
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
        ({"site_directory": site_directory, "field_columns": ["absent"]}, "absent"),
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

    links = (dict(get_links()) | {"CD19": "CD14"}).items()
    links_path.write_text("\n".join(map(",".join, [("protein", "gene"), *links])))
    page.set_input_files("[name=links]", links_path)
    page.get_by_role("button", name="Submit").click()
    expect(page.locator("#message")).to_contain_text("CD19 is linked to CD14 instead of CD19")

    page.get_by_label("Accept conflicting links").check()
    page.fill("[name=seed]", str(2**63 - 1))
    page.fill("[name=sample_size]", "all")
    run_id, row = submit_run(page)
    expect(row.locator(".badge")).to_have_text("succeeded")
    expected_plan = client.plan_run("protein-1", "rna-1", links=links_path, accept_conflicting_links=True)
    spec = client.get_record(run_id).request.spec
    assert (spec.links, spec.parameters.seed, spec.parameters.sample_size) == (
        expected_plan.links.links,
        2**63 - 1,
        None,
    )
    with page.expect_popup() as popup:
        row.get_by_role("link", name="Report").click()
    expect(popup.value.locator("#verdict h2")).to_have_text(re.compile("^Succeeded"))


def test_double_click_submits_one_run_and_invalid_fields_are_named(page, dashboard_url, client):
    page.goto(dashboard_url)
    expect(page.locator("#site-count")).to_have_text("2 of 2")
    button, message = page.get_by_role("button", name="Submit"), page.locator("#message")
    for value in ("50", "9" * 23):
        page.fill("[name=sample_size]", value)
        button.click()
        expect(message).to_contain_text(re.compile(f"^the sample size must be .* got {value}"))
    page.fill("[name=sample_size]", "100")
    page.set_input_files("[name=links]", {"name": "my links.csv", "mimeType": "text/csv", "buffer": b"a,b\n1,2\n"})
    button.click()
    expect(message).to_contain_text("my links.csv")
    assert "fedmatch-" not in message.inner_text()

    page.set_input_files("[name=links]", [])
    page.fill("[name=seed]", "12345")
    # The second click follows the first reply at once, as it does when the servers are faster than the user's finger.
    script = """async button => {
        for (const _ of [1, 2]) {
            button.click();
            while (button.disabled) await new Promise(resolve => setTimeout(resolve, 5));
        }
    }"""
    button.evaluate(script)
    expect(message).to_contain_text("Submitted run")
    assert [status.seed for status in client.list_runs()].count(12345) == 1


def test_suspended_dashboard_shows_that_its_data_is_old(page, dashboard):
    process, url = dashboard
    page.goto(url)
    expect(page.locator("#server-count")).to_have_text("1 of 1")
    process.send_signal(signal.SIGSTOP)
    try:
        expect(page.locator("#connection")).to_contain_text(re.compile("does not answer.* s old"))
        expect(page.locator("#server-count")).to_have_text("\N{EN DASH}")
    finally:
        process.send_signal(signal.SIGCONT)
    expect(page.locator("#connection")).to_be_hidden()
    expect(page.locator("#server-count")).to_have_text("1 of 1")


def test_run_without_a_shard_waits_and_its_cancellation_holds_with_one_site(page, dashboard_url, cluster, client):
    page.goto(dashboard_url)
    cluster.stop_processes(["shard-1"])
    expect(page.locator("#shard-count")).to_have_text("0 of 0")
    run_id, row = submit_run(page)
    expect(row.locator(".status")).to_contain_text(re.compile("(queued|paused).*shard", re.DOTALL))
    cluster.stop_processes(["protein-1"])
    page.once("dialog", lambda dialog: dialog.accept())
    row.get_by_role("button", name="Cancel").click()
    expect(row.locator(".badge")).to_have_text("cancelled")
    cluster.start_processes()
    cluster.wait_until_ready()
    assert client.get_status(run_id).state == "cancelled"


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
    with page.expect_popup() as popup:
        row.get_by_role("link", name="Report").click()
    expect(popup.value.locator("body")).to_contain_text(f"No server can provide run {run_id} now")
    cluster.start_processes()
    expect(row.locator(".badge")).to_have_text("cancelled")
    expect(page.locator("#connection")).to_be_hidden()


def test_steward_removes_a_run_by_its_name_or_prefix(cluster, client):
    directory = get_node_directory(cluster.directory, "rna-1")
    run_id = client.wait_for_run(client.submit_run("protein-1", "rna-1", name="obsolete", seed=8).run_id).run_id
    for text in ("obsolete", "obsolete", run_id[:8]):
        run_command("site", "remove-run", text, "--directory", directory)
        assert run_id in read_removed_runs(load_layout(directory))


def test_name_selects_a_run_in_commands_lists_and_exports(cluster, client, run, tmp_path):
    options, directory = ("--cluster", cluster.directory), get_node_directory(cluster.directory, "rna-1")
    sites = "--protein-site", "protein-1", "--rna-site", "rna-1"
    where = "--rna-where", "label=B naive,CD4 naive"
    run_id = run_json_command("run", "submit", *sites, *where, "--name", "cd4", "--seed", 7, *options)["run_id"]
    assert "filters: rna label=B naive,CD4 naive" in run_command("run", "wait", "cd4", *options).stdout
    today = f"{datetime.fromtimestamp(client.get_status('cd4').submitted_at):%Y-%m-%d}"
    filters = "--name", "cd*", "--site", "rna-1", "--state", "succeeded", "--since", today, "--until", today
    (line,) = run_command("run", "list", *filters, *options).stdout.splitlines()
    assert line.startswith(f"{run_id}  cd4  ") and "where rna label=B naive,CD4 naive" in line
    run_command("site", "export", "cd4", "--directory", directory, "--output", path := tmp_path / "cells.h5ad")
    annotate(data := anndata.AnnData(obs=anndata.read_h5ad(path).obs[[]]), directory, "cd4")
    assert data.uns["match"]["run_id"] == run_id

    paragraph = run_command("run", "methods", "cd4", *options).stdout
    for text in (
        f"fedmatch {version('fedmatch')} ",
        "rna-1/synthetic pooled at least 10 cells, from at least 3 donors",
        "the seed was 7",
        "CD20=MS4A1",
        "filtered by rna label=B naive,CD4 naive",
        client.get_status("cd4").version,
    ):
        assert text in paragraph

    second_id = client.submit_run("protein-1", "rna-1", name="cd4").run_id
    with pytest.raises(InputError, match=", ".join(sorted((run_id, second_id)))):
        client.remove_run("cd4")
    client.wait_for_run(second_id)
    assert second_id in run_command("site", "remove-run", "cd4", "--directory", directory, expected_code=2).stderr
    client.remove_run(second_id)
    client.remove_run("cd4")
    with pytest.raises(InputError, match="is not a run id or a listed run's name"):
        client.get_status("cd4")
    with pytest.raises(InputError, match="not 8 or more hexadecimal digits"):
        client.plan_run("protein-1", "rna-1", name=run.run_id[:8])


def test_datasets_lists_the_floors_and_the_releasable_columns(cluster, client):
    with change_policy(cluster, "rna-1", released_labels=("label", "zone")):
        wait_until(lambda: client.list_datasets()["rna-1/synthetic"].released_labels == ("label", "zone"))
        protein, rna = run_command("datasets", "--cluster", cluster.directory).stdout.split("rna-1/synthetic  rna")
    assert "releasable columns: any" in protein and "releasable columns: label, zone" in rna
    assert "floors: 10 cells and 3 donor(s)" in rna


def test_report_of_simulated_cells_has_no_warning(cluster, run, tmp_path):
    directory, path = get_node_directory(cluster.directory, "protein-1"), tmp_path / "report.html"
    run_command("run", "report", run.run_id, "--site-directory", directory, "--output", path)
    assert 'id="tissue"' in path.read_text() and "Cells overlap" not in path.read_text()
