"""Dataset preparation: streaming passes from a source file to meta-cells."""

import hashlib
import shutil
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.options import MIN_METACELL_COUNT, PrepareOptions
from fedmatch.datasets.preparation.blocks import Block
from fedmatch.datasets.preparation.cells import DistinctCells, find_distinct_cells
from fedmatch.datasets.preparation.components import Projection, fit_projection, project_cells
from fedmatch.datasets.preparation.denoising import denoise_cells
from fedmatch.datasets.preparation.donors import (
    count_donors,
    read_donors,
    remove_donor_offsets,
)
from fedmatch.datasets.preparation.lineage_mixing import center_donors, create_empty_plan, plan_lineages
from fedmatch.datasets.preparation.lineages import (
    LineageInput,
    call_lineages,
    call_regions,
    exclude_local_lineages,
    find_lineage_features,
)
from fedmatch.datasets.preparation.metacells import build_metacells, group_all_cells, regroup_metacells, remove_strays
from fedmatch.datasets.preparation.mixing import compute_donor_penalty, find_regions
from fedmatch.datasets.preparation.noise import DonorNoise, cluster_metacells
from fedmatch.datasets.preparation.normalization import (
    Normalization,
    fit_normalization,
    read_normalized_blocks,
)
from fedmatch.datasets.preparation.partition import Partition, compute_centroids
from fedmatch.datasets.preparation.pooling import (
    FeatureMeans,
    Membership,
    average_features,
    create_membership,
    fit_backgrounds,
)
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.scan import SourceScan, encode_cell_names, scan_source
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.preparation.zero_levels import remove_zero_levels
from fedmatch.datasets.prepared import Description, PreparedDataset, load_dataset, write_array, write_manifest
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import determine_value_scale
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.manifest import Origin
from fedmatch.errors import InputError
from fedmatch.links.resolve import select_linkable_genes
from fedmatch.numerics.derived import SourceArrays, derive_arrays
from fedmatch.numerics.linear_algebra import multiply_matrices
from fedmatch.numerics.structure import Structure
from fedmatch.protocol.spec import Side
from fedmatch.storage.files import create_directory, inherit_owner, sync_path

_MAX_PANEL_SIZE = 256
"""From the components of up to this many features, single features can be solved for, so they are pooled as well."""


def prepare_dataset(
    cells: Path | CellSource,
    output_directory: Path,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: Callable[[str, float], None] | None = None,
    linkable_features: tuple[str, ...] | None = None,
    site_secret: bytes | None = None,
    expected_digest: str | None = None,
    inferred_scale: ValueScale | None = None,
) -> PreparedDataset:
    """Prepare a path or an open source. `output_directory` must not exist; it appears atomically and durably.

    `linkable_features` replaces the lookup in the installed link table, to reproduce an earlier dataset.
    `inferred_scale` likewise replaces the inference of the value scale.
    `site_secret` keys the noise under a donor floor. None derives the key from the cells, so the noise of overlapping
    datasets could be averaged out. If the dataset lacks `expected_digest`, it gets an earlier release's rules.
    """
    options.check_limits()
    if output_directory.exists():
        raise InputError(f"the output directory {output_directory} already exists")
    with ExitStack() as stack:
        if isinstance(source := cells, Path):
            stack.enter_context(detect_changes(Origin(str(source), options.source)))
            source = stack.enter_context(
                open_source(source, options.side, options.source, value_scale=options.value_scale)
            )
        create_directory(output_directory.parent)
        directory = Path(tempfile.mkdtemp(".tmp", f".{output_directory.name}.", output_directory.parent))
        inherit_owner(directory)
        try:
            linkable_indices = _get_linkable_indices(source, options, linkable_features)
            workers = Workers(thread_count, report_progress)
            resolved = msgspec.structs.replace(
                options,
                value_scale=options.value_scale or inferred_scale,
                is_uncorrected=options.is_uncorrected or expected_digest is not None,
            )
            write_arrays = partial(
                _write_arrays, source, directory, resolved, linkable_indices, site_secret, expected_digest, workers
            )
            description, secret = _select_rules(write_arrays, expected_digest)
            interpretation = source.get_interpretation() if isinstance(source, FileSource) else None
            stack.close()  # Raises if the source has changed.
            source_path = cells.absolute() if isinstance(cells, Path) else Path()
            write_manifest(directory, description, secret, source_path, options, interpretation)
            directory.rename(output_directory)
        finally:
            shutil.rmtree(directory, ignore_errors=True)
    sync_path(output_directory.parent)
    return load_dataset(output_directory)


