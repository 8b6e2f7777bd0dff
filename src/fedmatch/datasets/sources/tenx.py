"""Feature-barcode matrices: Cell Ranger's HDF5 files, and Matrix Market files with lists of features and cells."""

import io
import re
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import product
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.io import mminfo, mmread
from scipy.sparse import coo_array

from fedmatch.datasets.sources import matrices
from fedmatch.datasets.sources.cell_file import (
    Column,
    MatrixFile,
    ReadContext,
    list_names,
    number_duplicates,
    select_gene_id,
)
from fedmatch.datasets.sources.feature_types import GENE_TYPE, correct_type
from fedmatch.datasets.sources.name_lists import (
    NameList,
    describe_features,
    list_header_counts,
    read_list,
    remove_row_numbers,
)
from fedmatch.delimited import open_binary
from fedmatch.errors import InputError

_MAX_HEADER_BYTES = 2**20
_ENTRY_BYTES = 12
"""The typical length of a line of a Matrix Market file."""
# Cell Ranger, STARsolo and CITE-seq-Count; kallisto; Parse Biosciences; alevin.
_FEATURE_FILES = ("features", "genes.names", "genes", "all_genes", "gene_names", "cols")
_CELL_FILES = ("barcodes", "cell_metadata", "cells", "rows")
_GENERIC_NAME = re.compile(r"cells_x_genes|genes_x_cells|matrix|features|barcodes|genes")
_GENERIC_WORD = re.compile(
    r"(cell|count|name|col|row|umi)s?|all|gene|metadata|sparse|expression|data|mtx|[ct]sv|txt|gz"
)


class TenxHdf5File(MatrixFile):
    format_name = "10x HDF5"

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        file = context.hdf5_pool.open_file(path)
        # Cell Ranger 3 and later write the group "matrix"; version 2 writes one group for each genome.
        groups = [group for group in file.values() if isinstance(group, h5py.Group) and "barcodes" in group]
        if len(groups) != 1:
            raise InputError(f"expected one Cell Ranger feature-barcode matrix, found {len(groups)}")
        self._group_name = groups[0].name
        if "features" in self._group:
            features = self._group["features"]
            names, types = (features[key].asstr("utf-8")[:] for key in ("name", "feature_type"))
            ids = features["id"].asstr("utf-8")[:] if "id" in features else names
            types = list(map(correct_type, types, names, ids))
        else:
            names = self._group["gene_names"].asstr("utf-8")[:]
            ids = self._group["genes"].asstr("utf-8")[:] if "genes" in self._group else names
            types = [GENE_TYPE] * len(names)
        self.columns = [
            Column(name, feature_type=feature_type, gene_id=select_gene_id([feature_id]))
            for name, feature_type, feature_id in zip(names, types, ids, strict=True)
        ]

    @property
    def _group(self) -> h5py.Group:
        return self.context.hdf5_pool.open_file(self.path)[self._group_name]

    def _open_matrix(self, dtype: type[np.floating]) -> matrices.Matrix:
        # A feature-by-cell CSC matrix is a cell-by-feature CSR matrix.
        return matrices.CsrMatrix(lambda name: self._group[name], len(self.columns), dtype)

    def read_cell_names(self) -> pa.Array:
        return pa.array(self._group["barcodes"].asstr("utf-8")[:], pa.string())


def list_visible_files(directory: Path, pattern: str) -> list[Path]:
    """macOS adds a hidden file ._NAME for each file that it copies."""
    return sorted(path for path in directory.glob(pattern) if not path.name.startswith("."))


def _list_matrices(directory: Path) -> list[Path]:
    paths = list_visible_files(directory, "*.mtx")
    return paths + [path for path in list_visible_files(directory, "*.mtx.gz") if path.with_suffix("") not in paths]


def _find_matrix(directory: Path) -> Path:
    paths = _list_matrices(directory)
    if len(paths) > 1:
        raise InputError("it has several files named *.mtx or *.mtx.gz; give the path of each matrix file to read")
    if not paths and any(directory.rglob("*.parquet")):
        raise InputError("it is a directory of Parquet files; pass the files, and their partitions with --name-pattern")
    if not paths:
        raise InputError(f"there is no *.mtx (or .gz) in {directory}")
    return paths[0]


