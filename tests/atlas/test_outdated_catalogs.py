"""A site that cannot publish its policy blocks only the atlases that can include it."""

from functools import partial
from types import SimpleNamespace

import pytest

from fedmatch.atlas.plan import may_select_site
from fedmatch.client import Client
from fedmatch.errors import UnavailableError
from fedmatch.protocol.api import Overview, SiteInfo
from fedmatch.protocol.atlas import AtlasSettings


@pytest.mark.parametrize(
    ("selection", "added", "dropped", "is_blocked"),
    [
        ((), (), (), True),
        ((), (), ("rna-2/cells",), True),
        ((), (), ("rna-2",), False),
        (("protein-1", "rna-2/cells"), (), (), True),
        (("protein-1", "rna-1"), (), (), False),
        (("protein-1", "rna-1"), ("rna-2",), (), True),
    ],
)
def test_outdated_catalog_blocks_only_an_atlas_that_can_select_its_site(selection, added, dropped, is_blocked):
    overview = Overview("server-1", (SiteInfo("rna-2", False, (), is_catalog_outdated=True),), ())
    is_needed = partial(may_select_site, AtlasSettings("label", selection=selection), added, dropped)
    client = SimpleNamespace(_servers=SimpleNamespace(read_catalogs=lambda: {"server-1": overview}))
    list_datasets = partial(Client._list_all_datasets, client, is_needed)
    if is_blocked:
        with pytest.raises(UnavailableError, match="site rna-2 cannot publish"):
            list_datasets()
    else:
        assert list_datasets() == {}
