"""A site's messages in each round, on the meta-cells that take part in a run."""

from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
from fedmatch.method.alignment import align_scores
from fedmatch.method.directions import encode_directions, get_directions
from fedmatch.method.packing import SCORE_CODE, pack_links
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import (
    Populations,
    compare_links,
    compute_lineage_kernel,
    decode_populations,
    encode_populations,
    find_selected_partners,
    measure_similarity,
)
from fedmatch.method.row_groups import decode_groups, encode_groups
from fedmatch.method.schema import EXCHANGE_ROUND_INDEX, FINAL_ROUND_INDEX
from fedmatch.method.site.compactness import estimate_compactness
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.method.site.doubts import SitePopulations, find_doubtful_pairs
from fedmatch.method.site.frame import Frame, standardize_links
from fedmatch.method.site.lineages import RunMasks
from fedmatch.method.site.pls import Block
from fedmatch.method.site.projection import compute_directions, compute_scores, create_projection
from fedmatch.method.site.restriction import Restriction
from fedmatch.method.site.slots import compute_slot_order
from fedmatch.method.wire import (
    FRACTION_SCALE,
    LINK_SCALE,
    SCORE_SCALE,
    UNIT_SCALE,
    decode_values,
    encode_block,
    encode_indices,
    encode_values,
    get_array,
    get_indices,
)
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.vectors import normalize_rows, transform_rows
from fedmatch.protocol.spec import SIDES, Side, Spec


class Message(NamedTuple):
    arrays: Arrays
    is_summary: bool


Steps = Generator[Message, Arrays, Arrays]
FAILED_STATE: Arrays = {"slots": np.zeros(0, np.int32)}
"""After an empty assignment, by which the lead reports that the run has failed its verdict."""


def finish_round(steps: Steps, assignment: Arrays) -> Arrays:
    """Send a site's part of the lead's `assignment` to a round that has yielded its summary; return the next state."""
    try:
        steps.send(assignment)
    except StopIteration as stop:
        return stop.value
    raise RuntimeError("the method produced another step after its summary")


