"""Which input rows of a prepared dataset each donor has."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.site.donors.records import Attribution, RowDonors
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones


def read_row_donors(
    layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset
) -> tuple[Array, tuple[str, ...]]:
    """Return each input row's index into the donors of `attribution`, or -1, and the values of those donors."""
    values, key = tuple(attribution.donors), (attribution.dataset_name, attribution.digest)
    if stored := [
        item for item in read_tombstones(layout, RowDonors).values() if (item.dataset_name, item.digest) == key
    ]:
        indices, names = stored[-1].indices, stored[-1].values
        positions = {value: index for index, value in enumerate(values)}
    else:
        assert dataset.cell_donors is not None
        indices, names = dataset.restore_input_order(dataset.cell_donors), dataset.donor_names
        positions = {donor.person_key: index for index, donor in enumerate(attribution.donors.values())}
    return np.array([*(positions.get(name, -1) for name in names), -1], np.int32)[indices], values
