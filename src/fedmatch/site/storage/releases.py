"""The releases that a site has received. They cannot be recomputed without the sender, so each is also mirrored."""

import math
import time
from functools import partial
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.interfaces import ReceivedRelease
from fedmatch.releases.kinds import KINDS
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import HEX_NAME_PATTERN, MirroredStore, create_content_store
from fedmatch.site.state.content import read_content
from fedmatch.site.storage.layout import SiteLayout


class ReleaseHeader(msgspec.Struct, frozen=True):
    request: ReleaseRequest
    received_at: float
    """The time rises whenever a delivery changes the export, even if the clock does not."""


class StoredRelease(ReleaseHeader, frozen=True):
    content: ReleaseContent


def create_release_store(layout: SiteLayout) -> MirroredStore[ReleaseHeader]:
    """A name is the run id and the digest of the request. Of two intact copies, the one received later wins."""
    return create_content_store(
        layout,
        kinds.RELEASES,
        ReleaseHeader,
        merge_copies=lambda first, last: first if first.received_at > last.received_at else last,
    )


def write_release(
    layout: SiteLayout, request: ReleaseRequest, content: ReleaseContent, last_received_at: float = 0.0
) -> ReleaseHeader:
    """Store a release durably. `last_received_at` is that of the request's latest delivery in the run's record."""
    assert request.version is not None
    store, name = create_release_store(layout), f"{request.run_id}/{request.digest}"
    status = store.verify_file(name)
    stored_at = status.content.received_at if status.content else 0.0
    if KINDS[request.kind].IS_ORDERED:  # Repeating an earlier request then changes the export.
        headers = find_releases(layout, request.run_id, request.version)
        times = (header.received_at for header in headers if header.request.kind == request.kind)
        last_received_at = max([last_received_at, *times])
    received_at = max(time.time(), math.nextafter(max(stored_at, last_received_at), math.inf))
    if stored_at >= last_received_at and (path := store.find_intact_path(status)):
        stored = read_content(path, StoredRelease)
        if stored is not None and stored.content == content:  # A repetition must not outdate the backups.
            received_at = stored.received_at
    store.write_file(name, StoredRelease(request, received_at, content))
    return ReleaseHeader(request, received_at)


def _read_release_content(path: Path) -> ReleaseContent:
    if (release := read_content(path, StoredRelease)) is None:
        raise UnavailableError(f"the release {path} was removed or damaged while it was being read")
    return release.content


def find_releases(layout: SiteLayout, run_id: str, version: str) -> dict[ReleaseHeader, ReceivedRelease]:
    """Return the releases of `version` of a run that have an intact copy, newest first."""
    store, releases = create_release_store(layout), {}
    for status in map(store.verify_file, store.list_names(f"{run_id}/{HEX_NAME_PATTERN}")):
        header, path = status.content, store.find_intact_path(status)
        if header and path and header.request.version == version:
            releases[header] = ReceivedRelease(header.request, partial(_read_release_content, path))
    return dict(sorted(releases.items(), key=lambda item: -item[0].received_at))


def read_releases(layout: SiteLayout, run_id: str, version: str) -> list[ReceivedRelease]:
    return list(find_releases(layout, run_id, version).values())


def list_release_digests(layout: SiteLayout) -> dict[str, set[str]]:
    """Return the digests of the requests that have a file, by run."""
    digests: dict[str, set[str]] = {}
    for run_id, digest in (name.split("/") for name in create_release_store(layout).list_names()):
        digests.setdefault(run_id, set()).add(digest)
    return digests
