"""Selection of the reader for an input file."""

from pathlib import Path

from fedmatch.datasets.sources.base import CellSource, SourceOptions
from fedmatch.datasets.sources.h5ad import H5adSource
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

_DEFAULT_OPTIONS = SourceOptions()


def open_source(path: Path, side: Side | None, options: SourceOptions = _DEFAULT_OPTIONS) -> CellSource:
    """Open `path` as a context manager."""
    try:
        return H5adSource(path, options)
    except (OSError, KeyError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
