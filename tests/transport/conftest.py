import pytest

from tests.transport.consortium import Consortium


@pytest.fixture
def consortium(tmp_path):
    return Consortium(tmp_path)
