"""The releases that a site has received. They cannot be recomputed without the sender, so each is also mirrored."""

import time
from functools import partial
from itertools import permutations
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import copy_file, create_directory


class StoredRelease(msgspec.Struct, frozen=True):
    request: ReleaseRequest
    content: ReleaseContent
    received_at: float


class _ReleaseHeader(msgspec.Struct, frozen=True):
    """A `StoredRelease` without its content."""

    request: ReleaseRequest
    received_at: float


def _get_directories(layout: SiteLayout, run_id: str) -> list[Path]:
    return [root / run_id for root in layout.release_directories]


def write_release(layout: SiteLayout, request: ReleaseRequest, content: ReleaseContent) -> None:
    """Store a release durably, replacing an earlier delivery of the same request."""
    release = StoredRelease(request, content, time.time())
    for directory in _get_directories(layout, request.run_id):
        write_content(directory / request.digest, release)


def _read_release_content(path: Path) -> ReleaseContent:
    if (release := read_content(path, StoredRelease)) is None:
        raise UnavailableError(f"the release {path} was removed or damaged while it was being read")
    return release.content


def read_releases(layout: SiteLayout, run_id: str, version: str) -> list[ReceivedRelease]:
    """Return the releases of `version` of a run from whichever copy is intact and newer, newest first."""
    paths = (path for directory in _get_directories(layout, run_id) for path in directory.glob("[0-9a-f]*"))
    copies = [(header, path) for path in paths if (header := read_content(path, _ReleaseHeader))]
    releases: dict[ReleaseRequest, ReceivedRelease] = {}
    for header, path in sorted(copies, key=lambda copy: copy[0].received_at, reverse=True):
        if header.request.version == version:
            releases.setdefault(header.request, ReceivedRelease(header.request, partial(_read_release_content, path)))
    return list(releases.values())


def restore_release_copies(layout: SiteLayout, run_id: str) -> None:
    """Copy each of the run's release files that only the data directory or only the mirror has to the other."""
    for source, target in permutations(_get_directories(layout, run_id)):
        for path in source.glob("[0-9a-f]*"):
            if not (target / path.name).exists():
                create_directory(target)
                copy_file(path, target / path.name)


def list_release_digests(layout: SiteLayout) -> dict[str, set[str]]:
    """Return the digests of the requests that have a file, by run."""
    digests: dict[str, set[str]] = {}
    for root in layout.release_directories:
        for path in root.glob("[0-9a-f]*/[0-9a-f]*"):
            digests.setdefault(path.parent.name, set()).add(path.name)
    return digests
