"""Gene imputation: the smoothed pool mean of each requested gene in each pair's meta-cell.

The array `values` is float16[pair, gene]. A gene that is absent or would be constant is withheld: it is NaN, and 0 in
the arrays `is_suppressed` and `predictabilities`, both uint8[gene]. Earlier versions have only `values`, in which
version 1 marks each suppressed value with NaN.
"""

from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import groupby
from typing import Annotated, Literal

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, describe_arrays, encode_arrays, list_ranges
from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import PolicyError
from fedmatch.links.resolve import GeneIndex
from fedmatch.protocol.releases import CONTENT_VERSION, MAX_GENE_COUNT, ReleaseContent, ReleaseRequest, RequestedName
from fedmatch.releases.gene_quality import (
    PREDICTABILITY_STEP_COUNT,
    UNASSESSED,
    GeneQuality,
    SharedPopulations,
    assess_gene,
    compute_predictabilities,
)
from fedmatch.releases.imputation import Landmarks, find_landmarks, impute_genes, sum_landmarks
from fedmatch.releases.interfaces import (
    Imputer,
    Permissions,
    ReceivedRelease,
    ReceiverCells,
    ReleasedFields,
    ReleaseError,
    Sender,
)

POLICY_KEYS: tuple[str, ...] = ("released_genes",)
IS_ORDERED = False
_MAX_VALUE = float(np.finfo(np.float16).max)
_MIN_FORMAT_VERSION = 3
_MIN_ASSESSED_VERSION, _MIN_STORED_ORDER_VERSION = 4, 5
_MAX_SMALL_GENE_COUNT = 10
_METACELLS_PER_NEIGHBOR = 40
"""Keeps the neighbourhoods of a small dataset smaller than its lineages."""
_RESERVED_COLUMN_NAMES = (".", "_index")
"""In an h5ad data frame, they denote the group itself and the cell names."""


class Request(msgspec.Struct, forbid_unknown_fields=True):
    sender: Literal["rna"]
    names: Annotated[tuple[RequestedName, ...], msgspec.Meta(min_length=1, max_length=MAX_GENE_COUNT)]
    """The genes."""


def get_column(request: ReleaseRequest) -> None:
    return None


def find_gene_names(feature_names: Sequence[str], genes: Sequence[str]) -> list[str | None]:
    """Return for each of `genes` the feature of that name, or else its first other spelling, or else None."""
    names, index = set(feature_names), GeneIndex(feature_names)
    return [gene if gene in names else next(iter(index.find_genes(gene)), None) for gene in genes]


def find_gene_indices(feature_names: Sequence[str], genes: Sequence[str]) -> list[int]:
    """Return the feature indices for `find_gene_names`, or raise `ReleaseError` if a gene has none."""
    indices, names = {name: index for index, name in enumerate(feature_names)}, find_gene_names(feature_names, genes)
    if unknown_genes := [gene for gene, name in zip(genes, names, strict=True) if name is None]:
        raise ReleaseError(f"the RNA source has no gene named {', '.join(map(repr, unknown_genes))}")
    return [indices[name] for name in filter(None, names)]


def check_floors(dataset: PreparedDataset) -> None:
    """Raise `PolicyError` if an earlier release prepared `dataset` with weaker floors for pool means."""
    if dataset.format_version < _MIN_FORMAT_VERSION:
        raise PolicyError(
            f"the run's dataset has format version {dataset.format_version}, whose gene means have no cap and no "
            "noise; once the site has prepared it again, submit a new run and impute the genes for that"
        )
    if dataset.has_outdated_pools:
        raise PolicyError(
            "the dataset has the donor floor of a release before 0.6.0, whose means can show a donor and move a gene "
            "to another lineage; once the site has prepared it again, submit a new run or update the atlas"
        )


def authorize_release(request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset) -> ReleaseRequest:
    check_floors(dataset)
    for gene in request.names:
        permissions.check_gene(gene)
    return request


def is_large(request: ReleaseRequest) -> bool:
    return len(request.names) > _MAX_SMALL_GENE_COUNT


