"""Gives each cell outside the sample its components and the nearest meta-cell. It enters no mean and no floor."""

from collections.abc import Callable, Iterator, Mapping
from itertools import count
from math import isqrt
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, map_selected_rows
from fedmatch.datasets.preparation.checkpoints import Checkpoints
from fedmatch.datasets.preparation.components import project_block
from fedmatch.datasets.preparation.denoising import whiten_components
from fedmatch.datasets.preparation.donors import subtract_offsets
from fedmatch.datasets.preparation.model import Embedding
from fedmatch.datasets.preparation.nearest import KeyIndex, measure_distances
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.sampling import EMPTY_HASH
from fedmatch.datasets.preparation.scan import hash_rows
from fedmatch.datasets.preparation.stored_order import Column, Run, sort_cells, write_run
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.residuals import encode_residuals

_LISTING_COUNT = 2
_CLUSTER_COUNT = 32
_CELLS_PER_RUN = 2**17


class Targets(NamedTuple):
    """What the assignment needs of the sample's fit."""

    embedding: Embedding
    centroids: Array
    """int16[meta-cell, component]"""
    denoised_centroids: Array
    metacell_groups: Array
    """The mixed lineage within which the donors of a meta-cell's cells are centred, or -1."""
    call_cells: Callable[[Block], Array] | None
    """Returns the `cell_lineage_masks`, if the dataset has them."""


class _Group:
    """The meta-cells whose cells are centred within one mixed lineage, or else all the others."""

    def __init__(self, targets: Targets, group: int) -> None:
        _, donor_offsets, group_offsets, whitening, self._landmarks = targets.embedding
        self._metacells = np.flatnonzero(targets.metacell_groups == group).astype(np.int32)
        self.offsets = group_offsets[group] if group >= 0 else np.zeros_like(donor_offsets)
        self._point_offsets = whiten_components(
            np.rint(self.offsets.clip(-32767, 32767)).astype(np.int16), whitening
        ).astype(np.float64)
        self._keys = whiten_components(targets.centroids[self._metacells], whitening)
        keys = targets.denoised_centroids[self._metacells] if self._landmarks else self._keys
        self._index = KeyIndex(keys, isqrt(_LISTING_COUNT * len(keys)), _LISTING_COUNT)
        clusters = partition_cells(self._keys, min(_CLUSTER_COUNT, len(keys)), 1, Workers())
        self._cluster_keys = np.rint(compute_centroids(self._keys, clusters)).astype(np.int16)
        self._cluster_index = KeyIndex(self._cluster_keys, 1, 1)

    def center_points(self, points: Array, donors: Array) -> Array:
        return subtract_offsets(points, self._point_offsets, donors)

    def estimate_distances(self, points: Array) -> Array:
        nearest = self._cluster_index.find_keys(points, 1).ravel()
        return measure_distances(points, np.arange(len(points)), self._cluster_keys, nearest)

    def find_metacells(self, points: Array) -> tuple[Array, Array]:
        """Return the meta-cell of each of the whitened and centred `points`, and its squared distance."""
        denoised = points.copy()
        if self._landmarks:
            self._landmarks.shrink_points(denoised)
        nearest = self._index.find_keys(denoised, 1).ravel()
        return self._metacells[nearest], measure_distances(points, np.arange(len(points)), self._keys, nearest)


