"""Builds the meta-cells of a sample, with their floors, means, noise and lineages."""

import hashlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.floors import Floors, compute_donor_limit
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.assignment import Targets
from fedmatch.datasets.preparation.blocks import Block
from fedmatch.datasets.preparation.donors import count_donors
from fedmatch.datasets.preparation.lineage_mixing import LineagePlan, create_empty_plan, plan_lineages
from fedmatch.datasets.preparation.lineages import (
    LineageInput,
    apply_lineage_floor,
    call_lineages,
    call_regions,
    find_lineage_features,
)
from fedmatch.datasets.preparation.metacells import (
    Metacells,
    build_graph,
    build_metacells,
    complete_metacells,
    group_all_cells,
    refine_shared_cells,
    remove_strays,
)
from fedmatch.datasets.preparation.mixing import find_regions
from fedmatch.datasets.preparation.model import Embedding, Model, embed_sample
from fedmatch.datasets.preparation.noise import DonorNoise, cluster_metacells
from fedmatch.datasets.preparation.normalization import Normalization, normalize_block, read_normalized_blocks
from fedmatch.datasets.preparation.partition import Partition, compute_centroids
from fedmatch.datasets.preparation.pooling import FeatureMeans, Membership, average_features, create_membership
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.sampling import SampledCells
from fedmatch.datasets.preparation.scan import Sample
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.preparation.zero_levels import remove_zero_levels
from fedmatch.datasets.prepared import Description
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.numerics.derived import SourceArrays, derive_arrays
from fedmatch.numerics.graph import Graph
from fedmatch.numerics.linear_algebra import multiply_matrices
from fedmatch.numerics.structure import Structure, find_structure

_MAX_PANEL_SIZE = 256
"""From the components of up to this many features, single features can be solved for, so they are pooled as well."""


class Fit(NamedTuple):
    description: Description
    """The description, which lacks the checksums."""
    secret: bytes
    arrays: Arrays
    """The arrays of a dataset that consists of the sample, without its names and coordinates."""
    targets: Targets
    earlier_calls: list[tuple[DatasetLineages, Arrays]]
    """The lineages and their arrays by each earlier release's rules, newest first. Empty under the current ones."""


class _Grouping(NamedTuple):
    metacells: Metacells
    neighbors: Array
    plan: LineagePlan
    embedding: Embedding
    components: Array
    points: Array


def _has_local_population(sample: Sample, shared: Partition, floors: Floors) -> bool:
    """Return whether more model cells are local than one donor may have in the smallest shared meta-cell.

    The scales and the axes show in the shared values, so they must then be fitted again. That many cells of one donor
    may enter them and a shared mean in any dataset, however unusual those cells are.
    """
    local_hashes = np.delete(sample.hashes, shared.order)
    limit = compute_donor_limit(floors.min_cell_count, floors.min_donor_count)
    return bool(np.count_nonzero(np.isin(local_hashes, sample.model_hashes)) > limit)


def _group_cells(sample: Sample, options: PrepareOptions, rules: Rules, workers: Workers) -> _Grouping:
    floors, max_count, donors = options.floors, options.metacell_count, sample.donors
    plan = create_empty_plan(len(donors))
    embedding, components, points = embed_sample(
        sample, np.arange(len(donors)), plan.cell_groups, options, rules, workers
    )
    if floors.min_donor_count == 1:
        metacells = group_all_cells(points, max_count, floors, workers)
        return _Grouping(
            metacells, build_graph(metacells, points, points, rules, workers), plan, embedding, components, points
        )
    regions = find_regions(points, donors, max_count, floors, workers)
    if rules >= Rules.RELEASE_0_5 and not regions.metacell_counts.all():
        row_regions = Partition(sample.distinct.rows[regions.partition.order], regions.partition.offsets)
        normalization, backgrounds, _, gene_factor = embedding.model
        calls = call_regions(
            sample.source, options, sample.value_scale, normalization, backgrounds, gene_factor, row_regions, workers
        )
        regions, plan = plan_lineages(points, donors, regions, calls, options)
    is_mixed, shared_points = plan.cell_groups >= 0, points
    try:
        metacells = build_metacells(points, donors, regions, is_mixed, max_count, floors, workers)
    except InputError as error:
        if plan.outcome.local:
            raise InputError(f"{error}; {plan.outcome.describe_local_lineages(options.mixes_lineages)}") from error
        raise
    if metacells.partition.offsets[metacells.shared_count] < len(donors) or plan.outcome.mixed:
        shared = remove_strays(points, metacells, donors, floors, rules.has_strict_floors(options))
        if rules < Rules.RELEASE_0_5 or plan.outcome.mixed or _has_local_population(sample, shared, floors):
            del components
            embedding, components, shared_points = embed_sample(
                sample, np.sort(shared.order), plan.cell_groups, options, rules, workers
            )
            refine_shared_cells(shared_points, shared, donors, is_mixed, floors, workers)
        metacells = complete_metacells(shared, points, max_count, floors, workers)
    neighbors = build_graph(metacells, shared_points, points, rules, workers)
    return _Grouping(metacells, neighbors, plan, embedding, components, shared_points)


