"""The roles of the numeric columns of an RNA file. A column is a gene unless its name contradicts that.

In a table, the position or the values of a column can make its role "unknown".
"""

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
_MAX_SCORE_COUNT = 64
"""The number of columns at each end of a gene table that are checked."""
_MIN_CELLS_PER_LEVEL = 30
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


def _find_unlike_columns(values: Array) -> Array:
    """Return a mask of the columns with numbers that the others cannot have, or with the levels of a score."""
    nonzero_counts, maxima = np.count_nonzero(values, axis=0), values.max(axis=0)
    is_tested = nonzero_counts >= _MIN_CELLS_PER_LEVEL
    fraction_shares = np.count_nonzero(values % 1, axis=0) / np.maximum(nonzero_counts, 1)

    def select_rare(is_selected: Array, is_possible: Array) -> Array:
        return is_tested & is_selected & (4 * np.count_nonzero(is_tested & is_possible) < np.count_nonzero(is_tested))

    is_signed = values.min(axis=0) < 0
    is_impossible = (
        select_rare(is_signed, is_signed)
        | select_rare(fraction_shares > 0.5, fraction_shares > 0)
        | select_rare(fraction_shares == 0, fraction_shares < 0.8)  # Rounding to one decimal leaves 0.9.
    )
    # The highest level of a gene is rare, unless it is a single count, and neighbouring cells have different levels.
    is_bounded = np.count_nonzero(values == maxima, axis=0) >= np.maximum(_MIN_CELLS_PER_LEVEL, nonzero_counts / 5)
    is_bounded &= maxima > np.median(values.min(axis=0, where=values > 0, initial=np.inf)[values.any(axis=0)])
    is_constant = nonzero_counts >= _MIN_CELLS_PER_LEVEL * (np.count_nonzero(np.diff(values, axis=0), axis=0) + 1)
    return is_impossible | select_rare(is_bounded | is_constant, is_bounded | is_constant)


def select_outer_genes(genes: Sequence[int]) -> list[int]:
    """Return those at both ends of `genes`, where a join puts further columns."""
    return list(dict.fromkeys([*genes[:_MAX_SCORE_COUNT], *genes[-_MAX_SCORE_COUNT:]]))


def find_group_attributes(values: Array, groups: Array) -> Array:
    """Return a mask of the columns that have one value in each of the rows' `groups`, as a clinical score has.

    A gene is constant only where it is not detected: as 0, or as a negative z-score.
    """
    _, first_rows, inverse = np.unique(groups, return_index=True, return_inverse=True)
    is_constant = (values == values[first_rows[inverse]]).all(axis=0)
    repeated_counts = np.count_nonzero(values > 0, axis=0) - np.count_nonzero(values[first_rows] > 0, axis=0)
    return np.asarray(is_constant & (repeated_counts >= _MIN_CELLS_PER_LEVEL) & (np.ptp(values, axis=0) > 0))


def check_gene_columns(assignments: list[Assignment], sample_columns: Callable[[list[int]], Array]) -> None:
    """Change the role of the outer genes of a table that may be annotations, as a serum level named CRP is."""
    genes = [index for index, item in enumerate(assignments) if item.role == "feature"]
    if not genes:
        return
    # The blocks of genes between annotations. A misjudged name can split the genes, but leaves large blocks.
    blocks = np.cumsum(
        [item.role not in ("feature", "ignore") and item.reason != SPELLING_REASON for item in assignments]
    )
    sizes = np.bincount(blocks[genes])
    large_blocks = np.flatnonzero((sizes > _MAX_SCORE_COUNT) | (sizes == sizes.max()))
    outer = select_outer_genes(genes)
    for index, is_unlike in zip(outer, _find_unlike_columns(np.nan_to_num(sample_columns(outer))), strict=True):
        name = assignments[index].name
        if is_unlike:
            assignments[index] = Assignment("unknown", name, "values unlike the other genes")
        elif not large_blocks[0] <= blocks[index] <= large_blocks[-1]:
            assignments[index] = Assignment("unknown", name, "separated from the other genes by annotations")


def classify_genes(columns: Sequence[Column], is_table: bool) -> list[Assignment]:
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

    return list(map(assign_role, columns, symbols))