def _get_sample_label(path: Path) -> tuple[str, ...]:
    """Return the words of the file's name that say neither what it holds nor its format."""
    words = re.findall(r"[^\W_]+", _GENERIC_NAME.sub(" ", path.name.lower()))
    return tuple(word for word in words if not _GENERIC_WORD.fullmatch(word))


def _find_list(matrix_path: Path, names: tuple[str, ...]) -> Path:
    """Return the list beside `matrix_path` that has one of `names`: after the matrix's prefix, or else anywhere."""
    files = sorted(list_visible_files(matrix_path.parent, "*"), key=lambda path: ".tsv" not in path.name)
    matrix_paths = [path for path in files if ".mtx" in path.name.lower()]
    lists = {path: match[1] for path in files if (match := re.fullmatch(r"(.*)\.(tsv|txt|csv)(\.gz)?", path.name))}
    stem = re.sub(r"(?i)(\.cells_x_genes|\.genes_x_cells)?\.mtx(\.gz)?$", "", matrix_path.name)
    prefixes = [stem.rpartition("matrix")[0], f"{stem}.", f"{stem}_"]
    expected_name = f"{prefixes[0]}{names[0]}.tsv"
    prefixes.sort(key=lambda prefix: not prefix and stem != "matrix")
    # Without its prefix, a list could be that of another sample's matrix.
    for prefix, name in product([*prefixes, ""] if len(matrix_paths) == 1 else prefixes, names):
        if paths := [path for path in lists if lists[path] == prefix + name]:
            return paths[0]
    label = _get_sample_label(matrix_path)
    cell_lists = [path for path in lists if _CELL_FILES[0] in path.name.lower()]
    other_labels = set(map(_get_sample_label, [*matrix_paths, *(cell_lists if names is _FEATURE_FILES else ())]))
    for name in (*names, "cell" if names is _CELL_FILES else "gene"):
        labels = {path: _get_sample_label(path) for path in lists if name in path.name.lower()}
        paths = [path for path in labels if labels[path] == label]
        # Samples can share a list of features that is named for none of them.
        if not paths and names is _FEATURE_FILES:
            paths = [path for path in labels if labels[path] not in other_labels]
        if len({lists[path] for path in paths}) > 1:
            raise InputError(
                f"each of {list_names(path.name for path in paths)} can be its list; name one {expected_name}"
            )
        if paths:
            return paths[0]
    raise InputError(f"there is no {expected_name} (or .gz) in {matrix_path.parent}")


def list_matrix_market_files(path: Path) -> list[Path]:
    """Return the matrix that `path` denotes and its lists of features and cells, as far as they exist."""
    paths = _list_matrices(path)[:1] if path.is_dir() else [path]
    for matrix_path, names in product(paths, (_FEATURE_FILES, _CELL_FILES)):
        with suppress(InputError):
            paths.append(_find_list(matrix_path, names))
    return paths


