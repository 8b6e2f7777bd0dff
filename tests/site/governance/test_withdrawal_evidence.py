"""Shared control files, pools and row numbers as cell names, which prove less about a cell than they seem to."""

import shlex

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import Exclusion, Sample, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.tombstones import Withdrawal, write_tombstone
from tests.site.governance.cohorts import (
    BARCODES,
    CELL_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)
from tests.system.commands import run_command

POOL_IDS = ["A", "B", "B", "C", "D", "E"]


def test_shared_control_file_does_not_identify_the_donors_of_other_files(site):
    site.write_source("control", rename_donors(create_cohort(2)[:300], ["tonsil"] * 6))
    for seed, name in enumerate(["first", "second"]):
        paths = site.write_source(name, create_cohort(seed)), site.directory / "control.h5ad"
        samples = tuple(Sample(path.name, path.stem, {}) for path in paths)
        site.prepare_source(name, site.directory, source=SourceOptions(samples=samples))
    site.withdraw_donor("first", "P1")
    assert site.count_cells("second", 0) == [250] * 6
    assert site.is_usable("second")
    site.withdraw_donor("first", "tonsil")
    assert site.count_cells("second", 0) == [200] * 6


@pytest.mark.parametrize("file_name", ["pools", "copy"])
@pytest.mark.parametrize("deletes_rows", [False, True])
def test_pool_member_that_the_named_dataset_excludes_is_kept(site, cohort, file_name, deletes_rows):
    cohort.obs["pool"] = rename_donors(cohort, POOL_IDS).obs["donor"]
    paths = {name: site.write_source(name, cohort) for name in ("pools", "copy")}
    site.prepare_source("pools", paths["pools"], donor_column="pool")
    site.prepare_source("study", paths[file_name], source=SourceOptions(exclusions=(Exclusion("donor", ("P2",)),)))
    if deletes_rows:
        site.write_source("pools", cohort[get_persons(cohort) != 1])
    site.withdraw_donor("study", "P1")
    assert site.count_cells("pools", 0) == REMAINING_COUNTS


def test_small_pool_member_is_kept(site, cohort):
    cohort = cohort[(get_persons(cohort) != 2) | (np.arange(CELL_COUNT) < 60)]
    site.prepare_cells("study", cohort)
    site.prepare_cells("pools", rename_donors(cohort, POOL_IDS))
    site.withdraw_donor("study", "P1")
    assert site.count_cells("pools", 0) == [200, 0, 10, 200, 200, 200]


def test_pool_that_only_a_third_dataset_reveals_is_undecided(site, cohort):
    site.prepare_cells("full", cohort)
    site.prepare_cells("pools", rename_donors(cohort, POOL_IDS))
    site.prepare_cells("study", cohort[get_persons(cohort) != 2])
    with pytest.raises(InputError, match="dataset pools is not used"):
        site.withdraw_donor("study", "P1")
    assert site.count_cells("pools", 0) == site.count_cells("full", 0) == REMAINING_COUNTS


@pytest.mark.parametrize("is_file_deleted", [False, True])
@pytest.mark.parametrize("donor_column", ["donor", None])
def test_renumbered_subset_is_undecided_without_the_donors_values(site, cohort, is_file_deleted, donor_column):
    subset = rename_cells(cohort[::5, 1:], "cell")
    if donor_column is None:
        del subset.obs["donor"]
    site.prepare_cells("subset", subset, donor_column=donor_column)
    cohort.X[:, 0] += 1  # Over all features, no cell of the subset has its stored hash.
    site.prepare_source("full", path := site.write_source("full", cohort))
    path.unlink() if is_file_deleted else site.write_source("full", cohort[get_persons(cohort) != 1])
    with pytest.raises(InputError, match="dataset subset is not used"):
        site.withdraw_donor("full", "P1")
    assert site.count_cells("subset") == [40] * 6


@pytest.mark.parametrize("has_other_cohort", [False, True])
def test_renamed_extract_of_only_the_donor_is_undecided_after_the_donors_rows_were_deleted(
    site, cohort, has_other_cohort
):
    site.prepare_cells("full", cohort)
    other = rename_cells(rename_donors(create_cohort(1)), "other")
    extract = anndata.concat([cohort[get_persons(cohort) == 1], *[other] * has_other_cohort])
    site.prepare_cells("extract", rename_cells(extract[::-1, 10:]), min_metacell_donors=1, min_metacell_size=5)
    site.write_source("full", cohort[get_persons(cohort) != 1])
    with pytest.raises(InputError, match="dataset extract is not used"):
        site.withdraw_donor("full", "P1")
    assert not site.is_usable("extract")


