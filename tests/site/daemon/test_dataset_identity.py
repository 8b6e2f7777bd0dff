"""Two names with one digest, superseded datasets and the policy, as a serving site's requests see them."""

import errno

import anndata
import numpy as np
import pytest

from fedmatch.protocol.spec import CellFilter
from fedmatch.server.visibility import find_hiding_site, group_visible_datasets
from fedmatch.site.export import load_result
from fedmatch.site.governance import policy
from fedmatch.site.governance.annotations import read_annotations
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from tests.site.earlier_rules import use_rules_of_0_4

FILTER = CellFilter("label", ("B naive",))


@pytest.fixture
def revised(sites, tmp_path):
    """A second published name for the matrix of "cells", in whose source two labels are swapped."""
    original = find_registration(sites.rna.layout, "cells")
    cells = anndata.read_h5ad(original.source)
    cells.obs["label"] = cells.obs["label"].astype(str).replace({"B naive": "private", "CD4 naive": "B naive"})
    cells.write_h5ad(tmp_path / "revised.h5ad")
    sites.rna.edit_policy(datasets=("cells", "revised"))
    with use_rules_of_0_4():  # "cells" is a dataset of release 0.4.0.
        registration = sites.rna.prepare_dataset("revised", tmp_path / "revised.h5ad")
    assert registration.info.digest == original.info.digest
    return registration


def test_release_and_report_read_the_source_of_the_requested_name(sites, revised):
    run_id = sites.archive.run_ids["succeeded"]
    assert sites.deliver_release("labels", "label") is None
    delivered = load_result(sites.protein.layout.directory, run_id).obs["match_label"]
    reported = read_annotations(sites.rna.layout.directory, run_id, lambda _: ["label"])["label"]
    for labels in (delivered, reported):
        assert "CD4 naive" in set(labels)
        assert "private" not in set(labels)


def test_each_name_filters_by_its_own_source(sites, revised):
    cell_order = open_dataset(sites.rna.layout, revised.info.digest).cell_order
    for registration in (find_registration(sites.rna.layout, "cells"), revised):
        record = sites.create_run(registration.info, FILTER)
        assert sites.rna.open_run(record) is None
        expected = anndata.read_h5ad(registration.source).obs["label"].to_numpy() == "B naive"
        np.testing.assert_array_equal(sites.rna.host.checks.get_selection(record)[0], expected[cell_order])


@pytest.mark.parametrize("restricted_name", ["cells", "revised"])
def test_each_name_has_its_own_rules(sites, revised, restricted_name):
    sites.rna.edit_policy(dataset={restricted_name: {"researchers": ["ada"]}})
    for name in ("cells", "revised"):
        rejection = sites.rna.open_run(sites.create_run(find_registration(sites.rna.layout, name).info))
        assert (rejection and rejection.kind) == ("refused" if name == restricted_name else None)


def test_superseded_dataset_continues_its_runs_but_starts_none(sites):
    admitted, late = sites.create_run(), sites.create_run()
    assert sites.rna.open_run(admitted) is None
    sites.rna.prepare_dataset("cells", lineages=("T", "NK", "B"))
    sites.start_site("rna")
    assert sites.rna.open_run(admitted) is None
    rejection = sites.rna.open_run(late)
    assert rejection.kind == "refused"
    assert "submit the run again" in rejection.reason
    assert sites.rna.open_run(sites.create_run()) is None


def test_floor_that_the_metacells_meet_only_by_chance_is_not_met(sites):
    info = sites.rna.prepare_dataset("coarse", metacell_count=20, min_metacell_donors=1).info
    assert open_dataset(sites.rna.layout, info.digest).min_metacell_donors >= 3
    sites.rna.edit_policy(datasets=("coarse",))
    assert "at least 3 donors" in sites.rna.open_run(sites.create_run(info)).reason
    assert "does not meet the floors" in list_required_actions(sites.rna.layout, sites.rna.registry.read_policy())[0]


@pytest.mark.parametrize("key", ["researchers", "partners", "datasets"])
def test_receiver_applies_its_policy(sites, key):
    sites.protein.edit_policy(**{key: ()})
    assert sites.deliver_release("labels", "label").kind == "refused"


def test_read_error_of_the_policy_does_not_end_a_run(sites, monkeypatch):
    def fail_read(path):
        raise OSError(errno.EMFILE, "Too many open files")

    record = sites.create_run()
    monkeypatch.setattr(policy, "read_small_file", fail_read)
    assert sites.rna.open_run(record).kind == "unavailable"


def test_runs_of_a_superseded_dataset_stay_visible_to_its_researchers(sites):
    request = sites.read_record().request
    for site in (sites.protein, sites.rna):
        site.edit_policy(researchers=("researcher", "colleague"))
    registration = find_registration(sites.rna.layout, "cells")
    sites.rna.prepare_dataset("cells", lineages=("T", "NK", "B"))
    catalogs = {"protein": sites.protein.registry.get_catalog(), "rna": sites.rna.registry.get_catalog()}
    assert registration.info.digest not in [info.digest for info in catalogs["rna"].datasets]
    assert find_hiding_site(catalogs, "colleague", request) is None
    assert ("rna", registration.info.digest) in group_visible_datasets(catalogs, "colleague")["rna"]
    assert find_hiding_site(catalogs, "stranger", request)
