"""Merges the replies of several servers into the answer that a client returns."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set

from msgspec.structs import replace

from fedmatch.protocol.api import CatalogView, RunList, RunStatus, StatusReply
from fedmatch.protocol.messages import Level
from fedmatch.protocol.placement import Group, Placement
from fedmatch.replication.progress import Progress, get_status_progress
from fedmatch.replication.quorum import is_report_quorum, is_status_quorum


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


def select_newest_views(run_lists: Mapping[str, RunList]) -> dict[str, CatalogView]:
    views = (item for run_list in run_lists.values() for item in run_list.catalogs.items())
    return dict(sorted(views, key=lambda item: (item[1].version, item[1].is_outdated)))


def _list_hidden_run_ids(run_lists: Mapping[str, RunList]) -> set[str]:
    """Return the runs that a server has listed only because it has missed an edit of a site's policy."""
    newest = select_newest_views(run_lists)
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


def _list_other_run_ids(run_lists: Mapping[str, RunList], sites: Set[str]) -> set[str]:
    """Return the runs of other researchers with any of `sites`."""
    return {
        status.run_id
        for run_list in run_lists.values()
        for status in run_list.statuses
        if status.run_id in run_list.dataset_keys and not sites.isdisjoint(get_sites(status))
    }


def merge_run_lists(
    run_lists: Mapping[str, RunList],
    placement: Placement,
    count: int,
    include_unfinished: bool,
    unknown_sites: Set[str] = frozenset(),
    later_removed_ids: Set[str] = frozenset(),
) -> list[RunStatus]:
    """Return the `count` newest runs of the servers' `run_lists`, newest first.

    Of the runs with `unknown_sites`, whose policies may have changed, only the researcher's own are included.
    """
    removed_run_ids = {run_id for run_list in run_lists.values() for run_id in run_list.removed_run_ids}
    removed_run_ids.update(later_removed_ids)
    excluded_run_ids = removed_run_ids | _list_hidden_run_ids(run_lists) | _list_other_run_ids(run_lists, unknown_sites)
    copies = defaultdict[str, dict[str, RunStatus]](dict)
    for server, run_list in run_lists.items():
        for status in run_list.statuses:
            if status.run_id not in excluded_run_ids and server in placement.get_holders(status.run_id):
                copies[status.run_id][server] = status
    sort_times = _merge_sort_times(run_lists)
    statuses = sorted(map(merge_statuses, copies.values()), key=lambda status: -sort_times[status.run_id])
    return limit_runs(statuses, count, include_unfinished)


def limit_runs(statuses: list[RunStatus], count: int, include_unfinished: bool) -> list[RunStatus]:
    return statuses[:count] + [status for status in statuses[count:] if include_unfinished and not status.is_terminal]


def _get_cutoff_time(run_list: RunList, requested_count: int) -> float:
    if run_list.cutoff_time is not None:
        return run_list.cutoff_time
    is_full = len(run_list.statuses) >= requested_count
    return run_list.get_sort_time(run_list.statuses[requested_count - 1]) if is_full else -math.inf


def has_newest_runs(
    merged: list[RunStatus], count: int, run_lists: Mapping[str, RunList], requested_count: int
) -> bool:
    """Return whether no server has cut off a run that belongs among the first `count` of `merged`.

    That happens if the merge drops a run which a server has listed, because it was removed meanwhile.
    """
    times = (_get_cutoff_time(run_list, requested_count) for run_list in run_lists.values())
    cutoff_times = [time for time in times if time > -math.inf]
    return not cutoff_times or (
        len(merged) >= count and _merge_sort_times(run_lists)[merged[count - 1].run_id] >= max(cutoff_times)
    )


def find_cutoff_time(
    merged: list[RunStatus], count: int, run_lists: Mapping[str, RunList], requested_count: int
) -> float:
    """Return the sort time up to which the servers or the merge have omitted runs, or -inf."""
    times = [_get_cutoff_time(run_list, requested_count) for run_list in run_lists.values()]
    if count <= len(merged) and count < len(sort_times := _merge_sort_times(run_lists)):
        times.append(sort_times[merged[count - 1].run_id])
    return max(times, default=-math.inf)


def list_unreplicated_run_ids(
    merged: list[RunStatus], run_lists: Mapping[str, RunList], placement: Placement
) -> set[str]:
    """Return the runs of `merged` whose progress no report quorum is known to hold."""
    copies = defaultdict[str, dict[str, tuple[RunStatus, Iterable[str]]]](dict)
    for server, run_list in run_lists.items():
        for status in run_list.statuses:
            copies[status.run_id][server] = status, run_list.copy_sites.get(status.run_id, get_sites(status))
    return {
        status.run_id
        for status in merged
        if not _is_replicated(status, copies[status.run_id], placement.get_holders(status.run_id))
    }
