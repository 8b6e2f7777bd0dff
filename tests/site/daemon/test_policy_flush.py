"""A policy edit is durable before the site numbers it, so that a power loss cannot leave its number without it."""

import errno

from fedmatch.site.daemon import restrictions
from fedmatch.site.storage.layout import load_layout


def test_edit_is_numbered_only_after_its_flush(archive, monkeypatch):
    def fail_flush(path):
        raise OSError(errno.EIO, "Input/output error")

    def read_number():
        tracker.follow_files(is_caught_up=True, is_confirmed=False)
        return restrictions.read_policy_restriction(layout).number

    layout, flushed_paths = load_layout(archive.get_node_directory("rna")), []
    tracker = restrictions.RestrictionTracker(layout, lambda: None)
    number = read_number()
    layout.policy_path.write_text("format_version = 3\n")
    monkeypatch.setattr(restrictions, "sync_path", fail_flush)
    assert read_number() == number
    monkeypatch.setattr(restrictions, "sync_path", flushed_paths.append)
    assert read_number() == number + 1
    assert {layout.policy_path, layout.policy_path.parent} <= set(flushed_paths)
