"""The evidence for each lineage: the ratio of the level of its own features to that of features it cannot express."""

from collections.abc import Callable, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import LINEAGES, encode_lineages, unpack_masks
from fedmatch.lineages.tables import DEFINING_MARKERS, GENE_PROGRAMS, PAN_MARKERS, TOLERATED_MARKERS, find_markers
from fedmatch.numerics.elementary import compute_exponential, compute_logarithm, compute_power
from fedmatch.numerics.vectors import average_columns, divide_safely, transform_rows

EVIDENT_RATIO = 1.5
LIKELY_FACTOR = 0.8
"""A lineage with this fraction of a population's best ratio fits about as well."""
_RATIO_OFFSET = 0.05
_PANEL_WEIGHT = 0.3
"""The weight of the panel's upper quartile in a marker's divisor, so that a marker that no population has stays low."""
_SPILLOVER_FACTOR = 5.5
"""The ratio that a lineage needs if its populations have the markers of the largest lineage in full."""
_CONTRAST_QUANTILE, _CONTRAST_EXPONENT = 0.9, 0.6
"""A ratio is distinct from this power of this quantile of the meta-cells' best ratios on. Spillover stays below."""
_MIN_DISTINCT_SHARE = 0.02
_UNIFORM_FACTOR = 0.25
"""A marker is uniform if every population has at least this fraction of its highest level."""
_MIN_CONTRADICTING_SHARE = 0.1
_BRIGHT_LEVEL = 0.5
"""A fraction of a marker's divisor."""
_PROGRAM_GENE_COUNT = 3
_CYTOTOXIC_SHARE = 0.5
"""The share of the T program's level, which is subtracted from the NK program's: cytotoxic T cells express both."""
_MIN_FOREIGN_GENE_LEVEL = 0.15
_MAX_AMBIENT_RATIO, _MAX_AMBIENT_GENE_SHARE = 4.0, 0.5
"""Ambient barcodes detect under 0.4 times as many genes as the other lineages, and most epithelia over 0.7."""
_MIN_GRANULE_LEVEL = 0.5
"""Most granulocyte-monocyte progenitors have 0.6 or more, and mature monocytes under 0.1."""
TYPICAL_GENE_LEVEL = 2.0
"""The log-normalised value of a gene in a cell that expresses it."""


class Evidence(NamedTuple):
    """The last axis of each array is the lineage."""

    ratios: Array
    """float32[population, lineage]"""
    is_testable: Array
    is_detected: Array
    """Whether each lineage is detected among the shared populations."""
    is_detected_anywhere: Array
    is_covered: Array
    """Whether the dataset has features for nearly every cell of the lineage."""
    has_bright_markers: Array
    """bool[population, lineage]: whether at least two defining markers reach `_BRIGHT_LEVEL`."""


def divide_levels(own: Array, foreign: Array) -> Array:
    return (own + _RATIO_OFFSET) / (foreign + _RATIO_OFFSET)


def estimate_unscaled_means(means: Array, backgrounds: Array) -> Array:
    """Return approximate log-normalised means of z-scored genes, whose zero counts have the values `backgrounds`.

    A gene with one level in the share `p` of the cells has the background `-sqrt(p / (1 - p))`, which determines its
    standard deviation in units of that level.
    """
    return TYPICAL_GENE_LEVEL * (means - backgrounds) * np.maximum(-backgrounds, 0) / (1 + backgrounds * backgrounds)


def compute_level_factor(values: Array) -> float:
    """Return the factor that lowers log-normalised genes with the nonzero `values` to the unit of the tables."""
    return TYPICAL_GENE_LEVEL / max(float(np.median(values)), TYPICAL_GENE_LEVEL) if len(values) else 1.0


def _compute_gene_levels(means: Array) -> Array:
    return average_columns(1 - compute_exponential(-np.maximum(means, 0)).T)


