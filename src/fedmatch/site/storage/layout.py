"""The files of a site.

The node directory holds what the steward configures: credentials, policy and the dataset registrations. Everything in
the data directory can be recomputed, except for what is also written to the mirror directory. Tombstones, which record
removals and withdrawals, are in all three, so that restoring an old backup of one or two of them undoes nothing.
"""

import os
import shutil
import tempfile
import weakref
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, InputError, UnavailableError, is_transient_error
from fedmatch.pki.authority import REQUEST_FILE
from fedmatch.pki.certificates import get_identity, read_certificate, read_signing_request
from fedmatch.pki.identity import CERTIFICATE_FILE, Identity
from fedmatch.site.state import kinds
from fedmatch.site.state.volumes import check_former_directories, open_volume, record_mount_points
from fedmatch.storage.files import open_descriptor
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, load_node_config

REMOVED_RUNS = "removed-runs"


@dataclass(frozen=True)
class SiteLayout:
    directory: Path
    config: NodeConfig
    disk_error: str | None = None
    """Why an empty directory stands for the data or the mirror directory; see `load_readable_layout`."""

    @cached_property
    def policy_path(self) -> Path:
        return self.directory / "policy.toml"

    @property
    def catalog_directory(self) -> Path:
        return self.directory / kinds.CATALOG.name

    @cached_property
    def data_directory(self) -> Path:
        data_directory = self.directory / self.config.data_directory
        open_volume(self.directory, data_directory)
        return data_directory

    @cached_property
    def mirror_directory(self) -> Path:
        if self.config.mirror_directory is None:
            raise InputError(f"{self.directory / CONFIG_FILE} must set mirror_directory, preferably on a second disk")
        mirror_directory = self.directory / self.config.mirror_directory
        if mirror_directory.resolve().is_relative_to((self.directory / self.config.data_directory).resolve()):
            raise InputError(f"mirror_directory in {self.directory / CONFIG_FILE} must lie outside data_directory")
        open_volume(self.directory, mirror_directory)
        return mirror_directory

    @cached_property
    def dataset_roots(self) -> tuple[Path, ...]:
        return kinds.DATASETS.get_roots(self)

    @cached_property
    def cell_roots(self) -> tuple[Path, ...]:
        """Each has a subdirectory for a dataset name, with the partitions of all its versions."""
        return kinds.CELLS.get_roots(self)

    @property
    def column_directories(self) -> tuple[Path, ...]:
        """Each has a subdirectory for a dataset digest, with annotation columns of that dataset's cells."""
        return kinds.COLUMNS.get_roots(self)

    @cached_property
    def tombstone_roots(self) -> tuple[Path, ...]:
        return self.directory, *kinds.TOMBSTONES.get_roots(self)

    def is_run_removed(self, run_id: str) -> bool:
        """Return whether the run has been removed from this site."""
        return any(root.joinpath(REMOVED_RUNS, run_id).exists() for root in self.tombstone_roots)

    def record_mount_points(self) -> None:
        """Call it in each command that can be the first to write to a volume."""
        record_mount_points(self)

    def check_former_directories(self) -> None:
        check_former_directories(self)

    def check_disks_are_readable(self) -> None:
        """Call it before reporting that no copy of a file is intact."""
        if self.disk_error:
            raise UnavailableError(f"{self.disk_error}, and the other disk lacks an intact copy of a required file")


def _read_own_identity(directory: Path) -> Identity | None:
    """A missing or damaged certificate must prevent neither a preparation nor an erasure."""
    with suppress(FedmatchError, OSError):
        return get_identity(read_certificate(directory / CERTIFICATE_FILE))
    with suppress(FedmatchError, OSError):
        return get_identity(read_signing_request(directory / REQUEST_FILE))
    return None


def load_layout(directory: Path) -> SiteLayout:
    config = load_node_config(directory)
    if (identity := _read_own_identity(directory)) and identity.role != "site":
        raise InputError(f"{directory} is the directory of {identity}, expected a site")
    return SiteLayout(directory, config)


def _open_any_entry(directory: Path) -> None:
    """Raise `OSError` if no file can be opened. The kernel's cache can still list and open directories."""
    errors = []
    for path in (path for path in directory.iterdir() if not os.path.isdir(path)):  # noqa: PTH112
        try:
            with open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK):
                return
        except OSError as error:
            errors.append(error)
    if errors:
        raise errors[0]


def _describe_disk_error(layout: SiteLayout, setting: str) -> str | None:
    try:
        _open_any_entry(getattr(layout, setting))
    except (OSError, UnavailableError) as error:
        if isinstance(error, UnavailableError) or is_transient_error(error):
            return f"the site's {setting} is unreadable ({error})"
    return None


def load_readable_layout(directory: Path) -> SiteLayout:
    """Return the layout for a command that changes nothing. If one disk has failed, it reads as an empty one.

    That hides no erasure, because the first copy of every tombstone is in the node directory.
    """
    layout = load_layout(directory)
    errors = {name: _describe_disk_error(layout, name) for name in ("data_directory", "mirror_directory")}
    if len(settings := [name for name in errors if errors[name]]) != 1:
        return layout
    empty_directory = tempfile.mkdtemp(prefix="fedmatch-empty-")
    layout = SiteLayout(directory, replace(layout.config, **{settings[0]: empty_directory}), errors[settings[0]])
    weakref.finalize(layout, shutil.rmtree, empty_directory, ignore_errors=True)
    return layout
