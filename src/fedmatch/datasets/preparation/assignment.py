"""Gives each cell outside the sample its components and the nearest meta-cell. It enters no mean and no floor."""

from collections.abc import Callable, Iterator, Mapping
from itertools import count
from math import isqrt
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, map_blocks
from fedmatch.datasets.preparation.checkpoints import Checkpoints
from fedmatch.datasets.preparation.components import project_block
from fedmatch.datasets.preparation.denoising import whiten_components
from fedmatch.datasets.preparation.donors import subtract_offsets
from fedmatch.datasets.preparation.model import Embedding
from fedmatch.datasets.preparation.nearest import KeyIndex, measure_distances
from fedmatch.datasets.preparation.sampling import EMPTY_HASH, Sampling
from fedmatch.datasets.preparation.scan import hash_rows
from fedmatch.datasets.preparation.stored_order import Column, Run, write_run
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.residuals import encode_residuals

_LISTING_COUNT = 2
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


class _MetacellSearch:
    """A cell of a mixed lineage is stored without its donor's offset, so each lineage is tried with its own."""

    def __init__(self, targets: Targets) -> None:
        self._embedding = targets.embedding
        self._keys = whiten_components(targets.centroids, targets.embedding.whitening)
        self._groups, keys = [], targets.denoised_centroids if targets.embedding.landmarks else self._keys
        for group in np.unique(targets.metacell_groups).tolist():
            metacells = np.flatnonzero(targets.metacell_groups == group).astype(np.int32)
            index = KeyIndex(keys[metacells], isqrt(_LISTING_COUNT * len(metacells)), _LISTING_COUNT)
            self._groups.append((group, metacells, index))

    def find_metacells(self, components: Array, donors: Array) -> tuple[Array, Array]:
        """Return each cell's meta-cell, and its components as that meta-cell stores them."""
        result, stored = np.empty(len(components), np.int32), np.empty_like(components)
        min_distances = np.full(len(components), np.iinfo(np.int64).max)
        for group, metacells, index in self._groups:
            centered = (
                components if group < 0 else subtract_offsets(components, self._embedding.group_offsets[group], donors)
            )
            points = whiten_components(centered, self._embedding.whitening)
            denoised = points.copy()
            if self._embedding.landmarks:
                self._embedding.landmarks.shrink_points(denoised)
            nearest = metacells[index.find_keys(denoised, 1)[:, 0]]
            if len(self._groups) == 1:
                return nearest, centered
            distances = measure_distances(points, np.arange(len(points)), self._keys, nearest)
            rows = np.flatnonzero(distances < min_distances)
            result[rows], stored[rows], min_distances[rows] = nearest[rows], centered[rows], distances[rows]
        return result, stored


def _group_blocks(blocks: Iterator[tuple[int, Arrays]], cell_count: int) -> Iterator[tuple[int, list[Arrays]]]:
    """Yield the row at which each run stops, and its blocks."""
    parts, size = [], 0
    for stop_row, part in blocks:
        parts.append(part)
        size += len(part["cell_order"])
        if size >= _CELLS_PER_RUN or stop_row == cell_count:
            yield stop_row, parts
            parts, size = [], 0


def assign_cells(
    source: CellSource,
    donors: Array,
    sampling: Sampling,
    targets: Targets,
    metacell_arrays: Arrays,
    columns: Mapping[str, Column],
    checkpoints: Checkpoints,
    workers: Workers,
) -> list[Run]:
    """Return the runs of the cells that `sampling` omits. Empty cells get the meta-cell after the last one."""
    runs: list[Run] = []
    while path := checkpoints.find_file(f"run-{len(runs)}"):
        runs.append(Run(path, columns))
    search, embedding = _MetacellSearch(targets), targets.embedding
    centers, scales = metacell_arrays["metacell_components"], metacell_arrays["component_scales"]

    def project_rows(rows: slice, block: Block) -> tuple[int, Arrays]:
        hashes = hash_rows(block)
        indices = np.flatnonzero(~sampling.select_cells(hashes, donors[rows]))
        block = block.take_rows(indices)
        arrays = {
            "cell_order": (indices + rows.start).astype(np.int32),
            "cell_hashes": hashes[indices],
            "cell_donors": donors[rows][indices],
            "cell_components": project_block(block, embedding.model.normalization, embedding.model.projection),
        }
        return rows.stop, arrays | ({"cell_lineage_masks": targets.call_cells(block)} if targets.call_cells else {})

    def write_cells(item: tuple[int, tuple[int, list[Arrays]]]) -> Path:
        index, (stop_row, parts) = item
        arrays = {name: np.concatenate([part.pop(name) for part in parts]) for name in list(parts[0])}
        corrected = subtract_offsets(arrays["cell_components"], embedding.donor_offsets, arrays["cell_donors"])
        metacells, arrays["cell_components"] = search.find_metacells(corrected, arrays["cell_donors"])
        is_empty = arrays["cell_hashes"] == EMPTY_HASH
        metacells[is_empty], arrays["cell_components"][is_empty], arrays["is_duplicate"] = len(centers), 0, ~is_empty
        order = np.argsort(metacells.astype(np.min_scalar_type(len(centers))), kind="stable")
        arrays = {name: array.take(order, axis=0) for name, array in arrays.items() if name in columns}
        offsets = compute_offsets(np.bincount(np.minimum(metacells, len(centers) - 1), minlength=len(centers)))
        deviations = metacell_arrays["component_deviations"]
        arrays["cell_residuals"] = encode_residuals(arrays["cell_components"], scales, offsets, centers, deviations)
        return write_run(checkpoints, f"run-{index}", metacells[order], arrays, stop_row)

    blocks = map_blocks(source, project_rows, workers, "Assigning cells", runs[-1].stop_row if runs else 0)
    items = zip(count(len(runs)), _group_blocks(blocks, source.cell_count))
    return runs + [Run(path, columns) for path in workers.map_stream(write_cells, items)]
