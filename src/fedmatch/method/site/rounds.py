"""A site's messages in each round, on the meta-cells that take part in a run."""

from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
from fedmatch.method.lineages import get_masks
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import (
    Populations,
    compare_links,
    decode_populations,
    encode_populations,
    find_selected_partners,
    measure_similarity,
)
from fedmatch.method.schema import FINAL_ROUND_INDEX
from fedmatch.method.site.compactness import estimate_compactness
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.site.frame import Frame
from fedmatch.method.site.pls import SCORE_TYPE, Block, align_scores
from fedmatch.method.site.slots import compute_slot_order
from fedmatch.method.wire import (
    FRACTION_SCALE,
    LINK_SCALE,
    UNIT_SCALE,
    decode_values,
    encode_values,
    get_array,
    get_indices,
)
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.structure import Structure
from fedmatch.numerics.vectors import divide_safely, normalize_rows, transform_rows
from fedmatch.protocol.spec import Side, Spec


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


def _read_partner_scores(received: Arrays, partner_pivots: Array) -> Array:
    """Return the partner's scores in pair order."""
    return get_array(received, "scores", SCORE_TYPE, int(partner_pivots.max()) + 1, DIMENSION_COUNT)[partner_pivots]


def _embed_components(components: Array, model: Arrays) -> Array:
    loadings = model["loadings"] * model["weights"]
    vectors = transform_rows(components, loadings)
    vectors -= transform_rows(model["mean"][None], loadings)
    return vectors


