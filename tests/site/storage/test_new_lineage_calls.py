from functools import partial

import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import register_dataset, restore_dataset
from tests.site.earlier_rules import use_earlier_rules
from tests.site.governance.cohorts import Site, create_cohort
from tests.site.sites import create_site


def test_dataset_with_earlier_lineage_calls_is_superseded_under_its_name(shared_data, tmp_path):
    source = str(shared_data / "teaseq_shifted" / "rna.h5ad")
    options = PrepareOptions("rna", lineages=("NK", "B", "myeloid"))
    register_source = partial(register_dataset, create_site(tmp_path), "blood", source, options, thread_count=1)
    with use_earlier_rules():
        earlier = register_source()
    assert [item.info.digest for item in register_source().predecessors] == [earlier.info.digest]


def test_dataset_with_earlier_floors_keeps_its_digest_under_its_name(tmp_path):
    site, cohort = Site(tmp_path), create_cohort()
    with use_earlier_rules():
        earlier = site.prepare_cells("blood", cohort, min_metacell_donors=3)
    restore_dataset(site.layout, earlier, thread_count=1)
    later = site.prepare_source("blood", site.write_source("moved", cohort), min_metacell_donors=3)
    assert (later.info.digest, later.source) == (earlier.info.digest, str(tmp_path / "moved.h5ad"))
    with pytest.raises(InputError, match="use another name"):
        site.prepare_cells("blood", cohort, min_metacell_donors=3, metacell_count=50)
    strict = site.prepare_cells("other", cohort, min_metacell_donors=3)
    assert strict.info.digest != earlier.info.digest
    restore_dataset(site.layout, strict, thread_count=1)