def _select_rules(
    write_arrays: Callable[[Rules], tuple[Description, bytes]], expected_digest: str | None
) -> tuple[Description, bytes]:
    """Call `write_arrays` with the newest rules that give `expected_digest`, or else with the oldest."""
    if expected_digest is None:
        return write_arrays(Rules.CURRENT)
    for rules in (Rules.CURRENT, Rules.RELEASE_0_4):
        with suppress(InputError):  # Newer rules can leave too few shared meta-cells.
            description, secret = write_arrays(rules)
            if description.compute_digest(secret) == expected_digest:
                return description, secret
    return write_arrays(Rules.RELEASE_0_3)


def _check_cell_count(cell_count: int, kind: str, options: PrepareOptions) -> None:
    required_count = MIN_METACELL_COUNT * options.min_metacell_size
    if cell_count < required_count:
        raise InputError(
            f"too few cells: the source has {cell_count} {kind}, but {MIN_METACELL_COUNT} meta-cells of "
            f"min_metacell_size={options.min_metacell_size} require {required_count}"
        )


def _get_linkable_indices(source: CellSource, options: PrepareOptions, names: tuple[str, ...] | None) -> Array:
    if options.side == "protein":
        return np.arange(len(source.feature_names))
    linkable = set(select_linkable_genes(source.feature_names, options.extra_genes) if names is None else names)
    return np.flatnonzero([name in linkable for name in source.feature_names])


def _read_optional_donors(source: CellSource, options: PrepareOptions) -> tuple[Array, tuple[str, ...]]:
    if options.donor_column is None:
        return np.zeros(source.cell_count, np.int32), ()
    donors, names = read_donors(source, options.donor_column)
    if len(names) < options.min_metacell_donors:
        raise InputError(
            f"too few donors: column {options.donor_column!r} has {len(names)}, "
            f"but min_metacell_donors={options.min_metacell_donors}"
        )
    return donors, names


class _Model(NamedTuple):
    """What is fitted on the sample."""

    normalization: Normalization
    backgrounds: Array
    projection: Projection


def _fit_model(
    sample: list[Block],
    donors: Array,
    feature_count: int,
    side: Side,
    value_scale: ValueScale,
    workers: Workers,
    has_strict_floors: bool,
    rescales_genes: bool,
) -> _Model:
    normalization = fit_normalization(sample, feature_count, side, value_scale, rescales_genes)
    projection = fit_projection(sample, donors, normalization, value_scale == "scaled", workers)
    is_released_raw = has_strict_floors and side == "rna" and normalization.is_identity
    return _Model(normalization, fit_backgrounds(sample, normalization, is_averaged=is_released_raw), projection)


