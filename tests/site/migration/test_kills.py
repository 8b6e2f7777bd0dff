"""A migration that is killed at any point ends like one that is not."""

import shutil

import pytest

from fedmatch.site.export import load_result
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive, extract_site
from tests.archives.exports import assert_same_export
from tests.site.governance.crash_states import collect_crash_states
from tests.site.migration.old_sites import finish_migration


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
        assert_same_export(load_result(directory, archive.run_ids["released"], offline=True), export)
        assert finish_migration(load_layout(directory)) == expected, directory
