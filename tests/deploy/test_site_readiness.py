"""When a local cluster counts a site as ready."""

from types import SimpleNamespace

from fedmatch.deploy.local import LocalCluster
from fedmatch.protocol.api import SiteInfo


def test_site_whose_only_dataset_has_no_successor_is_ready():
    site = SiteInfo("north", True, (), has_retired_datasets=True)
    assert LocalCluster._is_site_ready(SimpleNamespace(processes={"north"}), site)
