"""Outside the named dataset, uncertain evidence blocks cells instead of erasing them, also after a restore."""

import shutil

import anndata
import numpy as np
import pytest

from fedmatch.datasets.sources.base import Exclusion, Sample, SourceOptions
from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.governance.withdrawal import repeat_withdrawal
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.datasets import list_stored_directories
from fedmatch.site.storage.deferred_searches import list_undecided_searches
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import list_withdrawals
from tests.site.governance.cohorts import (
    PERSON_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)
from tests.site.governance.test_withdrawal_evidence import normalize_cells


def create_exclusion_options(column, value):
    return SourceOptions(exclusions=(Exclusion(column, (value,)),))


@pytest.mark.parametrize("shares_file", [False, True])
def test_equal_id_of_another_cohort_in_an_atlas_is_not_erased(site, cohort, shares_file):
    other = rename_cells(create_cohort(1))
    atlas = anndata.concat({"A": cohort, "B": other}, label="cohort")
    atlas.obs["person"] = atlas.obs["cohort"].astype(str) + atlas.obs["donor"]
    site.prepare_source("atlas", path := site.write_source("atlas", atlas), donor_column="person")
    if shares_file:
        site.prepare_source("study", path, source=create_exclusion_options("cohort", "B"))
    else:
        site.prepare_cells("study", cohort)
    site.prepare_cells("second", other)
    with pytest.raises(InputError, match="dataset atlas is not used"):
        site.withdraw_donor("study", "P1")
    site.withdraw_donor("study", "P1", absent_names=["atlas", "second"])
    assert site.count_cells("atlas", 0) == [400, 200, 400, 400, 400, 400]
    assert site.count_cells("second", 0) == [200] * 6 and site.is_usable("second")


@pytest.mark.parametrize("healthy_column", ["donor", "pool"])
def test_pool_id_does_not_select_cells_of_a_third_dataset_of_the_file(site, cohort, healthy_column):
    cohort.obs["pool"] = [f"pool{person // 2}" for person in get_persons(cohort)]
    cohort.obs["group"] = np.where(get_persons(cohort) % 2, "case", "healthy")
    path, options = site.write_source("export", cohort), create_exclusion_options("group", "healthy")
    site.prepare_source("cases", path, source=options)
    site.prepare_source("pooled", path, donor_column="pool", source=options)
    site.prepare_source("healthy", path, donor_column=healthy_column, source=create_exclusion_options("group", "case"))
    site.withdraw_donor("cases", "P1")
    assert site.count_cells("healthy", 0) == [200, 0] * 3 and site.is_usable("healthy")


@pytest.mark.parametrize("has_empty_cells", [False, True])
def test_last_member_of_a_pool_is_kept(site, cohort, has_empty_cells):
    cohort.X[1 : 3 * has_empty_cells] = 0
    site.prepare_cells("study", cohort[get_persons(cohort) != 2])
    site.prepare_cells("pooled", rename_donors(cohort, ["A", "A", "A", "B", "C", "D"]))
    for donor in ("P0", "P1"):
        site.withdraw_donor("study", donor, absent_names=["pooled"])
    assert site.count_cells("pooled", 0) == [0, 0, 200, 200, 200, 200]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pool equals further cells of the donor")
def test_pool_with_the_id_of_the_donor_keeps_its_other_member(site, cohort):
    site.prepare_cells("study", cohort[get_persons(cohort) != 2])
    site.prepare_cells("pooled", rename_donors(cohort, ["P0", "P1", "P1", "P3", "P4", "P5"]))
    site.withdraw_donor("study", "P1", absent_names=["pooled"])
    assert site.count_cells("pooled", 0) == REMAINING_COUNTS


EQUAL_CELLS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="another member of the pool has equal cells")


@pytest.mark.parametrize("name_prefix", ["cell", pytest.param("renamed", marks=EQUAL_CELLS)])
@pytest.mark.parametrize("is_empty", [False, True])
def test_empty_and_repeated_cells_of_the_donor_are_erased_from_a_pool(site, cohort, is_empty, name_prefix):
    cohort.X[[1, 2, 7, 8]] = 0 if is_empty else cohort.X[1]
    site.prepare_cells("study", cohort[get_persons(cohort) != 2])
    site.prepare_cells("pooled", rename_donors(rename_cells(cohort, name_prefix), ["A", "A", "A", "B", "C", "D"]))
    site.withdraw_donor("study", "P1", absent_names=["pooled"])
    assert site.count_cells("pooled", 0) == site.count_cells("pooled") == REMAINING_COUNTS


