import shutil

import pytest

from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.storage.layout import load_layout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a damaged file cannot be told from a mistyped edit")
def test_backup_from_before_the_damage_of_the_policy_needs_no_confirmation(archive, tmp_path):
    layout = load_layout(archive.get_node_directory("rna"))
    (tracker := RestrictionTracker(layout, lambda: None)).follow_files(is_caught_up=True, is_confirmed=False)
    backup = load_layout(shutil.copytree(layout.directory, tmp_path / "backup"))
    layout.policy_path.write_bytes(bytes(layout.policy_path.stat().st_size))
    tracker.follow_files(is_caught_up=True, is_confirmed=False)
    (restored := RestrictionTracker(backup, lambda: None)).add_reported_restrictions(tracker.local_restrictions)
    restored.follow_files(is_caught_up=True, is_confirmed=False)
    assert not restored.is_policy_outdated
