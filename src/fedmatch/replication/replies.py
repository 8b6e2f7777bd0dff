"""Merges the replies of several servers into the answer that a client returns."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from fedmatch.protocol.api import CatalogView, RunList, RunStatus, StatusReply
from fedmatch.protocol.messages import Level
from fedmatch.protocol.placement import Group, Placement
from fedmatch.replication.progress import Progress, get_status_progress
from fedmatch.replication.quorum import intersects_majorities, is_report_quorum, is_status_quorum


def merge_statuses(statuses: Mapping[str, RunStatus]) -> RunStatus:
    """Return everything that the servers, the keys of `statuses`, know about one run."""

    def rank_server(server: str) -> tuple[float, ...]:
        """The earlier of two outcomes wins, as in a merge of records. Only a run's owner knows what it waits for."""
        status = statuses[server]
        if status.is_terminal:
            return 1, -status.run_seconds
        return 0, status.server == server, status.rounds, -len(status.waiting_for), status.state == "paused"

    best = statuses[max(statuses, key=rank_server)]
    longest = max(best, *statuses.values(), key=lambda status: status.rounds)
    notices = (text for status in statuses.values() if status.notice for text in status.notice.split("; "))
    return replace(
        RunStatus(*(getattr(best, name) for name in RunStatus.__struct_fields__)),
        rounds=longest.rounds,
        version=longest.version,
        is_cancel_requested=any(status.is_cancel_requested for status in statuses.values()),
        notice="; ".join(dict.fromkeys(notices)) or None,
    )


def get_sites(status: RunStatus) -> tuple[str, str]:
    return status.protein_site, status.rna_site


def merge_levels(replies: Mapping[str, StatusReply]) -> dict[str, Level]:
    """Return the highest level of each node. A site does not count where the reply may omit its last commit."""
    return dict(
        sorted(
            (node, level)
            for server, reply in replies.items()
            for node, level in reply.levels.items()
            if node == server or not reply.has_unreported_commit
        )
    )


def _is_replicated(merged: RunStatus, copies: Mapping[str, tuple[RunStatus, Iterable[str]]], servers: Group) -> bool:
    """Return whether a report quorum holds `merged`, given each server's status and the sites that hold that."""
    progress, nodes = get_status_progress(merged), set[str]()
    for server, (status, copy_sites) in copies.items():
        if get_status_progress(status).includes(progress):
            nodes.update([server], copy_sites)
    return progress == Progress() or is_report_quorum(nodes, get_sites(merged), servers)


def is_status_replicated(replies: Mapping[str, StatusReply], servers: Group) -> bool:
    """Return whether no later status can lack the progress of `replies`."""
    copies = {
        server: (reply, reply.levels if reply.copy_sites is None else reply.copy_sites)
        for server, reply in replies.items()
    }
    return _is_replicated(merge_statuses(replies), copies, servers)


def is_status_current(replies: Mapping[str, StatusReply], servers: Group) -> bool:
    """Return whether `replies` have the progress of every earlier status, and every confirmed write."""
    return is_status_quorum(merge_levels(replies), get_sites(next(iter(replies.values()))), servers)


def omit_last_round(replies: Mapping[str, StatusReply]) -> dict[str, StatusReply]:
    """Return the replies that lack nothing but the last round. No status has shown it if they are a quorum."""
    if not replies:
        return {}
    progress = get_status_progress(merge_statuses(replies))
    previous = progress._replace(round_count=progress.round_count - 1)
    return {server: reply for server, reply in replies.items() if get_status_progress(reply) == previous}


def _list_hidden_run_ids(run_lists: Mapping[str, RunList]) -> set[str]:
    """Return the runs that a server has listed only because it has missed an edit of a site's policy."""
    views = (item for run_list in run_lists.values() for item in run_list.catalogs.items())
    newest: dict[str, CatalogView] = dict(sorted(views, key=lambda item: item[1].version))
    return {
        status.run_id
        for run_list in run_lists.values()
        for status in run_list.statuses
        for site, key in zip(get_sites(status), run_list.dataset_keys.get(status.run_id, ()), strict=False)
        if site in newest and key not in newest[site].dataset_keys
    }


def _merge_sort_times(run_lists: Mapping[str, RunList]) -> dict[str, float]:
    """Return the latest sort time that a server has for each run."""
    replies = run_lists.values()
    return dict(sorted((status.run_id, reply.get_sort_time(status)) for reply in replies for status in reply.statuses))


def merge_run_lists(
    run_lists: Mapping[str, RunList], placement: Placement, count: int, include_unfinished: bool
) -> list[RunStatus]:
    """Return the `count` newest runs of the servers' `run_lists`, newest first."""
    removed_run_ids = {run_id for run_list in run_lists.values() for run_id in run_list.removed_run_ids}
    excluded_run_ids = removed_run_ids | _list_hidden_run_ids(run_lists)
    copies = defaultdict[str, dict[str, RunStatus]](dict)
    for server, run_list in run_lists.items():
        for status in run_list.statuses:
            if status.run_id not in excluded_run_ids and server in placement.get_holders(status.run_id):
                copies[status.run_id][server] = status
    sort_times = _merge_sort_times(run_lists)
    statuses = sorted(map(merge_statuses, copies.values()), key=lambda status: -sort_times[status.run_id])
    return statuses[:count] + [status for status in statuses[count:] if include_unfinished and not status.is_terminal]


