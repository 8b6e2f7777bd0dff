"""The release of a dataset's shared populations to the researcher. No request changes their members."""

from collections.abc import Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array, decode_arrays, describe_arrays, encode_arrays
from fedmatch.atlas.alignment.site import average_populations, get_shared_populations
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.links.resolve import GeneIndex
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.releases.interfaces import LabelledColumn, Sender


def _label_populations(dataset: PreparedDataset, column: LabelledColumn) -> tuple[Array, tuple[str, ...]]:
    """A population has the label that over half of its meta-cells would release, or else none."""
    populations, codes = get_shared_populations(dataset), column.metacell_codes
    is_released = (codes >= 0) & (codes < len(column.values))
    counts = np.zeros((populations.max() + 1, len(column.values) + 1), np.int64)
    np.add.at(counts, (populations[is_released], codes[is_released]), 1)
    has_label = 2 * counts.max(axis=1) > np.bincount(populations)
    labels = np.full(len(counts), -1, np.int32)
    released_codes, labels[has_label] = np.unique(counts.argmax(axis=1)[has_label], return_inverse=True)
    return labels, tuple(column.values[code] for code in released_codes)


def _read_means(dataset: PreparedDataset, sender: Sender, features: Sequence[str]) -> Array:
    """Return float32[shared meta-cell, feature] with the pool means.

    A feature is NaN if it is absent, or if the floors leave so little of it that its means would read as no expression.
    """
    if dataset.side == "protein":
        is_present = np.isin(features, dataset.linkable_features)
        rows = [dataset.linkable_features.index(name) for name in features if name in dataset.linkable_features]
        values = dataset.linkable_values[:][rows, : dataset.shared_metacell_count]
    else:
        index = GeneIndex(dataset.feature_names)
        is_present = np.array(
            [name in dataset.feature_names or bool(index.find_genes(name)) for name in features], bool
        )
        genes = [name for name, has_gene in zip(features, is_present, strict=True) if has_gene]
        values = np.zeros((0, dataset.shared_metacell_count))
        if genes:
            pooled = sender.pool_genes(genes)
            values = np.where(pooled.is_suppressed[:, None], np.nan, pooled.values)
    means = np.full((dataset.shared_metacell_count, len(features)), np.nan, np.float32)
    means[:, is_present] = np.where((values != values[:, :1]).any(axis=1), values.T, np.nan)
    return means


def compute_populations(
    dataset: PreparedDataset, sender: Sender, positions: Array, column: str, features: Sequence[str]
) -> ReleaseContent:
    """`column` is empty if the site sends no labels. A share counts meta-cells, as in a run's report."""
    populations, names = get_shared_populations(dataset), tuple[str, ...]()
    labels = np.full(len(positions), -1, np.int32)
    if column:
        labels, names = _label_populations(dataset, sender.label_column(column))
    arrays = {
        "positions": positions,
        "shares": (np.bincount(populations) / len(populations)).astype(np.float32),
        "labels": labels,
        "means": average_populations(dataset, _read_means(dataset, sender, features)),
    }
    return ReleaseContent(encode_arrays(arrays), names)


def is_valid_content(content: ReleaseContent, feature_count: int, population_count: int | None = None) -> bool:
    try:
        arrays = decode_arrays(content.arrays)
    except (msgspec.DecodeError, ValueError):
        return False
    count = len(arrays.get("shares", ())) if population_count is None else population_count
    return describe_arrays(arrays) == {
        "positions": f"float32{[count, DIMENSION_COUNT]}",
        "shares": f"float32{[count]}",
        "labels": f"int32{[count]}",
        "means": f"float32{[count, feature_count]}",
    } and set(arrays["labels"].tolist()) - {-1} == set(range(len(content.label_names)))