class MatrixMarketFile(MatrixFile):
    format_name = "Matrix Market"

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        self._matrix_path = _find_matrix(path) if path.is_dir() else path
        feature_path, cell_path = (_find_list(self._matrix_path, names) for names in (_FEATURE_FILES, _CELL_FILES))
        features, cells = self._read_list(feature_path), self._read_list(cell_path)
        with closing(open_binary(self._matrix_path)) as file:
            header = file.read(_MAX_HEADER_BYTES)
        row_count, column_count, self._entry_count, layout, field, symmetry = mminfo(io.BytesIO(header))
        if symmetry != "general" or field in ("complex", "pattern"):
            raise InputError(f"expected a general matrix of real numbers, found '{layout} {field} {symmetry}'")
        self._is_dense = layout == "array"
        # The matrix may have either orientation, and either list a header row.
        candidates, sizes = list(product(*map(list_header_counts, (cells, features)))), {row_count, column_count}
        header_counts = next(
            (pair for pair in [(0, 0), *candidates] if {len(cells) - pair[0], len(features) - pair[1]} == sizes),
            candidates[0],
        )
        self._shape = len(cells) - header_counts[0], len(features) - header_counts[1]
        self._is_transposed = self._shape == (column_count, row_count)
        if not self._is_transposed and self._shape != (row_count, column_count):
            raise InputError(
                f"the matrix is {row_count} x {column_count}, but there are {self._shape[1]} features and "
                f"{self._shape[0]} barcodes"
            )
        if row_count == column_count > 1:
            self._is_transposed = self._has_cells_as_columns(header, cell_path)
        cell_list, feature_list = (
            NameList(rows[0] if count else None, rows[count:])
            for rows, count in zip((cells, features), header_counts, strict=True)
        )
        cell_list, self.columns = self._interpret_lists(cell_list, feature_list)
        self._cells = pd.DataFrame(cell_list.rows, columns=cell_list.header and number_duplicates(cell_list.header))
        self.annotation_names = tuple(self._cells.columns[1:]) if cell_list.header else ()

    def _has_cells_as_columns(self, header: bytes, cell_path: Path) -> bool:
        """Return the declared orientation of a square matrix. Files of either orientation have 10x's names."""
        name = self._matrix_path.name.lower()
        if "cells_x_genes" in name or "genes_x_cells" in name:
            return "genes_x_cells" in name
        if re.search(r"(?<![a-z])rows(?![a-z])", cell_path.name.lower()):  # As alevin writes it.
            return False
        if b"\n%metadata_json:" in header:  # As Cell Ranger writes it.
            return True
        stem, suffix = re.split(r"(?i)(?=\.mtx|$)", self._matrix_path.name, maxsplit=1)
        raise InputError(
            f"it has {self._shape[0]:,} cells and as many features, so its rows can be either. Rename the matrix to "
            f"{stem}.cells_x_genes{suffix} if its rows are cells, as in AnnData, and to {stem}.genes_x_cells{suffix} "
            "if they are features, as in Seurat"
        )

    def _read_list(self, path: Path) -> list[list[str]]:
        return read_list(path)

    def _interpret_lists(self, cells: NameList, features: NameList) -> tuple[NameList, list[Column]]:
        return remove_row_numbers(cells), describe_features(remove_row_numbers(features), self.context.choices)

    def _open_matrix(self, dtype: type[np.floating]) -> matrices.Matrix:
        if self._is_dense:
            with closing(open_binary(self._matrix_path)) as file:
                values = mmread(file)
            return matrices.DenseMatrix(lambda: values.T if self._is_transposed else values, dtype)
        return matrices.TemporarySparseMatrix(self._read_parts(dtype), self._shape, self.context.temporary_arrays)

    def _read_parts(self, dtype: type[np.floating]) -> Iterator[coo_array]:
        """Yield the cell-by-feature entries in parts, each of which scipy parses as a file of its own."""
        shape, read_count = self._shape[:: -1 if self._is_transposed else 1], 0
        with closing(open_binary(self._matrix_path)) as file:
            next(line for line in file if line.strip() and not line.startswith(b"%"))
            while text := file.read(matrices.SEGMENT_ENTRY_COUNT * _ENTRY_BYTES):
                if text := re.sub(rb"\n\s*\n", b"\n", text + file.readline()).strip():
                    entry_count = text.count(b"\n") + 1
                    header = b"%%%%MatrixMarket matrix coordinate real general\n%d %d %d\n" % (*shape, entry_count)
                    part = coo_array(mmread(io.BytesIO(header + text + b"\n")), dtype=dtype)
                    yield part.T if self._is_transposed else part
                    read_count += entry_count
        if read_count != self._entry_count:
            raise InputError(f"the header declares {self._entry_count} entries, but the file has {read_count}")

    def read_cell_names(self) -> pa.Array:
        return pa.array(self._cells.iloc[:, 0] if len(self._cells) else [], pa.string())

    def read_annotation(self, name: str) -> pd.Categorical:
        return pd.Categorical(self._cells[name])
