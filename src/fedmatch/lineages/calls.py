"""The lineages of populations, of cells and of a dataset, from their evidence. See journal/method-lineages.md."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.evidence import EVIDENT_RATIO, LIKELY_FACTOR, Evidence
from fedmatch.lineages.names import (
    LINEAGES,
    UNKNOWN_INDEX,
    decode_lineages,
    encode_lineages,
    pack_masks,
    unpack_masks,
)
from fedmatch.lineages.stored import DatasetLineages, LineageMasks
from fedmatch.protocol.spec import Side

_MIN_KNOWN_RATIO = 1.2
_PERMITTED_FACTOR = 0.5
"""A fraction of the best ratio."""
_HIDING_UNKNOWN_SHARE = 0.05
"""From this share on, the unknown meta-cells may hold a lineage that the dataset declares or cannot test."""
_CONFIRMING_FACTOR, _RARE_SHARE = 0.55, 0.05
_RARE_CONFIRMING_FACTORS: dict[Side, float] = {"protein": 0.7, "rna": 0.75}
"""The fraction of the dataset's best ratio, which one population of a lineage must reach.

Doublets can imitate a rare lineage.
"""
_MAX_DOUBLET_SHARE = 0.035
"""A share of the RNA meta-cells. In real data, doublets imitate an absent lineage in up to 2.9%."""
_MAX_OMITTED_SHARE = 0.25
"""The largest share of the meta-cells that contradict a declaration.

