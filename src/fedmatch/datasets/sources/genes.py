"""The roles of the numeric columns of an RNA file. A column is a gene unless its name or its values contradict that."""

import re
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import Column
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.datasets.sources.vocabulary import (
    find_axis_homonyms,
    is_annotation_among_genes,
    is_annotation_name,
    is_control_probe,
)
from fedmatch.links.table import TRANSCRIPT_SUFFIX, get_marker, is_gene_symbol

SPELLING_REASON = "not spelled like the genes"
SAMPLE_LEVEL_REASON = "constant within samples, unlike the genes"
_MAX_SCORE_COUNT = 64
"""The number of columns at each end of a gene table whose values are checked."""
_MIN_FRACTION_SHARE = 0.8
"""Rounding to one decimal leaves 0.9 of the nonzero values fractional."""
_MIN_INTEGER_COUNT = 10
_MIN_CELLS_PER_LEVEL = 20
_MAX_LEVEL_COUNT_RATIO = 4
"""The factor by which a gene may have fewer distinct values than the median of those in at most as many cells."""
_MIN_AFFIX_SHARE = 0.1
_APPENDED_WORD = re.compile(r"[._]([A-Za-z]{5,})(?![A-Za-z\d])")
_ENSEMBL_ID = re.compile(r"[\W_]*ENS[A-Z]*G\d{11}(\.\d+)?[\W_]*")
_AFFIXED_NAMES = (
    re.compile(r"(?P<affix>[^\W_]+[\W_]+)(?P<symbol>.+)"),
    re.compile(r"(?P<symbol>.+?)(?P<affix>[\W_]+[^\W_]+)"),
)


def extract_symbols(names: Sequence[str]) -> list[str]:
    """Return `names` without an id or a transcript beside the symbol, and without an affix that many genes share."""
    symbols = [_ENSEMBL_ID.sub("", TRANSCRIPT_SUFFIX.sub("", name)) or name for name in names]
    for pattern in _AFFIXED_NAMES:
        matches = list(map(pattern.fullmatch, symbols))
        counts = Counter(match["affix"] for match in matches if match and is_gene_symbol(match["symbol"]))
        affixes = {
            affix
            for affix, count in counts.items()
            if count > max(1, _MIN_AFFIX_SHARE * len(names)) and not is_annotation_name(affix)
        }
        symbols = [
            match["symbol"] if match and match["affix"] in affixes else symbol
            for match, symbol in zip(matches, symbols, strict=True)
        ]
    return symbols


def find_unknown_genes(names: Sequence[str]) -> list[int]:
    """Return the indices of the `names` that have no Ensembl id, protein-coding symbol or marker's name."""
    return [
        index
        for index, (name, symbol) in enumerate(zip(names, extract_symbols(names), strict=True))
        if not (_ENSEMBL_ID.search(name) or is_gene_symbol(symbol) or get_marker(symbol))
    ]


