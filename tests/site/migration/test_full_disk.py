"""A migration that meets a full disk ends like one that does not."""

import errno
import os
import shutil
from contextlib import suppress
from itertools import count

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_site
from tests.site.migration.old_sites import finish_migration, read_prepared_names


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
