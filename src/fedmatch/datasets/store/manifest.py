"""What a version of a dataset consists of. This module has no heavy imports, because every site command reads it."""

from collections.abc import Callable, Collection, Sequence

import msgspec
from msgspec.structs import replace

from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.base import Exclusion, Interpretation, Sample, SourceOptions, ValueScale
from fedmatch.delimited import MISSING_VALUES
from fedmatch.protocol.spec import Side

VALUES_SUFFIX, ANNOTATIONS_SUFFIX = ".values", ".annotations"
_ERASED_VALUE = "(erased)"


def format_name_prefix(batch_number: int) -> str:
    return f"batch{batch_number}_"


class Partition(msgspec.Struct, frozen=True, omit_defaults=True):
    """The cells of one donor id in one batch. The digests cover logical content, and name the two files."""

    donor: str | None
    """The value of the donor column as the source spells it, or the key of a part of it. None without that column."""
    cell_count: int
    values_digest: str
    """Covers the feature names and each cell's name, values and coordinates."""
    annotations_digest: str
    """Covers each cell's input row and annotations."""
    sample_paths: tuple[str, ...] = ()
    """The `Sample.path` of each file that has some of the cells."""
    person_key: str | None = None
    """What the preparation takes for the donor: floors count these keys, and they key the noise. None is `donor`."""

    @property
    def person(self) -> str | None:
        return self.person_key or self.donor

    @property
    def values_name(self) -> str:
        return self.values_digest + VALUES_SUFFIX

    @property
    def annotations_name(self) -> str:
        return self.annotations_digest + ANNOTATIONS_SUFFIX


class SourceFile(msgspec.Struct, frozen=True, omit_defaults=True):
    """A file or directory that an import read."""

    path: str
    content_digest: str
    metadata_digest: str | None
    """The digest of inodes, sizes and timestamps.

    None if the file was so recent that a write might not have changed them.
    """
    mount_point: str = "/"
    """While it is not mounted, a missing file has not been deleted."""


class Origin(msgspec.Struct, frozen=True, omit_defaults=True):
    """How to import a batch again."""

    path: str | None
    """The absolute path of the source. None for a synthetic one, whose parameters the registration holds."""
    options: SourceOptions
    interpretation: Interpretation | None = None
    """None if no reading of the source gives exactly the batch, as can happen with a migrated one."""
    sheet_path: str | None = None
    files: tuple[SourceFile, ...] = ()
    """Empty once the source is detached: it is then neither compared nor imported again."""


class Batch(msgspec.Struct, frozen=True, omit_defaults=True):
    """The result of one import. Its cells are in the order of their input rows."""

    origin: Origin
    partitions: tuple[Partition, ...]
    block_row_counts: tuple[int, ...]
    """The input rows of each block that the import held in memory. They include the rows of absent partitions."""
    column_names: tuple[str, ...]
    has_coordinates: bool
    file_row_counts: tuple[int, ...] = ()
    """The input rows of each of `origin.options.samples`."""
    unreadable_columns: dict[str, str] = {}
    """Why an annotation cannot be used: it could not be read, or a later import has corrected it."""
    name_prefix: str = ""
    """Precedes each cell name, if an earlier batch has some of the source's names."""
    has_positional_names: bool = False
    """Whether the reader generated cell names or numbered repeated ones, or a file's names equal its row numbers."""
    dropped_column_names: tuple[str, ...] | None = None
    """The source's annotations that are not stored. None if only `Manifest.dropped_columns` tells, as up to 0.5.0."""


class Manifest(msgspec.Struct, frozen=True):
    """The cells of its batches, one after the other, are the input rows of a prepared dataset."""

    side: Side
    feature_names: tuple[str, ...]
    value_scale: ValueScale
    donor_column: str | None
    batches: tuple[Batch, ...]
    dropped_columns: tuple[str, ...] = ()
    """Glob patterns of the annotations that no import under this name stores."""
    exclusions: tuple[Exclusion, ...] = ()
    """The cells that no import under this name stores."""

    @property
    def partitions(self) -> list[Partition]:
        return [partition for batch in self.batches for partition in batch.partitions]

    @property
    def cell_count(self) -> int:
        return sum(partition.cell_count for partition in self.partitions)

    @property
    def has_positional_names(self) -> bool:
        return any(batch.has_positional_names for batch in self.batches)

    def has_column(self, name: str | None) -> bool:
        return any(name in batch.column_names for batch in self.batches)

    def list_file_names(self) -> list[str]:
        return [name for item in self.partitions for name in (item.values_name, item.annotations_name)]

    def group_file_names(self) -> dict[str, tuple[str, ...]]:
        """Return the file names of each donor."""
        names: dict[str, tuple[str, ...]] = {}
        for item in self.partitions:
            names[item.donor or ""] = (*names.get(item.donor or "", ()), item.values_name, item.annotations_name)
        return names

    def map_partitions(self, function: Callable[[Partition], Partition]) -> "Manifest":
        batches = (replace(batch, partitions=tuple(map(function, batch.partitions))) for batch in self.batches)
        return replace(self, batches=tuple(batches))

    def select_partitions(self, is_kept: Callable[[Partition], bool]) -> "Manifest":
        """Return it without the other partitions, their rows of the sample sheet, and the batches that are emptied."""
        batches = (replace(batch, partitions=tuple(filter(is_kept, batch.partitions))) for batch in self.batches)
        return replace(
            self,
            batches=tuple(erase_sample_annotations(item, self.donor_column) for item in batches if item.partitions),
        )


def erase_sample(sample: Sample, kept_columns: Collection[str | None], exclusions: Sequence[Exclusion]) -> Sample:
    """Blank the other annotations, except a value that excludes the sample's cells when the source is read again."""
    excluded = {(item.column, normalize_id(value)) for item in exclusions for value in item.values}
    missing_forms = set(map(normalize_id, MISSING_VALUES))

    def erase_value(column: str, text: str) -> str:
        if column in kept_columns or (column, normalize_id(text)) in excluded:
            return text
        excludes_missing = any((column, form) in excluded for form in missing_forms)  # A blank would then be excluded.
        return _ERASED_VALUE if excludes_missing and text not in ("", *MISSING_VALUES) else ""

    return replace(
        sample, annotations={column: erase_value(column, text) for column, text in sample.annotations.items()}
    )


def erase_sample_annotations(batch: Batch, donor_column: str | None) -> Batch:
    """Blank the sample sheet where it describes no stored cell, except for the values that select the cells."""
    options = batch.origin.options
    stored_paths = {path for partition in batch.partitions for path in partition.sample_paths}
    samples = (
        erase_sample(item, {donor_column, *(batch.column_names * (item.path in stored_paths))}, options.exclusions)
        for item in options.samples
    )
    return replace(batch, origin=replace(batch.origin, options=replace(options, samples=tuple(samples))))
