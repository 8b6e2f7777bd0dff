"""A site's part of the method: its messages in each round, and the cell-level result."""

from collections.abc import Generator
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
from fedmatch.method.graph import Graph
from fedmatch.method.pls import SCORE_TYPE, Block, align_scores
from fedmatch.method.sampling import draw_sample
from fedmatch.method.site.cells import UNMATCHED, match_cells
from fedmatch.method.site.dataset import Selection, SiteDataset
from fedmatch.method.site.embedding import METACELL_WEIGHT, compute_compactness
from fedmatch.method.site.frame import EMBEDDING_OWN_WEIGHT, Frame
from fedmatch.method.site.slots import compute_slot_order
from fedmatch.method.wire import (
    COMPONENT_COUNT,
    CORRELATION_SCALE,
    FINAL_ROUND_INDEX,
    LINK_SCALE,
    SUPPORT_SCALE,
    UNIT_SCALE,
    encode_values,
    get_array,
    get_indices,
)
from fedmatch.numerics.embedding import Embedding, embed_cells
from fedmatch.numerics.vectors import divide_safely, normalize_rows, standardize_columns, transform_rows
from fedmatch.protocol.spec import Side, Spec

_INTERPOLATION_STEP_COUNT = 6
_WEIGHT_POLE = 1.01
"""A component of correlation r has the weight sqrt(r / (_WEIGHT_POLE - r)), a bounded signal-to-noise ratio."""


class Message(NamedTuple):
    arrays: Arrays
    is_summary: bool


Steps = Generator[Message, Arrays, Arrays]


def finish_round(steps: Steps, assignment: Arrays) -> Arrays:
    """Send a site's part of the lead's `assignment` to a round that has yielded its summary; return the next state."""
    try:
        steps.send(assignment)
    except StopIteration as stop:
        return stop.value
    raise RuntimeError("the method produced another step after its summary")


def _read_partner_scores(received: Arrays, partner_pivots: Array) -> Array:
    """Return the partner's scores in pair order."""
    return get_array(received, "scores", SCORE_TYPE, int(partner_pivots.max()) + 1, COMPONENT_COUNT)[partner_pivots]


