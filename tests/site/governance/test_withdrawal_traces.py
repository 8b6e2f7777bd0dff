"""Searches every file of a site and of its backup for the data of a withdrawn person."""

import itertools
import shutil
import stat
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import PurePath

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedmatch.datasets.store.segments import VALUES_FIELD, decode_values
from fedmatch.deploy.backup import write_backup
from fedmatch.errors import UnavailableError
from fedmatch.site.commands import prepare
from fedmatch.site.daemon.cell_integrity import CellMonitor
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage import cells as cell_storage
from fedmatch.site.storage import datasets
from fedmatch.site.storage.datasets import lock_datasets, lock_withdrawals
from fedmatch.site.storage.secret import create_secret_store, load_site_secret
from fedmatch.storage.files import is_locked, lock_file
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import ALL_COUNTS, PERSON_COUNT, REMAINING_COUNTS, create_other_cohort, get_persons
from tests.system.commands import wait_until

_OTHER_PERSONS = set(range(PERSON_COUNT)) - {1}


def get_markers(person):
    return {
        "name": f"barcode-of-{person}-",
        "category": f"diagnosis-of-{person}",
        "text": f"remark-of-{person}-",
        "value": np.float32(123.4567 + person),
        "coordinate": np.float32(7654.321 + person),
    }


def plant_markers(cells):
    markers = list(map(get_markers, get_persons(cells)))
    cells.obs_names = np.array([f"{item['name']}{row}" for row, item in enumerate(markers)], object)
    cells.obs["diagnosis"] = [item["category"] for item in markers]
    cells.obs["remark"] = [f"{item['text']}{row}" for row, item in enumerate(markers)]
    cells.X[:, -1] = [item["value"] for item in markers]
    cells.obsm["spatial"][:, 0] = [item["coordinate"] for item in markers]
    return cells


def iterate_segments(content):
    """Yield the field and the bytes of each segment of a partition's file, as journal/cell-store.md describes it."""
    index_length = int.from_bytes(content[-16:-8], "little")
    for field, records in msgspec.msgpack.decode(content[-16 - index_length : -16])["fields"].items():
        for _, offset, length, _ in np.frombuffer(records, "<u8").reshape(-1, 4).tolist():
            yield field, content[offset : offset + length]


def decompress_file(name, content):
    """Append the segments of a partition without compression, including unused entries of their dictionaries."""
    output, is_partition = pa.BufferOutputStream(), PurePath(name).suffix in (".values", ".annotations")
    for field, data in iterate_segments(content) if is_partition else ():
        if field == VALUES_FIELD:
            output.write(decode_values(data).values.tobytes())
        else:
            table = pa.ipc.open_stream(data).read_all()
            with pa.ipc.new_stream(output, table.schema) as writer:
                writer.write_table(table)
    return content + output.getvalue().to_pybytes()


def assert_only_person_1_is_absent(files):
    """`files` has the content of each file by its name."""
    contents = {name: decompress_file(name, content) for name, content in files.items()}
    for person in range(PERSON_COUNT):
        for kind, marker in get_markers(person).items():
            pattern = marker.encode() if isinstance(marker, str) else marker.tobytes()
            names = [name for name, content in contents.items() if pattern in content]
            assert bool(names) == (person in _OTHER_PERSONS), (person, kind, names)


def read_site_files(site):
    return {path: path.read_bytes() for path in site.list_files()}


@pytest.mark.parametrize("history", ["one import", "edited annotations", "edited cells", "assigned donors"])
def test_no_file_of_the_site_or_of_a_later_backup_has_data_of_the_person(site, cohort, history):
    plant_markers(cohort)
    donor_column = None if history == "assigned donors" else "donor"
    digest = site.prepare_cells("blood", cohort, donor_column=donor_column, value_scale="intensities").info.digest
    store_run(site.layout, "blood", digest)
    if history.startswith("edited"):
        cohort.obs["added"] = cohort.obs["diagnosis"]
        cohort.X[:12, 0] += history == "edited cells"
        site.prepare_cells("blood", cohort, value_scale="intensities")
    site.withdraw_donor("blood", "P1", donor_column="donor")
    assert_only_person_1_is_absent(read_site_files(site))
    write_backup(site.layout.directory, path := site.directory / "backup.zip", includes_cells=True)
    with zipfile.ZipFile(path) as archive:
        assert_only_person_1_is_absent({name: archive.read(name) for name in archive.namelist()})


