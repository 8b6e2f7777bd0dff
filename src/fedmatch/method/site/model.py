"""A site's part of the method: its messages in each round, and the cell-level result."""

import hmac
from collections.abc import Generator
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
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
from fedmatch.method.site.cells import choose_pairs
from fedmatch.method.site.compactness import compute_compactness
from fedmatch.method.site.confidence import UNMATCHED, judge_choices
from fedmatch.method.site.dataset import Selection, SiteDataset
from fedmatch.method.site.frame import Frame
from fedmatch.method.site.pls import SCORE_TYPE, Block, align_scores
from fedmatch.method.site.slots import compute_slot_order
from fedmatch.method.site.structure import Structure, get_structure
from fedmatch.method.site.votes import Voter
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
from fedmatch.numerics.embedding import DIMENSION_COUNT, Embedding
from fedmatch.numerics.vectors import divide_safely, normalize_rows, transform_rows
from fedmatch.protocol.spec import Side, Spec
from fedmatch.protocol.versions import compute_spec_digest


class Message(NamedTuple):
    arrays: Arrays
    is_summary: bool


Steps = Generator[Message, Arrays, Arrays]
_FAILED_STATE: Arrays = {"slots": np.zeros(0, np.int32)}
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
        dataset: SiteDataset,
        side: Side,
        spec: Spec,
        executor: Executor | None = None,
        selection: Selection | None = None,
    ) -> None:
        self._dataset = dataset
        self._side = side
        self._spec = spec
        self._slot_order = compute_slot_order(dataset, spec)
        self._executor = executor
        self._selection = selection
        self.input_digests: Arrays = {}
        """Identifies the inputs that the spec does not. It is in the first summary, so every version covers it."""
        if selection is not None:
            self.input_digests["selection_digest"] = _compute_selection_digest(dataset, spec, selection)
        self._frame: Frame | None = None
        self._structure: Structure | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        """Yield the messages of one round and return the next state.

        The caller sends the partner's arrays after each step, and this site's part of the assignment after the summary.
        """
        if round_index < FINAL_ROUND_INDEX:
            model = (yield from self._refine_model(state)) if round_index else {}
            return model | (yield from self._match_sample(round_index, state, model))
        model = yield from self._refine_model(state)
        return model | (yield from self._match_all(state, model))

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        return self._slot_order[final_state["slots"]].astype(np.int32)

    def compute_result(self, final_state: Arrays) -> Arrays:
        """Return what the site stores of a succeeded run; `fedmatch.results.stored` describes the arrays."""
        populations, pair_metacells = self._get_structure().populations, self.get_pair_metacells(final_state)
        embedding, partner = self._get_embedding(final_state), decode_populations(final_state, len(self._spec.links))
        voter = Voter(self._embed_metacells(embedding), populations, partner, final_state["link_similarities"])
        choices = choose_pairs(self._dataset, embedding, voter, pair_metacells, final_state)
        cells = judge_choices(self._dataset, choices, populations, pair_metacells, final_state)
        if self._selection is not None:
            is_excluded = ~self._selection.cells
            cells["pair"][is_excluded], cells["status"][is_excluded], cells["score"][is_excluded] = -1, UNMATCHED, 0
        return cells | {
            "pair_metacells": pair_metacells,
            "metacell_population": populations,
            "embedding_mean": final_state["mean"],
            "embedding_loadings": final_state["loadings"] * final_state["weights"],
            "embedding_metacell_weight": np.array([METHOD.metacell_weight], np.float32),
        }

    def _get_structure(self) -> Structure:
        structure = self._structure = self._structure or get_structure(self._dataset)
        return structure

    def _get_frame(self) -> Frame:
        frame = self._frame = self._frame or Frame(self._dataset, self._get_structure(), self._spec, self._slot_order)
        return frame

    def _get_embedding(self, model: Arrays) -> Embedding:
        return Embedding(self._dataset, model["mean"], model["loadings"] * model["weights"], self._executor)

    def _embed_metacells(self, embedding: Embedding) -> Array:
        vectors = embedding.embed_components(self._dataset.metacell_components)
        return normalize_rows(self._get_structure().graph.smooth_rows(vectors, METHOD.own_weight))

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
        frame, structure = self._get_frame(), self._get_structure()
        slots, masses = frame.draw_slots(round_index)
        links = frame.links[slots].astype(np.float32)
        if round_index == 0:
            population_links = frame.population_links[: structure.shared_population_count]
            summary = self.input_digests | {
                "population_shares": encode_values(structure.shares, FRACTION_SCALE, np.int16),
                "population_links": encode_values(population_links, LINK_SCALE, np.int8),
            }
        else:
            links = frame.standardize_links(links, state["pivot_slots"][state["pair_pivots"]])
            vectors = normalize_rows(self._get_embedding(model).embed_components(frame.components[slots]))
            summary = {
                "vectors": encode_values(vectors, UNIT_SCALE, np.int8),
                "correlations": model["correlations"],
                "link_agreement": state["link_agreement"],
            }
        return summary | {"masses": masses, "links": encode_values(links, LINK_SCALE, np.int8)}, slots

    def _match_sample(self, round_index: int, state: Arrays, model: Arrays) -> Steps:
        summary, slots = self._summarize_sample(round_index, state, model)
        assignment = yield Message(summary, True)
        if not assignment:
            return _FAILED_STATE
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
        frame, structure, embedding = self._get_frame(), self._get_structure(), self._get_embedding(model)
        self._frame = None
        links = frame.standardize_links(frame.population_links, state["pivot_slots"][state["pair_pivots"]])
        signatures = frame.signatures
        del frame  # The pass over the cells may wait for those of other runs.
        compactness = compute_compactness(embedding, len(structure.populations))
        vectors = self._embed_metacells(embedding)
        is_selected = np.ones((len(vectors), 1), bool)
        if self._selection is not None:
            is_selected[: len(self._selection.metacells), 0] = self._selection.metacells
        populations = Populations(
            shares=(np.bincount(structure.populations) / len(self._slot_order)).astype(np.float32),
            links=links,
            signatures=signatures,
            vectors=normalize_rows(structure.average_populations(vectors)),
            selection=structure.average_populations(is_selected)[:, 0],
        )
        summary = {
            "vectors": encode_values(vectors * is_selected, UNIT_SCALE, np.int8)[self._slot_order],
            "compactness": encode_values(compactness, UNIT_SCALE, np.int8)[self._slot_order],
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
            return _FAILED_STATE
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
            "partner_populations": get_indices(
                assignment, "partner_populations", len(partner.shares), len(slots), np.int8
            ),
            "support": support,
            "link_similarities": compare_links(populations, partner, agreement),
        }
