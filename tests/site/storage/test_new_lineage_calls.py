from functools import partial

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import prepare
from fedmatch.site.storage.catalog import register_dataset
from tests.site.sites import create_site


def test_dataset_with_earlier_lineage_calls_is_superseded_under_its_name(shared_data, tmp_path, monkeypatch):
    source = str(shared_data / "teaseq_shifted" / "rna.h5ad")
    options = PrepareOptions("rna", lineages=("NK", "B", "myeloid"))
    register_source = partial(register_dataset, create_site(tmp_path), "blood", source, options, thread_count=1)
    with monkeypatch.context() as patch:  # Another digest selects the calls of release 0.3.0.
        patch.setattr(prepare, "prepare_dataset", partial(prepare.prepare_dataset, expected_digest="0" * 64))
        earlier = register_source()
    assert [item.info.digest for item in register_source().predecessors] == [earlier.info.digest]
