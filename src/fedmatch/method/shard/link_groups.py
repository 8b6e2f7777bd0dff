"""Links that repeat each other. They agree whether they are right or wrong, so the link test counts them once."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.vectors import average_columns, average_groups, normalize_rows, transform_rows

_REDUNDANT_CORRELATION = 0.8
_RELATED_CORRELATION, _MIN_GROUP_COUNT = 0.7, 14
"""Less correlated links are merged only while this many groups remain, because fewer cannot stand out."""


def _correlate_links(values: Array) -> Array:
    directions = normalize_rows((values - average_columns(values)).T)
    return transform_rows(directions, directions.T)


def _average_links(links: list[Array], groups: Array) -> list[Array]:
    groups = np.unique(groups, return_inverse=True)[1]
    return [average_groups(values.T, groups, groups.max() + 1).T for values in links]


def merge_repeated_links(links: list[Array]) -> list[Array]:
    """Average the links that share their marker or their genes. `links` has each side's populations by links."""
    groups = np.arange(links[0].shape[1])
    for values in links:
        first_indices: dict[bytes, int] = {}
        for index, column in enumerate(values.T):
            groups[groups == groups[index]] = groups[first_indices.setdefault(column.tobytes(), index)]
    return _average_links(links, groups)


def merge_correlated_links(links: list[Array]) -> list[Array]:
    """Average the links that correlate over the populations of both sites. Groups form by complete linkage."""
    correlations, groups = np.minimum(*map(_correlate_links, links)), np.arange(links[0].shape[1])
    np.fill_diagonal(correlations, -1)
    for group_count in range(len(groups), 1, -1):
        first, second = divmod(int(correlations.argmax()), len(groups))
        min_correlation = _RELATED_CORRELATION if group_count > _MIN_GROUP_COUNT else _REDUNDANT_CORRELATION
        if correlations[first, second] < min_correlation:
            break
        correlations[first] = correlations[:, first] = np.minimum(correlations[first], correlations[second])
        correlations[second] = correlations[:, second] = -1
        groups[groups == second] = first
    return _average_links(links, groups)
