"""What the method derives from a dataset alone. It is computed once and shared by all runs on that dataset."""

import threading
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
from xxhash import xxh3_128_digest

from fedmatch.method.site.dataset import SiteDataset
from fedmatch.numerics.structure import Structure

_MAX_CACHED_COUNT = 6
"""The structure of 60,000 meta-cells takes 8 MB."""

_lock = threading.Lock()


@dataclass
class _Entry:
    lock: threading.Lock = field(default_factory=threading.Lock)
    structure: Structure | None = None


@lru_cache(maxsize=_MAX_CACHED_COUNT)
def _get_entry(key: tuple[bytes, bytes, int]) -> _Entry:
    return _Entry()


def compute_structure(dataset: SiteDataset) -> Structure:
    return Structure(dataset.metacell_components, dataset.neighbors, dataset.shared_metacell_count)


def get_structure(dataset: SiteDataset) -> Structure:
    """Each run has its own object for a dataset, so the cache's key is the content that a `Structure` reads."""
    components, neighbors = (
        xxh3_128_digest(np.ascontiguousarray(array).data) for array in (dataset.metacell_components, dataset.neighbors)
    )
    with _lock:
        entry = _get_entry((components, neighbors, dataset.shared_metacell_count))
    with entry.lock:
        entry.structure = entry.structure or compute_structure(dataset)
        return entry.structure


def clear_structures() -> None:
    _get_entry.cache_clear()
