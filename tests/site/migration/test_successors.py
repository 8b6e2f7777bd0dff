"""Under the donor floor of release 0.3.0, one donor can dominate a pool, and the noise can erase a gene."""

from contextlib import closing

import pytest

from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.migration.successors import replace_weak_floors
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.storage.continuity import invalidate_ctime_marker
from tests.archives.archive import extract_archive
from tests.site.daemon.serving_site import SitePair
from tests.site.sites import remove_servers


@pytest.fixture
def sites(tmp_path):
    with closing(SitePair(extract_archive(tmp_path, "0.3.0"))) as sites:
        yield sites


@pytest.mark.parametrize("is_repeated_by_steward", [False, True])
def test_dataset_starts_no_run_until_it_has_a_successor(sites, is_repeated_by_steward):
    layout = remove_servers(sites.rna.layout)
    old, record = find_registration(layout, "cells"), sites.create_run()
    assert "weaker donor floor" in sites.rna.open_run(record).reason
    if is_repeated_by_steward:
        register_dataset(layout, "cells", old.source, old.options, thread_count=1)
    else:
        replace_weak_floors(layout, 1)
    sites.rna.registry.reload_catalog()
    assert open_dataset(layout, find_registration(layout, "cells").info.digest).has_strict_floors
    assert "submit the run again" in sites.rna.open_run(record).reason
    assert sites.rna.open_run(sites.create_run()) is None


def test_restored_site_prepares_no_successor_before_it_has_caught_up(sites, caplog):
    layout = sites.rna.layout
    invalidate_ctime_marker(layout.directory)
    replace_weak_floors(layout, 1)
    assert not find_registration(layout, "cells").predecessors
    assert "has not caught up" in caplog.text