def _find_integer_columns(
    indices: list[int], names: Sequence[str], sample_columns: Callable[[list[int]], Array]
) -> list[int]:
    """Return the columns at both ends of the normalised genes `indices` that have unknown `names` and only integers."""
    outer = [
        indices[position]
        for position in find_unknown_genes(names)
        if not _MAX_SCORE_COUNT <= position < len(indices) - _MAX_SCORE_COUNT
    ]
    if not outer:
        return []
    reference = indices[:: 1 + len(indices) // _MAX_SCORE_COUNT]
    sampled = list(dict.fromkeys(outer + reference))
    values = np.nan_to_num(sample_columns(sampled))
    nonzero_counts, fraction_counts = np.count_nonzero(values, axis=0), np.count_nonzero(values % 1, axis=0)
    is_reference = np.isin(sampled, reference) & (nonzero_counts > 0)
    is_normalized = fraction_counts > _MIN_FRACTION_SHARE * nonzero_counts
    if np.count_nonzero(is_reference & is_normalized) <= np.count_nonzero(is_reference) / 2:
        return []
    is_integer = (fraction_counts == 0) & (nonzero_counts >= _MIN_INTEGER_COUNT)
    return [outer[position] for position in np.flatnonzero(is_integer[: len(outer)])]


def _find_score_columns(indices: list[int], sample_columns: Callable[[list[int]], Array]) -> list[int]:
    """Return the columns at both ends of the genes `indices` that are negative or fractional, unlike the others."""
    if len(indices) < 3 * _MAX_SCORE_COUNT:
        return []
    outer = indices[:_MAX_SCORE_COUNT] + indices[-_MAX_SCORE_COUNT:]
    inner = indices[_MAX_SCORE_COUNT : -_MAX_SCORE_COUNT : len(indices) // _MAX_SCORE_COUNT]
    outer_values, inner_values = np.hsplit(np.nan_to_num(sample_columns(outer + inner)), [len(outer)])
    is_signed = (outer_values < 0).any(axis=0) & (inner_values >= 0).all()
    is_fractional = (np.count_nonzero(outer_values % 1, axis=0) > len(outer_values) / 2) & (inner_values % 1 == 0).all()
    return [outer[position] for position in np.flatnonzero(is_signed | is_fractional)]


def _has_constant_runs(values: Array, genes: Array) -> bool:
    """Whether the positive `values`, a column of `genes`, lie in long runs that sorting by them does not explain."""
    steps = np.diff(values)
    steps = steps[steps != 0]
    run_count, positive_count = len(steps) + 1, np.count_nonzero(values > 0)
    if positive_count < _MIN_CELLS_PER_LEVEL * run_count:
        return False
    is_sorted = 3 * max(np.count_nonzero(steps > 0), np.count_nonzero(steps < 0)) > 2 * len(steps)
    # The levels of a few samples can ascend by chance, but sorting does not reduce the number of a gene's values.
    positive_counts = np.count_nonzero(genes > 0, axis=0)
    references = genes.T[(positive_counts >= _MIN_CELLS_PER_LEVEL) & (positive_counts <= positive_count)]
    level_count = np.median([len(np.unique(column)) for column in references])
    return bool(not is_sorted or level_count > _MAX_LEVEL_COUNT_RATIO * run_count)


def _has_isolated_levels(values: Array) -> bool:
    """Whether many cells share each positive value, and mostly no cell has one less, as it would among counts."""
    levels, counts = np.unique(values[values > 0], return_counts=True)
    is_isolated = ~np.isin(levels - 1, values)
    return bool(counts.sum() >= _MIN_CELLS_PER_LEVEL * len(levels) and 2 * counts[is_isolated].sum() > counts.sum())


def _find_sample_level_columns(indices: list[int], sample_columns: Callable[[list[int]], Array]) -> list[int]:
    """Return the columns at both ends of the genes `indices` that have one value for each sample, as serum CRP has."""
    outer = list(dict.fromkeys(indices[:_MAX_SCORE_COUNT] + indices[-_MAX_SCORE_COUNT:]))
    if not outer:
        return []
    values = np.nan_to_num(sample_columns(outer))
    # A batch correction turns the zeros of a gene into one value for each sample.
    if np.mean((values == 0).any(axis=0)) <= 0.5:
        return []
    has_counts = (
        2 * np.count_nonzero((values % 1 == 0).all(axis=0) & (values == 1).any(axis=0)) > values.any(axis=0).sum()
    )
    return [
        index
        for index, column in zip(outer, values.T, strict=True)
        if _has_constant_runs(column, values) or (has_counts and _has_isolated_levels(column))
    ]


def _resembles_expression(values: Array) -> bool:
    """Whether `values` are counts from zero or, as after any normalisation of sparse counts, mostly their minimum."""
    if len(values) == 0 or not np.isfinite(values).all():
        return False
    if (values % 1 == 0).all():
        return bool(values.min() == 0)
    return bool(np.median(values) == values.min() < values.max())


def classify_genes(
    columns: Sequence[Column], is_table: bool, sample_columns: Callable[[list[int]], Array]
) -> list[Assignment]:
    """Return the assignment of each of the numeric `columns`."""
    symbols = extract_symbols([column.name for column in columns])
    has_plain_symbols = sum(not re.search("[._][A-Za-z]", symbol) for symbol in symbols) > 0.9 * len(symbols)
    is_cased = sum(not symbol.islower() for symbol in symbols) > 0.9 * len(symbols)
    homonyms = find_axis_homonyms(symbols)

    def assign_role(column: Column, symbol: str) -> Assignment:
        name = column.name
        if is_control_probe(name):
            return Assignment("ignore", name, "control probe")
        if (
            column.feature_type
            or get_marker(symbol)
            or symbol in homonyms
            or (symbol != name and is_gene_symbol(symbol))
        ):
            return Assignment("feature", name, "gene")
        # Short words such as Max are mouse genes.
        is_word = len(symbol) > 3 and symbol.isalpha() and symbol.istitle() and is_annotation_name(symbol)
        if is_annotation_among_genes(symbol, is_table) or (is_table and is_word):
            return Assignment("annotation", name, "named like an annotation")
        is_phrase = (
            (is_cased and re.fullmatch(r"[a-z]+([._][a-z\d]+)*", name))
            or (has_plain_symbols and not all(map(is_gene_symbol, _APPENDED_WORD.findall(symbol))))
            or re.search(r"[a-z]{2} [A-Za-z]|[=%?]", symbol)
        )
        if is_table and is_phrase:
            return Assignment(
                "annotation", name, "named like an annotation" if is_annotation_name(name) else SPELLING_REASON
            )
        return Assignment("feature", name, "gene")

    assignments = list(map(assign_role, columns, symbols))
    # Only the values tell CAR_transgene from HALLMARK_HYPOXIA.
    indices = [
        index
        for index, (item, symbol) in enumerate(zip(assignments, symbols, strict=True))
        if item.reason == SPELLING_REASON and re.fullmatch(r"[\w.-]+", symbol) and not symbol.islower()
    ]
    for index, values in zip(indices, sample_columns(indices).T if indices else (), strict=True):
        if _resembles_expression(values):
            assignments[index] = Assignment("feature", columns[index].name, "gene")
    gene_indices = [index for index, item in enumerate(assignments) if is_table and item.role == "feature"]
    for index in _find_sample_level_columns(gene_indices, sample_columns):
        assignments[index] = Assignment("annotation", columns[index].name, SAMPLE_LEVEL_REASON)
    for index in _find_score_columns(gene_indices, sample_columns):
        assignments[index] = Assignment("annotation", columns[index].name, "negative or fractional, unlike the genes")
    for index in _find_integer_columns(gene_indices, [columns[index].name for index in gene_indices], sample_columns):
        assignments[index] = Assignment("annotation", columns[index].name, "integers, unlike the genes")
    return assignments
