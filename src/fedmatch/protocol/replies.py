"""Merges the replies of several servers into the answer that a client returns."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping
from operator import attrgetter

from msgspec.structs import replace

from fedmatch.protocol.api import RunList, RunStatus
from fedmatch.protocol.placement import Group, Placement
from fedmatch.protocol.quorum import is_read_quorum

_get_site_sets = attrgetter("known_sites", "expected_sites", "current_sites", "reported_sites", "caught_up_sites")


def merge_statuses(statuses: Mapping[str, RunStatus]) -> RunStatus:
    """Return everything that the servers, the keys of `statuses`, know about one run."""

    def rank_server(server: str) -> tuple[float, ...]:
        """The earlier of two outcomes wins, as in a merge of records. Only a run's owner knows what it waits for."""
        status = statuses[server]
        if status.is_terminal:
            return 1, -status.run_seconds
        return 0, status.server == server, status.rounds, -len(status.waiting_for)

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


def merge_run_lists(
    run_lists: Mapping[str, RunList], placement: Placement, count: int, include_unfinished: bool
) -> list[RunStatus]:
    """Return the `count` newest runs of the servers' `run_lists`, newest first."""
    removed_run_ids = {run_id for run_list in run_lists.values() for run_id in run_list.removed_run_ids}
    copies = defaultdict[str, dict[str, RunStatus]](dict)
    for server, run_list in run_lists.items():
        for status in run_list.statuses:
            if status.run_id not in removed_run_ids and server in placement.get_holders(status.run_id):
                copies[status.run_id][server] = status
    statuses = sorted(map(merge_statuses, copies.values()), key=lambda status: -status.submitted_at)
    return statuses[:count] + [status for status in statuses[count:] if include_unfinished and not status.is_terminal]


def has_newest_runs(
    merged: list[RunStatus], count: int, run_lists: Mapping[str, RunList], requested_count: int
) -> bool:
    """Return whether no server has cut off a run that belongs among the first `count` of `merged`.

    That happens if the merge drops a run which a server has listed, because it was removed meanwhile.
    """
    truncated = (run_list.statuses for run_list in run_lists.values() if len(run_list.statuses) >= requested_count)
    cutoff_times = [statuses[requested_count - 1].submitted_at for statuses in truncated]
    return not cutoff_times or (len(merged) >= count and merged[count - 1].submitted_at >= max(cutoff_times))


def describe_list_gap(run_lists: Mapping[str, RunList], groups: Iterable[Group]) -> str | None:
    """Return why `run_lists` may omit a confirmed run, or None if they are a read quorum in each of `groups`."""
    # Most servers vouch for the same sites, so few groups differ.
    indices: dict[object, int] = {}
    kinds = {
        server: indices.setdefault(_get_site_sets(run_list), len(indices)) for server, run_list in run_lists.items()
    }
    distinct_groups = {tuple(sorted(kinds.get(server, -1) for server in group)): group for group in groups}
    return next(filter(None, (_describe_group_gap(run_lists, group) for group in distinct_groups.values())), None)


def _describe_group_gap(run_lists: Mapping[str, RunList], servers: Group) -> str | None:
    replies = {server: run_lists[server] for server in servers if server in run_lists}
    if not replies:
        return f"none of {', '.join(sorted(servers))} has answered"
    sites = set[str]().union(*(reply.known_sites for reply in replies.values()))
    if all(reply.caught_up_sites is not None for reply in replies.values()):
        sites.update(*(reply.expected_sites for reply in replies.values()))  # A lost ledger may have known them.
        if not sites:
            return "no site has reported its runs since the ledger was replaced"
    has_all_servers = len(replies) == len(servers)
    reported_sites = set[str]().union(
        *(r.reported_sites if has_all_servers else r.current_sites for r in replies.values())
    )
    witnesses = _list_site_witnesses(replies, sites, reported_sites)
    # Servers that have all lost a site's runs may regain only some of them from its partners.
    if all(witnesses.values()) and all(
        is_read_quorum(witnesses[first] | witnesses[second], (first, second), [servers])
        for first, second in itertools.combinations(witnesses, 2)
    ):
        return None
    return f"these sites have not reported their runs: {', '.join(sorted(sites - reported_sites))}"


def _list_site_witnesses(
    replies: Mapping[str, RunList], sites: set[str], reported_sites: set[str]
) -> dict[str, frozenset[str]]:
    """Sites with equal witnesses are interchangeable, so two of each kind stand for all pairs."""
    kinds = defaultdict[tuple[bool, frozenset[str]], list[str]](list)
    for site in sites:
        servers = (s for s, reply in replies.items() if reply.caught_up_sites is None or site in reply.caught_up_sites)
        kinds[site in reported_sites, frozenset(servers)].append(site)
    return {site: names | ({site} & reported_sites) for (_, names), kind in kinds.items() for site in kind[:2]}
