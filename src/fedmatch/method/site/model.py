"""A site's part of the method: it restricts the dataset to the common lineages, and runs the rounds on that part."""

import hmac
from concurrent.futures import Executor
from functools import cached_property

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.reasons import FILTERED, MATCHED
from fedmatch.method.directions import decode_directions
from fedmatch.method.lineages import LineageHeader, decode_header, encode_header, has_too_few_metacells
from fedmatch.method.parameters import METHOD
from fedmatch.method.schema import create_empty_summary
from fedmatch.method.site.cells import CellChoices, Part
from fedmatch.method.site.confidence import compute_code_scores
from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.method.site.filters import find_confirmed_populations
from fedmatch.method.site.lineages import LineageCalls, RunMasks
from fedmatch.method.site.restriction import Restriction
from fedmatch.method.site.rounds import FAILED_STATE, Message, RoundModel, Steps, finish_round
from fedmatch.method.wire import get_array
from fedmatch.numerics.segments import ReadCells, encode_ranges
from fedmatch.protocol.spec import Side, Spec
from fedmatch.protocol.versions import compute_spec_digest


def _expand_populations(part: Part) -> Array:
    """Return the population of each meta-cell of the whole dataset. What was left out forms one population."""
    populations = part.dataset.metacell_populations
    expanded = np.full(len(part.reasons), populations.max() + 1, np.uint8)
    expanded[part.reasons == MATCHED] = populations
    return expanded


def _compute_selection_digest(dataset: CalledDataset, spec: Spec, selection: Selection) -> Array:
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
        self._rounds: tuple[LineageHeader, RoundModel] | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        """Yield the messages of one round and return the next state.

        The caller sends the partner's arrays after each step, and this site's part of the assignment after the summary.
        """
        if round_index == 0:
            partner = decode_header((yield Message(encode_header(self._calls.header), False)))
            steps = self._run_first_round(partner)
        else:
            partner = decode_header(state)
            steps = self._get_rounds(partner).run_round(round_index, state)
        return (yield from steps) | encode_header(partner)

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        rounds = self._get_rounds(decode_header(final_state))
        return rounds.restriction.metacells[rounds.get_pair_metacells(final_state)]

    def compute_result(self, final_state: Arrays) -> Arrays:
        """Return what the site stores of a succeeded run, in the compact encoding of `fedmatch.results.encoding`."""
        rounds = self._get_rounds(decode_header(final_state))
        part = Part(rounds.restriction.create_graph(), rounds.restriction.reasons, rounds.masks.permitted)
        partner_populations = get_array(final_state, "partner_populations", np.int8, None)
        final_state = final_state | {"partner_vectors": decode_directions(final_state, partner_populations)}
        part_metacells = rounds.get_pair_metacells(final_state)
        choices = CellChoices(self._dataset, part, part_metacells, final_state, self._executor)
        pair_metacells = rounds.restriction.metacells.take(part_metacells)
        sizes, populations = np.diff(self._dataset.metacell_offsets), _expand_populations(part)
        judge_cells = self._create_judge(choices, populations, final_state)
        cell_count, number_type = int(self._dataset.metacell_offsets[-1]), np.min_scalar_type(len(pair_metacells))
        return encode_ranges(judge_cells, cell_count, number_type, self._executor.map if self._executor else map) | {
            "compact_code_scores": compute_code_scores(),
            "compact_metacell_sizes": sizes.astype(np.min_scalar_type(sizes.max())),
            "compact_pivot_count": final_state["pivot_count"],
            "pair_metacells": pair_metacells,
            "metacell_population": populations,
            "embedding_mean": final_state["mean"],
            "embedding_loadings": final_state["loadings"] * final_state["weights"],
            "embedding_metacell_weight": np.array([METHOD.metacell_weight], np.float32),
        }

    def _create_judge(self, choices: CellChoices, populations: Array, final_state: Arrays) -> ReadCells:
        """Like `CellChoices.create_judge`, under the run's filter. `populations` are those of the meta-cells."""
        is_matched = final_state["support"] > 0
        if self._selection is None:
            return choices.create_judge(is_matched)
        is_selected, dataset = self._selection.cells, self._dataset
        if not self._spec.selects_region(self._side):
            populations = np.repeat(populations, np.diff(dataset.metacell_offsets))
            is_matched |= find_confirmed_populations(dataset.cell_components, populations, is_selected, final_state)
        judge_cells = choices.create_judge(is_matched)

        def judge_selected_cells(cells: slice) -> tuple[Array, Array]:
            pair_numbers, codes = judge_cells(cells)
            return pair_numbers * is_selected[cells], np.where(is_selected[cells], codes, np.uint8(FILTERED))

        return judge_selected_cells

    @cached_property
    def _calls(self) -> LineageCalls:
        return LineageCalls(self._dataset)

    def _find_selected_metacells(self) -> Array:
        is_selected = np.ones(len(self._dataset.metacell_offsets) - 1, bool)
        if self._selection is not None:
            is_selected[: len(self._selection.metacells)] = self._selection.metacells
        return is_selected

    def _run_first_round(self, partner: LineageHeader) -> Steps:
        overlap = self._calls.summarize_overlap(partner, self._find_selected_metacells()) | self.input_digests
        if self._calls.header.is_declared and partner.is_declared and has_too_few_metacells(overlap["lineage_counts"]):
            yield Message(create_empty_summary(len(self._spec.links)) | overlap, True)
            return FAILED_STATE
        steps = self._get_rounds(partner).run_round(0, {})
        return finish_round(steps, (yield Message(next(steps).arrays | overlap, True)))

    def _get_rounds(self, partner: LineageHeader) -> RoundModel:
        """A repeated round 0 may bring another `partner`, so it is part of the cache's key."""
        if self._rounds is None or self._rounds[0] != partner:
            self._rounds = partner, self._create_rounds(partner)
        return self._rounds[1]

    def _create_rounds(self, partner: LineageHeader) -> RoundModel:
        calls = self._calls
        restriction = Restriction(self._dataset, calls.find_excluded_metacells(partner))
        metacells, is_selected = restriction.metacells, self._find_selected_metacells()
        masks = RunMasks(*(values.take(metacells) for values in calls.compute_run_masks(partner)))
        return RoundModel(self._dataset, restriction, self._side, self._spec, masks, is_selected.take(metacells))
