"""The restrictions that stand for a site's datasets, removals and node directory at its servers."""

from collections.abc import Collection, Iterable, Iterator

from fedmatch.protocol.restrictions import (
    SUBJECT_LENGTH,
    DirectoryStart,
    Generation,
    GenerationRemoval,
    RegistrationRemoval,
    RegistrationSupersession,
    Restriction,
)
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.state.identity import read_directory_id
from fedmatch.site.storage.catalog import Registration, convert_to_generation, list_registrations
from fedmatch.site.storage.generations import compute_subject
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DatasetRemoval, read_tombstones


def read_directory_subject(layout: SiteLayout) -> str | None:
    return compute_directory_subject(read_directory_id(layout))


def compute_directory_subject(directory_id: bytes | None) -> str | None:
    return None if directory_id is None else compute_digest(directory_id)[:SUBJECT_LENGTH]


def sort_directories(restrictions: Iterable[Restriction | None]) -> list[DirectoryStart]:
    """Return the directories among `restrictions`, in the order in which they have served."""
    starts = (item for item in restrictions if isinstance(item, DirectoryStart))
    return sorted(starts, key=lambda item: (item.number, item.subject))


def read_dataset_removals(layout: SiteLayout) -> Iterator[Restriction]:
    for removal in read_tombstones(layout, DatasetRemoval).values():
        for key in removal.registrations:
            subject = compute_subject(key.name, None if removal.is_whole_name else key.digest)
            if removal.generation:
                yield GenerationRemoval(subject, removal.generation)
            else:
                yield RegistrationRemoval(subject, convert_to_generation(key.registered_at))


def read_dataset_restrictions(layout: SiteLayout) -> set[Restriction]:
    generations = (Generation(compute_subject(item.info.name), item.generation) for item in list_registrations(layout))
    return {*generations, *read_dataset_removals(layout)}


def create_repeated_removals(registration: Registration, restrictions: Collection[Restriction]) -> list[DatasetRemoval]:
    """Return the tombstones that `restrictions` imply for the name whose current version is `registration`.

    The current version goes only with its whole name; see `list_registrations`.
    """
    name, versions = registration.info.name, registration.list_versions()
    removals = sorted((item.subject, item.number) for item in restrictions if isinstance(item, GenerationRemoval))
    min_generations = dict(removals)

    def is_below(version: Registration, digest: str | None) -> bool:
        return version.generation < min_generations.get(compute_subject(name, digest), 0)

    def is_named(version: Registration) -> bool:
        return RegistrationRemoval(compute_subject(name, version.info.digest), version.generation) in restrictions

    removed = [
        item
        for item in registration.predecessors
        if is_below(item, None) or is_below(item, item.info.digest) or is_named(item)
    ]
    if is_below(registration, None) or (is_named(registration) and len(removed) == len(registration.predecessors)):
        return [DatasetRemoval(tuple(item.key for item in versions))]
    return [DatasetRemoval((item.key,), item.generation + 1) for item in removed]


def find_lost_generation(registration: Registration, restrictions: Collection[Restriction]) -> Generation | None:
    """Return the generation among `restrictions` that supersedes `registration`, the current one of its name."""
    name, generation = registration.info.name, registration.generation
    subject = compute_subject(name)
    numbers = [item.number for item in restrictions if isinstance(item, Generation) and item.subject == subject]
    for version in registration.list_versions():  # Release 0.4.0 has named each superseded registration instead.
        if RegistrationSupersession(compute_subject(name, version.info.digest), generation) in restrictions:
            numbers.append(generation + 1)
    return Generation(subject, max(numbers)) if max(numbers, default=0) > generation else None
