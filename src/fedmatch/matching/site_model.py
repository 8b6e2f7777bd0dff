"""A site's part of the method: its messages in each round, and the cell-level result."""

from collections.abc import Generator, Iterator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.matching.cells import embed_rows, find_nearest_pairs
from fedmatch.matching.dataset import SiteDataset
from fedmatch.matching.pls import COMPONENT_COUNT, Block, align_scores
from fedmatch.matching.schedule import FINAL_ROUND_INDEX
from fedmatch.matching.vectors import divide_safely, normalize_rows, quantize_rows, smooth_rows, standardize_columns
from fedmatch.numerics import multiply_matrices
from fedmatch.protocol.spec import Side, Spec

UNMATCHED, PROPAGATED, PIVOT = 0, 1, 2
CORRELATION_SCALE = 10_000
_METACELLS_PER_CHUNK = 2048


class Message(NamedTuple):
    arrays: Arrays
    is_summary: bool


class SiteModel:
    """The computation of one site in one run. `slot_order[slot]` is the meta-cell at that slot."""

    def __init__(self, dataset: SiteDataset, side: Side, spec: Spec, slot_order: Array) -> None:
        self._dataset = dataset
        self._side = side
        self._spec = spec
        self._slot_order = slot_order

    def run_round(self, round_index: int, state: Arrays) -> Generator[Message, Arrays, Arrays]:
        """Yield the messages of one round and return the next state.

        The caller sends the partner's arrays after each step, and this site's half after the summary.
        """
        sample = self._slot_order
        if round_index < FINAL_ROUND_INDEX:
            sample = sample[: self._spec.parameters.sample_size]
        if round_index == 0:
            half = yield Message({"vectors": quantize_rows(self._summarize_links()[sample])}, True)
            return half

        model = yield from self._refine_model(state)
        embedding = smooth_rows(self._embed_metacells(model), self._dataset.neighbors, 0.7)
        correlations = np.rint(model["correlations"] * CORRELATION_SCALE).astype(np.int16)
        half = yield Message({"vectors": quantize_rows(embedding[sample]), "correlations": correlations}, True)
        return model | half

    def get_pair_metacells(self, final_state: Arrays) -> Array:
        return self._slot_order[final_state["slots"]].astype(np.int32)

    def match_cells(self, final_state: Arrays) -> Arrays:
        """Return each cell's pair (-1 if unmatched), status and score, in the dataset's stored cell order."""
        offsets, neighbors = self._dataset.metacell_offsets, np.array(self._dataset.neighbors, np.int32)
        metacell_pairs = np.full(len(neighbors), -1, np.int32)
        metacell_pairs[self.get_pair_metacells(final_state)] = np.arange(len(final_state["slots"]))
        partner_vectors = normalize_rows(final_state["partner_vectors"].astype(np.float32))
        pairs, scores = np.empty(offsets[-1], np.int32), np.empty(offsets[-1], np.float32)
        for first, chunk_offsets, embedding in self._embed_chunks(final_state):
            cells = slice(offsets[first], offsets[first] + len(embedding))
            find_nearest_pairs(
                embedding, chunk_offsets, first, neighbors, metacell_pairs, partner_vectors, pairs[cells], scores[cells]
            )
        is_pivot = (pairs == np.repeat(metacell_pairs, np.diff(offsets))) & (pairs < final_state["pivot_count"][0])
        status = np.where(pairs < 0, UNMATCHED, np.where(is_pivot, PIVOT, PROPAGATED)).astype(np.uint8)
        return {"pair": pairs, "status": status, "score": scores.astype(np.float16)}

    def embed_cells(self, final_state: Arrays) -> Array:
        """Return each cell's coordinates in the joint embedding, in the dataset's stored cell order."""
        return np.concatenate([embedding for _, _, embedding in self._embed_chunks(final_state)])

    def _summarize_links(self) -> Array:
        feature_indices = {name: index for index, name in enumerate(self._dataset.linkable_features)}
        columns = [
            self._dataset.linkable_values[[feature_indices[name] for name in link.get_features(self._side)]].sum(axis=0)
            for link in self._spec.links
        ]
        values = standardize_columns(smooth_rows(np.stack(columns, axis=1), self._dataset.neighbors, 0.3))
        return values - values.mean(axis=1, keepdims=True)

    def _refine_model(self, state: Arrays) -> Generator[Message, Arrays, Arrays]:
        """Run one PLS pass on the pivots of `state` and return the affine map into the joint embedding."""
        components = self._dataset.metacell_components
        block = Block(components[self._slot_order[state["slots"][: state["pivot_count"][0]]]])
        if self._side == "protein":
            initial_loadings = state.get("loadings", np.eye(components.shape[1], COMPONENT_COUNT))
            yield Message({"scores": block.encode_scores(initial_loadings)}, False)
            rna_scores = (yield Message({}, False))["scores"]
            loadings = block.fit_loadings(rna_scores)
            protein_scores = block.encode_scores(loadings)
            yield Message({"scores": protein_scores}, False)
        else:
            loadings = block.fit_loadings((yield Message({}, False))["scores"])
            rna_scores = block.encode_scores(loadings)
            yield Message({"scores": rna_scores}, False)
            protein_scores = (yield Message({}, False))["scores"]
        protein_rotation, rna_rotation, correlations = align_scores(protein_scores, rna_scores)
        loadings = multiply_matrices(loadings, protein_rotation if self._side == "protein" else rna_rotation)
        weights = divide_safely(
            np.sqrt(correlations / (1.02 - correlations)), block.compute_scores(loadings).std(axis=0)
        )
        return {"loadings": loadings, "weights": weights, "mean": block.mean, "correlations": correlations}

    def _embed_metacells(self, model: Arrays) -> Array:
        return multiply_matrices(
            self._dataset.metacell_components - model["mean"], model["loadings"] * model["weights"]
        )

    def _embed_chunks(self, model: Arrays) -> Iterator[tuple[int, Array, Array]]:
        """Yield each chunk's first meta-cell, its cell offsets from 0 and its cells' embedding."""
        loadings = model["loadings"] * model["weights"]
        shifts = (0.5 * self._embed_metacells(model) - multiply_matrices(model["mean"][None], loadings)).astype(
            np.float32
        )
        cell_loadings = (loadings * self._dataset.component_scales[:, None]).astype(np.float32)
        for first in range(0, len(shifts), _METACELLS_PER_CHUNK):
            offsets = self._dataset.metacell_offsets[first : first + _METACELLS_PER_CHUNK + 1]
            components = np.array(self._dataset.cell_components[offsets[0] : offsets[-1]])
            chunk_offsets = np.array(offsets - offsets[0], np.int64)
            embedding = np.empty((len(components), loadings.shape[1]), np.float32)
            embed_rows(components, chunk_offsets, cell_loadings, shifts[first:], embedding)
            yield first, chunk_offsets, embedding