def _average_features(
    source: CellSource, model: _Model, linkable_indices: Array, membership: Membership, workers: Workers
) -> tuple[FeatureMeans, Array | float]:
    """Return the pooled means of the linkable features, and what pooling adds to the meta-cells' components."""
    read_blocks = partial(read_normalized_blocks, source, model.normalization, workers=workers)
    standardization, loadings = model.projection.standardization, model.projection.loadings
    projected = standardization.feature_indices
    if len(projected) > _MAX_PANEL_SIZE:
        return average_features(read_blocks, linkable_indices, model.backgrounds, membership, workers), 0.0
    features, limits = np.union1d(linkable_indices, projected), np.zeros((len(model.backgrounds), 2))
    limits[projected] = standardization.compute_bounds()
    means = average_features(read_blocks, features, model.backgrounds, membership, workers, limits)
    shifts = means.shifts[np.searchsorted(features, projected)].T
    linkable_means = FeatureMeans(*(array[np.searchsorted(features, linkable_indices)] for array in means))
    return linkable_means, multiply_matrices(shifts, loadings / standardization.deviations[:, None])


def _average_shifted_genes(
    source: CellSource, model: _Model, indices: Array, donors: Array, membership: Membership, workers: Workers
) -> tuple[Array, FeatureMeans]:
    """Return which of the genes `indices` have the offsets of a batch correction, and their means without those."""
    is_shared = (membership.metacells >= 0) & (membership.metacells < len(membership.neighbors))
    read_blocks, shifted = remove_zero_levels(
        partial(read_normalized_blocks, source, model.normalization, workers=workers), indices, donors, is_shared
    )
    membership = membership if len(shifted) else membership._replace(noise=None)
    backgrounds = np.zeros_like(model.backgrounds)
    return np.isin(indices, shifted), average_features(read_blocks, shifted, backgrounds, membership, workers)


class _Cells(NamedTuple):
    """The result of the first pass. Arrays have an element for each distinct cell, unless they are named after rows."""

    distinct: DistinctCells
    row_indices: Array
    """The distinct cell of each input row, or -1."""
    row_hashes: Array
    row_donors: Array
    donor_names: tuple[str, ...]
    value_scale: ValueScale
    source_hash: bytes


def _scan_cells(
    source: CellSource, options: PrepareOptions, store_arrays: Callable[..., None], workers: Workers
) -> tuple[_Cells, SourceScan]:
    """Validate `source`, store its names and coordinates, and return its cells and the scan with their sample."""
    if source.cell_count == 0 or not source.feature_names:
        raise InputError(
            f"the matrix is empty: it has {source.cell_count} cells and {len(source.feature_names)} features"
        )
    _check_cell_count(source.cell_count, "cells", options)
    row_donors, donor_names = _read_optional_donors(source, options)
    cell_names = source.read_cell_names()
    name_offsets, name_bytes = encode_cell_names(cell_names)
    store_arrays(cell_name_offsets=name_offsets, cell_name_bytes=name_bytes)
    if (coordinates := source.read_coordinates()) is not None:
        store_arrays(coordinates=coordinates)

    value_scale = determine_value_scale(source, options)
    scan = scan_source(source, cell_names, value_scale, workers)
    distinct = find_distinct_cells(scan.cell_hashes, row_donors)
    if distinct.empty_count == source.cell_count:
        raise InputError("the matrix is empty: every value is zero")
    _check_cell_count(len(distinct.rows), "distinct cells with a nonzero value", options)
    row_indices = distinct.get_indices()
    cells = _Cells(distinct, row_indices, scan.cell_hashes, row_donors, donor_names, value_scale, scan.source_hash)
    return cells, scan


def _store_cells(cells: _Cells, components: Array, partition: Partition, store_arrays: Callable[..., None]) -> Array:
    """Store the arrays that have a row for each cell in stored order; return the input row of each stored cell."""
    rows, metacell_offsets, is_duplicate = cells.distinct.expand_partition(partition)
    store_arrays(
        cell_order=rows,
        metacell_offsets=metacell_offsets,
        is_duplicate=is_duplicate,
        cell_hashes=cells.row_hashes[rows],
        cell_components=components[cells.row_indices[rows]],
    )
    if cells.donor_names:
        store_arrays(cell_donors=cells.row_donors[rows])
    return rows


