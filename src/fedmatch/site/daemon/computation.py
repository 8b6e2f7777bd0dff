"""The matching method on a prepared dataset, behind the protocol's interface of encoded arrays."""

from concurrent.futures import Executor
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.method.site.rounds import Steps, finish_round
from fedmatch.protocol import calls
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import Spec
from fedmatch.results.encoding import encode_result


class RunModel(Protocol):
    """A site's side of one run."""

    async def compute_output(self, call: calls.Call) -> calls.CallOutput: ...


def create_model(
    dataset: CalledDataset, spec: Spec, executor: Executor | None, selection: Selection | None
) -> SiteModel:
    return SiteModel(dataset, dataset.side, spec, executor, selection)


class EncodedModel:
    """Computes in the calling thread, and passes over cells in `executor` if that is given."""

    _round_index: int
    _steps: Steps

    def __init__(
        self, dataset: CalledDataset, spec: Spec, selection: Selection | None, executor: Executor | None = None
    ) -> None:
        self._model = create_model(dataset, spec, executor, selection)

    def execute_call(self, call: calls.Call) -> calls.CallOutput:
        match call:
            case calls.StartRound(round_index, state):
                return self._start_round(round_index, state)
            case calls.ContinueRound(partner_arrays):
                return self._compute_step(partner_arrays)
            case calls.FinishRound(assignment, is_final):
                state = encode_arrays(finish_round(self._steps, decode_arrays(assignment)) | self._model.input_digests)
                step = calls.CallOutput() if is_final else self._start_round(self._round_index + 1, state)
                return replace(step, state=state)
            case calls.ComputeResult(state):
                return calls.CallOutput(encode_result(self._model.compute_result(self._decode_state(state))))

    def _start_round(self, round_index: int, state: bytes | None) -> calls.CallOutput:
        self._round_index = round_index
        self._steps = self._model.run_round(round_index, self._decode_state(state) if state else {})
        return self._compute_step(b"")

    def _compute_step(self, partner_arrays: bytes) -> calls.CallOutput:
        message = self._steps.send(decode_arrays(partner_arrays)) if partner_arrays else next(self._steps)
        return calls.CallOutput(encode_arrays(message.arrays), message.is_summary)

    def _decode_state(self, state: bytes) -> Arrays:
        """Return the arrays of a checkpoint, or raise `RejectionError` if it was computed from other inputs."""
        arrays = decode_arrays(state)
        if not all(np.array_equal(arrays.pop(name), digest) for name, digest in self._model.input_digests.items()):
            raise RejectionError("failed", "the filter's cell mask was lost, and its column has been edited since")
        return arrays
