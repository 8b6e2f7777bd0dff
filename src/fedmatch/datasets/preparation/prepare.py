"""Dataset preparation: three streaming passes from a source file to meta-cells."""

import hmac
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors
from fedmatch.datasets.options import MIN_METACELL_COUNT, PrepareOptions
from fedmatch.datasets.preparation.blocks import Block
from fedmatch.datasets.preparation.components import fit_projection, project_cells
from fedmatch.datasets.preparation.denoising import denoise_cells
from fedmatch.datasets.preparation.donors import count_donors, merge_metacells, read_named_donors, remove_donor_offsets
from fedmatch.datasets.preparation.graph import find_neighbors
from fedmatch.datasets.preparation.normalization import (
    Normalization,
    create_normalization,
    fit_normalization,
    read_normalized_blocks,
)
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, partition_cells, refine_partition
from fedmatch.datasets.preparation.scan import encode_cell_names, scan_source
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import Description, PreparedDataset, load_dataset, write_array, write_manifest
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import infer_value_scale
from fedmatch.errors import InputError
from fedmatch.links.resolve import select_linkable_genes
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.storage.files import create_directory, sync_path

_SEARCHED_TILE_COUNT = 256
"""Makes the graph exact up to 65,536 meta-cells."""


def prepare_dataset(
    source_path: Path,
    output_directory: Path,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: Callable[[str, float], None] | None = None,
) -> PreparedDataset:
    """Prepare `source_path`. `output_directory` must not exist; it appears atomically and durably, or not at all."""
    if output_directory.exists():
        raise InputError(f"the output directory {output_directory} already exists")
    with open_source(source_path, options.side, options.source) as source:
        create_directory(output_directory.parent)
        directory = Path(tempfile.mkdtemp(".tmp", f".{output_directory.name}.", output_directory.parent))
        try:
            description, secret = _write_arrays(source, directory, options, Workers(thread_count, report_progress))
            write_manifest(directory, description, secret, source_path, options)
            directory.rename(output_directory)
        finally:
            shutil.rmtree(directory, ignore_errors=True)
    sync_path(output_directory.parent)
    return load_dataset(output_directory)


def verify_source(
    dataset: PreparedDataset,
    source: CellSource,
    *,
    thread_count: int = 1,
    report_progress: Callable[[str, float], None] | None = None,
) -> None:
    """Raise InputError unless `source` has the feature names, cell names and values that `dataset` was made from."""
    workers = Workers(thread_count, report_progress)
    if source.cell_count != dataset.cell_count or not hmac.compare_digest(
        scan_source(source, source.read_cell_names(), dataset.value_scale, workers).content_hash,
        dataset.source_hash,
    ):
        raise InputError(f"the source differs from the content that dataset {dataset.digest} was prepared from")


def read_normalized_features(
    dataset: PreparedDataset, source: CellSource, feature_indices: Array, *, thread_count: int = 1
) -> Iterator[tuple[slice, Block]]:
    """Yield each range of input rows with the values of the distinct `feature_indices`, normalised as in `dataset`."""
    normalization = create_normalization(
        dataset.side, dataset.value_scale, dataset.size_weights, dataset.feature_factors
    )
    return read_normalized_blocks(source, normalization, feature_indices, Workers(thread_count))


def _check_cell_count(cell_count: int, kind: str, options: PrepareOptions) -> None:
    required_count = MIN_METACELL_COUNT * options.min_metacell_size
    if cell_count < required_count:
        raise InputError(
            f"too few cells: the source has {cell_count} {kind}, but {MIN_METACELL_COUNT} meta-cells of "
            f"min_metacell_size={options.min_metacell_size} require {required_count}"
        )


def _get_linkable_indices(source: CellSource, options: PrepareOptions) -> Array:
    if options.side == "protein":
        return np.arange(len(source.feature_names))
    linkable = set(select_linkable_genes(source.feature_names, options.extra_genes))
    return np.flatnonzero([name in linkable for name in source.feature_names])