def _cache_features(
    source: SampledCells, normalization: Normalization, indices: Array, workers: Workers
) -> Callable[..., Iterator[tuple[slice, Block]]]:
    """Return `read_normalized_blocks` for any of the ascending features `indices`. It decodes no other feature."""

    def select_features(block: Block) -> Block:
        block = normalize_block(block, normalization, indices)
        return block._replace(features=indices.astype(np.int32)[block.features])

    factors = np.ones_like(normalization.feature_factors)
    identity = normalization._replace(is_identity=True, is_protein=False, feature_factors=factors)
    cells = source.transform_rows(select_features, workers, "Selecting features")
    return partial(read_normalized_blocks, cells, identity, workers=workers)


def _average_features(
    source: SampledCells, model: Model, linkable_indices: Array, membership: Membership, workers: Workers
) -> tuple[FeatureMeans, Array | float]:
    """Return the pooled means of the linkable features, and what pooling adds to the meta-cells' components."""
    standardization, loadings = model.projection.standardization, model.projection.loadings
    projected = standardization.feature_indices
    if len(projected) > _MAX_PANEL_SIZE:
        read_blocks = _cache_features(source, model.normalization, linkable_indices, workers)
        return average_features(read_blocks, linkable_indices, model.backgrounds, membership, workers), 0.0
    read_blocks = partial(read_normalized_blocks, source, model.normalization, workers=workers)
    features, limits = np.union1d(linkable_indices, projected), np.zeros((len(model.backgrounds), 2))
    limits[projected] = standardization.compute_bounds()
    means = average_features(read_blocks, features, model.backgrounds, membership, workers, limits)
    shifts = means.shifts[np.searchsorted(features, projected)].T
    linkable_means = FeatureMeans(*(array[np.searchsorted(features, linkable_indices)] for array in means))
    return linkable_means, multiply_matrices(shifts, loadings / standardization.deviations[:, None])


def _average_shifted_genes(
    source: CellSource, model: Model, indices: Array, donors: Array, membership: Membership, workers: Workers
) -> tuple[Array, FeatureMeans]:
    """Return which of the genes `indices` have the offsets of a batch correction, and their means without those."""
    is_shared = (membership.metacells >= 0) & (membership.metacells < len(membership.neighbors))
    read_blocks, shifted = remove_zero_levels(
        partial(read_normalized_blocks, source, model.normalization, workers=workers), indices, donors, is_shared
    )
    membership = membership if len(shifted) else membership._replace(noise=None)
    backgrounds = np.zeros_like(model.backgrounds)
    return np.isin(indices, shifted), average_features(read_blocks, shifted, backgrounds, membership, workers)


def _order_cells(sample: Sample, components: Array, partition: Partition) -> Arrays:
    """Return the arrays in stored order. `cell_order` has rows of the sample."""
    rows, metacell_offsets, is_duplicate = sample.distinct.expand_partition(partition)
    arrays = {
        "cell_order": rows,
        "metacell_offsets": metacell_offsets,
        "is_duplicate": is_duplicate,
        "cell_hashes": sample.row_hashes[rows],
        "cell_components": components.take(sample.row_cells[rows], axis=0),
    }
    return arrays | ({"cell_donors": sample.row_donors[rows]} if sample.donor_names else {})


def _find_metacell_groups(partition: Partition, cell_groups: Array) -> Array:
    """Return the most frequent of the `cell_groups` in each meta-cell. Only a local one can have several."""
    stored = cell_groups[partition.order]
    counts = [np.add.reduceat(stored == group, partition.offsets[:-1]) for group in range(-1, stored.max() + 1)]
    return np.asarray(np.argmax(counts, axis=0) - 1)


def _call_pool_lineages(
    sample: Sample,
    options: PrepareOptions,
    model: Model,
    rows: Partition,
    components: Array,
    neighbors: Array,
    workers: Workers,
) -> Array:
    """Return `pool_lineages`. `components` are the plain means of the shared meta-cells, which come first in `rows`."""
    components, count = components.astype(np.float32), len(components)
    structure = find_structure(Graph(components, neighbors[:count]), components, count)
    shared = Partition(rows.order[: rows.offsets[count]], rows.offsets[: count + 1])
    return call_regions(
        sample.source,
        options,
        sample.value_scale,
        model.normalization,
        model.backgrounds,
        model.gene_factor,
        shared,
        workers,
        structure,
    )


