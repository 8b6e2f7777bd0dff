"""What a site keeps and shows of a dataset that has been removed, or has no successor after a withdrawal."""

import numpy as np

from fedmatch.protocol.spec import CellFilter
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.inventory import list_dataset_statuses
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.storage.columns import ColumnStore
from tests.site.governance.cohorts import Site, create_cohort


def test_removal_deletes_only_its_own_masks_of_a_shared_digest(tmp_path):
    site, cell_filter, mask = Site(tmp_path), CellFilter("type", ("T",)), np.ones(3, bool)
    path = site.write_source("cells", create_cohort())
    (digest,) = {site.prepare_source(name, path).info.digest for name in ("blood", "twin")}
    removed, kept = (ColumnStore(site.layout, digest, name) for name in ("blood", "twin"))
    for store in (removed, kept):
        store.write_masks(cell_filter, mask, mask)
        store.mark_masks_current(cell_filter, "fingerprint", mask)
    remove_dataset(site.layout, "blood")
    complete_erasures(site.layout)
    assert removed.read_masks(cell_filter) is None
    assert removed.read_current_metacells(cell_filter) is None
    assert kept.read_masks(cell_filter) is not None
    assert site.prepare_source("blood", path).info.digest == digest
    removed.write_masks(cell_filter, mask, mask)
    complete_erasures(site.layout)
    assert removed.read_masks(cell_filter) is not None


def test_dataset_without_a_successor_is_not_listed_as_published(tmp_path):
    site = Site(tmp_path)
    site.prepare_cells("blood", create_cohort(), min_metacell_donors=6)
    site.withdraw_donor("blood", "P1")
    assert [item.state for item in list_dataset_statuses(site.layout, Policy(datasets=("blood",)))] == ["withdrawn"]
