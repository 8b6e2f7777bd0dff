"""What a backup holds of a site's imported cells and persons, and what `check` says about them."""

import shutil
import zipfile

import pytest

from fedmatch.cli.backup import back_up_node
from fedmatch.cli.withdraw import confirm_site_withdrawals, withdraw_site_donor
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.export import load_result
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.migration.steps import load_migrated_layout
from fedmatch.site.storage.catalog import find_registration, list_all_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.source_check import detach_source
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export
from tests.site.governance.cohorts import Site, create_cohort
from tests.site.sites import remove_servers


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.4.0")


@pytest.fixture
def layout(archive):
    return remove_servers(load_migrated_layout(archive.get_node_directory("rna")))


def list_names_with_values(path):
    with zipfile.ZipFile(path) as file:
        return {name.split("/")[2] for name in file.namelist() if name.endswith(".values")}


def restore_site(path, directory):
    restore_backup(path, directory)
    confirm_site_withdrawals(directory, is_confirmed=True)
    return load_layout(directory)


def delete_values(layout, name):
    for root in layout.cell_roots:
        min((root / name).glob("*.values")).unlink()


def get_finding(layout, subject):
    return next((item for item in diagnose_node(layout.directory, (), 0) if item.subject == subject), None)


def test_backup_omits_only_the_values_of_unchanged_sources_and_says_so(archive, layout, tmp_path, capsys):
    sources, path = archive.directory / "sources", tmp_path / "rna.zip"
    (sources / "cohort.h5ad").unlink()
    with (sources / "tumour-rna.h5ad").open("ab") as file:
        file.write(b"\0")
    back_up_node(layout.directory, path)
    assert list_names_with_values(path) == {"cohort", "tumour"}
    output = capsys.readouterr().out
    assert f"the raw values of {1720 + 2400:,} cells" in output
    assert output.endswith(f"--include-cells:\n  {sources / 'rna.h5ad'}\n")
    restored = restore_site(path, tmp_path / "restored")
    assert not list(repair_site_files(restored))
    assert read_registry(restored).person_ids == read_registry(layout).person_ids
    detach_source(layout, "cells")
    assert not write_backup(layout.directory, path).omitted_sources
    assert list_names_with_values(path) == {"cells", "cohort", "tumour"}


@pytest.mark.parametrize("includes_cells", [False, True])
def test_site_restored_without_its_sources_exports_and_withdraws(archive, layout, tmp_path, caplog, includes_cells):
    write_backup(layout.directory, tmp_path / "rna.zip", includes_cells=includes_cells)
    shutil.rmtree(archive.directory / "sources")
    restored, run_id = restore_site(tmp_path / "rna.zip", tmp_path / "restored"), archive.run_ids["released"]
    assert ("rna.h5ad is missing" in caplog.text) != includes_cells
    assert get_finding(restored, "cells").is_ok == includes_cells
    assert_same_export(load_result(restored.directory, run_id), archive.read_export("released", "rna"))
    withdraw_site_donor(restored.directory, "cells", "donor-3")
    assert 0 < load_result(restored.directory, run_id).n_obs < 2000
    assert bool(find_registration(restored, "cells").predecessors) == includes_cells


def test_backup_imports_lost_values_again_or_keeps_the_file_that_has_them(archive, layout, tmp_path):
    delete_values(layout, "cells")
    assert not write_backup(layout.directory, tmp_path / "rna.zip", includes_cells=True).losses
    delete_values(layout, "cells")
    shutil.rmtree(archive.directory / "sources")
    with pytest.raises(InputError, match=r"was not replaced.*cells/cells/"):
        write_backup(layout.directory, tmp_path / "rna.zip")


@pytest.mark.parametrize("keeps_mirror", [False, True])
def test_backup_from_before_the_migration_is_migrated_by_its_restore(archive, tmp_path, keeps_mirror):
    directory = remove_servers(load_layout(archive.get_node_directory("rna"))).directory
    write_backup(directory, tmp_path / "rna.zip")
    withdraw_site_donor(directory, "cells", "donor-3")
    mirror_directory = load_layout(directory).mirror_directory if keeps_mirror else None
    restore_backup(tmp_path / "rna.zip", tmp_path / "restored", mirror_directory=mirror_directory)
    restored = load_layout(tmp_path / "restored")
    assert all(version.manifest for version in list_all_registrations(restored))
    assert len(read_registry(restored).withdrawn_persons) == 1 + keeps_mirror
    assert len(find_registration(restored, "cells").manifest.partitions) == 8 - keeps_mirror


def test_check_repairs_cells_and_names_an_edited_source(archive, layout):
    assert get_finding(layout, "cells").is_ok and get_finding(layout, "source of cells") is None
    min((layout.cell_roots[1] / "cells").glob("*.annotations")).write_bytes(b"")
    (archive.directory / "sources" / "rna.h5ad").write_bytes(b"")
    assert "have been repaired" in get_finding(layout, "cells").detail
    assert get_finding(layout, "cells").is_ok
    assert "has changed" in get_finding(layout, "source of cells").detail


def test_check_fails_while_a_dataset_is_undecided(archive, layout):
    assert get_finding(layout, "persons").detail == "24 registered, of whom 1 have withdrawn"
    finding = get_finding(remove_servers(load_layout(archive.get_node_directory("protein"))), "persons")
    assert not finding.is_ok and "site donors clear rescaled" in finding.detail


def test_backup_lists_the_table_that_its_omitted_values_need(tmp_path, caplog):
    site, cells = Site(tmp_path), create_cohort()
    cells.obs.pop("donor").rename_axis("cell").to_csv(table_path := tmp_path / "donors.csv")
    site.prepare_cells("blood", cells, source=SourceOptions(cell_metadata=str(table_path)))
    manifest = write_backup(site.layout.directory, tmp_path / "site.zip")
    assert manifest.omitted_sources == [str(tmp_path / "blood.h5ad"), str(table_path)]
    table_path.unlink()
    restore_backup(tmp_path / "site.zip", tmp_path / "restored")
    assert f"{table_path} is missing" in caplog.text


def test_backup_has_the_cells_of_a_dataset_that_is_named_like_a_scratch_directory(tmp_path):
    (site := Site(tmp_path)).prepare_cells("preparing-trial", create_cohort())
    write_backup(site.layout.directory, tmp_path / "site.zip", includes_cells=True)
    assert list_names_with_values(tmp_path / "site.zip") == {"preparing-trial"}
