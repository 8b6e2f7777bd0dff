"""A site's part of the method: it restricts the dataset to the common lineages, and runs the rounds on that part."""

import hmac
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.reasons import FILTERED, LINEAGE_CONFLICT, MATCHED, NO_COUNTERPART
from fedmatch.method.lineages import LineageHeader, decode_header, encode_header, has_too_few_metacells
from fedmatch.method.schema import create_empty_summary
from fedmatch.method.site.confidence import UNMATCHED
from fedmatch.method.site.dataset import CalledDataset, Selection, SiteDataset
from fedmatch.method.site.filters import selects_same_types
from fedmatch.method.site.lineages import LineageCalls
from fedmatch.method.site.restriction import RestrictedDataset
from fedmatch.method.site.rounds import FAILED_STATE, Message, RoundModel, Steps, finish_round
from fedmatch.protocol.spec import Side, Spec
from fedmatch.protocol.versions import compute_spec_digest

_UNMATCHED_VALUES = {"pair": -1, "status": UNMATCHED, "score": 0}


class _Part(NamedTuple):
    """The meta-cells that take part in the run."""

    reasons: Array
    """uint8[meta-cell of the whole dataset]: `MATCHED` for those."""
    rounds: RoundModel


def _expand_rows(values: Array, is_kept: Array, fill_value: int) -> Array:
    expanded = np.full(len(is_kept), fill_value, values.dtype)
    expanded[is_kept] = values
    return expanded


def _compute_selection_digest(dataset: SiteDataset, spec: Spec, selection: Selection) -> Array:
    """Return a digest of the masks. The secret prevents testing a guess, and the spec prevents comparing filters."""
    masks = np.packbits(np.append(selection.cells, selection.metacells))
    content = b"selection" + compute_spec_digest(spec).encode() + masks.tobytes()
    return np.frombuffer(hmac.digest(dataset.secret, content, "sha256"), np.uint8)


class SiteModel:
    """The computation of one site in one run.

    An `executor` runs the passes over cells in parallel. Its size does not affect any result.
    """

    def __init__(
        self,
        dataset: CalledDataset,
        side: Side,
        spec: Spec,
        executor: Executor | None = None,
        selection: Selection | None = None,
    ) -> None:
        self._dataset = dataset
        self._side = side
        self._spec = spec
        self._executor = executor
        self._selection = selection
        self.input_digests: Arrays = {}
        """Identifies the inputs that the spec does not. It is in the first summary, so every version covers it."""
        if selection is not None:
            self.input_digests["selection_digest"] = _compute_selection_digest(dataset, spec, selection)
        self._part: tuple[LineageHeader, _Part] | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        """Yield the messages of one round and return the next state.

        The caller sends the partner's arrays after each step, and this site's part of the assignment after the summary.
        """
        if round_index == 0:
            partner = decode_header((yield Message(encode_header(self._calls.header), False)))
            steps = self._run_first_round(partner)
        else:
            partner = decode_header(state)
            steps = self._get_part(partner).rounds.run_round(round_index, state)
        return (yield from steps) | encode_header(partner)

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        reasons, rounds = self._get_part(decode_header(final_state))
        return np.flatnonzero(reasons == MATCHED).astype(np.int32)[rounds.get_pair_metacells(final_state)]

    def compute_result(self, final_state: Arrays) -> Arrays:
        """Return what the site stores of a succeeded run; `fedmatch.results.stored` describes the arrays."""
        reasons, rounds = self._get_part(decode_header(final_state))
        result = rounds.compute_result(final_state)
        if (reasons != MATCHED).any():
            result |= self._expand_result(result, reasons) | {"pair_metacells": self.get_pair_metacells(final_state)}
        cell_reasons, pair_masks = result["cell_reason"], final_state["partner_lineages"]
        if pair_masks.any() and (cell_masks := self._dataset.cell_lineage_masks) is not None:
            is_conflicting = cell_masks & pair_masks.take(result["pair"]) == 0
            cell_reasons[is_conflicting & (cell_reasons == MATCHED)] = LINEAGE_CONFLICT
        if self._selection is not None:
            self._apply_filter(cell_reasons, self._selection.cells, result["pair_metacells"])
        unmatched_cells = np.flatnonzero(cell_reasons != MATCHED)
        for name, value in _UNMATCHED_VALUES.items():
            result[name][unmatched_cells] = value
        return result

    def _apply_filter(self, cell_reasons: Array, is_selected: Array, pair_metacells: Array) -> None:
        is_matched, pair_lineages = cell_reasons[is_selected] == MATCHED, self._calls.indices[pair_metacells]
        if selects_same_types(self._spec, self._side, is_matched, pair_lineages):
            nonempty = cell_reasons[: len(cell_reasons) - self._dataset.empty_cell_count]
            nonempty[(nonempty == NO_COUNTERPART) | (nonempty == LINEAGE_CONFLICT)] = MATCHED
        cell_reasons[~is_selected] = FILTERED

    @property
    def _calls(self) -> LineageCalls:
        return LineageCalls(self._dataset)

    def _run_first_round(self, partner: LineageHeader) -> Steps:
        overlap = self._calls.summarize_overlap(partner) | self.input_digests
        if self._calls.header.is_declared and partner.is_declared and has_too_few_metacells(overlap["lineage_counts"]):
            yield Message(create_empty_summary(len(self._spec.links)) | overlap, True)
            return FAILED_STATE
        steps = self._get_part(partner).rounds.run_round(0, {})
        return finish_round(steps, (yield Message(next(steps).arrays | overlap, True)))

    def _get_part(self, partner: LineageHeader) -> _Part:
        """A repeated round 0 may bring another `partner`, so it is part of the cache's key."""
        if self._part is None or self._part[0] != partner:
            self._part = partner, self._create_part(partner)
        return self._part[1]

    def _create_part(self, partner: LineageHeader) -> _Part:
        calls = self._calls
        reasons = calls.find_excluded_metacells(partner)
        is_kept, is_selected = reasons == MATCHED, np.ones(len(reasons), bool)
        if self._selection is not None:
            is_selected[: len(self._selection.metacells)] = self._selection.metacells
        dataset: SiteDataset = self._dataset if is_kept.all() else RestrictedDataset(self._dataset, is_kept)
        uses_lineages = all(header.is_declared and header.is_callable for header in (calls.header, partner))
        masks = calls.masks.permitted[is_kept] * uses_lineages
        rounds = RoundModel(dataset, self._side, self._spec, self._executor, masks, is_selected[is_kept])
        return _Part(reasons, rounds)

    def _expand_result(self, result: Arrays, reasons: Array) -> Arrays:
        """Return the arrays by cell and by meta-cell for the whole dataset. What was left out forms one population."""
        cell_reasons, populations = (
            np.repeat(reasons, np.diff(self._dataset.metacell_offsets)),
            result["metacell_population"],
        )
        is_kept = cell_reasons == MATCHED
        cell_reasons[is_kept] = result["cell_reason"]
        return {name: _expand_rows(result[name], is_kept, value) for name, value in _UNMATCHED_VALUES.items()} | {
            "cell_reason": cell_reasons,
            "metacell_population": _expand_rows(populations, reasons == MATCHED, int(populations.max()) + 1),
        }
