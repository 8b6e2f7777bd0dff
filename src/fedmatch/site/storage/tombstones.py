"""Tombstones: the permanent records of the runs, datasets and donors that a site has erased.

Writing the tombstone is the erasure's commit; the deletion of files follows and can be repeated at any time. A
tombstone never changes, and counts if any of the node, data and mirror directories has it. That of a run is an empty
file named after the run, so that it can be written to a full disk. The others are JSON, named after their SHA-256.
"""

import shlex
import shutil
import zlib
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import ClassVar, Literal, TypeVar

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import REMOVED_RUNS, SiteLayout
from fedmatch.site.storage.mirror import MirroredStore
from fedmatch.storage.files import create_directory, replace_file, write_file


class Tombstone(msgspec.Struct, frozen=True, kw_only=True):
    directory_name: ClassVar[str]
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    format_version: Literal[1] = 1


class RegistrationKey(msgspec.Struct, frozen=True):
    """It includes the time, because the steward may prepare the same content again after removing it."""

    name: str
    digest: str
    registered_at: float


class DatasetRemoval(Tombstone, frozen=True):
    directory_name = "removed-datasets"
    registrations: tuple[RegistrationKey, ...]


class Withdrawal(Tombstone, frozen=True):
    """One donor's cells in one dataset. It also keeps the donor out of later preparations, so it holds the id."""

    directory_name = "withdrawals"
    donor: str
    """The id that the steward named."""
    aliases: tuple[str, ...]
    """The ids that are withdrawn from this dataset; see `dataset_ids`."""
    donor_column: str
    dataset_name: str
    digest: str
    token: str
    """What the notices in run records call this withdrawal."""
    compressed_arrays: bytes
    donor_tokens: tuple[str, ...] = ()
    """If the donors were read from the source: the token of each, so that a later withdrawal needs no source."""
    requested_dataset: str = ""
    """The dataset that the steward named. Release 0.3.0 stored none."""
    sample_names: tuple[str, ...] = ()
    """The files of the source of which no cell remains."""
    has_reassigned_aliases: bool = False
    """Whether a corrected swap had given `aliases` to somebody else, whom all later preparations must keep."""
    reassigned_files: tuple[str, ...] = ()
    """The resolved paths of the source's files that had given `aliases` to somebody else."""

    @property
    def dataset_ids(self) -> tuple[str, ...]:
        """The donor's ids in this dataset, where `donor` may be somebody else. Release 0.3.0 omitted an equal one."""
        return self.aliases if self.aliases or self.requested_dataset else (self.donor,)

    @property
    def ids(self) -> tuple[str, ...]:
        return (self.donor, *self.aliases)

    def list_suppressed_ids(self, files: set[str]) -> tuple[str, ...]:
        """Return the ids that a source of `files` loses. Without `reassigned_files`, it may have the earlier ids."""
        return (self.donor,) if self.has_reassigned_aliases or files.intersection(self.reassigned_files) else self.ids

    @staticmethod
    def compress_arrays(rows: Array, cell_hashes: Array, row_donors: Array, feature_names: tuple[str, ...]) -> bytes:
        arrays: Arrays = {"rows": rows.astype(np.int32), "row_donors": row_donors.astype(np.int32)}
        arrays["feature_names"] = np.frombuffer(msgspec.json.encode(feature_names), np.uint8)
        return zlib.compress(encode_arrays(arrays | {"cell_hashes": cell_hashes.view(np.int64)}))

    def _decode_array(self, name: str) -> Array:
        return decode_arrays(zlib.decompress(self.compressed_arrays))[name]

    @property
    def rows(self) -> Array:
        """The input rows of the donor's cells."""
        return self._decode_array("rows")

    @property
    def cell_hashes(self) -> Array:
        """The uint64 hashes that only the donor's cells have; none for a dataset of format version 1."""
        return self._decode_array("cell_hashes").view(np.uint64)

    @property
    def feature_names(self) -> tuple[str, ...]:
        """The features over which `cell_hashes` were computed. Release 0.3.0 stored none."""
        array = decode_arrays(zlib.decompress(self.compressed_arrays)).get("feature_names")
        return () if array is None else msgspec.json.decode(array.tobytes(), type=tuple[str, ...])

    @property
    def row_donors(self) -> Array:
        """Each input row's index into `donor_tokens`."""
        return self._decode_array("row_donors")


class DeferredSearch(Tombstone, frozen=True):
    """A withdrawal could not read the dataset `digest`. Once it is restored, it is searched before any use."""

    directory_name = "deferred-searches"
    donor: str
    donor_column: str
    dataset_name: str
    digest: str
    is_related: bool
    """Whether the dataset is a version of the one that the steward named, so that the id selects cells in it."""
    requested_dataset: str = ""


class UndecidedSearch(Tombstone, frozen=True):
    """The dataset `digest` may hold cells of a withdrawn donor. It is not used until the steward has decided."""

    directory_name = "undecided-searches"
    donor: str
    requested_dataset: str
    dataset_name: str
    digest: str
    reason: str
    suspected_rows: tuple[int, ...]
    """A sample of the input rows in doubt. A tombstone with the same `key` and no rows records the decision."""
    compressed_arrays: bytes = b""
    """As in `Withdrawal`, with a hash for each of `suspected_rows`. They identify the cells after a removal."""
    donor_column: str = ""
    """The `--donor-column` that `requested_dataset` needs, if it was prepared without one."""

    @property
    def key(self) -> tuple[str, str, str]:
        return self.donor, self.requested_dataset, self.digest

    def create_decision(self) -> "UndecidedSearch":
        return msgspec.structs.replace(self, suspected_rows=(), compressed_arrays=b"")

    def format_command(self, layout: SiteLayout) -> str:
        options = ["--directory", str(layout.directory.absolute()), "--dataset", self.requested_dataset]
        options += ["--donor-column", self.donor_column] if self.donor_column else []
        options += ["--donor", self.donor, "--absent-from", self.dataset_name]
        return f"fedmatch site withdraw {shlex.join(options)}"

    def describe_remedy(self, layout: SiteLayout) -> str:
        return (
            f"dataset {self.dataset_name} is not used, because it may hold a withdrawn donor: {self.reason}. If it "
            "does, withdraw that person from it too. Once it does not, state that by repeating "
            f"`{self.format_command(layout)}`"
        )


