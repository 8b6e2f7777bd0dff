"""The spatial index of one side: blocks of at most 128 nearby vectors."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.assignment.tiles import BLOCK_SIZE, compute_dot, pack_blocks, pad_vectors
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined

_SAMPLE_SIZE = 48
_LLOYD_ITERATIONS = 3


class BlockIndex(NamedTuple):
    """An entry is a position in block order; the entries past a block's size are zero padding."""

    words: Array  # int32[entry, axis pair]: two int16 coordinates each.
    packed: Array  # The vectors in the layout of `pack_blocks`.
    radii: Array  # int32[block, lane], the distances of `measure_offset` from the block's centroid.
    projections: Array  # Likewise.
    centroid_words: Array  # Padded to a multiple of 128 blocks.
    packed_centroids: Array
    centroid_squares: Array
    inner_radii: Array  # The smallest radius of each block.
    outer_radii: Array


@compile_inlined
def _count_below(values: Array, limit: int) -> int:
    count = np.int32(0)
    for index in range(len(values)):
        count = np.int32(count + (values[index] < np.int32(limit)))
    return int(count)


@compile_inlined
def _fit_split(vectors: Array, members: Array, sums: Array, normal: Array) -> int:
    """Run 2-means on a sample of `members`; set `normal` to the centroids' difference and return the plane's offset."""
    stride = max(1, len(members) // _SAMPLE_SIZE)
    dimension, pole = len(normal), members[0]
    for cluster in range(2):
        reference, lowest = vectors[pole], 1 << 40
        for position in range(0, len(members), stride):
            dot = compute_dot(vectors[members[position]], reference)
            if dot < lowest:
                pole, lowest = members[position], dot
        for axis in range(dimension):
            sums[cluster, axis] = vectors[pole, axis]
    lower_count = upper_count = 1
    for iteration in range(_LLOYD_ITERATIONS + 1):
        offset = 0
        for axis in range(dimension):
            lower, upper = int(sums[0, axis] / max(lower_count, 1)), int(sums[1, axis] / max(upper_count, 1))
            normal[axis], sums[0, axis], sums[1, axis] = upper - lower, 0, 0
            offset += upper * upper - lower * lower
        offset //= 2
        if iteration == _LLOYD_ITERATIONS:
            break
        lower_count = upper_count = 0
        for position in range(0, len(members), stride):
            vector = vectors[members[position]]
            cluster = int(compute_dot(vector, normal) >= offset)
            lower_count, upper_count = lower_count + 1 - cluster, upper_count + cluster
            for axis in range(dimension):
                sums[cluster, axis] += vector[axis]
    return offset


@compile_inlined
def _split_members(vectors: Array, members: Array, sums: Array, normal: Array, scratch: Array) -> int:
    """Partition `members` in place along a 2-means normal and return the size of the first part."""
    size, offset = len(members), _fit_split(vectors, members, sums, normal)
    projections, upper_members = scratch[0, :size], scratch[1]
    pivot, high = 1 << 30, -(1 << 30)
    for position in range(size):
        projection = compute_dot(vectors[members[position]], normal)
        projections[position], pivot, high = projection, min(pivot, projection), max(high, projection + 1)
    natural_size = _count_below(projections, offset)
    is_separable = 0 < natural_size < size
    block_count = ((natural_size if is_separable else size // 2) + BLOCK_SIZE // 2) // BLOCK_SIZE
    lower_size = min(max(block_count, 1), (size - 1) // BLOCK_SIZE) * BLOCK_SIZE
    while high - pivot > 1:
        middle = (pivot + high) >> 1
        pivot, high = (middle, high) if _count_below(projections, middle) <= lower_size else (pivot, middle)
    # Filling the last block from across a gap between clusters would make its radius useless; pad it instead.
    if is_separable and 3 * abs(pivot - offset) > compute_dot(normal, normal):
        pivot, lower_size = offset, natural_size
    tie_count = lower_size - _count_below(projections, pivot)
    lower_count = 0
    for position in range(size):
        member, is_tie = members[position], projections[position] == pivot
        members[np.uint32(lower_count)] = upper_members[np.uint32(position - lower_count)] = member
        lower_count += (projections[position] < pivot) | (is_tie & (tie_count > 0))
        tie_count -= is_tie
    for position in range(size - lower_size):
        members[lower_size + position] = upper_members[position]
    return lower_size


@compile_borrowing
def _partition(vectors: Array, order: Array, sums: Array, normal: Array, scratch: Array) -> int:
    """Bisect `order` depth first; write block sizes to `scratch[3]` and return their count."""
    pending_stops, block_sizes = scratch[2], scratch[3]
    start = depth = block_count = 0
    pending_stops[0] = len(order)
    while depth >= 0:
        stop = pending_stops[depth]
        if stop - start > BLOCK_SIZE:
            depth += 1
            pending_stops[depth] = start + _split_members(vectors, order[start:stop], sums, normal, scratch)
        else:
            block_sizes[block_count] = stop - start
            start, depth, block_count = stop, depth - 1, block_count + 1
    return block_count


def partition_vectors(vectors: Array) -> tuple[Array, Arrays]:
    """Return the indices of `vectors` in block order, and the layout that `build_index` takes."""
    size, padded = len(vectors), pad_vectors(vectors, len(vectors), slice(None))
    order, scratch = np.arange(size, dtype=np.int32), np.empty((4, size), np.int32)
    sums, normal = np.empty((2, padded.shape[1]), np.int32), np.empty(padded.shape[1], np.int16)
    block_count = _partition(padded, order, sums, normal, scratch)
    return order, {"vectors": vectors.take(order, axis=0), "block_sizes": scratch[3, :block_count].copy()}


def find_entries(block_sizes: Array) -> Array:
    """Return the entries that are not padding, in ascending order."""
    return np.flatnonzero(np.arange(BLOCK_SIZE) < block_sizes[:, None]).astype(np.int32)


@compile_inlined
def measure_offset(vector: Array, centroid: Array, centroid_square: int) -> tuple[int, int]:
    """Return an upper bound on `|vector - centroid|`, and the projection `(vector - centroid).centroid`."""
    dot = compute_dot(vector, centroid)
    return int(np.sqrt(np.float64(compute_dot(vector, vector) - 2 * dot + centroid_square))) + 1, dot - centroid_square


@compile_borrowing
def _measure_blocks(vectors: Array, block_sizes: Array, centroids: Array, radii: Array, projections: Array) -> None:
    for block in range(len(block_sizes)):
        centroid = centroids[block]
        square = compute_dot(centroid, centroid)
        for lane in range(block_sizes[block]):
            vector = vectors[block * BLOCK_SIZE + lane]
            radii[block, lane], projections[block, lane] = measure_offset(vector, centroid, square)


def build_index(vectors: Array, block_sizes: Array) -> BlockIndex:
    """Index a layout that `partition_vectors` returned."""
    block_count = len(block_sizes)
    padded = pad_vectors(vectors, block_count * BLOCK_SIZE, find_entries(block_sizes))
    block_sums = np.einsum("blx->bx", padded.reshape(block_count, BLOCK_SIZE, -1), dtype=np.int32)
    centroids = np.zeros((block_count + -block_count % BLOCK_SIZE, padded.shape[1]), np.int16)
    centroids[:block_count] = block_sums / block_sizes[:, None]
    radii, projections = np.zeros((2, block_count, BLOCK_SIZE), np.int32)
    _measure_blocks(padded, block_sizes, centroids, radii, projections)
    return BlockIndex(
        words=padded.view(np.int32),
        packed=pack_blocks(padded),
        radii=radii,
        projections=projections,
        centroid_words=centroids.view(np.int32),
        packed_centroids=pack_blocks(centroids),
        centroid_squares=np.einsum("bx,bx->b", centroids, centroids, dtype=np.int32),
        inner_radii=np.where(radii > 0, radii, radii[:, :1]).min(axis=1),
        outer_radii=radii.max(axis=1),
    )
