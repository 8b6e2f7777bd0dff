"""The import of an old dataset's source, whatever has happened to that source since."""

import shutil

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace
from scipy.sparse import csr_array

from fedmatch.errors import InputError
from fedmatch.site.commands.imports import restore_cells
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.migration import cells as migrated_cells
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import find_registration, list_all_registrations
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.source_check import detach_source, list_reimportable_names
from tests.archives.archive import extract_site
from tests.site.migration.old_sites import find_files, read_prepared_names, read_stored_names, withdraw_donor


def edit_table(path, edit):
    edit(pd.read_csv(path, index_col=0)).to_csv(path)


def assert_remaining_cells_are_stored(layout):
    for version in list_all_registrations(layout):
        expected = list(filter(None, open_dataset(layout, version.info.digest).read_cell_names().to_pylist()))
        assert read_stored_names(layout, version) == expected


def test_store_has_the_values_and_annotations_of_the_remaining_cells(tmp_path):
    migrate_site(layout := extract_site(tmp_path, "withdrawn"))
    assert_remaining_cells_are_stored(layout)
    source = pd.read_csv(tmp_path / "sources" / "copies-cohort.csv", index_col=0)
    for version in list_all_registrations(layout):
        if version.info.name != "unrelated":
            with open_version_cells(layout, version) as cells:
                expected = source.loc[cells.read_cell_names().to_pylist()]
                values = csr_array(cells.read_rows(0, cells.cell_count)).toarray()
                np.testing.assert_array_equal(values, expected[list(cells.feature_names)].to_numpy(np.float32))
                assert list(cells.read_column("label")) == list(expected["label"])
                assert "P1" not in set(expected["donor"])


@pytest.mark.parametrize("name", ["withdrawn", "sheets", "swap", "deferred"])
def test_values_that_a_backup_may_omit_can_be_imported_again(tmp_path, name):
    migrate_site(layout := extract_site(tmp_path, name))
    names = list_reimportable_names(layout)
    assert names
    for path in (root / name for root in layout.cell_roots for name in names):
        path.unlink()
    for version in reversed(list_all_registrations(layout)):
        restore_cells(layout, version, thread_count=1)
    assert not list(repair_site_files(layout))


@pytest.mark.parametrize("deleted_donors", [["P1"], ["P1", "P2"]])
def test_rows_of_withdrawn_donors_may_have_been_deleted(tmp_path, deleted_donors):
    layout = extract_site(tmp_path, "deferred")
    edit_table(tmp_path / "sources" / "deferred-blood.csv", lambda cells: cells[~cells["donor"].isin(deleted_donors)])
    migrate_site(layout)
    *_, successor = versions = find_registration(layout, "blood").list_versions()
    # The first version still had P2, whose search was deferred.
    assert [version.manifest is not None for version in versions] == ["P2" not in deleted_donors, True, True]
    assert len(read_stored_names(layout, successor)) == 400


def test_file_of_a_withdrawn_donor_may_have_been_deleted(tmp_path):
    layout = extract_site(tmp_path, "sheets")
    (tmp_path / "sources" / "file-0.csv").unlink()
    migrate_site(layout)
    assert_remaining_cells_are_stored(layout)
    withdraw_donor(layout, "files", "P2")
    assert find_registration(layout, "files").manifest.cell_count == 400


@pytest.mark.parametrize("name", ["unrelated", "cohort"])
def test_source_with_another_value_counts_as_absent_until_it_is_put_back(tmp_path, name, caplog, monkeypatch):
    layout, path = extract_site(tmp_path, "withdrawn"), tmp_path / "sources" / f"copies-{name}.csv"
    content = path.read_bytes()
    edit_table(path, lambda cells: cells.assign(CD3=cells["CD3"] + (np.arange(600) == 599)))
    migrate_site(layout)
    assert find_registration(layout, name).manifest is None
    assert f"dataset {name}" in caplog.text and "does not give the cells" in caplog.text
    migrate_site(layout)  # The first attempt may have met a file that was too recent for its timestamps to count.
    with monkeypatch.context() as patch:
        patch.delattr(migrated_cells, "import_version")
        migrate_site(layout)
    path.write_bytes(content)
    migrate_site(layout)
    assert_remaining_cells_are_stored(layout)


