"""The documented return to the previous release."""

from functools import partial

import anndata

from fedmatch.deploy.consortium import start_cluster
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.previous_release import extract_previous_release
from tests.system.commands import run_command


def test_going_back_with_the_mirror_keeps_a_later_withdrawal(tmp_path):
    archive = extract_archive(tmp_path / "archive", RELEASES[-1])
    directory, run_id = archive.get_node_directory("rna"), archive.run_ids["withdrawn"]
    run_previous_command = partial(run_command, environment=extract_previous_release(tmp_path / "previous"))
    run_previous_command("backup", "--directory", directory, "--output", tmp_path / "rna.zip")
    cluster = archive.get_cluster()
    try:
        start_cluster(cluster)
        options = ("--dataset", "cohort", "--donor", "patient-1", "--absent-from", "tumour")
        run_command("site", "withdraw", "--directory", directory, *options)
        expected_names = load_result(directory, run_id).obs_names.tolist()
    finally:
        cluster.stop_processes()
    assert set(expected_names) < set(archive.read_export("withdrawn", "rna").obs_names)

    mirror_directory = load_layout(directory.rename(tmp_path / "upgraded")).mirror_directory
    options = ("--directory", directory)
    run_previous_command("restore", tmp_path / "rna.zip", *options, "--mirror", mirror_directory)
    run_previous_command("site", "confirm-withdrawals", *options, "--yes")
    run_previous_command("site", "export", run_id, *options, "--output", tmp_path / "export.h5ad")
    assert anndata.read_h5ad(tmp_path / "export.h5ad").obs_names.tolist() == expected_names
