"""Which runs the servers' lists may lack: the rule for a status, applied to every pair of known sites."""

import math
from collections.abc import Collection, Iterable, Mapping, Set
from typing import NamedTuple

from fedmatch.errors import UnavailableError
from fedmatch.protocol.api import RunList, RunStatus, describe_outdated_catalog
from fedmatch.protocol.placement import Group, Placement
from fedmatch.replication.quorum import describe_missing_pulls, intersects_majorities
from fedmatch.replication.replies import get_sites, select_newest_views


class ListGap(NamedTuple):
    reason: str
    sites: frozenset[str] | None = None
    """Only the runs with one of these can be missing or outdated. None if any run can."""

    @property
    def message(self) -> str:
        return f"the list of runs may be incomplete: {self.reason}"


class ListedRuns(list[RunStatus]):
    """The statuses of runs, newest first. Runs with one of `unknown_sites` can be missing, and `gap` says why."""

    def __init__(
        self, statuses: Iterable[RunStatus] = (), gap: ListGap | None = None, cutoff_time: float = -math.inf
    ) -> None:
        super().__init__(statuses)
        self.gap, self.cutoff_time = gap, cutoff_time
        """The sort time up to which a limit has omitted runs, or -inf if it has omitted none."""

    @property
    def unknown_sites(self) -> frozenset[str]:
        return (self.gap and self.gap.sites) or frozenset()

    def check_complete(self) -> None:
        if self.gap:
            raise UnavailableError(self.gap.message)


def find_list_gap(run_lists: Mapping[str, RunList], groups: Iterable[Group]) -> ListGap | None:
    """Return None if `run_lists` are a status quorum in each of `groups`."""
    sites = frozenset[str]().union(*(reply.known_sites for reply in run_lists.values()))
    unknown_sites, absent_servers = set[str](), set[str]()
    complete_servers = {name for name, reply in run_lists.items() if reply.caught_up_sites >= sites}
    for servers in groups:
        group_lists = {server: run_lists[server] for server in servers if server in run_lists}
        if reason := _describe_missing_replies(group_lists.values(), sites, servers):
            return ListGap(reason)
        if servers <= complete_servers:
            continue
        replies, absent = group_lists.values(), servers - run_lists.keys()
        pulled_sites = frozenset() if absent else sites.intersection(*(reply.caught_up_sites for reply in replies))
        current_sites = frozenset[str]().union(*(reply.current_sites for reply in replies))
        if not current_sites:  # Only a site at level 1 has passed on the names of the sites that a server has lost.
            return ListGap(_describe_unknown_sites(sites - pulled_sites, absent))
        if names := _select_unknown_sites(group_lists, servers, sites, pulled_sites, current_sites):
            unknown_sites |= names
            absent_servers |= absent
        if reason := _describe_catalog_gap(replies, current_sites - names):
            return ListGap(reason)
    if not unknown_sites:
        return None
    has_known_pair = len(sites - unknown_sites) > 1
    reason = _describe_unknown_sites(unknown_sites, absent_servers)
    return ListGap(reason, frozenset(unknown_sites) if has_known_pair else None)


def find_policy_gap(run_lists: Mapping[str, RunList], placement: Placement) -> ListGap | None:
    """Return the sites of other researchers' runs whose policy may have changed without the replying servers.

    An edit can reach a single server, so only the site itself, or all the servers of a run, rule that out.
    """
    replies = run_lists.values()
    outdated_sites = {site for site, view in select_newest_views(run_lists).items() if view.is_outdated}
    sites, absent_servers = set[str](), set[str]()
    for reply in replies:
        for status in (status for status in reply.statuses if status.run_id in reply.dataset_keys):
            absent = placement.get_holders(status.run_id) - run_lists.keys()
            sites.update(site for site in get_sites(status) if absent or site in outdated_sites)
            absent_servers |= absent
    if not (sites := sites.difference(*(reply.replying_sites for reply in replies))):
        return None
    if outdated := sites & outdated_sites:
        return ListGap(describe_outdated_catalog(min(outdated)), frozenset(sites))
    return ListGap(describe_unconfirmed_policies(sites, absent_servers), frozenset(sites))


def describe_unconfirmed_policies(sites: Iterable[str], servers: Iterable[str]) -> str:
    return (
        f"these sites have not confirmed their policies: {', '.join(sorted(sites))}; "
        f"{', '.join(sorted(servers))} may know of an edit; {describe_missing_pulls({})}"
    )


def merge_gaps(gap: ListGap | None, other: ListGap | None) -> ListGap | None:
    if gap is None or other is None:
        return gap or other
    if not (gap.sites and other.sites):
        return other if gap.sites else gap
    if other.sites <= gap.sites:
        return gap
    return ListGap(f"{gap.reason}; {other.reason}", gap.sites | other.sites)


def _describe_missing_replies(replies: Collection[RunList], sites: Set[str], servers: Group) -> str | None:
    if not replies:
        return f"none of {', '.join(sorted(servers))} has answered"
    if not sites:
        return "no site has reported its runs since the servers started"
    unlisted_sites = {site for reply in replies for site in reply.unlisted_sites}
    if unlisted_sites := unlisted_sites.difference(*(reply.catalogs for reply in replies)):
        return (
            f"the servers have lost the policy of the retired site {min(unlisted_sites)}, and omit the runs of other "
            "researchers with it; restore a server's backup, start the site once, or have those runs removed"
        )
    return None


def _select_unknown_sites(
    group_lists: Mapping[str, RunList],
    servers: Group,
    sites: frozenset[str],
    pulled_sites: frozenset[str],
    current_sites: frozenset[str],
) -> set[str]:
    """Return one site of each pair without a status quorum. All `servers` have pulled the `pulled_sites`."""

    def is_covered(site: str, absent_site: str) -> bool:
        pair = {site, absent_site}
        covering = {name for name, reply in group_lists.items() if absent_site in reply.covered_partners.get(site, ())}
        transitive = covering | {name for name, reply in group_lists.items() if pair <= reply.transitive_sites}
        has_retired_site = any(pair & reply.retired_sites for reply in group_lists.values())
        return bool(covering or has_retired_site) and intersects_majorities(transitive, servers)

    absent_sites, unpulled_sites = sites - current_sites, sites - pulled_sites
    names = {
        absent_site
        for absent_site in absent_sites & unpulled_sites
        if not all(is_covered(site, absent_site) for site in sites if site != absent_site)
    }
    for absent_site in absent_sites & pulled_sites:
        if not all(is_covered(site, absent_site) for site in unpulled_sites - names):
            names.add(absent_site)
    return names


def _describe_catalog_gap(replies: Iterable[RunList], sites: frozenset[str]) -> str | None:
    """A server lists another researcher's run only if it has received the catalogs of both its `sites`."""
    pulled_sets = [reply.caught_up_sites | reply.current_sites for reply in replies]
    for site in () if any(sites <= pulled for pulled in pulled_sets) else sorted(sites):
        if partners := sites.difference([site], *(pulled for pulled in pulled_sets if site in pulled)):
            return f"no server has heard from both site {site} and site {min(partners)} since its start"
    return None


def _describe_unknown_sites(sites: Set[str], absent_servers: Set[str]) -> str:
    reason = f"these sites have not reported their runs: {', '.join(sorted(sites))}; only their runs can be missing"
    if names := ", ".join(sorted(absent_servers)):
        return f"{reason}; start {names}, or remove it with `fedmatch cluster change-servers`"
    return (
        f"{reason}, until each has connected to every server. Only for a site that has left for good, set "
        "retired_sites in each server's node.toml"
    )
