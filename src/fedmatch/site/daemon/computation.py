"""The matching method on a prepared dataset, behind the protocol's interface of encoded arrays."""

from concurrent.futures import Executor

import numpy as np

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.method.site.rounds import finish_round
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import Spec


def create_model(
    dataset: PreparedDataset, spec: Spec, executor: Executor | None, selection: Selection | None
) -> SiteModel:
    return SiteModel(dataset, dataset.side, spec, executor, selection)


def decode_state(model: SiteModel, state: bytes) -> Arrays:
    """Return the arrays of a checkpoint, or raise `RejectionError` if it was computed from other inputs."""
    arrays = decode_arrays(state)
    if not all(np.array_equal(arrays.pop(name), digest) for name, digest in model.input_digests.items()):
        raise RejectionError("failed", "the filter's cell mask was lost, and its column has been edited since")
    return arrays


class EncodedRound:
    """A `RoundComputation` of the matching method."""

    def __init__(self, model: SiteModel, round_index: int, state: bytes | None) -> None:
        self._steps = model.run_round(round_index, decode_state(model, state) if state else {})
        self._input_digests = model.input_digests

    def compute_step(self, partner_arrays: bytes) -> tuple[bytes, bool]:
        message = self._steps.send(decode_arrays(partner_arrays)) if partner_arrays else next(self._steps)
        return encode_arrays(message.arrays), message.is_summary

    def compute_state(self, assignment: bytes) -> bytes:
        return encode_arrays(finish_round(self._steps, decode_arrays(assignment)) | self._input_digests)
