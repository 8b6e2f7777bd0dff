"""Dataset registrations: the name, source and options of each prepared dataset.

A digest identifies arrays and covers no annotation, so several names with different sources can have one digest.
Whatever concerns a source or a policy is therefore looked up by name and digest.
"""

import json
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from fedmatch.checksums import append_checksum, has_invalid_checksum, has_valid_checksum
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.prepared import FORMAT_VERSION, PreparedDataset
from fedmatch.datasets.sources.base import Interpretation, ValueScale
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, InputError, NotFoundError, convert_read_error
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.spec import Side
from fedmatch.site.storage.datasets import lock_datasets, lock_withdrawals, open_dataset, stage_dataset
from fedmatch.site.storage.deferred_searches import list_undecided_searches
from fedmatch.site.storage.fingerprints import SourceState, mark_verified, read_source_state
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.mirror import MirroredStore
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.supersessions import is_marked_superseded
from fedmatch.site.storage.suppression import (
    check_successor,
    exclude_withdrawn_donors,
    have_equal_options,
    is_excluded_sample,
    restrict_interpretation,
)
from fedmatch.site.storage.tombstones import DatasetRemoval, RegistrationKey, list_withdrawals, read_tombstones
from fedmatch.synthetic.sites import SyntheticSite

Source = str | SyntheticSite
"""The absolute path of a source file, or the parameters that generate one."""
ReportProgress = Callable[[str, float], None]


class Registration(msgspec.Struct, frozen=True):
    info: DatasetInfo
    source: Source
    options: PrepareOptions
    value_scale: ValueScale
    registered_at: float
    format_version: Literal[1, 2, 3] = 3
    """Also the format version of the dataset. New runs need version 3."""
    predecessors: tuple["Registration", ...] = ()
    """The datasets that an upgrade, a withdrawal, a raised floor or a new declaration superseded, oldest first."""
    interpretation: Interpretation | None = None
    """How `source` was read. None in a predecessor with a withdrawal, and if a release up to 0.3.0 wrote the file."""
    earlier_times: tuple[float, ...] = ()
    """The `registered_at` of the earlier registrations of this name and digest, which a backup may hold."""
    sheet_path: str | None = None
    """The absolute path of the sample sheet, which a withdrawal checks for corrected ids. Release 0.3.0 stored none."""

    @property
    def key(self) -> RegistrationKey:
        return RegistrationKey(self.info.name, self.info.digest, self.registered_at)

    @property
    def first_registered_at(self) -> float:
        return (*self.earlier_times, self.registered_at)[0]

    @property
    def is_reproducible(self) -> bool:
        """Whether this release can prepare the same dataset from the source."""
        return self.format_version == FORMAT_VERSION

    def list_keys(self) -> list[RegistrationKey]:
        return [replace(self.key, registered_at=time) for time in (*self.earlier_times, self.registered_at)]

    def drop_deleted_samples(self) -> "Registration":
        """Return it without the missing files, if they may be withdrawn or excluded. The source's hash decides."""
        has_withdrawal = any(item.is_withdrawal for item in self.options.source.exclusions)
        has_exclusion = any(is_excluded_sample(item, self.options.source) for item in self.options.source.samples)
        return self.select_existing_samples() if has_withdrawal or has_exclusion else self

    def select_existing_samples(self) -> "Registration":
        options, interpretation = self.options.source, self.interpretation
        if not isinstance(self.source, str):
            return self
        indices = [index for index, sample in enumerate(options.samples) if Path(self.source, sample.path).exists()]
        if not indices:
            return self
        options = replace(options, samples=tuple(options.samples[index] for index in indices))
        if interpretation is not None:
            interpretation = interpretation.select_files(indices)
        return replace(self, options=replace(self.options, source=options), interpretation=interpretation)

    def read_source_state(self) -> SourceState:
        return read_source_state(self.source, self.drop_deleted_samples().options.source)

    def list_versions(self) -> list["Registration"]:
        """Return the predecessors and then this registration, none of them with predecessors of its own."""
        return [*self.predecessors, replace(self, predecessors=())]


def get_registration_path(layout: SiteLayout, name: str) -> Path:
    return layout.catalog_directory / f"{name}.json"


