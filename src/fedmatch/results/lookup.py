"""Finds the cells of the user's AnnData in a result by name, and loads only those."""

from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Protocol

import anndata
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from anndata.io import read_elem

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.sources.row_numbers import are_row_numbers
from fedmatch.datasets.store.manifest import format_name_prefix
from fedmatch.errors import InputError, convert_read_error
from fedmatch.results.rows import BLOCK_ROW_COUNT
from fedmatch.results.table import ExportFields, build_anndata
from fedmatch.storage.hdf5 import open_hdf5_file

POSITIONAL_NAMES_KEY = "has_positional_names"
"""In the `uns` entry of a result whose cell names would denote other cells after a deletion of rows."""
_BATCH_NAME_PATTERN = f"(?s)^(?P<prefix>{format_name_prefix(0).replace('0', '[0-9]+')})(?P<name>.*)"
_FINAL_NUMBER_PATTERN = "(?s)^(?P<stem>.*?)(?P<number>[0-9]{1,18})$"
_INITIAL_NUMBER_PATTERN = "(?s)^(?P<number>[0-9]{1,18})(?P<stem>[^0-9].*)$"
"""`anndata.concat` appends the key of each sample to its row numbers."""


class ResultSource(Protocol):
    row_count: int
    descriptions: Mapping[str, Mapping[str, Any]]
    """The result's entries of `uns`: `match` if it has the fields of a run, and `atlas` if it has those of an atlas."""

    def read_names(self, rows: slice) -> pa.Array: ...
    def load_rows(self, cell_names: pd.Index, rows: Array | None) -> anndata.AnnData:
        """Return the distinct `rows`, by default all, under `cell_names`."""


class FieldsSource:
    def __init__(self, fields: ExportFields) -> None:
        self._fields, self.row_count = fields, fields.cells.row_count
        self.descriptions: Mapping[str, Mapping[str, Any]] = {fields.prefix: fields.description}

    def read_names(self, rows: slice) -> pa.Array:
        return self._fields.cells.rows.read_names(rows)

    def load_rows(self, cell_names: pd.Index, rows: Array | None) -> anndata.AnnData:
        return build_anndata(self._fields, cell_names, rows)


def _read_element_rows(element: h5py.Dataset | h5py.Group, rows: Array | None) -> Any:
    """Read an array by block. Any other element is a column, which is read whole."""
    if rows is None:
        return read_elem(element)
    if isinstance(element, h5py.Group) or element.ndim == 1:
        return read_elem(element)[rows]
    values, order = np.empty((len(rows), *element.shape[1:]), element.dtype), np.argsort(rows)
    sorted_rows = rows[order]
    for block in list_ranges(len(element), BLOCK_ROW_COUNT):
        if len(targets := order[slice(*np.searchsorted(sorted_rows, [block.start, block.stop]))]):
            values[targets] = element[block][rows[targets] - block.start]
    return values


class _FileSource:
    def __init__(self, file: h5py.File, descriptions: Mapping[str, Mapping[str, Any]]) -> None:
        self._file, self.descriptions = file, descriptions
        index = file["obs"][file["obs"].attrs["_index"]]
        self._names = index["values"] if isinstance(index, h5py.Group) else index  # A nullable string array.
        self.row_count = len(self._names)

    def read_names(self, rows: slice) -> pa.Array:
        return pa.array(self._names[rows], pa.string())

    def load_rows(self, cell_names: pd.Index, rows: Array | None) -> anndata.AnnData:
        def read_frame(group: h5py.Group, prefixes: tuple[str, ...] = ("",)) -> pd.DataFrame:
            names = [name for name in group.attrs["column-order"] if name.startswith(prefixes)]
            return pd.DataFrame({name: _read_element_rows(group[name], rows) for name in names}, cell_names, copy=False)

        group = self._file.get("obsm", {})
        names = [name for name in ("spatial", *(f"X_{prefix}" for prefix in self.descriptions)) if name in group]
        matrices = {name: _read_element_rows(group[name], rows) for name in names}
        if "match_imputed" in group:
            matrices["match_imputed"] = read_frame(group["match_imputed"])
        obs = read_frame(self._file["obs"], tuple(f"{prefix}_" for prefix in self.descriptions))
        return anndata.AnnData(obs=obs, obsm=matrices, uns=dict(self.descriptions))


@contextmanager
def open_export(path: Path) -> Iterator[ResultSource]:
    if path.is_dir():
        raise InputError(f"{path} is a directory: pass an exported .h5ad file, or a site's directory and run_id")
    try:
        with open_hdf5_file(path) as file:
            fields = {"match": "obsm/X_match", "atlas": "obs/atlas_label"}
            prefixes = [prefix for prefix, name in fields.items() if name in file and f"uns/{prefix}" in file]
            entries = {prefix: read_elem(file["uns"][prefix]) for prefix in prefixes}
            descriptions = {prefix: entry for prefix, entry in entries.items() if isinstance(entry, Mapping)}
            if not descriptions or file.attrs.get("encoding-type") != "anndata":
                raise InputError(f"{path} is not an output of `fedmatch match` or `fedmatch site export`")
            yield _FileSource(file, descriptions)
    except OSError as error:
        raise convert_read_error(error, f"cannot read {path} as an h5ad file: {error}") from error


def _iterate_names(source: ResultSource) -> Iterator[tuple[slice, pa.Array]]:
    return ((block, source.read_names(block)) for block in list_ranges(source.row_count, BLOCK_ROW_COUNT))


def _get_indices(cell_names: pd.Index, names: pa.Array) -> Array:
    return np.asarray(cell_names.get_indexer(pd.Index(names.to_numpy(zero_copy_only=False), object)))


