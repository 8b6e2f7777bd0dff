"""Whether a dataset without an intact copy returns by itself, and the error that says so."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.state import kinds
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.cells import list_missing_names
from fedmatch.site.storage.datasets import get_dataset_directories, list_stored_directories
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import describe_missing_source, has_source, select_needed_files
from fedmatch.storage.files import create_directory, write_file


def _get_failure_path(layout: SiteLayout, registration: Registration) -> Path:
    return (
        layout.data_directory / kinds.FAILED_PREPARATIONS.name / f"{registration.info.digest}-{registration.info.name}"
    )


@contextmanager
def record_preparation_failure(layout: SiteLayout, registration: Registration) -> Iterator[None]:
    """If the block raises `InputError`, tell the site's commands that the present source cannot restore the dataset."""
    path, fingerprint = _get_failure_path(layout, registration), registration.read_source_state().fingerprint
    try:
        yield
    except InputError:
        with suppress(OSError):
            create_directory(path.parent)
            write_file(path, (fingerprint or "").encode())
        raise
    path.unlink(missing_ok=True)


def _find_preparation_obstacle(layout: SiteLayout, registration: Registration) -> str | None:
    if not registration.is_reproducible:
        return f"this release cannot prepare its format version {registration.dataset_format_version} again"
    if list_withdrawals(layout, registration.info.digest):
        return "it cannot be prepared again, because a donor has been withdrawn from it"
    if registration.manifest is None:
        return "its cells have not been imported; `fedmatch site prepare` does that"
    lost_names = set(list_missing_names(layout, registration))
    for batch in registration.manifest.batches:
        is_lost = any(not lost_names.isdisjoint((item.values_name, item.annotations_name)) for item in batch.partitions)
        if is_lost and batch.origin.path and not has_source(origin := select_needed_files(batch)):
            return f"so are its imported cells, whose {describe_missing_source(origin)}"
    path = _get_failure_path(layout, registration)
    if path.exists() and path.read_text(errors="replace") == registration.read_source_state().fingerprint:
        return "preparing it again no longer gives the same dataset"
    return None


def is_awaiting_redaction(layout: SiteLayout, digest: str) -> bool:
    """Return whether a withdrawal has yet to replace the files of the dataset `digest`."""
    return not set(list_stored_directories(layout).get(digest, ())) <= set(get_dataset_directories(layout, digest))


def was_erased(layout: SiteLayout, digest: str, directories: Sequence[Path]) -> bool:
    """Return whether a removal or a withdrawal has followed the `get_dataset_directories` that gave `directories`."""
    is_registered = any(item.info.digest == digest for item in list_all_registrations(layout))
    return not is_registered or directories != get_dataset_directories(layout, digest)


@contextmanager
def explain_dataset_loss(layout: SiteLayout, digest: str, alternative: str = "submit a new run") -> Iterator[None]:
    """Name the dataset and the remedy in a `DamagedDatasetError`, or raise `InputError` if waiting cannot help."""
    directories = get_dataset_directories(layout, digest)
    try:
        yield
    except DamagedDatasetError as error:
        if directories != get_dataset_directories(layout, digest):
            raise UnavailableError("a donor was withdrawn while the dataset was being read; repeat it") from error
        layout.check_disks_are_readable()
        if is_awaiting_redaction(layout, digest):
            raise
        registrations = [item for item in list_all_registrations(layout) if item.info.digest == digest]
        loss = f"both copies of dataset {registrations[0].info.name if registrations else digest} are lost or corrupt"
        obstacles = [_find_preparation_obstacle(layout, item) for item in registrations]
        if all(obstacles):
            obstacle = obstacles[0] if obstacles else "the catalog does not list it"
            raise InputError(f"{loss}, and {obstacle}; restore the site from a backup, or {alternative}") from error
        raise DamagedDatasetError(f"{loss}; the serving site prepares it again") from error
