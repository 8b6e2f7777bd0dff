"""Selects among the runs and the datasets that the servers list."""

import warnings
from collections.abc import Callable, Iterable
from datetime import datetime
from fnmatch import fnmatchcase
from typing import NamedTuple, get_args

from fedmatch.errors import InputError
from fedmatch.protocol.api import MAX_LIST_COUNT, Overview, RunState, RunStatus
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.replication.client import IncompleteListError, select_newest_site
from fedmatch.replication.list_gaps import ListedRuns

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

    def is_too_old(self, status: RunStatus) -> bool:
        return self.since is not None and status.submitted_at < self.since.timestamp()

    def select_runs(self, statuses: Iterable[RunStatus]) -> list[RunStatus]:
        return [
            status
            for status in statuses
            if (self.name is None or (status.name is not None and fnmatchcase(status.name, self.name)))
            and self.researcher in (None, status.researcher)
            and self.site in (None, status.protein_site, status.rna_site)
            and self.state in (None, status.state)
            and (self.until is None or status.submitted_at < self.until.timestamp())
            and not self.is_too_old(status)
        ]


def search_runs(list_runs: Callable[[int], ListedRuns], query: RunQuery, count: int) -> ListedRuns:
    """Return the `count` newest runs that `query` selects. `list_runs(size)` returns the `size` newest of all."""
    if query.state not in (None, *(states := get_args(RunState))):
        raise InputError(f"state must be one of {', '.join(states)}, got {query.state!r}")
    size = count
    while True:
        try:
            selected = query.select_runs(statuses := list_runs(size))
        except IncompleteListError as error:
            raise IncompleteListError(str(error), query.select_runs(error.statuses)[:count]) from error
        if statuses.gap and query.site in statuses.unknown_sites:
            raise IncompleteListError(statuses.gap.message, selected[:count])
        if len(selected) >= count or len(statuses) < size or query.is_too_old(statuses[size - 1]):
            return ListedRuns(selected[:count], statuses.gap)
        if size >= MAX_LIST_COUNT:
            warnings.warn(f"only the newest {size:,} runs were searched", stacklevel=3)
            return ListedRuns(selected, statuses.gap)
        size = min(size * _GROWTH_FACTOR, MAX_LIST_COUNT)


def collect_datasets(overviews: Iterable[Overview]) -> dict[str, DatasetInfo]:
    """Return by SITE/DATASET the datasets in each site's newest catalog."""
    views = [site for overview in overviews for site in overview.sites]
    sites = (select_newest_site(v for v in views if v.name == name) for name in sorted({view.name for view in views}))
    return {f"{site.name}/{dataset.name}": dataset for site in sites for dataset in site.datasets}