def fit_sample(
    sample: Sample,
    options: PrepareOptions,
    linkable_indices: Array,
    site_secret: bytes | None,
    rules: Rules,
    workers: Workers,
) -> Fit:
    source, floors, has_strict_floors = sample.source, options.floors, rules.has_strict_floors(options)
    (partition, shared_count), neighbors, plan, embedding, components, points = _group_cells(
        sample, options, rules, workers
    )
    denoised_centroids = np.rint(compute_centroids(points, partition)).astype(np.int16)
    model, sizes = embedding.model, np.diff(partition.offsets)[:shared_count]
    centroids, groups = compute_centroids(components, partition), _find_metacell_groups(partition, plan.cell_groups)
    arrays = _order_cells(sample, components, partition) | model.normalization.get_arrays()
    arrays["component_scales"] = np.full(components.shape[1], model.projection.scale, np.float32)
    arrays["neighbors"], arrays["feature_backgrounds"] = neighbors, model.backgrounds
    del components, points

    secret = hashlib.sha256(msgspec.json.encode(source.feature_names) + sample.hashes.tobytes()).digest()
    noise, means = None, centroids * model.projection.scale
    if floors.min_donor_count > 1:
        clusters = cluster_metacells(means[:shared_count], sizes, groups[:shared_count], len(plan.outcome.mixed))
        noise = DonorNoise(site_secret or secret, sample.donor_names, source.feature_names, clusters, sample.row_donors)
        noise = noise._replace(
            has_equal_weights=rules >= Rules.RELEASE_0_5, fits_gains_jointly=rules >= Rules.RELEASE_0_6
        )
        arrays["metacell_clusters"] = clusters
    row_partition = Partition(sample.distinct.rows[partition.order], partition.offsets)
    if noise and rules >= Rules.RELEASE_0_6:
        arrays["pool_lineages"] = _call_pool_lineages(
            sample, options, model, row_partition, means[:shared_count], neighbors, workers
        )
    metacells = row_partition.get_metacells(source.cell_count)
    membership = create_membership(
        metacells, arrays["cell_order"], sample.row_donors, floors.min_donor_count, neighbors[:shared_count], noise
    )._replace(has_strict_floors=has_strict_floors, lineages=arrays.get("pool_lineages"))
    features = np.union1d(linkable_indices, find_lineage_features(source.feature_names, options.side))
    pooled, shifts = _average_features(source, model, features, membership, workers)
    is_linkable = np.isin(features, linkable_indices)
    values, deviations = pooled.values[is_linkable], pooled.deviations[is_linkable]
    if has_strict_floors and options.side == "rna" and model.normalization.is_identity:
        is_shifted, unshifted = _average_shifted_genes(
            source, model, linkable_indices, sample.row_donors, membership, workers
        )
        values[is_shifted], deviations[is_shifted] = unshifted.values, unshifted.deviations
    arrays["linkable_values"], arrays["linkable_deviations"] = values, deviations
    arrays["metacell_components"] = (means + shifts).astype(np.float32)
    fields: dict[str, Any] = arrays | {
        "shared_metacell_count": shared_count,
        "empty_cell_count": sample.distinct.empty_count,
    }
    arrays |= derive_arrays(SourceArrays(*(fields[name] for name in SourceArrays._fields)))

    structure = Structure(arrays["metacell_masses"], arrays["metacell_populations"])
    inputs = LineageInput(
        features,
        pooled.values,
        sample.value_scale,
        structure,
        arrays["cell_order"],
        metacells,
        model.backgrounds[features],
        pooled.noiseless_values if noise else None,
        gene_factor=model.gene_factor,
        pool_lineages=membership.lineages,
    )
    call_dataset = partial(call_lineages, source, options, model.normalization, workers=workers)
    lineages, lineage_arrays, call_cells = call_dataset(inputs)
    earlier_rules = (Rules.RELEASE_0_4, Rules.RELEASE_0_3) if rules < Rules.RELEASE_0_5 else ()
    description = Description(
        side=options.side,
        value_scale=sample.value_scale,
        empty_cell_count=sample.distinct.empty_count,
        min_metacell_size=int(sizes.min()),
        min_metacell_donors=int(count_donors(partition, sample.donors)[:shared_count].min())
        if sample.donor_names
        else 0,
        linkable_features=tuple(source.feature_names[index] for index in linkable_indices),
        checksums={},
        floors=floors,
        shared_metacell_count=shared_count,
        feature_names=source.feature_names,
        donor_names=sample.donor_names,
        lineages=apply_lineage_floor(lineages, plan.outcome, options),
        noise_secret=noise.secret if noise else b"",
        has_strict_floors=has_strict_floors,
        has_equal_weights=bool(noise and noise.has_equal_weights),
        lineage_floor=plan.outcome if has_strict_floors and rules >= Rules.RELEASE_0_5 else None,
    )
    arrays["cell_order"] = sample.input_rows[arrays["cell_order"]]
    return Fit(
        description,
        secret,
        arrays | lineage_arrays,
        Targets(embedding, np.rint(centroids).astype(np.int16), denoised_centroids, groups, call_cells),
        [call_dataset(inputs._replace(rules=item))[:2] for item in earlier_rules],
    )
