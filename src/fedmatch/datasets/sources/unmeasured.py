"""Finds markers that were not measured in some cells and were filled with zeros, as an outer join of panels does."""

import re
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.sources.matrices import Matrix, densify, read_blocks, sample_blocks
from fedmatch.datasets.sources.vocabulary import is_acquisition_name, split_words

_BATCH_NAME = re.compile(
    r"(\w+ )?(batch|panel|data ?set|study|cohort|experiment|run|plate|site|source|donor|patient|subject|sample)"
    r"( ?(id|name|number|key))?"
)
_SAMPLE_BLOCK_SIZE = 512
MIN_BATCH_SIZE = 100
MIN_FILE_SIZE = 25
"""Replaces `MIN_BATCH_SIZE` for a batch that is a file, or a tenth of a small source."""
_MIN_REPORTED_DETECTION_RATE = 0.1
_MIN_ZERO_RATE = 0.99
"""The rate is below 1, because a run of zeros may extend beyond its batch by chance."""
_MIN_COINCIDENCE = 0.7
_MAX_RATE_RATIO = 0.75
"""The ratio of a marker's detection rates in a candidate batch and in the other cells that may indicate its absence."""
_MAX_CONDITIONAL_RATE_RATIO = 0.2
"""The same ratio that confirms it, in the cells that lack all the batch's other absent markers."""


class _Evidence(NamedTuple):
    """What shows that a batch lacks markers. A single one may be absent from a tissue."""

    marker_count: int
    detection_rate: float
    """The rate that so many absent markers must reach in the other cells."""
    similarity: float = 0.5
    """The ratio of the detection rates in the batch and in the other cells that counts as similar."""
    similar_share: float = 0.5
    """The share of the remaining markers that must be similar. Debris and other cell types differ in those too."""


_RUN_EVIDENCE = (_Evidence(2, 0.95), _Evidence(3, 0.7), _Evidence(4, 0.2, 0.6, 0.85))
_ANNOTATION_EVIDENCE = (_Evidence(1, 0.75, 0), _Evidence(3, 0.5, 0), _Evidence(4, 0.1, 0.6, 0.85))
"""A named batch that lacks a common marker need not resemble the others. Real images lacked two at 0.63."""
_JOINT_EVIDENCE = (_Evidence(3, 0.95),)
_SPARSE_JOINT_EVIDENCE = (_Evidence(4, 0.2, 0.8, 0.9),)


class Grouping(NamedTuple):
    """A division of the cells into files, donors or batches."""

    name: str
    values: pd.Categorical
    min_cell_count: int = MIN_BATCH_SIZE


class Absence(NamedTuple):
    markers: set[int]
    batch: str
    """Describes the cells that lack them."""


def _find_zero_runs(is_zero: Array, min_length: int) -> Array:
    """Return a mask of the rows in runs of at least `min_length` zeros."""
    runs = np.cumsum(~is_zero)
    return is_zero & (np.bincount(runs, is_zero)[runs] >= min_length)


def _find_joint_zeros(is_zero: Array, column: Array, min_cell_count: int) -> Array:
    """Return a mask of the rows in which `column` of `is_zero` and all columns that mostly equal it are set."""
    if not min_cell_count <= np.count_nonzero(column) < len(column):
        return column
    coincidences = is_zero[column].mean(axis=0) - is_zero[~column].mean(axis=0)
    return np.asarray(is_zero[:, coincidences >= _MIN_COINCIDENCE].all(axis=1))


def _confirm_joint_zeros(is_zero: Array) -> Array:
    """Return a mask of the rows that lack all those columns of `is_zero` that are hardly ever detected alone.

    The markers of a cell type are correlated too, but many cells have just one of them.
    """
    while is_zero.shape[1] >= _SPARSE_JOINT_EVIDENCE[0].marker_count:
        detected_counts = np.count_nonzero(~is_zero, axis=1)
        is_member = np.asarray(detected_counts == 0)
        single_counts = np.count_nonzero(~is_zero[detected_counts == 1], axis=0)
        other_rates = np.count_nonzero(~is_zero, axis=0) / max(1, np.count_nonzero(~is_member))
        excess = single_counts / (single_counts + is_member.sum()) - _MAX_CONDITIONAL_RATE_RATIO * other_rates
        if excess.max() <= 0:
            return is_member
        is_zero = np.delete(is_zero, np.argmax(excess), axis=1)
    return np.zeros(len(is_zero), bool)


def _find_sparse_joint_zeros(is_zero: Array, column: Array, min_cell_count: int) -> Array:
    """Return a mask of the rows that lack `column` and further markers far more often than chance explains.

    Most zeros of a sparse marker are measurements, so each step intersects them with those of the most depleted marker.
    """
    is_member, totals = column, np.count_nonzero(~is_zero, axis=0)
    member_counts = np.count_nonzero(~is_zero[is_member], axis=0)
    while min_cell_count <= (count := np.count_nonzero(is_member)) <= len(column) - min_cell_count:
        other_rates = (totals - member_counts) / (len(column) - count)
        is_candidate = (member_counts > 0) & (other_rates >= _MIN_REPORTED_DETECTION_RATE)
        ratios = np.divide(member_counts / count, other_rates, out=np.ones(len(totals)), where=is_candidate)
        if ratios.min() > _MAX_RATE_RATIO:
            return _confirm_joint_zeros(is_zero[:, member_counts == 0])
        is_removed = is_member & ~is_zero[:, np.argmin(ratios)]
        is_member, member_counts = (
            is_member & ~is_removed,
            member_counts - np.count_nonzero(~is_zero[is_removed], axis=0),
        )
    return np.zeros_like(column)


