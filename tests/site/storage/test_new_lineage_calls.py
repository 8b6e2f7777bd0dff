from functools import partial

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import prepare
from fedmatch.site.storage.catalog import register_dataset, restore_dataset
from tests.site.governance.cohorts import Site, create_cohort
from tests.site.sites import create_site


def test_dataset_with_earlier_lineage_calls_is_superseded_under_its_name(shared_data, tmp_path, monkeypatch):
    source = str(shared_data / "teaseq_shifted" / "rna.h5ad")
    options = PrepareOptions("rna", lineages=("NK", "B", "myeloid"))
    register_source = partial(register_dataset, create_site(tmp_path), "blood", source, options, thread_count=1)
    with monkeypatch.context() as patch:  # Another digest selects the calls of release 0.3.0.
        patch.setattr(prepare, "prepare_dataset", partial(prepare.prepare_dataset, expected_digest="0" * 64))
        earlier = register_source()
    assert [item.info.digest for item in register_source().predecessors] == [earlier.info.digest]


def test_dataset_with_earlier_floors_is_restored_and_superseded_under_its_name(tmp_path, monkeypatch):
    site, cohort = Site(tmp_path), create_cohort()
    with monkeypatch.context() as patch:
        patch.setattr(prepare, "prepare_dataset", partial(prepare.prepare_dataset, expected_digest="0" * 64))
        earlier = site.prepare_cells("blood", cohort, min_metacell_donors=3)
    restore_dataset(site.layout, earlier, thread_count=1)
    later = site.prepare_source("blood", site.write_source("moved", cohort), min_metacell_donors=3)
    assert [(item.info.digest, item.source) for item in later.predecessors] == [(earlier.info.digest, later.source)]
    restore_dataset(site.layout, later, thread_count=1)
