"""Cell Ranger's outputs: HDF5 files and Matrix Market directories."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.csv
from scipy.io import mminfo
from scipy.sparse import coo_array

from fedmatch.datasets.sources import matrices
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.features import select_features
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.delimited import read_rows
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side


class TenxHdf5Source(FileSource):
    format_name = "10x HDF5"

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        file = self.resources.enter_context(h5py.File(self.path, "r"))
        # Cell Ranger 3 and later write the group "matrix"; version 2 writes one group for each genome.
        groups = [group for group in file.values() if isinstance(group, h5py.Group) and "barcodes" in group]
        if len(groups) != 1:
            raise InputError(f"expected one Cell Ranger feature-barcode matrix, found {len(groups)}")
        self._group = groups[0]
        if "features" in self._group:
            names, feature_types = (list(self._group["features"][key].asstr()) for key in ("name", "feature_type"))
        else:
            names, feature_types = list(self._group["gene_names"].asstr()), ["Gene Expression"]
        selection = select_features(names, side, options, feature_types=feature_types)
        # A feature-by-cell CSC matrix is a cell-by-feature CSR matrix.
        self._set_matrix(matrices.Hdf5CsrMatrix(self._group, len(names)), selection)

    def _read_cell_names(self) -> pa.Array:
        return pa.array(self._group["barcodes"].asstr()[:], pa.string())


def _find_file(directory: Path, patterns: list[str]) -> Path:
    for pattern in patterns:
        paths = sorted(directory.glob(pattern)) or sorted(directory.glob(f"{pattern}.gz"))
        if len(paths) > 1:
            raise InputError(f"it has several files named {pattern}; give the path of one matrix file")
        if paths:
            return paths[0]
    raise InputError(f"there is no {' or '.join(patterns)} (or .gz) in {directory}")


class MatrixMarketSource(FileSource):
    format_name = "Matrix Market"

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        matrix_path = _find_file(self.path, ["*.mtx"]) if self.path.is_dir() else self.path
        # GEO gives the three files of a sample a common prefix.
        prefix = matrix_path.name.rpartition("matrix.mtx")[0]
        features_path = _find_file(matrix_path.parent, [f"{prefix}features.tsv", f"{prefix}genes.tsv"])
        features = [row.fields for row in read_rows(features_path, "\t")]
        barcodes_path = _find_file(matrix_path.parent, [f"{prefix}barcodes.tsv"])
        self._cell_names = pa.array((row.fields[0] for row in read_rows(barcodes_path, "\t")), pa.string())
        names = [fields[:2][-1] for fields in features]
        feature_types = [fields[2] for fields in features] if all(len(fields) > 2 for fields in features) else []
        selection = select_features(names, side, options, feature_types=feature_types)
        shape = len(self._cell_names), len(names)
        parts = _read_entries(matrix_path, shape)
        self._set_matrix(matrices.TemporarySparseMatrix(parts, shape, self.resources), selection)

    def _read_cell_names(self) -> pa.Array:
        return self._cell_names


def _read_entries(path: Path, shape: tuple[int, int]) -> Iterator[coo_array]:
    """Yield the entries of `path` in parts of the cell-by-feature `shape`; scipy's mmread would load all of them."""
    row_count, column_count, entry_count, layout, field, symmetry = mminfo(path)
    if (layout, symmetry) != ("coordinate", "general") or field not in ("integer", "real"):
        raise InputError(f"expected a general coordinate matrix of numbers, found '{layout} {field} {symmetry}'")
    if (column_count, row_count) != shape and (row_count, column_count) != shape:
        raise InputError(
            f"the matrix is {row_count} x {column_count}, but there are {shape[1]} features and {shape[0]} barcodes"
        )
    axes = ["feature", "cell"] if (column_count, row_count) == shape else ["cell", "feature"]
    with closing(read_rows(path, "\t")) as rows:
        size_row = next(row for row in rows if not row.fields[0].startswith("%"))
    reader = pyarrow.csv.open_csv(
        path,
        pyarrow.csv.ReadOptions(skip_rows=size_row.line_number, column_names=[*axes, "value"]),
        pyarrow.csv.ParseOptions(delimiter="\t" if len(size_row.fields) > 1 else " "),
        pyarrow.csv.ConvertOptions(column_types={"cell": pa.int32(), "feature": pa.int32(), "value": pa.float64()}),
    )
    read_count = 0
    for table in _group_batches(reader):
        cells, features, values = (table[name].to_numpy() for name in ("cell", "feature", "value"))
        yield coo_array((values.astype(np.float32), (cells - 1, features - 1)), shape=shape)
        read_count += len(table)
    if read_count != entry_count:
        raise InputError(f"the header declares {entry_count} entries, but the file has {read_count}")


def _group_batches(reader: pa.RecordBatchReader) -> Iterator[pa.Table]:
    batches, row_count = [], 0
    for batch in reader:
        batches.append(batch)
        row_count += len(batch)
        if row_count >= matrices.SEGMENT_ENTRY_COUNT:
            yield pa.Table.from_batches(batches)
            batches, row_count = [], 0
    yield pa.Table.from_batches(batches, reader.schema)
