"""Checks that the rows of a file are cells."""

import re
import shlex
from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import CellFile, Column, list_names
from fedmatch.datasets.sources.columns import KEPT_REASON, PANEL_REASON
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.datasets.sources.matrices import Matrix, sample_blocks
from fedmatch.datasets.sources.vocabulary import split_words
from fedmatch.errors import InputError
from fedmatch.links.channels import identify_channels
from fedmatch.links.table import get_marker, is_ensembl_id, is_gene_symbol, load_markers

_MAX_ROW_LABEL_COUNT = 70_000
"""More than any genome annotation has genes."""
_MIN_KNOWN_ROW_COUNT = 3
_MAX_PANEL_ROW_COUNT = 1000
_MIN_BARCODE_COLUMN_COUNT = 50
_BARCODE = re.compile(r"[ACGT]{12}")
_FEATURE_HEADER = re.compile(
    r"(gene|marker|feature|protein|antibody)s?([\W_]?(id|name|symbol)s?)?|symbol", re.IGNORECASE
)
_MAX_EMPTY_DROPLET_COUNTS = 300
_EMPTY_DROPLET_RATIO = 20
_MAX_AGGREGATE_COUNT = 50
_BACKGROUND_RATIO = 10
_MAX_LONG_FORMAT_COLUMN_COUNT = 30
_MAX_EMPTY_DROPLET_SHARE = 1 / 3
_OBJECT_COLUMN = re.compile(r"(mask|segmentation|compartment)( ?(type|name|kind))?|(object|roi) ?(type|kind)")
# In the order of preference.
_OBJECT_TYPES = (
    r"((whole|entire) ?)?cells?",
    r"nuc(leus|lei|lear)?",
    r"detections?",
    r"cyto(plasm(ic)?|sol)?",
    r"(cell )?(membrane|ring)",
    r"annotations?|tma ?core|tile|image|root",
)


class EmptyDropletsError(InputError):
    """The message ends with the advice to pass --min-counts."""


def _count_known_rows(labels: pa.Array) -> int:
    labels = pc.unique(pc.utf8_upper(labels))
    ensembl_count = pc.sum(pc.match_substring_regex(labels, r"ENS[A-Z]*G\d{11}")).as_py() or 0
    names = pc.replace_substring_regex(labels, r"[\W_]*TOTALSEQ.*|[\W_]", "")
    return ensembl_count + (pc.sum(pc.is_in(names, pa.array(list(load_markers())))).as_py() or 0)


def _count_markers(names: Sequence[str]) -> int:
    return len({channel.marker for channel in identify_channels(names)} - {None})


def _is_transposed(file: CellFile, labels: pa.Array) -> bool:
    names = [column.name for column in file.columns]
    # Antibodies have barcodes too, but then so have the rows.
    if sum(map(bool, map(_BARCODE.search, names))) > max(_MIN_BARCODE_COLUMN_COUNT, len(names) / 2) and not (
        pc.any(pc.match_substring_regex(labels, _BARCODE.pattern)).as_py() or len(labels) > 10 * len(names)
    ):
        return not _count_markers(names[:_MAX_PANEL_ROW_COUNT])
    if len(labels) <= _MAX_PANEL_ROW_COUNT:
        marker_count = _count_markers(labels.drop_null().to_pylist())
        if marker_count >= max(_MIN_KNOWN_ROW_COUNT, len(labels) / 3):
            return marker_count > _count_markers(names[:_MAX_PANEL_ROW_COUNT])
    known_row_count = _count_known_rows(labels)
    if file.is_table and _FEATURE_HEADER.fullmatch(names[0]):
        known_row_count = max(known_row_count, _MIN_KNOWN_ROW_COUNT)
    elif known_row_count < max(_MIN_KNOWN_ROW_COUNT, len(labels) / 1000):
        return False
    return known_row_count > sum(bool(get_marker(name)) or is_ensembl_id(name) for name in names)


def check_orientation(file: CellFile) -> None:
    """Raise InputError if the rows rather than the columns are named after features, or the columns after barcodes."""
    labels = file.read_row_labels(_MAX_ROW_LABEL_COUNT)
    if labels is not None and _is_transposed(file, labels):
        raise InputError("its rows are markers or genes; transpose it so that each row is a cell")


def compute_row_totals(block: Array | csr_array) -> Array:
    return block.sum(axis=1, dtype=np.float64) if isinstance(block, np.ndarray) else block @ np.ones(block.shape[1])


