"""The release of a dataset's shared populations, or meta-cells, to the researcher. No request changes their members.

Each row has `positions`, `labels` and `means`. A population also has `shares`, and a meta-cell `populations`.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, describe_arrays, encode_arrays
from fedmatch.atlas.alignment.site import average_populations, get_shared_populations
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.atlas import MapTable
from fedmatch.protocol.messages import MAX_MESSAGE_BYTES
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.releases.gene_quality import SharedPopulations
from fedmatch.releases.genes import check_floors, convert_values, find_gene_names
from fedmatch.releases.interfaces import LabelledColumn, ReleaseError, Sender
from fedmatch.releases.levels import compute_level_factors
from fedmatch.releases.profiles import compute_profiles

_MAX_ARRAY_BYTES = MAX_MESSAGE_BYTES - (1 << 20)


class MapQuery(NamedTuple):
    """What the policy allows of a `PopulationRequest`."""

    table: MapTable
    features: tuple[str, ...]
    label_column: str
    """Empty if the site sends no labels."""


def _label_groups(groups: Array, column: LabelledColumn) -> tuple[Array, tuple[str, ...]]:
    """A group has the label that over half of its meta-cells would release, or else none."""
    codes, value_count = column.metacell_codes, len(column.values)
    is_released = (codes >= 0) & (codes < value_count)
    keys, counts = np.unique((groups.astype(np.int64) * value_count + codes)[is_released], return_counts=True)
    sizes = np.bincount(groups)
    labelled_groups, winners = np.divmod(keys[2 * counts > sizes[keys // value_count]], value_count)
    labels = np.full(len(sizes), -1, np.int32)
    released_codes, labels[labelled_groups] = np.unique(winners, return_inverse=True)
    return labels, tuple(column.values[code] for code in released_codes)


def _find_features(dataset: PreparedDataset, names: Sequence[str]) -> list[str | None]:
    """Return the dataset's spelling of each of `names`, or None if it lacks one."""
    if dataset.side == "protein":
        return [name if name in dataset.linkable_features else None for name in names]
    return find_gene_names(dataset.feature_names, names)


def _read_means(dataset: PreparedDataset, sender: Sender, names: Sequence[str], has_metacells: bool) -> Array:
    """Return float32[population or meta-cell, feature].

    A feature is NaN if it is absent or withheld, and in each population in which the floors withhold or distort it.
    """
    if names:
        check_floors(dataset)
    shared, features = SharedPopulations.read_dataset(dataset), _find_features(dataset, names)
    means = np.full((len(shared.indices if has_metacells else shared.sizes), len(names)), np.nan, np.float32)
    if not (found := list(filter(None, features))):
        return means
    if has_metacells:
        pooled = sender.pool_genes(found)
        values, is_omitted = pooled.values.T * compute_level_factors(dataset, found), pooled.is_omitted.T
        is_omitted = is_omitted[shared.indices]
    else:
        values, is_omitted, *_ = compute_profiles(sender, dataset, found)
    values[is_omitted | (values == values[:1]).all(axis=0)] = np.nan
    means[:, list(map(bool, features))] = values
    return means


def compute_table(
    dataset: PreparedDataset, sender: Sender, embed_components: Callable[[Array], Array], query: MapQuery
) -> ReleaseContent:
    """A share counts meta-cells, as in a run's report. The order of meta-cells follows from the values that leave."""
    populations, components = get_shared_populations(dataset), dataset.metacell_components
    if query.table == "metacells":
        if len(populations) * (2 * (DIMENSION_COUNT + len(query.features)) + 5) > _MAX_ARRAY_BYTES:
            raise ReleaseError(f"the means of {len(populations):,} meta-cells exceed a message; request fewer features")
        positions = embed_components(components[: len(populations)]).astype(np.float16)
        order = np.lexsort([*positions.T, populations])
        arrays: Arrays = {"positions": positions[order], "populations": populations[order].astype(np.uint8)}
        groups = np.argsort(order)
        means = convert_values(_read_means(dataset, sender, query.features, has_metacells=True))[order]
    else:
        arrays = {
            "positions": embed_components(average_populations(dataset, components)),
            "shares": (np.bincount(populations) / len(populations)).astype(np.float32),
        }
        groups = populations
        means = _read_means(dataset, sender, query.features, has_metacells=False)
    labels, label_names, feature_names = np.full(len(means), -1, np.int32), tuple[str, ...](), tuple[str, ...]()
    if query.label_column:
        labels, label_names = _label_groups(groups, sender.label_column(query.label_column))
    if query.table == "profiles":  # The name of a withheld gene would show that the source has it.
        columns = np.flatnonzero(~np.isnan(means).all(axis=0))
        means, feature_names = means[:, columns], tuple(query.features[column] for column in columns)
    arrays |= {"labels": labels, "means": means}
    return ReleaseContent(encode_arrays(arrays), label_names, feature_names=feature_names)


def is_valid_content(
    content: ReleaseContent, table: MapTable, feature_count: int, row_count: int | None = None
) -> bool:
    """`feature_count` is that of the request. Profiles name their own features."""
    try:
        arrays = decode_arrays(content.arrays)
    except (msgspec.DecodeError, ValueError):
        return False
    count = np.size(arrays.get("labels", ())) if row_count is None else row_count
    if table == "profiles":
        feature_count = len(set(content.feature_names))
    data_type, expected = "float32", {"shares": f"float32[{count}]"}
    if table == "metacells":
        data_type, expected = "float16", {"populations": f"uint8[{count}]"}
    expected |= {
        "positions": f"{data_type}{[count, DIMENSION_COUNT]}",
        "labels": f"int32[{count}]",
        "means": f"{data_type}{[count, feature_count]}",
    }
    return (
        describe_arrays(arrays) == expected
        and count > 0
        and len(content.feature_names) == feature_count * (table == "profiles")
        and set(arrays["labels"].tolist()) - {-1} == set(range(len(content.label_names)))
    )