def _add_generator_version(fields: dict[str, Any]) -> dict[str, Any]:
    """Complete a `SyntheticSite` that a release up to 0.2.0 stored; return any other JSON object unchanged."""
    return {"generator_version": 1} | fields if isinstance(fields.get("biology_seed"), int) else fields


def _decode_registration(data: bytes) -> Registration:
    return msgspec.convert(json.loads(data, object_hook=_add_generator_version), Registration)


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
    return MirroredStore(
        "catalog",
        (layout.catalog_directory, layout.mirror_directory / layout.catalog_directory.name),
        layout.directory / "catalog.lock",
        _read_copy,
        encode_copy=lambda data: (data,),
        pattern="[!.]*.json",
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
    fields = msgspec.structs.asdict(registration) | {"written_at": written_at}
    store.write_file(file_name, append_checksum(msgspec.json.format(msgspec.json.encode(fields))))


def list_removed_keys(layout: SiteLayout) -> set[RegistrationKey]:
    return {key for removal in read_tombstones(layout, DatasetRemoval).values() for key in removal.registrations}


def list_removed_registration_names(layout: SiteLayout) -> list[str]:
    """Return the names whose current dataset has been removed, and whose file `delete_registration` has not deleted."""
    store, keys = create_catalog_store(layout), list_removed_keys(layout)
    file_names = sorted({get_registration_path(layout, key.name).name for key in keys})
    registrations = (_read_registration(store, file_name) for file_name in file_names)
    return [item.info.name for item in registrations if item and item.key in keys]


def delete_registration(layout: SiteLayout, name: str) -> None:
    """Call it with `lock_datasets` held."""
    create_catalog_store(layout).delete_file(get_registration_path(layout, name).name)


def list_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current dataset of each name, oldest first, without whatever has been removed."""
    store, removed_keys, registrations = create_catalog_store(layout), list_removed_keys(layout), []
    for file_name in store.list_names():
        if (registration := _read_registration(store, file_name)) and registration.key not in removed_keys:
            predecessors = tuple(item for item in registration.predecessors if item.key not in removed_keys)
            registrations.append(replace(registration, predecessors=predecessors))
    return sorted(registrations, key=lambda registration: registration.first_registered_at)


def list_all_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the current datasets and their predecessors."""
    return [version for registration in list_registrations(layout) for version in registration.list_versions()]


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
    return min(versions, key=lambda item: (not is_published(item.info.name), item.first_registered_at))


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


def _corrects_lineages(layout: SiteLayout, current: Registration, new: Registration, dataset: PreparedDataset) -> bool:
    """Return whether `new` has the source path and the options of `current`, but other lineages or calls."""
    corrected_options = replace(current.options, lineages=new.options.lineages, value_scale=new.options.value_scale)
    is_equal = have_equal_options(corrected_options, new.options, list_withdrawals(layout))
    has_equal_source = (current.source, current.value_scale) == (new.source, new.value_scale)
    if not (is_equal and has_equal_source) or current.options.lineages != new.options.lineages:
        return is_equal and has_equal_source
    with suppress(DamagedDatasetError):  # A later release can call the lineages of the same cells differently.
        stored = open_dataset(layout, current.info.digest)
        return stored.source_hash == dataset.source_hash and stored.lineages != dataset.lineages
    return False


def _find_earlier_digest(layout: SiteLayout, dataset: PreparedDataset, name: str) -> str | None:
    """Return the digest that has `name`, if it may be that of `dataset` under the floor rules of an earlier release."""
    digest = find_registration(layout, name).info.digest
    with suppress(DamagedDatasetError):
        stored = open_dataset(layout, digest)
        if stored.lineage_floor or stored.source_hash != dataset.source_hash:
            return None
    return digest if dataset.has_strict_floors else None


def _update_predecessors(layout: SiteLayout, registration: Registration, source_hash: bytes) -> Registration:
    """Let the predecessors with the content `source_hash` follow a moved source or a corrected sample sheet."""

    def update_version(version: Registration) -> Registration:
        if list_withdrawals(layout, version.info.digest):
            return replace(version, interpretation=None)  # It releases nothing, and each one can take a megabyte.
        with suppress(DamagedDatasetError):
            has_donors = version.options.donor_column in (None, registration.options.donor_column)
            if has_donors and open_dataset(layout, version.info.digest).source_hash == source_hash:
                options = replace(version.options, source=registration.options.source)
                source, interpretation = registration.source, registration.interpretation
                return replace(version, source=source, options=options, interpretation=interpretation)
        return version

    return replace(registration, predecessors=tuple(map(update_version, registration.predecessors)))


def _is_outdated(layout: SiteLayout, current: Registration, options: PrepareOptions) -> bool:
    """Return whether `current` is unusable, or has a lower floor or another rule on mixing than `options`."""
    with suppress(DamagedDatasetError):
        if open_dataset(layout, current.info.digest).misrepresented_lineages:
            return True
    return (
        current.options.min_metacell_size < options.min_metacell_size
        or current.options.min_metacell_donors < options.min_metacell_donors
        or (options.min_metacell_donors > 1 and current.options.mixes_lineages != options.mixes_lineages)
        or current.format_version < FORMAT_VERSION
        or bool(list_withdrawals(layout, current.info.digest))
    )


def _create_name_error(name: str) -> InputError:
    return InputError(
        f"dataset {name} was prepared from other content or options, and runs may refer to it; use another name"
    )


def _check_name(layout: SiteLayout, name: str, source: Source, path: Path, options: PrepareOptions) -> None:
    """Raise the error of `_link_registration` before the preparation, if the content of `path` makes it certain."""
    from fedmatch.datasets.preparation.prepare import verify_source
    from fedmatch.datasets.sources.formats import open_source

    current = next((item for item in list_registrations(layout) if item.info.name == name), None)
    if (
        current is None
        or _is_outdated(layout, current, options)
        or list_undecided_searches(layout, current.info.digest)
    ):
        return
    if current.source == source and current.options.lineages != options.lineages:
        return
    with (
        open_source(path, options.side, options.source, value_scale=options.value_scale) as cells,
        suppress(DamagedDatasetError),
    ):
        dataset = open_dataset(layout, current.info.digest)
        try:
            verify_source(dataset, cells)
        except InputError as error:
            raise _create_name_error(name) from error


def _link_registration(layout: SiteLayout, new: Registration, dataset: PreparedDataset) -> Registration:
    """Return `new` as it replaces the registration of its name. Raise `InputError` if it is another dataset."""
    current = next((item for item in list_registrations(layout) if item.info.name == new.info.name), None)
    if current is None:
        return new
    keys = [key for item in current.list_versions() if item.info.digest == new.info.digest for key in item.list_keys()]
    new = replace(new, earlier_times=tuple(key.registered_at for key in keys))
    if current.info.digest == new.info.digest:
        # Another source can have other annotations, so a backup of `current` must be recognizable by its key.
        has_equal_source = (current.source, current.options.source) == (new.source, new.options.source)
        if has_equal_source and not is_marked_superseded(layout, current.key):
            new = replace(new, registered_at=current.registered_at, earlier_times=current.earlier_times)
        return replace(new, predecessors=current.predecessors)
    if searches := list_undecided_searches(layout, current.info.digest):
        raise InputError(searches[0].describe_remedy(layout))
    is_replaceable = _is_outdated(layout, current, new.options) or _corrects_lineages(layout, current, new, dataset)
    if current.info.side == new.info.side and is_replaceable:
        predecessors = (item for item in current.list_versions() if item.info.digest != new.info.digest)
        return replace(new, predecessors=tuple(predecessors))
    raise _create_name_error(new.info.name)


def _select_secret(layout: SiteLayout, source: Source, options: PrepareOptions) -> bytes | None:
    """A dataset without a donor floor has no noise. A synthetic one has no patients, and is equal at every site."""
    return load_site_secret(layout) if options.min_metacell_donors > 1 and isinstance(source, str) else None


def _prepare_with_registered_scale(
    layout: SiteLayout, name: str, prepare_source: Callable[..., PreparedDataset]
) -> PreparedDataset:
    """Call `prepare_source`. If the scale is ambiguous, the content that is registered as `name` keeps its scale."""
    from fedmatch.datasets.sources.scale import AmbiguousScaleError

    try:
        return prepare_source()
    except AmbiguousScaleError:
        if (current := next((item for item in list_registrations(layout) if item.info.name == name), None)) is None:
            raise
        source_hash = None
        with suppress(DamagedDatasetError):
            source_hash = open_dataset(layout, current.info.digest).source_hash
        if source_hash is None:  # Only the digest identifies the content of a lost dataset.
            prepare_source = partial(prepare_source, expected_digest=current.info.digest)
        dataset = prepare_source(inferred_scale=current.value_scale)
        if dataset.source_hash != source_hash and dataset.digest != current.info.digest:
            raise
        return dataset


def register_dataset(
    layout: SiteLayout,
    name: str,
    source: Source,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
    predecessor_digest: str | None = None,
    interpretation: Interpretation | None = None,
    sheet_path: str | None = None,
) -> Registration:
    """Prepare `source` and register it as `name`. A serving site publishes it once the policy lists that name.

    The dataset has no withdrawn donor. With `predecessor_digest`, it must have exactly that dataset's remaining cells.
    `interpretation` replaces the readers' rules.
    """
    from fedmatch.datasets.preparation.prepare import prepare_dataset
    from fedmatch.site.governance.withdrawn_cells import check_no_suspected_cells, check_no_withdrawn_cells

    validate_name(name)
    options.check_limits()
    source_state, expected_digest = read_source_state(source, options.source), None
    while True:
        with create_scratch_directory(layout) as scratch_directory:
            path, withdrawals = materialize_source(source, scratch_directory, thread_count), list_withdrawals(layout)
            effective_options = exclude_withdrawn_donors(path, options, withdrawals, predecessor_digest, interpretation)
            if not predecessor_digest:
                _check_name(layout, name, source, path, effective_options)
            prepare_source = partial(
                prepare_dataset,
                path,
                scratch_directory / "dataset",
                effective_options,
                interpretation=restrict_interpretation(interpretation, options.source, effective_options.source),
                thread_count=thread_count,
                report_progress=report_progress,
                site_secret=_select_secret(layout, source, options),
                expected_digest=expected_digest,
            )
            dataset = _prepare_with_registered_scale(layout, name, prepare_source)
            if predecessor_digest:
                try:
                    check_successor(layout, dataset, predecessor_digest)
                except FedmatchError:
                    if list_withdrawals(layout) == withdrawals:
                        raise
                    continue  # The predecessor may have lost further cells.
            check_no_withdrawn_cells(layout, dataset, withdrawals)
            if not predecessor_digest:  # The withdrawal has searched the cells of a successor.
                check_no_suspected_cells(layout, dataset)
            info = describe_dataset(name, dataset)
            with (
                stage_dataset(layout, dataset.directory) as install_copies,
                lock_withdrawals(layout),
                lock_datasets(layout),
            ):
                if list_withdrawals(layout) != withdrawals:
                    continue  # A withdrawal has ended meanwhile.
                # `find_registration` raises if the steward has removed the dataset meanwhile.
                if predecessor_digest and is_marked_superseded(layout, find_registration(layout, name).key):
                    raise InputError(f"the source or the options of dataset {name} changed after the site's backup")
                registration = Registration(info, source, dataset.options, dataset.value_scale, time.time())
                registration = replace(registration, interpretation=dataset.interpretation, sheet_path=sheet_path)
                try:
                    registration = _link_registration(layout, registration, dataset)
                except InputError:
                    if expected_digest or not (expected_digest := _find_earlier_digest(layout, dataset, name)):
                        raise
                    continue  # Repeating a preparation keeps its dataset.
                registration = _update_predecessors(layout, registration, dataset.source_hash)
                install_copies(info.digest)
                write_registration(layout, registration)
                mark_verified(layout, info.digest, source_state, dataset.interpretation)
                return registration


def restore_dataset(layout: SiteLayout, registration: Registration, *, thread_count: int) -> None:
    """Prepare a dataset again after the loss of both copies; raise `InputError` unless that gives the same digest."""
    from fedmatch.datasets.preparation.prepare import prepare_dataset

    info, registration = registration.info, registration.drop_deleted_samples()
    if not registration.is_reproducible or list_withdrawals(layout, info.digest):
        raise InputError(f"dataset {info.name} cannot be prepared again from its source; restore it from a backup")
    with create_scratch_directory(layout) as scratch_directory:
        dataset = prepare_dataset(
            materialize_source(registration.source, scratch_directory, thread_count),
            scratch_directory / "dataset",
            registration.options,
            thread_count=thread_count,
            linkable_features=info.linkable_features,
            interpretation=registration.interpretation,
            expected_digest=info.digest,
            inferred_scale=registration.value_scale,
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