def test_further_cells_under_a_pseudonym_are_erased_by_its_withdrawal(site, cohort):
    site.prepare_cells("study", cohort[:600])
    site.prepare_cells("atlas", rename_donors(cohort))
    with pytest.raises(InputError, match="dataset atlas is not used"):
        site.withdraw_donor("study", "P1")
    assert site.count_cells("atlas")[1] == 100
    site.withdraw_donor("atlas", "S1")
    assert site.count_cells("atlas", 0) == site.count_cells("atlas") == REMAINING_COUNTS and site.is_usable("atlas")


def test_file_names_as_ids_do_not_hide_the_donor_in_other_files(site, cohort):
    site.prepare_files("study", cohort[:600], donor_column="sample")
    paths = site.write_source("visit1", cohort[:600]), site.write_source("visit2", cohort[600:])
    samples = tuple(Sample(path.name, path.stem, {}) for path in paths)
    site.prepare_source("atlas", site.directory, source=SourceOptions(samples=samples))
    site.prepare_source("followup", paths[1])
    with pytest.raises(InputError, match="dataset followup is not used"):
        site.withdraw_donor("study", "file1")
    assert site.is_blocked("atlas") and site.is_blocked("followup")


@pytest.mark.parametrize("first_feature_index", [0, 5])
def test_undecided_cells_cannot_be_prepared_under_another_name(site, cohort, first_feature_index):
    site.prepare_cells("raw", cohort)
    site.prepare_cells("normalized", normalized := normalize_cells(cohort), value_scale="log")
    with pytest.raises(InputError, match="dataset normalized is not used"):
        site.withdraw_donor("raw", "P1")
    with pytest.raises(InputError, match="has cells of dataset normalized"):
        site.prepare_cells("copy", normalized[::-1, first_feature_index:], value_scale="log")
    site.prepare_cells("other", rename_donors(create_cohort(1)))
    site.withdraw_donor("raw", "P1", absent_names=["normalized"])
    site.prepare_cells("copy", normalized[::-1, first_feature_index:], value_scale="log")


def prepare_donor_files(site, name, cells, has_row_numbers, files_per_donor=1, **options):
    samples = []
    for person, index in np.ndindex(PERSON_COUNT, files_per_donor):
        file_cells = cells[get_persons(cells) == person][index::files_per_donor]
        path = site.write_source(f"{name}{person}-{index}", rename_cells(file_cells) if has_row_numbers else file_cells)
        samples.append(Sample(path.name, path.stem, {}))
    site.prepare_source(name, site.directory, source=SourceOptions(samples=tuple(samples)), **options)


@pytest.mark.parametrize("split_names", [["raw"], ["copy", "other"], ["raw", "copy", "other"]])
def test_file_names_in_cell_names_do_not_hide_a_normalized_copy(site, cohort, split_names):
    """If all datasets have a file for each donor, every file also has the same cell names."""
    copy, other = (rename_donors(normalize_cells(cells[:-60])) for cells in (cohort, create_cohort(1)))
    for name, cells, scale in (("raw", cohort, "counts"), ("copy", copy, "log"), ("other", other, "log")):
        if name in split_names:
            prepare_donor_files(site, name, cells, len(split_names) == 3, value_scale=scale)
        else:
            site.prepare_cells(name, cells, value_scale=scale)
    with pytest.raises(InputError, match="dataset copy is not used"):
        site.withdraw_donor("raw", "P1")
    assert site.count_cells("copy") == [190] * PERSON_COUNT
    site.withdraw_donor("copy", "S1")
    assert site.count_cells("copy") == [190, 0, 190, 190, 190, 190] and site.is_usable("copy")
    assert site.count_cells("other", 0) == [190] * PERSON_COUNT and site.is_usable("other")