def has_all_cells(source: ResultSource, cell_names: pd.Index) -> bool:
    distinct_names = cell_names.astype(str).unique()
    counts = (np.count_nonzero(_get_indices(distinct_names, names) >= 0) for _, names in _iterate_names(source))
    return bool(sum(counts) >= len(distinct_names))


def _split_numbers(names: pa.Array, pattern: str = _FINAL_NUMBER_PATTERN) -> pd.DataFrame:
    """Return the stem and the number of those of `names` that have one."""
    parts = pc.extract_regex(names, pattern).drop_null()
    numbers = parts.field("number").cast(pa.int64()).to_numpy()
    return pd.DataFrame({"stem": parts.field("stem").dictionary_encode().to_pandas(), "number": numbers})


def _check_numbering(source: ResultSource, cell_names: pd.Index, pattern: str) -> None:
    """Names such as cell-0, cell-1 and so on that end early can be the first cells, or any, numbered again."""

    def find_last_numbers(names: pd.Index) -> "pd.Series[int] | None":
        table = _split_numbers(pa.array(names.to_numpy(), pa.string()), pattern)
        groups = table.groupby("stem", observed=True)["number"]
        is_gapless = (table["number"] - groups.cumcount() == groups.transform("min")).all() and groups.min().max() <= 1
        return groups.max() if len(table) == len(names) > len(groups) and is_gapless else None

    if find_last_numbers(cell_names[:2]) is None or (last_numbers := find_last_numbers(cell_names)) is None:
        return
    for _, names in _iterate_names(source):
        table = _split_numbers(names, pattern)
        if (table["number"] > table["stem"].astype(object).map(last_numbers.to_dict())).any():
            raise InputError(
                f"the cell names of data are numbered without a gap, up to {cell_names[-1]!r}, but the result has "
                "higher numbers. If rows were deleted and the names numbered again, they denote other cells. Annotate "
                "the data as it was prepared, with its original obs_names, and take a subset afterwards"
            )


def _check_batch(source: ResultSource, cell_names: pd.Index) -> None:
    """The file of an added batch lacks the prefix of its names, and may have cells that the result lacks."""
    sizes, twin_counts, is_stated = Counter[str](), Counter[str](), False
    for _, names in _iterate_names(source):
        parts = pc.extract_regex(names, _BATCH_NAME_PATTERN)
        is_stated = is_stated or bool((_get_indices(cell_names, names.filter(parts.is_valid())) >= 0).any())
        prefixes, has_twin = (
            (parts := parts.drop_null()).field("prefix"),
            _get_indices(cell_names, parts.field("name")) >= 0,
        )
        sizes.update(prefixes.to_pylist())
        twin_counts.update(prefixes.filter(has_twin).to_pylist())
    for prefix, count in () if is_stated else twin_counts.items():
        # Two libraries share a few barcodes by chance, but two files that number their cells can share any part.
        stems = _split_numbers(pa.array(cell_names[:BLOCK_ROW_COUNT].to_numpy(), pa.string()))["stem"]
        if 2 * count > min(len(cell_names), sizes[prefix]) or 2 * stems.nunique() <= len(stems) > 0:
            raise InputError(
                f"the result has {count:,} cell names of data twice: as they are, and after {prefix!r} for an added "
                "batch. If data is that batch, put the prefix before its obs_names; otherwise concatenate the batches"
            )


def _has_equal_names(source: ResultSource, cell_names: pd.Index) -> bool:
    return source.row_count == len(cell_names) and all(
        names.equals(pa.array(cell_names[block].to_numpy(), pa.string())) for block, names in _iterate_names(source)
    )


def find_rows(source: ResultSource, cell_names: pd.Index) -> Array | None:
    """Return the rows of `source` with the distinct `cell_names`, or None if those are all its rows in order."""
    if _has_equal_names(source, cell_names):
        return None
    if any(description.get(POSITIONAL_NAMES_KEY) for description in source.descriptions.values()) or all(
        are_row_numbers(names, np.arange(block.start, block.stop)) for block, names in _iterate_names(source)
    ):
        raise InputError(
            f"the {len(cell_names):,} cell names of data are not exactly the result's {source.row_count:,}, in the "
            "same order. Those are row numbers or numbered repetitions, which denote other cells once rows are "
            "deleted or sorted. Annotate the data as it was prepared, without any excluded or withdrawn cells and with "
            "its original obs_names, and take a subset afterwards; or give the source cell ids and repeat the run"
        )
    rows, found_count = np.full(len(cell_names), -1), 0
    for block, names in _iterate_names(source):
        found = np.flatnonzero((indices := _get_indices(cell_names, names)) >= 0)
        rows[indices[found]], found_count = block.start + found, found_count + len(found)
    if len(unknown_names := cell_names[rows < 0]):
        raise InputError(
            f"{len(unknown_names)} of the {len(cell_names)} cells are not in the result, such as {unknown_names[0]!r}; "
            f"the result's names are like {source.read_names(slice(0, 1))[0].as_py()!r}"
        )
    if found_count > len(rows):
        raise InputError("the result has repeated cell names, so it cannot be joined by name")
    _check_batch(source, cell_names)
    for pattern in (_FINAL_NUMBER_PATTERN, _INITIAL_NUMBER_PATTERN):
        _check_numbering(source, cell_names, pattern)
    return rows


def load_cells(source: ResultSource, cell_names: pd.Index) -> anndata.AnnData:
    """Return the fields of the cells with the distinct `cell_names`, in their order."""
    cell_names = cell_names if cell_names.inferred_type == "string" else cell_names.astype(str)
    return source.load_rows(cell_names, find_rows(source, cell_names))
