"""The cell-level result, in two passes over chunks of cells: their choices, and the confidence in those."""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays, list_ranges, release_pages
from fedmatch.lineages.names import FULL_MASK
from fedmatch.lineages.reasons import MATCHED, NO_COUNTERPART
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import decode_populations
from fedmatch.method.site.candidates import CANDIDATE_COUNT, CandidateSearch
from fedmatch.method.site.choice import MEAN_WIDTH, Chooser
from fedmatch.method.site.confidence import collect_evidence, judge_choices
from fedmatch.method.site.dataset import CalledDataset, SiteDataset
from fedmatch.method.site.groups import GroupEmbedder, Groups, find_group_offsets
from fedmatch.method.site.partners import build_partner_table
from fedmatch.method.site.votes import Voter, measure_conflicts
from fedmatch.numerics.embedding import split_metacells
from fedmatch.numerics.kernels import allocate_aligned
from fedmatch.numerics.segments import ReadCells
from fedmatch.numerics.vectors import transform_rows

_DISTANCE_SAMPLE_SIZE = 2000
_SAMPLED_RANGE_COUNT, _SAMPLED_RANGE_LENGTH, _SAMPLE_STRIDE = 16, 1024, 16


class Part(NamedTuple):
    """The meta-cells that take part in a run."""

    dataset: SiteDataset
    reasons: Array
    """uint8[meta-cell of the whole dataset]: `MATCHED` for those."""
    masks: Array
    """The permitted lineages of the meta-cells, or zeros to ignore those."""


def _find_groups(dataset: CalledDataset, part: Part) -> Groups:
    """Return all groups of `part`, with bounds in the cells of the whole `dataset`."""
    offsets, is_kept = np.array(dataset.metacell_offsets, np.int64), part.reasons == MATCHED
    offsets[-1] -= dataset.empty_cell_count
    bounds = np.column_stack([offsets[:-1], offsets[1:]]).compress(is_kept, axis=0)
    keys = part.dataset.metacell_populations.astype(np.uint32) * (FULL_MASK + 1) + part.masks
    return Groups(find_group_offsets(keys, bounds), bounds, 0)


class CellChoices:
    """The choices of the cells of the whole `dataset`. `pair_metacells` has each pair's meta-cell in `part`."""

    def __init__(
        self, dataset: CalledDataset, part: Part, pair_metacells: Array, final_state: Arrays, executor: Executor | None
    ) -> None:
        self._dataset, self._part, self._pair_metacells, self._state = dataset, part, pair_metacells, final_state
        self._executor = executor
        self._loadings = (final_state["loadings"] * final_state["weights"])[:, :CHOICE_DIMENSION_COUNT]
        self._table = build_partner_table(final_state, pair_metacells, len(part.masks))
        self._groups = groups = _find_groups(dataset, part)
        self._starts, self._stops = groups.bounds[groups.offsets[:-1], 0], groups.bounds[groups.offsets[1:] - 1, 1]
        """The bounds of each group's cells."""
        self._candidate_rows = np.empty((len(self._starts), CANDIDATE_COUNT), np.uint32)
        self._choices = np.empty(dataset.metacell_offsets[-1], np.uint16)
        self._means = allocate_aligned((len(self._table), MEAN_WIDTH), np.int16)
        """The mean direction of the partners that each meta-cell's cells have chosen."""
        self._choose_pairs()

    def create_judge(self, is_matched: Array) -> ReadCells:
        """Return a function of a range of cells that returns their pair numbers, 0 if unmatched, and their codes.

        `is_matched` says for each population of the part whether its cells may be matched.
        """
        evidence = collect_evidence(self._state, self._table, self._means, is_matched)
        masks, offsets = self._dataset.cell_lineage_masks, self._dataset.metacell_offsets
        if masks is None or not self._state["partner_lineages"].any():
            masks = np.zeros(0, np.uint16)
        reasons = np.where(self._part.reasons == MATCHED, np.uint8(NO_COUNTERPART), self._part.reasons)
        firsts = np.flatnonzero(np.r_[True, reasons[1:] != reasons[:-1]])
        run_reasons, run_offsets = reasons[firsts], np.append(offsets[firsts], offsets[-1])

        def judge_cells(cells: slice) -> tuple[Array, Array]:
            codes = run_reasons.repeat(np.diff(np.minimum(np.maximum(run_offsets, cells.start), cells.stop)))
            indices = slice(self._stops.searchsorted(cells.start, "right"), self._starts.searchsorted(cells.stop))
            groups = self._groups.select_groups(indices, cells)
            rows, choices = self._candidate_rows[indices], self._choices[cells]
            return judge_choices(evidence, groups, self._part.dataset, rows, choices, masks[cells], codes), codes

        return judge_cells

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

    def _choose_pairs(self) -> None:
        graph, voter = self._part.dataset, self._create_voter()
        loadings = self._loadings * (1 + METHOD.metacell_weight)
        embedder = GroupEmbedder(graph.metacell_components, self._state["mean"], loadings)
        chooser = Chooser(self._loadings, self._sample_residuals(), self._dataset.component_deviations, self._table)
        search = CandidateSearch(graph.neighbors, self._table, self._pair_metacells, chooser.residual_variance)

        def choose_chunk(indices: slice) -> None:
            cells = slice(self._starts[indices.start], self._stops[indices.stop - 1])
            groups, firsts = self._groups.select_groups(indices, cells), self._groups.offsets[indices]
            vectors, centers = embedder.embed_groups(groups)
            biases = voter.compute_biases(centers, graph.metacell_populations[firsts], self._part.masks[firsts])
            candidates = search.find_candidates(groups, vectors, centers, biases)
            residuals, means = self._dataset.cell_residuals[cells], self._means[groups.metacells]
            self._choices[cells] = chooser.choose_pairs(groups, vectors, centers, candidates, residuals, means)
            self._candidate_rows[indices] = candidates.rows
            release_pages(residuals)

        list((self._executor.map if self._executor else map)(choose_chunk, split_metacells(self._starts)))
