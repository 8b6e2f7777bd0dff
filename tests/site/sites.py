"""A site without a cluster, with small datasets."""

import asyncio
from contextlib import closing

from msgspec.structs import replace

from fedmatch.cli.node import create_node
from fedmatch.datasets.options import PrepareOptions
from fedmatch.pki.authority import create_authority, issue_node
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.records import DEFAULT_COHORT
from fedmatch.site.governance.withdrawal import find_dataset_person, withdraw_person
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.state.log_segments import LogSegments
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.transport.config import write_node_config
from tests.datasets.preparation.fixtures import write_matrix


def create_site(directory):
    """Return the layout of the new site "north" in a subdirectory of `directory`."""
    create_node("site", directory / "site", "north", ["hub=https://127.0.0.1:8443"])
    create_authority(directory / "authority")
    issue_node(directory / "authority", directory / "site", "north", "site")
    return load_layout(directory / "site")


def remove_servers(layout):
    """Return the layout of the site without servers, so that a withdrawal needs no confirmation."""
    write_node_config(layout.directory, replace(layout.config, servers=()))
    return load_layout(layout.directory)


def commit_withdrawal(layout, name, donor=None):
    """Write the tombstone of `donor`, or of the first donor of the dataset `name`, and delete nothing."""
    migrate_site(layout)
    donor = donor or open_dataset(layout, find_registration(layout, name).info.digest).donor_names[0]
    withdraw_person(layout, find_dataset_person(layout, name, donor))


def prepare_counts(layout, name, counts, donor_column="donor", *, side="protein", min_metacell_donors=1, **columns):
    """Equal ids in the datasets of a site are the same persons."""
    path = write_matrix(layout.directory.parent, counts, **columns)
    options = PrepareOptions(side, donor_column=donor_column, min_metacell_donors=min_metacell_donors)
    return register_dataset(
        layout, name, str(path), options, thread_count=1, declaration=Declaration(donor_column and DEFAULT_COHORT)
    )


def apply_log(directory):
    """Do for a stopped site what its next start does first, so that each of its checkpoints and records is a file."""

    async def apply_segments():
        with closing(SiteLedger(layout := load_layout(directory))) as ledger:
            await SiteState(layout, ledger, is_withdrawn=lambda record: False).apply_log()
        assert not LogSegments(layout).list_names()

    asyncio.run(apply_segments())
