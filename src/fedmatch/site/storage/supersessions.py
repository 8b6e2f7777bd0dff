"""Tells a restored site's commands which registrations its servers know to be superseded."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import RegistrationKey
from fedmatch.storage.files import create_directory, write_file


def _get_marker_path(layout: SiteLayout, key: RegistrationKey) -> Path:
    return layout.directory / "superseded-datasets" / compute_digest(msgspec.msgpack.encode(key))


def is_marked_superseded(layout: SiteLayout, key: RegistrationKey) -> bool:
    return _get_marker_path(layout, key).exists()


def mark_superseded(layout: SiteLayout, key: RegistrationKey) -> None:
    with suppress(OSError):  # The serving site withholds the dataset without the marker too.
        create_directory((path := _get_marker_path(layout, key)).parent)
        write_file(path)
