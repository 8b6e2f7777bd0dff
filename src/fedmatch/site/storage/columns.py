"""What a site keeps of a dataset's annotation columns.

The masks of a filter, the digest of an atlas's column, and the donors of a dataset of format version 1 cannot be
recomputed once the source has been edited. A replay after the loss of both disks needs them, so the node directory has
a third copy. The labels of a column are only cached, until the source changes, and so are the features' profiles.
"""

from pathlib import Path

import msgspec

from fedmatch.arrays import Array, decode_arrays, encode_arrays
from fedmatch.protocol.spec import CellFilter
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.interfaces import LabelledColumn
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_content_store
from fedmatch.site.state.content import read_content, write_content
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.layout import SiteLayout


class _FrozenArrays(msgspec.Struct, frozen=True, omit_defaults=True):
    arrays: bytes
    min_donor_count: int = 0
    """Only for the donors."""


class _CachedColumn(msgspec.Struct, frozen=True):
    source_fingerprint: str
    values: tuple[str, ...]
    arrays: bytes
    is_cell_column: bool = False


class _CachedFeatures(msgspec.Struct, frozen=True):
    summaries: dict[str, bytes]


class _Comparison(msgspec.Struct, frozen=True):
    source_fingerprint: str | None
    arrays: bytes
    is_cell_column: bool = False


def create_column_store(layout: SiteLayout) -> MirroredStore[_FrozenArrays]:
    return create_content_store(layout, kinds.COLUMNS, _FrozenArrays)


def compute_annotation_digest(version: Registration) -> str:
    """Identify the import by the names of its files, which are digests. Empty until an old dataset is imported."""
    if version.manifest is None:
        return ""
    return compute_digest(" ".join(sorted(version.manifest.list_file_names())).encode())[:16]


class ColumnStore:
    """Hold `lock_datasets` for every write. A withdrawal or a removal deletes the files under the same lock."""

    def __init__(self, layout: SiteLayout, digest: str, dataset_name: str | None, is_cell_column: bool = False) -> None:
        """Releases up to 0.3.0 stored masks without a `dataset_name`. The donors do not depend on it.

        A cache or a comparison is valid only under the policy's declaration `is_cell_column` with which it was written.
        """
        self._files, self._digest, self._is_cell_column = create_column_store(layout), digest, is_cell_column
        self._name_suffix = "" if dataset_name is None else f"-{compute_digest(dataset_name.encode())}"

    def _get_name(self, prefix: str, *key: object) -> str:
        return f"{self._digest}/{prefix}-{compute_digest(msgspec.msgpack.encode(key))}{self._name_suffix}"

    def list_names(self) -> list[str]:
        """Return the masks and caches of `dataset_name`, as names in `create_column_store`."""
        return self._files.list_names(f"{self._digest}/*{self._name_suffix}")

    def _get_masks_name(self, cell_filter: CellFilter, prefix: str = "masks") -> str:
        return self._get_name(prefix, cell_filter.column, sorted(set(cell_filter.values)))

    def _get_comparison_path(self, cell_filter: CellFilter) -> Path:
        return self._files.roots[0] / self._get_masks_name(cell_filter, "_compared")

    def _get_cache_path(self, name: str) -> Path:
        """The leading underscore excludes the file from mirroring."""
        return self._files.roots[0] / self._get_name("_labels", name)

    def read_cached_column(self, name: str, source_fingerprint: str | None) -> LabelledColumn | None:
        """Return the column `name` if it was last read from a source with `source_fingerprint`."""
        cached = read_content(self._get_cache_path(name), _CachedColumn)
        if cached is None or (cached.source_fingerprint, cached.is_cell_column) != (
            source_fingerprint,
            self._is_cell_column,
        ):
            return None
        return LabelledColumn(cached.values, **decode_arrays(cached.arrays))

    def write_cached_column(self, name: str, source_fingerprint: str, column: LabelledColumn) -> None:
        arrays = column._asdict()
        cached = _CachedColumn(source_fingerprint, arrays.pop("values"), encode_arrays(arrays), self._is_cell_column)
        write_content(self._get_cache_path(name), cached)

    def read_cached_features(self, key: str) -> dict[str, bytes]:
        cached = read_content(self._files.roots[0] / self._get_name("_features", key), _CachedFeatures)
        return cached.summaries if cached else {}

    def write_cached_features(self, key: str, summaries: dict[str, bytes]) -> None:
        write_content(self._files.roots[0] / self._get_name("_features", key), _CachedFeatures(summaries))

    def read_masks(self, cell_filter: CellFilter) -> tuple[Array, Array] | None:
        """Return the masks of the cells and of the meta-cells that `cell_filter` selected at its first use."""
        if (masks := self._files.read_file(self._get_masks_name(cell_filter))) is None:
            return None
        arrays = decode_arrays(masks.arrays)
        return arrays["cells"], arrays["metacells"]

    def write_masks(self, cell_filter: CellFilter, cells: Array, metacells: Array) -> None:
        masks = _FrozenArrays(encode_arrays({"cells": cells, "metacells": metacells}))
        self._files.write_file(self._get_masks_name(cell_filter), masks)

    def repair_masks(self, cell_filter: CellFilter) -> None:
        """Raise `OSError` unless every copy is durable afterwards. A failed write may have left only the first."""
        self._files.repair_file(self._get_masks_name(cell_filter))

    def are_masks_current(self, cell_filter: CellFilter, source_fingerprint: str | None) -> bool:
        """Return whether `mark_masks_current` was last called with `source_fingerprint`, and that is not None."""
        comparison = read_content(self._get_comparison_path(cell_filter), _Comparison)
        if comparison is None or comparison.is_cell_column != self._is_cell_column:
            return False
        return bool(source_fingerprint and comparison.source_fingerprint == source_fingerprint)

    def mark_masks_current(self, cell_filter: CellFilter, source_fingerprint: str | None, metacells: Array) -> None:
        """The source gives the stored cells, and `metacells`. An edit of any value can change a meta-cell's label."""
        comparison = _Comparison(source_fingerprint, encode_arrays({"metacells": metacells}), self._is_cell_column)
        write_content(self._get_comparison_path(cell_filter), comparison)

    def read_current_metacells(self, cell_filter: CellFilter) -> Array | None:
        comparison = read_content(self._get_comparison_path(cell_filter), _Comparison)
        return None if comparison is None else decode_arrays(comparison.arrays)["metacells"]

    def read_value_digest(self, column: str, annotation_digest: str) -> bytes | None:
        """Return the digest of `column` in the import `annotation_digest`, if an atlas has used that."""
        stored = self._files.read_file(self._get_name("digest", column, annotation_digest))
        return None if stored is None else stored.arrays

    def write_value_digest(self, column: str, annotation_digest: str, value_digest: bytes) -> None:
        self._files.write_file(self._get_name("digest", column, annotation_digest), _FrozenArrays(value_digest))

    def read_donors(self) -> tuple[Array, int] | None:
        """Return the donor codes of a dataset of format version 1, in stored order, and its releases' donor floor."""
        donors = self._files.read_file(f"{self._digest}/donors")
        return None if donors is None else (decode_arrays(donors.arrays)["codes"], donors.min_donor_count)

    def repair_donors(self) -> None:
        self._files.repair_file(f"{self._digest}/donors")

    def write_donors(self, codes: Array, min_donor_count: int) -> None:
        donors = _FrozenArrays(encode_arrays({"codes": codes}), min_donor_count)
        self._files.write_file(f"{self._digest}/donors", donors)
