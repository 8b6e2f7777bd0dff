"""Withdrawals from a source whose cells get new row numbers whenever a donor's rows are deleted."""

import numpy as np
import pytest

from tests.site.governance.cohorts import get_persons


@pytest.mark.parametrize("is_empty", [False, True])
def test_equal_cells_of_other_donors_leave_no_version_undecided(site, cohort, is_empty):
    cells = cohort[np.argsort(get_persons(cohort), kind="stable")].copy()
    values = cells.to_df().to_numpy().copy()
    values[::7] = 0 if is_empty else values[5]
    cells.X = values

    def write_source(deleted_ids):
        remaining = cells[~cells.obs["donor"].isin(deleted_ids)].copy()
        remaining.obs_names = np.arange(len(remaining)).astype(str).astype(object)
        return site.write_source("blood", remaining)

    site.prepare_source("blood", write_source([]))
    for donors in (["P2"], ["P2", "P5"], ["P2", "P5", "P4"]):
        site.withdraw_donor("blood", donors[-1])
        write_source(donors)
    for version in range(4):
        assert not site.is_blocked("blood", version)
        assert site.count_cells("blood", version) == [200, 200, 0, 200, 0, 0]
