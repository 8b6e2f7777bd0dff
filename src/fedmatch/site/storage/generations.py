"""The generations of a dataset name, by which a restored site learns which of its versions are outdated.

A preparation or a removal takes a generation above all that the site and its servers know. The clock's time is a lower
bound, so that this also holds for a site that has lost its disks and prepares before it reaches a server.
"""

import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fedmatch.protocol.restrictions import SUBJECT_LENGTH, Generation, GenerationRemoval, Restriction
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_removed_keys
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DatasetRemoval, read_tombstones
from fedmatch.storage.files import create_directory, write_file


def compute_subject(name: str, digest: str | None = None) -> str:
    """Return what stands for the dataset `name`, or for its version `digest`, at the servers."""
    return compute_digest((name if digest is None else f"{name}/{digest}").encode())[:SUBJECT_LENGTH]


def _get_directory(layout: SiteLayout) -> Path:
    return layout.directory / "generations"


def _read_reported_generation(layout: SiteLayout, subject: str) -> int:
    paths = _get_directory(layout).glob(f"{subject}-{'[0-9a-f]' * 16}")
    return max((int(path.name[-16:], 16) for path in paths), default=0)


def store_reported_generations(layout: SiteLayout, restrictions: Iterable[Restriction]) -> None:
    """Keep the generations among `restrictions` for the site's commands, as the names of empty files."""
    for item in restrictions:
        is_generation = isinstance(item, Generation | GenerationRemoval)
        if is_generation and item.number > _read_reported_generation(layout, item.subject):
            with suppress(OSError):  # The serving site withholds a superseded dataset without the file too.
                create_directory(_get_directory(layout))
                write_file(_get_directory(layout) / f"{item.subject}-{item.number:016x}")


def is_superseded(layout: SiteLayout, registration: Registration) -> bool:
    """Return whether a server has reported a later generation, which the site has therefore lost."""
    return registration.generation < _read_reported_generation(layout, compute_subject(registration.info.name))


def has_lost_dataset(layout: SiteLayout) -> bool:
    """Return whether a server has reported a generation of a dataset that the site has neither stored nor removed."""
    keys = {*(version.key for version in list_all_registrations(layout)), *list_removed_keys(layout)}
    subjects = {compute_subject(key.name, digest) for key in keys for digest in (None, key.digest)}
    return any(path.name.partition("-")[0] not in subjects for path in _get_directory(layout).glob("[0-9a-f]*"))


def create_generation(layout: SiteLayout, name: str) -> int:
    """Call it with `lock_datasets` held."""
    removals = read_tombstones(layout, DatasetRemoval).values()
    known_generations = (
        _read_reported_generation(layout, compute_subject(name)),
        *(version.generation for version in list_all_registrations(layout) if version.info.name == name),
        *(removal.generation for removal in removals if any(key.name == name for key in removal.registrations)),
    )
    return max(int(1e6 * time.time()), max(known_generations) + 1)
