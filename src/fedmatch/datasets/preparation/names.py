"""The arrays of a source's cell names, and the source hash of releases up to 0.4.0."""

import hashlib
from collections.abc import Iterable, Iterator
from itertools import chain

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import get_block_ranges, read_block
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.cell_names import encode_cell_names


class CellNames:
    """The blocks of `cell_name_offsets` and `cell_name_bytes`. Each iteration reads the names once."""

    def __init__(self, source: CellSource) -> None:
        self._source = source
        self.byte_count = 0
        """The count is complete after `iterate_offsets`."""

    def iterate_offsets(self) -> Iterator[Array]:
        self.byte_count = 0
        yield np.zeros(1, np.int64)
        for offsets, data in map(encode_cell_names, self._source.iterate_cell_names()):
            yield offsets[1:] + self.byte_count
            self.byte_count += len(data)

    def iterate_bytes(self) -> Iterator[Array]:
        return (encode_cell_names(names)[1] for names in self._source.iterate_cell_names())


def _hash_arrays(arrays: Iterable[Array]) -> bytes:
    digest = hashlib.sha256()
    for array in arrays:
        digest.update(array.data)
    return digest.digest()


def compute_source_hash(source: CellSource, workers: Workers) -> bytes:
    """Return the SHA-256 of the feature names, the cell names and the values, in the order of `source`."""
    digest, names = hashlib.sha256(msgspec.json.encode([source.cell_count, source.feature_names])), CellNames(source)
    digest.update(_hash_arrays(chain(names.iterate_offsets(), names.iterate_bytes())))
    ranges = get_block_ranges(source)
    for block_hash in workers.map_items(lambda rows: _hash_arrays(read_block(source, rows)), ranges, "Comparing"):
        digest.update(block_hash)
    return digest.digest()
