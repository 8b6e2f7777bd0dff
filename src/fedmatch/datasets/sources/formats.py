"""Selection of the reader for an input file."""

import zlib
from contextlib import closing, suppress
from itertools import product
from pathlib import Path

from fedmatch.datasets.sources.anndata_files import AnnDataFile
from fedmatch.datasets.sources.base import Interpretation, SourceOptions, ValueScale
from fedmatch.datasets.sources.cell_file import CURRENT_RULES, CellFile, ReadContext, list_names
from fedmatch.datasets.sources.cell_tables import ParquetTable, TextTable
from fedmatch.datasets.sources.fcs import FcsFile
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.tenx import MatrixMarketFile, TenxHdf5File, list_matrix_market_files, list_visible_files
from fedmatch.delimited import is_gzipped, open_binary
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side
from fedmatch.storage.hdf5 import open_hdf5_file

_DEFAULT_OPTIONS = SourceOptions()
_IMAGE_SUFFIXES = (
    *(".tif", ".tiff", ".qptiff", ".btf", ".png", ".jpg", ".jpeg", ".svs", ".ndpi", ".scn"),
    *(".czi", ".nd2", ".lif", ".vsi", ".im3", ".ims", ".mcd", ".mrxs", ".ome.zarr"),
)
_READERS: dict[tuple[str, ...], type[CellFile]] = {
    (".h5ad", ".h5mu", ".zarr"): AnnDataFile,
    (".h5", ".hdf5"): TenxHdf5File,
    (".mtx", ".mtx.gz"): MatrixMarketFile,
    (".csv", ".tsv", ".txt", ".csv.gz", ".tsv.gz", ".txt.gz"): TextTable,
    (".parquet", ".pq"): ParquetTable,
    (".fcs",): FcsFile,
}
_SIGNATURES: dict[bytes, type[CellFile]] = {
    b"%%MatrixMarket": MatrixMarketFile,
    b"PAR1\x15": ParquetTable,
    **{b"FCS%s    " % version: FcsFile for version in (b"2.0", b"3.0", b"3.1", b"3.2")},
}
_HDF5_SIGNATURE = b"\x89HDF\r\n"
_R_SUFFIXES, _R_SIGNATURES = (".rds", ".rda", ".rdata", ".qs", ".qs2", ".h5seurat"), (b"X\n\0\0", b"RDX2\n", b"RDX3\n")
# Zip, which Excel's workbooks are too, the earlier workbooks, bzip2, xz and Zstandard.
_ARCHIVE_SIGNATURES = (b"PK\3\4", b"\xd0\xcf\x11\xe0", b"BZh91AY", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd")
# The matrices of cells in the output directories of Xenium and Cell Ranger.
_OUTPUT_MATRICES = ("cell_feature_matrix", "*filtered_feature_bc_matrix", "outs/*filtered_feature_bc_matrix")


def _locate_matrix(path: Path) -> Path:
    """Return the matrix in `path` if that is an instrument's or a pipeline's output directory, and else `path`."""
    if path.is_dir() and not list_visible_files(path, "*.mtx*"):
        for pattern, suffix in product(_OUTPUT_MATRICES, (".h5", "")):
            if len(paths := list_visible_files(path, pattern + suffix)) > 1:
                raise InputError(f"it has several matrices; give the path of each: {list_names(map(str, paths))}")
            if paths:
                return paths[0]
    return path


def _identify_content(path: Path) -> type[CellFile] | None:
    """Return the reader of the format whose signature the file has, or None."""
    with closing(open_binary(path)) as file:
        start = file.read(512)
    if path.name.lower().endswith(_R_SUFFIXES) or start.startswith(_R_SIGNATURES):
        raise InputError(f"{path} is an R object; export it as docs/r.md shows for Seurat and SingleCellExperiment")
    if start.startswith(_ARCHIVE_SIGNATURES) or start[257:].startswith((b"ustar\0", b"ustar  \0")):
        raise InputError(f"{path} is an archive or a workbook; extract its files, or save the sheet as CSV")
    reader = next((reader for signature, reader in _SIGNATURES.items() if start.startswith(signature)), None)
    if (start.startswith(_HDF5_SIGNATURE) or reader in (ParquetTable, FcsFile)) and is_gzipped(path):
        raise InputError(f"{path} is compressed with gzip, which only text files may be; decompress it")
    if not start.startswith(_HDF5_SIGNATURE):
        return reader
    with open_hdf5_file(path) as file:
        return AnnDataFile if "obs" in file or "mod" in file or path.suffix == ".h5ad" else TenxHdf5File


def _select_reader(path: Path) -> type[CellFile]:
    name = path.name.lower()
    if not path.exists():
        raise InputError(f"{path} does not exist")
    if name.endswith(_IMAGE_SUFFIXES):
        raise InputError(
            f"{path} is an image; segment it first (for example with QuPath, MCMICRO or steinbock) "
            "and pass the exported table of per-cell intensities"
        )
    if path.is_dir():
        return AnnDataFile if _is_zarr_store(path) else MatrixMarketFile
    if reader := _identify_content(path) or next((item for key, item in _READERS.items() if name.endswith(key)), None):
        return reader
    known_suffixes = ", ".join(suffix for suffixes in _READERS for suffix in suffixes)
    raise InputError(f"{path} has an unsupported format; convert it to one of {known_suffixes}")


def _is_zarr_store(path: Path) -> bool:
    return (path / ".zgroup").exists() or (path / "zarr.json").exists()


def find_reader(path: Path, options: SourceOptions) -> tuple[type[CellFile], Path]:
    """Return the reader of `path`, and the file or directory that it must open."""
    reader = _select_reader(path := _locate_matrix(path))
    if options.layer is not None and reader is not AnnDataFile:
        raise InputError(f"layer {options.layer!r} was requested, but {path} is not an AnnData file")
    if options.id_column is not None and not reader.is_table:
        raise InputError(f"id_column applies to cell tables, but {path} is not one")
    return reader, path


def _open_file(path: Path, context: ReadContext) -> CellFile:
    reader, path = find_reader(path, context.options)
    return reader(path, context)


def list_source_files(path: Path, options: SourceOptions = _DEFAULT_OPTIONS) -> list[Path]:
    """Return the paths of the source and of every file that they stand for, without parsing any.

    These include the lists beside a Matrix Market file, a Zarr store's contents and the cell metadata. A missing path
    is listed too.
    """
    paths = [Path(options.cell_metadata)] if options.cell_metadata else []
    for sample_path in [path / sample.path for sample in options.samples] or [path]:
        paths.append(sample_path)
        with suppress(InputError, OSError, EOFError, zlib.error):
            paths.append(matrix_path := _locate_matrix(sample_path))
            if _is_zarr_store(matrix_path):
                paths += sorted(matrix_path.rglob("*"))
            elif _select_reader(matrix_path) is MatrixMarketFile:
                paths += list_matrix_market_files(matrix_path)
    return list(dict.fromkeys(paths))


def open_source(
    path: Path,
    side: Side | None,
    options: SourceOptions = _DEFAULT_OPTIONS,
    *,
    stored: Interpretation | None = None,
    value_scale: ValueScale | None = None,
) -> FileSource:
    """Open `path` as a context manager. If `side` is None, it is inferred from the features.

    With `stored`, which this release must have written, it is read as it was then, without the checks of its rows.
    A stated `value_scale` decides whether the events of an FCS file are linear, and so may need compensation.
    """
    assert stored is None or CURRENT_RULES.items() <= stored.file_choices[0].items()
    return FileSource(path, side, options, _open_file, stored, value_scale)
