"""The files of a site.

The node directory holds what the steward configures: credentials, policy and the dataset registrations. Everything in
the data directory can be recomputed, except for what is also written to the mirror directory.
"""

from dataclasses import dataclass
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.transport.config import CONFIG_FILE, NodeConfig, load_node_config


@dataclass(frozen=True)
class SiteLayout:
    directory: Path
    config: NodeConfig

    @property
    def policy_path(self) -> Path:
        return self.directory / "policy.toml"

    @property
    def catalog_directory(self) -> Path:
        return self.directory / "catalog"

    @property
    def data_directory(self) -> Path:
        return self.directory / self.config.data_directory

    @property
    def mirror_directory(self) -> Path:
        if self.config.mirror_directory is None:
            raise InputError(f"{self.directory / CONFIG_FILE} must set mirror_directory, preferably on a second disk")
        mirror_directory = self.directory / self.config.mirror_directory
        if mirror_directory.resolve().is_relative_to(self.data_directory.resolve()):
            raise InputError(f"mirror_directory in {self.directory / CONFIG_FILE} must lie outside data_directory")
        return mirror_directory

    @property
    def release_directories(self) -> tuple[Path, Path]:
        return self.data_directory / "releases", self.mirror_directory / "releases"

    def get_removal_path(self, run_id: str) -> Path:
        """Return the path of the file whose existence states that the steward has removed the run from this site."""
        return self.directory / "removed-runs" / run_id

    def get_dataset_directory(self, digest: str) -> Path:
        return self.data_directory / "datasets" / digest


def load_layout(directory: Path) -> SiteLayout:
    return SiteLayout(directory, load_node_config(directory))
