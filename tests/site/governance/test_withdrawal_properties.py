"""Random withdrawals at random sites with overlapping and unrelated datasets."""

import numpy as np
import pytest

from fedmatch.errors import InputError
from fedmatch.site.storage.catalog import find_registration
from tests.site.governance.cohorts import CELL_COUNT, PERSON_COUNT, Site, create_cohort, rename_cells, rename_donors

DATASET_COUNT = 5
WITHDRAWAL_COUNT = 3
ID_FORMATS = ("P{}".format, "p{:03}".format, "S{}".format, int, float)


def prepare_variant(site, name, cohort, generator, reuses_paths):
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
    site.prepare_source(name, path, donor_column="donor" if has_donors else None)
    return list(map(str, ids)) if has_donors else None


@pytest.mark.parametrize("reuses_paths", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_each_withdrawn_person_is_erased_or_blocks_the_dataset_and_nobody_else_loses_a_cell(
    tmp_path, seed, reuses_paths
):
    site, generator = Site(tmp_path), np.random.default_rng([seed, reuses_paths])
    cohort_indices, ids = {}, {}
    for index in range(2):  # Every cell of a dataset without donors has an id in some other dataset.
        site.prepare_cells(name := f"cohort-{index}", create_cohort(index))
        cohort_indices[name], ids[name] = index, [f"P{person}" for person in range(PERSON_COUNT)]
    for name in map("dataset-{}".format, range(DATASET_COUNT)):
        cohort_indices[name] = int(generator.integers(2))
        ids[name] = prepare_variant(site, name, create_cohort(cohort_indices[name]), generator, reuses_paths)
    expected_cells, errors = {name: site.read_cells(name) for name in ids}, ""
    for _ in range(WITHDRAWAL_COUNT):
        requested_name = str(generator.choice([name for name in ids if ids[name]]))
        person = generator.integers(PERSON_COUNT)
        try:
            site.withdraw_donor(requested_name, ids[requested_name][person])
        except InputError as error:
            errors += str(error)
        assert reuses_paths or not errors
        for name, expected in expected_cells.items():
            expected -= {(cohort_indices[requested_name], row) for row in range(person, CELL_COUNT, PERSON_COUNT)}
            for version in range(len(find_registration(site.layout, name).list_versions())):
                if site.is_blocked(name, version):
                    assert f"dataset {name} is not used" in errors
                    assert site.read_cells(name, version) >= expected
                else:
                    assert site.read_cells(name, version) == expected