def test_renumbered_barcode_suffixes_do_not_hide_the_donor(site, cohort):
    def add_suffixes(cells):
        rows, suffixes = cells.obsm["spatial"][:, 1].astype(int), pd.factorize(cells.obs["donor"])[0]
        cells = cells.copy()
        cells.obs_names = pd.Index(map("{}-{}".format, np.array(BARCODES)[rows], suffixes), dtype=object)
        return cells

    cohort.X[:, 0] += 1
    cohort = cohort[np.argsort(get_persons(cohort), kind="stable")]
    site.prepare_cells("full", add_suffixes(cohort))
    site.prepare_cells("subset", add_suffixes(cohort[get_persons(cohort) != 1][:, 1:]))
    (site.directory / "subset.h5ad").unlink()
    (site.directory / "full.h5ad").unlink()
    with pytest.raises(InputError, match="dataset subset is not used"):
        site.withdraw_donor("full", "P2")


@pytest.mark.parametrize("has_donor", [False, True])
def test_reassigned_cell_does_not_erase_the_person_whose_id_it_has(site, cohort, has_donor):
    site.prepare_cells("study", cohort[get_persons(cohort) != 5])
    cohort.obs.loc["cell-1", "donor"] = "P5"
    site.prepare_cells("atlas", cohort[has_donor | (cohort.obs["donor"] != "P1")])
    with pytest.raises(InputError, match="dataset atlas is not used"):
        site.withdraw_donor("study", "P1")
    assert site.count_cells("atlas", 0) == REMAINING_COUNTS


@pytest.mark.parametrize("has_donor_column", [False, True])
def test_pool_of_which_a_dataset_keeps_one_member_does_not_erase_the_other(site, cohort, has_donor_column):
    cohort.obs["pool"] = rename_donors(cohort, POOL_IDS).obs["donor"]
    cohort.obs["group"] = np.where(get_persons(cohort) == 2, "healthy", "case")
    site.prepare_source("study", path := site.write_source("study", cohort))
    if not has_donor_column:
        del cohort.obs["donor"]
        path = site.write_source("pools", cohort)
    options = SourceOptions(exclusions=(Exclusion("group", ("healthy",)),))
    site.prepare_source("pools", path, donor_column="pool")
    site.prepare_source("cases", path, donor_column="pool", source=options)
    site.withdraw_donor("study", "P1")
    assert site.count_cells("study", 0) == site.count_cells("pools", 0) == REMAINING_COUNTS


def add_specimens(cohort):
    cohort.obs["specimen"] = cohort.obs["donor"] + np.where(np.arange(CELL_COUNT) < 600, "-a", "-b")


def test_dataset_by_specimen_does_not_hide_the_donors_other_specimen(site, cohort):
    add_specimens(cohort)
    for name, cells in {"baseline": cohort[:600], "followup": cohort[600:], "atlas": cohort}.items():
        site.prepare_cells(name, cells)
    site.prepare_cells("pilot", cohort[:400], donor_column="specimen")
    site.withdraw_donor("baseline", "P1")
    assert site.count_cells("atlas", 0) == REMAINING_COUNTS
    assert site.count_cells("followup", 0) == [100, 0, 100, 100, 100, 100]


def test_other_specimens_are_undecided_if_their_source_has_the_donor_column(site, cohort):
    add_specimens(cohort)
    site.prepare_cells("baseline", cohort[:600])
    site.prepare_cells("specimens", cohort, donor_column="specimen")
    with pytest.raises(InputError, match="dataset specimens is not used"):
        site.withdraw_donor("baseline", "P1")
    site.withdraw_donor("specimens", "P1-b")
    assert site.count_cells("specimens", 0) == REMAINING_COUNTS
    assert site.is_usable("specimens")


def test_copy_of_undecided_cells_is_undecided(site, cohort):
    add_specimens(cohort)
    site.prepare_cells("baseline", cohort[:600])
    site.prepare_cells("followup", rename_donors(cohort[600:]))
    site.prepare_cells("atlas", rename_donors(cohort))
    site.prepare_cells("pilot", cohort[:400], donor_column="specimen")
    with pytest.raises(InputError, match="dataset followup is not used"):
        site.withdraw_donor("baseline", "P1")
    site.withdraw_donor("atlas", "S1")
    assert site.is_usable("atlas") and site.is_usable("followup")


