"""A site's part of the alignment. Sites store its parameters, so the arithmetic of `Embedding` is part of a format."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.atlas.alignment.schema import AXIS_SHAPES, NO_POPULATION, PIVOT_COUNT, shift_directions
from fedmatch.numerics.embedding import DIMENSION_COUNT, CellEmbedder, Components
from fedmatch.numerics.vectors import average_columns, average_groups, normalize_rows, transform_rows


class Populations(Components, Protocol):
    """The parts of a prepared dataset that the alignment reads."""

    @property
    def shared_metacell_count(self) -> int: ...
    @property
    def metacell_populations(self) -> Array: ...


class RunAxes(NamedTuple):
    """What the alignment needs of a run's result."""

    mean: Array
    loadings: Array
    metacell_weight: Array
    pivot_metacells: Array
    """A sample, which has the same pairs at both sites."""


def extract_axes(result: Arrays, pivot_count: int) -> RunAxes:
    """The pivots are the first `pivot_count` pairs."""
    pivots = result["pair_metacells"][: pivot_count : pivot_count // PIVOT_COUNT + 1].copy()
    return RunAxes(result["embedding_mean"], result["embedding_loadings"], result["embedding_metacell_weight"], pivots)


def get_shared_populations(dataset: Populations) -> Array:
    """Return the population of each shared meta-cell. Those populations come first, and have no local meta-cell."""
    return np.array(dataset.metacell_populations[: dataset.shared_metacell_count])


def average_populations(dataset: Populations, values: Array) -> Array:
    """Return the mean of each shared population. `values` starts with a row for each shared meta-cell."""
    populations = get_shared_populations(dataset)
    return average_groups(values[: len(populations)], populations, int(populations.max()) + 1)


def summarize_dataset(
    dataset: Populations,
    runs: Sequence[RunAxes],
    reference: Array | None,
    reference_version: int = 0,
    alignment: Arrays | None = None,
) -> Arrays:
    """Return the summary that `schema.is_valid_summary` describes."""
    populations, means = get_shared_populations(dataset), average_populations(dataset, dataset.metacell_components)
    pivot_populations = np.full((len(runs), PIVOT_COUNT), NO_POPULATION, np.uint8)
    for row, run in zip(pivot_populations, runs, strict=True):
        row[: len(run.pivot_metacells)] = populations[run.pivot_metacells]
    return {
        "shares": (np.bincount(populations) / len(populations)).astype(np.float32),
        "scores": np.stack([transform_rows(means - run.mean, run.loadings) for run in runs]),
        "pivot_populations": pivot_populations,
        "reference": np.zeros((len(means), DIMENSION_COUNT), np.float32) if reference is None else reference,
        "reference_version": np.array([reference_version], np.int32),
        **{name: alignment[name] if alignment else np.zeros(shape, np.float32) for name, shape in AXIS_SHAPES.items()},
    }


class Embedding:
    """Maps a dataset's components to unit vectors in the atlas's axes: the mean over its runs, and then the shifts."""

    def __init__(self, dataset: Populations, runs: Sequence[RunAxes], alignment: Arrays) -> None:
        self._dataset, self._alignment, self._metacell_weight = dataset, alignment, runs[0].metacell_weight
        loadings = [transform_rows(run.loadings, item) for run, item in zip(runs, alignment["rotations"], strict=True)]
        intercepts = [transform_rows(run.mean[None], item)[0] for run, item in zip(runs, loadings, strict=True)]
        self._loadings = average_columns(np.reshape(loadings, (len(runs), -1))).reshape(-1, DIMENSION_COUNT)
        self._offset = average_columns(alignment["offsets"] - np.stack(intercepts))

    def _shift_scores(self, scores: Array) -> Array:
        directions = normalize_rows(scores + self._offset)
        for shifts in self._alignment["shifts"]:
            directions = shift_directions(directions, self._alignment["centroids"], shifts)
        return directions

    def embed_components(self, components: Array) -> Array:
        return self._shift_scores(transform_rows(components, self._loadings))

    def embed_populations(self) -> Array:
        return self.embed_components(average_populations(self._dataset, self._dataset.metacell_components))

    def create_cell_embedder(self) -> Callable[[Array], Array]:
        """Return a function like `CellEmbedder.embed_cells`.

        As in a run, a cell is drawn towards its meta-cell, and an empty cell is at the origin.
        """
        parameters = {
            "embedding_mean": np.zeros(len(self._loadings), np.float32),
            "embedding_loadings": self._loadings / (1 + self._metacell_weight),
            "embedding_metacell_weight": self._metacell_weight,
        }
        embedder = CellEmbedder(self._dataset, parameters)

        def embed_cells(indices: Array) -> Array:
            scores = embedder.embed_cells(indices)
            return np.where(scores.any(axis=1, keepdims=True), self._shift_scores(scores), np.float32(0))

        return embed_cells
