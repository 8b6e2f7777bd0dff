"""The content of a release, computed from the source file. Its error messages leave the site, so they hold no path."""

from collections.abc import Callable, Sequence

import numpy as np

from fedmatch.arrays import Array, encode_arrays
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.prepare import read_normalized_features
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError
from fedmatch.links.resolve import GeneIndex
from fedmatch.protocol.releases import ReleaseContent, ReleaseKind
from fedmatch.releases.pooling import (
    Contributors,
    add_contributors,
    average_pools,
    build_pools,
    create_contributors,
    smooth_values,
)

_SHARE_STEP_PERCENT = 5
_MAX_VALUE = float(np.finfo(np.float16).max)


class ReleaseError(InputError):
    """The source cannot provide the release."""


def find_gene_indices(feature_names: Sequence[str], genes: Sequence[str]) -> list[int]:
    """Return the feature index of each of `genes`: the feature of that name, or else its first other spelling."""
    indices, gene_index = {name: index for index, name in enumerate(feature_names)}, GeneIndex(feature_names)
    features = {gene: [gene] if gene in indices else gene_index.find_genes(gene) for gene in genes}
    if unknown_genes := [gene for gene in genes if not features[gene]]:
        raise ReleaseError(f"the RNA source has no gene named {', '.join(map(repr, unknown_genes))}")
    return [indices[features[gene][0]] for gene in genes]


class Aggregator:
    """Aggregates the verified `source` of `dataset`.

    The floors are the dataset's actual minima: they meet the policy, and unlike the policy they never change.
    """

    def __init__(self, dataset: PreparedDataset, source: CellSource) -> None:
        self._dataset, self._source = dataset, source
        self._metacells = np.empty(dataset.cell_count, np.int32)
        """The meta-cell of each input row; -1 for empty cells."""
        sizes = np.diff(dataset.metacell_offsets)
        self._metacells[dataset.cell_order] = np.repeat(np.arange(dataset.metacell_count), sizes)
        self._metacells[dataset.cell_order[dataset.cell_count - dataset.empty_cell_count :]] = -1
        self._sizes = np.bincount(self._metacells[self._metacells >= 0])
        column = dataset.options.donor_column
        self._donors = np.zeros(dataset.cell_count, np.int32) if column is None else read_donors(source, column)

    def _create_contributors(self) -> Contributors:
        return create_contributors(self._dataset.metacell_count, max(self._dataset.min_metacell_donors, 1))

    def compute_release(
        self,
        kind: ReleaseKind,
        names: Sequence[str],
        pair_metacells: Array,
        report_progress: Callable[[float], None] = lambda fraction: None,
    ) -> ReleaseContent:
        if kind == "labels":
            return self._release_labels(names[0], pair_metacells)
        means = self.pool_genes(names, report_progress)
        # Smoothing reads only pool means, so it reveals nothing beyond them.
        values = smooth_values(means, self._dataset.neighbors)[pair_metacells]
        return ReleaseContent(encode_arrays({"values": values.clip(-_MAX_VALUE, _MAX_VALUE).astype(np.float16)}))

    def pool_genes(self, genes: Sequence[str], report_progress: Callable[[float], None] = lambda _: None) -> Array:
        """Return float32[metacell, gene]: the mean normalised value in the meta-cell's pool, or NaN."""
        dataset = self._dataset
        features, columns = np.unique(find_gene_indices(self._source.feature_names, genes), return_inverse=True)
        sums = np.zeros((len(features), dataset.metacell_count), np.float32)
        contributors = [self._create_contributors() for _ in features]
        for rows, block in read_normalized_features(dataset, self._source, features):
            entry_rows = rows.start + np.repeat(np.arange(block.row_count), np.diff(block.offsets))
            np.add.at(sums, (block.features, self._metacells[entry_rows]), block.values)
            # In scaled data a count of zero is a negative number, so only positive values contribute.
            is_positive = block.values > 0
            for index, feature_contributors in enumerate(contributors):
                cells = entry_rows[is_positive & (block.features == index)]
                add_contributors(feature_contributors, self._metacells[cells], self._donors[cells])
            report_progress(rows.stop / dataset.cell_count)
        for index, feature_contributors in enumerate(contributors):
            pools = build_pools(dataset.neighbors, feature_contributors, dataset.min_metacell_size)
            sums[index] = average_pools(pools, sums[index], self._sizes)
        return sums[columns].T

    def _release_labels(self, column: str, pair_metacells: Array) -> ReleaseContent:
        """Release each meta-cell's most frequent label if its pool holds enough cells and donors with that label."""
        dataset = self._dataset
        if column not in self._source.column_names:
            raise ReleaseError(f"the {dataset.side} source has no annotation column {column!r}")
        labels = self._source.read_column(column)
        cells = np.flatnonzero((labels.codes >= 0) & (self._metacells >= 0))
        metacells, codes = self._metacells[cells], labels.codes[cells].astype(np.int64)
        majority_codes = _find_majority_codes(metacells, codes, dataset.metacell_count)
        carriers = cells[codes == majority_codes[metacells]]
        contributors = self._create_contributors()
        add_contributors(contributors, self._metacells[carriers], self._donors[carriers])
        carrier_counts = contributors.cell_counts.copy()
        pools = build_pools(dataset.neighbors, contributors, dataset.min_metacell_size, majority_codes)
        is_released = pools[pair_metacells] >= 0
        if not is_released.any():
            raise ReleaseError(f"no value of column {column!r} is shared by enough neighbouring cells and donors")
        pair_names = np.asarray(labels.categories[majority_codes[pair_metacells][is_released]].astype(str), str)
        pair_labels = np.full(len(pair_metacells), -1, np.int32)
        label_names, pair_labels[is_released] = np.unique(pair_names, return_inverse=True)
        percentages = 100 * np.nan_to_num(average_pools(pools, carrier_counts, self._sizes))[pair_metacells]
        shares = (np.rint(percentages / _SHARE_STEP_PERCENT) * _SHARE_STEP_PERCENT).astype(np.uint8)
        return ReleaseContent(encode_arrays({"labels": pair_labels, "shares": shares}), tuple(label_names.tolist()))


def _find_majority_codes(metacells: Array, codes: Array, metacell_count: int) -> Array:
    """Return the most frequent of the `codes` in each meta-cell, the lowest on a tie; -1 if it has none."""
    keys, counts = np.unique(metacells.astype(np.int64) << 32 | codes, return_counts=True)
    keys = keys[np.lexsort((-counts, keys >> 32))]
    labelled_metacells, first_indices = np.unique(keys >> 32, return_index=True)
    majority_codes = np.full(metacell_count, -1)
    majority_codes[labelled_metacells] = keys[first_indices] & 0xFFFFFFFF
    return majority_codes
