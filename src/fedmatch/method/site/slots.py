"""The order in which a site sends its meta-cells. A position in that order is a slot."""

import hashlib
import hmac

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.protocol.spec import Spec


def compute_slot_order(dataset: CalledDataset, spec: Spec, count: int) -> Array:
    """Return a permutation of the run's `count` shared meta-cells that only the site can compute.

    The datasets' digests are not in the key, because they cover row order and cell names, which must change no result.
    """
    key = hmac.digest(
        dataset.secret, b"slot order " + msgspec.msgpack.encode([spec.parameters.seed, spec.links]), "sha256"
    )
    # Each key ends in its index. Distinct keys need no stable sort, which is ten times slower.
    index_mask = np.uint64((1 << count.bit_length()) - 1)
    sort_keys = np.frombuffer(hashlib.shake_256(key).digest(8 * count), "<u8") & ~index_mask
    return (np.sort(sort_keys | np.arange(count, dtype=np.uint64)) & index_mask).astype(np.int32)
