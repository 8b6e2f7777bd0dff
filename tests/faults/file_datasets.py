"""Datasets with a source file, which one scenario each edits or withdraws a donor from."""

from dataclasses import dataclass
from pathlib import Path

import anndata
import numpy as np

from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.sites import DONOR_COLUMN, SyntheticSite
from fedmatch.synthetic.truth import list_lineages
from fedmatch.synthetic.writer import write_site
from tests.faults.researcher import FILTER_VALUES, LABEL_COLUMN, Job

CORRECTION_PREFIX = "corrected:"
"""The prefix of every label after `correct_labels`."""
DONOR_PREFIX = "first-donor:"
"""The prefix of the names of the cells of `FileDataset.donor`."""
_CELL_COUNT = 4000
_EDITED_CELL_COUNT = 20
_FIRST_SITE_INDEX = 1000
"""Each index has its own donors and cell names, so an import asks no question."""


@dataclass
class FileDataset:
    name: str
    side: str
    site: str
    path: Path
    donor: str
    lineages: str
    """The lineages, as for --lineages."""
    job: Job
    reference_run_id: str | None = None

    def _edit_labels(self, edit):
        cells, temporary_path = anndata.read_h5ad(self.path), self.path.with_suffix(".new.h5ad")
        cells.obs[LABEL_COLUMN] = edit(cells.obs[LABEL_COLUMN])
        cells.write_h5ad(temporary_path)
        temporary_path.replace(self.path)

    def correct_labels(self):
        """Rename the values and keep their order, so that each vote has the same winner under its new name."""
        self._edit_labels(lambda labels: labels.cat.rename_categories(lambda name: CORRECTION_PREFIX + name))

    def add_cells_to_filter(self):
        def relabel_cells(labels):
            is_dropped = ~labels.isin(FILTER_VALUES)
            return labels.mask(is_dropped & (is_dropped.cumsum() <= _EDITED_CELL_COUNT), FILTER_VALUES[0])

        self._edit_labels(relabel_cells)


def prepare_file_dataset(cluster, index, job, side):
    """Prepare a new dataset at the `side` site of `job`."""
    name, site = f"file-{index}", job[SIDES.index(side)]
    path = cluster.directory.parent / f"{name}.h5ad"
    description = SyntheticSite(side, _CELL_COUNT, 1, 1, site_index=_FIRST_SITE_INDEX + index)
    write_site(description, path, thread_count=1)
    cells = anndata.read_h5ad(path)
    donor = cells.obs[DONOR_COLUMN].iloc[0]
    cells.obs_names = np.where(cells.obs[DONOR_COLUMN] == donor, DONOR_PREFIX + cells.obs_names, cells.obs_names)
    cells.write_h5ad(path)
    options = {"donor_column": DONOR_COLUMN, "lineages": list_lineages(description)}
    cluster.prepare_site(site, side, path, dataset_name=name, **options)
    job = job._replace(**{f"{side}_dataset": name})
    return FileDataset(name, side, site, path, donor, ",".join(options["lineages"]), job)
