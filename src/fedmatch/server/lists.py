"""Lists of runs, sites and shards."""

import asyncio
import math
import time
from collections.abc import Callable, Collection

from msgspec.structs import replace

from fedmatch.errors import NotFoundError, UnavailableError
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import OutcomeStage, RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.listings import get_dataset_key
from fedmatch.server.reads import RunReader
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_run_status
from fedmatch.server.visibility import (
    create_catalog_view,
    group_visible_datasets,
    is_status_visible,
    list_visible_datasets,
)
from fedmatch.server.waits import CATCH_UP_SECONDS, PULL_SECONDS, wait_until

_LIST_PAGE_COUNT = 100


class ListReader:
    def __init__(self, scheduler: Scheduler, reader: RunReader) -> None:
        self._scheduler, self._runs, self._sites = scheduler, scheduler.runs, scheduler.sites
        self._catch_up, self._members = scheduler.sites.catch_up, scheduler.members
        self._reader, self._list_pages = reader, asyncio.Lock()

    async def list_runs(self, researcher: str, request: api.ListRuns, is_abandoned: Callable[[], bool]) -> api.RunList:
        deadline = time.monotonic() + CATCH_UP_SECONDS
        await wait_until(self._sites.is_wait_over)
        timeout_seconds, epoch = max(deadline - time.monotonic(), PULL_SECONDS), self._catch_up.epoch
        pulls = await self._pull_sites(self._sites.links if request.needs_sites else (), timeout_seconds)
        # Taken first: a site that reports while the ledger is read may have runs that the list lacks.
        catalogs, placement = dict(self._sites.received_catalogs), self._members.placement
        pulled_sites = self._catch_up.history.peers & self._catch_up.retired_sites.union(catalogs)
        pages = {site: page for site, page in pulls.items() if page and page.is_caught_up and site in pulled_sites}
        covered_partners = self._list_covered_partners(pages, pulled_sites, pulls) if pages else {}
        retired_sites = self._catch_up.retired_sites.difference(self._sites.links)
        transitive_sites = self._select_transitive_sites(pulled_sites)
        replying_sites = frozenset(filter(self._sites.has_current_catalog, pulls))
        run_list = await self._list_statuses(researcher, request, is_abandoned)
        ledger, min_time = self._runs.ledger, 0.0 if request.include_unfinished else run_list.cutoff_time or 0.0
        removed_run_ids = await self._runs.worker.call(ledger.list_removed_run_ids, min_time, api.MAX_LIST_COUNT)
        unlisted_sites = [
            site
            for site in retired_sites.difference(catalogs)
            if await self._runs.worker.call(ledger.has_other_run, site, researcher, min_time)
        ]
        self._catch_up.check_epoch(epoch)
        return replace(
            run_list,
            removed_run_ids=removed_run_ids,
            known_sites=self._catch_up.known_sites,
            retired_sites=retired_sites,
            transitive_sites=transitive_sites,
            current_sites=frozenset(pages),
            caught_up_sites=pulled_sites,
            covered_partners=covered_partners,
            servers=placement.servers if self._members.list_configured_servers() else frozenset(),
            catalogs={site: create_catalog_view(catalog, researcher) for site, catalog in self._sites.catalogs.items()},
            replying_sites=replying_sites,
            unlisted_sites=frozenset(unlisted_sites),
        )

    async def _pull_sites(self, sites: Collection[str], timeout_seconds: float) -> dict[str, messages.Page | None]:
        """Return `SiteLink.last_page` for each of `sites` that completes a new pull in time."""
        links = {site: self._sites.links[site] for site in sites if self._sites.is_responsive(site)}
        numbers = {site: link.puller.request_pull() for site, link in links.items()}

        def is_pulled(site: str) -> bool:
            return links[site].puller.completed_number >= numbers[site]

        await wait_until(lambda: all(is_pulled(s) or links[s].connection.is_closed for s in links), timeout_seconds)
        return {site: links[site].last_page for site in filter(is_pulled, links)}

    def _select_transitive_sites(self, sites: Collection[str]) -> frozenset[str]:
        history, servers = self._catch_up.history, self._members.placement.live_servers
        return frozenset(site for site in sites if history.get_link_level(site, servers) == messages.Level.TRANSITIVE)

    def _list_covered_partners(
        self, pages: dict[str, messages.Page], sites: frozenset[str], replying_sites: Collection[str]
    ) -> dict[str, frozenset[str]]:
        """Return `RunList.covered_partners` among `sites`, given the new `pages` of the current sites."""
        records = (run.record for run in self._runs.active.values() if self._members.is_holder(run.record.run_id))
        # An absent server and an absent site may have settled these, which a client of release 0.4.0 would report.
        ending = (record for record in records if record.cancellation or record.outcome_stage == OutcomeStage.COPIED)
        uncertain = {site for record in ending if not record.is_settled for site in record.request.sites}
        uncertain.difference_update(replying_sites)
        absent = self._select_transitive_sites(sites.difference(pages, uncertain))
        return {site: absent.intersection(page.partners or ()) for site, page in pages.items()}

    async def _list_statuses(
        self, researcher: str, request: api.ListRuns, is_abandoned: Callable[[], bool]
    ) -> api.RunList:
        """Return a list with the fields that describe single runs.

        The records are read in pages, so that a long list delays neither commits nor heartbeats.
        """

        def is_visible(record: RunRecord) -> bool:
            is_held = self._members.is_holder(record.run_id)
            return is_held and is_status_visible(self._sites.received_catalogs, researcher, record.request)

        if len(self._members.placement.servers) > 1 and (fault := self._runs.describe_ledger_fault()):
            raise UnavailableError(fault)  # The other servers know of newer runs.
        async with self._list_pages:
            run_ids, cutoff_time = await self._list_held_run_ids(researcher, request)
        if request.include_unfinished and cutoff_time > -math.inf:
            unfinished = (
                run_id
                for run_id, run in self._runs.active.items()
                if not run.record.is_settled and run_id.startswith(request.run_id_prefix)
            )
            run_ids = list(dict.fromkeys((*run_ids, *unfinished)))
        run_list = api.RunList([], cutoff_time=cutoff_time)
        for start in range(0, len(run_ids), _LIST_PAGE_COUNT):
            async with self._list_pages:
                if is_abandoned():
                    raise UnavailableError("the client has closed its connection")
                page = run_ids[start : start + _LIST_PAGE_COUNT]
                records = await self._runs.worker.call(self._runs.ledger.read_records, page)
                records = [self._runs.omit_own_commit(record) for record in filter(is_visible, records)]
                copy_sites = await self._reader.list_copy_sites(records)
                for record in records:
                    run_list.statuses.append(get_run_status(record, self._scheduler))
                    if record.request.researcher != researcher:
                        keys = tuple(get_dataset_key(record.request, side) for side in SIDES)
                        run_list.dataset_keys[record.run_id] = keys
                    if record.sort_time != record.submitted_at:
                        run_list.sort_times[record.run_id] = record.sort_time
                    if len(copy_sites[record.run_id]) < len(record.request.sites):
                        run_list.copy_sites[record.run_id] = copy_sites[record.run_id]
        run_list.statuses.sort(key=run_list.get_sort_time, reverse=True)
        return run_list

    async def _list_held_run_ids(self, researcher: str, request: api.ListRuns) -> tuple[list[str], float]:
        """Return the ids of the newest visible runs, and `RunList.cutoff_time`.

        After a change of servers, the ledger also has runs that this server no longer holds.
        """
        runs, count, scanned_count = self._runs, request.count, request.count + 1
        datasets = group_visible_datasets(self._sites.received_catalogs, researcher)
        filters = request.run_id_prefix, request.name or ""
        while self._scheduler.name in self._members.placement.all_servers:
            times = await runs.worker.call(
                runs.ledger.list_newest_run_ids, researcher, datasets, scanned_count, *filters
            )
            run_ids = list(filter(self._members.is_holder, times))
            if len(run_ids) > count:
                return run_ids[:count], times[run_ids[count - 1]]
            if len(times) < scanned_count:
                return run_ids, -math.inf
            scanned_count *= 4
        return [], -math.inf

    async def find_sites(self, researcher: str, names: tuple[str, ...]) -> list[api.SiteInfo]:
        await wait_until(lambda: all(map(self._sites.get_status, names)) or self._sites.is_wait_over())
        replying_sites = await self._pull_sites(names, PULL_SECONDS)  # A silent link has an old catalog.
        for name in names:
            if name not in self._sites.catalogs:
                known_sites = sorted(self._sites.catalogs)
                examples = ", ".join(known_sites[:20]) + (", ..." if len(known_sites) > 20 else "")
                raise NotFoundError(f"site {name} has not connected to this server; it knows: {examples or 'none'}")
        current_sites = set(filter(self._sites.has_current_catalog, replying_sites))
        return [replace(self._get_site(researcher, name), is_connected=name in current_sites) for name in names]

    def _get_site(self, researcher: str, name: str) -> api.SiteInfo:
        catalog = self._sites.catalogs.get(name, messages.Catalog(()))
        datasets, status = list_visible_datasets(catalog, researcher), self._sites.get_status(name)
        withdrawn = frozenset(info.digest for info in datasets if (name, info.digest) in self._sites.withdrawn_datasets)
        datasets = tuple(info for info in datasets if info.digest not in withdrawn)
        reason = api.describe_outdated_catalog(name) if catalog.is_outdated else self._sites.describe_catch_up(name)
        has_retired = bool(withdrawn) or any(catalog.is_listed(researcher, item) for item in catalog.retired_digests)
        is_listed = catalog.is_listed(researcher)
        worker_counts, epoch = (status.worker_counts, status.epoch) if status else ((0, 0), "")
        return api.SiteInfo(
            name,
            status is not None,
            datasets,
            is_listed,
            reason,
            catalog.version,
            has_retired,
            worker_counts,
            epoch,
            withdrawn,
            catalog.is_outdated,
        )

    def get_overview(self, researcher: str) -> api.Overview:
        shards = self._scheduler.shards.shards.values()
        return api.Overview(
            self._scheduler.name,
            tuple(self._get_site(researcher, name) for name in sorted(self._sites.list_active_sites())),
            tuple(api.ShardInfo(shard.name, shard.is_busy, shard.is_home) for shard in shards),
            is_ledger_available=self._runs.describe_ledger_fault() is None,
        )
