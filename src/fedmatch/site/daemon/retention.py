"""Applies the policy's retention period at a serving site. The erasure worker deletes what it removes."""

import logging
import time
from contextlib import suppress

from fedmatch.errors import PolicyError
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.retention import expire_runs, list_superseded_versions, remove_superseded_datasets
from fedmatch.site.state.identity import is_restored
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_FIRST_DELAY_SECONDS, _INTERVAL_SECONDS = 600.0, 3600.0
"""The first delay lets a site that has been away receive its atlases."""


class RetentionTimer:
    def __init__(self, layout: SiteLayout, catch_up: CatchUp) -> None:
        self._layout, self._catch_up = layout, catch_up
        self._next_time = time.monotonic() + _FIRST_DELAY_SECONDS
        self.expired_run_ids: set[str] = set()
        """The runs that the last pass has removed."""
        self._superseded_versions: set[tuple[str, int]] = set()
        """Those of the last pass. A run that was admitted before it has its record stored long before the next one."""

    def remove_expired_data(self) -> None:
        """Do nothing until it is due and the site has caught up, because it may lack a run or an atlas until then."""
        if time.monotonic() < self._next_time:
            return
        if self._catch_up.find_rejection() is not None or is_restored(self._layout):
            self._next_time = time.monotonic() + _FIRST_DELAY_SECONDS
            return
        self._next_time = time.monotonic() + _INTERVAL_SECONDS
        if (now := self._catch_up.clocks.read_lower_bound()) is not None:
            with suppress(PolicyError):  # An invalid policy deletes nothing.
                if run_ids := expire_runs(self._layout, load_policy(self._layout.policy_path), now):
                    self.expired_run_ids = set(run_ids)
                    _LOGGER.info("removing %d run(s) that are past retention_days", len(run_ids))
        if self._catch_up.state.has_pulled_all_servers:
            previous, self._superseded_versions = self._superseded_versions, list_superseded_versions(self._layout)
            for digest in remove_superseded_datasets(self._layout, previous & self._superseded_versions):
                _LOGGER.info("removing the superseded dataset %s, which has no run", digest)
