"""An imported dataset needs no source, and an edit of the source is never ignored silently."""

import shutil
from unittest.mock import Mock

import numpy as np
import pytest

from fedmatch.cli.site import detach_dataset_source
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.site.commands import imports, prepare
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.person_checks import list_excluded_cells
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.storage import source_check
from fedmatch.site.storage.catalog import create_catalog_store
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.sender import DatasetSender
from fedmatch.site.storage.source_check import list_reimportable_names
from tests.site.commands.steward import NAME, create_cells


def rename_types(cells):
    cells = cells.copy()
    cells.obs["type"] = "new " + cells.obs["type"].astype(str)
    return cells


def test_dataset_from_the_store_equals_the_one_from_the_file(steward, tmp_path):
    version = steward.prepare_files(path := steward.write_source(cells := create_cells()))
    secret = load_site_secret(steward.layout)
    expected = prepare_dataset(path, tmp_path / "direct", version.options, thread_count=1, site_secret=secret)
    assert version.info.digest == expected.digest
    assert steward.open_dataset().read_cell_names().to_pylist() == list(cells.obs_names)


def test_releases_need_no_source(steward):
    version = steward.prepare_files(path := steward.write_source(create_cells()), side="rna")
    sender = DatasetSender(steward.layout, version, steward.open_dataset(), is_dry_run=True)
    expected = sender.pool_genes(["FEATURE3"]).values, sender.label_column("type").values
    path.unlink()
    np.testing.assert_array_equal(sender.pool_genes(["FEATURE3"]).values, expected[0])
    assert expected[0].any() and sender.label_column("type").values == expected[1] != ()


def test_edit_is_refused_until_a_repetition_replaces_only_the_annotations(steward, monkeypatch):
    first = steward.prepare_files(steward.write_source(cells := create_cells()))
    files, labels = steward.list_files(), steward.read_labels()
    path = steward.write_source(rename_types(cells))
    with pytest.raises(InputError, match=f"{path} has changed.*site prepare.*detach-source {NAME}"):
        steward.read_labels()
    monkeypatch.setattr(prepare, "prepare_dataset", Mock(side_effect=AssertionError))
    assert steward.prepare_files(path).info == first.info
    assert steward.read_labels() == tuple(f"new {label}" for label in labels)
    assert steward.list_files() & files == {name for name in files if name.endswith(".values")}
    assert len(steward.list_files()) == len(files)


def test_comparison_parses_nothing_and_hashes_once_for_new_metadata(steward, monkeypatch):
    version = steward.prepare_files(path := steward.write_source(create_cells()))
    monkeypatch.setattr(
        source_check, "compute_content_digest", hash_file := Mock(wraps=source_check.compute_content_digest)
    )
    source_check.check_source_is_unchanged(steward.layout, version)
    assert hash_file.call_count == 0
    shutil.copyfile(path, copy := path.with_name("copy"))
    steward.write_source(create_cells(), "settles.h5ad")
    copy.replace(path)
    while not version.read_source_state().is_settled:
        pass
    for _ in range(2):
        source_check.check_source_is_unchanged(steward.layout, version)
    assert hash_file.call_count == 1
    path.write_bytes(b"not HDF5")
    with pytest.raises(InputError, match="has changed"):
        source_check.check_source_is_unchanged(steward.layout, version)


def test_edit_of_the_sample_sheet_is_refused(steward):
    for donor in range(4):
        steward.write_source(create_cells(donor, 1), f"{donor}.h5ad")
    (sheet_path := steward.directory / "samples.csv").write_text("file,ward\n0.h5ad,a\n1.h5ad,a\n2.h5ad,b\n3.h5ad,b\n")
    steward.prepare_files(sheet_path=sheet_path)
    assert steward.read_labels()
    sheet_path.write_text(sheet_path.read_text().replace(",b", ",c"))
    with pytest.raises(InputError, match=r"samples\.csv has changed"):
        steward.read_labels()


def test_detached_dataset_keeps_its_labels_and_is_no_longer_reimportable(steward):
    steward.prepare_files(steward.write_source(cells := create_cells()))
    labels, names = (
        steward.read_labels(),
        {f"{NAME}/{name}" for name in steward.list_files() if name.endswith(".values")},
    )
    assert list_reimportable_names(steward.layout) == names
    steward.write_source(rename_types(cells))
    assert not list_reimportable_names(steward.layout)
    detach_dataset_source(NAME, steward.layout.directory)
    assert steward.read_labels() == labels


def test_edited_cells_make_a_new_version_and_the_earlier_one_keeps_its_own(steward):
    steward.prepare_files(steward.write_source(cells := create_cells()))
    labels = steward.read_labels()
    steward.prepare_files(steward.write_source(edited := cells[50:]))
    steward.assert_stored_cells(cells, index=0)
    steward.assert_stored_cells(edited, index=1)
    assert steward.read_labels(0) == labels


@pytest.mark.parametrize("rows", [slice(50, None), slice(None, None, -1)])
def test_earlier_version_refuses_a_column_whose_correction_it_cannot_follow(steward, rows, capsys):
    steward.prepare_files(steward.write_source(cells := create_cells()))
    steward.prepare_files(steward.write_source(cells[rows]))
    assert steward.read_labels(0)
    path = steward.write_source(rename_types(cells[rows]))
    with pytest.raises(InputError, match="has changed"):
        steward.read_labels(0)
    steward.prepare_files(path)
    assert "cannot follow the edit of 'type'" in capsys.readouterr().out
    assert all(label.startswith("new ") for label in steward.read_labels())
    with pytest.raises(ReleaseError):
        steward.read_labels(0)


