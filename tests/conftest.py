import os
from pathlib import Path

import pytest

SHARED_DATA_DIRECTORY = Path(__file__).absolute().parents[2] / "shared" / "data"
QUICK_PACKAGES = {"lineages", "links", "numerics", "pki", "protocol", "releases", "results", "storage", "synthetic"}
"""The tests of these packages start no node."""


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent.parent == Path(__file__).parent and item.path.parent.name in QUICK_PACKAGES:
            item.add_marker("quick")


@pytest.fixture(scope="session")
def shared_data():
    """Return the directory of public test data, which is kept beside the repository."""
    if not SHARED_DATA_DIRECTORY.is_dir():
        report = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        report(f"the public test data directory {SHARED_DATA_DIRECTORY} does not exist")
    return SHARED_DATA_DIRECTORY


@pytest.fixture
def archive(tmp_path):
    """Return a new copy of the consortium that release 0.1.0 wrote."""
    from tests.archives.archive import extract_archive

    return extract_archive(tmp_path / "archive")
