"""A migration that is killed, or that meets a full disk, ends like one that is not."""

import errno
import os
import shutil
from contextlib import suppress
from itertools import count

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.migration.blocks import SuspicionChange
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.stores import repair_site_files
from fedmatch.site.storage.tombstones import read_tombstones
from tests.archives.archive import extract_archive, extract_site
from tests.archives.exports import assert_same_export
from tests.site.governance.crash_states import collect_crash_states
from tests.site.migration.old_sites import list_blocked_names, read_prepared_names, read_stored_names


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


@pytest.mark.parametrize(("name", "has_sources"), [("sheets", True), ("copies", False), ("deferred", False)])
def test_kill_at_any_point_changes_nothing_in_the_outcome(tmp_path, name, has_sources):
    """The sites take the import, the links and suspicions, and an erasure through every state."""
    layout = extract_site(tmp_path / "archive", name)
    if not has_sources:
        shutil.rmtree(tmp_path / "archive" / "sources")
    states = collect_crash_states(layout.directory, tmp_path / "states", lambda: migrate_site(layout, thread_count=1))
    expected = finish_migration(layout)
    assert len(states) > 10
    for directory in states:
        assert finish_migration(load_layout(directory)) == expected, directory


def test_site_of_the_first_release_exports_after_a_kill_at_any_point(tmp_path):
    archive = extract_archive(tmp_path / "archive", "0.1.0")
    layout, export = load_layout(archive.get_node_directory("rna")), archive.read_export("released", "rna")
    states = collect_crash_states(layout.directory, tmp_path / "states", lambda: migrate_site(layout, thread_count=1))
    expected = finish_migration(layout)
    assert len(states) > 30
    for directory in states:
        assert_same_export(load_result(directory, archive.run_ids["released"]), export)
        assert finish_migration(load_layout(directory)) == expected, directory


@pytest.mark.parametrize("full_directory", ["", "mirror"])
def test_disk_that_fills_at_any_point_changes_nothing_in_the_outcome(tmp_path, monkeypatch, caplog, full_directory):
    original, fsync = extract_site(tmp_path / "archive", "swap").directory, os.fsync
    expected = finish_migration(load_layout(shutil.copytree(original, tmp_path / "expected")))
    for limit in count(0, 5):
        layout, flushes = load_layout(shutil.copytree(original, tmp_path / f"site-{limit}")), count()

        def flush_until_full(descriptor, prefix=str(layout.directory / full_directory), flushes=flushes, limit=limit):
            if os.readlink(f"/proc/self/fd/{descriptor}").startswith(prefix) and next(flushes) >= limit:  # noqa: PTH115
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            fsync(descriptor)

        with monkeypatch.context() as patch, suppress(OSError, UnavailableError):
            patch.setattr(os, "fsync", flush_until_full)
            migrate_site(layout, thread_count=1)
        assert read_prepared_names(layout) == expected["prepared"]
        assert finish_migration(layout) == expected, limit
        if next(flushes) <= limit:
            break
    assert limit > 30 and "The command needs about" in caplog.text
