"""Selects among the runs and the datasets that the servers list."""

import re
import sys
import warnings
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from datetime import datetime
from fnmatch import fnmatchcase
from numbers import Integral
from typing import NamedTuple, get_args

from fedmatch.errors import InputError
from fedmatch.protocol.api import MAX_LIST_COUNT, Overview, RunState, RunStatus, SiteInfo, describe_outdated_catalog
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.protocol.records import RUN_NAME_PATTERN
from fedmatch.replication.client import IncompleteListError, select_newest_site
from fedmatch.replication.list_gaps import ListedRuns, describe_unconfirmed_policies
from fedmatch.replication.replies import limit_runs

_GROWTH_FACTOR = 10


def clamp_time(time: datetime | None) -> datetime | None:
    """Return `time` within the years in which date arithmetic and the conversion of a local time cannot overflow."""
    if not isinstance(time, datetime | None):
        raise InputError(f"since and until must be of type datetime, got {type(time).__name__}")
    return time and min(max(time, datetime(1900, 1, 1, tzinfo=time.tzinfo)), datetime(9000, 1, 1, tzinfo=time.tzinfo))


class RunQuery(NamedTuple):
    """The options of `Client.list_runs`. None selects every run."""

    name: str | None = None
    researcher: str | None = None
    site: str | None = None
    state: RunState | None = None
    since: datetime | None = None
    until: datetime | None = None

    @property
    def exact_name(self) -> str | None:
        """The name by which the servers select the runs, if `name` has no wildcard."""
        return self.name if self.name is not None and re.match(RUN_NAME_PATTERN, self.name) else None

    def may_select(self, status: RunStatus) -> bool:
        """Apply every option but `state`, the only one whose value in `status` can be outdated."""
        return (
            (self.name is None or (status.name is not None and fnmatchcase(status.name, self.name)))
            and self.researcher in (None, status.researcher)
            and self.site in (None, status.protein_site, status.rna_site)
            and (self.until is None or status.submitted_at < self.until.timestamp())
            and (self.since is None or status.submitted_at >= self.since.timestamp())
        )

    def select_runs(self, statuses: Iterable[RunStatus]) -> list[RunStatus]:
        return [status for status in statuses if self.may_select(status) and self.state in (None, status.state)]


def search_runs(
    list_runs: Callable[[int], ListedRuns], query: RunQuery, count: int, include_unfinished: bool = False
) -> ListedRuns:
    """Return the `count` newest runs that `query` selects, and with `include_unfinished` the older unfinished ones.

    `list_runs(size)` returns the `size` newest of all runs, followed by the older unfinished ones.
    """
    if query.state not in (None, *(states := get_args(RunState))):
        raise InputError(f"state must be one of {', '.join(states)}, got {query.state!r}")
    if not (isinstance(count, Integral) and 1 <= count <= MAX_LIST_COUNT):
        raise InputError(f"count must be an integer from 1 to {MAX_LIST_COUNT:,}, got {count!r}")

    def select_runs(statuses: Iterable[RunStatus]) -> list[RunStatus]:
        return limit_runs(query.select_runs(statuses), count, include_unfinished)

    size, min_time = count, query.since.timestamp() if query.since else -sys.float_info.max
    while True:
        try:
            selected = select_runs(statuses := list_runs(size))
        except IncompleteListError as error:
            raise IncompleteListError(str(error), select_runs(error.statuses)) from error
        if statuses.gap and query.site in statuses.unknown_sites:
            raise IncompleteListError(statuses.gap.message, selected)
        is_complete = len(query.select_runs(statuses[:size])) >= count or statuses.cutoff_time < min_time
        if not is_complete and size >= MAX_LIST_COUNT:
            warnings.warn(f"only the newest {size:,} runs were searched", stacklevel=3)
        if is_complete or size >= MAX_LIST_COUNT:
            return ListedRuns(selected, statuses.gap)
        size = min(size * _GROWTH_FACTOR, MAX_LIST_COUNT)


def collect_datasets(overviews: Iterable[Overview]) -> dict[str, DatasetInfo]:
    """Return by SITE/DATASET the datasets in each site's newest catalog."""
    return {f"{site.name}/{info.name}": info for site in select_newest_sites(overviews) for info in site.datasets}


def list_unknown_catalogs(overviews: Collection[Overview], servers: Iterable[str] = ()) -> dict[str, str]:
    """Return why each site's catalog may predate an edit of its policy, which any of `servers` may have received."""
    absent_servers, reasons = set(servers).difference(overview.server for overview in overviews), {}
    for site in select_newest_sites(overviews):
        if site.is_catalog_outdated:
            reasons[site.name] = describe_outdated_catalog(site.name)
        elif absent_servers and site.datasets and not site.is_connected:
            reasons[site.name] = describe_unconfirmed_policies([site.name], absent_servers)
    return reasons


def select_newest_sites(overviews: Iterable[Overview]) -> list[SiteInfo]:
    views = defaultdict[str, list[SiteInfo]](list)
    for site in (site for overview in overviews for site in overview.sites):
        views[site.name].append(site)
    return [select_newest_site(views[name]) for name in sorted(views)]