def _store_derived_arrays(directory: Path, counts: dict[str, Any], store_arrays: Callable[..., None]) -> Structure:
    """`counts` and the files in `directory` hold the fields of `SourceArrays`."""
    arrays = {name: np.load(directory / f"{name}.npy", "r") for name in SourceArrays._fields if name not in counts}
    derived = derive_arrays(SourceArrays(**arrays | counts))
    store_arrays(**derived)
    return Structure(derived["metacell_masses"], derived["metacell_populations"])


def _write_arrays(
    source: CellSource,
    directory: Path,
    options: PrepareOptions,
    linkable_indices: Array,
    site_secret: bytes | None,
    expected_digest: str | None,
    workers: Workers,
    rules: Rules,
) -> tuple[Description, bytes]:
    """Write every array of the dataset to `directory`; return its description and its secret."""
    checksums = {}

    def store_arrays(**arrays: Array) -> None:
        checksums.update({name: write_array(directory, name, array) for name, array in arrays.items()})

    floors = options.floors
    has_strict_floors = rules >= Rules.RELEASE_0_4 and floors.min_donor_count > 1
    cells, scan = _scan_cells(source, options, store_arrays, workers)
    rows, value_scale = cells.distinct.rows, cells.value_scale
    hashes, donors = cells.row_hashes[rows], cells.row_donors[rows]
    plan = create_empty_plan(len(rows))

    def embed_cells(fitted_cells: Array) -> tuple[_Model, Array, Array]:
        """Return the model of `fitted_cells`, and every cell's components and denoised coordinates."""
        sample = scan.select_sample(hashes[fitted_cells])
        sampled_cells = fitted_cells[: sum(block.row_count for block in sample)]  # They have the smallest hashes.
        sampled_donors = donors[sampled_cells] * (floors.min_donor_count > 1)
        model = _fit_model(
            sample,
            sampled_donors,
            len(source.feature_names),
            options.side,
            value_scale,
            workers,
            has_strict_floors,
            rules >= Rules.RELEASE_0_4,
        )
        del sample
        components = project_cells(source, cells.row_indices, model.normalization, model.projection, workers)
        if options.removes_donor_offsets:
            remove_donor_offsets(components[:-1], donors)
        center_donors(components[:-1], plan.cell_groups, donors)
        penalty = compute_donor_penalty(donors, floors.min_donor_count)
        return model, components, denoise_cells(components[:-1], penalty, workers)

    model, components, points = embed_cells(np.arange(len(rows)))
    max_count = options.metacell_count
    if floors.min_donor_count == 1:
        grouping = group_all_cells(points, max_count, floors, workers)
    else:
        regions = find_regions(points, donors, max_count, floors, workers)
        if rules == Rules.CURRENT and not regions.metacell_counts.all():
            row_regions = Partition(rows[regions.partition.order], regions.partition.offsets)
            calls = call_regions(
                source, options, value_scale, model.normalization, model.backgrounds, row_regions, workers
            )
            regions, plan = plan_lineages(points, donors, regions, calls, options)
        try:
            grouping = build_metacells(points, donors, regions, plan.cell_groups >= 0, max_count, floors, workers)
        except InputError as error:
            if plan.outcome.local:
                raise InputError(f"{error}; {plan.outcome.describe_local_lineages(options.mixes_lineages)}") from error
            raise
        del regions
    if grouping.partition.offsets[grouping.shared_count] < len(rows) or plan.outcome.mixed:
        # The scales, the axes and the grouping show in the shared values, so a local population must not shape them.
        shared = remove_strays(points, grouping, donors, floors, has_strict_floors)
        model, components, shared_points = embed_cells(np.sort(shared.order))
        is_mixed = plan.cell_groups >= 0
        grouping = regroup_metacells(shared, shared_points, points, donors, is_mixed, max_count, floors, workers)
        del shared_points
    del points
    partition, neighbors, shared_count = grouping
    centroids = compute_centroids(components, partition) * model.projection.scale
    cell_order = _store_cells(cells, components, partition, store_arrays)
    store_arrays(
        component_scales=np.full(components.shape[1], model.projection.scale, np.float32),
        neighbors=neighbors,
        feature_backgrounds=model.backgrounds,
        **model.normalization.get_arrays(),
    )
    del components

    secret = hashlib.sha256(msgspec.json.encode(source.feature_names) + hashes.tobytes()).digest()
    noise = None
    if floors.min_donor_count > 1:
        sizes = np.diff(partition.offsets)[:shared_count]
        groups = plan.cell_groups[partition.order[partition.offsets[:shared_count]]]
        clusters = cluster_metacells(centroids[:shared_count], sizes, groups, len(plan.outcome.mixed))
        store_arrays(metacell_clusters=clusters)
        noise = DonorNoise(site_secret or secret, cells.donor_names, source.feature_names, clusters, cells.row_donors)
    metacells = Partition(rows[partition.order], partition.offsets).get_metacells(source.cell_count)
    membership = create_membership(
        metacells, cell_order, cells.row_donors, floors.min_donor_count, neighbors[:shared_count], noise
    )._replace(has_strict_floors=has_strict_floors)
    features = np.union1d(linkable_indices, find_lineage_features(source.feature_names, options.side))
    means, shifts = _average_features(source, model, features, membership, workers)
    is_linkable = np.isin(features, linkable_indices)
    values, deviations = means.values[is_linkable], means.deviations[is_linkable]
    if has_strict_floors and options.side == "rna" and model.normalization.is_identity:
        is_shifted, unshifted = _average_shifted_genes(
            source, model, linkable_indices, cells.row_donors, membership, workers
        )
        values[is_shifted], deviations[is_shifted] = unshifted.values, unshifted.deviations
    store_arrays(
        linkable_values=values,
        linkable_deviations=deviations,
        metacell_components=(centroids + shifts).astype(np.float32),
    )
    counts = {"shared_metacell_count": shared_count, "empty_cell_count": cells.distinct.empty_count}
    structure = _store_derived_arrays(directory, counts, store_arrays)
    lineage_input = LineageInput(
        features, means.values, value_scale, structure, cell_order, metacells, model.backgrounds[features]
    )
    lineages, lineage_arrays = call_lineages(source, options, model.normalization, lineage_input, workers)
    store_arrays(**lineage_arrays)
    description = Description(
        side=options.side,
        value_scale=value_scale,
        empty_cell_count=cells.distinct.empty_count,
        min_metacell_size=int(np.diff(partition.offsets)[:shared_count].min()),
        min_metacell_donors=int(count_donors(partition, donors)[:shared_count].min()) if cells.donor_names else 0,
        linkable_features=tuple(source.feature_names[index] for index in linkable_indices),
        checksums=checksums,
        floors=floors,
        shared_metacell_count=shared_count,
        source_hash=cells.source_hash,
        feature_names=source.feature_names,
        donor_names=cells.donor_names,
        lineages=exclude_local_lineages(lineages, plan.outcome.local, options),
        noise_secret=noise.secret if noise else b"",
        has_strict_floors=has_strict_floors,
        lineage_floor=plan.outcome if has_strict_floors and rules == Rules.CURRENT else None,
    )
    for earlier_rules in (Rules.RELEASE_0_4, Rules.RELEASE_0_3) if rules < Rules.CURRENT else ():
        if expected_digest == description.compute_digest(secret):
            break
        if checksums.pop("cell_lineage_masks", None):
            (directory / "cell_lineage_masks.npy").unlink()
        lineage_input = lineage_input._replace(rules=earlier_rules)
        lineages, lineage_arrays = call_lineages(source, options, model.normalization, lineage_input, workers)
        store_arrays(**lineage_arrays)
        description = msgspec.structs.replace(description, lineages=lineages, checksums=checksums)
    return description, secret
