"""What a steward learns from the audit log besides the messages, on real processes."""

import json

import pytest

import fedmatch
from fedmatch.errors import FedmatchError, PolicyError
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import simulate_pair
from tests.privacy.consortium import run_command
from tests.system import commands
from tests.system.commands import wait_until
from tests.system.release_cluster import change_policy, complete_run, get_directory, serve_files


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    simulate_pair(directory := tmp_path_factory.mktemp("audit") / "data", 3000, 1, "balanced", thread_count=1)
    with serve_files(directory) as cluster:
        yield cluster


def show_audit_log(cluster, *options):
    return run_command("site", "audit", "--directory", get_directory(cluster, "rna"), *options)


def list_entries(cluster, kind):
    return [entry for entry in read_audit_entries(load_layout(get_directory(cluster, "rna"))) if entry.kind == kind]


def test_each_edit_of_the_policy_has_one_entry_with_the_changed_keys(cluster):
    count, path = (
        len(wait_until(lambda: list_entries(cluster, "policy"))),
        get_directory(cluster, "rna") / "policy.toml",
    )
    with change_policy(cluster, "rna", released_genes=("CD4", "CD8A"), dataset={"cells": {"partners": ["north"]}}):
        wait_until(lambda: len(list_entries(cluster, "policy")) == count + 1)
        assert 'Policy: released_genes = ["CD4", "CD8A"]; dataset.cells.partners = ["north"]\n' in show_audit_log(
            cluster
        )
        cluster.stop_processes(["rna"])
        cluster.start_processes(["rna"])
        cluster.wait_until_ready()
        path.write_text("released_genes = [")
        wait_until(lambda: "Policy: missing or invalid" in show_audit_log(cluster))
    wait_until(lambda: list_entries(cluster, "policy")[-1].digest == list_entries(cluster, "policy")[count - 1].digest)
    assert [entry.names for entry in list_entries(cluster, "policy")[count : count + 2]] == [
        ("released_genes", "dataset.cells.partners"),
        (),
    ]


def test_refused_run_and_release_are_listed_with_their_parties(cluster):
    client = fedmatch.Client(cluster.directory)
    wait_until(lambda: all(site.datasets for site in client.get_overviews()[0].sites))
    run_id = complete_run(client)
    with change_policy(cluster, "rna", released_genes=(), partners=("protein",)):
        for _ in range(2):
            with pytest.raises(PolicyError):
                client.impute_genes(run_id, "CD4")
    plan = client.plan_run("protein", "rna")
    with change_policy(cluster, "rna", partners=("north",)):
        assert client.wait_for_run(client.submit_plan(plan, is_new=True).run_id).state == "refused"
    release, repetition, run = list_entries(cluster, "denial")
    assert repetition.content == release.content
    assert run.content == {
        "request": "run",
        "reason": "the policy does not allow partner protein",
        "partner": "protein",
    }
    expected = (
        f"Refused (genes) run {run_id} of researcher with protein: the policy does not allow the release of gene CD4"
    )
    assert expected in show_audit_log(cluster, "--partner", "protein") and release.run_id == run_id

    def list_kinds(*options):
        return {json.loads(line)["kind"] for line in show_audit_log(cluster, "--json", *options).splitlines()}

    assert list_kinds("--partner", "protein") == {"scores", "summary", "denial"}
    for name, cause in (("protien", "its partners are: protein"), ("Protein", "name")):
        options = "--directory", get_directory(cluster, "rna"), "--partner", name
        assert cause in commands.run_command("site", "audit", *options, expected_code=2).stderr
    assert (
        "--site protien"
        in commands.run_command("run", "list", "--cluster", cluster.directory, "--site", "protien").stderr
    )
    assert list_kinds("--since", "2000-01-01") == list_kinds() and not list_kinds("--since", "2999-01-01")


def test_refused_filter_is_listed_with_its_reason_and_under_its_partner(cluster):
    client = fedmatch.Client(cluster.directory)
    with change_policy(cluster, "rna", released_labels=("*",)):
        status = client.wait_for_run(client.submit_run("protein", "rna", rna_where="absent=T").run_id)
    assert status.state == "refused"
    assert "column 'absent' cannot be used" in show_audit_log(cluster, "--partner", "protein", "--run", status.run_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a submit that a server refuses reaches no site")
def test_submit_of_an_unlisted_researcher_has_an_entry(cluster):
    client = fedmatch.Client(cluster.directory)
    wait_until(lambda: all(site.datasets for site in client.get_overviews()[0].sites))
    count = len(list_entries(cluster, "denial"))
    with change_policy(cluster, "rna", researchers=("other",)):
        wait_until(lambda: not all(site.datasets for site in client.get_overviews()[0].sites))
        with pytest.raises(FedmatchError):
            client.submit_run("protein", "rna")
    assert len(list_entries(cluster, "denial")) > count
