"""Selection of the reader for an input file."""

from pathlib import Path

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.cell_tables import CellTableSource
from fedmatch.datasets.sources.fcs import FcsSource
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.h5ad import H5adSource
from fedmatch.datasets.sources.tenx import MatrixMarketSource, TenxHdf5Source
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

_DEFAULT_OPTIONS = SourceOptions()
_IMAGE_SUFFIXES = (
    *(".tif", ".tiff", ".qptiff", ".btf", ".png", ".jpg", ".jpeg", ".svs", ".ndpi", ".scn"),
    *(".czi", ".nd2", ".lif", ".vsi", ".im3", ".ims", ".mcd", ".mrxs", ".ome.zarr"),
)
_READERS: dict[tuple[str, ...], type[FileSource]] = {
    (".h5ad",): H5adSource,
    (".h5", ".hdf5"): TenxHdf5Source,
    (".mtx", ".mtx.gz"): MatrixMarketSource,
    (".csv", ".tsv", ".txt", ".csv.gz", ".tsv.gz", ".txt.gz", ".parquet", ".pq"): CellTableSource,
    (".fcs",): FcsSource,
}


def _select_reader(path: Path) -> type[FileSource]:
    name = path.name.lower()
    if not path.exists():
        raise InputError(f"{path} does not exist")
    if name.endswith(_IMAGE_SUFFIXES):
        raise InputError(
            f"{path} is an image; segment it first (for example with QuPath, MCMICRO or steinbock) "
            "and pass the exported table of per-cell intensities"
        )
    if path.is_dir():
        return MatrixMarketSource
    for suffixes, reader in _READERS.items():
        if name.endswith(suffixes):
            return reader
    known_suffixes = ", ".join(suffix for suffixes in _READERS for suffix in suffixes)
    raise InputError(f"{path} has an unsupported format; convert it to one of {known_suffixes}")


def open_source(path: Path, side: Side | None, options: SourceOptions = _DEFAULT_OPTIONS) -> FileSource:
    """Open `path` as a context manager. If `side` is None, it is inferred from the features."""
    reader = _select_reader(path)
    if options.layer is not None and reader is not H5adSource:
        raise InputError(f"layer {options.layer!r} was requested, but {path} is not an h5ad file")
    if reader is not CellTableSource and (options.compartment or options.id_column):
        raise InputError(f"compartment and id_column apply to cell tables, but {path} is not one")
    return reader(path, side, options)
