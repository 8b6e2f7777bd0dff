"""Dataset registrations: the name, the imported cells and the options of each prepared dataset.

A digest identifies arrays and covers no annotation, so several names with different sources can have one digest.
Whatever concerns a source or a policy is therefore looked up by name and digest.
"""

import json
import math
import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedmatch.checksums import append_checksum, has_invalid_checksum, has_valid_checksum
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import FORMAT_VERSION
from fedmatch.datasets.sources.base import Interpretation, ValueScale
from fedmatch.datasets.store.manifest import Manifest, Origin
from fedmatch.datasets.store.source_files import SourceState, read_state
from fedmatch.errors import InputError, NotFoundError, convert_read_error
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import Side
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.shared_values import extract_shared_values, resolve_reference
from fedmatch.site.storage.tombstones import DatasetRemoval, RegistrationKey, create_tombstone_store, read_tombstones
from fedmatch.synthetic.sites import SyntheticSite

CATALOG_FORMAT_VERSION = 5
Source = str | SyntheticSite
"""The absolute path of a source file, or the parameters that generate one."""
ReportProgress = Callable[[str, float], None]


class Registration(msgspec.Struct, frozen=True):
    info: DatasetInfo
    source: Source
    options: PrepareOptions
    value_scale: ValueScale
    registered_at: float
    """When the name first got this digest."""
    dataset_format_version: int = FORMAT_VERSION
    """The format version of the prepared dataset."""
    manifest: Manifest | None = None
    """None if a release up to 0.4.0 prepared it, until its source has been imported."""
    predecessors: tuple["Registration", ...] = ()
    """The earlier versions of the name, which stay for their runs, oldest first."""
    interpretation: Interpretation | None = None
    """Only without a `manifest`, like `sheet_path` and the samples in `options`: how `source` was read."""
    sheet_path: str | None = None
    generation: int = 0
    """Rises with each preparation that a restored site could not repeat by itself; see `generations.py`."""
    is_detached: bool = False
    """Only without a `manifest`: whether the steward has ended the comparison with `source`."""
    unrevised_digest: str = ""
    """The digest that preparing its cells gives, if an erasure from that one has required another."""

    @property
    def key(self) -> RegistrationKey:
        return RegistrationKey(self.info.name, self.info.digest, self.registered_at)

    @property
    def is_reproducible(self) -> bool:
        """Whether this release can prepare the same dataset from its cells."""
        return self.dataset_format_version == FORMAT_VERSION

    def list_origins(self) -> list[Origin]:
        if self.manifest and self.manifest.batches:
            return [batch.origin for batch in self.manifest.batches]
        path = self.source if isinstance(self.source, str) else None
        return [Origin(path, self.options.source, self.interpretation, self.sheet_path)]

    def read_source_state(self) -> SourceState:
        """The state changes with every import of other content, and with every write to a source file."""
        batches = self.manifest.batches if self.manifest else ()
        paths = [Path(file.path) for batch in batches for file in batch.origin.files]
        unusable_columns = [name for batch in batches for name in batch.unreadable_columns]
        return read_state(paths, [*self.manifest.list_file_names(), *unusable_columns] if self.manifest else None)

    def list_versions(self) -> list["Registration"]:
        """Return the predecessors and then this registration, none of them with predecessors of its own."""
        return [*self.predecessors, replace(self, predecessors=())]


def omit_samples(options: PrepareOptions) -> PrepareOptions:
    """Only a manifest holds the sample sheet, so that erasing a donor's row there leaves no copy."""
    return replace(options, source=replace(options.source, samples=()))


def attach_manifest(version: Registration, manifest: Manifest) -> Registration:
    options = omit_samples(version.options)
    return replace(version, manifest=manifest, options=options, interpretation=None, sheet_path=None)


def get_registration_path(layout: SiteLayout, name: str) -> Path:
    return layout.catalog_directory / f"{name}.json"


class _Header(msgspec.Struct, frozen=True):
    format_version: int = 3
    shared_values: list[Any] = []


