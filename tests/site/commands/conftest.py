import pytest

from tests.site.commands.steward import Steward


@pytest.fixture
def steward(tmp_path):
    return Steward(tmp_path)