@pytest.mark.parametrize("donor_column", ["donor", None])
def test_several_files_of_each_donor_do_not_hide_a_normalized_copy(site, cohort, donor_column):
    prepare_donor_files(site, "raw", cohort, True, 4)
    for name, cells in (("copy", cohort), ("other", create_cohort(1))):
        cells = rename_donors(normalize_cells(cells[:-60]))
        prepare_donor_files(site, name, cells, True, 4, value_scale="log", donor_column=donor_column)
    with pytest.raises(InputError, match="dataset copy is not used"):
        site.withdraw_donor("raw", "P1")
    (search,) = list_undecided_searches(site.layout)
    assert search.suspected_rows == tuple(range(190, 380))
    assert site.count_cells("copy") == site.count_cells("other", 0) == [190] * PERSON_COUNT


def create_sorted_cohort(seed):
    """In two such cohorts, equal rows deviate alike from their meta-cells, if those mix the 30 types."""
    generator, types = np.random.default_rng(seed), np.arange(1200 - 60 * seed) // 40
    return create_cohort(seed, generator.poisson(generator.lognormal(3, 1, (30, 30))[types]).astype(np.float32))


def test_unrelated_cohorts_whose_files_are_sorted_by_type_stay_usable(site):
    for seed, name in enumerate(["study", "other"]):
        prepare_donor_files(site, name, create_sorted_cohort(seed), True, metacell_count=20)
    site.withdraw_donor("study", "P1")
    assert site.is_usable("other")


@pytest.fixture
def undecided_site(site, cohort):
    site.prepare_cells("raw", cohort)
    site.prepare_cells("copy", rename_donors(normalize_cells(cohort)), value_scale="log")
    with pytest.raises(InputError, match="dataset copy is not used"):
        site.withdraw_donor("raw", "P1")
    return site


def remove_datasets(site, *names):
    for name in names:
        remove_dataset(site.layout, name)
    complete_erasures(site.layout)


def test_source_of_a_decided_and_removed_dataset_is_prepared_without_the_donor(undecided_site):
    site = undecided_site
    site.withdraw_donor("copy", "S1")
    remove_datasets(site, "copy")
    site.prepare_source("again", site.directory / "copy.h5ad", value_scale="log", min_metacell_size=11)
    assert site.count_cells("again") == REMAINING_COUNTS


@pytest.mark.parametrize("donor_column", ["donor", None])
def test_suspected_cells_of_a_removed_dataset_are_not_used(site, cohort, donor_column):
    copy, options = rename_donors(normalize_cells(cohort)), {"value_scale": "log", "donor_column": donor_column}
    site.prepare_cells("raw", cohort)
    digest = site.prepare_cells("copy", copy, **options).info.digest
    with pytest.raises(InputError, match="dataset copy is not used"):
        site.withdraw_donor("raw", "P1")
    remove_datasets(site, "copy")
    assert digest not in list_stored_directories(site.layout)
    for cells in (copy[::-1], copy[:600, ::-1], copy[:, 1:]):
        with pytest.raises(InputError, match=r"has cells of dataset copy.*--absent-from copy"):
            site.prepare_cells("again", cells, **options)
    site.prepare_cells("again", copy[get_persons(copy) != 1], **options)
    site.prepare_cells("identical", copy, **options)
    assert site.is_usable("again") and site.is_blocked("identical")


@pytest.mark.parametrize("removed_names", [["copy"], ["copy", "raw"]])
def test_absence_from_a_removed_dataset_can_be_stated(undecided_site, removed_names):
    site = undecided_site
    remove_datasets(site, *removed_names)
    for _ in range(2):
        site.withdraw_donor("raw", "P1", absent_names=["copy"])
    site.prepare_source("again", site.directory / "copy.h5ad", value_scale="log", min_metacell_size=11)
    assert site.count_cells("again") == [200] * PERSON_COUNT and site.is_usable("again")


def test_absence_can_be_stated_after_the_removal_of_the_withdrawn_version(undecided_site):
    site = undecided_site
    remove_datasets(site, site.get_digest("raw", 0))
    for name, donor, absent_name in (("raw", "P9", "copy"), ("unknown", "P1", "copy"), ("raw", "P1", "raw")):
        with pytest.raises(NotFoundError):
            site.withdraw_donor(name, donor, absent_names=[absent_name])
    assert site.is_blocked("copy")
    site.withdraw_donor("raw", "P1", absent_names=["copy"])
    assert site.count_cells("copy") == [200] * PERSON_COUNT and site.is_usable("copy")


