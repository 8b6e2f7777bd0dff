"""Dataset registrations: the name, source and options of each prepared dataset."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import FORMAT_VERSION, PreparedDataset
from fedmatch.errors import InputError, NotFoundError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.site.storage.datasets import lock_datasets, stage_dataset
from fedmatch.site.storage.fingerprints import compute_fingerprint, mark_verified
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.suppression import check_no_withdrawn_cells, exclude_withdrawn_donors
from fedmatch.site.storage.tombstones import DatasetRemoval, RegistrationKey, list_withdrawals, read_tombstones
from fedmatch.storage.files import create_directory, delete_path, write_file
from fedmatch.synthetic.sites import SyntheticSite

Source = str | SyntheticSite
"""The absolute path of a source file, or the parameters that generate one."""
ReportProgress = Callable[[str, float], None]


class Registration(msgspec.Struct, frozen=True):
    info: DatasetInfo
    source: Source
    options: PrepareOptions
    value_scale: str
    registered_at: float
    format_version: Literal[1, 2, 3] = 3
    """Also the format version of the dataset. New runs need version 3."""
    predecessors: tuple["Registration", ...] = ()
    """The datasets that an upgrade, a withdrawal, a raised floor or a new declaration superseded, oldest first."""

    @property
    def key(self) -> RegistrationKey:
        return RegistrationKey(self.info.name, self.info.digest, self.registered_at)

    @property
    def is_reproducible(self) -> bool:
        """Whether this release can prepare the same dataset from the source."""
        return self.format_version == FORMAT_VERSION

    def has_common_file(self, other: "Registration") -> bool:
        """Return whether both datasets were prepared from one file. With several files, `source` is their directory."""
        own, others = ({sample.path for sample in item.options.source.samples} or {""} for item in (self, other))
        return self.source == other.source and not own.isdisjoint(others)

    def list_versions(self) -> list["Registration"]:
        """Return the predecessors and then this registration, none of them with predecessors of its own."""
        return [*self.predecessors, replace(self, predecessors=())]


def get_registration_path(layout: SiteLayout, name: str) -> Path:
    return layout.catalog_directory / f"{name}.json"


def _add_generator_version(fields: dict[str, Any]) -> dict[str, Any]:
    """Complete a `SyntheticSite` that a release up to 0.2.0 stored; return any other JSON object unchanged."""
    return {"generator_version": 1} | fields if isinstance(fields.get("biology_seed"), int) else fields


def read_registration(path: Path) -> Registration:
    try:
        return msgspec.convert(json.loads(path.read_bytes(), object_hook=_add_generator_version), Registration)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read the dataset registration {path}: {error}") from error


def write_registration(layout: SiteLayout, registration: Registration) -> None:
    create_directory(layout.catalog_directory)
    path = get_registration_path(layout, registration.info.name)
    write_file(path, msgspec.json.format(msgspec.json.encode(registration)))


def list_removed_keys(layout: SiteLayout) -> set[RegistrationKey]:
    return {key for removal in read_tombstones(layout, DatasetRemoval).values() for key in removal.registrations}


def list_removed_registration_names(layout: SiteLayout) -> list[str]:
    """Return the names whose current dataset has been removed, and whose file `delete_registration` has not deleted."""
    keys = list_removed_keys(layout)
    paths = {key.name: get_registration_path(layout, key.name) for key in keys}
    return [name for name, path in paths.items() if path.exists() and read_registration(path).key in keys]


def delete_registration(layout: SiteLayout, name: str) -> None:
    """Call it with `lock_datasets` held."""
    delete_path(get_registration_path(layout, name))


def list_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current dataset of each name, oldest first, without whatever has been removed."""
    removed_keys, registrations = list_removed_keys(layout), []
    for path in layout.catalog_directory.glob("*.json"):
        try:
            registration = read_registration(path)
        except InputError:
            if path.exists():
                raise
            continue
        if registration.key not in removed_keys:
            predecessors = tuple(item for item in registration.predecessors if item.key not in removed_keys)
            registrations.append(replace(registration, predecessors=predecessors))
    return sorted(registrations, key=lambda registration: registration.registered_at)