def find_myeloid_progenitors(granule_means: Array) -> Array:
    """`granule_means` has each population's mean normalised value of each primary granule gene of the dataset."""
    return _compute_gene_levels(granule_means) >= _MIN_GRANULE_LEVEL


def compute_gene_evidence(program_means: Sequence[Array], shared_count: int, discounts_pdcs: bool = True) -> Evidence:
    """`program_means` has, for each of `GENE_PROGRAMS`, each population's mean normalised value of each gene.

    With `discounts_pdcs`, the plasma program loses the level of the pDC program, because pDCs express both.
    """
    levels = np.zeros((len(LINEAGES), len(program_means[0])), np.float32)
    is_testable = np.zeros(len(LINEAGES), bool)
    programs = list(zip(GENE_PROGRAMS, program_means, strict=True))
    program_levels = {
        program.name: _compute_gene_levels(np.sort(means)[:, -_PROGRAM_GENE_COUNT:]) for program, means in programs
    }
    program_levels["plasma"] -= discounts_pdcs * program_levels["pDC"]
    for program, means in programs:
        if means.shape[1] >= _PROGRAM_GENE_COUNT:
            index = LINEAGES.index(program.lineage)
            levels[index], is_testable[index] = np.maximum(levels[index], program_levels[program.name]), True
    nk_levels = levels[LINEAGES.index("NK")]
    nk_levels[:] = np.maximum(nk_levels - _CYTOTOXIC_SHARE * levels[LINEAGES.index("T")], 0)
    second, first = np.sort(levels, axis=0)[-2:]
    ratios = divide_levels(levels, np.maximum(np.where(levels == first, second, first), _MIN_FOREIGN_GENE_LEVEL)).T
    shared, anywhere = (ratios[:count].max(axis=0) >= EVIDENT_RATIO for count in (shared_count, None))
    is_covered = is_testable & (np.array(LINEAGES) != "myeloid")  # The programs miss some pDCs and granulocytes.
    return Evidence(ratios, is_testable, shared, anywhere, is_covered, np.zeros(ratios.shape, bool))


def remove_ambient_keratins(
    program_means: Sequence[Array], shared_sizes: Array, count_genes: Callable[[], Array]
) -> tuple[list[Array], Array]:
    """Return `program_means` without the dim epithelial program of nearly empty barcodes, and their populations' mask.

    Size normalisation makes their few ambient transcripts look like expression. `count_genes` reads the source, and
    returns the mean number of detected genes in the cells of each population.
    """
    shared = slice(len(shared_sizes))
    ratios = compute_gene_evidence(program_means, shared.stop).ratios[:, LINEAGES.index("epithelial")]
    is_dim, reference_sizes = (ratios > 1) & (ratios < _MAX_AMBIENT_RATIO), shared_sizes * (ratios[shared] <= 1)
    if not (is_dim.any() and reference_sizes.any()):
        return list(program_means), np.zeros_like(is_dim)
    counts = count_genes()
    is_ambient = is_dim & (counts < _MAX_AMBIENT_GENE_SHARE * np.median(np.repeat(counts[shared], reference_sizes)))
    return [
        means * ~is_ambient[:, None] if program.lineage == "epithelial" else means
        for program, means in zip(GENE_PROGRAMS, program_means, strict=True)
    ], is_ambient