def _build_metacells(
    components: Array, cells: Array, donors: Array | None, options: PrepareOptions, workers: Workers
) -> tuple[Partition, Array]:
    """Return the partition of the input rows `cells`, and the neighbours of each meta-cell."""
    points = denoise_cells(components, cells, workers)
    metacell_count = min(options.metacell_count, len(cells) // options.min_metacell_size)
    partition = partition_cells(points, metacell_count, options.min_metacell_size, workers)
    refine_partition(points, partition, workers, "Partitioning")
    if donors is not None and options.min_metacell_donors > 1:
        partition = merge_metacells(partition, donors[cells], options.min_metacell_donors)
        if len(partition.offsets) - 1 < MIN_METACELL_COUNT:
            raise InputError(
                f"too few donors: column {options.donor_column!r} has {donors.max() + 1}, and fewer than "
                f"{MIN_METACELL_COUNT} meta-cells reach min_metacell_donors={options.min_metacell_donors}"
            )
    neighbors = find_neighbors(
        compute_centroids(points, partition), _SEARCHED_TILE_COUNT, workers, stage="Building the graph"
    )
    return Partition(cells[partition.order].astype(np.int32), partition.offsets), neighbors


@compile_kernel
def _add_to_metacells(block: Block, metacells: Array, sums: Array) -> None:
    for row in range(len(metacells)):
        for entry in range(block.offsets[row], block.offsets[row + 1]):
            sums[metacells[row], block.features[entry]] += block.values[entry]


def _average_features(
    source: CellSource, normalization: Normalization, feature_indices: Array, partition: Partition, workers: Workers
) -> Array:
    metacells, sizes = partition.get_metacells(source.cell_count), np.diff(partition.offsets)
    sums = np.zeros((len(sizes), len(feature_indices)), np.float32)
    for rows, block in read_normalized_blocks(source, normalization, feature_indices, workers):
        _add_to_metacells(block, metacells[rows], sums)
    sums /= sizes[:, None].astype(np.float32)
    return sums.T


def _write_arrays(
    source: CellSource, directory: Path, options: PrepareOptions, workers: Workers
) -> tuple[Description, bytes]:
    """Write every array of the dataset to `directory`; return its description and its secret."""
    checksums = {}

    def store_arrays(**arrays: Array) -> None:
        checksums.update({name: write_array(directory, name, array) for name, array in arrays.items()})

    feature_count = len(source.feature_names)
    if source.cell_count == 0 or feature_count == 0:
        raise InputError(f"the matrix is empty: it has {source.cell_count} cells and {feature_count} features")
    _check_cell_count(source.cell_count, "cells", options)
    linkable_indices = _get_linkable_indices(source, options)
    donors, donor_names = (
        (None, ()) if options.donor_column is None else read_named_donors(source, options.donor_column)
    )
    cell_names = source.read_cell_names()
    name_offsets, name_bytes = encode_cell_names(cell_names)
    store_arrays(cell_name_offsets=name_offsets, cell_name_bytes=name_bytes)
    if (coordinates := source.read_coordinates()) is not None:
        store_arrays(coordinates=coordinates)

    value_scale = options.value_scale or infer_value_scale(source)
    secret, is_empty, sample = scan_source(source, cell_names, value_scale, workers)
    cells, empty_cells = np.flatnonzero(~is_empty), np.flatnonzero(is_empty)
    if len(cells) == 0:
        raise InputError("the matrix is empty: every value is zero")
    _check_cell_count(len(cells), "cells with a nonzero value", options)
    normalization = fit_normalization(sample, feature_count, options.side, value_scale)
    projection = fit_projection(sample, normalization, linkable_indices, value_scale == "scaled", workers)
    del sample, cell_names, name_offsets, name_bytes

    components = project_cells(source, normalization, projection, workers)
    if donors is not None and (options.correct_donors or options.min_metacell_donors > 1):
        remove_donor_offsets(components, cells, donors)
    partition, neighbors = _build_metacells(components, cells, donors, options, workers)
    centroids = (compute_centroids(components, partition) * projection.scale).astype(np.float32)
    # Empty cells are appended to the last meta-cell. They count towards no floor and no mean.
    cell_order = np.concatenate([partition.order, empty_cells], dtype=np.int32)
    store_arrays(
        cell_order=cell_order,
        cell_components=components[cell_order],
        component_scales=np.full(components.shape[1], projection.scale, np.float32),
        metacell_offsets=np.append(partition.offsets[:-1], source.cell_count),
        metacell_components=centroids,
        neighbors=neighbors,
        size_weights=normalization.size_weights,
        feature_factors=normalization.feature_factors,
    )
    if donors is not None:
        store_arrays(cell_donors=donors[cell_order])
    del components
    store_arrays(linkable_values=_average_features(source, normalization, linkable_indices, partition, workers))
    description = Description(
        side=options.side,
        value_scale=value_scale,
        empty_cell_count=len(empty_cells),
        min_metacell_size=int(np.diff(partition.offsets).min()),
        min_metacell_donors=0 if donors is None else int(count_donors(partition, donors).min()),
        linkable_features=tuple(source.feature_names[index] for index in linkable_indices),
        checksums=checksums,
        floors=Floors(options.min_metacell_size, options.min_metacell_donors),
        shared_metacell_count=len(centroids),
        source_hash=secret,
        feature_names=source.feature_names,
        donor_names=donor_names,
    )
    return description, secret
