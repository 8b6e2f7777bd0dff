"""The sampling frame: the denoised meta-cells from which a site draws the sample of each early round."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.graph import Graph
from fedmatch.method.pls import compute_whitening
from fedmatch.method.sampling import compute_sampling_weights, draw_sample
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.wire import encode_values
from fedmatch.numerics.vectors import divide_safely, transform_rows
from fedmatch.protocol.spec import Side, Spec

EMBEDDING_OWN_WEIGHT = 0.65
"""The weight of a meta-cell itself when its embedding is smoothed on the graph."""
_OWN_WEIGHT = 0.5
_REGRESSION_WEIGHT = 0.4
_REGRESSION_RIDGE = 0.1
_FRAME_FACTOR = 4
_LINKS_PER_CHUNK = 32
_OUTLIER_COUNT = 2
_METACELLS_PER_OUTLIER = 1000
_MASS_SCALE = 64
_GOLDEN_RATIO = 0.6180339887498949


class Frame:
    """The first `4 * sample_size` slots. Row `i` of each attribute belongs to slot `i`; float16 halves their memory."""

    def __init__(self, dataset: SiteDataset, side: Side, spec: Spec, slot_order: Array) -> None:
        self._sample_size = spec.parameters.sample_size or len(slot_order)
        metacells = slot_order[: _FRAME_FACTOR * self._sample_size]
        graph = Graph(dataset.metacell_components, dataset.neighbors, metacells)
        self.components = graph.smooth_rows(dataset.metacell_components, EMBEDDING_OWN_WEIGHT).astype(np.float16)
        self._weights = compute_sampling_weights(graph.smooth_rows(dataset.metacell_components, _OWN_WEIGHT))

        centered = dataset.metacell_components[metacells]
        centered -= centered.mean(axis=0, dtype=np.float64)
        basis = transform_rows(centered, compute_whitening(centered, _REGRESSION_RIDGE))
        feature_indices = {name: index for index, name in enumerate(dataset.linkable_features)}
        features = [[feature_indices[name] for name in link.get_features(side)] for link in spec.links]
        chunks = (features[start : start + _LINKS_PER_CHUNK] for start in range(0, len(features), _LINKS_PER_CHUNK))
        self.links = np.hstack([_denoise_links(dataset, chunk, graph, metacells, basis) for chunk in chunks])
        """Each linked feature after denoising, in units of its standard deviation before."""

    def draw_slots(self, round_index: int) -> tuple[Array, Array]:
        """Return the ascending slots of a round's sample and their uint16 masses."""
        if len(self._weights) <= self._sample_size:
            return np.arange(len(self._weights)), np.maximum(encode_values(self._weights, _MASS_SCALE, np.uint16), 1)
        rows = draw_sample(self._weights, self._sample_size, (0.5 + round_index * _GOLDEN_RATIO) % 1)
        slots, counts = np.unique(rows, return_counts=True)
        return slots, encode_values(counts, 1, np.uint16)


def _denoise_links(
    dataset: SiteDataset, features: list[list[int]], graph: Graph, metacells: Array, basis: Array
) -> Array:
    """Mix two estimates of each link's signal: its mean on the graph, and its ridge regression on the components."""
    values = np.array([dataset.linkable_values[indices].sum(axis=0) for indices in features], np.float32)
    values = values[:, : dataset.shared_metacell_count]
    # A few extreme meta-cells, such as antibody aggregates, would otherwise determine the scale.
    outlier_count = min(_OUTLIER_COUNT + values.shape[1] // _METACELLS_PER_OUTLIER, values.shape[1] // 4)
    limits = np.partition(values, [outlier_count, -1 - outlier_count], axis=1)[:, [outlier_count, -1 - outlier_count]]
    np.clip(values, limits[:, :1], limits[:, 1:], out=values)
    values -= values.mean(axis=1, keepdims=True, dtype=np.float64)
    values = np.ascontiguousarray(divide_safely(values, values.std(axis=1, keepdims=True)).T)
    regression = transform_rows(basis, transform_rows(basis.T, values[metacells]))
    denoised = (1 - _REGRESSION_WEIGHT) * graph.smooth_rows(values, _OWN_WEIGHT) + _REGRESSION_WEIGHT * regression
    return denoised.astype(np.float16)