def list_all_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current datasets and their predecessors."""
    return [version for registration in list_registrations(layout) for version in registration.list_versions()]


def find_registration(layout: SiteLayout, name: str) -> Registration:
    registrations = {registration.info.name: registration for registration in list_registrations(layout)}
    if name not in registrations:
        raise NotFoundError(f"this site has no dataset {name}; it has: {', '.join(registrations) or 'none'}")
    return registrations[name]


def describe_dataset(name: str, dataset: PreparedDataset) -> DatasetInfo:
    counts = dataset.shared_cell_count, dataset.shared_metacell_count
    marker_genes = dataset.options.source.get_marker_genes()
    lineages = dataset.lineages.shared if dataset.lineages and dataset.lineages.is_declared else ()
    return DatasetInfo(
        name,
        dataset.digest,
        dataset.side,
        *counts,
        dataset.linkable_features,
        marker_genes=marker_genes,
        lineages=lineages,
    )


def materialize_source(source: Source, scratch_directory: Path, thread_count: int) -> Path:
    """Return the path of `source`; a synthetic source is generated in `scratch_directory`."""
    if isinstance(source, str):
        return Path(source)
    from fedmatch.synthetic.writer import write_site

    write_site(source, scratch_directory / "source.h5ad", thread_count=thread_count)
    return scratch_directory / "source.h5ad"


def _corrects_lineages(current: Registration, new: Registration) -> bool:
    """Return whether `new` has the source path and the options of `current`, except for other lineages."""
    corrected_options = replace(current.options, lineages=new.options.lineages)
    return current.source == new.source and current.options != new.options == corrected_options


def _link_registration(layout: SiteLayout, new: Registration) -> Registration:
    """Return `new` as it replaces the registration of its name. Raise `InputError` if it is another dataset."""
    current = next((item for item in list_registrations(layout) if item.info.name == new.info.name), None)
    if current is None:
        return new
    if current.info.digest == new.info.digest:
        return replace(new, registered_at=current.registered_at, predecessors=current.predecessors)
    has_lower_floors = (
        current.options.min_metacell_size < new.options.min_metacell_size
        or current.options.min_metacell_donors < new.options.min_metacell_donors
    )
    is_unusable = current.format_version < FORMAT_VERSION or list_withdrawals(layout, current.info.digest)
    if current.info.side == new.info.side and (is_unusable or has_lower_floors or _corrects_lineages(current, new)):
        predecessors = (item for item in current.list_versions() if item.info.digest != new.info.digest)
        return replace(new, predecessors=tuple(predecessors))
    raise InputError(
        f"dataset {new.info.name} was prepared from other content or options, and runs may refer to it; "
        "use another name"
    )


def _select_secret(layout: SiteLayout, source: Source, options: PrepareOptions) -> bytes | None:
    """A dataset without a donor floor has no noise. A synthetic one has no patients, and is equal at every site."""
    return load_site_secret(layout) if options.min_metacell_donors > 1 and isinstance(source, str) else None


def register_dataset(
    layout: SiteLayout,
    name: str,
    source: Source,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
) -> Registration:
    """Prepare `source` and register it as `name`. A serving site publishes it once the policy lists that name.

    The dataset has no withdrawn donor.
    """
    from fedmatch.datasets.preparation.prepare import prepare_dataset

    validate_name(name)
    options.check_limits()
    fingerprint = compute_fingerprint(Path(source), options.source) if isinstance(source, str) else None
    while True:
        with create_scratch_directory(layout) as scratch_directory:
            path, withdrawals = materialize_source(source, scratch_directory, thread_count), list_withdrawals(layout)
            dataset = prepare_dataset(
                path,
                scratch_directory / "dataset",
                exclude_withdrawn_donors(path, options, withdrawals),
                thread_count=thread_count,
                report_progress=report_progress,
                site_secret=_select_secret(layout, source, options),
            )
            check_no_withdrawn_cells(dataset, withdrawals)
            info = describe_dataset(name, dataset)
            with stage_dataset(layout, dataset.directory) as install_copies, lock_datasets(layout):
                if list_withdrawals(layout) != withdrawals:
                    continue  # A withdrawal has ended meanwhile.
                registration = Registration(info, source, dataset.options, dataset.value_scale, time.time())
                registration = _link_registration(layout, registration)
                install_copies(info.digest)
                write_registration(layout, registration)
                mark_verified(layout, info.digest, fingerprint)
                return registration


def restore_dataset(layout: SiteLayout, registration: Registration, *, thread_count: int) -> None:
    """Prepare a dataset again after the loss of both copies; raise `InputError` unless that gives the same digest."""
    from fedmatch.datasets.preparation.prepare import prepare_dataset

    info = registration.info
    if not registration.is_reproducible or list_withdrawals(layout, info.digest):
        raise InputError(f"dataset {info.name} cannot be prepared again from its source; restore it from a backup")
    with create_scratch_directory(layout) as scratch_directory:
        dataset = prepare_dataset(
            materialize_source(registration.source, scratch_directory, thread_count),
            scratch_directory / "dataset",
            registration.options,
            thread_count=thread_count,
            linkable_features=info.linkable_features,
            site_secret=_select_secret(layout, registration.source, registration.options),
        )
        if dataset.digest != info.digest:
            raise InputError(
                f"the source of dataset {info.name} has changed; restore it, or the dataset, from a backup"
            )
        with stage_dataset(layout, dataset.directory) as install_copies, lock_datasets(layout):
            is_registered = any(item.info.digest == info.digest for item in list_all_registrations(layout))
            if is_registered and not list_withdrawals(layout, info.digest):
                install_copies(info.digest)
