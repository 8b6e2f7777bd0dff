"""Which datasets and cells a withdrawal covers."""

import shutil
from contextlib import suppress

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.prepared import load_dataset
from fedmatch.datasets.redaction import write_redacted_dataset
from fedmatch.datasets.source_cells import locate_cells
from fedmatch.datasets.sources.base import Exclusion, Sample, SourceOptions
from fedmatch.errors import InputError
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.governance import withdrawal
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal import repeat_withdrawal, resume_withdrawals, withdraw_donor
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import list_stored_directories, open_dataset
from fedmatch.site.storage.deferred_searches import list_request_paths
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import Withdrawal, list_withdrawals, write_tombstone
from tests.archives.archive import extract_archive
from tests.datasets.preparation.fixtures import get_members
from tests.site.governance.cohorts import (
    BARCODES,
    CELL_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)
from tests.site.governance.crash_states import collect_crash_states

ALL_COUNTS = [200] * 6


def test_same_id_of_another_person_is_no_repetition(site, cohort):
    site.prepare_cells("pilot", cohort)
    site.prepare_cells("blood", rename_donors(cohort, ["P1", "P2", "P3", "P4", "P5", "P0"]))
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("blood") == REMAINING_COUNTS
    site.withdraw_donor("blood", "P1")
    for name in ("pilot", "blood"):
        assert site.count_cells(name, 0) == site.count_cells(name) == [0, 0, 200, 200, 200, 200]


@pytest.mark.parametrize("features", [slice(1, None), slice(None, None, -1)], ids=["fewer", "reversed"])
@pytest.mark.parametrize("donor_column", ["donor", None])
def test_copy_with_other_features_names_and_ids_is_covered(site, cohort, features, donor_column):
    site.prepare_cells("pilot", cohort)
    site.prepare_cells("copy", rename_cells(rename_donors(cohort[::-1][:, features])), donor_column=donor_column)
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("copy", 0) == site.count_cells("copy") == REMAINING_COUNTS
    assert site.is_usable("copy")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_subset_with_two_cells_of_the_donor_is_covered(site, cohort, is_renamed):
    site.prepare_cells("pilot", cohort)
    subset = cohort[(get_persons(cohort) != 1) | (np.arange(CELL_COUNT) < 12)].copy()
    del subset.obs["donor"]
    site.prepare_cells("subset", rename_cells(subset) if is_renamed else subset, donor_column=None)
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("subset") == REMAINING_COUNTS


def test_dataset_that_overlaps_only_a_covered_one_is_covered_after_any_kill(site, cohort, tmp_path):
    site.prepare_cells("second", rename_donors(cohort[600:]))
    registration = site.prepare_cells("first", cohort[:600])
    site.prepare_cells("both", cohort[:, 1:])
    directories = collect_crash_states(
        site.layout.directory, tmp_path / "states", lambda: withdraw_donor(site.layout, registration, "P1")
    )
    states = [state for state in map(load_layout, directories) if list_request_paths(state)]
    assert {len(list_withdrawals(state)) for state in states} == {0, 1, 2, 3}
    for site.layout in {len(list_withdrawals(state)): state for state in states}.values():
        assert site.is_blocked("second")
        resume_withdrawals(site.layout)
        complete_erasures(site.layout)
        assert site.count_cells("second") == [100, 0, 100, 100, 100, 100]
        assert len(list_withdrawals(site.layout)) == 3


@pytest.mark.parametrize("features", [slice(None), slice(1, None)], ids=["equal", "fewer"])
def test_other_cohort_at_the_same_path_is_listed_and_unchanged(site, cohort, features, capsys):
    other = create_cohort(1)[:, features].copy()
    if other.n_vars < cohort.n_vars:  # With row numbers as names, it could be a sorted copy.
        cohort.obs_names = other.obs_names = pd.Index([f"{barcode}-1" for barcode in BARCODES], dtype=object)
    site.prepare_source("pilot", site.write_source("export", cohort))
    site.prepare_source("blood", site.write_source("export", other))
    site.withdraw_donor("pilot", "P1")
    assert "Dataset blood has other cells under the same id" in capsys.readouterr().out
    assert site.count_cells("blood", 0) == ALL_COUNTS
    assert site.is_usable("blood")


@pytest.fixture
def numbered_cohorts(site, cohort):
    """The second cohort has overwritten the source of the first, and has its row numbers as names."""
    site.prepare_source("pilot", site.write_source("export", cohort))
    site.prepare_source("blood", site.write_source("export", create_cohort(1)[:, 1:]))


