"""Keeps only a few HDF5 files of a source open, because each holds a descriptor and megabytes of caches."""

import threading
from functools import lru_cache
from pathlib import Path
from weakref import WeakValueDictionary

import h5py

from fedmatch.storage.hdf5 import open_hdf5_file

_MAX_OPEN_FILE_COUNT = 8


class Hdf5Pool:
    """h5py closes an evicted file when no thread refers to one of its objects any more, so readers must keep none."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open_cached = lru_cache(_MAX_OPEN_FILE_COUNT)(open_hdf5_file)
        self._files: WeakValueDictionary[Path, h5py.File] = WeakValueDictionary()

    def open_file(self, path: Path) -> h5py.File:
        with self._lock:
            file = self._files[path] = self._open_cached(path)
        return file

    def close(self) -> None:
        with self._lock:
            for file in list(self._files.values()):
                file.close()
            self._open_cached.cache_clear()