def _trim_run(is_zero: Array, is_member: Array) -> Array:
    """Return `is_member` without the rows by which the run of a sparse marker exceeds those of the other markers."""
    if not is_member.any():
        return is_member
    trimmed = is_member & is_zero[:, is_zero[is_member].mean(axis=0) >= 0.95].all(axis=1)
    trimmed = _find_zero_runs(trimmed, MIN_FILE_SIZE)
    return trimmed if np.count_nonzero(trimmed) >= 0.9 * np.count_nonzero(is_member) else is_member


def _find_absent_markers(
    cell_counts: Array, nonzero_counts: Array, is_member: Array, min_cell_count: int, evidence: Sequence[_Evidence]
) -> set[int]:
    """Return the markers that only the groups `is_member` lack, if they satisfy an item of `evidence`.

    `nonzero_counts` has a row for each group, and a column for each marker.
    """
    if min(cell_counts[is_member].sum(), cell_counts[~is_member].sum()) < min_cell_count:
        return set()
    member_rates, other_rates = (
        nonzero_counts[rows].sum(0) / cell_counts[rows].sum() for rows in (is_member, ~is_member)
    )
    is_absent = member_rates <= 1 - _MIN_ZERO_RATE
    lower, upper = np.sort([member_rates[~is_absent], other_rates[~is_absent]], axis=0)
    is_evident = any(
        np.count_nonzero(other_rates[is_absent] >= item.detection_rate) >= item.marker_count
        and np.count_nonzero(lower >= item.similarity * upper) >= item.similar_share * max(1, len(lower))
        for item in evidence
    )
    return set(np.flatnonzero(is_evident & is_absent & (other_rates >= _MIN_REPORTED_DETECTION_RATE)).tolist())


def is_batch_name(name: str) -> bool:
    """Whether the annotation `name` may tell which cells were stained together."""
    return is_acquisition_name(name) or _BATCH_NAME.fullmatch(" ".join(split_words(name))) is not None


def _count_detections(
    blocks: Sequence[Array], marker_count: int, values: pd.Categorical, is_nonempty: Array
) -> tuple[Array, Array, Array]:
    """Return the id, the non-empty cells and the detections of each group, from the packed bits of `blocks`.

    The id is the code in `values` plus 1, or -1 for the union of the small groups.
    """
    sizes = count_codes(values.codes[is_nonempty], len(values.categories))
    sizes = np.append(np.count_nonzero(is_nonempty) - sizes.sum(), sizes)
    ids, groups = np.unique(np.where(sizes < MIN_FILE_SIZE, -1, np.arange(len(sizes))), return_inverse=True)
    counts, start = np.zeros((len(ids), marker_count), np.int64), 0
    for bits in blocks:
        block_groups = groups[values.codes[start : start + len(bits)].astype(np.intp) + 1]
        order, start = np.argsort(block_groups.astype(np.min_scalar_type(len(ids))), kind="stable"), start + len(bits)
        present, firsts = np.unique(block_groups[order], return_index=True)
        is_detected = np.unpackbits(bits.take(order, axis=0), axis=1, count=marker_count)
        counts[present] += [part.sum(axis=0, dtype=np.int32) for part in np.split(is_detected, firsts[1:])]
    cell_counts = np.bincount(groups, sizes).astype(np.int64)
    return ids[cell_counts > 0], cell_counts[cell_counts > 0], counts[cell_counts > 0]


def _compare_groups(matrix: Matrix, marker_count: int, groupings: Iterable[Grouping]) -> Iterator[Absence]:
    """`groupings` are not read if no group can lack a marker."""
    blocks, incomplete_count = [], 0
    for block in read_blocks(matrix, marker_count):
        detected_counts = np.count_nonzero(is_detected := densify(block) != 0, axis=1)
        incomplete_count += int(np.count_nonzero((detected_counts > 0) & (detected_counts < marker_count)))
        blocks.append(np.packbits(is_detected, axis=1))
    if incomplete_count < MIN_FILE_SIZE:
        return
    is_nonempty = np.concatenate([bits.any(axis=1) for bits in blocks])
    for name, values, min_cell_count in groupings:
        ids, cell_counts, counts = _count_detections(blocks, marker_count, values, is_nonempty)
        # A panel usually covers several groups, such as donors, which are compared as one.
        for is_member in np.unique((counts.T == 0) & (ids >= 0), axis=0):
            if markers := _find_absent_markers(cell_counts, counts, is_member, min_cell_count, _ANNOTATION_EVIDENCE):
                yield Absence(
                    markers, f"{name} {list_names(values.from_codes(ids[is_member] - 1, dtype=values.dtype).tolist())}"
                )


def find_unmeasured_markers(matrix: Matrix, groupings: Iterable[Grouping]) -> Iterator[Absence]:
    """Yield the columns that are zero throughout a group, consecutive rows, or rows with the same zeros."""
    is_zero = np.concatenate(list(map(densify, sample_blocks(matrix, _SAMPLE_BLOCK_SIZE)))) == 0
    yield from _compare_groups(matrix, is_zero.shape[1], groupings)
    is_zero = is_zero[~is_zero.all(axis=1)]
    min_count = min(MIN_BATCH_SIZE, max(MIN_FILE_SIZE, len(is_zero) // 10))
    for column in is_zero.T:
        for is_member, evidence in (
            (_trim_run(is_zero, _find_zero_runs(column, min_count)), _RUN_EVIDENCE),
            (_find_joint_zeros(is_zero, column, min_count), _JOINT_EVIDENCE),
            (_find_sparse_joint_zeros(is_zero, column, min_count), _SPARSE_JOINT_EVIDENCE),
        ):
            if markers := _find_absent_markers(np.ones(len(is_zero)), ~is_zero, is_member, min_count, evidence):
                yield Absence(markers, "a batch of cells")
