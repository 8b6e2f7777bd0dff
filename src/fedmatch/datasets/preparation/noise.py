"""Donor-keyed noise, which keeps the difference of two datasets' means from describing one donor.

In each cluster of meta-cells, a donor moves a feature's mean by its share of the cells times its deviation. The noise
adds that term again, times a normal draw that depends only on the site's secret, the donor id and the feature name.
Every dataset of the site repeats the draw, so neither subtracting nor averaging datasets removes it. See
journal/prepare-noise.md.
"""

import hmac
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets
from fedmatch.numerics.kernels import compile_kernel

CLUSTER_COUNT = 16
_NOISE_MULTIPLE = 2.0


class DonorNoise(NamedTuple):
    secret: bytes
    donor_names: tuple[str, ...]
    feature_names: tuple[str, ...]
    clusters: Array
    """int32[shared meta-cell]"""
    donors: Array
    """int32[input row]: an index into `donor_names`."""

    def draw_normals(self, feature: int) -> Array:
        """Return a nearly standard normal value for each donor: the standardised sum of the 32 bytes of an HMAC."""
        messages = (msgspec.json.encode(["noise", name, self.feature_names[feature]]) for name in self.donor_names)
        sums = np.array([sum(hmac.digest(self.secret, message, "sha256")) for message in messages])
        return (sums - 32 * 127.5) / np.sqrt(32 * (256**2 - 1) / 12)


class Strata(NamedTuple):
    """A stratum is one donor's cells in one cluster; its index is `cluster * donor_count + donor`."""

    metacells: Array
    """int32[input row]; -1 for cells outside the shared means."""
    indices: Array
    """int64[input row]"""
    composition: Block
    """The cell count of each stratum, with a row for each shared meta-cell."""
    cell_counts: Array
    """int64[cluster, donor]"""


def create_strata(noise: DonorNoise, metacells: Array) -> Strata:
    metacells = np.where(metacells < len(noise.clusters), metacells, -1).astype(np.int32)
    is_shared, count = metacells >= 0, CLUSTER_COUNT * len(noise.donor_names)
    indices = noise.clusters[metacells].astype(np.int64) * len(noise.donor_names) + noise.donors
    keys, sizes = np.unique((metacells.astype(np.int64) * count + indices)[is_shared], return_counts=True)
    offsets = compute_offsets(np.bincount(keys // count))
    composition = Block(offsets, (keys % count).astype(np.int32), sizes.astype(np.float32))
    cell_counts = np.bincount(indices[is_shared], minlength=count).reshape(CLUSTER_COUNT, -1)
    return Strata(metacells, indices, composition, cell_counts)


@compile_kernel
def _add_capped_block(block: Block, metacells: Array, strata: Array, caps: Array, sums: Array) -> None:
    for row in range(len(metacells)):
        if metacells[row] >= 0:
            row_caps, row_sums = caps[metacells[row]], sums[strata[row]]
            for entry in range(block.offsets[row], block.offsets[row + 1]):
                feature = np.uint32(block.features[entry])
                if not np.isnan(row_caps[feature]):
                    row_sums[feature] += min(block.values[entry], row_caps[feature])


def sum_strata(strata: Strata, blocks: Iterator[tuple[slice, Block]], caps: Array) -> Array:
    """Return float64[feature, stratum]: the sums under `caps[meta-cell, feature]`, which is NaN where suppressed."""
    sums = np.zeros((strata.cell_counts.size, caps.shape[1]))
    for rows, block in blocks:
        _add_capped_block(block, strata.metacells[rows], strata.indices[rows], caps, sums)
    return sums.T.copy()


@compile_kernel
def compute_noise(strata: Strata, sums: Array, pools: Array, background: float, normals: Array) -> Array:
    """Return what the noise adds to one feature's sum in each shared meta-cell. `sums[stratum]` is overwritten.

    Each cell gets its cluster's offset minus its donor's deviation. Without the second term, the deviations could be
    regressed out of the meta-cells' varying mixtures of donors.
    """
    offsets, indices, sizes = strata.composition
    for metacell in range(len(pools) if background else 0):
        if pools[metacell] < 0:
            for entry in range(offsets[metacell], offsets[metacell + 1]):
                sums[indices[entry]] += sizes[entry] * background
    for cluster in range(CLUSTER_COUNT):
        counts, terms = strata.cell_counts[cluster], sums[cluster * len(normals) : (cluster + 1) * len(normals)]
        cell_count, mean, offset = max(counts.sum(), 1), 0.0, 0.0
        for donor in range(len(normals)):
            mean += terms[donor] / cell_count
        for donor in range(len(normals)):
            share, terms[donor] = counts[donor] / cell_count, terms[donor] / max(counts[donor], 1) - mean
            offset += _NOISE_MULTIPLE * normals[donor] * share * terms[donor] / max(1 - share, 0.5)
        for donor in range(len(normals)):
            terms[donor] = offset - terms[donor]
    additions = np.zeros(len(pools))
    for metacell in range(len(pools)):
        for entry in range(offsets[metacell], offsets[metacell + 1]):
            additions[metacell] += sizes[entry] * sums[np.uint32(indices[entry])]
    return additions
