"""Random withdrawals at random sites with overlapping and unrelated datasets."""

import anndata
import numpy as np
import pytest
from msgspec.structs import replace

from fedmatch.datasets.sources.base import Exclusion, Sample, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.storage.catalog import find_registration, list_registrations
from tests.site.governance.cohorts import (
    CELL_COUNT,
    PERSON_COUNT,
    Site,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)

DATASET_COUNT = 5
WITHDRAWAL_COUNT = 3
ID_FORMATS = ("P{}".format, "p{:03}".format, "S{}".format, int, float)


def prepare_variant(site, name, cohort, generator, reuses_paths, side):
    """Prepare a random variant of `cohort`. Return each person's id, or None if the dataset has no donors."""
    rows = np.flatnonzero(generator.random(CELL_COUNT) < generator.choice([0.4, 0.7, 1]))
    features = np.flatnonzero(generator.random(cohort.n_vars) < generator.choice([0.85, 1]))
    rows, features = (generator.permutation(item) if generator.random() < 0.4 else item for item in (rows, features))
    format_id = ID_FORMATS[generator.integers(len(ID_FORMATS))]
    ids = list(map(format_id, generator.permutation(PERSON_COUNT)))
    cells = rename_donors(cohort[rows][:, features], ids)
    if generator.random() < 0.3:
        cells = rename_cells(cells, name if reuses_paths else "cell")
    has_donors = name == "dataset-0" or generator.random() < 0.7
    if not has_donors and len(rows) < CELL_COUNT / 2:
        del cells.obs["donor"]
    path = site.write_source("export" if reuses_paths and generator.random() < 0.5 else name, cells)
    site.prepare_source(name, path, side, donor_column="donor" if has_donors else None)
    return list(map(str, ids)) if has_donors else None


def change_spelling(donor):
    return f"0{donor}" if donor.isdecimal() else donor.swapcase().removesuffix(".0")


def withdraw_person(site, name, donor):
    """Return the error message, which names the undecided datasets."""
    try:
        site.withdraw_donor(name, donor)
    except InputError as error:
        return str(error)
    return ""


def check_remaining_cells(site, expected_cells, cohort_index, person, errors):
    """Remove the person from `expected_cells`, and compare those with every version of each dataset."""
    for name, expected in expected_cells.items():
        expected -= {(cohort_index, row) for row in range(person, CELL_COUNT, PERSON_COUNT)}
        for version in range(len(find_registration(site.layout, name).list_versions())):
            if site.is_blocked(name, version):
                assert f"dataset {name} is not used" in errors
                assert site.read_cells(name, version) >= expected
            else:
                assert site.read_cells(name, version) == expected


