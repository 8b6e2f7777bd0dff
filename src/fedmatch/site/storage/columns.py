"""The annotation columns of a dataset as they were when their labels could first leave the site.

They cannot be recomputed once the source has been edited, so each file is mirrored. A file never changes, except that
the revision that a column name refers to follows the source.
"""

import time
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.arrays import Array, decode_arrays, encode_arrays
from fedmatch.protocol.spec import CellFilter
from fedmatch.protocol.versions import compute_digest
from fedmatch.releases.interfaces import LabelledColumn
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.site.storage.layout import SiteLayout

_Content = TypeVar("_Content", bound=msgspec.Struct)


class _Revision(msgspec.Struct, frozen=True):
    values: tuple[str, ...]
    arrays: bytes
    created_at: float

    def decode_column(self) -> LabelledColumn:
        return LabelledColumn(self.values, **decode_arrays(self.arrays))


class _Reference(msgspec.Struct, frozen=True):
    revision_id: str
    source_fingerprint: str | None = None


class _Donors(msgspec.Struct, frozen=True):
    arrays: bytes
    min_donor_count: int


def compute_revision_id(values: tuple[str, ...], cell_codes: Array) -> str:
    """Equal columns have one revision, whatever their names."""
    return compute_digest(msgspec.msgpack.encode((values, cell_codes.tobytes())))


def _get_name(prefix: str, key: object) -> str:
    return f"{prefix}-{compute_digest(msgspec.msgpack.encode(key))}"


def _get_filter_name(cell_filter: CellFilter) -> str:
    return _get_name("filter", (cell_filter.column, sorted(set(cell_filter.values))))


class ColumnStore:
    """Hold `lock_datasets` for every write. A withdrawal or a removal deletes the store under the same lock."""

    def __init__(self, layout: SiteLayout, digest: str) -> None:
        self._directories: list[Path] = [root / digest for root in layout.column_directories]

    def _read_file(self, name: str, content_type: type[_Content]) -> _Content | None:
        copies = (read_content(directory / name, content_type) for directory in self._directories)
        return next((copy for copy in copies if copy is not None), None)

    def _write_file(self, name: str, content: msgspec.Struct) -> None:
        for directory in self._directories:
            write_content(directory / name, content)

    def repair_copies(self) -> None:
        """Complete an interrupted write, and restore each missing or corrupt file from its other copy."""
        for pattern, content_type in (("revision-*", _Revision), ("filter-*", _Reference), ("donors", _Donors)):
            for name in self._list_names(pattern):
                copies = [read_content(directory / name, content_type) for directory in self._directories]
                if copies.count(None) == 1:
                    self._write_file(name, next(filter(None, copies)))

    def _list_names(self, pattern: str) -> list[str]:
        return sorted({path.name for directory in self._directories for path in directory.glob(pattern)})

    def read_revision(self, revision_id: str) -> LabelledColumn | None:
        revision = self._read_file(f"revision-{revision_id}", _Revision)
        return None if revision is None else revision.decode_column()

    def list_revisions(self) -> list[LabelledColumn]:
        """Return the revisions, oldest first."""
        revisions = filter(None, (self._read_file(name, _Revision) for name in self._list_names("revision-*")))
        return [revision.decode_column() for revision in sorted(revisions, key=lambda revision: revision.created_at)]

    def write_revision(self, revision_id: str, column: LabelledColumn) -> None:
        arrays = column._asdict()
        self._write_file(f"revision-{revision_id}", _Revision(arrays.pop("values"), encode_arrays(arrays), time.time()))

    def read_current_column(self, name: str, source_fingerprint: str | None) -> LabelledColumn | None:
        """Return the column `name` if it has been read from a source with `source_fingerprint`."""
        reference = self._read_file(_get_name("column", name), _Reference)
        is_current = reference and source_fingerprint and reference.source_fingerprint == source_fingerprint
        return self.read_revision(reference.revision_id) if reference and is_current else None

    def write_current_column(self, name: str, source_fingerprint: str | None, revision_id: str) -> None:
        self._write_file(_get_name("column", name), _Reference(revision_id, source_fingerprint))

    def read_filter_column(self, cell_filter: CellFilter) -> LabelledColumn | None:
        """Return the column as it was at the first use of `cell_filter`."""
        reference = self._read_file(_get_filter_name(cell_filter), _Reference)
        return None if reference is None else self.read_revision(reference.revision_id)

    def write_filter_column(self, cell_filter: CellFilter, column: LabelledColumn) -> None:
        reference = _Reference(compute_revision_id(column.values, column.cell_codes))
        self._write_file(_get_filter_name(cell_filter), reference)

    def read_donors(self) -> tuple[Array, int] | None:
        """Return the donor codes of a dataset of format version 1, in stored order, and its releases' donor floor."""
        donors = self._read_file("donors", _Donors)
        return None if donors is None else (decode_arrays(donors.arrays)["codes"], donors.min_donor_count)

    def write_donors(self, codes: Array, min_donor_count: int) -> None:
        self._write_file("donors", _Donors(encode_arrays({"codes": codes}), min_donor_count))
