"""Compares a dataset's source files with those that were imported, so that no correction is ignored silently."""

import errno
import os
import shlex
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import compress
from pathlib import Path

from msgspec.structs import replace

from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, SourceFile
from fedmatch.datasets.store.source_files import compute_content_digest, read_state
from fedmatch.errors import InputError, convert_read_error
from fedmatch.site.state import kinds
from fedmatch.site.storage.catalog import Registration, find_registration, list_all_registrations, write_registration
from fedmatch.site.storage.cells import edit_manifests
from fedmatch.site.storage.datasets import lock_datasets
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, write_file


def _exists(path: Path, mount_point: str = "/") -> bool:
    """Return False only if `path` has been deleted or moved. Raise `OSError` if that cannot be known."""
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        if not os.path.ismount(mount_point):
            raise OSError(errno.ENOENT, f"its volume {mount_point} is not mounted", str(path)) from None
        return False
    return True


def _is_present(file: SourceFile) -> bool:
    with suppress(OSError):
        return _exists(Path(file.path))
    return False


@contextmanager
def _explain_read_error(detach_command: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        remedy = f"make it readable for the site's user, or end the comparison with {detach_command}"
        raise convert_read_error(error, f"cannot compare the source with its import: {error}; {remedy}") from error


def _has_imported_content(layout: SiteLayout, file: SourceFile) -> bool:
    """A file whose metadata has changed, as after a copy or a restore, is hashed once for that metadata."""
    fingerprint = read_state([Path(file.path)]).fingerprint
    marker_path = layout.data_directory / kinds.VERIFIED_SOURCES.name / f"{file.content_digest}-{fingerprint}"
    if fingerprint and (fingerprint == file.metadata_digest or marker_path.exists()):
        return True
    if compute_content_digest(Path(file.path)) != file.content_digest:
        return False
    if fingerprint:
        with suppress(OSError):  # A read-only or full disk costs only another hash.
            create_directory(marker_path.parent)
            write_file(marker_path)
    return True


def check_source_is_unchanged(layout: SiteLayout, version: Registration) -> None:
    """Raise `InputError` if a source file or a sample sheet of `version` has other bytes, or cannot be reached."""
    for file in (file for origin in version.list_origins() for file in origin.files):
        command = format_detach_command(version.info.name, len(version.list_origins()), file.path)
        with _explain_read_error(command):
            if _exists(Path(file.path), file.mount_point) and not _has_imported_content(layout, file):
                raise InputError(
                    f"{file.path} has changed since it was imported as dataset {version.info.name}. Repeat `fedmatch "
                    "site prepare`, without --add, to take over the edits, or keep the imported cells with "
                    f"{command}"
                )


def check_source_is_imported(version: Registration) -> None:
    """Raise `InputError` if the source of an earlier release's dataset exists, but has not given its cells."""
    name, origin = version.info.name, version.list_origins()[0]
    if version.manifest is None and origin.path and not version.is_detached:
        paths = [Path(origin.path, sample.path) for sample in origin.options.samples] or [Path(origin.path)]
        with _explain_read_error(format_detach_command(name, 1, origin.path)):
            if any(map(_exists, paths)):
                raise InputError(
                    f"{origin.path} has changed since an earlier release prepared it as dataset {name}, or could not "
                    "be imported. Repeat `fedmatch site prepare` to take over the edits, or keep the prepared cells "
                    f"and ids with `fedmatch site detach-source {name}`"
                )


def has_source(origin: Origin) -> bool:
    """Return whether the batch can be imported again, unless its files have changed."""
    return bool(origin.files and origin.interpretation) and all(map(_is_present, origin.files))


def describe_missing_source(origin: Origin) -> str:
    """Return why `has_source` is false."""
    missing_paths = [file.path for file in origin.files if not _is_present(file)]
    return f"source {missing_paths[0]} is missing" if missing_paths else f"source {origin.path} is detached"


def select_needed_files(batch: Batch) -> Origin:
    """Return the origin of `batch` without the deleted files that have no stored cell, such as a withdrawn donor's."""
    origin, used_paths = batch.origin, {path for partition in batch.partitions for path in partition.sample_paths}
    if not (origin.path and origin.interpretation and origin.options.samples):
        return origin
    paths = [Path(origin.path, sample.path) for sample in origin.options.samples]
    is_needed = [
        sample.path in used_paths or path.exists() for sample, path in zip(origin.options.samples, paths, strict=True)
    ]
    deleted_paths = {path for path, is_kept in zip(paths, is_needed, strict=True) if not is_kept}
    return replace(
        origin,
        options=replace(origin.options, samples=tuple(compress(origin.options.samples, is_needed))),
        interpretation=origin.interpretation.select_files(list(compress(range(len(paths)), is_needed))),
        files=tuple(
            item for item in origin.files if deleted_paths.isdisjoint((Path(item.path), *Path(item.path).parents))
        ),
    )


def _is_reimportable(layout: SiteLayout, origin: Origin) -> bool:
    with suppress(OSError):
        return has_source(origin) and all(_has_imported_content(layout, file) for file in origin.files)
    return False


def list_reimportable_names(layout: SiteLayout) -> set[str]:
    """Return the files with values whose source is present and unchanged, as names in `create_cell_store`."""
    return {
        f"{version.info.name}/{partition.values_name}"
        for version in list_all_registrations(layout)
        for batch in (version.manifest.batches if version.manifest else ())
        if _is_reimportable(layout, batch.origin)
        for partition in batch.partitions
    }


def detach_batch(batch: Batch) -> Batch:
    return replace(batch, origin=replace(batch.origin, files=()))


def format_detach_command(name: str, batch_count: int, path: str | Path) -> str:
    """Return the command that ends the comparison with `path`, and with the files of no other batch."""
    return f"`fedmatch site detach-source {name}{f' --file {shlex.quote(str(path))}' * (batch_count > 1)}`"


def detach_source(layout: SiteLayout, name: str, path: Path | None = None) -> None:
    """End the comparison for every version of the dataset `name`. The store then holds the only known copy.

    With `path`, that concerns only the batches that are compared with this file, or with files in this directory.
    """

    def is_selected(batch: Batch) -> bool:
        return path is None or any(Path(file.path).is_relative_to(path) for file in batch.origin.files)

    def detach_files(batch: Batch) -> Batch:
        origin = batch.origin
        if path is None or str(path) not in (origin.sheet_path, origin.options.cell_metadata):
            return detach_batch(batch)
        # Batches can share a table. Their other files stay compared, but no longer suffice for an import.
        files = tuple(file for file in origin.files if file.path != str(path))
        return replace(batch, origin=replace(origin, files=files, interpretation=None))

    def detach_batches(version: Registration, manifest: Manifest) -> Manifest:
        batches = tuple(detach_files(item) if is_selected(item) else item for item in manifest.batches)
        return replace(manifest, batches=batches) if version.info.name == name else manifest

    if (manifest := find_registration(layout, name).manifest) is None:
        with lock_datasets(layout):
            write_registration(layout, replace(find_registration(layout, name), is_detached=True))
    elif not any(map(is_selected, manifest.batches)) and path:
        paths = sorted({file.path for batch in manifest.batches for file in batch.origin.files})
        raise InputError(f"dataset {name} is not compared with {path}, but with {', '.join(paths[:5]) or 'no file'}")
    edit_manifests(layout, detach_batches)