def test_decision_erases_nobody_from_a_later_dataset_with_the_removed_name(undecided_site):
    site, other = undecided_site, rename_cells(create_cohort(1))
    remove_datasets(site, "raw")
    other.obs["patient"] = other.obs.pop("donor")
    site.prepare_source("raw", site.write_source("other", other), donor_column=None)
    site.withdraw_donor("raw", "P1", donor_column="patient", absent_names=["copy"])
    assert site.count_cells("raw") == [200] * PERSON_COUNT and site.is_usable("raw") and site.is_usable("copy")


@pytest.mark.parametrize("damaged_name", ["raw", "copy"])
def test_undecided_dataset_is_removed_if_damage_prevents_the_decision(undecided_site, damaged_name):
    layout = undecided_site.layout
    for directory in list_stored_directories(layout)[undecided_site.get_digest(damaged_name)]:
        (directory / "cell_hashes.npy").unlink()
    remove_dataset(layout, "copy")
    assert [item.info.name for item in list_registrations(layout)] == ["raw"]


def restore_backup(site, backup, first_digest):
    """Repeat the site's withdrawals in `backup`, starting with those of the dataset `first_digest`."""
    keys, site.layout = [(item.digest, item.token) for item in list_withdrawals(site.layout)], load_layout(backup)
    for key in sorted(keys, key=lambda key: key[0] != first_digest):
        repeat_withdrawal(site.layout, *key, keys)
        complete_erasures(site.layout)


def test_restore_keeps_the_cells_that_a_later_version_gives_to_somebody_else(site, cohort, tmp_path):
    mislabelled = cohort.copy()
    mislabelled.obs.loc[cohort.obs_names[2:300:6], "donor"] = "P1"
    digest = site.prepare_cells("study", mislabelled).info.digest
    site.prepare_cells("study", cohort, min_metacell_size=11)
    backup = shutil.copytree(site.layout.directory, tmp_path / "backup")
    site.withdraw_donor("study", "P1")
    restore_backup(site, backup, digest)
    assert site.count_cells("study", 1) == REMAINING_COUNTS


def test_dataset_is_undecided_again_after_a_restore(site, cohort, tmp_path):
    site.prepare_cells("normalized", normalize_cells(cohort[500:]), value_scale="log")
    site.prepare_cells("baseline", cohort[:500])
    digest = site.prepare_cells("atlas", cohort).info.digest
    backup = shutil.copytree(site.layout.directory, tmp_path / "backup")
    with pytest.raises(InputError, match="dataset normalized is not used"):
        site.withdraw_donor("baseline", "P1")
    restore_backup(site, backup, digest)
    assert site.is_blocked("normalized")


def test_restore_repeats_a_withdrawal_and_its_completion_under_a_pseudonym(site, cohort, tmp_path):
    site.prepare_cells("study", cohort[:600])
    digest = site.prepare_cells("atlas", rename_donors(cohort)).info.digest
    backup = shutil.copytree(site.layout.directory, tmp_path / "backup")
    with pytest.raises(InputError, match="dataset atlas is not used"):
        site.withdraw_donor("study", "P1")
    site.withdraw_donor("atlas", "S1")
    expected_tokens = {item.token for item in list_withdrawals(site.layout)}
    restore_backup(site, backup, digest)
    assert {item.token for item in list_withdrawals(site.layout)} == expected_tokens
    assert site.count_cells("atlas") == REMAINING_COUNTS and not site.is_blocked("atlas")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the servers store no token of an undecided search")
def test_dataset_is_undecided_again_if_the_backup_lacks_the_named_dataset(site, cohort, tmp_path):
    digest = site.prepare_cells("normalized", normalize_cells(cohort), value_scale="log").info.digest
    backup = shutil.copytree(site.layout.directory, tmp_path / "backup")
    site.prepare_cells("raw", cohort)
    with pytest.raises(InputError, match="dataset normalized is not used"):
        site.withdraw_donor("raw", "P1")
    restore_backup(site, backup, digest)
    assert site.is_blocked("normalized")
