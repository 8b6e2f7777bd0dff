"""The values of annotation columns: their spellings in several files, and their comparison with exclusions."""

import re
from collections.abc import Iterator, Sequence
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import Exclusion
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.sources.text import Text, resize_blocks
from fedmatch.delimited import MISSING_VALUES
from fedmatch.errors import InputError

_CODES_PER_COUNT = 2**20
_INTEGER = re.compile(r"-?\d+")
_FLOAT = re.compile(r"-?\d+(\.\d+|(\.\d+)?e[-+]\d\d?)")
_BOOLEANS = {"true": "True", "false": "False"}
_MISSING_TEXTS = (*MISSING_VALUES, "<NA>", "-2147483648")
"""The missing values, with pandas' text for a missing value, and the number that R stores for a missing integer."""


class InheritedExclusion(Exclusion, frozen=True):
    """An exclusion that an earlier import has stated, so that a source need not have its values."""


def encode_text(text: Text) -> pd.Categorical:
    categories = pc.unique(pa.chunked_array(map(pc.unique, text), pa.string())).drop_null().sort()
    code_type = np.min_scalar_type(-len(categories) - 1)
    codes = (
        pc.index_in(values, value_set=categories).fill_null(-1).to_numpy().astype(code_type)
        for values in resize_blocks(text, max(_CODES_PER_COUNT, len(categories)))  # Each call hashes `categories`.
    )
    return pd.Categorical.from_codes(np.concatenate([np.zeros(0, code_type), *codes]), pd.Index(categories.to_pandas()))


def decode_column(column: pd.Categorical) -> pa.Array:
    """Return a dictionary array. Numbers and booleans keep their type, and anything else becomes text."""
    if (categories := column.categories.to_numpy()).dtype.kind in "iufb":
        values = pa.array(categories)
    else:
        values = pa.array(list(map(str, categories)), pa.string())
    return pa.DictionaryArray.from_arrays(pa.array(column.codes, mask=column.codes < 0), values)


def count_codes(codes: Array, value_count: int) -> Array:
    """Return the number of each code except -1. `np.bincount` alone would copy all `codes` to int64."""
    counts = np.zeros(value_count + 1, np.int64)
    for start in range(0, len(codes), _CODES_PER_COUNT):
        counts += np.bincount(codes[start : start + _CODES_PER_COUNT].astype(np.intp) + 1, minlength=len(counts))
    return counts[1:]


def drop_unused_categories(column: pd.Categorical) -> pd.Categorical:
    """Like `column.remove_unused_categories()`, which sorts all codes."""
    return column.set_categories(column.categories[count_codes(column.codes, len(column.categories)) > 0])


def mask_missing_numbers(values: Array) -> pa.Array:
    """Like `mask_missing_values`, for each cell's number."""
    return pa.array(values, mask=(values != values) | (values == np.float64(-(2**31))))


def mask_missing_texts(values: pa.Array) -> pa.Array:
    """Like `mask_missing_values`, for each cell's text."""
    return pc.if_else(pc.is_in(values, pa.array(list(_MISSING_TEXTS))), None, values)


def mask_missing_values(column: pd.Categorical) -> pd.Categorical:
    """Return `column` with NaN in place of what R and pandas write for a missing value."""
    values = column.categories
    is_missing = values == -(2**31) if values.dtype.kind in "if" else values.isin(_MISSING_TEXTS)
    return column.set_categories(values[~is_missing]) if is_missing.any() else column


def _format_float(text: str) -> str:
    """Return `text` as an integer if it has no fractional part."""
    return str(int(number)) if (number := Decimal(text)) == int(number) else text


def _unify_spellings(files: list[list[str]]) -> list[list[str]]:
    """Return the values of each of `files` without the differences that only the column's data type causes.

    One missing value turns a column of integers into floats, and each program spells booleans in its own way.
    """
    values = {value for file in files for value in file}
    if all(value.lower() in _BOOLEANS for value in values):
        is_uniform = any(all(map(test, values)) for test in (str.isupper, str.islower))
        return files if is_uniform else [[_BOOLEANS[value.lower()] for value in file] for file in files]
    if not any(map(_INTEGER.fullmatch, values)):
        return files
    return [list(map(_format_float, file)) if all(map(_FLOAT.fullmatch, file)) else file for file in files]


def may_respell(files: Sequence[Text]) -> bool:
    """Return False if `concatenate_annotations` changes no value of `files`, which hold each cell's text."""

    def match_values(text: Text, pattern: str) -> Iterator[pa.Array]:
        blocks = (pc.match_substring_regex(values, f"^({pattern})$").drop_null() for values in text)
        return filter(len, blocks)

    def are_floats(text: Text) -> bool:
        return {pc.all(block).as_py() for block in match_values(text, _FLOAT.pattern)} == {True}

    if all(pc.all(block).as_py() for text in files for block in match_values(text, "(?i:true|false)")):
        return True
    has_integer = any(pc.any(block).as_py() for text in files for block in match_values(text, _INTEGER.pattern))
    return has_integer and any(map(are_floats, files))


def concatenate_annotations(parts: Sequence[pd.Categorical], *, unifies_spellings: bool = True) -> pd.Categorical:
    """Return one column of several files as sorted text."""
    parts = list(map(drop_unused_categories, parts))
    originals = [list(part.categories.astype(str)) for part in parts]
    spellings = _unify_spellings(originals) if unifies_spellings else originals
    categories = pd.Index(sorted(set().union(*spellings)), dtype=object)
    codes = [
        np.append(categories.get_indexer(values), -1).astype(np.int32)[part.codes]
        for part, values in zip(parts, spellings, strict=True)
    ]
    return pd.Categorical.from_codes(np.concatenate(codes), categories)


def _normalize_number(value: object) -> str:
    return re.sub(r"(?<=\d)\.0+$", "", str(value))


def find_categories(column: pd.Categorical, value: str, *, ignores_case: bool) -> list[int]:
    """Return the codes of the categories of `column` that equal `value`, as 1.0 equals 1."""
    normalize = str.casefold if ignores_case else str
    expected = normalize(_normalize_number(value))
    return [code for code, item in enumerate(column.categories) if normalize(_normalize_number(item)) == expected]


def find_excluded_codes(column: pd.Categorical, exclusion: Exclusion, *, allows_absent: bool) -> list[int]:
    """Return the codes of `exclusion.values`. Letter case is ignored only if no category has the given one."""
    codes, unknown_values = [], []
    for value in exclusion.values:
        matches = find_categories(column, value, ignores_case=False)
        matches = matches or find_categories(column, value, ignores_case=True)
        if not matches and value.casefold() in map(str.casefold, _MISSING_TEXTS) and column.isna().any():
            matches = [-1]
        if not (matches or allows_absent or isinstance(exclusion, InheritedExclusion)):
            unknown_values.append(value)
        codes += matches
    if unknown_values:
        raise InputError(
            f"--exclude: column {exclusion.column!r} has no value {list_names(unknown_values)}; "
            f"its values are {list_names(column.categories.tolist())}"
        )
    return codes
