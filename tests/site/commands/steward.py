"""A site without servers, whose steward runs the commands in this process."""

import time

import anndata
import numpy as np
import pandas as pd

from fedmatch.cli.site import prepare_file
from fedmatch.datasets.store.source_files import read_state
from fedmatch.deploy.nodes import write_open_policy
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.sender import DatasetSender
from tests.datasets.preparation.fixtures import generate_counts, get_feature_names
from tests.site.sites import create_site, remove_servers

NAME = "blood"
DONOR_FLOOR = 3
CELLS_PER_DONOR = 100


def create_cells(first_donor=0, donor_count=4, name_prefix=None):
    """Return the interleaved cells of consecutive donors. Each donor's cells are the same in every call."""
    counts, labels = generate_counts(12 * CELLS_PER_DONOR)
    donors = np.arange(len(counts)) % 12
    rows = np.flatnonzero((donors >= first_donor) & (donors < first_donor + donor_count))
    names = [f"{name_prefix}{index}" for index in range(len(rows))] if name_prefix else [f"cell-{row}" for row in rows]
    columns = {"donor": [f"P{donor}" for donor in donors[rows]], "type": [f"type-{label}" for label in labels[rows]]}
    features = pd.DataFrame(index=pd.Index(get_feature_names(counts.shape[1]), dtype=object))
    return anndata.AnnData(counts[rows], pd.DataFrame(columns, index=pd.Index(names, dtype=object)), features)


class Steward:
    def __init__(self, directory):
        self.directory, self.layout = directory, remove_servers(create_site(directory))
        write_open_policy(self.layout.directory, DONOR_FLOOR)

    def write_source(self, cells, file_name="first.h5ad"):
        cells.copy().write_h5ad(path := self.directory / file_name)
        while not read_state([path]).is_settled:
            time.sleep(0.01)
        return path

    def prepare_files(self, *paths, **options):
        options = {"side": "protein", "donor_column": "donor", "lineages": ["none"], "value_scale": "counts"} | options
        prepare_file(self.layout.directory, options.pop("name", NAME), list(paths), thread_count=1, **options)
        return self.get_version()

    def add_files(self, *paths, **options):
        prepare_file(self.layout.directory, NAME, list(paths), is_addition=True, thread_count=1, **options)
        return self.get_version()

    def get_version(self, index=-1):
        return find_registration(self.layout, NAME).list_versions()[index]

    def open_cells(self, index=-1):
        return open_version_cells(self.layout, self.get_version(index))

    def open_dataset(self, index=-1):
        return open_dataset(self.layout, self.get_version(index).info.digest)

    def read_labels(self, index=-1):
        return DatasetSender(self.layout, self.get_version(index), self.open_dataset(index)).label_column("type").values

    def assert_stored_cells(self, *batches, index=-1):
        cells = self.open_cells(index)
        np.testing.assert_array_equal(
            cells.read_rows(0, cells.cell_count).toarray(), np.vstack([item.X for item in batches])
        )
        assert list(cells.read_column("type")) == [label for item in batches for label in item.obs["type"]]
        assert cells.read_cell_names().equals(self.open_dataset(index).read_cell_names())

    def list_files(self):
        """Return the names of the stored files, which must be on both disks."""
        first, second = ({path.name for path in root.glob("*/*")} for root in self.layout.cell_roots)
        assert first == second
        return first