@pytest.mark.parametrize("reuses_paths", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_each_withdrawn_person_is_erased_or_blocks_the_dataset_and_nobody_else_loses_a_cell(
    tmp_path, seed, reuses_paths
):
    site, generator = Site(tmp_path), np.random.default_rng([seed, reuses_paths])
    cohort_indices, ids, side = {}, {}, ("protein", "rna")[seed % 2]
    for index in range(2):  # Every cell of a dataset without donors has an id in some other dataset.
        site.prepare_cells(name := f"cohort-{index}", create_cohort(index), side=side)
        cohort_indices[name], ids[name] = index, [f"P{person}" for person in range(PERSON_COUNT)]
    for name in map("dataset-{}".format, range(DATASET_COUNT)):
        cohort_indices[name] = int(generator.integers(2))
        ids[name] = prepare_variant(site, name, create_cohort(cohort_indices[name]), generator, reuses_paths, side)
    expected_cells, errors = {name: site.read_cells(name) for name in ids}, ""
    for _ in range(WITHDRAWAL_COUNT):
        requested_name = str(generator.choice([name for name in ids if ids[name]]))
        person = generator.integers(PERSON_COUNT)
        donor = ids[requested_name][person]
        errors += withdraw_person(site, requested_name, str(generator.choice([donor, change_spelling(donor)])))
        if not reuses_paths:  # Further cells under a pseudonym need the withdrawal of that id, and nothing else.
            for name in filter(site.is_blocked, filter(ids.get, ids)):
                assert f"dataset {name} is not used" in errors
                assert cohort_indices[name] == cohort_indices[requested_name] and site.count_cells(name)[person]
                errors += withdraw_person(site, name, ids[name][person])
            assert not any(map(site.is_blocked, ids))
            errors = ""
        check_remaining_cells(site, expected_cells, cohort_indices[requested_name], person, errors)


def prepare_study(site, name, cohort_index, generator):
    """Prepare a variant with pools, a shared control file or row numbers as names. Return its source's cells."""
    cells = create_cohort(cohort_index)
    cells.obs["pool"] = [f"pool{person // 2}" for person in get_persons(cells)]
    fractions = generator.choice([0.06, 0.6, 1], PERSON_COUNT, p=[0.15, 0.25, 0.6])
    cells = cells[generator.random(CELL_COUNT) < fractions[get_persons(cells)]]
    if generator.random() < 0.5:
        cells = rename_cells(cells, "cell")
    path, samples = site.write_source(name, cells), ()
    if generator.random() < 0.5:
        path, samples = site.directory, (Sample(path.name, "cells", {}), Sample("control.h5ad", "control", {}))
    exclusions = (Exclusion("donor", (f"P{generator.integers(PERSON_COUNT)}",)),)
    options = SourceOptions(samples=samples, drop_features=tuple(cells.var_names[: generator.integers(3)]))
    site.prepare_source(name, path, source=replace(options, exclusions=exclusions))
    if generator.random() < 0.5:
        site.prepare_source(f"{name}-pools", path, donor_column="pool", source=options)
    return cells


@pytest.mark.parametrize("deletes_rows", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_pools_control_files_and_row_numbers_neither_hide_a_person_nor_erase_another(tmp_path, seed, deletes_rows):
    site, generator = Site(tmp_path), np.random.default_rng([seed, deletes_rows])
    control = create_cohort(2)[:150].copy()
    control.obs["donor"] = control.obs["pool"] = "tonsil"
    site.write_source("control", control)
    sources = [prepare_study(site, f"study-{index}", index % 2, generator) for index in range(4)]
    expected_cells = {item.info.name: site.read_cells(item.info.name) for item in list_registrations(site.layout)}
    errors = ""
    for index in generator.permutation(len(sources))[:WITHDRAWAL_COUNT]:
        name, cohort_index = f"study-{index}", index % 2
        persons = {row % PERSON_COUNT for cohort, row in expected_cells[name] if cohort == cohort_index}
        person = generator.choice(sorted(persons))
        if deletes_rows:
            site.write_source(name, sources[index][get_persons(sources[index]) != person])
        errors += withdraw_person(site, name, f"P{person}")
        check_remaining_cells(site, expected_cells, cohort_index, person, errors)
        assert deletes_rows or all(name.endswith("-pools") for name in filter(site.is_blocked, expected_cells))


def create_atlas():
    """Return two cohorts that number their donors and pools alike, with two visits of each person."""
    cohorts = {name: rename_cells(create_cohort(index), name) for index, name in enumerate("AB")}
    cells = anndata.concat(cohorts, label="cohort")
    persons, table = get_persons(cells), cells.obs
    table["person"] = table["cohort"].astype(str) + table["donor"]
    table["pool"] = [f"P{person // 2}" for person in persons]
    table["group"] = np.where(persons % 2, "case", "healthy")
    table["visit"] = np.where(cells.obsm["spatial"][:, 1] < CELL_COUNT / 2, "first", "second")
    table["specimen"] = table["person"] + table["visit"]
    return cells


def prepare_selection(site, name, atlas, generator, donor_column, excluded_values):
    """Prepare a random part of `atlas`: from the atlas's own file, or from a copy with some of its columns."""
    for column in ("group", "visit"):
        if generator.random() < 0.4:
            excluded_values[column] = str(generator.choice(atlas.obs[column]))
    if generator.random() < 0.5:
        options = SourceOptions(exclusions=tuple(Exclusion(key, (value,)) for key, value in excluded_values.items()))
        site.prepare_source(name, site.directory / "atlas.h5ad", donor_column=donor_column, source=options)
        return
    cells = atlas[~atlas.obs.isin(excluded_values.values()).any(axis=1)].copy()
    cells.obs = cells.obs[[column for column in cells.obs if column == donor_column or generator.random() < 0.5]]
    site.prepare_cells(name, cells, donor_column=donor_column)


@pytest.mark.parametrize("seed", range(8))
def test_columns_of_pools_specimens_and_cohorts_neither_erase_another_person_nor_hide_a_copy(tmp_path, seed):
    site, generator, atlas = Site(tmp_path), np.random.default_rng(seed), create_atlas()
    site.write_source("atlas", atlas)
    prepare_selection(site, "study", atlas, generator, "donor", {"cohort": "B"})
    for index, column in enumerate(["person", "pool", "pool", "specimen", "person"]):
        excluded_values = {"cohort": str(generator.choice(["A", "B"]))} if generator.random() < 0.5 else {}
        prepare_selection(site, f"dataset-{index}", atlas, generator, column, excluded_values)
    expected_cells = {item.info.name: site.read_cells(item.info.name) for item in list_registrations(site.layout)}
    study_cells = set(expected_cells["study"])
    for person in generator.permutation(sorted({row % PERSON_COUNT for _, row in study_cells}))[:2]:
        errors = withdraw_person(site, "study", f"P{person}")
        person_cells = {(0, row) for row in range(person, CELL_COUNT, PERSON_COUNT)}
        for name, expected in expected_cells.items():
            has_copy = bool(expected & person_cells & study_cells)
            expected -= person_cells
            for version in range(len(find_registration(site.layout, name).list_versions())):
                cells = site.read_cells(name, version)
                assert cells >= expected and not cells & person_cells & study_cells
                if has_copy and cells & person_cells:
                    assert site.is_blocked(name, version) and f"dataset {name} is not used" in errors
