"""Detection of populations that exist at only one site."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.graph import Graph
from fedmatch.method.shard.coupling import Sample
from fedmatch.numerics.vectors import compute_similarities, transform_rows

MAX_ROW_COUNT = 2000
_NEIGHBOR_COUNT = 15
_SHARPNESS = 35
_ITERATION_COUNT = 4
_SMOOTHING_STEP_COUNT = 10
_REFERENCE_QUANTILE = 0.35
_SUPPORT_FACTOR = 0.38
_MIN_THRESHOLD = 0.05
_MIN_GROUP_SIZE, _MIN_GROUP_SHARE = 6, 0.008
_GROUP_NEIGHBOR_COUNT = 5


class Support(NamedTuple):
    values: Array
    threshold: float
    """Rows below it belong to a population that the partner lacks."""


def _build_graph(vectors: Array) -> Graph:
    count = len(vectors)
    neighbor_count = min(_NEIGHBOR_COUNT, count - 1)
    # Distinct keys make the selection independent of the CPU's partition algorithm.
    keys = ((1 - compute_similarities(vectors, vectors)) * 2**18).astype(np.int32) * count + np.arange(
        count, dtype=np.int32
    )
    np.fill_diagonal(keys, np.iinfo(np.int32).max)
    keys.partition(neighbor_count - 1, axis=1)
    return Graph(vectors, np.sort(keys[:, :neighbor_count], axis=1) % count, np.arange(count))


def _compute_likelihoods(partner_vectors: Array, own_vectors: Array) -> Array:
    """Return about `exp(_SHARPNESS * similarity)`, divided by each row's maximum; exp itself differs between CPUs."""
    values = compute_similarities(partner_vectors, own_vectors)
    values -= values.max(axis=1, keepdims=True) - 16 / _SHARPNESS
    np.maximum(values, 0.02, out=values)  # Keeps the power above the subnormal range.
    for _ in range(4):
        np.square(values, out=values)
    return values


def _count_group_sizes(graph: Graph, is_member: Array) -> Array:
    """Return the size of each row's connected component among the members, along the shortest edges."""
    sources = np.repeat(np.arange(len(is_member)), graph.neighbors[:, :_GROUP_NEIGHBOR_COUNT].shape[1])
    targets = graph.neighbors[:, :_GROUP_NEIGHBOR_COUNT].ravel()
    is_inside = is_member[sources] & is_member[targets]
    sources, targets = sources[is_inside], targets[is_inside]
    groups = np.arange(len(is_member))
    while (groups[sources] != groups[targets]).any():
        np.minimum.at(groups, sources, groups[targets])
        np.minimum.at(groups, targets, groups[sources])
    return np.bincount(groups)[groups]


def estimate_support(own: Sample, partner: Sample) -> Support:
    """Return the support of the first `MAX_ROW_COUNT` rows of `own`.

    Support is the ratio of a population's mass at the partner to its mass here. It is estimated by treating the
    partner's rows as a mixture of the rows of `own`, with an EM algorithm whose weights are smoothed on a graph. The
    threshold falls when many rows have low support: that is a difference in composition, not a missing population.
    """
    own_masses, partner_masses = (sample.masses[:MAX_ROW_COUNT].astype(np.float32) for sample in (own, partner))
    partner_masses *= own_masses.sum() / partner_masses.sum()
    graph = _build_graph(own.vectors[:MAX_ROW_COUNT])
    likelihoods = _compute_likelihoods(partner.vectors[:MAX_ROW_COUNT], own.vectors[:MAX_ROW_COUNT])
    support = np.ones(len(own_masses), np.float32)
    for _ in range(_ITERATION_COUNT):
        densities = (likelihoods * (own_masses * support)).sum(axis=1)
        support = support * transform_rows((partner_masses / densities)[None], likelihoods)[0]
        for _ in range(_SMOOTHING_STEP_COUNT):
            support = graph.smooth_rows(support[:, None], 0.3)[:, 0]
    reference = float(np.sort(support)[int(_REFERENCE_QUANTILE * len(support))])
    threshold = max(_SUPPORT_FACTOR * reference * reference, _MIN_THRESHOLD)
    # A few rows without votes are no evidence, and they are often the rarest type of both sites.
    is_low = support < threshold
    is_small = _count_group_sizes(graph, is_low) < max(_MIN_GROUP_SIZE, _MIN_GROUP_SHARE * len(support))
    support[is_low & is_small] = 1.5 * threshold
    return Support(support, threshold)
