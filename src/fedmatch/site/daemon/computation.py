"""The matching method on a prepared dataset, behind the protocol's interface of encoded arrays."""

from concurrent.futures import Executor

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel, finish_round
from fedmatch.protocol.spec import Spec


def create_model(
    dataset: PreparedDataset, spec: Spec, executor: Executor | None, selection: Selection | None
) -> SiteModel:
    return SiteModel(dataset, dataset.side, spec, executor, selection)


class EncodedRound:
    """A `RoundComputation` of the matching method."""

    def __init__(self, model: SiteModel, round_index: int, state: bytes | None) -> None:
        self._steps = model.run_round(round_index, decode_arrays(state) if state else {})

    def compute_step(self, partner_arrays: bytes) -> tuple[bytes, bool]:
        message = self._steps.send(decode_arrays(partner_arrays)) if partner_arrays else next(self._steps)
        return encode_arrays(message.arrays), message.is_summary

    def compute_state(self, assignment: bytes) -> bytes:
        return encode_arrays(finish_round(self._steps, decode_arrays(assignment)))
