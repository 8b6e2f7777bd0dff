"""What a site keeps of a dataset's annotation columns.

The masks of a filter, and the donors of a dataset of format version 1, cannot be recomputed once the source has been
edited, so they are mirrored. The labels of a column are only cached, until the source changes.
"""

from pathlib import Path

import msgspec

from fedmatch.arrays import Array, decode_arrays, encode_arrays
from fedmatch.protocol.spec import CellFilter
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.interfaces import LabelledColumn
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.mirror import MirroredStore, create_content_store


class _FrozenArrays(msgspec.Struct, frozen=True, omit_defaults=True):
    arrays: bytes
    min_donor_count: int = 0
    """Only for the donors."""


class _CachedColumn(msgspec.Struct, frozen=True):
    source_fingerprint: str
    values: tuple[str, ...]
    arrays: bytes


class _Comparison(msgspec.Struct, frozen=True):
    source_fingerprint: str | None


def create_column_store(layout: SiteLayout) -> MirroredStore[_FrozenArrays]:
    return create_content_store(layout, "columns", _FrozenArrays, pattern="[0-9a-f]*/[dm]*")  # donors and masks-*


class ColumnStore:
    """Hold `lock_datasets` for every write. A withdrawal or a removal deletes the files under the same lock."""

    def __init__(self, layout: SiteLayout, digest: str) -> None:
        self._files, self._digest = create_column_store(layout), digest

    def _get_name(self, prefix: str, key: object) -> str:
        return f"{self._digest}/{prefix}-{compute_digest(msgspec.msgpack.encode(key))}"

    def _get_masks_name(self, cell_filter: CellFilter, prefix: str = "masks") -> str:
        return self._get_name(prefix, (cell_filter.column, sorted(set(cell_filter.values))))

    def _get_comparison_path(self, cell_filter: CellFilter) -> Path:
        return self._files.roots[0] / self._get_masks_name(cell_filter, "_compared")

    def _get_cache_path(self, name: str) -> Path:
        """The leading underscore excludes the file from mirroring."""
        return self._files.roots[0] / self._get_name("_labels", name)

    def read_cached_column(self, name: str, source_fingerprint: str | None) -> LabelledColumn | None:
        """Return the column `name` if it was last read from a source with `source_fingerprint`."""
        cached = read_content(self._get_cache_path(name), _CachedColumn)
        if cached is None or cached.source_fingerprint != source_fingerprint:
            return None
        return LabelledColumn(cached.values, **decode_arrays(cached.arrays))

    def write_cached_column(self, name: str, source_fingerprint: str, column: LabelledColumn) -> None:
        arrays = column._asdict()
        cached = _CachedColumn(source_fingerprint, arrays.pop("values"), encode_arrays(arrays))
        write_content(self._get_cache_path(name), cached)

    def read_masks(self, cell_filter: CellFilter) -> tuple[Array, Array] | None:
        """Return the masks of the cells and of the meta-cells that `cell_filter` selected at its first use."""
        if (masks := self._files.read_file(self._get_masks_name(cell_filter))) is None:
            return None
        arrays = decode_arrays(masks.arrays)
        return arrays["cells"], arrays["metacells"]

    def write_masks(self, cell_filter: CellFilter, cells: Array, metacells: Array) -> None:
        masks = _FrozenArrays(encode_arrays({"cells": cells, "metacells": metacells}))
        self._files.write_file(self._get_masks_name(cell_filter), masks)

    def are_masks_current(self, cell_filter: CellFilter, source_fingerprint: str | None) -> bool:
        """Return whether `mark_masks_current` was last called with `source_fingerprint`."""
        return read_content(self._get_comparison_path(cell_filter), _Comparison) == _Comparison(source_fingerprint)

    def mark_masks_current(self, cell_filter: CellFilter, source_fingerprint: str | None) -> None:
        write_content(self._get_comparison_path(cell_filter), _Comparison(source_fingerprint))

    def read_donors(self) -> tuple[Array, int] | None:
        """Return the donor codes of a dataset of format version 1, in stored order, and its releases' donor floor."""
        donors = self._files.read_file(f"{self._digest}/donors")
        return None if donors is None else (decode_arrays(donors.arrays)["codes"], donors.min_donor_count)

    def write_donors(self, codes: Array, min_donor_count: int) -> None:
        donors = _FrozenArrays(encode_arrays({"codes": codes}), min_donor_count)
        self._files.write_file(f"{self._digest}/donors", donors)
