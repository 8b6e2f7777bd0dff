"""Shared control files, pools and row numbers as cell names, which prove less about a cell than they seem to."""

from contextlib import suppress

import numpy as np
import pytest

from fedmatch.datasets.sources.base import Exclusion, Sample, SourceOptions
from fedmatch.errors import InputError
from tests.site.governance.cohorts import CELL_COUNT, Site, create_cohort, get_persons, rename_cells, rename_donors

POOL_IDS = ["A", "B", "B", "C", "D", "E"]


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.fixture
def cohort():
    return create_cohort()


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
    assert site.count_cells("pools", 0) == [200, 0, 200, 200, 200, 200]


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
    assert site.count_cells("pools", 0) == site.count_cells("full", 0) == [200, 0, 200, 200, 200, 200]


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining value or name connects the datasets")
def test_renamed_extract_of_only_the_donor_is_found_after_the_donors_rows_were_deleted(site, cohort):
    site.prepare_cells("full", cohort)
    extract = rename_cells(cohort[get_persons(cohort) == 1][::-1, 10:])
    site.prepare_cells("extract", extract, min_metacell_donors=1, min_metacell_size=5)
    site.write_source("full", cohort[get_persons(cohort) != 1])
    with suppress(InputError):
        site.withdraw_donor("full", "P1")
    assert not site.is_usable("extract")
