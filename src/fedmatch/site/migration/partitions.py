"""Completes what a correction or an assignment of donors has begun, also one that was killed or is of release 0.5.0."""

import logging

from fedmatch.errors import FedmatchError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.donors.rows import has_attributed_partitions
from fedmatch.site.migration.blocks import Suspicion, add_suspicions
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_registrations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.system import LAZY_IMPORT_LOCK

_LOGGER = logging.getLogger(__name__)


def list_unattributed_versions(layout: SiteLayout) -> list[Registration]:
    """Return the versions without donors whose name has had some. A withdrawal cannot find a person in them."""
    attributions = read_registry(layout).attributions
    names = {
        item.info.name for item in list_all_registrations(layout) if (item.info.name, item.info.digest) in attributions
    }
    versions = (item for item in list_all_registrations(layout) if item.info.name in names)
    return [item for item in versions if (item.info.name, item.info.digest) not in attributions]


def assign_versions(layout: SiteLayout, thread_count: int, *, needs_column: bool = False) -> list[str]:
    """Attribute the `list_unattributed_versions` that can be, and return notes. The others are suspected.

    With `needs_column`, a name is tried only if such a version stores the donor column, so that it cannot fail.
    """
    notes, attributions, versions = [], read_registry(layout).attributions, list_unattributed_versions(layout)
    for current in list_registrations(layout) if versions else ():
        name, column = current.info.name, current.options.donor_column
        lacking = [item for item in versions if item.info.name == name]
        if needs_column:
            lacking = [item for item in lacking if item.manifest and item.manifest.has_column(column)]
        if lacking and (name, current.info.digest) in attributions:
            with LAZY_IMPORT_LOCK:
                from fedmatch.site.commands.donors import assign_earlier_versions

            try:
                notes += assign_earlier_versions(layout, current, thread_count)
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot give the earlier versions of dataset %s their donors: %s", name, error)
    suspect_unattributed_versions(layout)
    return notes


def suspect_unattributed_versions(layout: SiteLayout) -> None:
    """Such a version may hold each person that the other versions of its name have had."""
    registry = read_registry(layout)
    add_suspicions(
        layout,
        (
            Suspicion(person, None, version.info.name, version.info.digest)
            for version in list_unattributed_versions(layout)
            for attribution in registry.list_attributions(version.info.name)
            for person in attribution.list_ids()
        ),
    )


def list_misaligned_versions(layout: SiteLayout) -> list[Registration]:
    registry = read_registry(layout)
    return [item for item in list_all_registrations(layout) if not has_attributed_partitions(registry, item)]


def align_versions(layout: SiteLayout, thread_count: int) -> bool:
    """Return whether a version needed it. A failure is only logged here; it keeps every erasure incomplete."""
    for version in (versions := list_misaligned_versions(layout)):
        with LAZY_IMPORT_LOCK:
            from fedmatch.site.commands.partitions import align_partitions  # The readers take a second to import.

        try:
            align_partitions(layout, version, thread_count)
        except (FedmatchError, OSError) as error:
            name, digest = version.info.name, version.info.digest[:12]
            _LOGGER.error("cannot divide the cells of dataset %s (%s) among its donors: %s", name, digest, error)
    return bool(versions)
