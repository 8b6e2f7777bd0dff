"""The cell-level result, in two passes over chunks of cells: their choices, and the confidence in those."""

from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays, list_ranges, release_pages
from fedmatch.lineages.names import FULL_MASK
from fedmatch.lineages.reasons import MATCHED, NO_COUNTERPART
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import decode_populations
from fedmatch.method.site.candidates import CandidateSearch
from fedmatch.method.site.choice import MEAN_WIDTH, Chooser
from fedmatch.method.site.confidence import collect_evidence, judge_choices
from fedmatch.method.site.dataset import CalledDataset, SiteDataset
from fedmatch.method.site.groups import GroupEmbedder, Groups, find_group_offsets
from fedmatch.method.site.partners import build_partner_table
from fedmatch.method.site.votes import Voter, measure_conflicts
from fedmatch.numerics.embedding import split_metacells
from fedmatch.numerics.kernels import allocate_aligned
from fedmatch.numerics.vectors import transform_rows

_DISTANCE_SAMPLE_SIZE = 2000
_SAMPLED_RANGE_COUNT, _SAMPLED_RANGE_LENGTH, _SAMPLE_STRIDE = 16, 1024, 16


class Part(NamedTuple):
    """The meta-cells that take part in a run."""

    dataset: SiteDataset
    reasons: Array
    """uint8[meta-cell of the whole dataset]: `MATCHED` for those."""
    masks: Array
    """Their permitted lineages, or zeros to ignore those."""


class _Chunk(NamedTuple):
    """Consecutive groups of the part, and the cells of the whole dataset from their first to their last."""

    groups: Groups
    metacells: slice
    cells: slice


class _ChunkChoices(NamedTuple):
    candidate_rows: Array
    choices: Array


def _list_chunks(dataset: CalledDataset, part: Part) -> list[_Chunk]:
    cell_offsets, is_kept = np.array(dataset.metacell_offsets, np.int64), part.reasons == MATCHED
    cell_offsets[-1] -= dataset.empty_cell_count
    bounds = np.column_stack([cell_offsets[:-1][is_kept], cell_offsets[1:][is_kept]])
    keys = part.dataset.metacell_populations.astype(np.uint32) * (FULL_MASK + 1) + part.masks
    offsets, chunks = find_group_offsets(keys, bounds), []
    for groups in split_metacells(bounds[offsets[:-1], 0]):
        start, stop = offsets[[groups.start, groups.stop]].tolist()
        cells = slice(bounds[start, 0], bounds[stop - 1, 1])
        chunk_groups = Groups(offsets[groups.start : groups.stop + 1] - start, bounds[start:stop] - cells.start, start)
        chunks.append(_Chunk(chunk_groups, slice(start, stop), cells))
    return chunks


def _prefetch_rows(rows: Array) -> None:
    """Load `rows` into the cache in order. A kernel visits them in the order of the graph, and would wait for each."""
    rows.max()


class CellChoices:
    """The choices of the cells of the whole `dataset`. `pair_metacells` has each pair's meta-cell in `part`."""

    def __init__(
        self, dataset: CalledDataset, part: Part, pair_metacells: Array, final_state: Arrays, executor: Executor | None
    ) -> None:
        self._dataset, self._part, self._pair_metacells, self._state = dataset, part, pair_metacells, final_state
        self._executor = executor
        self._loadings = (final_state["loadings"] * final_state["weights"])[:, :CHOICE_DIMENSION_COUNT]
        self._table = build_partner_table(final_state, pair_metacells, len(part.masks))
        self._chunks = _list_chunks(dataset, part)
        self._means = allocate_aligned((len(self._table), MEAN_WIDTH), np.int16)
        """The mean direction of the partners that each meta-cell's cells have chosen."""
        self._chunk_choices = self._choose_pairs()

    def judge_cells(self, is_matched: Array) -> tuple[Array, Array]:
        """Return each cell's pair number, 0 if it is unmatched, and its code.

        `is_matched` says for each population of the part whether its cells may be matched.
        """
        evidence = collect_evidence(self._state, self._table, self._means, is_matched)
        masks, offsets = self._dataset.cell_lineage_masks, self._dataset.metacell_offsets
        if masks is None or not self._state["partner_lineages"].any():
            masks = np.zeros(0, np.uint16)
        pair_numbers = np.zeros(offsets[-1], np.min_scalar_type(len(self._pair_metacells)))
        reasons = self._part.reasons
        codes = np.repeat(np.where(reasons == MATCHED, np.uint8(NO_COUNTERPART), reasons), np.diff(offsets))

        def judge_chunk(chunk: _Chunk, choices: _ChunkChoices) -> None:
            groups, metacells, cells = chunk
            _prefetch_rows(self._means[metacells])
            pair_numbers[cells] = judge_choices(
                evidence, groups, self._part.dataset, *choices, masks[cells], codes[cells]
            )

        self._map_items(judge_chunk, self._chunks, self._chunk_choices)
        return pair_numbers, codes

    def _map_items(self, function: Callable[..., Any], *items: Iterable[Any]) -> list[Any]:
        return list(self._executor.map(function, *items) if self._executor else map(function, *items))

    def _create_voter(self) -> Voter:
        state, components = self._state, self._part.dataset.metacell_components
        partner = decode_populations(state, state["population_links"].shape[1])
        conflicts = measure_conflicts(state["partner_lineages"], state["partner_populations"], len(partner.shares))
        sample = components[:: -(-len(components) // _DISTANCE_SAMPLE_SIZE)] - state["mean"]
        return Voter(transform_rows(sample, self._loadings), partner, state["link_similarities"], conflicts)

    def _sample_residuals(self) -> Array:
        """The rows come from a few ranges, because a read of one row costs as much as one of thousands."""
        count = int(self._dataset.metacell_offsets[-1]) - self._dataset.empty_cell_count
        ranges = list_ranges(count, -(-count // _SAMPLED_RANGE_COUNT))
        residuals = self._dataset.cell_residuals
        return np.vstack(
            [
                residuals[cells.start : min(cells.start + _SAMPLED_RANGE_LENGTH, cells.stop)][::_SAMPLE_STRIDE]
                for cells in ranges
            ]
        )

    def _choose_pairs(self) -> list[_ChunkChoices]:
        graph, voter = self._part.dataset, self._create_voter()
        loadings = self._loadings * (1 + METHOD.metacell_weight)
        embedder = GroupEmbedder(graph.metacell_components, self._state["mean"], loadings)
        chooser = Chooser(self._loadings, self._sample_residuals(), self._dataset.component_deviations, self._table)
        search = CandidateSearch(graph.neighbors, self._table, self._pair_metacells, chooser.residual_variance)

        def choose_chunk(chunk: _Chunk) -> _ChunkChoices:
            groups, metacells, cells = chunk
            vectors, centers = embedder.embed_groups(groups)
            firsts = groups.offsets[:-1] + groups.first_metacell
            biases = voter.compute_biases(centers, graph.metacell_populations[firsts], self._part.masks[firsts])
            _prefetch_rows(self._table[metacells].view(np.int32))
            candidates = search.find_candidates(groups, vectors, centers, biases)
            residuals = self._dataset.cell_residuals[cells]
            choices = chooser.choose_pairs(groups, vectors, centers, candidates, residuals, self._means[metacells])
            release_pages(residuals)
            return _ChunkChoices(candidates.rows, choices)

        return self._map_items(choose_chunk, self._chunks)
