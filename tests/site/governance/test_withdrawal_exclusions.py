"""Exclusions and cell names that depend on a withdrawn donor's rows or files."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from fedmatch.cli.governance import execute_dataset_removal
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sources import open_verified_source
from tests.site.governance.cohorts import get_persons


def read_source_column(site, name, column):
    dataset = open_dataset(site.layout, site.get_digest(name))
    with open_verified_source(site.layout, find_registration(site.layout, name), dataset) as source:
        return list(source.read_column(column))


def prepare_subset(site, cohort, *images):
    """Prepare `all` from a file for each person, and `subset` without `images`."""
    whole = site.prepare_files("all", cohort, lambda person: {"image": f"I{person}", "note": f"diagnosis-{person}"})
    options = replace(whole.options.source, exclusions=(Exclusion("image", images),))
    site.prepare_source("subset", site.directory, source=options)


def test_source_of_a_successor_is_read_after_a_deletion_has_renumbered_its_rows(site, cohort):
    table, path = cohort.to_df().assign(donor=cohort.obs["donor"]), site.directory / "cells.csv"
    table.to_csv(path, index=False)
    site.prepare_source("blood", path, source=SourceOptions(keep_features=tuple(cohort.var_names)))
    site.withdraw_donor("blood", "P1")
    (remaining := table[table["donor"] != "P1"]).to_csv(path, index=False)
    assert read_source_column(site, "blood", "donor") == list(remaining["donor"])
    remaining[::-1].to_csv(path, index=False)
    with pytest.raises(InputError, match="differs"):
        read_source_column(site, "blood", "donor")


def test_source_of_a_successor_is_refused_if_its_names_have_moved_without_their_values(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    remaining = cohort[get_persons(cohort) != 1].copy()
    remaining.obs = remaining.obs[::-1]
    site.write_source("blood", remaining)
    with pytest.raises(InputError, match="differs"):
        read_source_column(site, "blood", "donor")


@pytest.mark.parametrize("is_permuted", [False, True])
@pytest.mark.parametrize("symbols", ["AC", "01"])
def test_changed_suffix_of_one_barcode_hides_no_permutation(site, cohort, symbols, is_permuted):
    barcodes = [f"c{row:011b}".translate(str.maketrans("01", symbols)) for row in range(len(cohort))]
    is_remaining = get_persons(cohort) != 1
    cohort.obs_names = [*barcodes[:-1], barcodes[-1] + "-1"]
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    cohort.obs_names = barcodes
    remaining = cohort[is_remaining].copy()
    assert is_remaining[-1]
    if is_permuted:
        remaining.obs = remaining.obs[::-1]
    site.write_source("blood", remaining)
    with pytest.raises(InputError, match="differs") if is_permuted else nullcontext():
        assert read_source_column(site, "blood", "donor") == list(remaining.obs["donor"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a successor keeps the row numbers of its preparation")
def test_successor_names_its_cells_by_the_row_numbers_after_a_deletion(site, cohort):
    table, path = cohort.to_df().assign(donor=cohort.obs["donor"]), site.directory / "cells.csv"
    table.to_csv(path, index=False)
    site.prepare_source("blood", path, source=SourceOptions(keep_features=tuple(cohort.var_names)))
    site.withdraw_donor("blood", "P1")
    (remaining := table[table["donor"] != "P1"]).to_csv(path, index=False)
    names = open_dataset(site.layout, site.get_digest("blood")).read_cell_names()
    assert names.to_pylist() == [str(row) for row in range(len(remaining))]


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_excluded_value_may_be_deleted_with_the_rows_of_the_donor(site, cohort, is_deleted_first):
    cohort.obs["image"] = [f"I{row % 12}" for row in range(len(cohort))]
    site.prepare_cells("blood", cohort, source=SourceOptions(exclusions=(Exclusion("image", ("I1", "I2")),)))
    if is_deleted_first:
        site.write_source("blood", cohort[get_persons(cohort) != 1])
    site.withdraw_donor("blood", "P1")
    site.write_source("blood", cohort[get_persons(cohort) != 1])
    assert site.is_usable("blood") and len(read_source_column(site, "blood", "donor")) == 900


def test_exclusion_may_name_a_file_of_the_withdrawn_donor(site, cohort):
    whole = site.prepare_files("all", cohort, lambda person: {"image": f"I{person}", "patient": f"P{person}"})
    options = replace(whole.options.source, exclusions=(Exclusion("image", ("I1", "I2")),))
    site.prepare_source("subset", site.directory, source=options, donor_column="patient")
    site.prepare_source("patients", site.directory, source=whole.options.source, donor_column="patient")
    site.withdraw_donor("patients", "P1")
    site.prepare_source("again", site.directory, source=options, donor_column="patient")
    assert site.count_cells("again") == [200, 0, 0, 200, 200, 200]
    misspelled = replace(options, exclusions=(Exclusion("image", ("I1", "J2")),))
    with pytest.raises(InputError, match=r"has no value .*'J2'"):
        site.prepare_source("misspelled", site.directory, source=misspelled, donor_column="patient")


def test_dataset_that_excludes_the_file_of_the_donor_loses_its_row_of_the_sample_sheet(site, cohort):
    prepare_subset(site, cohort, "I1", "I2")
    site.withdraw_donor("all", "P1")
    paths = [path for path in site.layout.directory.rglob("*") if path.is_file()]
    assert not [path for path in paths if b"diagnosis-1" in path.read_bytes()]
    samples = find_registration(site.layout, "subset").options.source.samples
    assert [item.annotations["note"] for item in samples] == [f"diagnosis-{index}" * (index != 1) for index in range(6)]
    assert site.is_usable("subset") and len(read_source_column(site, "subset", "note")) == 800


def test_dataset_does_not_need_a_file_that_it_excludes(site, cohort):
    prepare_subset(site, cohort, "I1")
    expected = read_source_column(site, "subset", "note")
    (site.directory / "file1.h5ad").unlink()
    assert read_source_column(site, "subset", "note") == expected
    (site.directory / "file2.h5ad").unlink()
    with pytest.raises(InputError):
        read_source_column(site, "subset", "note")


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="a withdrawal starts from a dataset's cells")
def test_donor_whom_every_dataset_excludes_loses_the_row_of_the_sample_sheet(site, cohort):
    prepare_subset(site, cohort, "I1")
    execute_dataset_removal("all", site.layout.directory)
    site.withdraw_donor("subset", "P1")
    assert not find_registration(site.layout, "subset").options.source.samples[1].annotations["note"]


def test_exclusion_in_another_letter_case_loses_the_row_of_the_sample_sheet(site, cohort):
    prepare_subset(site, cohort, "i1")
    site.withdraw_donor("all", "P1")
    assert not find_registration(site.layout, "subset").options.source.samples[1].annotations["note"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a final -N counts as the suffix of a repetition")
def test_renumbered_names_with_a_hyphen_hide_no_permutation(site, cohort):
    cohort.obs_names = [f"cell-{row}" for row in range(len(cohort))]
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    remaining = cohort[get_persons(cohort) != 1].copy()
    remaining.obs_names = cohort.obs_names[: len(remaining)]
    remaining.obs = remaining.obs[::-1]
    site.write_source("blood", remaining)
    with pytest.raises(InputError, match="differs"):
        read_source_column(site, "blood", "donor")