_Tombstone = TypeVar("_Tombstone", bound=Tombstone)
DIRECTORY_NAMES = (
    REMOVED_RUNS,
    "removed-datasets",
    "withdrawals",
    "withdrawn-persons",
    "persons",
    "row-donors",
    "deferred-searches",
    "undecided-searches",
)
"""`REMOVED_RUNS`, and the `directory_name` of each subclass of `Tombstone`."""


def _read_copy(path: Path) -> bytes | None:
    if path.parent.name == REMOVED_RUNS:
        return b"" if path.exists() else None
    return content if compute_digest(content := path.read_bytes()) == path.name else None


def _copy_with_time(source: Path, target: Path) -> None:
    with replace_file(target) as temporary_path:
        shutil.copy2(source, temporary_path)


def create_tombstone_store(layout: SiteLayout, directory_name: str) -> MirroredStore[bytes]:
    roots = tuple(root / directory_name for root in layout.tombstone_roots)
    lock_path = layout.directory / "tombstones.lock"
    return MirroredStore("tombstones", roots, lock_path, _read_copy, restore_copy=_copy_with_time)


def _write_copies(layout: SiteLayout, directory_name: str, name: str, content: bytes) -> None:
    """The first copy is the commit. `replicate_tombstones` writes any other one that fails here."""
    store = create_tombstone_store(layout, directory_name)
    first_path, *other_paths = store.get_paths(name)
    with store.exclude_repairs():
        create_directory(first_path.parent)
        write_file(first_path, content)
        for path in other_paths:
            with suppress(OSError):
                create_directory(path.parent)
                _copy_with_time(first_path, path)


def write_run_tombstone(layout: SiteLayout, run_id: str) -> None:
    if not layout.is_run_removed(run_id):
        _write_copies(layout, REMOVED_RUNS, run_id, b"")


def read_removed_runs(layout: SiteLayout) -> dict[str, datetime]:
    """Return the time of each run's removal."""
    store = create_tombstone_store(layout, REMOVED_RUNS)
    paths = (next(filter(Path.exists, store.get_paths(run_id))) for run_id in store.list_names())
    return {path.name: datetime.fromtimestamp(path.stat().st_mtime, UTC) for path in paths}


def write_tombstone(layout: SiteLayout, tombstone: Tombstone) -> None:
    content = msgspec.json.encode(tombstone)
    _write_copies(layout, tombstone.directory_name, compute_digest(content), content)


@lru_cache(maxsize=1024)
def _read_tombstone(store: MirroredStore[bytes], name: str, kind: type[_Tombstone]) -> _Tombstone:
    if (content := store.read_file(name)) is None:
        raise InputError(f"every copy of the tombstone {store.get_paths(name)[0]} is damaged; restore it from a backup")
    return msgspec.json.decode(content, type=kind)


def read_tombstones(layout: SiteLayout, kind: type[_Tombstone]) -> dict[str, _Tombstone]:
    """Return the tombstones of `kind` by their SHA-256, oldest first."""
    if not any((root / kind.directory_name).exists() for root in layout.tombstone_roots):
        return {}  # A site asks for every message, and listing a store costs several times as much.
    store = create_tombstone_store(layout, kind.directory_name)
    tombstones = ((name, _read_tombstone(store, name, kind)) for name in store.list_names())
    return dict(sorted(tombstones, key=lambda item: item[1].time))


def list_withdrawals(layout: SiteLayout, digest: str | None = None) -> list[Withdrawal]:
    """Return the withdrawals from the dataset `digest`, or from any, oldest first."""
    return [item for item in read_tombstones(layout, Withdrawal).values() if digest in (None, item.digest)]


def find_requested_dataset(withdrawal: Withdrawal, withdrawals: Sequence[Withdrawal]) -> str | None:
    """Return the dataset in which the steward named `withdrawal.donor`, or None if the site's `withdrawals` lack it.

    Release 0.3.0 stored no `requested_dataset`, but wrote that dataset's tombstone first. After its deferred search,
    the field names the searched dataset, in which the id may be another person's.
    """
    candidates = [item for item in withdrawals if withdrawal.donor in item.ids]
    if not withdrawal.requested_dataset:
        candidates = [min(candidates, key=lambda item: item.time)]
    name = withdrawal.requested_dataset or withdrawal.dataset_name
    has_id = any(item.dataset_name == name and withdrawal.donor in item.dataset_ids for item in candidates)
    return name if has_id else None


def replicate_tombstones(layout: SiteLayout) -> None:
    """Copy each tombstone, with its modification time, to the directories that lack an intact copy."""
    for directory_name in DIRECTORY_NAMES:
        store = create_tombstone_store(layout, directory_name)
        for name in store.list_incomplete_names() if directory_name == REMOVED_RUNS else store.list_names():
            store.repair_file(name)
