"""Keeps two sites from sharing a directory, in which each would replace the other's half of a result."""

from contextlib import suppress

from fedmatch.errors import InputError
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, write_file

_DATA_PREFIX, _MIRROR_PREFIX = ".data-of-", ".mirror-of-"
"""A marker is empty and has the site's name in its own, so it has no content that could become corrupt."""
_DESCRIPTIONS = {_DATA_PREFIX: "data directory", _MIRROR_PREFIX: "mirror"}


def check_mirror_owner(layout: SiteLayout, site: str) -> None:
    """Raise `InputError` if the mirror or the data directory belongs to another site."""
    for directory in (layout.data_directory, layout.mirror_directory):
        for prefix, description in _DESCRIPTIONS.items():
            for path in directory.glob(f"{prefix}*"):
                if (owner := path.name.removeprefix(prefix)) != site:
                    raise InputError(
                        f"{directory} is the {description} of site {owner}; give site {site} its own directory. "
                        f"If {owner} is this site's earlier name, delete {path}"
                    )


def claim_mirror(layout: SiteLayout, site: str) -> None:
    """Mark the mirror and the data directory as those of `site`."""
    check_mirror_owner(layout, site)
    for path in (layout.data_directory / f"{_DATA_PREFIX}{site}", layout.mirror_directory / f"{_MIRROR_PREFIX}{site}"):
        with suppress(OSError):  # A full or read-only disk must not keep its site from starting.
            if not path.exists():
                create_directory(path.parent)
                write_file(path)
    check_mirror_owner(layout, site)  # Another site may have claimed it at the same time.
    layout.record_mount_points()