def convert_to_generation(registered_at: float) -> int:
    """Return the generation of a registration of a release up to 0.4.0."""
    return int(1e6 * registered_at)


def _upgrade_object(fields: dict[str, Any]) -> dict[str, Any]:
    """Complete a `SyntheticSite` of a release up to 0.2.0, or a `Registration` of one up to 0.4.0."""
    if isinstance(registered_at := fields.get("registered_at"), float):
        defaults = {"dataset_format_version": fields.get("format_version", 3)}
        defaults["generation"] = convert_to_generation(registered_at)
        return defaults | fields | {"registered_at": (*fields.get("earlier_times", ()), registered_at)[0]}
    return {"generator_version": 1} | fields if isinstance(fields.get("biology_seed"), int) else fields


def _decode_registration(data: bytes) -> Registration:
    header = msgspec.json.decode(data, type=_Header)
    if (version := header.format_version) > CATALOG_FORMAT_VERSION:
        raise ValueError(f"its format version is {version}; this release reads up to {CATALOG_FORMAT_VERSION}")
    fields = json.loads(data, object_hook=lambda item: resolve_reference(_upgrade_object(item), header.shared_values))
    return msgspec.convert(fields, Registration)


class _FileTimes(msgspec.Struct, frozen=True):
    registered_at: float
    written_at: float = 0.0
    """Rises with every write. Releases up to 0.3.0 stored none."""


def _get_write_time(data: bytes) -> float:
    times = msgspec.json.decode(data, type=_FileTimes)
    return max(times.registered_at, times.written_at)


def _read_copy(path: Path) -> bytes | None:
    if has_valid_checksum(data := path.read_bytes()):
        return data
    try:
        _decode_registration(data)
    except (InputError, ValueError, msgspec.DecodeError):
        return None
    return None if has_invalid_checksum(data) else data


def create_catalog_store(layout: SiteLayout) -> MirroredStore[bytes]:
    """Of two intact copies, the one that was written later counts."""
    return create_store(
        layout,
        kinds.CATALOG,
        _read_copy,
        encode_copy=lambda data: (data,),
        merge_copies=lambda first, last: max(first, last, key=_get_write_time),
    )


def _read_registration(store: MirroredStore[bytes], file_name: str) -> Registration | None:
    message = f"cannot read the dataset registration {store.get_paths(file_name)[0]}"
    try:
        status = store.verify_file(file_name)
        if status.is_lost:  # A first write may have overlapped the read.
            status = store.verify_file(file_name)
        if status.is_lost:
            raise InputError(f"{message}: no copy is intact; restore it from a backup")
        return None if status.content is None else _decode_registration(status.content)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise convert_read_error(error, f"{message}: {error}") from error


def write_registration(layout: SiteLayout, registration: Registration) -> None:
    """Call it with `lock_datasets` held."""
    store, file_name = create_catalog_store(layout), get_registration_path(layout, registration.info.name).name
    previous_time = _get_write_time(data) if (data := store.read_file(file_name)) else 0.0
    written_at = max(time.time(), math.nextafter(max(previous_time, registration.registered_at), math.inf))
    fields, values = extract_shared_values(msgspec.to_builtins(registration))
    fields = {"format_version": CATALOG_FORMAT_VERSION, **fields, "written_at": written_at, "shared_values": values}
    store.write_file(file_name, append_checksum(msgspec.json.format(msgspec.json.encode(fields))))


def list_removed_keys(layout: SiteLayout) -> set[RegistrationKey]:
    return {key for removal in read_tombstones(layout, DatasetRemoval).values() for key in removal.registrations}


def list_removed_names(layout: SiteLayout) -> set[str]:
    """Return the names that have been removed as a whole. The steward may have prepared them again since."""
    removals = read_tombstones(layout, DatasetRemoval).values()
    return {key.name for removal in removals if not removal.is_single_version for key in removal.registrations}


