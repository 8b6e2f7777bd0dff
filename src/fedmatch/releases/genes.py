"""Gene imputation: the smoothed pool mean of each requested gene in each pair's meta-cell.

The array `values` is float16[pair, gene]. In releases of version 1, NaN marks a suppressed value.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import groupby

import numpy as np

from fedmatch.arrays import Array, decode_arrays, describe_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.links.resolve import GeneIndex
from fedmatch.protocol.releases import MAX_GENE_COUNT, ReleaseContent, ReleaseRequest
from fedmatch.releases.imputation import impute_genes
from fedmatch.releases.interfaces import (
    Permissions,
    ReceivedRelease,
    ReceiverCells,
    ReleasedFields,
    ReleaseError,
    Sender,
    Tile,
)

_MAX_VALUE = float(np.finfo(np.float16).max)
_MAX_SMALL_GENE_COUNT = 10


def find_gene_indices(feature_names: Sequence[str], genes: Sequence[str]) -> list[int]:
    """Return the feature index of each of `genes`: the feature of that name, or else its first other spelling."""
    indices, gene_index = {name: index for index, name in enumerate(feature_names)}, GeneIndex(feature_names)
    features = {gene: [gene] if gene in indices else gene_index.find_genes(gene) for gene in genes}
    if unknown_genes := [gene for gene in genes if not features[gene]]:
        raise ReleaseError(f"the RNA source has no gene named {', '.join(map(repr, unknown_genes))}")
    return [indices[features[gene][0]] for gene in genes]


def authorize_release(request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset) -> None:
    for gene in request.names:
        permissions.check_gene(gene)


def is_large(request: ReleaseRequest) -> bool:
    return len(request.names) > _MAX_SMALL_GENE_COUNT


def compute_release(
    request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, pair_metacells: Array
) -> ReleaseContent:
    """Average each meta-cell with its neighbours. That reads only pool means, so it reveals nothing beyond them."""
    means, neighbors = np.ascontiguousarray(sender.pool_genes(request.names).T), dataset.neighbors[:][pair_metacells]
    sums = means[pair_metacells]
    for column in neighbors.T:
        sums += means[column]
    values = (sums / np.float32(1 + neighbors.shape[1])).clip(-_MAX_VALUE, _MAX_VALUE)
    return ReleaseContent(encode_arrays({"values": values.astype(np.float16)}))


def is_valid_content(request: ReleaseRequest, content: ReleaseContent, pair_count: int) -> bool:
    expected = {"values": f"float16{[pair_count, len(request.names)]}"}
    return describe_arrays(decode_arrays(content.arrays)) == expected and not content.label_names


def _read_pair_values(origins: Sequence[tuple[ReceivedRelease, int]]) -> Array:
    blocks = []
    for release, group in groupby(origins, lambda origin: origin[0]):
        blocks.append(decode_arrays(release.read_content().arrays)["values"][:, [index for _, index in group]])
    return np.hstack(blocks)


def _generate_tiles(origins: Sequence[tuple[ReceivedRelease, int]], cells: ReceiverCells) -> Iterator[Tile]:
    for start in range(0, len(origins), MAX_GENE_COUNT):
        columns = slice(start, min(start + MAX_GENE_COUNT, len(origins)))
        pair_values = _read_pair_values(origins[columns])
        for rows, values in impute_genes(pair_values, cells.pairs, cells.metacells, cells.get_embedding()):
            yield Tile(rows, columns, values)


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
    """List each gene where it first arrived, with its newest values. A slash would nest groups in an h5ad file."""
    origins = {
        name.replace("/", "_"): (release, index)
        for release in reversed(releases)
        for index, name in enumerate(release.request.names)
    }
    fields.imputed_names = list(origins)
    fields.generate_imputed_tiles = partial(_generate_tiles, list(origins.values()), cells)