def test_other_cohort_with_row_numbers_is_listed_and_unchanged(site, numbered_cohorts, capsys):
    with pytest.raises(InputError, match="dataset blood is not used"):
        site.withdraw_donor("pilot", "P1")
    assert "Dataset blood has other cells under the same id" in capsys.readouterr().out
    assert site.count_cells("blood", 0) == ALL_COUNTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without the first source, it could be a sorted copy")
def test_other_cohort_with_row_numbers_stays_usable(site, numbered_cohorts):
    with suppress(InputError):
        site.withdraw_donor("pilot", "P1")
    assert site.is_usable("blood")


@pytest.mark.parametrize("mean_count", [3, 4, 8, 300])
def test_other_cohort_with_the_same_cell_types_and_chance_matches_is_unchanged(site, mean_count):
    generator = np.random.default_rng(0)
    profiles = generator.dirichlet(np.ones(30), 5)[np.arange(CELL_COUNT) % 5]
    first, second = (create_cohort(seed, generator.poisson(mean_count * profiles).astype("f4")) for seed in (0, 1))
    site.prepare_source("pilot", site.write_source("export", first), value_scale="counts")
    site.prepare_source("blood", site.write_source("export", second), value_scale="counts")
    site.prepare_cells("copy", rename_donors(first[::-1]), value_scale="counts")
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("blood", 0) == ALL_COUNTS
    assert site.is_usable("blood")
    assert site.count_cells("copy", 0) == REMAINING_COUNTS


def test_disjoint_parts_and_other_layers_of_one_file_are_covered(site, cohort):
    cohort.obs["tissue"] = np.where(np.arange(CELL_COUNT) < 600, "blood", "tumour")
    cohort.obs["subject"] = rename_donors(cohort).obs["donor"]
    cohort.layers["other"] = create_cohort(1).X
    path = site.write_source("export", cohort)
    for name, tissue in (("blood", "tumour"), ("tumour", "blood")):
        site.prepare_source(name, path, source=SourceOptions("X", exclusions=(Exclusion("tissue", (tissue,)),)))
    other_path = site.layout.directory / ".." / path.name
    site.prepare_source("layer", other_path, donor_column="subject", source=SourceOptions("other"))
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("tumour") == [100, 0, 100, 100, 100, 100]
    assert site.count_cells("layer") == REMAINING_COUNTS


@pytest.mark.parametrize("is_file_deleted", [False, True])
def test_datasets_of_one_file_are_covered_after_the_donor_was_deleted_from_it(site, cohort, is_file_deleted):
    path = site.write_source("export", cohort)
    site.prepare_source("pilot", path)
    site.prepare_source("blood", path, source=SourceOptions(drop_features=("CD4",)))
    path.unlink() if is_file_deleted else site.write_source("export", cohort[get_persons(cohort) != 1])
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_other_members_of_a_pool_are_kept_also_when_a_restored_site_repeats_the_withdrawal(site, cohort, tmp_path):
    site.prepare_cells("pilot", cohort)
    pooled = cohort[(get_persons(cohort) != 2) | (np.arange(CELL_COUNT) < 600)]
    site.prepare_cells("pooled", rename_donors(pooled, ["P1", "P2", "P2", "P3", "P4", "P5"]))
    backup = load_layout(shutil.copytree(site.layout.directory, tmp_path / "backup"))
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("pooled") == [200, 0, 100, 200, 200, 200]
    keys, site.layout = [(item.digest, item.token) for item in list_withdrawals(site.layout)], backup
    with pytest.raises(InputError, match="repeat"):
        repeat_withdrawal(backup, *keys[1])
    repeat_withdrawal(backup, *keys[0])
    assert [(item.digest, item.token) for item in list_withdrawals(backup)] == keys


def test_normalized_copy_is_blocked_until_the_donor_is_withdrawn_from_it(site, cohort):
    site.prepare_cells("pilot", cohort)
    normalized = rename_donors(cohort)
    normalized.X = np.log1p(normalized.X)
    site.prepare_cells("normalized", normalized, value_scale="log")
    for _ in range(2):
        with pytest.raises(InputError, match="dataset normalized is not used"):
            site.withdraw_donor("pilot", "P1")
    assert site.count_cells("normalized") == ALL_COUNTS
    with pytest.raises(InputError, match="is not used"):
        site.prepare_cells("normalized", normalized, value_scale="log", min_metacell_size=11)
    site.withdraw_donor("normalized", "S1")
    assert site.is_usable("normalized")


def test_dataset_that_cannot_be_compared_is_blocked_until_the_steward_decides(site, cohort):
    site.prepare_source("pilot", site.write_source("export", cohort))
    site.prepare_source("blood", site.write_source("export", rename_cells(create_cohort(1)[:, 1:])))
    with pytest.raises(InputError, match="--absent-from blood"):
        site.withdraw_donor("pilot", "P1")
    assert site.is_blocked("blood")
    site.withdraw_donor("pilot", "P1", absent_names=["blood"])
    site.withdraw_donor("pilot", "P1")
    assert site.count_cells("blood", 0) == ALL_COUNTS
    assert site.is_usable("blood")