class _MetacellSearch:
    """Compares a cell's nearest unmixed meta-cell with the nearest one of the mixed lineage that it resembles most."""

    def __init__(self, targets: Targets) -> None:
        self._whitening = targets.embedding.whitening
        groups = {group: _Group(targets, group) for group in np.unique(targets.metacell_groups).tolist()}
        self._unmixed, self._mixed = groups.pop(-1, None), list(groups.values())

    def find_metacells(self, components: Array, donors: Array) -> Array:
        """Return each cell's meta-cell. The `components` of a cell that joins a mixed lineage are centred in place."""
        points = whiten_components(components, self._whitening)
        if self._unmixed:
            metacells, min_distances = self._unmixed.find_metacells(points)
        else:
            metacells, min_distances = np.empty(len(points), np.int32), np.full(len(points), np.iinfo(np.int64).max)
        choices = np.zeros(len(points), np.intp)
        if len(self._mixed) > 1:
            estimates = [group.estimate_distances(group.center_points(points, donors)) for group in self._mixed]
            choices = np.argmin(estimates, axis=0)
        for index, group in enumerate(self._mixed):
            rows = np.flatnonzero(choices == index)
            nearest, distances = group.find_metacells(group.center_points(points.take(rows, axis=0), donors[rows]))
            rows = rows[is_nearer := distances < min_distances[rows]]
            metacells[rows] = nearest[is_nearer]
            components[rows] = subtract_offsets(components.take(rows, axis=0), group.offsets, donors[rows])
        return metacells


def _group_blocks(blocks: Iterator[Arrays]) -> Iterator[list[Arrays]]:
    """Yield the blocks of each run."""
    parts, size = [], 0
    for part in blocks:
        parts.append(part)
        if (size := size + len(part["cell_order"])) >= _CELLS_PER_RUN:
            yield parts
            parts, size = [], 0
    if parts:
        yield parts


def assign_cells(
    source: CellSource,
    donors: Array,
    sample_run: Run,
    targets: Targets,
    metacell_arrays: Arrays,
    columns: Mapping[str, Column],
    checkpoints: Checkpoints,
    workers: Workers,
    *,
    is_sorted: bool,
) -> list[Run]:
    """Return the runs of the cells that `sample_run` lacks. Empty cells get the meta-cell after the last one.

    Without `is_sorted`, the cells of a meta-cell keep the order of their rows.
    """
    runs: list[Run] = []
    while path := checkpoints.find_file(f"run-{len(runs)}"):
        runs.append(Run(path, columns))
    search, embedding = _MetacellSearch(targets), targets.embedding
    centers, scales = metacell_arrays["metacell_components"], metacell_arrays["component_scales"]

    def project_rows(rows: Array, block: Block) -> Arrays:
        arrays = {
            "cell_order": rows.astype(np.int32),
            "cell_hashes": hash_rows(block),
            "cell_donors": donors[rows],
            "cell_components": project_block(block, embedding.model.normalization, embedding.model.projection),
        }
        return arrays | ({"cell_lineage_masks": targets.call_cells(block)} if targets.call_cells else {})

    def write_cells(item: tuple[int, list[Arrays]]) -> Path:
        index, parts = item
        stop_row = int(parts[-1]["cell_order"][-1]) + 1
        arrays = {name: np.concatenate([part.pop(name) for part in parts]) for name in list(parts[0])}
        components = arrays["cell_components"]
        subtract_offsets(components, embedding.donor_offsets, arrays["cell_donors"], components)
        metacells = search.find_metacells(components, arrays["cell_donors"])
        is_empty = arrays["cell_hashes"] == EMPTY_HASH
        metacells[is_empty], components[is_empty], arrays["is_duplicate"] = len(centers), 0, ~is_empty
        order = sort_cells(metacells.astype(np.min_scalar_type(len(centers))), arrays if is_sorted else {})
        arrays = {name: array.take(order, axis=0) for name, array in arrays.items() if name in columns}
        offsets = compute_offsets(np.bincount(np.minimum(metacells, len(centers) - 1), minlength=len(centers)))
        deviations = metacell_arrays["component_deviations"]
        arrays["cell_residuals"] = encode_residuals(arrays["cell_components"], scales, offsets, centers, deviations)
        return write_run(checkpoints, f"run-{index}", metacells[order], arrays, stop_row)

    is_pending = np.ones(source.cell_count, bool)
    is_pending[: runs[-1].stop_row if runs else 0] = False
    is_pending[sample_run.read_rows("cell_order", 0, sample_run.cell_count).view(np.int32)] = False
    blocks = map_selected_rows(source, project_rows, is_pending, workers, "Assigning cells")
    items = zip(count(len(runs)), _group_blocks(blocks))
    return runs + [Run(path, columns) for path in workers.map_stream(write_cells, items)]