def _apply_removals(registration: Registration, removals: Collection[DatasetRemoval]) -> Registration | None:
    """Return `registration` without its removed predecessors, or None if its whole name has been removed.

    A restored catalog can have a current version that was removed after it had been superseded. It stays until it is
    superseded again, because its successor needs its cells, and its predecessors need the name.
    """

    def select_removals(version: Registration) -> list[DatasetRemoval]:
        key = version.key
        selected = (item for item in removals if key in item.registrations)
        return [item for item in selected if not item.is_single_version or version.generation < item.generation]

    predecessors = tuple(item for item in registration.predecessors if not select_removals(item))
    if any(item.is_whole_name or not (item.generation or predecessors) for item in select_removals(registration)):
        return None
    return replace(registration, predecessors=predecessors)


def list_removed_registration_names(layout: SiteLayout) -> list[str]:
    """Return the names that have been removed, and whose file `delete_registration` has not deleted."""
    store, removals = create_catalog_store(layout), read_tombstones(layout, DatasetRemoval).values()
    file_names = (get_registration_path(layout, name).name for name in sorted(list_removed_names(layout)))
    registrations = (_read_registration(store, file_name) for file_name in file_names)
    return [item.info.name for item in registrations if item and not _apply_removals(item, removals)]


def list_outdated_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the registrations of which a copy has erased entries: it lists a removed version, or missed a write."""
    store, registrations = create_catalog_store(layout), []
    for registration in list_registrations(layout):
        name = get_registration_path(layout, registration.info.name).name
        has_other_copy = any(path.exists() for path in store.verify_file(name).damaged_paths)
        if has_other_copy or _read_registration(store, name) != registration:
            registrations.append(registration)
    return registrations


def delete_registration(layout: SiteLayout, name: str) -> None:
    """Call it with `lock_datasets` held."""
    create_catalog_store(layout).delete_file(get_registration_path(layout, name).name)


def list_catalog_inputs(layout: SiteLayout) -> list[Path]:
    """Return the directories on whose entries the result of `list_registrations` depends."""
    removal_store = create_tombstone_store(layout, DatasetRemoval.directory_name)
    return [*create_catalog_store(layout).roots, *removal_store.roots]


def list_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current dataset of each name, oldest first, without whatever has been removed."""
    store, removals = create_catalog_store(layout), read_tombstones(layout, DatasetRemoval).values()
    stored = filter(None, (_read_registration(store, file_name) for file_name in store.list_names()))
    registrations = filter(None, (_apply_removals(item, removals) for item in stored))
    return sorted(registrations, key=lambda registration: registration.registered_at)


def list_all_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current datasets and their predecessors."""
    return [version for registration in list_registrations(layout) for version in registration.list_versions()]


def read_registration(layout: SiteLayout, name: str) -> Registration | None:
    return next((item for item in list_registrations(layout) if item.info.name == name), None)


def find_registration(layout: SiteLayout, name: str) -> Registration:
    registrations = {registration.info.name: registration for registration in list_registrations(layout)}
    if name not in registrations:
        raise NotFoundError(f"this site has no dataset {name}; it has: {', '.join(registrations) or 'none'}")
    return registrations[name]


def find_version(layout: SiteLayout, name: str, digest: str) -> Registration:
    for version in list_all_registrations(layout):
        if (version.info.name, version.info.digest) == (name, digest):
            return version
    raise NotFoundError(f"dataset {name} with digest {digest} is no longer registered at this site")


def find_run_registration(
    versions: Sequence[Registration], request: RunRequest, side: Side, is_published: Callable[[str], bool]
) -> Registration:
    """Return the run's dataset among `versions`. A nameless request of 0.1.0 gets the oldest published."""
    digest, name = request.spec.get_dataset(side), request.get_dataset_name(side)
    versions = [item for item in versions if (item.info.digest, item.info.side) == (digest, side)]
    if not versions:
        raise NotFoundError(f"no {side} dataset has digest {digest}")
    if not (versions := [item for item in versions if not request.dataset_names or item.info.name == name]):
        raise NotFoundError(f"no {side} dataset has the name {name} and digest {digest}")
    return min(versions, key=lambda item: (not is_published(item.info.name), item.registered_at))
