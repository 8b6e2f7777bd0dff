"""The matching method on a prepared dataset, behind the protocol's interface of encoded arrays."""

import threading
from concurrent.futures import Executor
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.method.site.rounds import Steps, finish_round
from fedmatch.protocol import calls
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import Spec
from fedmatch.results.encoding import encode_result
from fedmatch.system import create_thread_pool

_RESULT_NICENESS = 10
"""Results yield to steps, whose output keeps the link and the shards busy. On Linux, niceness belongs to a thread."""


class ModelLostError(Exception):
    """The `RunModel` cannot compute any more. A new one can continue from the last checkpoint."""


class RunModel(Protocol):
    """A site's side of one run."""

    def execute_call(self, call: calls.Call) -> calls.CallOutput: ...


class Executors(NamedTuple):
    """The threads that all runs of one process share. None stands for the calling thread."""

    cells: Executor | None = None
    results: Executor | None = None
    step_limit: AbstractContextManager[object] = nullcontext()
    """Bounds the steps that compute at once, and so their scratch memory. Further requests may wait for the disk."""


def create_executors(thread_count: int) -> Executors:
    return Executors(
        create_thread_pool(thread_count, _RESULT_NICENESS) if thread_count > 1 else None,
        create_thread_pool(1, _RESULT_NICENESS),
        threading.Semaphore(max(thread_count // 4, 2)),
    )


def create_model(
    dataset: PreparedDataset, spec: Spec, executor: Executor | None, selection: Selection | None
) -> SiteModel:
    return SiteModel(dataset, dataset.side, spec, executor, selection)


class EncodedModel:
    """The `RunModel` that computes in this process."""

    _round_index: int
    _steps: Steps

    def __init__(self, executors: Executors, dataset: PreparedDataset, spec: Spec, selection: Selection | None) -> None:
        self._model = create_model(dataset, spec, executors.cells, selection)
        self._executors = executors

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
                if self._executors.results is None:
                    return self._compute_result(state)
                return self._executors.results.submit(self._compute_result, state).result()

    def _start_round(self, round_index: int, state: bytes | None) -> calls.CallOutput:
        self._round_index = round_index
        self._steps = self._model.run_round(round_index, self._decode_state(state) if state else {})
        return self._compute_step(b"")

    def _compute_step(self, partner_arrays: bytes) -> calls.CallOutput:
        with self._executors.step_limit:
            message = self._steps.send(decode_arrays(partner_arrays)) if partner_arrays else next(self._steps)
        return calls.CallOutput(encode_arrays(message.arrays), message.is_summary)

    def _compute_result(self, state: bytes) -> calls.CallOutput:
        return calls.CallOutput(encode_result(self._model.compute_result(self._decode_state(state))))

    def _decode_state(self, state: bytes) -> Arrays:
        """Return the arrays of a checkpoint, or raise `RejectionError` if it was computed from other inputs."""
        arrays = decode_arrays(state)
        if not all(np.array_equal(arrays.pop(name), digest) for name, digest in self._model.input_digests.items()):
            raise RejectionError("failed", "the filter's cell mask was lost, and its column has been edited since")
        return arrays
