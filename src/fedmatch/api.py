"""The Python functions that work on AnnData objects."""

import os
from pathlib import Path

import anndata

from fedmatch.results.annotate import copy_fields, read_export
from fedmatch.site.export import load_result


def annotate(data: anndata.AnnData, result_path: str | os.PathLike[str], run_id: str | None = None) -> None:
    """Add a result to `data` in place, by cell name. `data` may hold any subset of the cells, in any order.

    `result_path` is an exported .h5ad file or, with `run_id`, a site's directory. The fields of an earlier result are
    replaced; an existing `obsm["spatial"]` is kept. Raises `InputError`, and changes nothing, for an unknown cell.
    """
    copy_fields(read_export(Path(result_path)) if run_id is None else load_result(Path(result_path), run_id), data)
