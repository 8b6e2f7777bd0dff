import pytest

from tests.transport.consortium import Consortium


@pytest.fixture(params=[False, True], ids=["one process", "TLS process"])
def consortium(request, tmp_path):
    return Consortium(tmp_path, uses_tls_process=request.param)
