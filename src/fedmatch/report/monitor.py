"""The dashboard's view of the consortium. It is refreshed in the background, so that a slow server never blocks it."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Generic, Literal, TypeVar

import msgspec

from fedmatch.client import Client
from fedmatch.errors import FedmatchError
from fedmatch.protocol.api import Overview, RunStatus
from fedmatch.protocol.spec import Side
from fedmatch.replication.client import IncompleteListError
from fedmatch.replication.search import list_unknown_catalogs, select_newest_sites

RUN_COUNT = 200
_Value = TypeVar("_Value")


class Dataset(msgspec.Struct, frozen=True):
    name: str
    side: Side
    cell_count: int
    lineages: tuple[str, ...]


class Site(msgspec.Struct, frozen=True):
    name: str
    state: Literal["online", "partial", "offline"]
    """Whether all, some or none of the servers that answer are connected to the site."""
    datasets: list[Dataset]
    worker_counts: tuple[int, int] = (0, 0)
    """The site's ready workers, and all that it expects."""
    is_researcher_listed: bool = True


class Server(msgspec.Struct, frozen=True):
    name: str
    state: Literal["online", "failed", "offline"]
    """A failed server answers, but cannot write its ledger."""
    site_count: int | None = None
    shard_count: int | None = None


class Shard(msgspec.Struct, frozen=True):
    name: str
    state: Literal["idle", "busy"]
    server: str


class Nodes(msgspec.Struct, frozen=True):
    servers: list[Server]
    sites: list[Site]
    shards: list[Shard]


class Runs(msgspec.Struct, frozen=True):
    statuses: list[dict[str, object]]
    warning: str | None
    """Why `statuses` may be incomplete."""


class AtlasMembership(msgspec.Struct, frozen=True):
    atlas: str
    pause_reason: str | None
    """Why the atlas waits for the run. A succeeded run can still wait for a release of labels."""


class Snapshot(msgspec.Struct, Generic[_Value], frozen=True):
    value: _Value | None
    """The result of the last query that succeeded."""
    age_seconds: float | None
    error: str | None
    """The error of the last query, if it failed."""


class Monitor(Generic[_Value]):
    """Caches a blocking query. It is repeated only on demand, so a dashboard with no open page causes no load."""

    def __init__(self, query: Callable[[], _Value], interval_seconds: float) -> None:
        self._query, self._interval_seconds = query, interval_seconds
        self._value: _Value | None = None
        self._error: str | None = None
        self._success_time: float | None = None
        self._task: asyncio.Task[None] | None = None

    def get_snapshot(self) -> Snapshot[_Value]:
        """Return the cached result, and start a refresh unless one is in progress."""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._refresh_value())
        age_seconds = None if self._success_time is None else time.monotonic() - self._success_time
        return Snapshot(self._value, age_seconds, self._error)

    async def _refresh_value(self) -> None:
        start_time = time.monotonic()
        try:
            self._value = await asyncio.to_thread(self._query)
            self._success_time, self._error = time.monotonic(), None
        except FedmatchError as error:
            self._error = str(error)
        await asyncio.sleep(start_time + self._interval_seconds - time.monotonic())


def fetch_runs(client: Client) -> Runs:
    """Return the newest runs, and every older one that has not ended. JavaScript would round a seed as a number."""
    try:
        statuses: Sequence[RunStatus] = (runs := client.list_runs(RUN_COUNT, include_unfinished=True))
        warning = runs.gap.message if runs.gap else None
    except IncompleteListError as error:
        if not error.statuses:
            raise  # The page keeps the last known list.
        statuses, warning = error.statuses, str(error)
    return Runs([msgspec.structs.asdict(status) | {"seed": str(status.seed)} for status in statuses], warning)


def fetch_atlas_runs(client: Client) -> dict[str, list[AtlasMembership]]:
    """Return by run id the researcher's unfinished atlases that need the run."""
    memberships: dict[str, list[AtlasMembership]] = {}
    for atlas in client.list_atlases():
        for run in () if atlas.is_terminal else atlas.runs:
            pause_reason = run.reason if run.state == "paused" else None
            memberships.setdefault(run.run_id, []).append(AtlasMembership(atlas.name, pause_reason))
    return memberships


def merge_overviews(server_names: Sequence[str], overviews: Sequence[Overview]) -> Nodes:
    """Return the nodes that the servers report. A server in `server_names` without an overview is offline."""
    servers = {name: Server(name, "offline") for name in server_names}
    datasets: dict[str, list[Dataset]] = {}
    connection_counts, shards = Counter[str](), dict[str, Shard]()
    for overview in overviews:
        connected_sites = [site.name for site in overview.sites if site.is_connected]
        connection_counts.update(connected_sites)
        servers[overview.server] = Server(
            overview.server,
            "online" if overview.is_ledger_available else "failed",
            len(connected_sites),
            len(overview.shards),
        )
        for shard in overview.shards:
            if shard.name not in shards or shard.is_busy or (shard.is_home and shards[shard.name].state == "idle"):
                shards[shard.name] = Shard(shard.name, "busy" if shard.is_busy else "idle", overview.server)
    unknown_catalogs = list_unknown_catalogs(overviews, servers)
    for site in select_newest_sites(overviews):
        infos = () if site.name in unknown_catalogs else site.datasets
        datasets[site.name] = [Dataset(info.name, info.side, info.cell_count, info.lineages) for info in infos]
    worker_counts = {s.name: s.worker_counts for overview in overviews for s in overview.sites if s.is_connected}
    listing_sites = {s.name for overview in overviews for s in overview.sites if s.is_researcher_listed}
    sites = []
    for name, site_datasets in datasets.items():
        count = connection_counts[name]
        state: Literal["online", "partial", "offline"]
        state = "online" if count == len(overviews) else "partial" if count else "offline"
        sites.append(Site(name, state, site_datasets, worker_counts.get(name, (0, 0)), name in listing_sites))
    return Nodes(list(servers.values()), sites, list(shards.values()))
