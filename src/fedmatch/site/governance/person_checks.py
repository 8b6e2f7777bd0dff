"""Finds the wrong cells and persons that an import of release 0.5.0 can have stored, for `fedmatch check`."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import pairwise

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.commands.declarations import list_exclusions
from fedmatch.site.commands.stored_exclusions import describe_unchecked_batches, find_excluded_cells
from fedmatch.site.commands.versions import has_same_files
from fedmatch.site.donors.records import DonorId
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.donors.rows import read_row_donors
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_registrations
from fedmatch.site.storage.cells import get_manifest, open_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout


def _describe_excluded_cells(layout: SiteLayout, current: Registration) -> Iterator[str]:
    name, manifest, exclusions = current.info.name, current.manifest, list_exclusions(current)
    yield from describe_unchecked_batches(name, manifest, exclusions) if manifest else ()
    for batch in manifest.batches if manifest else ():
        with suppress(DamagedDatasetError):  # That has its own finding.
            masks = find_excluded_cells(partial(open_cells, layout, name), get_manifest(current), batch, exclusions)
            for exclusion, mask in masks.items():
                yield (
                    f"dataset {name} has {np.count_nonzero(mask):,} cells from {batch.origin.path} although it "
                    f"excludes {exclusion.column}={','.join(exclusion.values)}. Repeat `fedmatch site prepare` for "
                    "that source, and remove the runs and versions that must not have them"
                )


def list_excluded_cells(layout: SiteLayout) -> list[str]:
    return [text for current in list_registrations(layout) for text in _describe_excluded_cells(layout, current)]


def _describe_detached_batches(current: Registration) -> Iterator[str]:
    """Only release 0.5.0 deleted the interpretation of a batch that it detached."""
    origins = current.list_origins() if current.manifest else []
    for origin in (item for item in origins if not (item.files or item.interpretation)):
        if any(other.files and has_same_files(origin, other) for other in origins):
            yield (
                f"{origin.path} has given dataset {current.info.name} several batches, and an edit reaches only the "
                "last. If it still has the cells of the others, repeat `fedmatch site prepare` without --add"
            )


def _describe_dropped_donors(registry: Registry, current: Registration) -> Iterator[str]:
    attributions = [registry.attributions.get((item.info.name, item.info.digest)) for item in current.list_versions()]
    persons = [registry.list_remaining_persons(item) if item else frozenset() for item in attributions]
    dropped = set[DonorId]()
    for (old, new), successor in zip(pairwise(persons), attributions[1:], strict=True):
        if successor and not any(donor.cell_count for donor in successor.donors.values()):  # It has printed no note.
            dropped |= old - new - persons[-1]
    if dropped:
        yield (
            f"only superseded versions of dataset {current.info.name} have the donors "
            f"{list_names(item.text for item in sorted(dropped))}. If that was not intended, add them again"
        )


def _describe_reassigned_donors(registry: Registry, current: Registration) -> Iterator[str]:
    attribution = registry.attributions.get((current.info.name, current.info.digest))
    if attribution and (ids := {donor.id.text: None for donor in attribution.donors.values() if donor.reassigned_ids}):
        yield (
            f"cells of {list_names(ids)} in dataset {current.info.name} belong to other persons by a correction. "
            "Prepare each of its sources again, with the right ids and --reassign-donors"
        )


def _read_donor_hashes(
    layout: SiteLayout, registry: Registry, ids: set[DonorId]
) -> dict[tuple[DonorId, object], Array]:
    """Return the hashes of the cells of `ids`, by id and list of features."""
    hashes: dict[tuple[DonorId, object], Array] = {}
    for version in list_all_registrations(layout):
        attribution = registry.attributions.get((version.info.name, version.info.digest))
        if attribution is None or ids.isdisjoint(attribution.list_ids()):
            continue
        with suppress(DamagedDatasetError):
            if (dataset := open_dataset(layout, version.info.digest)).cell_hashes is not None:
                row_hashes = dataset.restore_input_order(dataset.cell_hashes)
                indices = read_row_donors(layout, attribution, dataset)[0]
                for index, donor in (item for item in enumerate(attribution.donors.values()) if item[1].id in ids):
                    key, own = (donor.id, dataset.feature_names), row_hashes[indices == index]
                    hashes[key] = np.union1d(hashes.get(key, own), own)
    return hashes


def _describe_unproven_links(layout: SiteLayout, registry: Registry) -> Iterator[str]:
    """An entry of the migration has aliases and attributions, but declares no id. That of 0.5.0 has no cell counts."""
    pairs = [
        (alias.id, alias.targets[0])
        for entry in registry.entries
        if entry.attributions and not (entry.new_ids or entry.generation)
        if not any(donor.cell_count for item in entry.attributions for donor in item.donors.values())
        for alias in entry.aliases
        if not registry.has_withdrawn_person([alias.id])
    ]
    hashes, counts = _read_donor_hashes(layout, registry, {item for pair in pairs for item in pair}), Counter[str]()
    features = {key[1] for key in hashes}
    for first, second in pairs:
        compared = [key for key in features if (first, key) in hashes and (second, key) in hashes]
        if compared and not any(np.intersect1d(hashes[first, key], hashes[second, key]).any() for key in compared):
            counts[f"{first.cohort} and {second.cohort}"] += 1
    for cohorts, count in counts.items():
        yield (
            f"an upgrade has linked {count:,} donor(s) of the cohorts {cohorts}, who share no cell. If they are "
            "different persons, prepare one dataset again with a new --cohort and --reassign-donors"
        )


def list_doubts(layout: SiteLayout) -> list[str]:
    """Return what the steward has to review, because it may or may not be as they intended."""
    registry, doubts = read_registry(layout), list[str]()
    for current in list_registrations(layout):
        doubts += _describe_detached_batches(current)
        doubts += _describe_dropped_donors(registry, current)
        doubts += _describe_reassigned_donors(registry, current)
    return [*doubts, *_describe_unproven_links(layout, registry)]
