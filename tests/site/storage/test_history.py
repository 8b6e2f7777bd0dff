"""Every preparation at a site is checked against the datasets before it."""

import shutil

import numpy as np
import pytest

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError
from fedmatch.site.governance.audit import AuditEntry, AuditLog
from fedmatch.site.storage.catalog import find_registration, restore_dataset
from fedmatch.site.storage.datasets import open_dataset
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.sites import create_site, prepare_counts

CELL_COUNT = 2400
COUNTS = generate_counts(CELL_COUNT)[0]
DONORS = np.array([f"P{index % 8}" for index in range(CELL_COUNT)])
IS_KEPT = DONORS != "P3"


@pytest.fixture
def layout(tmp_path):
    layout = create_site(tmp_path)
    prepare_counts(layout, "blood", COUNTS, min_metacell_donors=3, donor=DONORS)
    return layout


def prepare_without_donor(layout):
    return prepare_counts(layout, "subset", COUNTS[IS_KEPT], min_metacell_donors=3, donor=DONORS[IS_KEPT])


def count_withheld_cells(layout, registration):
    is_withheld = open_dataset(layout, registration.info.digest).is_withheld
    return 0 if is_withheld is None else np.count_nonzero(is_withheld)


def test_successor_differs_by_three_donors_and_is_restorable(layout):
    first = open_dataset(layout, find_registration(layout, "blood").info.digest)
    was_shared = first.find_contributing_metacells() >= 0
    withdraw_site_donor(layout.directory, "blood", "P3")
    registration, is_shared = find_registration(layout, "blood"), np.zeros(CELL_COUNT, bool)
    is_shared[IS_KEPT] = open_dataset(layout, registration.info.digest).find_contributing_metacells() >= 0
    assert np.mean(DONORS[was_shared & ~is_shared] == "P3") < 0.42
    for root in layout.dataset_roots:
        shutil.rmtree(root)
    restore_dataset(layout, registration, thread_count=1)


@pytest.mark.parametrize("is_used", [False, True])
def test_removed_dataset_counts_only_if_something_has_left(layout, is_used):
    if is_used:
        fields = {"server": "hub", "recipient": "shards", "content": {}, "byte_count": 1, "digest": ""}
        AuditLog(layout).append_entry(AuditEntry(kind="summary", run_id="0" * 24, **fields))
    remove_site_dataset("blood", layout.directory)
    assert (count_withheld_cells(layout, prepare_without_donor(layout)) > 0) == is_used


def test_record_survives_one_damaged_copy_and_two_refuse_the_preparation(layout):
    paths = sorted(layout.directory.rglob("sharing/*"))
    assert len(paths) == 2
    paths[0].write_bytes(b"damaged")
    assert count_withheld_cells(layout, prepare_without_donor(layout)) > 0
    assert paths[0].read_bytes() == paths[1].read_bytes()
    for path in paths:
        path.write_bytes(b"damaged")
    with pytest.raises(InputError, match=paths[0].name):
        prepare_without_donor(layout)
