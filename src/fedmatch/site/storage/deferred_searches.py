"""Searches for a withdrawn donor that wait until a lost dataset is restored."""

from pathlib import Path

from fedmatch.site.storage.datasets import list_stored_directories
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DeferredSearch, read_tombstones
from fedmatch.storage.files import create_directory, write_file


def _get_marker_path(layout: SiteLayout, tombstone_id: str) -> Path:
    """Losing a marker only repeats the search."""
    return layout.data_directory / "completed-searches" / tombstone_id


def mark_search_complete(layout: SiteLayout, digest: str, donor: str, *, is_related: bool) -> None:
    """A search that `is_related` covers one that is not, because it also finds cells by the donor's id."""
    for tombstone_id, search in read_tombstones(layout, DeferredSearch).items():
        if (search.digest, search.donor) == (digest, donor) and (is_related or not search.is_related):
            create_directory((path := _get_marker_path(layout, tombstone_id)).parent)
            write_file(path, b"")


def list_due_searches(layout: SiteLayout) -> list[DeferredSearch]:
    """Return the incomplete searches whose dataset is stored again."""
    return [
        search
        for tombstone_id, search in read_tombstones(layout, DeferredSearch).items()
        if not _get_marker_path(layout, tombstone_id).exists() and search.digest in list_stored_directories(layout)
    ]
