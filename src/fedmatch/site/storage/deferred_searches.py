"""The searches for a withdrawn donor that are not complete. A dataset that one of them concerns is not used."""

from pathlib import Path

import numpy as np

from fedmatch.site.storage.datasets import describe_incomplete_withdrawal, list_stored_directories, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.mirror import HEX_NAME_PATTERN
from fedmatch.site.storage.tombstones import DeferredSearch, UndecidedSearch, read_tombstones
from fedmatch.storage.files import create_directory, write_file


def list_request_paths(layout: SiteLayout) -> list[Path]:
    """Return the requests of the withdrawals that are searching the datasets, or were killed while they did."""
    directory = layout.pending_withdrawal_directory
    return sorted(directory.glob(HEX_NAME_PATTERN)) if directory.exists() else []


def _get_marker_path(layout: SiteLayout, tombstone_id: str) -> Path:
    """Losing a marker only repeats the search."""
    return layout.data_directory / "completed-searches" / tombstone_id


def mark_search_complete(layout: SiteLayout, tombstone_id: str) -> None:
    create_directory((path := _get_marker_path(layout, tombstone_id)).parent)
    write_file(path, b"")


def list_due_searches(layout: SiteLayout) -> list[DeferredSearch]:
    """Return the incomplete searches whose dataset is stored again."""
    return [
        search
        for tombstone_id, search in read_tombstones(layout, DeferredSearch).items()
        if not _get_marker_path(layout, tombstone_id).exists() and search.digest in list_stored_directories(layout)
    ]


def list_undecided_searches(
    layout: SiteLayout, digest: str | None = None, *, includes_unstored: bool = False
) -> list[UndecidedSearch]:
    """Return those of the dataset `digest`, or of any, that no decision or withdrawal of the suspected cells ended."""
    searches = [item for item in read_tombstones(layout, UndecidedSearch).values() if digest in (None, item.digest)]
    decided_keys = {search.key for search in searches if not search.suspected_rows}
    return [
        search
        for search in searches
        if search.key not in decided_keys
        and (includes_unstored or search.digest in list_stored_directories(layout))
        and not np.isin(search.suspected_rows, read_withdrawn_rows(layout, search.digest)).all()
    ]


def describe_incomplete_search(layout: SiteLayout, digest: str) -> str | None:
    """Return why the dataset may hold a withdrawn donor without a tombstone. The text must not leave the site.

    Call it before reading the withdrawals, because a search writes those before it deletes its request.
    """
    if list_request_paths(layout):
        return "a withdrawal has not yet searched every dataset; wait for `fedmatch site withdraw`, or repeat it"
    if any(search.digest == digest for search in list_due_searches(layout)):
        return describe_incomplete_withdrawal(digest)
    return next((search.describe_remedy(layout) for search in list_undecided_searches(layout, digest)), None)
