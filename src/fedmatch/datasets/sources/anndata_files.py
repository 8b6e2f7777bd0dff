"""AnnData objects in h5ad files and Zarr stores, alone or inside a MuData or SpatialData container."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from functools import cache, partial
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import zarr
from anndata.io import read_elem

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import (
    Column,
    MatrixFile,
    ReadContext,
    combine_coordinates,
    list_names,
    select_gene_id,
)
from fedmatch.datasets.sources.columns import (
    MAX_USUAL_PANEL_SIZE,
    are_markers,
    may_be_genes,
    rank_name_column,
)
from fedmatch.datasets.sources.feature_types import (
    GENE_TYPE,
    TYPE_HEADER,
    correct_type,
    get_feature_side,
    is_type_column,
    merge_types,
)
from fedmatch.datasets.sources.log_records import is_log_record_of, is_measurement_key
from fedmatch.datasets.sources.matrices import (
    CsrMatrix,
    DenseMatrix,
    Matrix,
    densify,
    list_sample_ranges,
    sample_blocks,
    transpose_matrix,
)
from fedmatch.datasets.sources.spatial_shapes import read_shape_centroids
from fedmatch.datasets.sources.vocabulary import find_coordinate_columns
from fedmatch.datasets.sources.zarr_chunks import check_chunks
from fedmatch.delimited import MISSING_VALUES
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker
from fedmatch.links.table import is_ensembl_id, is_gene_symbol

_SYMBOL_COLUMNS = (
    *("gene_symbols", "gene_symbol", "feature_name", "gene_names", "gene_name", "hgnc_symbol", "symbol"),
    *("external_gene_name", "gene_short_name", "gene", "marker", "target", "name"),
)
_MARKER_COLUMN = re.compile(
    r"(markers?|target|antigen|antibody|protein|stain|channel|clean_target)(_?name)?|\$?pns|desc|name"
)
_GENE_ID_COLUMN = re.compile(r"(gene|feature|ensembl(_gene)?)_?ids?|ensembl|id", re.IGNORECASE)
_MIN_GENE_SHARE = 0.75
"""The share of gene symbols from which a column lists genes. Many markers are named like their gene too."""
_ROWS_PER_READ = 2**20
_MAX_COMPARED_BLOCK_SIZE, _COMPARED_BLOCK_ENTRIES = 64, 2**18
_COORDINATE_KEYS = ("spatial", "X_spatial")
_SHAPE_KEYS = ("region_key", "instance_key")
_SIDE_KEYS = {
    "protein": re.compile(
        r"(?!X_(pca|umap|tsne))(?!.*(pca|umap|tsne)).*(prot|adt|cite|antibod|abseq|intensit)", re.IGNORECASE
    ),
    "rna": re.compile(r".*(rna|gex|gene)", re.IGNORECASE),
}
_DERIVED_TABLE = re.compile(r"activit|atac|score|predict|imput", re.IGNORECASE)
_UNPROCESSED_KEY = re.compile(r"(protein|prot|adt)(_expression|_counts)?", re.IGNORECASE)


def is_input_key(key: str) -> bool:
    """Whether the reader may use the element `key` of obsm or uns without being told to."""
    return key in _COORDINATE_KEYS or _SIDE_KEYS["protein"].match(key) is not None


def _is_group(element: Any) -> bool:
    return not hasattr(element, "shape")


def _is_frame(element: Any) -> bool:
    return _is_group(element) and "indptr" not in element


def _decode_text(value: object) -> str:
    return value.decode() if isinstance(value, bytes) else str(value)


def _decode_array(values: Array) -> Any:
    return np.array(list(map(_decode_text, values)), object) if values.dtype.kind in "SO" else values


def _convert_to_text(values: Any) -> pa.Array:
    names = pa.array(values, from_pandas=True).cast(pa.string())
    return names.combine_chunks() if isinstance(names, pa.ChunkedArray) else names


def _is_numeric(values: Any) -> bool:
    return isinstance(values, np.ndarray) and values.dtype.kind in "iuf"


def _normalize_numbers(values: Array) -> Array:
    """pandas has no index of float16 values or of values in a foreign byte order."""
    return values.astype(np.float32 if values.dtype.char == "e" else values.dtype.newbyteorder("="), copy=False)


def _convert_to_categorical(values: Any) -> pd.Categorical:
    return pd.Categorical(_normalize_numbers(values) if _is_numeric(values) else values)


class Frame:
    """A data frame that is stored as a group of columns, which are read on demand."""

    def __init__(self, open_group: Callable[[], Any]) -> None:
        self._open_group, group = open_group, open_group()
        # anndata 0.7 links codes to their categories by an attribute, but SeuratDisk only by their name.
        self.factor_names = {name for name in group.get("__categories", ()) if name in group}
        self._index_name = _decode_text(np.ravel(group.attrs.get("_index", "_index"))[0])
        order = group.attrs.get("column-order", [key for key in group if key not in (self._index_name, "__categories")])
        self.listed_names = tuple(map(_decode_text, np.ravel(order)))
        self.names = tuple(name for name in self.listed_names if name in group)

    def count_rows(self) -> int:
        return int(self.open_index().shape[0])

    def open_index(self) -> Any:
        index = self._open_group()[self._index_name]
        return next(index[key] for key in ("values", "codes") if key in index) if _is_group(index) else index

    def _read_element(self, element: Any, max_count: int | None = None) -> Any:
        if _is_group(element):
            if "categories" not in element:
                return read_elem(element)[:max_count]
            return pd.Categorical.from_codes(element["codes"][:max_count], self._read_element(element["categories"]))
        if element.dtype.kind in "SO" and isinstance(element, h5py.Dataset):
            return element.asstr("utf-8")[:max_count]
        return element[:max_count].astype(object) if element.dtype.kind in "UT" else element[:max_count]

    def is_text(self, name: str) -> bool:
        element = self._open_group()[name]
        arrays = (
            [element[key] for key in ("categories", "values") if key in element] if _is_group(element) else [element]
        )
        return name in self.factor_names or any(_is_group(array) or array.dtype.kind in "SOUT" for array in arrays)

    def read_index(self, max_count: int | None) -> Any:
        return self._read_element(self._open_group()[self._index_name], max_count)

    def iterate_index(self) -> Iterator[pa.Array]:
        """Yield the index as text, in blocks unless it is categorical or has missing values."""
        index, array = self._open_group()[self._index_name], self.open_index()
        if _is_group(index) and ("mask" not in index or index["mask"][:].any()):
            yield _convert_to_text(self.read_index(None))
            return
        for start in range(0, array.shape[0], _ROWS_PER_READ):
            values = array[start : start + _ROWS_PER_READ]  # Arrow decodes the bytes of h5py faster than `asstr`.
            yield _convert_to_text(values.astype(object) if values.dtype.kind in "SUT" else values)

    def read_column(self, name: str | None = None) -> Any:
        """Return the column `name`, or the index."""
        element = self._open_group()[name or self._index_name]
        if name in self.factor_names:
            categories = self._read_element(self._open_group()[f"__categories/{name}"])
            return pd.Categorical.from_codes(np.maximum(element[:], -1), categories)  # R's missing code is -2**31.
        return self._read_element(element)

    def check_chunks(self, store_path: Path, name: str) -> None:
        """Raise InputError if the column `name` of the Zarr store `store_path` lacks a chunk."""
        group = self._open_group()
        element = group[name]
        arrays = {key: element[key] for key in element} if _is_group(element) else {"values": element}
        if name in self.factor_names:
            arrays["categories"] = group[f"__categories/{name}"]
        has_one_category = "categories" in arrays and arrays["categories"].shape[0] == 1
        is_masked = "mask" in arrays and bool(arrays["mask"][:].all())
        for array in arrays.values():
            check_chunks(store_path, array, may_be_constant=has_one_category or is_masked or array.dtype == bool)


class _LoadedFrame(Frame):
    def __init__(self, frame: pd.DataFrame) -> None:
        self._frame, self.names = frame, tuple(frame.columns)
        self.listed_names = self.names

    def count_rows(self) -> int:
        return len(self._frame)

    def is_text(self, name: str) -> bool:
        return bool(self._frame[name].dtype.kind == "O")

    def read_index(self, max_count: int | None) -> Any:
        return self._frame.index.values[:max_count]

    def iterate_index(self) -> Iterator[pa.Array]:
        yield _convert_to_text(self.read_index(None))

    def read_column(self, name: str | None = None) -> Any:
        return (self._frame.index if name is None else self._frame[name]).values

    def check_chunks(self, store_path: Path, name: str) -> None:
        """A frame in memory has no chunks."""


def _get_shape(element: Any) -> tuple[int, ...]:
    attributes = element.attrs
    return tuple(
        map(int, attributes.get("shape", attributes.get("h5sparse_shape")) if _is_group(element) else element.shape)
    )


def _is_numeric_matrix(element: Any) -> bool:
    return "indptr" in element if _is_group(element) else element.ndim == 2 and element.dtype.kind in "iuf"


class AnnDataFile(MatrixFile):
    format_name = "h5ad"
    _missing_names: Collection[str] = MISSING_VALUES

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        self._store: Any = None
        if path.is_dir():
            # Consolidated metadata can be outdated, and fails for columns whose names differ only in letter case.
            settings: dict[str, Any] = {} if zarr.__version__.startswith("2.") else {"use_consolidated": False}
            self.format_name, self._store = "Zarr", zarr.open_group(path, mode="r", **settings)
        self._checks_chunks = path.is_dir() and not context.options.accept_missing_chunks
        self._table_key = ""
        self._shared_obs: Frame | None = None
        layer = self._select_object(context.options.layer)
        if "obs" not in self._group or "var" not in self._group:
            raise InputError("it is not an AnnData file: it has no obs and var")
        self._variables = self._read_frames()
        self._matrix_key = self._choose("matrix", lambda: self._select_matrix(layer))
        self.details["matrix"] = self._matrix_key
        if self._matrix_key.startswith("obsm/"):
            self.columns = [Column(name) for name in self._read_obsm_names()]
        else:
            self.columns = self._describe_variables(self._variables["raw" if self._matrix_key[:3] == "raw" else "X"])
        if self._checks_chunks:
            self._check_chunks()
        self.annotation_names = tuple(
            dict.fromkeys(self._obs.names + (self._shared_obs.names if self._shared_obs else ()))
        )

    @property
    def _root(self) -> Any:
        return self.context.hdf5_pool.open_file(self.path) if self._store is None else self._store

    @property
    def _group(self) -> Any:
        return self._root[self._table_key] if self._table_key else self._root

    def has_log_metadata(self) -> bool:
        if self._matrix_key != "X" or "log1p" not in self._list_elements("uns"):
            return False
        block_size = max(1, min(_MAX_COMPARED_BLOCK_SIZE, _COMPARED_BLOCK_ENTRIES // len(self.columns)))
        ranges = list_sample_ranges(self._matrix.row_count, block_size)

        def sample_matrix(matrix: Matrix) -> Array:
            return np.concatenate(list(map(densify, sample_blocks(matrix, block_size))))

        def sample_frame(frame: Frame) -> list[pd.Series]:
            columns = (frame.read_column(name)[np.concatenate(ranges)] for name in frame.names)
            return [pd.Series(_normalize_numbers(x) if _is_numeric(x) else x) for x in columns if x.ndim == 1]

        def sample_obsm() -> Iterator[Array]:
            for name in filter(is_measurement_key, self._list_elements("obsm")):
                if _is_numeric_matrix(element := self._group[key := f"obsm/{name}"]):
                    yield sample_matrix(self._open_array(key, np.float32))
                elif element.attrs.get("encoding-type") == "dataframe":
                    columns = sample_frame(self._open_frame(key))
                    if columns and all(item.dtype.kind in "iuf" for item in columns):
                        yield np.column_stack([item.to_numpy(float, na_value=0) for item in columns])

        keys = (f"layers/{name}" for name in self._list_elements("layers"))
        layers = (self._open_element(key, np.float32) for key in keys if _is_numeric_matrix(self._group[key]))
        return is_log_record_of(
            sample_matrix(self._matrix), map(sample_matrix, layers), sample_obsm(), partial(sample_frame, self._obs)
        )

    def _check_chunks(self) -> None:
        element = self._group[self._matrix_key]
        arrays = [element[name] for name in ("data", "indices", "indptr") if _is_group(element) and name in element]
        for array in (*arrays, self._obs.open_index(), *(frame.open_index() for frame in self._variables.values())):
            check_chunks(self.path, array)
        table = self._get_obsm_frame(self._matrix_key) if self._matrix_key.startswith("obsm/") else None
        for frame in [table] if table else self._variables.values():
            if names := sorted(set(frame.listed_names) - set(frame.names)):
                raise InputError(
                    f"it lacks the listed columns {list_names(names)}, as after an interrupted copy; copy it again"
                )

    def _read_strings(self, variables: Frame, name: str | None = None) -> list[str]:
        values = variables.read_column(name)
        # Numbers give no feature a name or a type.
        if name and self._checks_chunks and values.dtype.kind not in "biuf":
            variables.check_chunks(self.path, name)
        return list(map(_decode_text, np.where(pd.isna(values), "", np.asarray(values, object))))

    def _select_object(self, layer: str | None) -> str | None:
        """Select a modality or a table of a container, and return the rest of `layer`."""
        container = next((key for key in ("mod", "tables") if key in self._root), None)
        if container is None:
            return layer
        names = sorted(self._root[container])
        name, _, rest = (layer or "").partition("/")
        if name not in names:
            name, rest = self._choose("table", lambda: self._select_table(names)), layer or ""
        self._table_key = self.details["table"] = f"{container}/{name}"
        if container == "mod" and "obs" in self._root:
            self.format_name, self._shared_obs = "MuData", Frame(lambda: self._root["obs"])
        return rest or None

    def _select_table(self, names: list[str]) -> str:
        matches = [name for name in names if _SIDE_KEYS[self.context.side or "rna"].match(name)]
        if len(names) > 1 and (len(matches) != 1 or self._is_derived(matches[0])):
            raise InputError(f"it holds several tables; select one with --layer NAME: {list_names(names)}")
        return (matches or names)[0]

    def _is_derived(self, table_name: str) -> bool:
        return _DERIVED_TABLE.search(table_name) is not None

    def _open_frame(self, key: str) -> Frame:
        return Frame(lambda: self._group[key])

    def _read_frames(self) -> dict[str, Frame]:
        """Open obs, and return the variables of X and of raw.X."""
        self._spatial = None
        if _is_group(self._group["obs"]):
            self._obs = self._open_frame("obs")
            keys = {"X": "var", "raw": "raw/var"}
            return {name: self._open_frame(key) for name, key in keys.items() if key in self._group}
        # Before version 0.7, data frames and obsm were record arrays.
        self._obs = self._read_records("obs")
        if "obsm" in self._group and not _is_group(obsm := self._group["obsm"]) and "spatial" in obsm.dtype.names:
            self._spatial = obsm["spatial"]
        keys = {"X": "var", "raw": "raw.var"}
        return {name: self._read_records(key) for name, key in keys.items() if key in self._group}

    def _read_records(self, key: str) -> Frame:
        """Return the record array `key`. Its first field is the index, and uns has the categories of its codes."""
        records, columns = self._group[key][:], {}
        for name in records.dtype.names:
            values = columns[name] = _decode_array(records[name])
            if (categories_key := f"uns/{name}_categories") in self._group and values.dtype.kind == "i":
                categories = _decode_array(np.ravel(self._group[categories_key][()]))
                if (values < len(categories)).all():
                    columns[name] = pd.Categorical.from_codes(values, categories)
        return _LoadedFrame(pd.DataFrame(columns).set_index(records.dtype.names[0]).rename(index=str))

    def _list_elements(self, key: str) -> list[str]:
        return sorted(self._group[key]) if key in self._group and _is_group(self._group[key]) else []

    def _get_obsm_columns(self, key: str) -> tuple[str, ...]:
        frame = self._get_obsm_frame(f"obsm/{key}")
        return frame.names if frame else ()

    def _holds_proteins(self, key: str) -> bool:
        """The imputed genes and the embedding of a result, under any key, can be named like proteins."""
        result_columns = (f"{key.removeprefix('X_')}_{suffix}" for suffix in ("pair", "label_score"))
        if key.endswith("_imputed") or (key.startswith("X_") and not set(result_columns).isdisjoint(self._obs.names)):
            return False
        return bool(_SIDE_KEYS["protein"].match(key)) or are_markers(self._get_obsm_columns(key))

    def _has_only_genes(self, variables: Frame, protein_keys: list[str]) -> bool:
        if "protein" in map(get_feature_side, self._read_types(variables)):
            return False
        if variables.count_rows() > MAX_USUAL_PANEL_SIZE:
            return True
        names = self._read_strings(variables, self._select_name_column(variables, is_panel=True) or None)
        # A table with the features of X is another transformation of X.
        return may_be_genes(names) and not any(set(names) <= set(self._get_obsm_columns(key)) for key in protein_keys)

    def _has_more_genes(self, variables: Frame, other: Frame) -> bool:
        """Genes that have only numbers do not count."""

        def is_named(frame: Frame) -> bool:
            return not all(map(str.isdigit, self._read_strings(frame, self._select_name_column(frame, False) or None)))

        return variables.count_rows() > other.count_rows() and (is_named(variables) or not is_named(other))

    def _select_matrix(self, layer: str | None) -> str:
        keys = {"X": "X", "raw": "raw.X" if "raw.X" in self._group else "raw/X"}
        keys = {name: key for name, key in keys.items() if key in self._group and name in self._variables}
        protein_keys = list(filter(self._holds_proteins, self._list_elements("obsm")))
        if layer is None:
            variables = self._variables["X"]
            if self.context.side != "protein":
                # X often keeps only the variable genes, and most linked genes are not among them.
                if "raw" in keys and ("X" not in keys or self._has_more_genes(self._variables["raw"], variables)):
                    return keys["raw"]
            elif protein_keys and self._has_only_genes(variables, protein_keys):
                matches = list(filter(_UNPROCESSED_KEY.fullmatch, protein_keys)) or protein_keys
                if len(matches) > 1:
                    names = list_names(f"obsm/{key}" for key in matches)
                    raise InputError(f"X holds genes; select the proteins with --layer NAME: {names}")
                return f"obsm/{matches[0]}"
        layer_keys = {name: f"layers/{name}" for name in self._list_elements("layers")}
        # A layer can be named X or raw too, so the paths of the elements are accepted as well.
        if (layer or "X") in (*keys.values(), *layer_keys.values()):
            return layer or "X"
        keys |= layer_keys
        if (layer or "").removeprefix("obsm/") in set(self._list_elements("obsm")) - keys.keys():
            return f"obsm/{str(layer).removeprefix('obsm/')}"
        if (layer or "X") not in keys:
            layers = [name for name in keys if name != "X"] + [f"obsm/{key}" for key in protein_keys]
            missing = "matrix X" if layer is None else f"layer {layer!r}"
            raise InputError(f"it has no {missing}; available layers: {list_names(layers)}")
        return keys[layer or "X"]

    def _get_obsm_frame(self, key: str) -> Frame | None:
        return self._open_frame(key) if _is_frame(self._group[key]) else None

    def _read_obsm_names(self) -> list[str]:
        if frame := self._get_obsm_frame(self._matrix_key):
            return list(frame.names)
        keys = [key for key in self._list_elements("uns") if _SIDE_KEYS["protein"].match(key) and "name" in key]
        if len(keys) != 1:
            raise InputError(f"{self._matrix_key} has no column names; store it as a data frame")
        return list(map(_decode_text, read_elem(self._group["uns"][keys[0]])))

    def _declares_types(self, variables: Frame, name: str) -> bool:
        if TYPE_HEADER.fullmatch(name):
            return is_type_column(name, set(self._read_strings(variables, name)))
        return variables.is_text(name) and is_type_column(name, set(map(str, variables.read_column(name).tolist())))

    def _read_types(self, variables: Frame) -> list[str]:
        columns = [
            self._read_strings(variables, name) for name in variables.names if self._declares_types(variables, name)
        ]
        if columns:
            ids = self._read_strings(variables, "gene_ids" if "gene_ids" in variables.names else None)
            return list(map(correct_type, merge_types(columns, len(ids)), ids, self._read_strings(variables)))
        if variables is self._variables["X"]:
            return [""] * variables.count_rows()
        return self._derive_raw_types(self._read_strings(variables))

    def _derive_raw_types(self, names: list[str]) -> list[str]:
        """Return the types that var gives to the features `names` of raw.X. Those that X lacks are genes."""
        variables = self._variables["X"]
        types = {
            name: feature_type
            for name, feature_type in zip(self._read_strings(variables), self._read_types(variables), strict=True)
            if feature_type and get_feature_side(feature_type) != "rna"
        }
        if repeated_names := [name for name, count in Counter(names).items() if count > 1 and name in types]:
            raise InputError(
                f"raw.var has no feature types that tell the genes {list_names(repeated_names)} from the antibodies of "
                "the same names; add the column feature_types, or pass --layer X"
            )
        return [types.get(name, GENE_TYPE if types else "") for name in names]

    def _select_name_column(self, variables: Frame, is_panel: bool) -> str:
        """Return the column with the features' names if the index holds ids, numbers or detectors, and else ""."""
        index = self._read_strings(variables)
        columns = {column.lower().replace(" ", "_"): column for column in variables.names}
        symbol_column = next((columns[name] for name in _SYMBOL_COLUMNS if name in columns), "")
        marker_columns = [name for key, name in columns.items() if _MARKER_COLUMN.fullmatch(key)]
        marker_scores = {
            name: (1 if name else 2) * sum(map(bool, map(find_marker, self._read_strings(variables, name or None))))
            for name in (["", *marker_columns] if is_panel else [])
        }
        if sum(name.isdigit() or is_ensembl_id(name) for name in index) >= 0.9 * len(index):
            names = list(filter(None, self._read_strings(variables, symbol_column or None)))
            has_genes = any(marker_scores.values()) and sum(map(is_gene_symbol, names)) > _MIN_GENE_SHARE * len(names)
            if symbol_column and (symbol_column in marker_columns or not has_genes):
                return symbol_column
            ranks = {
                name: rank_name_column(self._read_strings(variables, name or None)) for name in ("", *variables.names)
            }
            best_column = max(ranks, key=ranks.__getitem__)
            # A panel sheet may list the gene of each marker beside its name.
            if best_column and max(ranks[best_column]) > 2 * max(marker_scores.values(), default=0):
                return best_column
        return max(marker_scores, key=marker_scores.__getitem__, default="")

    def _describe_variables(self, variables: Frame) -> list[Column]:
        keys, types = self._read_strings(variables), self._read_types(variables)
        is_panel = self.context.side != "rna" and len(keys) <= MAX_USUAL_PANEL_SIZE
        column = self._choose("names", lambda: self._select_name_column(variables, is_panel))
        id_column = next((name for name in variables.names if _GENE_ID_COLUMN.fullmatch(name)), None)
        gene_ids = list(map(select_gene_id, zip(keys, self._read_strings(variables, id_column), strict=True)))
        if not column:
            return [
                Column(key, feature_type=feature_type, gene_id=gene_id)
                for key, feature_type, gene_id in zip(keys, types, gene_ids, strict=True)
            ]
        self.details["feature names"] = f"var[{column!r}]"
        names = ["" if name in self._missing_names else name.strip() for name in self._read_strings(variables, column)]
        return [
            Column(name or key, detector=key if is_panel else "", feature_type=feature_type, gene_id=gene_id)
            for key, name, feature_type, gene_id in zip(keys, names, types, gene_ids, strict=True)
        ]

    def _open_matrix(self, dtype: type[np.floating]) -> Matrix:
        return self._open_element(self._matrix_key, dtype)

    def _open_element(self, key: str, dtype: type[np.floating]) -> Matrix:
        element = self._group[key]
        if key.startswith("obsm/") and (frame := self._get_obsm_frame(key)):
            values = np.stack([np.asarray(frame.read_column(name), dtype) for name in frame.names], 1)
            return DenseMatrix(lambda: values, dtype)
        shape, expected_shape = _get_shape(element), (self._obs.count_rows(), len(self.columns))
        if shape != expected_shape:
            raise InputError(f"the matrix has shape {shape}, but obs and var describe {expected_shape}")
        return self._open_array(key, dtype)

    def _open_array(self, key: str, dtype: type[np.floating]) -> Matrix:
        element = self._group[key]
        shape = _get_shape(element)

        def open_element(*names: str) -> Any:
            return self._group["/".join([key, *names])]

        # Unlike an HDF5 dataset, a Zarr array keeps no file open.
        open_dataset = open_element if self._store is None else cache(open_element)
        if not _is_group(element):
            return DenseMatrix(open_dataset, dtype)
        if "csc" in str(element.attrs.get("encoding-type", element.attrs.get("h5sparse_format"))):
            return transpose_matrix(CsrMatrix(open_dataset, shape[0], dtype), self.context.temporary_arrays)
        return CsrMatrix(open_dataset, shape[1], dtype)

    def _check_matrix_columns(self, indices: list[int]) -> None:
        """Check the chunks of a dense matrix or a data frame. A column that is not read may well be all zero."""
        if not self._checks_chunks:
            return
        if not _is_group(element := self._group[self._matrix_key]):
            check_chunks(self.path, element, indices)
        elif self._matrix_key.startswith("obsm/") and (frame := self._get_obsm_frame(self._matrix_key)):
            for index in indices:
                frame.check_chunks(self.path, frame.names[index])

    def load_matrix(self, feature_indices: list[int], id_index: int | None, coordinate_indices: list[int]) -> Matrix:
        self._check_matrix_columns(feature_indices)
        return super().load_matrix(feature_indices, id_index, coordinate_indices)

    def read_numbers(self, index: int) -> Array:
        self._check_matrix_columns([index])
        return super().read_numbers(index)

    def read_cell_names(self) -> pa.Array:
        return self.read_row_labels(None)

    def read_row_labels(self, max_count: int | None) -> pa.Array:
        return _convert_to_text(self._obs.read_index(max_count))

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        return self._obs.iterate_index()

    def _find_shared_rows(self, shared_obs: Frame) -> Array:
        """Return the row of each cell in the global obs of a MuData file, or -1."""
        shared_names, names = pd.Index(shared_obs.read_column()), pd.Index(self._obs.read_column())
        if shared_names.is_unique:
            return shared_names.get_indexer(names)
        # obsmap holds, for each global row, the modality's row counting from 1, or 0.
        if (key := self._table_key.replace("mod/", "obsmap/", 1)) in self._root:
            rows = np.full(len(names) + 1, -1)
            rows[np.ravel(self._root[key][:])] = np.arange(len(shared_names))
            return rows[1:]
        if not shared_names.equals(names):
            raise InputError(f"its cell names repeat, and it has no {key} that relates them to the global obs")
        return np.arange(len(names))

    def _read_checked_column(self, frame: Frame, name: str) -> Any:
        if self._checks_chunks:
            frame.check_chunks(self.path, name)
        return frame.read_column(name)

    def read_annotation(self, name: str) -> pd.Categorical:
        if name in self._obs.names or self._shared_obs is None:
            return _convert_to_categorical(self._read_checked_column(self._obs, name))
        values = self._read_checked_column(self._shared_obs, name)
        return _convert_to_categorical(values).take(self._find_shared_rows(self._shared_obs), allow_fill=True)

    def read_numeric_annotation(self, name: str) -> Array | None:
        if name not in self._obs.names or self._obs.is_text(name):
            return None
        values = self._read_checked_column(self._obs, name)
        return _normalize_numbers(values) if _is_numeric(values) and values.ndim == 1 else None

    def _read_frame_coordinates(self, frame: Frame) -> Array | None:
        axes = [[frame.names[index] for index in axis] for axis in find_coordinate_columns(frame.names)]
        columns = [[np.asarray(self._read_checked_column(frame, name)) for name in axis] for axis in axes]
        if not axes or any(values.dtype.kind not in "iuf" for axis in columns for values in axis):
            return None
        self.details["coordinates"] = list_names(name for axis in axes for name in axis)
        self.coordinate_names = axes
        return combine_coordinates(columns)

    def _read_object_coordinates(self, group: Any, obs: Frame) -> Array | None:
        """Return the coordinates in the obsm or the `obs` of `group`: a table, or the root of a MuData file."""
        obsm = group["obsm"] if "obsm" in group and _is_group(group["obsm"]) else {}
        for key in filter(obsm.__contains__, _COORDINATE_KEYS):
            element = obsm[key]
            frame = Frame(partial(obsm.__getitem__, key)) if _is_frame(element) else None
            if frame and (coordinates := self._read_frame_coordinates(frame)) is not None:
                return coordinates
            self.details["coordinates"] = f"obsm/{key}"
            if self._checks_chunks and not _is_group(element):
                check_chunks(self.path, element, (0, 1))  # A third axis may well be zero.
            values = (
                np.column_stack([self._read_checked_column(frame, name) for name in frame.names[:2]])
                if frame
                else densify(read_elem(element))
            )
            try:
                data_type = np.float32 if values.dtype == np.float32 else np.float64
                return values[:, :2].astype(data_type, copy=False).reshape(obs.count_rows(), 2)
            except (IndexError, ValueError) as error:
                raise InputError(f"obsm/{key} does not hold the numbers x and y for each cell") from error
        return self._read_frame_coordinates(obs)

    def read_coordinates(self) -> Array | None:
        if self._spatial is not None:
            return self._spatial[:, :2]
        if (coordinates := self._read_object_coordinates(self._group, self._obs)) is not None:
            return coordinates
        return self._read_shape_coordinates() if self._shared_obs is None else self._read_shared_coordinates()

    def _read_shared_coordinates(self) -> Array | None:
        """The coordinates are common to all modalities, so a MuData file may have them at its root."""
        assert self._shared_obs is not None
        if (coordinates := self._read_object_coordinates(self._root, self._shared_obs)) is None:
            return None
        rows = self._find_shared_rows(self._shared_obs)
        return np.where(rows[:, None] < 0, np.nan, coordinates[rows])

    def _read_shape_coordinates(self) -> Array | None:
        if not (self._table_key and self._group.attrs.get("region_key")):
            return None
        keys = (pd.Series(self._read_checked_column(self._obs, self._group.attrs[key])) for key in _SHAPE_KEYS)
        if (coordinates := read_shape_centroids(self.path, self._root, *keys)) is not None:
            self.details["coordinates"] = "centroids of the shapes"
        return coordinates
