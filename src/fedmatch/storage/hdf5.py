"""Reads HDF5 files without locking them, and writes them without losing a write error.

HDF5 writes part of a dataset when it is closed. h5py does that in a destructor, which ignores the error and leaves the
library in a state that crashes the process at its exit. So HDF5 never sees an error; it is raised after the close.
"""

import io
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import h5py

from fedmatch.storage.direct import DirectWriter

_MIN_DIRECT_BYTES = 1 << 20


def open_hdf5_file(path: Path) -> h5py.File:
    """Open `path` for reading, without HDF5's file lock.

    A writer truncates the file before it takes the lock, so a reader's lock would make it fail and leave 0 bytes.
    """
    try:
        return h5py.File(path, "r", locking=False)
    except OSError as error:
        if "file locking flag" not in str(error):
            raise
    # The caller has the file open already, as in a backed AnnData. HDF5 shares that descriptor and its lock.
    return h5py.File(path, "r")


def list_unavailable_filters(path: Path) -> list[int]:
    """Return the ids of the filters, such as Zstandard's, that `path` uses and HDF5 lacks; none for another format."""
    filter_ids: set[int] = set()

    def add_filters(_: str, node: h5py.HLObject) -> None:
        if isinstance(node, h5py.Dataset):
            properties = node.id.get_create_plist()
            filter_ids.update(properties.get_filter(index)[0] for index in range(properties.get_nfilters()))

    with suppress(OSError, RuntimeError, KeyError, ValueError), open_hdf5_file(path) as file:
        file.visititems(add_filters)
    return sorted(filter_id for filter_id in filter_ids if not _is_filter_available(filter_id))


def _is_filter_available(filter_id: int) -> bool:
    with suppress(RuntimeError):  # HDF5 fails if its plugin directory does not exist.
        return bool(h5py.h5z.filter_avail(filter_id))
    return False


class _DeferredErrorFile(io.FileIO):
    """Discards all writes after the first that fails."""

    error: OSError | None = None
    direct_writer: DirectWriter | None = None

    def write(self, data: Any, /) -> int:
        remaining = content = memoryview(data).cast("B")
        try:
            if self.direct_writer and len(content) >= _MIN_DIRECT_BYTES and self.error is None:
                self.direct_writer.write(content)
                self.direct_writer.finish()
                return len(content)
            while remaining and self.error is None:
                remaining = remaining[super().write(remaining) :]
        except OSError as error:
            self.error = error.with_traceback(None)  # The frame refers to a buffer of HDF5.
        return len(content)

    def truncate(self, size: int | None = None, /) -> int:
        try:
            return super().truncate(size)
        except OSError as error:
            self.error = self.error or error
            return 0


def write_hdf5_file(
    path: Path, write_content: Callable[[h5py.File], None], *, is_direct: bool = False, **options: Any
) -> None:
    """Create `path` with the `options` of `h5py.File`, and let `write_content` fill it.

    With `is_direct`, large writes bypass the page cache. That suits a file that is not read through it afterwards.
    """

    def write_file() -> None:
        with _DeferredErrorFile(path, "w+") as raw_file:
            raw_file.direct_writer = DirectWriter([raw_file.fileno()]) if is_direct else None
            try:
                with h5py.File(raw_file, "w", **options) as file:
                    write_content(file)
            finally:
                if raw_file.error is not None:
                    raise raw_file.error

    # In the main thread, a signal handler could raise its exception inside a write.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(write_file).result()
