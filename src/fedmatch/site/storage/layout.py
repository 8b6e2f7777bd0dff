"""The files of a site.

The node directory holds what the steward configures: credentials, policy and the dataset registrations. Everything in
the data directory can be recomputed, except for what is also written to the mirror directory. Tombstones, which record
removals and withdrawals, are in all three, so that restoring an old backup of one or two of them undoes nothing.
"""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, load_node_config

REMOVED_RUNS = "removed-runs"


@dataclass(frozen=True)
class SiteLayout:
    directory: Path
    config: NodeConfig

    @cached_property
    def policy_path(self) -> Path:
        return self.directory / "policy.toml"

    @property
    def catalog_directory(self) -> Path:
        return self.directory / "catalog"

    @cached_property
    def data_directory(self) -> Path:
        return self.directory / self.config.data_directory

    @cached_property
    def mirror_directory(self) -> Path:
        if self.config.mirror_directory is None:
            raise InputError(f"{self.directory / CONFIG_FILE} must set mirror_directory, preferably on a second disk")
        mirror_directory = self.directory / self.config.mirror_directory
        if mirror_directory.resolve().is_relative_to(self.data_directory.resolve()):
            raise InputError(f"mirror_directory in {self.directory / CONFIG_FILE} must lie outside data_directory")
        return mirror_directory

    @cached_property
    def dataset_roots(self) -> tuple[Path, Path]:
        return self.data_directory / "datasets", self.mirror_directory / "datasets"

    @property
    def column_directories(self) -> tuple[Path, Path, Path]:
        """Each has a subdirectory for a dataset digest, with annotation columns of that dataset's cells."""
        return self.data_directory / "columns", self.mirror_directory / "columns", self.directory / "columns"

    @property
    def pending_withdrawal_directory(self) -> Path:
        return self.directory / "pending-withdrawals"

    @cached_property
    def tombstone_roots(self) -> tuple[Path, Path, Path]:
        return self.directory, self.data_directory / "tombstones", self.mirror_directory / "tombstones"

    def is_run_removed(self, run_id: str) -> bool:
        """Return whether the run has been removed from this site."""
        return any(root.joinpath(REMOVED_RUNS, run_id).exists() for root in self.tombstone_roots)


def load_layout(directory: Path) -> SiteLayout:
    return SiteLayout(directory, load_node_config(directory))