Spillover makes up to a fifth contradict a right one.
"""
_MAX_CONFIRMED_OMITTED_SHARE = 0.1
"""The same for those of confirmed lineages."""
_CONFIRMING_RATIOS: dict[Side, float] = {"protein": 4.0, "rna": 3.5}
"""This ratio suffices for a detected lineage, however bright the others are. The ratio of genes cannot exceed 5.25."""
_BRIGHT_CONFIRMING_RATIO = 3.0
"""This ratio suffices for a population with two bright markers, unless the lineage is rare."""
_MIN_EPITHELIAL_FACTOR = 0.4
"""A fraction of the best ratio in RNA. Ambient transcripts of a tumour give less to cells of other lineages."""
_MAX_COVERED_UNKNOWN_SHARE = 0.25
"""Above this share, the unknown meta-cells may be of any lineage, such as a tumour that has lost its keratins."""
_MAX_UNKNOWN_SHARES: dict[Side, float] = {"protein": 0.9, "rna": 0.3}
"""Above this share, the tables do not describe the dataset. Spillover leaves most of some images unknown."""


class PopulationCalls(NamedTuple):
    dataset: DatasetLineages
    indices: Array
    """uint8[population]: an index into `CALL_NAMES`."""
    masks: LineageMasks
    is_confirmed: Array
    """bool[lineage]"""
    distinct_masks: Array
    """uint16[population]: its only permitted lineage if the evidence would confirm that; otherwise 0."""


def _get_names(flags: Array) -> tuple[str, ...]:
    return decode_lineages(int(pack_masks(flags)))


def _find_rare_lineages(is_called: Array, sizes: Array, max_share: float) -> Array:
    return np.less((sizes[:, None] * is_called).sum(axis=0), max_share * sizes.sum())


def _find_imitable_lineages(is_called: Array, sizes: Array) -> Array:
    """Doublets are rare in RNA, so only ambient epithelial transcripts imitate a frequent lineage."""
    return _find_rare_lineages(is_called, sizes, _MAX_DOUBLET_SHARE) | (np.array(LINEAGES) == "epithelial")


def _find_confirmed_lineages(ratios: Array, is_called: Array, evidence: Evidence, side: Side, sizes: Array) -> Array:
    is_rare = _find_rare_lineages(is_called, sizes, _RARE_SHARE)
    factors = np.where(is_rare, _RARE_CONFIRMING_FACTORS[side], _CONFIRMING_FACTOR)
    best = (ratios * is_called).max(axis=0)
    is_bright = is_called & evidence.has_bright_markers[: len(sizes)] & (ratios >= _BRIGHT_CONFIRMING_RATIO)
    return (
        (best >= factors * ratios.max())
        | (evidence.is_detected & (best >= _CONFIRMING_RATIOS[side]))
        | (is_bright.any(axis=0) & ~is_rare)
    )


def _find_distinct_lineages(ratios: Array, is_called: Array, side: Side, sizes: Array) -> Array:
    """Return whether each population has a ratio for each lineage that doublets and spillover rarely reach."""
    min_ratio = min(_CONFIRMING_RATIOS[side], _CONFIRMING_FACTOR * float(ratios[: len(sizes)].max()))
    is_imitable = _find_imitable_lineages(is_called, sizes) | (side == "protein")
    return np.greater_equal(ratios, np.where(is_imitable, min_ratio, EVIDENT_RATIO))


def call_populations(
    evidence: Evidence, side: Side, declared: tuple[str, ...], shared_sizes: Array, is_ambient: Array | bool = False
) -> PopulationCalls:
    """Choose among the `declared` lineages or, without any, the detected ones.

    `shared_sizes` has the number of meta-cells of each shared population; the local populations follow them.
    A population with `is_ambient` has nearly empty barcodes, so it is no evidence that the tables miss the cells.
    """
    shared, is_candidate = slice(len(shared_sizes)), np.empty(evidence.ratios.shape, bool)
    is_present = unpack_masks(encode_lineages(declared)) if declared else evidence.is_detected
    is_candidate[:] = is_present if declared else evidence.is_detected_anywhere
    is_candidate[shared] = is_present
    ratios = evidence.ratios * is_candidate
    best = ratios.max(axis=1, keepdims=True)
    is_unknown = best < _MIN_KNOWN_RATIO
    is_likely, is_permitted = ratios >= LIKELY_FACTOR * best, ratios >= _PERMITTED_FACTOR * best

    unknown_share = shared_sizes[is_unknown[shared, 0]].sum() / shared_sizes.sum()
    is_unexplained = is_unknown[:, 0] & np.logical_not(is_ambient)
    is_callable = bool(shared_sizes[is_unexplained[shared]].sum() / shared_sizes.sum() <= _MAX_UNKNOWN_SHARES[side])
    is_called = (is_likely & ~is_unknown)[shared]
    is_confirmed = _find_confirmed_lineages(ratios[shared], is_called, evidence, side, shared_sizes)
    is_unconfirmed, is_covered = np.zeros((2, len(LINEAGES)), bool)
    if declared and is_callable:
        is_unconfirmed = is_present & ~is_confirmed
        is_covered = evidence.is_covered & (unknown_share <= _MAX_COVERED_UNKNOWN_SHARE)
        is_evident = ratios[shared].max(axis=0) >= EVIDENT_RATIO
        is_covered &= is_evident
        if side == "rna":
            index = LINEAGES.index("epithelial")
            is_called[:, index] &= ratios[shared, index] >= _MIN_EPITHELIAL_FACTOR * ratios[shared].max()
            is_unconfirmed &= _find_imitable_lineages(is_called, shared_sizes) | ~is_evident
        is_present = is_present & (is_called.any(axis=0) | ~evidence.is_testable)
        is_unconfirmed &= is_present | (unknown_share >= _HIDING_UNKNOWN_SHARE)
    may_hide_lineages = not declared and unknown_share >= _HIDING_UNKNOWN_SHARE
    dataset = DatasetLineages(
        shared=_get_names(is_present),
        possible=_get_names(is_present | (~evidence.is_testable & may_hide_lineages)),
        is_declared=bool(declared),
        is_callable=is_callable,
        detected=_get_names(evidence.is_detected_anywhere),
        testable=_get_names(evidence.is_testable),
        unconfirmed=_get_names(is_unconfirmed),
        covered=_get_names(is_covered),
    )
    is_unambiguous = (is_permitted.sum(axis=1, keepdims=True) == 1) & is_permitted & ~is_unknown
    return PopulationCalls(
        dataset,
        np.where(is_unknown[:, 0], UNKNOWN_INDEX, ratios.argmax(axis=1)).astype(np.uint8),
        LineageMasks(*map(pack_masks, (is_likely | is_unknown, ratios >= EVIDENT_RATIO, is_permitted | is_unknown))),
        is_confirmed,
        pack_masks(is_unambiguous & _find_distinct_lineages(ratios, is_called, side, shared_sizes)),
    )


def assign_lineages(evidence: Evidence, is_assigned: Array) -> Evidence:
    """Return `evidence` in which a population with one of bool[population, lineage] `is_assigned` shows only that."""
    ratios = np.where(is_assigned.any(axis=1, keepdims=True), np.float32(EVIDENT_RATIO) * is_assigned, evidence.ratios)
    return evidence._replace(ratios=ratios)


def find_omitted_lineages(
    calls: PopulationCalls, declared: tuple[str, ...], shared_sizes: Array, is_progenitor: Array
) -> tuple[str, ...]:
    """Return the lineages of the shared populations that rule out all `declared` ones in the undeclared `calls`.

    A population with `is_progenitor` permits that lineage, although it has the program of its descendants.
    """
    permitted = calls.masks.permitted | is_progenitor * encode_lineages(("progenitor",))
    rows = np.flatnonzero(permitted[: len(shared_sizes)] & encode_lineages(declared) == 0)
    if shared_sizes[rows].sum() < _MAX_OMITTED_SHARE * shared_sizes.sum():
        rows = rows[calls.is_confirmed[calls.indices[rows]]]
    if shared_sizes[rows].sum() < _MAX_CONFIRMED_OMITTED_SHARE * shared_sizes.sum():
        return ()
    return tuple(LINEAGES[index] for index in np.unique(calls.indices[rows]))


def find_admixed_lineages(ratios: Array, declared: tuple[str, ...]) -> Array:
    """Return the mask of the `declared` lineages of which each meta-cell may hold cells, by its own `ratios`."""
    ratios = ratios * unpack_masks(encode_lineages(declared))
    return pack_masks(ratios >= _PERMITTED_FACTOR * ratios.max(axis=1, keepdims=True))


def call_cells(ratios: Array, declared: tuple[str, ...]) -> Array:
    """Return the mask of the lineages that each cell's `ratios` permit: all, unless a `declared` one is evident."""
    ratios = ratios * unpack_masks(encode_lineages(declared))
    best = ratios.max(axis=1, keepdims=True)
    return pack_masks((ratios >= _PERMITTED_FACTOR * best) | (best <= EVIDENT_RATIO))