def test_source_that_returns_after_a_withdrawal_is_imported_without_the_donor(tmp_path):
    layout = extract_site(tmp_path, "copies")
    (tmp_path / "sources").rename(tmp_path / "moved")
    withdraw_donor(layout, "unrelated", "P3")
    (tmp_path / "moved").rename(tmp_path / "sources")
    withdraw_donor(layout, "unrelated", "P3")
    assert_remaining_cells_are_stored(layout)
    versions = find_registration(layout, "unrelated").list_versions()
    assert [version.manifest.cell_count for version in versions] == [500, 500]


@pytest.mark.parametrize(
    ("site", "name", "file_name"), [("copies", "unrelated", "copies-unrelated.csv"), ("sheets", "files", "sheet.csv")]
)
def test_ids_that_were_corrected_before_the_upgrade_stop_a_withdrawal(tmp_path, site, name, file_name):
    layout = extract_site(tmp_path, site)
    expected = read_prepared_names(layout)
    edit_table(tmp_path / "sources" / file_name, lambda table: table.replace({"donor": {"P2": "P3", "P3": "P2"}}))
    with pytest.raises(InputError, match=f"{file_name} has changed"):
        withdraw_donor(layout, name, "P2")
    assert read_prepared_names(layout) == expected
    assert not {item for item in list_reimportable_names(layout) if item.startswith(f"{name}/")}
    detach_source(layout, name)
    withdraw_donor(layout, name, "P2")
    assert len(expected[name] - read_prepared_names(layout)[name]) == 100


def test_source_that_gives_other_cells_since_before_the_upgrade_stops_every_withdrawal(tmp_path):
    layout = extract_site(tmp_path, "copies")
    expected = read_prepared_names(layout)
    edit_table(tmp_path / "sources" / "copies-unrelated.csv", lambda table: table[1:])
    for name in ("unrelated", "cohort"):
        with pytest.raises(InputError, match=r"copies-unrelated\.csv has changed.*detach-source unrelated"):
            withdraw_donor(layout, name, "P2")
    assert read_prepared_names(layout) == expected
    detach_source(layout, "unrelated")
    withdraw_donor(layout, "unrelated", "P2")
    assert len(expected["unrelated"] - read_prepared_names(layout)["unrelated"]) == 100


@pytest.mark.parametrize("has_source", [True, False])
def test_withdrawal_erases_the_donors_row_of_the_sample_sheet(tmp_path, has_source):
    layout = extract_site(tmp_path, "sheets")
    if not has_source:
        shutil.rmtree(tmp_path / "sources")
    assert find_files(layout, "ward-1")
    withdraw_donor(layout, "files", "P2")
    assert not find_files(layout, "ward-1")
    assert find_files(layout, "ward-2")


def test_dataset_that_was_lost_before_the_upgrade_is_prepared_again(tmp_path):
    layout = extract_site(tmp_path, "copies")
    digest = find_registration(layout, "unrelated").info.digest
    for root in layout.dataset_roots:
        shutil.rmtree(root / digest)
    migrate_site(layout)
    assert find_registration(layout, "unrelated").info.digest == digest
    assert_remaining_cells_are_stored(layout)


def test_lost_dataset_that_cannot_be_prepared_again_is_imported_when_it_returns(tmp_path):
    layout = extract_site(tmp_path, "sheets")
    (tmp_path / "sources" / "file-0.csv").unlink()
    digest = find_registration(layout, "files").predecessors[0].info.digest
    moved = {path: path.rename(tmp_path / path.parts[-3]) for path in list_stored_directories(layout)[digest]}
    for _ in range(2):
        migrate_site(layout)
    assert find_registration(layout, "files").predecessors[0].manifest is None
    for path, moved_path in moved.items():
        moved_path.rename(path)
    migrate_site(layout)
    assert_remaining_cells_are_stored(layout)


def test_dataset_whose_source_has_moved_before_the_upgrade_is_prepared_again_under_its_name(tmp_path):
    layout = extract_site(tmp_path, "copies")
    path = (tmp_path / "sources" / "copies-unrelated.csv").rename(tmp_path / "moved.csv")
    old = find_registration(layout, "unrelated")
    new = register_dataset(layout, "unrelated", str(path), replace(old.options, metacell_count=30), thread_count=1)
    assert new.manifest.cell_count == 600 and [item.key for item in new.predecessors] == [old.key]
