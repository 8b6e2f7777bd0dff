"""The sharing records of a site's datasets, against which each new preparation is checked.

A record outlives its dataset, because what has left the site can still be subtracted from a later dataset. It cannot be
recomputed then, so it is in both the node directory and the mirror.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DatasetRemoval, list_withdrawals, read_tombstones
from fedmatch.storage.files import create_directory, sync_path, write_file

if TYPE_CHECKING:
    from fedmatch.datasets.sharing import SharingRecord

HISTORY_DIRECTORY_NAME = "sharing"


def _get_directories(layout: SiteLayout) -> list[Path]:
    return [root / HISTORY_DIRECTORY_NAME for root in (layout.directory, layout.mirror_directory)]


def _list_paths(layout: SiteLayout, pattern: str) -> list[Path]:
    return [path for directory in _get_directories(layout) for path in directory.glob(pattern)]


def _write_copies(paths: Iterable[Path], content: bytes) -> None:
    for path in paths:
        create_directory(path.parent)
        write_file(path, content)


def write_sharing_record(layout: SiteLayout, dataset: PreparedDataset) -> None:
    from fedmatch.datasets.sharing import create_record, encode_record

    paths = [directory / f"{dataset.side}-{dataset.digest}" for directory in _get_directories(layout)]
    _write_copies(paths, encode_record(create_record(dataset)))


def write_missing_records(layout: SiteLayout, digests: Iterable[str]) -> None:
    """Datasets of format version 1 were stored without a record. A lost or redacted dataset cannot give one."""
    for digest in digests:
        if not _list_paths(layout, f"[a-z]*-{digest}") and not list_withdrawals(layout, digest):
            with suppress(DamagedDatasetError):
                write_sharing_record(layout, open_dataset(layout, digest))


def list_record_names(layout: SiteLayout, side: Side) -> list[str]:
    return sorted({path.name for path in _list_paths(layout, f"{side}-*")})


def read_sharing_record(layout: SiteLayout, name: str) -> "SharingRecord":
    """Return the record `name` of `list_record_names`, and repair its other copy."""
    from fedmatch.datasets.sharing import decode_record

    paths, causes = [directory / name for directory in _get_directories(layout)], []
    for path in paths:
        try:
            record = decode_record(content := path.read_bytes())
        except (OSError, ValueError) as error:
            causes.append(f"{path}: {error}")
        else:
            _write_copies((other for other in paths if not other.exists() or other.read_bytes() != content), content)
            return record
    raise InputError(
        f"the record of what an earlier dataset shared is damaged ({'; '.join(causes)}); restore it from a backup"
    )


def delete_unused_records(layout: SiteLayout, removed_digests: Iterable[str]) -> None:
    """Delete the records of those `removed_digests` of which nothing has left the site."""
    removals = read_tombstones(layout, DatasetRemoval).values()
    used_digests = {
        key.digest for item in removals for key in item.registrations if key.digest not in item.unused_digests
    }
    for digest in set(removed_digests) - used_digests:
        for path in _list_paths(layout, f"*-{digest}*"):
            path.unlink()
            sync_path(path.parent)
