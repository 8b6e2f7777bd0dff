"""What `site datasets` and `check` say about each dataset."""

import shlex
import shutil

import pytest
from msgspec.structs import replace

from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.site.export import load_result
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_dataset_directories, open_copies, repair_dataset
from fedmatch.site.storage.layout import load_layout
from tests.archives.exports import assert_same_export
from tests.system.commands import run_command, run_json_command


@pytest.fixture
def layout(archive):
    return load_layout(archive.get_node_directory("protein"))


def get_finding(layout, subject):
    return next(finding for finding in diagnose_node(layout.directory, (), 0) if finding.subject == subject)


def mirror_dataset(layout, name):
    directories = get_dataset_directories(layout, find_registration(layout, name).info.digest)
    repair_dataset(layout, directories, open_copies(directories))
    return directories


def test_old_dataset_names_the_command_that_replaces_it_and_stays_for_its_runs(archive, layout):
    mirror_dataset(layout, "cells")
    finding = get_finding(layout, "dataset cells")
    assert not finding.is_ok
    assert "format version 1" in finding.detail
    assert finding.detail in run_command("site", "datasets", "--directory", layout.directory).stdout
    run_command(*shlex.split(finding.detail.partition(": fedmatch ")[2].replace("NAME,...", "T,NK,B,myeloid")))
    rows = run_json_command("site", "datasets", "--directory", layout.directory)
    states = [(row["state"], row["run_count"] > 0, row["problem"]) for row in rows if row["name"] == "cells"]
    assert states == [("published", False, None), ("superseded", True, None)]
    assert get_finding(layout, "dataset cells").is_ok
    actual = load_result(layout.directory, archive.run_ids["released"])
    assert_same_export(actual, archive.read_export("released", "protein"))

    write_policy(layout.policy_path, policy := replace(load_policy(layout.policy_path), min_metacell_size=40))
    problem = next(item.problem for item in list_dataset_statuses(layout, policy) if item.state == "published")
    assert "at least 40 cells" in problem
    assert get_finding(layout, "dataset cells").detail == problem
    run_command(*shlex.split(problem.partition(": fedmatch ")[2]))
    assert get_finding(layout, "dataset cells").is_ok


def test_check_reads_both_copies(layout):
    assert "missing or damaged" in get_finding(layout, "dataset table").detail
    directories = mirror_dataset(layout, "table")
    assert get_finding(layout, "dataset table").is_ok
    for directory, cause in zip(directories[::-1], ("a serving site repairs", "from a backup"), strict=True):
        with (directory / "cell_name_bytes.npy").open("r+b") as file:
            file.seek(200)
            file.write(b"\0")
        finding = get_finding(layout, "dataset table")
        assert not finding.is_ok
        assert cause in finding.detail


def test_old_dataset_survives_the_loss_of_the_data_directory_and_the_source(archive, layout):
    shutil.rmtree(mirror_dataset(layout, "cells")[0])
    shutil.rmtree(archive.directory / "sources")
    actual = load_result(layout.directory, archive.run_ids["released"])
    assert_same_export(actual, archive.read_export("released", "protein"))
