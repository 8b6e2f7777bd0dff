"""A site's half of a succeeded run, as it is stored."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.datasets.prepared import PreparedDataset, load_dataset, verify_dataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.method.site.model import SiteModel
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.computation import create_model
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.ledger import Ledger
from fedmatch.system import get_default_thread_count


@dataclass(frozen=True)
class Half:
    """Cell-level arrays are in the dataset's stored order."""

    record: RunRecord
    dataset: PreparedDataset
    model: SiteModel
    final_state: Arrays
    stored_cells: Arrays | None
    """The output of `SiteModel.match_cells`; None if its file is lost or corrupt."""

    def get_cells(self) -> Arrays:
        return self.stored_cells or self.model.match_cells(self.final_state)

    def get_cell_metacells(self) -> Array:
        return np.repeat(np.arange(self.dataset.metacell_count, dtype=np.int32), np.diff(self.dataset.metacell_offsets))

    def get_pair_metacells(self) -> Array:
        return self.model.get_pair_metacells(self.final_state)


def read_record(layout: SiteLayout, run_id: str) -> RunRecord:
    with closing(Ledger(layout.data_directory, is_owner=False)) as ledger:
        record = ledger.read_record(run_id)
    if record is None:
        raise UnavailableError(f"run {run_id} is unknown at this site")
    return record


def _read_succeeded_record(layout: SiteLayout, run_id: str) -> RunRecord:
    record = read_record(layout, run_id)
    if record.tombstone is not None or layout.get_removal_path(run_id).exists():
        raise InputError(f"run {run_id} has been removed")
    if not record.has_result:
        if record.outcome is not None and record.outcome.state != "succeeded":
            raise InputError(f"run {run_id} has no matching: it is {record.outcome.state} ({record.outcome.reason})")
        raise UnavailableError(f"run {run_id} has not succeeded yet")
    return record


def _read_final_state(storage: RunStorage, record: RunRecord) -> Arrays:
    checkpoint = storage.read_checkpoint(record.run_id, record.commits[-1].version)
    if checkpoint is None:
        storage.request_replay(record.run_id)
        raise UnavailableError(
            f"the half of run {record.run_id} is lost; `fedmatch site serve` restores it once the partner is online"
        )
    return decode_arrays(checkpoint.state)


def load_half(directory: Path, run_id: str) -> Half:
    """Return the half of the site in `directory`. It comes from the last committed round of a succeeded run only."""
    layout = load_layout(directory)
    record = _read_succeeded_record(layout, run_id)
    spec, side = record.request.spec, record.request.get_side(read_identity(directory).name)
    dataset, storage = load_dataset(layout.get_dataset_directory(spec.get_dataset(side))), RunStorage(layout)
    verify_dataset(dataset)
    stored_cells = storage.read_result(run_id, record.commits[-1].version)
    model = create_model(dataset, spec, ThreadPoolExecutor(get_default_thread_count()))
    return Half(record, dataset, model, _read_final_state(storage, record), stored_cells)