def test_refusal_names_the_options_that_differ(steward):
    steward.prepare_files(steward.write_source(cells := create_cells()), metacell_count=25)
    with pytest.raises(InputError, match=r"with another --metacells\. Either repeat"):
        steward.prepare_files(steward.write_source(cells[50:]))
    cells.layers["counts"], cells.X = cells.X, np.log1p(cells.X)
    with pytest.raises(InputError, match=r"scale counts instead of log.*--layer.*detach-source"):
        steward.prepare_files(path := steward.write_source(cells), metacell_count=25, value_scale="log")
    steward.prepare_files(path, metacell_count=25, layer="counts")
    steward.prepare_files(steward.write_source(create_cells()[50:]), metacell_count=25)


@pytest.mark.parametrize("dropped_columns", [None, ["diagnosis"]])
@pytest.mark.parametrize("values", ["unclear", "unclear,NA"])
def test_column_of_an_exclusion_leaves_the_catalog_with_a_withdrawn_sample(steward, values, dropped_columns):
    rows = ["file,diagnosis\n"]
    for donor, diagnosis in enumerate(["healthy"] * 3 + ["lymphoma", *values.split(",")]):
        rows.append(f"{steward.write_source(create_cells(donor, 1), f'{donor}.h5ad').name},{diagnosis}\n")
    (sheet_path := steward.directory / "samples.csv").write_text("".join(rows))
    steward.prepare_files(sheet_path=sheet_path, exclusions=[f"diagnosis={values}"], dropped_columns=dropped_columns)
    withdraw_site_donor(steward.layout.directory, NAME, "P3")
    assert not [path for path in steward.layout.directory.rglob("*.json") if "lymphoma" in path.read_text()]
    for path in [path for root in steward.layout.cell_roots for path in root.glob("*/*")]:
        path.unlink()
    imports.restore_cells(steward.layout, steward.get_version(), thread_count=1)
    assert steward.open_cells().cell_count == 300


def test_earlier_version_takes_no_annotations_of_reordered_cells(steward):
    steward.prepare_files(steward.write_source(cells := create_cells()))
    reordered = cells[np.argsort(cells.obs["donor"].to_numpy(), kind="stable")]
    steward.prepare_files(steward.write_source(reordered))
    steward.assert_stored_cells(cells, index=0)
    steward.assert_stored_cells(reordered, index=1)


def test_moved_source_is_followed_by_every_version(steward):
    steward.prepare_files(path := steward.write_source(cells := create_cells()))
    steward.prepare_files(path, lineages=["T,B"])
    steward.prepare_files(moved := steward.write_source(rename_types(cells), "moved.h5ad"), lineages=["T,B"])
    for index in range(2):
        assert steward.get_version(index).list_origins()[0].path == str(moved)
        steward.assert_stored_cells(rename_types(cells), index=index)


def test_source_that_changes_during_the_import_is_refused(steward, monkeypatch):
    path, write_batch = steward.write_source(create_cells()), imports.write_batch

    def write_and_edit(*arguments, **options):
        batch = write_batch(*arguments, **options)
        path.touch()
        return batch

    monkeypatch.setattr(imports, "write_batch", write_and_edit)
    with pytest.raises(UnavailableError, match="changed while it was being read"):
        steward.prepare_files(path)
    assert not steward.list_files()


def test_dropped_annotations_and_excluded_cells_are_never_stored(steward):
    for donor in range(5):
        (cells := create_cells(donor, 1)).obs.insert(0, "patient_name", "secret-name")
        steward.write_source(cells, f"{donor}.h5ad")
    rows = "".join(f"{donor}.h5ad,born-{donor},ward-{donor}\n" for donor in range(5))
    (sheet_path := steward.directory / "samples.csv").write_text("file,birth,ward\n" + rows)
    options = {"sheet_path": sheet_path, "exclusions": ["donor=P4"]}
    with pytest.raises(InputError, match="'bitrh' matches no column"):
        steward.prepare_files(dropped_columns=["bitrh"], **options)
    for dropped_columns in (None, ["patient_*", "birth"], None):
        version = steward.prepare_files(dropped_columns=dropped_columns, **options)
    assert set(steward.open_cells().column_names) == {"donor", "type", "ward", "sample"}
    assert [item.donor for item in version.manifest.partitions] == ["P0", "P1", "P2", "P3"]
    assert steward.list_files() == set(version.manifest.list_file_names())
    content = b"".join(path.read_bytes() for path in steward.layout.directory.rglob("*") if path.is_file())
    assert b"ward-3" in content and not [text for text in (b"secret-name", b"born-", b"ward-4") if text in content]


def test_removal_deletes_the_cells_also_after_the_return_of_a_disk(steward, tmp_path):
    steward.prepare_files(steward.write_source(create_cells()))
    shutil.copytree(steward.layout.cell_roots[0], tmp_path / "snapshot")
    remove_dataset(steward.layout, NAME)
    for _ in range(2):
        complete_erasures(steward.layout)
        assert not [path for root in steward.layout.cell_roots for path in root.iterdir()]
        shutil.copytree(tmp_path / "snapshot", steward.layout.cell_roots[0], dirs_exist_ok=True)


def test_cells_outlast_a_lost_catalog(steward):
    steward.prepare_files(steward.write_source(create_cells()))
    files = steward.list_files()
    create_catalog_store(steward.layout).delete_file(f"{NAME}.json")
    complete_erasures(steward.layout)
    assert steward.list_files() == files


def test_spelling_that_an_exclusion_has_kept_is_no_finding(steward):
    (cells := create_cells()).obs["grade"] = np.resize(["low", "Low", "high"], 400)
    steward.prepare_files(steward.write_source(cells), exclusions=["grade=low"])
    assert "Low" in steward.open_cells().read_column("grade") and not list_excluded_cells(steward.layout)
