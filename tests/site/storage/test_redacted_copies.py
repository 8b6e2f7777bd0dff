"""A mirror that was absent during a withdrawal still has the donor's matches."""

import numpy as np
import pytest

from fedmatch.results.encoding import encode_result
from fedmatch.site.storage.runs import RunStorage
from tests.site.sites import create_site


@pytest.mark.parametrize("outdated_index", [0, 1])
def test_redacted_copy_of_a_result_replaces_the_outdated_one(tmp_path, outdated_index):
    storage, run_id, version = RunStorage(create_site(tmp_path)), "0" * 24, "1" * 64
    arrays = {"pair": np.arange(3, dtype=np.int32), "status": np.ones(3, np.uint8), "score": np.ones(3, np.float16)}
    storage.write_result(run_id, version, encode_result(arrays))
    paths = storage.result_store.get_paths(run_id)
    original = paths[outdated_index].read_bytes()
    storage.redact_result(run_id, np.arange(3) == 1)
    expected = paths[0].read_bytes()
    paths[outdated_index].write_bytes(original)
    assert storage.read_result(run_id, version)["pair"].tolist() == [0, -1, 2]
    storage.result_store.repair_file(run_id)
    assert [path.read_bytes() for path in paths] == [expected] * 2