class RoundModel:
    """`dataset` holds the meta-cells that take part, and `masks` their permitted lineages, or zeros to ignore those.

    The partner's cells can be matched only to meta-cells with `is_selected`.
    """

    def __init__(
        self,
        dataset: SiteDataset,
        side: Side,
        spec: Spec,
        masks: Array,
        is_selected: Array,
    ) -> None:
        self._dataset, self._structure = dataset, Structure(dataset.metacell_masses, dataset.metacell_populations)
        self._side = side
        self._spec = spec
        self._slot_order = compute_slot_order(dataset, spec)
        self._masks, self._is_selected = masks, is_selected
        self._frame: Frame | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        if round_index < FINAL_ROUND_INDEX:
            model = (yield from self._refine_model(state)) if round_index else {}
            return model | (yield from self._match_sample(round_index, state, model))
        model = yield from self._refine_model(state)
        return model | (yield from self._match_all(state, model))

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        return self._slot_order[final_state["slots"]].astype(np.int32)

    def _get_frame(self) -> Frame:
        frame = self._frame = self._frame or Frame(self._dataset, self._structure, self._spec, self._slot_order)
        return frame

    def _refine_model(self, state: Arrays) -> Steps:
        """Run one PLS pass on the pairs of `state`; both sites update their loadings at the same time."""
        components = self._dataset.metacell_components
        block = Block(components[self._slot_order[state["pivot_slots"]]], state["pair_pivots"])
        loadings = state.get("loadings", np.eye(components.shape[1], DIMENSION_COUNT))
        received = yield Message({"scores": block.encode_scores(loadings)}, False)
        loadings = block.fit_loadings(_read_partner_scores(received, state["partner_pivots"]))
        scores = block.encode_scores(loadings)
        received = yield Message({"scores": scores}, False)
        own_scores = scores[state["pair_pivots"]]
        partner_scores = _read_partner_scores(received, state["partner_pivots"])

        if self._side == "protein":
            rotation, _, correlations = align_scores(own_scores, partner_scores)
        else:
            _, rotation, correlations = align_scores(partner_scores, own_scores)
        loadings = transform_rows(loadings, rotation)
        weights = compute_power(correlations / (METHOD.weight_pole - correlations), METHOD.weight_exponent)
        return {
            "mean": block.mean,
            "loadings": loadings,
            "weights": divide_safely(weights, block.compute_deviations(loadings)),
            "correlations": encode_values(correlations, FRACTION_SCALE, np.int16),
        }

    def _summarize_sample(self, round_index: int, state: Arrays, model: Arrays) -> tuple[Arrays, Array]:
        """Return the summary of an early round, and the slot of each of its rows."""
        frame, structure = self._get_frame(), self._structure
        slots, masses = frame.draw_slots(round_index)
        links = frame.links[slots].astype(np.float32)
        if round_index == 0:
            population_links = frame.population_links[: structure.shared_population_count]
            summary = {
                "population_shares": encode_values(structure.shares, FRACTION_SCALE, np.int16),
                "population_links": encode_values(population_links, LINK_SCALE, np.int8),
            }
        else:
            links = frame.standardize_links(links, state["pivot_slots"][state["pair_pivots"]])
            vectors = normalize_rows(_embed_components(frame.components[slots], model))
            summary = {
                "vectors": encode_values(vectors, UNIT_SCALE, np.int8),
                "correlations": model["correlations"],
                "link_agreement": state["link_agreement"],
            }
        summary["lineages"] = self._masks[self._slot_order[slots]]
        return summary | {"masses": masses, "links": encode_values(links, LINK_SCALE, np.int8)}, slots

    def _match_sample(self, round_index: int, state: Arrays, model: Arrays) -> Steps:
        summary, slots = self._summarize_sample(round_index, state, model)
        assignment = yield Message(summary, True)
        if not assignment:
            return FAILED_STATE
        pair_rows = get_indices(assignment, "pair_rows", len(slots))
        if len(pair_rows) == 0:
            raise InputError("the received array 'pair_rows' is empty")
        pivot_slots, pair_pivots = np.unique(slots[pair_rows], return_inverse=True)
        return {
            "pivot_slots": pivot_slots.astype(np.int32),
            "pair_pivots": pair_pivots.astype(np.int32),
            "partner_pivots": get_indices(assignment, "partner_pivots", len(pair_pivots), len(pair_pivots)),
            "link_agreement": get_array(assignment, "link_agreement", np.int16, len(self._spec.links)),
        }

    def _summarize_all(self, state: Arrays, model: Arrays) -> tuple[Arrays, Populations]:
        """Return the final summary, and all populations, of which it holds the shared ones."""
        frame, structure = self._get_frame(), self._structure
        self._frame = None
        links = frame.standardize_links(frame.population_links, state["pivot_slots"][state["pair_pivots"]])
        vectors = _embed_components(self._dataset.smoothed_components, model)
        compactness = estimate_compactness(self._dataset, model["loadings"] * model["weights"], vectors)
        vectors = normalize_rows(vectors)
        is_selected = self._is_selected[:, None]
        populations = Populations(
            shares=(np.bincount(structure.populations) / len(self._slot_order)).astype(np.float32),
            links=links,
            signatures=frame.signatures,
            vectors=normalize_rows(structure.average_populations(vectors)),
            selection=structure.average_populations(is_selected)[:, 0],
        )
        summary = {
            "vectors": encode_values(vectors * is_selected, UNIT_SCALE, np.int8)[self._slot_order],
            "compactness": encode_values(compactness, UNIT_SCALE, np.int8)[self._slot_order],
            "lineages": self._masks[self._slot_order],
            "populations": structure.populations[self._slot_order].astype(np.int8),
            "correlations": model["correlations"],
            "link_agreement": state["link_agreement"],
        }
        shared = populations.select_rows(slice(structure.shared_population_count))
        return summary | encode_populations(shared), populations

    def _match_all(self, state: Arrays, model: Arrays) -> Steps:
        summary, populations = self._summarize_all(state, model)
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
        return encode_populations(partner) | {
            "slots": slots,
            "pivot_count": get_indices(assignment, "pivot_count", len(slots) + 1, 1),
            "partner_vectors": get_array(assignment, "partner_vectors", np.int8, len(slots), DIMENSION_COUNT),
            "partner_compactness": get_array(assignment, "partner_compactness", np.int8, len(slots)),
            "partner_lineages": get_masks(assignment, "partner_lineages", len(slots)),
            "partner_populations": get_indices(
                assignment, "partner_populations", len(partner.shares), len(slots), np.int8
            ),
            "support": support,
            "link_similarities": compare_links(populations, partner, agreement),
        }
