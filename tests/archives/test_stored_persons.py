"""The batches and the pool that release 0.5.0 has stored accept corrections and withdrawals."""

import anndata
import numpy as np

from fedmatch.cli.main import app
from fedmatch.site.governance.person_checks import list_doubts, list_excluded_cells
from fedmatch.site.migration.steps import load_migrated_layout
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from tests.archives.archive import extract_atlases
from tests.site.migration.old_sites import read_prepared_names, read_stored_names, withdraw_donor
from tests.site.sites import remove_servers


def open_site(directory, name):
    layout = remove_servers(load_migrated_layout(extract_atlases(directory).get_node_directory(name)))
    assert not list_doubts(layout) and not list_excluded_cells(layout)
    return layout, read_prepared_names(layout)


def test_corrected_batch_loses_exactly_the_withdrawn_person_in_every_version(tmp_path):
    layout, names = open_site(tmp_path, "protein-1")
    cells = anndata.read_h5ad(path := tmp_path / "sources" / "batch.h5ad")
    is_moved = (cells.obs["donor"] == "P6") & (np.arange(len(cells)) % 2 == 0)
    cells.obs["donor"] = cells.obs["donor"].astype(str).mask(is_moved, "P2")
    cells.write_h5ad(path)
    options = "--name", "cells", "--directory", str(layout.directory), "--reassign-donors", "--threads", "1"
    old = find_registration(layout, "cells").options
    options += "--side", "protein", "--donor-column", "donor", "--lineages", ",".join(old.lineages) or "none"
    app(["site", "prepare", str(path), *options, "--metacells", str(old.metacell_count)], standalone_mode=False)
    assert not withdraw_donor(layout, "cells", "P2")
    donors = anndata.concat([anndata.read_h5ad(tmp_path / "sources" / "protein-1.h5ad"), cells]).obs["donor"]
    assert read_prepared_names(layout)["cells"] == names["cells"] - set(donors.index[donors == "P2"])
    for version in find_registration(layout, "cells").list_versions():
        prepared = open_dataset(layout, version.info.digest).read_cell_names().to_pylist()
        assert read_stored_names(layout, version) == list(filter(None, prepared))


def test_second_member_of_an_erased_pool_loses_only_their_own_cells(tmp_path):
    layout, names = open_site(tmp_path, "rna-1")
    assert not withdraw_donor(layout, "cells", "P2")
    donors = anndata.read_h5ad(tmp_path / "sources" / "rna-1.h5ad").obs["donor"]
    erased_names = set(donors.index[donors == "P2"])
    assert erased_names & names["cells"]
    assert read_prepared_names(layout) == names | {"cells": names["cells"] - erased_names}
