"""A withdrawal's id is shown only with the dataset in which the steward named it."""

import re

import numpy as np
import pytest

from fedmatch.cli.withdraw import confirm_site_withdrawals
from fedmatch.errors import InputError
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.tombstones import Withdrawal, write_tombstone
from tests.site.governance.cohorts import REMAINING_COUNTS, get_persons, rename_donors

SWAPPED_IDS = ["P1", "P0", "P2", "P3", "P4", "P5"]


def list_requests(site, capsys):
    capsys.readouterr()
    confirm_site_withdrawals(site.layout.directory)
    return re.findall(r"donor '(\w+)'  (?:dataset (\w+)|unknown dataset)", capsys.readouterr().out)


def test_covered_dataset_is_not_listed_with_the_requested_id(site, cohort, capsys):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("substudy", rename_donors(cohort, SWAPPED_IDS))
    site.withdraw_donor("substudy", "P0")
    assert site.count_cells("blood") == REMAINING_COUNTS
    assert list_requests(site, capsys) == [("P0", "substudy")]


@pytest.mark.parametrize("is_deferred", [False, True])
def test_tombstone_of_release_0_3_0_names_no_covered_dataset(site, cohort, capsys, is_deferred):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("substudy", rename_donors(cohort[:900], SWAPPED_IDS))
    for name, aliases, requested_name in [("substudy", (), ""), ("blood", ("P1",), "blood" * is_deferred)]:
        dataset = open_dataset(site.layout, site.get_digest(name))
        rows = np.flatnonzero(get_persons(cohort[: dataset.cell_count]) == 1)
        arrays = Withdrawal.compress_arrays(rows, dataset.restore_input_order(dataset.cell_hashes)[rows], rows[:0], ())
        fields = "P0", aliases, "donor", name, dataset.digest, "0" * 64, arrays
        write_tombstone(site.layout, Withdrawal(*fields, requested_dataset=requested_name))
    assert list_requests(site, capsys) == [("P0", "substudy"), ("P0", "")]
    with pytest.raises(InputError, match="of a withdrawn donor in dataset blood"):
        site.prepare_cells("renamed", rename_donors(cohort[900:]))
    site.prepare_cells("blood", rename_donors(cohort, ["Q0", "P1", *SWAPPED_IDS[2:]]))
    assert site.count_cells("blood") == REMAINING_COUNTS
