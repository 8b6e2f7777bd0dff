import numpy as np
import pytest

from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.remote import datasets
from fedmatch.site.daemon.workers.remote.fields import FIELD_TYPES
from fedmatch.site.daemon.workers.remote.sender import DatasetServer
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from tests.site.governance.cohorts import Site, create_cohort


@pytest.fixture
def prepared(tmp_path):
    (site := Site(tmp_path)).prepare_cells("blood", create_cohort())
    dataset = open_dataset(site.layout, find_registration(site.layout, "blood").info.digest)
    return site, dataset, DatasetServer(site.layout, print)._read_data


@pytest.mark.parametrize("cache_bytes", [1, 10**9])
def test_view_equals_the_dataset_across_blocks(prepared, monkeypatch, cache_bytes):
    _, dataset, read_data = prepared
    monkeypatch.setattr(datasets, "_BLOCK_BYTES", 4000)
    view = datasets.RemoteDatasets(read_data, cache_bytes).create_view(dataset.digest)
    assert vars(view).keys() == FIELD_TYPES.keys()
    for name, value in vars(view).items():
        expected = getattr(dataset, name)
        np.testing.assert_equal(*(item[:] if hasattr(item, "shape") else item for item in (value, expected)))
    for rows in (slice(0, 0), slice(141, 143), slice(142, 900), slice(1100, None), [7, 3, 1199]):
        np.testing.assert_array_equal(view.cell_residuals[rows], dataset.cell_residuals[rows])


def test_block_that_memory_has_damaged_is_read_again(prepared):
    _, dataset, read_data = prepared
    blocks = []

    def read_mutable_data(request):
        blocks.append(bytearray(read_data(request)))
        return blocks[-1] if isinstance(request, messages.ReadRows) else bytes(blocks[-1])

    view = datasets.RemoteDatasets(read_mutable_data, 10**9).create_view(dataset.digest)
    view.cell_residuals[:]
    blocks[-1][0] ^= 1
    np.testing.assert_array_equal(view.cell_residuals[:], dataset.cell_residuals[:])


@pytest.mark.parametrize(
    "name", ["cell_name_bytes", "cell_order", "cell_donors", "donor_names", "cell_hashes", "coordinates", "options"]
)
def test_worker_cannot_read_what_identifies_a_cell(prepared, name):
    _, dataset, read_data = prepared
    with pytest.raises(RejectionError, match="may not read"):
        read_data(messages.ReadRows(dataset.digest, name, 0, 1))


def test_worker_reads_nothing_after_a_withdrawal(prepared):
    site, dataset, read_data = prepared
    read_data(request := messages.ReadRows(dataset.digest, "cell_residuals", 0, 1))
    site.withdraw_donor("blood", "P1")
    with pytest.raises(RejectionError, match="withdrawn"):
        read_data(request)