def test_lost_dataset_is_searched_after_it_has_been_prepared_again(site, cohort):
    site.prepare_cells("pilot", cohort)
    registration = site.prepare_cells("copy", rename_donors(cohort[:, 1:]))
    for directory in list_stored_directories(site.layout)[registration.info.digest]:
        shutil.rmtree(directory)
    with pytest.raises(InputError, match="could not be searched"):
        site.withdraw_donor("pilot", "P1")
    restore_dataset(site.layout, registration, thread_count=1)
    assert site.is_blocked("copy")
    resume_withdrawals(site.layout)
    complete_erasures(site.layout)
    assert site.count_cells("copy") == REMAINING_COUNTS
    assert not site.is_blocked("copy")


def test_datasets_are_blocked_before_the_withdrawal_waits_for_anything(site, cohort, monkeypatch):
    def interrupt_command(_):
        raise KeyboardInterrupt

    site.prepare_cells("blood", cohort)
    monkeypatch.setattr(withdrawal, "lock_withdrawals", interrupt_command)
    with pytest.raises(KeyboardInterrupt):
        site.withdraw_donor("blood", "P1")
    assert site.is_blocked("blood")


@pytest.mark.parametrize("donor_column", ["donor", "patient"])
def test_row_of_the_sample_sheet_is_erased(site, cohort, donor_column):
    def count_files(text):
        return sum(text in path.read_bytes() for path in site.layout.directory.rglob("*") if path.is_file())

    def get_annotations(person):
        return {"patient": f"P{person}", "diagnosis": f"diagnosis-{person}"}

    site.prepare_files("blood", cohort, get_annotations, donor_column=donor_column)
    for donor in ("P1", "P2"):
        site.withdraw_donor("blood", donor)
    assert count_files(b"diagnosis-0")
    assert count_files(b"diagnosis-1") == count_files(b"diagnosis-2") == 0


def test_withdrawal_that_release_0_3_0_took_for_a_repetition_can_be_repeated(site, cohort, monkeypatch):
    digest, rows = site.prepare_cells("blood", cohort).info.digest, np.flatnonzero(get_persons(cohort) == 0)
    arrays = Withdrawal.compress_arrays(rows, np.zeros(0, np.uint64), rows[:0], ())
    write_tombstone(site.layout, Withdrawal("P1", ("P0",), "donor", "blood", digest, "0" * 64, arrays))
    with monkeypatch.context() as patch:
        patch.setattr(Withdrawal, "dataset_ids", Withdrawal.ids)
        complete_erasures(site.layout)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == site.count_cells("blood") == [0, 0, 200, 200, 200, 200]


def test_lineages_of_metacells_without_a_remaining_cell_are_erased(tmp_path):
    layout = load_layout(extract_archive(tmp_path / "archive", "0.3.0").get_node_directory("protein"))
    dataset = open_dataset(layout, find_registration(layout, "cells").info.digest)
    metacell = np.flatnonzero(dataset.metacell_lineages != UNKNOWN_INDEX)[0]
    write_redacted_dataset(dataset, get_members(dataset)[metacell], (), tmp_path / "redacted")
    expected = np.where(np.arange(dataset.metacell_count) == metacell, UNKNOWN_INDEX, dataset.metacell_lineages)
    np.testing.assert_array_equal(load_dataset(tmp_path / "redacted").metacell_lineages, expected)


def test_other_file_of_the_donor_in_the_same_sample_sheet_is_covered(site, cohort):
    samples = []
    for tissue, cells in (("blood", cohort[:600]), ("tumour", cohort[600:])):
        for person in range(6):
            path = site.write_source(f"{tissue}{person}", cells[get_persons(cells) == person])
            samples.append(Sample(path.name, path.stem, {"patient": f"S{person}", "tissue": tissue}))
    for name, tissue in (("blood", "tumour"), ("tumour", "blood")):
        options = SourceOptions(samples=tuple(samples), exclusions=(Exclusion("tissue", (tissue,)),))
        site.prepare_source(name, site.directory, donor_column="patient", source=options)
    site.withdraw_donor("blood", "S1")
    assert site.count_cells("tumour") == [100, 0, 100, 100, 100, 100]
    assert site.is_usable("tumour")


def test_repeated_and_empty_cells_are_located_by_name_beside_an_erased_cell():
    hashes = np.array([5, 7, 7, 0, 9], np.uint64)
    assert locate_cells(hashes, hashes, np.array([-1, 1, 2, 3, 4])).tolist() == [0, 1, 2, 3, 4]
