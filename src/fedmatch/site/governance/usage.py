"""What a site's files take on its disks."""

import os
import shutil
import time
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import PolicyError
from fedmatch.site.governance.policy import Policy, load_policy
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.governance.retention import list_atlas_run_ids, select_expired_runs
from fedmatch.site.storage.layout import SiteLayout

KINDS = "cells", "datasets", "results", "releases", "checkpoints", "columns", "audit", "other"
"""All but the last are subdirectories."""
_BLOCK_BYTES = 512


class DirectoryUsage(msgspec.Struct, frozen=True):
    path: str
    used_bytes: dict[str, int]
    """The bytes by each of `KINDS`."""
    free_bytes: int


class SiteUsage(msgspec.Struct, frozen=True):
    directories: dict[str, DirectoryUsage]
    """`node`, `data` and `mirror`."""
    run_count: int
    atlas_run_count: int
    """The runs that never expire, because an atlas uses them."""
    expired_run_count: int
    """The runs that a serving site removes next."""


def _measure_directory(directory: Path, excluded: Collection[Path]) -> DirectoryUsage:
    """A symbolic link stands for data that was moved elsewhere, so its target counts."""
    sizes = Counter(dict.fromkeys(KINDS, 0))
    for parent, names, file_names in os.walk(directory, followlinks=True):
        names[:] = (name for name in names if Path(parent, name).resolve() not in excluded)
        kind = next((name for name in Path(parent).relative_to(directory).parts[:1] if name in KINDS), KINDS[-1])
        for name in file_names:
            with suppress(FileNotFoundError):  # A serving site has deleted it.
                sizes[kind] += Path(parent, name).stat().st_blocks * _BLOCK_BYTES
    free_bytes = shutil.disk_usage(next(filter(Path.exists, (directory, *directory.parents)))).free
    return DirectoryUsage(str(directory), dict(sizes), free_bytes)


def measure_usage(layout: SiteLayout) -> SiteUsage:
    paths = {"node": layout.directory, "data": layout.data_directory, "mirror": layout.mirror_directory}
    paths = {name: path.resolve() for name, path in paths.items()}
    try:
        policy = load_policy(layout.policy_path)
    except PolicyError:  # It then deletes nothing.
        policy = Policy()
    records = list_runs(layout)
    return SiteUsage(
        {name: _measure_directory(path, paths.values()) for name, path in paths.items()},
        len(records),
        len(list_atlas_run_ids(layout).intersection(record.run_id for record in records)),
        len(select_expired_runs(layout, policy, records, time.time())),
    )
