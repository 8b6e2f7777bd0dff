from contextlib import closing

import pytest

from tests.archives.archive import extract_archive
from tests.site.daemon.serving_site import SitePair


@pytest.fixture
def sites(tmp_path):
    """The sites of the archive of release 0.4.0."""
    with closing(SitePair(extract_archive(tmp_path, "0.4.0"))) as sites:
        yield sites