@pytest.mark.parametrize("restored_names", list(itertools.combinations(["node", "data", "mirror"], 2)))
def test_old_copies_of_any_two_directories_bring_no_data_of_the_person_back(site, cohort, restored_names):
    digest = site.prepare_cells("blood", plant_markers(cohort), value_scale="intensities").info.digest
    run_id, directory = store_run(site.layout, "blood", digest), site.layout.directory
    old_directory = shutil.copytree(directory, site.directory / "old")
    site.withdraw_donor("blood", "P1")
    for root, is_kept in ((directory, False), (old_directory, True)):
        for path in list(root.iterdir()):
            if (path.name if path.name in ("data", "mirror") else "node") in restored_names:
                path.rename(directory / path.name if is_kept else site.directory / f"replaced-{path.name}")
    end_restored_state(site.layout)
    assert list_withdrawals(site.layout, digest)
    complete_erasures(site.layout)
    assert_only_person_1_is_absent(read_site_files(site))
    assert load_result(directory, run_id).n_obs == sum(REMAINING_COUNTS)


def test_dataset_stops_while_a_backup_delays_the_deletion(site, cohort):
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest)
    with ThreadPoolExecutor(1) as executor:
        with lock_datasets(site.layout):  # A backup holds it throughout.
            withdrawal = executor.submit(site.withdraw_donor, "blood", "P1")
            wait_until(lambda: not site.is_usable("blood"))
            with pytest.raises(UnavailableError, match="site withdraw"):
                load_result(site.layout.directory, run_id)
            assert not withdrawal.done()
        withdrawal.result()
    assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS


def test_import_that_waits_for_a_backup_delays_no_tombstone(site, cohort, monkeypatch):
    def lock_after_backup(layout):
        with lock_withdrawals(layout, is_blocking=False):  # A withdrawal needs it for its tombstone.
            waits.append(layout)
            return lock_datasets(layout)

    waits = []
    for module in (prepare, datasets):
        monkeypatch.setattr(module, "lock_datasets", lock_after_backup)
    site.prepare_cells("blood", cohort)
    assert waits


def test_import_that_waits_for_a_withdrawal_leaves_it_the_datasets(site, monkeypatch):
    def lock_after_withdrawal(layout, *, is_blocking=True):
        if is_blocking:
            with lock_file(layout.directory / "datasets.lock", is_blocking=False):
                withdrawal.close()
        return lock_withdrawals(layout, is_blocking=is_blocking)

    (withdrawal := ExitStack()).enter_context(lock_withdrawals(site.layout))
    monkeypatch.setattr(datasets, "lock_withdrawals", lock_after_withdrawal)
    with datasets.lock_datasets_and_withdrawals(site.layout):
        assert all(is_locked(site.layout.directory / name) for name in ("datasets.lock", "withdrawal.lock"))


def test_loss_of_the_secret_does_not_prevent_the_deletion(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("other", create_other_cohort(), cohort="trial")
    load_site_secret(site.layout)
    for root in create_secret_store(site.layout).roots:
        shutil.rmtree(root)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS and site.count_cells("other") == ALL_COUNTS
    assert site.read_stored_cells("blood") == site.read_cells("blood")


def test_files_with_cells_or_donor_ids_are_private(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    for name in ("cells", "datasets", "catalog", "persons", "withdrawn-persons", "withdrawals"):
        paths = [path for path in site.list_files() if name in path.relative_to(site.layout.directory).parts]
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}, name


def test_withdrawal_deletes_the_temporary_file_of_a_killed_one(site, cohort):
    site.prepare_cells("blood", cohort)
    (directory := site.layout.directory / "withdrawn-persons").mkdir(exist_ok=True)
    (path := directory / f".{'a' * 64}.{'b' * 32}.tmp").write_text("P1")
    site.withdraw_donor("blood", "P1")
    assert not path.exists()


def test_repeated_withdrawal_says_that_it_deletes_nothing(site, cohort, capsys):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    assert "Deleted 200 cells" in capsys.readouterr().out
    site.withdraw_donor("blood", "P1")
    assert capsys.readouterr().out.startswith("An earlier withdrawal has deleted 200 cells")


def test_serving_site_takes_no_deleted_partition_for_a_lost_one(site, cohort, monkeypatch, caplog):
    def check_and_edit_manifests(*arguments):
        CellMonitor(site.layout, lambda: versions, thread_count=1).repair_files()
        edit_manifests(*arguments)

    versions, edit_manifests = [site.prepare_cells("blood", cohort)], cell_storage.edit_manifests
    monkeypatch.setattr(cell_storage, "edit_manifests", check_and_edit_manifests)
    site.withdraw_donor("blood", "P1")
    assert "lost cells" not in caplog.text
