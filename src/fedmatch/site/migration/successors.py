"""Replaces the datasets that have the donor floor of release 0.3.0, under which one donor can dominate a pool."""

import logging
from contextlib import suppress

from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.storage.catalog import Registration, list_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.system import LAZY_IMPORT_LOCK

_LOGGER = logging.getLogger(__name__)


def _needs_successor(layout: SiteLayout, registration: Registration) -> bool:
    digest = registration.info.digest
    if registration.manifest and not (list_withdrawals(layout, digest) or describe_block(layout, digest)):
        with suppress(DamagedDatasetError):
            return open_dataset(layout, digest).has_weak_floors
    return False


def replace_weak_floors(layout: SiteLayout, thread_count: int) -> None:
    """A restored site has to catch up first, so it does this at its next start. A failure is only logged."""
    for name in [item.info.name for item in list_registrations(layout) if _needs_successor(layout, item)]:
        with LAZY_IMPORT_LOCK:
            from fedmatch.site.commands.prepare import prepare_successor  # The readers take a second to import.

        try:
            check_site_is_current(layout)
            successor = prepare_successor(layout, name, thread_count=thread_count)
        except (FedmatchError, OSError) as error:
            _LOGGER.error("dataset %s has the donor floor of release 0.3.0, and no successor: %s", name, error)
        else:
            _LOGGER.info("new runs of %s use its successor %s, with today's donor floor", name, successor.info.digest)
