"""The cell-level result, in three passes: the meta-cells' candidates, the cells' choices, and their confidence."""

from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays, release_pages
from fedmatch.lineages.names import FULL_MASK
from fedmatch.lineages.reasons import MATCHED, NO_COUNTERPART
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.populations import decode_populations
from fedmatch.method.site.candidates import CandidateSearch
from fedmatch.method.site.choice import choose_pairs, create_projection
from fedmatch.method.site.confidence import Metacells, collect_evidence, judge_choices
from fedmatch.method.site.dataset import CalledDataset, SiteDataset
from fedmatch.method.site.partners import build_partner_table
from fedmatch.method.site.votes import Voter, measure_conflicts
from fedmatch.numerics.embedding import split_metacells
from fedmatch.numerics.kernels import allocate_aligned
from fedmatch.numerics.vectors import transform_rows

_DISTANCE_SAMPLE_SIZE = 2000


class Part(NamedTuple):
    """The meta-cells that take part in a run."""

    dataset: SiteDataset
    reasons: Array
    """uint8[meta-cell of the whole dataset]: `MATCHED` for those."""
    masks: Array
    """Their permitted lineages, or zeros to ignore those."""


class _Chunk(NamedTuple):
    """Consecutive meta-cells of the part, and the cells of the whole dataset from their first to their last."""

    metacells: slice
    cells: slice
    bounds: Array
    """The start and the stop of each meta-cell's non-empty cells, relative to `cells`."""


def _list_chunks(dataset: CalledDataset, is_kept: Array) -> list[_Chunk]:
    offsets = np.array(dataset.metacell_offsets, np.int64)
    offsets[-1] -= dataset.empty_cell_count
    bounds = np.column_stack([offsets[:-1][is_kept], offsets[1:][is_kept]])
    return [
        _Chunk(rows, slice(bounds[rows.start, 0], bounds[rows.stop - 1, 1]), bounds[rows] - bounds[rows.start, 0])
        for rows in split_metacells(bounds[:, 0])
    ]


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
        self._chunks = _list_chunks(dataset, part.reasons == MATCHED)
        search = self._find_candidates()
        self._candidates = search.candidates
        self._chunk_choices, self._means = self._choose_pairs(search)

    def judge_cells(self, is_matched: Array) -> tuple[Array, Array]:
        """Return each cell's pair number, 0 if it is unmatched, and its code.

        `is_matched` says for each population of the part whether its cells may be matched.
        """
        neighbors, populations = self._part.dataset.neighbors, self._part.dataset.metacell_populations
        evidence = collect_evidence(self._state, self._table, self._means, is_matched)
        masks, offsets = self._dataset.cell_lineage_masks, self._dataset.metacell_offsets
        if masks is None or not self._state["partner_lineages"].any():
            masks = np.zeros(0, np.uint16)
        pair_numbers = np.zeros(offsets[-1], np.min_scalar_type(len(self._pair_metacells)))
        reasons = self._part.reasons
        codes = np.repeat(np.where(reasons == MATCHED, np.uint8(NO_COUNTERPART), reasons), np.diff(offsets))

        def judge_chunk(chunk: _Chunk, choices: Array) -> None:
            rows, cells, bounds = chunk
            _prefetch_rows(self._table[rows])
            _prefetch_rows(self._means[rows])
            metacells = Metacells(bounds, self._candidates[rows], neighbors[rows], populations[rows])
            pair_numbers[cells] = judge_choices(choices, masks[cells], metacells, evidence, codes[cells])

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

    def _find_candidates(self) -> CandidateSearch:
        dataset, masks, voter = self._part.dataset, self._part.masks, self._create_voter()
        populations, mean = dataset.metacell_populations, self._state["mean"]
        search = CandidateSearch(
            dataset.metacell_components, mean, self._loadings, dataset.neighbors, self._table, self._pair_metacells
        )
        keys = populations.astype(np.uint16) * (FULL_MASK + 1) + masks
        order = np.argsort(keys, kind="stable").astype(np.uint32)
        groups = sorted(np.split(order, np.flatnonzero(np.diff(keys[order])) + 1), key=len, reverse=True)
        terms = [voter.get_terms(populations[group[0]], masks[group[0]]) for group in groups]
        self._map_items(search.find_candidates, groups, terms)
        return search

    def _choose_pairs(self, search: CandidateSearch) -> tuple[list[Array], Array]:
        """Return the choices of each chunk, and the mean direction of each meta-cell's chosen partners."""
        projection = create_projection(self._loadings, self._dataset.component_deviations)
        means = allocate_aligned(self._table.shape, np.int32)

        def choose_chunk(chunk: _Chunk) -> Array:
            rows, residuals = chunk.metacells, self._dataset.cell_residuals[chunk.cells]
            _prefetch_rows(self._table[rows])
            vectors, candidates = search.vectors[rows], search.candidates[rows]
            choices = choose_pairs(residuals, chunk.bounds, vectors, candidates, self._table, projection, means[rows])
            release_pages(residuals)
            return choices

        return self._map_items(choose_chunk, self._chunks), means
