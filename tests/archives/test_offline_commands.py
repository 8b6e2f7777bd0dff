"""The steward's commands on the directories of an earlier release, which no current daemon has opened."""

import anndata
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import export_result, load_result
from tests.archives.archive import RELEASES, extract_archive
from tests.archives.exports import assert_same_export, assert_same_listing
from tests.system.commands import run_command


@pytest.fixture(params=RELEASES)
def archive(request, tmp_path):
    return extract_archive(tmp_path / "archive", request.param)


def test_results_export_the_same_values(archive, tmp_path):
    for run_name, site in archive.list_results():
        path = tmp_path / f"{run_name}-{site}.h5ad"
        export_result(archive.get_node_directory(site), archive.run_ids[run_name], path)
        assert_same_export(anndata.read_h5ad(path), archive.read_export(run_name, site))


@pytest.mark.parametrize("archive", RELEASES[1:], indirect=True)
def test_backups_restore_the_same_values(archive, tmp_path):
    options = ["--accept-unverified"] if archive.release == "0.2.0" else []
    for site in SIDES:
        backup_path = archive.directory / "expected" / f"backup-{site}.zip"
        run_command("restore", backup_path, "--directory", tmp_path / site, *options)
        run_command("site", "confirm-withdrawals", "--directory", tmp_path / site, "--yes")
    for run_name, site in archive.list_results():
        assert_same_export(load_result(tmp_path / site, archive.run_ids[run_name]), archive.read_export(run_name, site))


@pytest.mark.parametrize(("suffix", "read_table"), [("csv", pd.read_csv), ("parquet", pd.read_parquet)])
def test_table_has_the_same_values(archive, suffix, read_table, tmp_path):
    name = f"released-protein.{suffix}"
    export_result(archive.get_node_directory("protein"), archive.run_ids["released"], tmp_path / name)
    expected = read_table(archive.directory / "expected" / name)
    pd.testing.assert_frame_equal(read_table(tmp_path / name)[expected.columns], expected, check_exact=True)


def test_annotate_reads_the_directory_and_the_old_export(archive):
    expected = archive.read_export("released", "protein")
    directory, run_id = archive.get_node_directory("protein"), archive.run_ids["released"]
    for arguments in ((directory, run_id), (archive.directory / "expected" / "released-protein.h5ad",)):
        data = anndata.read_h5ad(archive.directory / "sources" / "protein.h5ad")
        fedmatch.annotate(data, *arguments)
        assert_same_export(data, expected)


def test_runs_without_a_result_name_the_cause(archive):
    causes = {name: name for name in ("failed", "refused", "cancelled", "removed")} | {"removed_by_steward": "removed"}
    for run_name, cause in causes.items():
        with pytest.raises(InputError, match=cause):
            load_result(archive.get_node_directory("protein"), archive.run_ids[run_name])
    with pytest.raises(UnavailableError, match="not succeeded"):
        load_result(archive.get_node_directory("protein"), archive.run_ids["paused"])


@pytest.mark.parametrize("site", SIDES)
@pytest.mark.parametrize("listing", ["audit", "runs", "datasets"])
def test_listing_keeps_every_row_and_field(archive, listing, site):
    assert_same_listing(archive, listing, site)
