"""The order in which a site sends its meta-cells. A position in that order is a slot."""

import hashlib
import hmac

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.protocol.spec import Spec


@compile_borrowing
def _sort_random_keys(keys: Array, shift: np.uint64, starts: Array, output: Array) -> None:
    """Sort `keys` into buckets by their leading bits, and then by insertion. Uniform keys take linear time."""
    for key in keys:
        starts[(key >> shift) + np.uint64(1)] += 1
    for bucket in range(1, len(starts)):
        starts[bucket] += starts[bucket - 1]
    for key in keys:
        output[starts[key >> shift]] = key
        starts[key >> shift] += 1
    for index in range(1, len(output)):
        key, position = output[index], index
        while position > 0 and output[position - 1] > key:
            output[position] = output[position - 1]
            position -= 1
        output[position] = key


def compute_slot_order(dataset: CalledDataset, spec: Spec, count: int) -> Array:
    """Return a permutation of the run's `count` shared meta-cells that only the site can compute.

    The datasets' digests are not in the key, because they cover row order and cell names, which must change no result.
    """
    key = hmac.digest(
        dataset.secret, b"slot order " + msgspec.msgpack.encode([spec.parameters.seed, spec.links]), "sha256"
    )
    bit_count, sorted_keys = count.bit_length(), np.empty(count, np.uint64)
    index_mask = np.uint64((1 << bit_count) - 1)  # Each key ends in its index.
    keys = np.frombuffer(hashlib.shake_256(key).digest(8 * count), "<u8") & ~index_mask
    keys |= np.arange(count, dtype=np.uint64)
    _sort_random_keys(keys, np.uint64(63 - bit_count), np.zeros((2 << bit_count) + 1, np.uint32), sorted_keys)
    return (sorted_keys & index_mask).astype(np.int32)
