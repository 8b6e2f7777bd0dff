"""What the tests of the migration ask of a site."""

import re

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.migration.blocks import SuspicionChange, describe_block
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.tombstones import read_tombstones


def withdraw_donor(layout, name, donor):
    """Return the datasets that the command has blocked and named, because they may hold the person too."""
    try:
        withdraw_site_donor(layout.directory, name, donor)
    except InputError as error:
        if "known cells are erased" not in str(error):
            raise
        return sorted(set(re.findall(r"dataset (\S+) is not used", str(error))))
    return []


def read_prepared_names(layout):
    """Return by dataset name the cell names that any of its prepared versions still has."""
    names = {}
    for version in list_all_registrations(layout):
        cell_names = open_dataset(layout, version.info.digest).read_cell_names().to_pylist()
        names.setdefault(version.info.name, set()).update(filter(None, cell_names))
    return names


def read_stored_names(layout, version):
    with open_version_cells(layout, version) as cells:
        return cells.read_cell_names().to_pylist()


def list_blocked_names(layout):
    return sorted(item.info.name for item in list_registrations(layout) if describe_block(layout, item.info.digest))


def find_files(layout, text):
    """Return the site's files that contain `text`."""
    return [path for path in layout.directory.rglob("*") if path.is_file() and text.encode() in path.read_bytes()]


def finish_migration(layout):
    """Do what a starting site does, and return everything that the migration decides."""
    migrate_site(layout, thread_count=1)
    complete_erasures(layout)
    assert not [damage for damage in repair_site_files(layout) if damage.is_lost or damage.kind == "cells"]
    registry, versions = read_registry(layout), list_all_registrations(layout)
    return {
        "files": [sorted(path.relative_to(root) for path in root.rglob("*")) for root in layout.cell_roots],
        "cells": [read_stored_names(layout, version) for version in versions if version.manifest],
        "prepared": read_prepared_names(layout),
        "attributions": registry.attributions,
        "persons": {frozenset(ids): key in registry.withdrawn_persons for key, ids in registry.person_ids.items()},
        "suspicions": {item for change in read_tombstones(layout, SuspicionChange).values() for item in change.added},
        "blocked": list_blocked_names(layout),
        "audit": sorted((entry.kind, *entry.content) for entry in read_audit_entries(layout)),
    }