def _describe_embedding(model: Arrays) -> Arrays:
    return {
        "embedding_mean": model["mean"],
        "embedding_loadings": model["loadings"] * model["weights"],
        "embedding_metacell_weight": np.array([METACELL_WEIGHT], np.float32),
    }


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
        self._frame: Frame | None = None

    def run_round(self, round_index: int, state: Arrays) -> Steps:
        """Yield the messages of one round and return the next state.

        The caller sends the partner's arrays after each step, and this site's half after the summary.
        """
        if round_index < FINAL_ROUND_INDEX:
            model = (yield from self._refine_model(state)) if round_index else {}
            return model | (yield from self._match_sample(round_index, state, model))
        self._frame = None
        model = yield from self._refine_model(state)
        return model | (yield from self._match_all(state, model))

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        return self._slot_order[final_state["slots"]].astype(np.int32)

    def match_cells(self, final_state: Arrays) -> Arrays:
        """Return each cell's pair (-1 if unmatched), status and score, in the dataset's stored cell order."""
        embedding = self._get_embedding(final_state)
        cells = match_cells(self._dataset, embedding, self.get_pair_metacells(final_state), final_state)
        if self._selection is not None:
            is_excluded = ~self._selection.cells
            cells["pair"][is_excluded], cells["status"][is_excluded], cells["score"][is_excluded] = -1, UNMATCHED, 0
        return cells

    def compute_result(self, final_state: Arrays) -> Arrays:
        """Return what the site stores of a succeeded run; `fedmatch.results.stored` describes the arrays."""
        pair_metacells = {"pair_metacells": self.get_pair_metacells(final_state)}
        return self.match_cells(final_state) | pair_metacells | _describe_embedding(final_state)

    def embed_cells(self, final_state: Arrays) -> Array:
        """Return each cell's coordinates in the joint embedding, in the stored order."""
        return embed_cells(self._dataset, _describe_embedding(final_state), None, self._executor)

    def _get_frame(self) -> Frame:
        frame = self._frame = self._frame or Frame(self._dataset, self._side, self._spec, self._slot_order)
        return frame

    def _get_embedding(self, model: Arrays) -> Embedding:
        return Embedding(self._dataset, model["mean"], model["loadings"] * model["weights"], self._executor)

    def _refine_model(self, state: Arrays) -> Steps:
        """Run one PLS pass on the pairs of `state`; both sites update their loadings at the same time."""
        components = self._dataset.metacell_components
        block = Block(components[self._slot_order[state["pivot_slots"]]], state["pair_pivots"])
        loadings = state.get("loadings", np.eye(components.shape[1], COMPONENT_COUNT))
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
        weights = divide_safely(
            np.sqrt(correlations / (_WEIGHT_POLE - correlations)), block.compute_deviations(loadings)
        )
        return {
            "mean": block.mean,
            "loadings": loadings,
            "weights": weights.astype(np.float32),
            "correlations": encode_values(correlations, CORRELATION_SCALE, np.int16),
        }

    def _summarize_sample(self, round_index: int, state: Arrays, model: Arrays) -> tuple[Arrays, Array]:
        """Return the summary of an early round, and the slot of each of its rows."""
        frame = self._get_frame()
        slots, masses = frame.draw_slots(round_index)
        summary = {"masses": masses}
        if round_index == 0:
            reference = frame.links[slots[draw_sample(masses, 2 * len(slots), 0.5)]]
            summary["link_reliabilities"] = encode_values(
                reference.std(axis=0, dtype=float), CORRELATION_SCALE, np.int16
            )
        else:
            # The pairs have the same composition at both sites, so their moments are comparable.
            reference = frame.links[state["pivot_slots"][state["pair_pivots"]]]
            embedding = self._get_embedding(model).embed_components(frame.components[slots])
            summary["vectors"] = encode_values(normalize_rows(embedding), UNIT_SCALE, np.int8)
            summary |= {"correlations": model["correlations"], "link_agreement": state["link_agreement"]}
        summary["links"] = encode_values(standardize_columns(frame.links[slots], reference), LINK_SCALE, np.int8)
        return summary, slots

    def _match_sample(self, round_index: int, state: Arrays, model: Arrays) -> Steps:
        summary, slots = self._summarize_sample(round_index, state, model)
        half = yield Message(summary, True)
        if not half:  # The run has failed its verdict.
            return {"slots": np.zeros(0, np.int32)}
        pair_rows = get_indices(half, "pair_rows", len(slots))
        if len(pair_rows) == 0:
            raise InputError("the received array 'pair_rows' is empty")
        pivot_slots, pair_pivots = np.unique(slots[pair_rows], return_inverse=True)
        next_state = {
            "pivot_slots": pivot_slots.astype(np.int32),
            "pair_pivots": pair_pivots.astype(np.int32),
            "partner_pivots": get_indices(half, "partner_pivots", len(pair_pivots), len(pair_pivots)),
            "link_agreement": get_array(half, "link_agreement", np.int16, len(self._spec.links)),
        }
        if round_index == FINAL_ROUND_INDEX - 1:
            support = get_array(half, "support", np.int16, None)[: len(slots)]
            next_state |= {"support": support, "support_slots": slots[: len(support)].astype(np.int32)}
            next_state["min_support"] = get_array(half, "min_support", np.int16, 1)
        return next_state

    def _match_all(self, state: Arrays, model: Arrays) -> Steps:
        summary, support = self._summarize_all(state, model)
        half = yield Message(summary, True)
        slots = get_indices(half, "slots", len(self._slot_order))
        if np.bincount(slots, minlength=1).max() > 1:
            raise InputError("the received array 'slots' repeats a slot")
        return {
            "slots": slots,
            "pivot_count": get_indices(half, "pivot_count", len(slots) + 1, 1),
            "partner_vectors": get_array(half, "partner_vectors", np.int8, len(slots), COMPONENT_COUNT),
            "partner_compactness": get_array(half, "partner_compactness", np.int8, len(slots)),
            "support": support,
        }

    def _summarize_all(self, state: Arrays, model: Arrays) -> tuple[Arrays, Array]:
        """Return the final summary, and each meta-cell's support, which is 0 if the partner lacks its population."""
        dataset, embedding = self._dataset, self._get_embedding(model)
        # First, because it may wait for the passes of other runs.
        compactness = compute_compactness(embedding, len(dataset.neighbors))
        graph = Graph(dataset.metacell_components, dataset.neighbors, np.arange(len(dataset.neighbors)))
        sampled_metacells = self._slot_order[state["support_slots"]]
        support = graph.interpolate_values(
            sampled_metacells, state["support"] / SUPPORT_SCALE, 1.0, _INTERPOLATION_STEP_COUNT
        )
        support[support < state["min_support"][0] / SUPPORT_SCALE] = 0
        support[dataset.shared_metacell_count :] = 1
        vectors = graph.smooth_rows(embedding.embed_components(self._dataset.metacell_components), EMBEDDING_OWN_WEIGHT)
        vectors[support == 0] = 0
        if self._selection is not None:
            vectors[~self._selection.metacells] = 0
        summary = {
            "vectors": encode_values(normalize_rows(vectors), UNIT_SCALE, np.int8)[self._slot_order],
            "compactness": encode_values(compactness, UNIT_SCALE, np.int8)[self._slot_order],
            "correlations": model["correlations"],
            "link_agreement": state["link_agreement"],
        }
        return summary, support.astype(np.float16)