def _average_mutual_neighbors(means: Array, neighbors: Array, metacells: Array) -> Array:
    """The neighbours of a rare type include other types, but those do not list it in return."""
    neighbors = neighbors[:, : len(means) // _METACELLS_PER_NEIGHBOR]
    sums, counts = means[metacells], np.ones((len(metacells), 1), np.float32)
    for column in neighbors[metacells].T:
        is_mutual = (neighbors[column] == metacells[:, None]).any(axis=1, keepdims=True)
        sums += means[column] * is_mutual
        counts += is_mutual
    return sums / counts


def convert_values(values: Array) -> Array:
    """Return `values` as float16, or raise `ReleaseError` if one does not fit."""
    if (np.abs(values) > _MAX_VALUE).any():
        raise ReleaseError(f"a feature's values exceed {_MAX_VALUE:,.0f}; the site has to rescale its source")
    return values.astype(np.float16)


def _pool_genes(sender: Sender, dataset: PreparedDataset, genes: Sequence[str]) -> PooledFeatures:
    """A gene that the dataset lacks is pooled like one that no cell expresses."""
    names, shape = find_gene_names(dataset.feature_names, genes), (len(genes), dataset.shared_metacell_count)
    is_omitted = np.ones((len(genes), len(np.unique(dataset.metacell_populations[: shape[1]]))), bool)
    values, deviations = np.zeros(shape, np.float32), np.zeros(len(genes), np.float32)
    pooled = PooledFeatures(values, deviations, np.zeros(len(genes), bool), is_omitted)
    if found := list(filter(None, names)):
        for array, values in zip(pooled, sender.pool_genes(found), strict=True):
            array[list(map(bool, names))] = values
    return pooled


def compute_release(
    request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, result: Arrays
) -> ReleaseContent:
    """Average each meta-cell with its neighbours. That reads only pool means, so it reveals nothing beyond them."""
    genes = _pool_genes(sender, dataset, request.names)
    means = np.ascontiguousarray(genes.values.T)
    values = convert_values(_average_mutual_neighbors(means, dataset.neighbors[:], result["pair_metacells"]))
    is_released = (values != values[:1]).any(axis=0)
    values[:, ~is_released] = np.nan
    shared = SharedPopulations.read_dataset(dataset)
    sums = np.array([shared.sum_values(row)[1] for row in genes.values])
    arrays = {
        "values": values,
        "is_suppressed": (genes.is_suppressed & is_released).astype(np.uint8),
        "predictabilities": compute_predictabilities(sums, genes.deviations, shared) * is_released,
    }
    return ReleaseContent(encode_arrays(arrays), version=CONTENT_VERSION)


def is_valid_content(request: ReleaseRequest, content: ReleaseContent, pair_count: int) -> bool:
    arrays, gene_count = decode_arrays(content.arrays), len(request.names)
    expected = dict.fromkeys(("is_suppressed", "predictabilities"), f"uint8[{gene_count}]")
    return bool(
        describe_arrays(arrays) == expected | {"values": f"float16{[pair_count, gene_count]}"}
        and arrays["is_suppressed"].max() <= 1
        and arrays["predictabilities"].max() <= PREDICTABILITY_STEP_COUNT
        and not (content.label_names or content.feature_names)
    )


def _read_qualities(content: ReleaseContent, gene_count: int) -> list[GeneQuality]:
    if content.version < _MIN_ASSESSED_VERSION:
        return [GeneQuality(UNASSESSED, np.nan)] * gene_count
    arrays = decode_arrays(content.arrays)
    is_withheld = np.isnan(arrays["values"][0])
    return list(map(assess_gene, is_withheld, arrays["is_suppressed"], arrays["predictabilities"].tolist()))


def _read_pair_values(origins: Sequence[tuple[ReceivedRelease, int]]) -> Array:
    blocks = []
    for release, group in groupby(origins, lambda origin: origin[0]):
        blocks.append(decode_arrays(release.read_content().arrays)["values"][:, [index for _, index in group]])
    return np.hstack(blocks)


def _create_imputer(
    names: Sequence[str], origins: Sequence[tuple[ReceivedRelease, int]], get_landmarks: Callable[[], Landmarks]
) -> Imputer:
    """The imputer rereads the values for each block of cells, because those of all genes may not fit into memory."""
    get_sums = cache(lambda: sum_landmarks(get_landmarks(), _read_pair_values(origins)))
    return Imputer(names, lambda *cells: impute_genes(get_landmarks(), get_sums(), _read_pair_values(origins), *cells))


def choose_column_names(genes: Sequence[str]) -> list[str]:
    """Return distinct HDF5 names. A slash would nest groups; a gene whose name is valid always keeps it."""
    taken_names, names = {*genes, *_RESERVED_COLUMN_NAMES}, []
    for gene in genes:
        name = gene.replace("/", "_").replace("\0", "_")
        while name in taken_names and (name != gene or name in _RESERVED_COLUMN_NAMES):
            name += "_"
        taken_names.add(name)
        names.append(name)
    return names


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
    """List each gene where it first arrived, with its newest values."""
    origins = {
        name: (release, index) for release in reversed(releases) for index, name in enumerate(release.request.names)
    }
    names, get_landmarks = choose_column_names(list(origins)), cache(partial(find_landmarks, cells))
    qualities, versions = {}, {}
    for release in releases:
        content = release.read_content()
        qualities[release], versions[release] = _read_qualities(content, len(release.request.names)), content.version
    for name, (release, index) in zip(names, origins.values(), strict=True):
        fields.add_quality(name, qualities[release][index], versions[release])
    columns = zip(names, origins.values(), strict=True)
    for uses_input_order, group in groupby(columns, lambda item: versions[item[1][0]] < _MIN_STORED_ORDER_VERSION):
        group_names, group_origins = map(list, zip(*group, strict=True))
        for batch in list_ranges(len(group_names), MAX_GENE_COUNT):
            imputer = _create_imputer(
                group_names[batch], group_origins[batch], partial(get_landmarks, uses_input_order)
            )
            fields.imputers.append(imputer)
