"""The lists of features and cells beside a Matrix Market file, as aligners, pandas and R write them."""

import re
from pathlib import Path
from typing import NamedTuple

from fedmatch.datasets.sources.cell_file import Column, select_gene_id
from fedmatch.datasets.sources.columns import count_feature_names, rank_name_column
from fedmatch.datasets.sources.feature_types import correct_type, get_feature_side, is_type_column, merge_types
from fedmatch.datasets.sources.row_numbers import ROW_NUMBER_HEADER
from fedmatch.datasets.sources.vocabulary import find_id_columns
from fedmatch.delimited import MISSING_VALUES, read_rows
from fedmatch.errors import InputError
from fedmatch.links.table import is_ensembl_id

_HEADER_NAME = re.compile(r"^x$|^(cell|barcode|bc_|gene|feature|symbol|name|id)[a-z_]*$", re.IGNORECASE)
_IDENTIFIER = re.compile(r"(?<![ACGT])[ACGT]{8,32}(?![ACGT])|ENS[A-Z]*G\d{11}")
_SEQUENCE_HEADER = re.compile(r"cdr[123]|fwr[1-4]|junction|clon[eo]|[tb]cr|vdj|guide|grna|spacer|_nt$", re.IGNORECASE)
_FEATURE_HEADERS = ("gene_name", "gene_names", "gene_symbol", "gene_symbols", "symbol", "feature_name", "gene")


class NameList(NamedTuple):
    header: list[str] | None
    rows: list[list[str]]

    def get_column(self, index: int) -> list[str]:
        return [fields[index] for fields in self.rows]


def read_list(path: Path, *, splits_repeated_ids: bool = False) -> list[list[str]]:
    """Names such as "1 17", of an image and an object, repeat their first word. Row numbers and ids do not."""
    rows = [row.fields for row in read_rows(path, "," if ".csv" in path.suffixes else "\t")]
    # R's write.table separates fields by spaces, which the name of an antibody may contain too.
    if rows[1:] and all(len(row) == 1 and re.match(r"(\d+|ENS[\w.]+) ", row[0]) for row in rows[1:]):
        split_rows = [row.fields for row in read_rows(path, " ")]
        if splits_repeated_ids or len({fields[0] for fields in split_rows}) == len(split_rows):
            return split_rows
    return rows


def list_header_counts(rows: list[list[str]]) -> tuple[int, ...]:
    """Return the possible numbers of header rows, the likelier first.

    An empty field heads the index of a data frame, and V1 a column without a name. So does 0, which is also an id.
    """
    if not rows:
        return (0,)
    if (first := rows[0][0]) == "0":
        return (0, 1) if rows[1:] and rows[1][0] == "1" else (1, 0)
    is_named = not re.search(r"\d", first) and any(map(_HEADER_NAME.search, rows[0]))
    return (int(is_named or first in ("", "V1", "Unnamed: 0")),)


def _has_names_after_numbers(names: NameList) -> bool:
    """Whether the integers in the first column are row numbers rather than ids.

    A filtered or sorted data frame keeps its row numbers. Those resemble ids, so the names must then be recognisable.
    """
    header, rows = names
    second = names.get_column(1)
    if len(set(second)) <= len(rows) / 2 or not any(re.search("[A-DF-Za-df-z]", name) for name in second):
        return False
    if any(map(_SEQUENCE_HEADER.search, (header or [])[1:2])):
        return False
    is_named = any(_HEADER_NAME.search(name) or find_id_columns([name]) for name in (header or [])[1:2])
    is_consecutive = any(names.get_column(0) == list(map(str, range(start, start + len(rows)))) for start in (0, 1))
    if not (is_consecutive or is_named or count_feature_names(second) or any(map(_IDENTIFIER.search, second))):
        return False
    if header is not None:
        return bool(ROW_NUMBER_HEADER.fullmatch(header[0])) and (is_named or len(set(second)) == len(rows))
    if len(rows[0]) == 2:
        return True
    third = names.get_column(2)  # 10x lists an id, a symbol and a feature type.
    return not any(map(get_feature_side, third)) and count_feature_names(second) <= count_feature_names(third)


def remove_row_numbers(names: NameList) -> NameList:
    """Return `names` without a first column of row numbers."""
    header, rows = names
    if len(widths := set(map(len, rows))) != 1 or (width := widths.pop()) == 1:
        return names
    if header is not None and len(header) == width - 1:  # R's write.table gives the row names no header.
        header = ["", *header]
    if all(map(str.isdigit, names.get_column(0))) and _has_names_after_numbers(NameList(header, rows)):
        return NameList(header and header[1:], [fields[1:] for fields in rows])
    return NameList(header, rows)


def _select_name_column(features: NameList, headers: list[str]) -> int:
    if listed := [headers.index(name) for name in _FEATURE_HEADERS if name in headers]:
        return listed[0]
    return max(range(len(headers)), key=lambda index: rank_name_column(features.get_column(index)))


def _are_annotations(values: list[str]) -> bool:
    """Whether `values` are numbers, feature types or other categories, and so name no features."""
    return (
        not any(re.search("[A-DF-Za-df-z]", value) for value in values)
        or 2 * sum(map(bool, map(get_feature_side, values))) > len(values)
        or len(set(values)) <= len(values) / 10
    )


def describe_tenx_features(rows: list[list[str]]) -> list[Column]:
    """Each row has an id, a symbol and a type, or the first of those. BD Rhapsody and GEO may start with the symbol."""
    has_types = all(len(fields) > 2 for fields in rows)
    is_first = all(len(fields) > 1 and is_ensembl_id(fields[1]) > is_ensembl_id(fields[0]) for fields in rows[:9])
    return [
        Column(
            row[:2][0 if is_first else -1],
            feature_type=correct_type(row[2], *row[:2]) if has_types else "",
            gene_id=select_gene_id(row[:2]),
        )
        for row in rows
    ]


def describe_features(features: NameList, choices: dict[str, str]) -> list[Column]:
    """`choices` records the column of the names, or prescribes it."""
    header, rows = features
    if header is None:
        if all(len(fields) > 1 for fields in rows) and _are_annotations(features.get_column(1)):
            return [Column(row[0], feature_type=next(filter(get_feature_side, row[1:]), "")) for row in rows]
        return describe_tenx_features(rows)
    headers = [name.lower() for name in header]
    if any(len(fields) != len(header) for fields in rows):
        raise InputError(f"a row of its list of features does not have the {len(header)} fields of the header")
    index = int(choices.setdefault("names", str(_select_name_column(features, headers))))
    columns = zip(headers, map(features.get_column, range(len(headers))), strict=True)
    types = merge_types([values for name, values in columns if is_type_column(name, set(values))], len(rows))
    return [
        Column(
            fields[0] if fields[index] in MISSING_VALUES else fields[index],
            feature_type=correct_type(feature_type, fields[0], fields[index]),
            gene_id=select_gene_id(fields),
        )
        for fields, feature_type in zip(rows, types, strict=True)
    ]
