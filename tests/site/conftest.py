import pytest

from tests.site.governance.cohorts import Site, create_cohort


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


@pytest.fixture
def cohort():
    return create_cohort()
