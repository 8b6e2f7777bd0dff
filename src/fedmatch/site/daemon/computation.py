"""The matching method on a prepared dataset, behind the protocol's interface of encoded arrays."""

import hashlib
import hmac
from concurrent.futures import Executor

import numpy as np

from fedmatch.arrays import Array, decode_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import Spec
from fedmatch.protocol.versions import compute_spec_digest


def compute_slot_order(dataset: PreparedDataset, spec: Spec) -> Array:
    """Return the meta-cell at each slot: a permutation that depends on `spec` and that only the site can compute."""
    key = hmac.digest(dataset.secret, b"slot order " + compute_spec_digest(spec).encode(), "sha256")
    sort_keys = np.frombuffer(hashlib.shake_256(key).digest(8 * dataset.metacell_count), "<u8")
    return np.argsort(sort_keys, kind="stable").astype(np.int32)


def create_model(dataset: PreparedDataset, spec: Spec, executor: Executor | None) -> SiteModel:
    return SiteModel(dataset, dataset.side, spec, compute_slot_order(dataset, spec), executor)


class EncodedRound:
    """A `RoundComputation` of the matching method."""

    def __init__(self, model: SiteModel, round_index: int, state: bytes | None) -> None:
        self._steps = model.run_round(round_index, decode_arrays(state) if state else {})

    def compute_step(self, partner_arrays: bytes) -> tuple[bytes, bool]:
        message = self._steps.send(decode_arrays(partner_arrays)) if partner_arrays else next(self._steps)
        return encode_arrays(message.arrays), message.is_summary

    def compute_state(self, half: bytes) -> bytes:
        try:
            self._steps.send(decode_arrays(half))
        except StopIteration as stop:
            return encode_arrays(stop.value)
        raise RuntimeError("the method produced another step after its summary")
