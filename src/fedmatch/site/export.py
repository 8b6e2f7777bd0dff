"""A site's half of a succeeded run, cell by cell. It stays at the site."""

from pathlib import Path

import anndata
import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.files import replace_file
from fedmatch.site.half import load_half

_STATUS_NAMES = ("unmatched", "propagated", "pivot")


def _restore_input_order(dataset: PreparedDataset, values: Array) -> Array:
    reordered = np.empty_like(values)
    reordered[dataset.cell_order] = values
    return reordered


def load_result(directory: Path, run_id: str) -> anndata.AnnData:
    """Return the half of the site in `directory`, in input order and with the input's cell names."""
    half = load_half(directory, run_id)
    record, dataset, cells = half.record, half.dataset, half.get_cells()
    scores = np.where(cells["pair"] < 0, np.nan, cells["score"]).astype(np.float32)
    annotations = pd.DataFrame(
        {
            "match_pair": _restore_input_order(dataset, cells["pair"]),
            "match_status": pd.Categorical.from_codes(_restore_input_order(dataset, cells["status"]), _STATUS_NAMES),
            "match_score": _restore_input_order(dataset, scores),
            "match_metacell": _restore_input_order(dataset, half.get_cell_metacells()),
        },
        index=pd.Index(dataset.read_cell_names().to_numpy(zero_copy_only=False), dtype=object),
    )
    result = anndata.AnnData(obs=annotations)
    result.obsm["X_match"] = _restore_input_order(dataset, half.model.embed_cells(half.final_state))
    if (coordinates := dataset.read_coordinates()) is not None:
        result.obsm["spatial"] = np.array(coordinates)
    result.uns["match"] = {
        "run_id": run_id,
        "round": len(record.commits) - 1,
        "version": record.commits[-1].version,
        "spec": msgspec.json.encode(record.request.spec).decode(),
        "pair_metacells": half.get_pair_metacells(),
    }
    return result


def export_result(directory: Path, run_id: str, output_path: Path) -> None:
    result = load_result(directory, run_id)
    with replace_file(output_path) as temporary_path:
        result.write_h5ad(temporary_path)
