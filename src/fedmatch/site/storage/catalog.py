"""Dataset registrations: what each dataset is, and how to prepare it again after a disk loss."""

import fcntl
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Literal

import msgspec

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.errors import InputError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.spec import Side
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, sync_path, write_file
from fedmatch.synthetic.sites import SyntheticSite

Source = str | SyntheticSite
"""The absolute path of a source file, or the parameters that generate one."""
ReportProgress = Callable[[str, float], None]
_SCRATCH_PREFIX = "preparing-"


class Registration(msgspec.Struct, frozen=True):
    info: DatasetInfo
    source: Source
    options: PrepareOptions
    value_scale: str
    registered_at: float
    format_version: Literal[1] = 1


def create_options(side: Side, source: Mapping[str, object] | None = None, **options: Any) -> PrepareOptions:
    """Return the `PrepareOptions` with the fields `options` and those `SourceOptions` in `source` that are set."""
    source_fields = {name: value for name, value in (source or {}).items() if value is not None}
    return PrepareOptions(side, source=msgspec.convert(source_fields, SourceOptions), **options)


def get_registration_path(layout: SiteLayout, name: str) -> Path:
    return layout.catalog_directory / f"{name}.json"


def read_registration(path: Path) -> Registration:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Registration)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read the dataset registration {path}: {error}") from error


def list_registrations(layout: SiteLayout) -> list[Registration]:
    """Return the site's datasets, oldest first."""
    registrations = map(read_registration, layout.catalog_directory.glob("*.json"))
    return sorted(registrations, key=lambda registration: registration.registered_at)


@contextmanager
def _lock_scratch_directories(layout: SiteLayout, operation: int) -> Iterator[None]:
    with (layout.directory / "scratch.lock").open("ab") as file:
        fcntl.flock(file, operation)
        yield


def remove_scratch_directories(layout: SiteLayout) -> None:
    """Delete the scratch directories of killed processes, unless a running process is using one."""
    with suppress(OSError), _lock_scratch_directories(layout, fcntl.LOCK_EX | fcntl.LOCK_NB):
        for directory in layout.data_directory.glob(f"{_SCRATCH_PREFIX}*"):
            shutil.rmtree(directory, ignore_errors=True)


@contextmanager
def create_scratch_directory(layout: SiteLayout) -> Iterator[Path]:
    create_directory(layout.data_directory)
    remove_scratch_directories(layout)
    with (
        _lock_scratch_directories(layout, fcntl.LOCK_SH),
        tempfile.TemporaryDirectory(prefix=_SCRATCH_PREFIX, dir=layout.data_directory) as directory,
    ):
        yield Path(directory)


def materialize_source(source: Source, scratch_directory: Path, thread_count: int) -> Path:
    """Return the path of `source`; a synthetic source is generated in `scratch_directory`."""
    if isinstance(source, str):
        return Path(source)
    from fedmatch.synthetic.writer import write_site

    write_site(source, scratch_directory / "source.h5ad", thread_count=thread_count)
    return scratch_directory / "source.h5ad"


def _install_dataset(
    layout: SiteLayout,
    name: str,
    source: Source,
    options: PrepareOptions,
    scratch_directory: Path,
    thread_count: int,
    report_progress: ReportProgress | None = None,
) -> Registration:
    """Prepare a dataset and move it into the data directory, unless `name` is registered with another digest."""
    from fedmatch.datasets.preparation.prepare import prepare_dataset

    source_path = materialize_source(source, scratch_directory, thread_count)
    dataset = prepare_dataset(
        source_path, scratch_directory / "dataset", options, thread_count=thread_count, report_progress=report_progress
    )
    registration_path = get_registration_path(layout, name)
    if registration_path.exists() and read_registration(registration_path).info.digest != dataset.digest:
        raise InputError(
            f"dataset {name} was prepared from other content or options, and runs may refer to it; use another name"
        )
    target = layout.get_dataset_directory(dataset.digest)
    create_directory(target.parent)
    if target.exists():  # Its content is equal, or corrupt.
        target.rename(scratch_directory / "replaced")
    dataset.directory.rename(target)
    sync_path(target.parent)
    info = DatasetInfo(
        name, dataset.digest, dataset.side, dataset.cell_count, dataset.metacell_count, dataset.linkable_features
    )
    return Registration(info, source, options, dataset.value_scale, time.time())


def register_dataset(
    layout: SiteLayout,
    name: str,
    source: Source,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
) -> Registration:
    """Prepare `source` and register it as `name`. A serving site publishes it once the policy lists that name."""
    validate_name(name)
    with create_scratch_directory(layout) as scratch_directory:
        registration = _install_dataset(layout, name, source, options, scratch_directory, thread_count, report_progress)
    create_directory(layout.catalog_directory)
    write_file(get_registration_path(layout, name), msgspec.json.format(msgspec.json.encode(registration)))
    return registration


def restore_dataset(layout: SiteLayout, registration: Registration, *, thread_count: int) -> None:
    """Prepare a lost or corrupt dataset again; raise `InputError` if its source no longer gives the same digest."""
    with create_scratch_directory(layout) as scratch_directory:
        name = registration.info.name
        _install_dataset(layout, name, registration.source, registration.options, scratch_directory, thread_count)
