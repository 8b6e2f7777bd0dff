"""Opens a source with a stored interpretation, as the release that stored it did. See `readers` for the suffixes."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import concatenate_annotations, find_categories, find_excluded_codes
from fedmatch.datasets.sources.base import CellSource, Exclusion, Interpretation, SourceOptions, ValueScale
from fedmatch.datasets.sources.cell_file import CURRENT_RULES
from fedmatch.datasets.sources.file_source import FileSource, Part
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side
from fedmatch.site.migration.readers import (
    READERS_03,
    READERS_04,
    READERS_05,
    READERS_V1,
    CellMetadata05,
    Header03,
    open_file,
)
from fedmatch.site.migration.version_1 import classify_stored_columns


def _match_any_case(column: pd.Categorical, exclusion: Exclusion) -> Array:
    codes = [code for value in exclusion.values for code in find_categories(column, value, ignores_case=True)]
    return np.isin(column.codes, codes + find_excluded_codes(column, exclusion, allows_absent=True))


class _Source05(FileSource):
    _metadata_type = CellMetadata05

    def _order_features(self, part: Part, indices: dict[str, int], gene_ids: Sequence[str]) -> list[int]:
        return [indices[name] for name in self.feature_names]

    def _read_all_coordinates(self) -> Array | None:
        coordinates = self._read_file_coordinates()
        return self._read_metadata_coordinates() if coordinates is None else coordinates


class _Source04(_Source05):
    def _match_exclusion(self, exclusion: Exclusion) -> Array:
        if exclusion.is_withdrawal:
            return _match_any_case(self.read_column(exclusion.column), exclusion)
        return super()._match_exclusion(exclusion)

    def _mask_texts(self, values: pa.Array) -> pa.Array:
        return values

    def _mask_numbers(self, values: Array) -> pa.Array:
        return pa.array(values, from_pandas=True)

    def _join_column_parts(self, parts: list[pd.Categorical]) -> pd.Categorical:
        return parts[0] if len(parts) == 1 else concatenate_annotations(parts)


def _concatenate_verbatim(parts: list[pd.Categorical]) -> pd.Categorical:
    return parts[0] if len(parts) == 1 else concatenate_annotations(parts, unifies_spellings=False)


class _Source03(_Source05):
    _header_type = Header03

    def _list_features(self, part: Part) -> dict[int, Assignment]:
        return part.find_columns("feature")

    def _match_exclusion(self, exclusion: Exclusion) -> Array:
        """An exclusion matched every spelling of its values, so the check in `read_column` does not apply."""
        return _match_any_case(_concatenate_verbatim(self._read_column_parts(exclusion.column)), exclusion)

    def read_column_values(self, name: str) -> Iterable[pa.Array]:
        return CellSource.read_column_values(self, name)

    def read_column(self, name: str) -> pd.Categorical:
        column = _concatenate_verbatim(parts := self._read_column_parts(name))
        if len(parts) > 1 and len(concatenate_annotations(parts).categories) < len(column.categories):
            raise InputError(
                f"the files spell the values of column {name!r} differently, as 1 and 1.0, and the version that "
                "prepared the dataset took those for different values; prepare it again"
            )
        return column if self._rows is None else column[self._rows].remove_unused_categories()


class SourceV1(_Source03):
    """The source of a dataset of format version 1, which stores no interpretation but only names."""

    def __init__(
        self, path: Path, side: Side, options: SourceOptions, linkable_features: Sequence[str], cell_names: pa.Array
    ) -> None:
        self._linkable_features, self._cell_names = linkable_features, cell_names
        file_count = max(len(options.samples), 1)
        stored = Interpretation({}, {}, (), ({},) * file_count, (0,) * file_count)
        super().__init__(path, side, options, partial(open_file, READERS_V1), stored, None)

    def _restore_assignments(self, stored: Interpretation) -> None:
        self._headers[0].assignments = classify_stored_columns(self._parts[0].file, self.side, self._linkable_features)

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        yield self._cell_names


def open_stored_source(
    path: Path, side: Side, options: SourceOptions, stored: Interpretation | None, value_scale: ValueScale | None = None
) -> FileSource:
    """Like `open_source`, but any release may have written `stored`."""
    if stored is None or CURRENT_RULES.items() <= stored.file_choices[0].items():
        return open_source(path, side, options, stored=stored, value_scale=value_scale)
    if stored.file_choices[0].get("rules") == "0.5":
        return _Source05(path, side, options, partial(open_file, READERS_05), stored, value_scale)
    if stored.header_indices:
        return _Source04(path, side, options, partial(open_file, READERS_04), stored, value_scale)
    stored = replace(stored, header_indices=(0,) * len(stored.file_choices))
    return _Source03(path, side, options, partial(open_file, READERS_03), stored, value_scale)
