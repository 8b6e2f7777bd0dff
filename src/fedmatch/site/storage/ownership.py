"""Keeps two sites from sharing a mirror, in which each would replace the other's half of a result."""

from contextlib import suppress

from fedmatch.errors import InputError
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.volumes import record_mount_points
from fedmatch.storage.files import create_directory, write_file

_MARKER_PREFIX = ".mirror-of-"
"""The marker is empty and has the site's name in its own, so it has no content that could become corrupt."""


def check_mirror_owner(layout: SiteLayout, site: str) -> None:
    for path in layout.mirror_directory.glob(f"{_MARKER_PREFIX}*"):
        if (owner := path.name.removeprefix(_MARKER_PREFIX)) != site:
            raise InputError(
                f"{layout.mirror_directory} is the mirror of site {owner}; give site {site} its own directory. "
                f"If {owner} is this site's earlier name, delete {path}"
            )


def claim_mirror(layout: SiteLayout, site: str) -> None:
    check_mirror_owner(layout, site)
    with suppress(OSError):  # A full or read-only mirror must not keep its site from starting.
        if not (path := layout.mirror_directory / f"{_MARKER_PREFIX}{site}").exists():
            create_directory(path.parent)
            write_file(path)
    check_mirror_owner(layout, site)  # Another site may have claimed it at the same time.
    record_mount_points(layout.directory, (layout.data_directory, layout.mirror_directory))