def check_droplets(matrix: Matrix, feature_count: int) -> None:
    """Raise InputError if `matrix` holds counts, and many of its non-empty rows have only ambient ones."""
    is_dense = isinstance(matrix.read_rows(0, 1), np.ndarray)
    parts = []
    for block in sample_blocks(matrix, min(1024, max(16, 2**19 // feature_count)) if is_dense else 1024):
        values = block if isinstance(block, np.ndarray) else block.data
        if not (np.isfinite(values).all() and np.array_equal(values, np.rint(np.abs(values)))):
            return
        parts.append(compute_row_totals(block))
    totals = np.sort(np.concatenate(parts)).astype(np.int64)
    totals = totals[totals > 0]
    if len(totals) == 0:
        return
    # A few aggregates can hold most counts.
    outlier_count = min(len(totals) // 100, -(-_MAX_AGGREGATE_COUNT * sum(map(len, parts)) // matrix.row_count))
    totals = np.minimum(totals, totals[-1 - outlier_count])
    # Half of all counts are in rows with at least this total. Empty droplets outnumber cells, but hardly change it.
    typical_total = totals[np.searchsorted(np.cumsum(totals), totals.sum() / 2)]
    threshold = min(typical_total // _EMPTY_DROPLET_RATIO, _MAX_EMPTY_DROPLET_COUNTS)
    share = np.count_nonzero(totals < threshold) / len(totals)
    if share > _MAX_EMPTY_DROPLET_SHARE:
        raise EmptyDropletsError(
            f"it seems to be an unfiltered matrix with empty droplets: {share:.0%} of its barcodes have fewer than "
            f"{threshold} counts, and a typical cell has {typical_total}. Use the filtered matrix, or pass "
            f"--min-counts {typical_total // 10} to leave them out (0 keeps all)"
        )


def check_long_format(columns: Sequence[Column], assignments: Sequence[Assignment]) -> None:
    """Raise InputError if a text column names each row's gene or marker, and no feature is named like one."""
    names = [
        column.name
        for column in columns
        if column.content in ("text", "keys")
        and (_FEATURE_HEADER.fullmatch(column.name) or column.name.lower() == "target")
    ]
    if not names or len(columns) > _MAX_LONG_FORMAT_COLUMN_COUNT:
        return
    features = [item for item in assignments if item.role == "feature"]
    if not _count_markers([item.name for item in features]) and not any(
        item.reason in (KEPT_REASON, PANEL_REASON) or is_gene_symbol(item.name) or is_ensembl_id(item.name)
        for item in features
    ):
        raise InputError(
            f"its rows seem to be transcripts or single measurements, because column {names[0]!r} names their "
            "features; pass the matrix with one row for each cell and one column for each gene or marker"
        )


def check_background_rows(columns: Sequence[Column], id_index: int, ids: Iterable[pa.Array], matrix: Matrix) -> None:
    """Raise InputError if the rows with the id 0 hold all that lies outside the cells of a segmentation mask."""
    is_zero = pa.chunked_array(pc.match_substring_regex(block, r"^0(\.0+)?$").fill_null(False) for block in ids)
    rows = np.flatnonzero(is_zero.to_numpy())[:16].tolist()
    if not rows:
        return
    name = columns[id_index].name
    # CosMx numbers its cells from 1; other programs start at 0.
    is_cosmx = name == "cell_ID" and any(column.name == "fov" for column in columns)
    typical_total = np.median(np.concatenate([compute_row_totals(abs(block)) for block in sample_blocks(matrix, 16)]))
    totals = [compute_row_totals(matrix.read_rows(row, row + 1))[0] for row in rows]
    if min(totals) > (1 if is_cosmx else _BACKGROUND_RATIO) * typical_total > 0:
        raise InputError(
            f"its rows with the id 0 in column {name!r} seem to hold the signal outside all cells, as CosMx's "
            f"unassigned transcripts do; pass --exclude {shlex.quote(f'{name}=0')}"
        )


def is_object_column(name: str) -> bool:
    """Whether the column `name` may state which mask or kind of object each row measures."""
    return _OBJECT_COLUMN.fullmatch(" ".join(split_words(name))) is not None


def check_object_types(column: str, values: Iterable[object]) -> None:
    """Raise InputError if the distinct `values` of `column` are several kinds of objects, such as cells and nuclei."""
    ranks = {}
    for value in map(str, values):
        text = " ".join(word for word in split_words(value) if word != "mask")
        rank = next((rank for rank, pattern in enumerate(_OBJECT_TYPES) if re.fullmatch(pattern, text)), None)
        if rank is None:
            return
        ranks[value] = rank
    if extra_values := [value for value, rank in ranks.items() if rank > min(ranks.values())]:
        exclusion = shlex.quote(f"{column}={','.join(extra_values)}")
        raise InputError(
            f"it must have one row for each cell, but column {column!r} has rows for {list_names(ranks)}; "
            f"pass --exclude {exclusion}"
        )
