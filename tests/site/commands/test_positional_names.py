"""Cell names that denote other cells once a row is deleted."""

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.export import export_result, load_result
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import CELL_COUNT, Site, create_cohort, get_persons

ROWS = np.arange(CELL_COUNT)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def name_cells(cells, names):
    cells = cells.copy()
    cells.obs_names = pd.Index(np.asarray(names).astype(str), dtype=object)
    return cells


def prepare_table(site):
    cohort = create_cohort()
    cohort.to_df().assign(donor=cohort.obs["donor"]).to_csv(site.directory / "cells.csv", index=False)
    site.prepare_source("blood", site.directory / "cells.csv", source=SourceOptions(keep_features=("FEATURE*",)))


def prepare_names(names, **options):
    return lambda site: site.prepare_cells("blood", name_cells(create_cohort(), names), **options)


@pytest.mark.filterwarnings("ignore:Observation names are not unique")
@pytest.mark.parametrize(
    ("prepare_source", "expected"),
    [
        pytest.param(prepare_table, True, id="no ids"),
        pytest.param(prepare_names(ROWS + 1), True, id="from 1"),
        pytest.param(
            prepare_names(ROWS, source=SourceOptions(exclusions=(Exclusion("donor", ("P0",)),))), True, id="exclusion"
        ),
        pytest.param(
            lambda site: site.prepare_files("blood", name_cells(create_cohort(), ROWS // 6)), True, id="files"
        ),
        pytest.param(prepare_names([f"barcode{row % 1000}" for row in ROWS]), True, id="repeated"),
        pytest.param(prepare_names(np.append(5000, ROWS[1:])), False, id="numbers with a gap"),
        pytest.param(lambda site: site.prepare_files("blood", create_cohort()), False, id="files with ids"),
    ],
)
def test_subset_is_annotated_only_if_the_names_are_stable(site, prepare_source, expected):
    prepare_source(site)
    run_id, path = store_run(site.layout, "blood", site.get_digest("blood")), site.directory / "result.h5ad"
    warnings = export_result(site.layout.directory, run_id, path)
    assert any("row numbers or numbered repetitions" in warning for warning in warnings) == expected
    data = anndata.AnnData(obs=anndata.read_h5ad(path).obs[[]])
    for subset in (data[:-1].copy(), data[::-1].copy()):
        if expected:
            with pytest.raises(InputError, match="take a subset afterwards"):
                fedmatch.annotate(subset, path)
        else:
            fedmatch.annotate(subset, path)
        assert ("match_pair" in subset.obs) != expected
    fedmatch.annotate(data, path)
    assert ("has_positional_names" in data.uns["match"]) == expected


def test_source_without_the_withdrawn_rows_gets_no_other_cells_results(site):
    """Of the renumbered cells, the user keeps those whose names the result has."""
    cohort = name_cells(create_cohort(), ROWS)
    site.prepare_cells("blood", cohort)
    run_id = store_run(site.layout, "blood", site.get_digest("blood"))
    site.withdraw_donor("blood", "P5")
    remaining = cohort[get_persons(cohort) != 5].copy()
    renumbered = name_cells(remaining, ROWS[: len(remaining)])
    for run in (run_id, store_run(site.layout, "blood", site.get_digest("blood"))):
        result = load_result(site.layout.directory, run)
        with pytest.raises(InputError, match="not exactly the result's 1,000"):
            fedmatch.annotate(renumbered[renumbered.obs_names.isin(result.obs_names)], site.layout.directory, run)
        fedmatch.annotate(remaining, site.layout.directory, run)
        np.testing.assert_array_equal(result.obsm["spatial"], remaining.obsm["spatial"])