@pytest.mark.parametrize("names", [("1", "2"), ("first", "second")])
def test_sample_column_of_the_files_is_not_taken_for_their_names(site, cohort, names):
    cohort.obs["sample"] = get_persons(cohort).astype(str)
    cohort.obs["region"] = np.where(np.arange(CELL_COUNT) < 600, "tumour", "margin")
    paths = [site.write_source(name, cohort[get_persons(cohort) // 3 == index]) for index, name in enumerate(names)]
    samples = tuple(Sample(path.name, path.stem, {}) for path in paths)
    for name, region in (("tumour", "margin"), ("margin", "tumour")):
        options = SourceOptions(samples=samples, exclusions=(Exclusion("region", (region,)),))
        site.prepare_source(name, site.directory, donor_column="sample", source=options)
    site.withdraw_donor("tumour", "1")
    assert site.count_cells("tumour") == site.count_cells("margin") == [100, 0, 100, 100, 100, 100]
    assert site.is_usable("tumour") and site.is_usable("margin")
    site.prepare_source("both", site.directory, donor_column="sample", source=SourceOptions(samples=samples))
    assert site.count_cells("both") == REMAINING_COUNTS


def test_withdrawal_is_decided_after_the_removal_of_its_dataset(site, cohort):
    site.prepare_source("pilot", site.write_source("export", cohort))
    site.prepare_source("blood", site.write_source("export", rename_cells(create_cohort(1)[:, 1:])))
    with pytest.raises(InputError, match="--absent-from blood"):
        site.withdraw_donor("pilot", "P1")
    remove_dataset(site.layout, "pilot")
    assert site.is_blocked("blood")
    site.withdraw_donor("pilot", "P1", absent_names=["blood"])
    assert site.is_usable("blood")


def test_printed_command_decides_the_search(site, cohort):
    site.prepare_cells("pilot", cohort[:, :-1], donor_column=None)
    path = site.write_source("blood", rename_cells(create_cohort(1)[:, 1:]))
    site.prepare_source("blood", path)
    path.unlink()
    with pytest.raises(InputError, match="--absent-from blood") as error:
        site.withdraw_donor("pilot", "P1", donor_column="donor")
    run_command(*shlex.split(str(error.value).split("`")[-2])[1:])
    assert site.is_usable("blood")


def test_repeated_cells_in_numbered_files_leave_an_earlier_version_decided(site, cohort):
    samples, control = [], create_cohort(1)[:40]
    for index in range(12):
        cells = rename_cells(anndata.concat([control, cohort[index::12]], index_unique="-"))
        path = site.write_source(f"file{index}", cells)
        samples.append(Sample(path.name, path.stem, {"donor": f"P{index % 6}"}))
    site.prepare_source("blood", site.directory, source=SourceOptions(samples=tuple(samples)))
    site.withdraw_donor("blood", "P1")
    site.withdraw_donor("blood", "P2")
    assert site.is_usable("blood") and not site.is_blocked("blood", 0)


def test_id_of_another_column_than_the_donor_column_is_refused(site, cohort):
    cohort.obs["patient"] = rename_donors(cohort, ["P1", "P0", "P2", "P3", "P4", "P5"]).obs["donor"]
    site.prepare_cells("study", cohort)
    with pytest.raises(InputError, match="prepared with the donor column 'donor'"):
        site.withdraw_donor("study", "P1", donor_column="patient")
    assert site.count_cells("study", 0) == [200] * 6 and site.is_usable("study")


def normalize_cells(cells):
    cells = rename_donors(cells)
    cells.X = np.log1p(cells.X)
    return cells


def test_dataset_stays_undecided_until_every_suspected_id_is_withdrawn(site, cohort):
    site.prepare_cells("raw", cohort)
    cohort.obs["specimen"] = cohort.obs["donor"] + np.where(np.arange(CELL_COUNT) < 1150, "-a", "-b")
    site.prepare_cells("normalized", normalize_cells(cohort), donor_column="specimen", value_scale="log")
    with pytest.raises(InputError, match="dataset normalized is not used"):
        site.withdraw_donor("raw", "P1")
    site.withdraw_donor("normalized", "P1-a")
    assert not site.is_usable("normalized")
    site.withdraw_donor("normalized", "P1-b")
    assert site.is_usable("normalized")


def test_normalized_copy_is_recognized_after_deleted_rows_have_renumbered_the_source(site, cohort):
    cohort = rename_cells(cohort[np.argsort(get_persons(cohort), kind="stable")])
    site.prepare_cells("raw", cohort)
    site.prepare_cells("normalized", normalize_cells(cohort), value_scale="log")
    for person in range(3):
        with pytest.raises(InputError, match="dataset normalized is not used"):
            site.withdraw_donor("raw", f"P{person}")
        site.withdraw_donor("normalized", f"S{person}")
        site.write_source("raw", rename_cells(cohort[get_persons(cohort) > person]))
    assert site.is_usable("normalized")


def test_repeated_withdrawal_of_release_0_3_0_names_a_dataset_that_it_cannot_compare(site, cohort):
    cohort.X[:, 0] += 1
    digest, rows = site.prepare_cells("study", cohort).info.digest, np.flatnonzero(get_persons(cohort) == 1)
    site.prepare_cells("panel", rename_donors(cohort[:, 1:]))
    dataset = open_dataset(site.layout, digest)
    arrays = Withdrawal.compress_arrays(rows, dataset.restore_input_order(dataset.cell_hashes)[rows], rows[:0], ())
    write_tombstone(site.layout, Withdrawal("P1", (), "donor", "study", digest, "0" * 64, arrays))
    site.write_source("study", cohort[get_persons(cohort) != 1])
    with pytest.raises(InputError, match="dataset panel is not used"):
        site.withdraw_donor("study", "P1")
    site.withdraw_donor("panel", "S1")
    assert site.is_usable("panel")


def test_pool_member_that_nothing_tells_apart_is_kept(site, cohort):
    site.prepare_cells("pools", rename_donors(cohort, POOL_IDS))
    site.prepare_cells("study", cohort[get_persons(cohort) != 2])
    with pytest.raises(InputError, match="dataset pools is not used"):
        site.withdraw_donor("study", "P1")
    assert site.count_cells("pools", 0) == REMAINING_COUNTS
