"""The documented return to an earlier release."""

import subprocess
import sys
from functools import partial

import anndata
import pytest

from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.exports import assert_same_export
from tests.archives.previous_release import COMMIT, extract_previous_release
from tests.site.sites import remove_servers
from tests.system.commands import run_command


@pytest.mark.parametrize(("release", "commit"), [("0.4.0", "4aa17ec"), (RELEASES[-1], COMMIT)])
def test_earlier_release_undoes_no_withdrawal_in_the_mirror_and_exports_from_its_own_backup(tmp_path, release, commit):
    archive = extract_archive(tmp_path / "archive", release)
    layout, run_id = remove_servers(load_layout(archive.get_node_directory("rna"))), archive.run_ids["withdrawn"]
    environment = extract_previous_release(tmp_path / "previous", commit)
    run_previous_command = partial(run_command, environment=environment)
    run_previous_command("backup", "--directory", layout.directory, "--output", path := tmp_path / "rna.zip")
    run_command("site", "withdraw", "--directory", layout.directory, "--dataset", "cohort", "--donor", "patient-1")

    options, output = ("--directory", tmp_path / "shared"), ("--output", tmp_path / "export.h5ad")
    for arguments in (
        ("restore", path, *options, "--mirror", layout.mirror_directory),
        ("site", "export", run_id, *options, *output),
    ):
        command = [sys.executable, "-m", "fedmatch", *arguments]
        assert subprocess.run(command, env=environment, capture_output=True, check=False).returncode
    assert not (tmp_path / "export.h5ad").exists()

    run_previous_command("restore", path, *(options := ("--directory", tmp_path / "restored")))
    run_previous_command("site", "confirm-withdrawals", *options, "--yes")
    run_previous_command("site", "export", run_id, *options, *output)
    assert_same_export(anndata.read_h5ad(tmp_path / "export.h5ad"), archive.read_export("withdrawn", "rna"))