def has_newest_runs(
    merged: list[RunStatus], count: int, run_lists: Mapping[str, RunList], requested_count: int
) -> bool:
    """Return whether no server has cut off a run that belongs among the first `count` of `merged`.

    That happens if the merge drops a run which a server has listed, because it was removed meanwhile.
    """
    truncated = (run_list for run_list in run_lists.values() if len(run_list.statuses) >= requested_count)
    cutoff_times = [run_list.get_sort_time(run_list.statuses[requested_count - 1]) for run_list in truncated]
    return not cutoff_times or (
        len(merged) >= count and _merge_sort_times(run_lists)[merged[count - 1].run_id] >= max(cutoff_times)
    )


def _get_copy_sites(run_list: RunList, status: RunStatus) -> Iterable[str]:
    if run_list.copy_sites is None:  # A server has had its copy from a site, unless it has made the last commit.
        return () if status.run_id in run_list.uncertain_run_ids else [status.protein_site]
    return run_list.copy_sites.get(status.run_id, get_sites(status))


def list_unreplicated_run_ids(
    merged: list[RunStatus], run_lists: Mapping[str, RunList], placement: Placement
) -> set[str]:
    """Return the runs of `merged` whose progress no report quorum is known to hold."""
    copies = defaultdict[str, dict[str, tuple[RunStatus, Iterable[str]]]](dict)
    for server, run_list in run_lists.items():
        for status in run_list.statuses:
            copies[status.run_id][server] = status, _get_copy_sites(run_list, status)
    return {
        status.run_id
        for status in merged
        if not _is_replicated(status, copies[status.run_id], placement.get_holders(status.run_id))
    }


def describe_list_gap(run_lists: Mapping[str, RunList], groups: Iterable[Group]) -> str | None:
    """Return why `run_lists` may omit a confirmed run, or None if they are a status quorum in each of `groups`."""
    sites = frozenset[str]().union(*(reply.known_sites for reply in run_lists.values()))
    return next(filter(None, (_describe_group_gap(run_lists, sites, group) for group in groups)), None)


def _describe_catalog_gap(replies: Iterable[RunList], sites: frozenset[str]) -> str | None:
    """A server lists another researcher's run only if it has received the catalogs of both its `sites`."""
    pulled_sets = [reply.caught_up_sites | reply.current_sites for reply in replies]
    for site in () if any(sites <= pulled for pulled in pulled_sets) else sorted(sites):
        if partners := sites.difference([site], *(pulled for pulled in pulled_sets if site in pulled)):
            return f"no server has heard from both site {site} and site {min(partners)} since its start"
    return None


def _describe_group_gap(run_lists: Mapping[str, RunList], sites: frozenset[str], servers: Group) -> str | None:
    """Apply `is_status_quorum` to every pair of `sites`."""
    group_lists = {server: run_lists[server] for server in servers if server in run_lists}
    replies = group_lists.values()
    absent_servers = ", ".join(sorted(servers - run_lists.keys()))
    if not replies:
        return f"none of {absent_servers} has answered"
    if not sites:
        return "no site has reported its runs since the servers started"
    unlisted_sites = {site for reply in replies for site in reply.unlisted_sites}
    if unlisted_sites := unlisted_sites.difference(*(reply.catalogs for reply in replies)):
        return (
            f"the servers have lost the policy of the retired site {min(unlisted_sites)}, and omit the runs of other "
            "researchers with it; restore a server's backup, start the site once, or have those runs removed"
        )
    pulled_sets = (reply.caught_up_sites for reply in replies)
    pulled_sites = frozenset() if absent_servers else sites.intersection(*pulled_sets)
    if pulled_sites == sites:
        return None
    current_sites = frozenset[str]().union(*(reply.current_sites for reply in replies))

    def is_covered(site: str, absent_site: str) -> bool:
        if (pair := {site, absent_site}) <= pulled_sites:
            return True
        covering = {name for name, reply in group_lists.items() if absent_site in reply.covered_partners.get(site, ())}
        transitive = covering | {name for name, reply in group_lists.items() if pair <= reply.transitive_sites}
        has_retired_site = any(pair & reply.retired_sites for reply in replies)
        return bool(covering or has_retired_site) and intersects_majorities(transitive, servers)

    # Only a site at level 1 has passed on the names of the sites that an absent server knows.
    if current_sites and all(is_covered(site, absent) for absent in sites - current_sites for site in sites - {absent}):
        return _describe_catalog_gap(replies, current_sites)
    names = sites - current_sites - pulled_sites or sites - (current_sites & pulled_sites)
    reason = f"these sites have not reported their runs: {', '.join(sorted(names))}"
    if absent_servers:
        return f"{reason}; start {absent_servers}, or remove it with `fedmatch cluster change-servers`"
    return (
        f"{reason}; only runs with {' or '.join(sorted(sites - pulled_sites))} can be missing or outdated, until each "
        "has connected. Only for a site that has left for good, set retired_sites in each server's node.toml"
    )
