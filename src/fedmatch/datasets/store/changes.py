"""Detects a source that is written while it is read, which would mix two versions of its cells."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedmatch.datasets.sources.formats import list_source_files
from fedmatch.datasets.store.manifest import Origin
from fedmatch.datasets.store.source_files import read_state, select_compared_paths
from fedmatch.errors import UnavailableError


def _list_compared_paths(origin: Origin) -> list[Path]:
    if origin.path is None:
        return []
    sheet_paths = [Path(origin.sheet_path)] if origin.sheet_path else []
    return select_compared_paths([*list_source_files(Path(origin.path), origin.options), *sheet_paths])


@contextmanager
def detect_changes(origin: Origin) -> Iterator[list[Path]]:
    digest = read_state(paths := _list_compared_paths(origin)).digest
    try:
        yield paths
    finally:  # Also after an error, which a partly written file may have caused.
        if read_state(paths).digest != digest:
            raise UnavailableError(f"the source {origin.path} changed while it was being read")
