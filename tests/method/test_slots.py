import hashlib
import hmac
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedmatch.method.site.slots import compute_slot_order


@pytest.mark.parametrize("count", [1, 2, 255, 256, 60_000])
def test_slots_ascend_by_their_secret_keys(spec, count):
    key = hmac.digest(b"secret", b"slot order " + msgspec.msgpack.encode([spec.parameters.seed, spec.links]), "sha256")
    keys = np.frombuffer(hashlib.shake_256(key).digest(8 * count), "<u8") >> np.uint64(count.bit_length())
    order = compute_slot_order(SimpleNamespace(secret=b"secret"), spec, count)
    np.testing.assert_array_equal(order, np.argsort(keys, kind="stable"))
