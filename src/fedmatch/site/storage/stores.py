"""Every mirrored store of a site. The serving site, `fedmatch check` and `fedmatch backup` repair all of them."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.mirror import MirroredStore, create_content_store
from fedmatch.site.storage.secret import create_secret_store


class Damage(NamedTuple):
    kind: str
    name: str
    paths: tuple[Path, ...]
    is_lost: bool
    """Whether no copy is intact. Otherwise the copies in `paths` have been repaired."""


def list_stores(layout: SiteLayout) -> list[MirroredStore[Any]]:
    return [
        create_secret_store(layout),
        create_content_store(layout, "columns", msgspec.Raw, pattern="[0-9a-f]*/[a-z]*"),
        create_content_store(layout, "results", msgspec.Raw),
    ]


def repair_site_files(layout: SiteLayout) -> Iterator[Damage]:
    """Read every copy of every mirrored file, repair it if possible, and yield the damage. Takes `lock_datasets`."""
    for store in list_stores(layout):
        for status in map(store.repair_file, store.list_names()):
            if status.damaged_paths:
                yield Damage(store.kind, status.name, status.damaged_paths, status.is_lost)
