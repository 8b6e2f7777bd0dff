"""Selection of the reader for an input file."""

from pathlib import Path

from fedmatch.datasets.sources.anndata_files import AnnDataFile
from fedmatch.datasets.sources.base import Interpretation, SourceOptions, StoredNames, ValueScale
from fedmatch.datasets.sources.cell_file import CellFile, ReadContext
from fedmatch.datasets.sources.cell_tables import ParquetTable, TextTable
from fedmatch.datasets.sources.fcs import FcsFile
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.tenx import MatrixMarketFile, TenxHdf5File, list_matrix_market_files
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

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
        return AnnDataFile if (path / ".zgroup").exists() or (path / "zarr.json").exists() else MatrixMarketFile
    for suffixes, reader in _READERS.items():
        if name.endswith(suffixes):
            return reader
    known_suffixes = ", ".join(suffix for suffixes in _READERS for suffix in suffixes)
    raise InputError(f"{path} has an unsupported format; convert it to one of {known_suffixes}")


def _open_file(path: Path, context: ReadContext) -> CellFile:
    reader = _select_reader(path)
    if context.options.layer is not None and reader is not AnnDataFile:
        raise InputError(f"layer {context.options.layer!r} was requested, but {path} is not an AnnData file")
    if context.options.id_column is not None and not reader.is_table:
        raise InputError(f"id_column applies to cell tables, but {path} is not one")
    return reader(path, context)


def list_source_files(path: Path, options: SourceOptions = _DEFAULT_OPTIONS) -> list[Path]:
    """Return the paths of the source and of every file that they stand for, without opening any.

    These include the lists beside a Matrix Market file, and a Zarr store's contents. A missing path is listed too.
    """
    paths = []
    for sample_path in [path / sample.path for sample in options.samples] or [path]:
        paths.append(sample_path)
        try:
            reader = _select_reader(sample_path)
        except InputError:
            continue
        if reader is MatrixMarketFile:
            paths += list_matrix_market_files(sample_path)
        elif sample_path.is_dir():
            paths += sorted(sample_path.rglob("*"))
    return list(dict.fromkeys(paths))


def open_source(
    path: Path,
    side: Side | None,
    options: SourceOptions = _DEFAULT_OPTIONS,
    *,
    stored: Interpretation | StoredNames | None = None,
    value_scale: ValueScale | None = None,
) -> FileSource:
    """Open `path` as a context manager. If `side` is None, it is inferred from the features.

    With `stored`, it is read as it was for that dataset, and without the checks that its rows are cells.
    A stated `value_scale` decides whether the events of an FCS file are linear, and so may need compensation.
    """
    return FileSource(path, side, options, _open_file, stored, value_scale)