def _subtract_backgrounds(levels: Array, shared_count: int) -> Array:
    """A marker loses at most the panel's typical lowest level, so one that every population has stays high."""
    minima = levels[:shared_count].min(axis=0)
    return np.maximum(levels - np.minimum(minima, np.sort(minima)[(len(minima) - 1) // 2]), 0)


def _measure_contrast(ratios: Array, sizes: Array) -> float:
    best_ratios = np.sort(np.repeat(ratios.max(axis=1), sizes))
    return float(best_ratios[round(_CONTRAST_QUANTILE * (len(best_ratios) - 1))])


def _has_distinct_populations(ratios: Array, sizes: Array, min_ratio: float) -> Array:
    is_distinct = ratios >= np.maximum(LIKELY_FACTOR * ratios.max(axis=1, keepdims=True), min_ratio)
    return (sizes[:, None] * is_distinct).sum(axis=0) > _MIN_DISTINCT_SHARE * sizes.sum()


def compute_divisors(maxima: Array) -> Array:
    return maxima + _PANEL_WEIGHT * np.sort(maxima)[None, round(0.75 * (len(maxima) - 1))]


def convert_to_levels(means: Array, factors: Array, baselines: Array) -> Array:
    """Return the linear intensities of the normalised `means` of markers. The other arrays are of `Normalization`."""
    return divide_safely(np.maximum(compute_exponential(means) - 1, 0), factors) + np.maximum(baselines, 0)


class MarkerPanel:
    """The marker tables on the `channel_names` of a dataset.

    `levels` has each population's linear mean intensities, and `sizes` its number of meta-cells.
    """

    def __init__(self, channel_names: Sequence[str], levels: Array, sizes: Array, shared_count: int) -> None:
        is_defining, is_tolerated, is_pan = np.zeros((3, len(LINEAGES), len(channel_names)), bool)
        for flags, table in ((is_defining, DEFINING_MARKERS), (is_tolerated, TOLERATED_MARKERS), (is_pan, PAN_MARKERS)):
            for lineage, channels in find_markers(channel_names, table).items():
                flags[LINEAGES.index(lineage), channels] = True
        self._is_defining, self._is_expressed, self._is_pan = is_defining, is_defining | is_tolerated, is_pan
        self._names, self._levels, self._sizes, self._shared_count = channel_names, levels, sizes, shared_count
        maxima = levels[:shared_count].max(axis=0)
        self._divisors = compute_divisors(maxima)
        is_uniform = levels[:shared_count].min(axis=0) > _UNIFORM_FACTOR * maxima
        for channel in np.flatnonzero(is_uniform & is_defining.any(axis=0)).tolist():
            self._drop_unspecific_channel(channel)

    def _drop_unspecific_channel(self, channel: int) -> None:
        """Ignore a uniform `channel` that is hardly brighter in its lineage than in others, as called without it.

        Uniformity alone is no fault: it is how a dataset of one lineage shows its markers.
        """
        is_defined, is_expressing = self._is_defining[:, channel].copy(), self._is_expressed[:, channel].copy()
        self._is_defining[:, channel] = self._is_expressed[:, channel] = False
        ratios, sizes = self.compute_ratios(self._levels[: self._shared_count], ()), self._sizes[: self._shared_count]
        is_evident = (ratios >= EVIDENT_RATIO) & self._exceeds_spillover(ratios, sizes)
        weights = np.array([sizes * is_evident[:, lineages].any(axis=1) for lineages in (is_defined, ~is_expressing)])
        counts = weights.sum(axis=1)
        own, other = divide_safely(transform_rows(weights, self._levels[: len(sizes)])[:, channel], counts)
        if counts.min() < _MIN_CONTRADICTING_SHARE * sizes.sum() or own >= EVIDENT_RATIO * other:
            self._is_defining[:, channel], self._is_expressed[:, channel] = is_defined, is_expressing

    def compute_ratios(self, levels: Array, declared: tuple[str, ...]) -> Array:
        """Return the ratio of each lineage for each row of linear intensities.

        A marker that no `declared` lineage expresses shows only its background, which is no evidence against any.
        """
        is_relevant = self._is_expressed[unpack_masks(encode_lineages(declared or LINEAGES))].any(axis=0)
        columns = np.ascontiguousarray(np.clip(divide_safely(levels, self._divisors), 0, 1).T)
        own, foreign = (
            np.column_stack([columns[channels].max(axis=0, initial=0) for channels in flags])
            for flags in (self._is_defining, is_relevant & ~self._is_expressed)
        )
        return divide_levels(own, foreign)

    def compute_evidence(self, declared: tuple[str, ...], uses_contrast: bool = False) -> Evidence:
        ratios = self.compute_ratios(self._levels, ())
        detect_lineages = self._detect_lineages if uses_contrast else self._exceeds_spillover
        shared, anywhere = (
            detect_lineages(ratios[:count], self._sizes[:count]) for count in (self._shared_count, None)
        )
        ratios = self.compute_ratios(self._levels, declared)
        is_bright = divide_safely(self._levels, self._divisors)[:, None] >= _BRIGHT_LEVEL
        has_bright_markers = (is_bright & self._is_defining).sum(axis=2) >= 2
        is_testable, is_covered = self._is_defining.max(axis=1), self._find_covered_lineages()
        return Evidence(ratios, is_testable, shared, shared | anywhere, is_covered, has_bright_markers)

    def _find_covered_lineages(self) -> Array:
        """Unlike a failed stain, a pan marker must reach twice its first decile over the populations."""
        levels = np.sort(self._levels[: self._shared_count], axis=0)
        return (self._is_pan & self._is_defining & (levels[-1] > 2 * levels[len(levels) // 10])).any(axis=1)

    def correct_for_background(self, evidence: Evidence) -> Evidence:
        """Repeat the `evidence` of an undeclared dataset without the background that all markers have.

        If that background keeps the ratios below what spillover can reach, the result replaces `evidence`. Otherwise
        the subtraction makes spillover look like a lineage, so both must detect one.
        """
        shared, levels = slice(self._shared_count), _subtract_backgrounds(self._levels, self._shared_count)
        corrected = MarkerPanel(self._names, levels, self._sizes, shared.stop).compute_evidence((), uses_contrast=True)
        if _measure_contrast(evidence.ratios[shared], self._sizes[shared]) < _SPILLOVER_FACTOR:
            return corrected
        return evidence._replace(is_detected=evidence.is_detected & corrected.is_detected)

    def _detect_lineages(self, ratios: Array, sizes: Array) -> Array:
        """A high background lowers every ratio, so a lineage is also detected by the dataset's own contrast.

        A second pass ignores the markers of undetected lineages, whose background can hide a dim marker.
        """
        contrast = np.array([_measure_contrast(ratios, sizes)])
        min_ratio = max(compute_power(contrast, _CONTRAST_EXPONENT)[0], EVIDENT_RATIO)
        is_detected = self._exceeds_spillover(ratios, sizes) | _has_distinct_populations(ratios, sizes, min_ratio)
        levels, detected = self._levels[: len(sizes)], tuple(compress(LINEAGES, is_detected))
        columns = [self.compute_ratios(levels, (*detected, name))[:, index] for index, name in enumerate(LINEAGES)]
        return is_detected | _has_distinct_populations(np.column_stack(columns), sizes, min_ratio)

    def _exceeds_spillover(self, ratios: Array, sizes: Array) -> Array:
        """Spillover from neighbours adds markers to a cell but removes none of its own.

        A lineage therefore needs a higher ratio the more its populations retain of the largest lineage's markers.
        """
        weights = np.zeros(ratios.shape[::-1], np.int64)
        weights[ratios.argmax(axis=1), np.arange(len(ratios))] = sizes * (ratios.max(axis=1) > 1)
        totals = weights.sum(axis=1)
        weights, largest = divide_safely(weights, totals[:, None]), totals.argmax()
        levels = divide_safely(self._levels[: len(ratios)], self._divisors)
        distinguishing = transform_rows(levels, (self._is_defining[largest] & ~self._is_defining).T)
        signals = transform_rows(weights, distinguishing) + 1e-3
        min_ratios = np.maximum(_SPILLOVER_FACTOR * signals.diagonal() / signals[largest], EVIDENT_RATIO)
        min_ratios[largest] = 0
        mean_ratios = compute_exponential(transform_rows(weights, compute_logarithm(ratios))).diagonal()
        return (totals > 0) & (mean_ratios >= min_ratios)
