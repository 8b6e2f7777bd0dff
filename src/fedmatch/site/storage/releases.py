"""The releases that a site has received. They cannot be recomputed without the sender, so each is also mirrored."""

import time
from pathlib import Path

import msgspec

from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.site.storage.layout import SiteLayout


class StoredRelease(msgspec.Struct, frozen=True):
    request: ReleaseRequest
    content: ReleaseContent
    received_at: float


def _get_directories(layout: SiteLayout, run_id: str) -> list[Path]:
    return [root / run_id for root in layout.release_directories]


def write_release(layout: SiteLayout, request: ReleaseRequest, content: ReleaseContent) -> None:
    """Store a release durably, replacing an earlier delivery of the same request."""
    release = StoredRelease(request, content, time.time())
    for directory in _get_directories(layout, request.run_id):
        write_content(directory / compute_digest(msgspec.msgpack.encode(request)), release)


def read_releases(layout: SiteLayout, run_id: str, version: str) -> list[StoredRelease]:
    """Return the releases of `version` of a run from whichever copy is intact and newer, newest first."""
    paths = (path for directory in _get_directories(layout, run_id) for path in directory.glob("[0-9a-f]*"))
    copies = filter(None, (read_content(path, StoredRelease) for path in paths))
    releases: dict[ReleaseRequest, StoredRelease] = {}
    for copy in sorted(copies, key=lambda copy: copy.received_at, reverse=True):
        if copy.request.version == version:
            releases.setdefault(copy.request, copy)
    return list(releases.values())
