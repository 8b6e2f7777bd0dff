"""A site's half of a succeeded run, cell by cell. It stays at the site."""

from contextlib import closing
from pathlib import Path

import anndata
import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.datasets.prepared import PreparedDataset, load_dataset
from fedmatch.errors import InputError, UnavailableError
from fedmatch.files import replace_file
from fedmatch.ledger import Ledger
from fedmatch.protocol.records import RunRecord
from fedmatch.site.computation import create_model
from fedmatch.site.layout import SiteLayout, load_layout
from fedmatch.site.storage import RunStorage
from fedmatch.transport.signatures import read_identity

_STATUS_NAMES = ("unmatched", "propagated", "pivot")


def read_succeeded_record(layout: SiteLayout, run_id: str) -> RunRecord:
    with closing(Ledger(layout.data_directory, is_owner=False)) as ledger:
        record = ledger.read_record(run_id)
    if record is None:
        raise UnavailableError(f"run {run_id} is unknown at this site")
    if record.tombstone is not None:
        raise InputError(f"run {run_id} has been removed")
    if not record.has_result:
        if record.outcome is not None and record.outcome.state != "succeeded":
            raise InputError(f"run {run_id} has no matching: it is {record.outcome.state} ({record.outcome.reason})")
        raise UnavailableError(f"run {run_id} has not succeeded yet")
    return record


def read_final_state(storage: RunStorage, record: RunRecord) -> Arrays:
    checkpoint = storage.read_checkpoint(record.run_id, record.commits[-1].version)
    if checkpoint is None:
        storage.request_replay(record.run_id)
        raise UnavailableError(
            f"the half of run {record.run_id} is lost; `fedmatch site serve` restores it once the partner is online"
        )
    return decode_arrays(checkpoint.state)


def _restore_input_order(dataset: PreparedDataset, values: Array) -> Array:
    reordered = np.empty_like(values)
    reordered[dataset.cell_order] = values
    return reordered


def load_result(directory: Path, run_id: str) -> anndata.AnnData:
    """Return the half of the site in `directory`, in input order and with the input's cell names."""
    layout = load_layout(directory)
    record = read_succeeded_record(layout, run_id)
    spec, version = record.request.spec, record.commits[-1].version
    side = record.request.get_side(read_identity(directory).name)
    dataset = load_dataset(layout.get_dataset_directory(spec.get_dataset(side)))
    storage, model = RunStorage(layout), create_model(dataset, spec)
    state = read_final_state(storage, record)
    cells = storage.read_result(run_id, version) or model.match_cells(state)
    metacells = np.repeat(np.arange(dataset.metacell_count, dtype=np.int32), np.diff(dataset.metacell_offsets))
    scores = np.where(cells["pair"] < 0, np.nan, cells["score"]).astype(np.float32)
    annotations = pd.DataFrame(
        {
            "match_pair": _restore_input_order(dataset, cells["pair"]),
            "match_status": pd.Categorical.from_codes(_restore_input_order(dataset, cells["status"]), _STATUS_NAMES),
            "match_score": _restore_input_order(dataset, scores),
            "match_metacell": _restore_input_order(dataset, metacells),
        },
        index=pd.Index(dataset.read_cell_names().to_numpy(zero_copy_only=False), dtype=object),
    )
    result = anndata.AnnData(obs=annotations)
    result.obsm["X_match"] = _restore_input_order(dataset, model.embed_cells(state))
    if (coordinates := dataset.read_coordinates()) is not None:
        result.obsm["spatial"] = np.array(coordinates)
    result.uns["match"] = {
        "run_id": run_id,
        "round": len(record.commits) - 1,
        "version": version,
        "spec": msgspec.json.encode(spec).decode(),
        "pair_metacells": model.get_pair_metacells(state),
    }
    return result


def export_result(directory: Path, run_id: str, output_path: Path) -> None:
    result = load_result(directory, run_id)
    with replace_file(output_path) as temporary_path:
        result.write_h5ad(temporary_path)