class RoundModel:
    """`masks` and `is_selected` have an element for each meta-cell of `restriction`.

    The partner's cells can be matched only to selected meta-cells.
    """

    def __init__(
        self,
        dataset: CalledDataset,
        restriction: Restriction,
        side: Side,
        spec: Spec,
        masks: RunMasks,
        is_selected: Array,
    ) -> None:
        self._dataset, self.restriction, self._structure = dataset, restriction, restriction.structure
        self._side = side
        self._spec = spec
        self._slot_order = compute_slot_order(dataset, spec, len(self._structure.masses))
        self.masks, self._is_selected = masks, is_selected
        self._frame: Frame | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        if round_index == EXCHANGE_ROUND_INDEX:
            state = state | (yield from self._exchange_scores(state))
        if round_index < FINAL_ROUND_INDEX:
            return (yield from self._match_sample(round_index, state))
        return (yield from self._match_all(state))

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        """Return the index of each pair's meta-cell among those of the restriction."""
        return self._slot_order.take(final_state["slots"])

    def _get_frame(self) -> Frame:
        frame = self._frame = self._frame or Frame(self._dataset, self.restriction, self._spec, self._slot_order)
        return frame

    def _get_metacells(self, slots: Array) -> Array:
        return self.restriction.metacells.take(self._slot_order.take(slots))

    def _exchange_scores(self, state: Arrays) -> Steps:
        """Fit the first model to the pairs of round 0, whose summary has no scores, from the leading components."""
        features = self._dataset.smoothed_components.take(self._get_metacells(state["pivot_slots"]), axis=0)
        block, partner_pivots = Block(features, state["pair_pivots"]), state["partner_pivots"]
        own_scores = block.encode_scores(features, block.create_first_loadings(DIMENSION_COUNT))
        received = yield Message({"scores": own_scores}, False)
        partner_scores = get_array(received, "scores", np.int8, int(partner_pivots.max()) + 1, DIMENSION_COUNT)
        own_index, scores = SIDES.index(self._side), [partner_scores[partner_pivots]]
        scores.insert(own_index, own_scores[state["pair_pivots"]])
        rotations, correlations = align_scores(scores)
        loadings = block.fit_loadings(transform_rows(scores[1 - own_index], rotations[1 - own_index]))
        return block.create_model(loadings, encode_values(correlations, FRACTION_SCALE, np.int16))

    def _summarize_first_sample(self, slots: Array) -> Arrays:
        frame, structure = self._get_frame(), self._structure
        population_links = frame.population_links[: structure.shared_population_count]
        return {
            "links": encode_values(frame.get_links(slots), LINK_SCALE, np.int8),
            "population_shares": encode_values(structure.shares, FRACTION_SCALE, np.int16),
            "population_links": encode_values(population_links, LINK_SCALE, np.int8),
        }

    def _summarize_sample(self, slots: Array, state: Arrays) -> Arrays:
        projection = create_projection(
            self._dataset.smoothed_components, state["mean"], SCORE_SCALE * state["loadings"]
        )
        return {
            **pack_links(self._get_frame().encode_links(slots, state)),
            **SCORE_CODE.pack_rows(compute_scores(projection, self._get_metacells(slots))),
            **{name: state[name] for name in ("correlations", "link_agreement", "penalty")},
            "weights": encode_block(state["weights"], np.int16),
        }

    def _match_sample(self, round_index: int, state: Arrays) -> Steps:
        slots, masses = self._get_frame().draw_slots(round_index)
        summary = self._summarize_sample(slots, state) if round_index else self._summarize_first_sample(slots)
        summary |= {"masses": masses, "lineages": self.masks.permitted.take(self._slot_order.take(slots))}
        assignment = yield Message(summary, True)
        return self._fit_pairs(round_index, slots, assignment) if assignment else FAILED_STATE

    def _fit_pairs(self, round_index: int, slots: Array, assignment: Arrays) -> Arrays:
        """Return the state after an early round, whose summary had a row for each of `slots`."""
        paired_slots = slots.take(get_indices(assignment, "pair_rows", len(slots)))
        if (pair_count := len(paired_slots)) == 0:
            raise InputError("the received array 'pair_rows' is empty")
        state = self._get_frame().fit_standardization(paired_slots)
        state["link_agreement"] = get_array(assignment, "link_agreement", np.int16, len(self._spec.links))
        if round_index:
            block = Block(self._dataset.smoothed_components, self._get_metacells(paired_slots))
            loadings = block.fit_loadings(SCORE_CODE.unpack_rows(assignment, pair_count, DIMENSION_COUNT))
            correlations = get_indices(assignment, "correlations", FRACTION_SCALE + 1, DIMENSION_COUNT, np.int16)
            return state | block.create_model(loadings, correlations)
        pivot_slots, pair_pivots = np.unique(paired_slots, return_inverse=True)
        return state | {
            "pivot_slots": encode_indices(pivot_slots, len(self._slot_order)),
            "pair_pivots": encode_indices(pair_pivots, pair_count),
            "partner_pivots": get_indices(assignment, "partner_pivots", pair_count, pair_count),
        }

    def _summarize_all(self, state: Arrays) -> tuple[Arrays, Populations]:
        """Return the final summary, and all populations, of which it holds the shared ones."""
        frame, structure, order = self._get_frame(), self._structure, self._slot_order
        self._frame = None
        loadings = state["loadings"] * state["weights"]
        projection = create_projection(self._dataset.smoothed_components, state["mean"], loadings)
        vectors, norms, sums = compute_directions(projection, self.restriction.metacells, structure.populations)
        compactness = estimate_compactness(self._dataset, self.restriction.metacells, loadings, norms)
        selection = structure.average_populations(self._is_selected[:, None])[:, 0]
        populations = Populations(
            shares=(np.bincount(structure.populations) / len(order)).astype(np.float32),
            links=standardize_links(frame.population_links, state),
            signatures=frame.signatures,
            vectors=normalize_rows(sums.astype(np.float32)),
            selection=selection,
            type_shares=np.ones_like(selection) if self._spec.selects_region(self._side) else selection,
            coreceptors=structure.average_populations(self.masks.coreceptors[:, None])[:, 0],
        )
        shared_populations = populations.select_rows(slice(structure.shared_population_count))
        row_populations = structure.populations.take(order)
        summary = encode_populations(shared_populations) | {
            "is_region": np.array([self._spec.selects_region(self._side)], np.uint8),
            "is_mixed": np.array([bool(self._dataset.lineages and self._dataset.lineages.is_mixed)], np.uint8),
            "compactness": encode_values(compactness, UNIT_SCALE, np.int8).take(order),
            **encode_groups(row_populations, self.masks.offered.take(order)),
            "correlations": state["correlations"],
            "link_agreement": state["link_agreement"],
        }
        directions = encode_directions(
            vectors.take(order, axis=0), self._is_selected.take(order), row_populations, summary["population_vectors"]
        )
        return summary | directions, populations

    def _match_all(self, state: Arrays) -> Steps:
        summary, populations = self._summarize_all(state)
        assignment = yield Message(summary, True)
        if not assignment:
            return FAILED_STATE
        slots = get_indices(assignment, "slots", len(self._slot_order))
        if len(slots) == 0 or np.bincount(slots).max() > 1:
            raise InputError("the received array 'slots' is empty or repeats a slot")
        partner = decode_populations(assignment, len(self._spec.links))
        agreement = decode_values(state["link_agreement"], FRACTION_SCALE)
        shared_support = get_array(assignment, "support", np.int16, len(summary["population_shares"]))
        # The lead knows no local population, so the site judges those by their similarity alone.
        support = np.minimum(measure_similarity(populations, partner, agreement), 1)
        support *= (support >= METHOD.min_support) & find_selected_partners(populations, partner, agreement)
        support[: len(shared_support)] = decode_values(shared_support, FRACTION_SCALE)
        if not self._is_selected.all():
            # A filter can select cells of a lineage but none of its meta-cells. They would choose another lineage.
            is_offered = (populations.selection > 0) & (support > 0)
            support *= (compute_lineage_kernel(populations) * is_offered).max(axis=1) > 0.5
        partner_populations, partner_lineages = decode_groups(assignment, len(partner.shares), len(slots))
        own_rows = SitePopulations(populations, self._structure.populations, self.masks.offered)
        partner_rows = SitePopulations(partner, partner_populations, partner_lineages)
        return encode_populations(partner) | {
            **{name: state[name] for name in ("mean", "loadings", "weights")},
            **get_directions(assignment, len(slots)),
            "slots": slots,
            "pivot_count": get_indices(assignment, "pivot_count", len(slots) + 1, 1, np.int32),
            "partner_compactness": get_array(assignment, "partner_compactness", np.int8, len(slots)),
            "partner_lineages": partner_lineages,
            "partner_populations": partner_populations,
            "support": support,
            "is_doubtful": find_doubtful_pairs(own_rows, partner_rows, agreement).astype(np.uint8),
            "link_similarities": compare_links(populations, partner, agreement),
        }
