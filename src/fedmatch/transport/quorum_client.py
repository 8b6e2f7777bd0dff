"""Reads and writes a run at as many of its servers as the rule of `fedmatch.protocol.quorum` requires."""

import functools
import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.placement import COPY_COUNT, Group
from fedmatch.protocol.quorum import describe_missing_pulls, is_read_quorum, is_report_quorum, is_write_quorum
from fedmatch.protocol.records import RunRecord, Signed, merge_records
from fedmatch.protocol.replies import (
    describe_list_gap,
    has_newest_runs,
    list_uncertain_run_ids,
    merge_run_lists,
    merge_statuses,
)
from fedmatch.transport.servers import ServerPool, combine_errors

_Reply = TypeVar("_Reply")
_Parameters = ParamSpec("_Parameters")
_PROBE_SECONDS = 1.0
_MAX_OWNER_COUNT = 1 << 16


class IncompleteListError(UnavailableError):
    """Too few nodes have answered for a list of runs. `statuses` is what they know."""

    def __init__(self, message: str, statuses: Sequence[api.RunStatus] = ()) -> None:
        super().__init__(message)
        self.statuses = statuses


def _repeat_for_new_servers(
    method: Callable[Concatenate["QuorumClient", _Parameters], _Reply],
) -> Callable[Concatenate["QuorumClient", _Parameters], _Reply]:
    """Repeat `method` if the client has learned of a change of servers while it ran."""

    @functools.wraps(method)
    def call_method(client: "QuorumClient", /, *arguments: _Parameters.args, **options: _Parameters.kwargs) -> _Reply:
        while True:
            membership = client.members.membership
            try:
                reply = method(client, *arguments, **options)
                if client.members.membership is membership:
                    return reply
            except FedmatchError:
                if client.members.membership is membership:
                    raise

    return call_method


class QuorumClient(ServerPool):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._owners: dict[str, str | None] = {}
        """The server that last drove each unfinished run."""

    def _rank_holders(self, run_id: str) -> list[str]:
        owner = self._owners.get(run_id)
        holders = rank_servers(run_id, self.members.placement.get_holders(run_id))
        return sorted(holders, key=lambda server: (self.is_avoided(server), server != owner))

    def _note_owner(self, status: api.RunStatus) -> None:
        if status.is_terminal:
            self._owners.pop(status.run_id, None)
        elif len(self._owners) < _MAX_OWNER_COUNT:
            self._owners[status.run_id] = status.server
        else:
            self._owners.clear()

    def _probe_loads(self, servers: Iterable[str]) -> dict[str, int]:
        return self.broadcast_request(servers, api.GetLoad(), int, timeout_seconds=_PROBE_SECONDS)[0]

    def _list_holders(self, run_id: str, replies: Mapping[str, api.StatusReply]) -> Group:
        return self.members.placement.get_holders(run_id).union(*(reply.holders for reply in replies.values()))

    def _has_read_quorum(self, replies: Mapping[str, api.StatusReply]) -> bool:
        if not replies:
            return False
        status = merge_statuses(replies)
        holders, is_ending = (
            self._list_holders(status.run_id, replies),
            status.is_cancel_requested and not status.is_terminal,
        )
        if is_ending and not (replies.keys() >= holders or any(reply.is_current for reply in replies.values())):
            return False  # Any one server may have settled the cancellation.
        levels, sites = _merge_levels(replies), _get_sites(status)
        return is_read_quorum(levels, sites, holders) and is_report_quorum(levels.keys() | replies, sites, holders)

    def _is_progress_replicated(self, replies: Mapping[str, api.StatusReply]) -> bool:
        """Return whether no earlier status had more rounds than `replies`, and no later one lacks a round or notice."""
        status = merge_statuses(replies)
        holders = self._list_holders(status.run_id, replies)
        notice = max((reply.site_notice or "" for reply in replies.values()), key=len)

        def has_quorum(is_current: Callable[[api.StatusReply], bool]) -> bool:
            current = {server: reply for server, reply in replies.items() if is_current(reply)}
            return is_report_quorum(_merge_levels(current).keys(), _get_sites(status), holders)

        if notice and not has_quorum(lambda reply: reply.site_notice == notice):
            return False
        round_count = max(reply.rounds + reply.has_unreported_commit for reply in replies.values())
        if _merge_levels(replies).keys() >= set(_get_sites(status)):  # Another server learns a commit from a site.
            round_count = status.rounds
        return (
            status.is_terminal
            or replies.keys() >= holders
            or has_quorum(lambda reply: reply.rounds + reply.has_unreported_commit >= round_count)
        )

    def _check_membership(self, run_id: str) -> None:
        """Raise `UnavailableError` if the run's servers, which no site reaches, may have been removed unawares.

        At least one server of a membership stores its successor, but it need not be one of this run's.
        """
        placement = self.members.placement
        servers = placement.live_servers - placement.get_holders(run_id)
        replies, errors = self.broadcast_request(servers, api.GetSites(()), list[api.SiteInfo])
        if errors:
            names = ", ".join(sorted(servers - replies.keys()))
            raise UnavailableError(
                f"no site has confirmed the servers of run {run_id}, and {names} may know of a change of servers; "
                + describe_missing_pulls({})
            )

    def _has_write_quorum(self, replies: Mapping[str, api.StatusReply]) -> bool:
        if not replies:
            return False
        status, placement = next(iter(replies.values())), self.members.placement
        groups = placement.get_quorum_groups(status.run_id)
        if not self.members.membership.version:
            groups = [self._list_holders(status.run_id, replies)]
        return is_write_quorum(_list_witnesses(replies), _get_sites(status), groups)

    def _create_quorum_error(
        self, run_id: str, replies: Mapping[str, api.StatusReply], errors: list[FedmatchError]
    ) -> FedmatchError:
        holders = self._list_holders(run_id, replies)
        if replies:
            status = merge_statuses(replies)
            missing_pulls = {node: peers for reply in replies.values() for node, peers in reply.missing_pulls.items()}
            absent_nodes = holders.union(_get_sites(status)) - _list_witnesses(replies)
            names = ", ".join(sorted(absent_nodes.union(missing_pulls) or _get_sites(status)))
            causes = (
                f"too many nodes that hold run {run_id} are unreachable or have not caught up: {names}",
                status.reason if status.waiting_for else None,
                describe_missing_pulls(missing_pulls),
            )
            return combine_errors([*(UnavailableError(cause) for cause in causes if cause), *errors])
        if all(map(self.is_avoided, holders)):  # If they have all been removed, any other server says so.
            self._probe_loads([name for name in self._shuffle_servers() if name not in holders][:COPY_COUNT])
        if isinstance(combine_errors(errors), NotFoundError):
            try:
                self._check_membership(run_id)
            except UnavailableError as error:
                return combine_errors([*errors, error])
        return combine_errors(errors)

    def _shuffle_servers(self) -> list[str]:
        return sorted(self.names, key=lambda server: (self.is_avoided(server), random.random()))

    @_repeat_for_new_servers
    def query_server(
        self, request: api.Request, reply_type: type[_Reply], run_id: str | None = None, wait_seconds: float = 0.0
    ) -> tuple[str, _Reply]:
        """Return the name and the reply of the first server that answers, among those of `run_id` or among all."""
        errors = list[FedmatchError]()
        for server in self._rank_holders(run_id) if run_id else self._shuffle_servers():
            try:
                return server, self.post_request(server, request, reply_type, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
        raise combine_errors(errors)

    @_repeat_for_new_servers
    def read_overviews(self) -> dict[str, api.Overview]:
        overviews, errors = self.broadcast_request(self.names, api.GetOverview(), api.Overview)
        if not overviews:
            raise combine_errors(errors)
        return overviews

    @_repeat_for_new_servers
    def read_sites(self, names: tuple[str, ...]) -> tuple[str, list[api.SiteInfo]]:
        """Return a server that has answered, and each site as a server that it reaches sees it, or else its newest."""
        replies, errors, sites = dict[str, list[api.SiteInfo]](), list[FedmatchError](), list[api.SiteInfo]()
        for server in self._shuffle_servers():
            try:
                replies[server] = self.post_request(server, api.GetSites(names), list[api.SiteInfo])
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
                continue
            sites = list(map(select_newest_site, zip(*replies.values(), strict=True)))
            if all(site.is_connected for site in sites) or len(replies) >= COPY_COUNT:
                break
        if not replies:
            raise combine_errors(errors)
        return list(replies)[-1], sites

    @_repeat_for_new_servers
    def read_statuses(self, request: api.GetStatus | api.ResumeRun, run_id: str) -> dict[str, api.StatusReply]:
        """Return the replies of a read quorum. Unless one server is current, all that respond are asked."""
        wait_seconds = request.wait_seconds if isinstance(request, api.GetStatus) else 0.0
        replies, errors, servers = dict[str, api.StatusReply](), list[FedmatchError](), self._rank_holders(run_id)
        while servers:
            owners = {reply.server for reply in replies.values()}
            servers.remove(server := max(servers, key=owners.__contains__))
            if self.is_avoided(server) and server not in owners and self._has_read_quorum(replies):
                continue
            try:
                reply = replies[server] = self.post_request(server, request, api.StatusReply, wait_seconds)
            except (UnavailableError, NotFoundError, PolicyError) as error:
                errors.append(error)
                continue
            self._note_owner(reply)
            is_final = reply.is_current and (reply.is_terminal or reply.server == server)
            if is_final and self._has_read_quorum(replies):
                break
        # Only a server that both sites reach is sure to have their current policies.
        if not any(reply.is_current for reply in replies.values()):
            for refusal in (error for error in errors if isinstance(error, PolicyError)):
                raise refusal
        if not self._has_read_quorum(replies):
            raise self._create_quorum_error(run_id, replies, errors)
        replies |= self._update_outdated_servers(replies)
        if not self._is_progress_replicated(replies):
            raise self._create_quorum_error(run_id, replies, errors)
        if (witnesses := _list_witnesses(replies)) and witnesses <= replies.keys():
            self._check_membership(run_id)
        return replies

    def _update_outdated_servers(self, replies: Mapping[str, api.StatusReply]) -> dict[str, api.StatusReply]:
        """With one site, an answer lasts only if all servers have it. Each gets it from that site when it is asked."""
        merged = merge_statuses(replies)
        if not self._is_progress_replicated(replies):
            servers = list(replies)
        elif any(reply.is_current for reply in replies.values()):
            return {}
        else:
            get_progress = attrgetter("rounds", "is_terminal", "is_cancel_requested", "notice")
            servers = [server for server, reply in replies.items() if get_progress(reply) != get_progress(merged)]
        request = api.GetStatus(merged.run_id)
        repeated, _ = self.broadcast_request(servers, request, api.StatusReply)
        return {server: reply for server, reply in repeated.items() if reply.epoch == replies[server].epoch}

    @_repeat_for_new_servers
    def read_record(self, run_id: str) -> RunRecord:
        replies = self.read_statuses(api.GetStatus(run_id), run_id)
        records, has_refusal = list[RunRecord](), False
        for server in list(replies):
            try:
                records.append(self.post_request(server, api.GetRecord(run_id), RunRecord))
            except PolicyError:  # As in `read_statuses`, only a server that both sites reach overrules it.
                if replies.pop(server).is_current or not any(reply.is_current for reply in replies.values()):
                    raise
                has_refusal = True
        if has_refusal and not self._has_read_quorum(replies):
            raise self._create_quorum_error(run_id, replies, [])
        return functools.reduce(merge_records, records)

    @_repeat_for_new_servers
    def write_request(self, request: api.SubmitRun | api.CommandRun, run_id: str) -> api.RunStatus:
        """Return the run's status once a write quorum has stored `request`."""
        return merge_statuses(self._collect_confirmations(request, run_id, self._has_write_quorum))

    def _collect_confirmations(
        self,
        request: api.SubmitRun | api.CommandRun,
        run_id: str,
        is_confirmed: Callable[[Mapping[str, api.StatusReply]], bool],
    ) -> dict[str, api.StatusReply]:
        replies, errors, servers = dict[str, api.StatusReply](), list[FedmatchError](), self._rank_holders(run_id)
        if isinstance(request, api.SubmitRun) and self.members.placement.is_partitioned:
            loads = self._probe_loads([server for server in servers if not self.is_avoided(server)])
            servers.sort(key=lambda server: (server not in loads, loads.get(server, 0)))
            request = replace(request, loads=loads)
        for server in servers:
            try:
                replies[server] = self.post_request(server, request, api.StatusReply)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
                continue
            self._note_owner(replies[server])
            if isinstance(request, api.SubmitRun):
                request = replace(request, is_assigned=True)
            if is_confirmed(replies):
                break
        if len(replies) > 1 and is_confirmed(replies) and not _has_both_sites(replies):
            # All servers must hold the request at one time, but the first may have lost it before the last stored it.
            repeated, errors = self.broadcast_request(replies, request, api.StatusReply)
            replies = {server: reply for server, reply in repeated.items() if reply.epoch == replies[server].epoch}
            errors += [UnavailableError(f"server {name} has restarted") for name in sorted(repeated.keys() - replies)]
        if not is_confirmed(replies):
            raise self._create_quorum_error(run_id, replies, errors)
        return replies

    @_repeat_for_new_servers
    def cancel_run(self, request: api.CommandRun, run_id: str) -> api.RunStatus:
        """Return the status of a read quorum, once the run has ended or a write quorum has stored the cancellation."""

        def is_confirmed(replies: Mapping[str, api.StatusReply]) -> bool:
            has_ended = any(reply.is_terminal for reply in replies.values())
            return self._has_read_quorum(replies) and (has_ended or self._has_write_quorum(replies))

        replies = self._collect_confirmations(request, run_id, is_confirmed)
        if not (_has_both_sites(replies) or merge_statuses(replies).is_terminal):
            replies |= self._settle_cancellation(request.signed_command, run_id)
        return merge_statuses(replies)

    def _settle_cancellation(self, signed_command: Signed, run_id: str) -> dict[str, api.StatusReply]:
        """End the run without its second site, if all its servers confirm that it cannot succeed."""
        servers = tuple(self._rank_holders(run_id))
        replies, errors = self.broadcast_request(
            servers, api.CancelWithoutSites(signed_command), api.CancellationStored
        )
        if not errors and all(reply.is_success_excluded for reply in replies.values()):
            request = api.CancelWithoutSites(signed_command, servers, replies[servers[0]].status.run_seconds)
            replies |= self.broadcast_request(servers, request, api.CancellationStored)[0]
        return {server: reply.status for server, reply in replies.items()}

    @_repeat_for_new_servers
    def list_runs(self, count: int, include_unfinished: bool, key: str | None = None) -> list[api.RunStatus]:
        """Return the newest runs of all servers, or those of the servers of the run id prefix `key`."""
        requested_count = count
        while True:
            run_lists = self._read_run_lists(requested_count, include_unfinished, key)
            statuses = merge_run_lists(run_lists, self.members.placement, count, include_unfinished)
            if requested_count >= api.MAX_LIST_COUNT or has_newest_runs(statuses, count, run_lists, requested_count):
                break
            requested_count = min(2 * requested_count, api.MAX_LIST_COUNT)
        run_ids = list_uncertain_run_ids(statuses, run_lists, self.members.placement)
        try:
            return [self._read_status(status.run_id) if status.run_id in run_ids else status for status in statuses]
        except (UnavailableError, PolicyError) as error:
            raise IncompleteListError(f"the list of runs may be outdated: {error}", statuses) from error

    def _read_status(self, run_id: str) -> api.RunStatus:
        return merge_statuses(self.read_statuses(api.GetStatus(run_id), run_id))

    def _read_run_lists(self, count: int, include_unfinished: bool, key: str | None) -> dict[str, api.RunList]:
        placement = self.members.placement
        group_pairs = [placement.get_groups(key)] if key else placement.distinct_groups
        groups = {frozenset.union(*pair) & placement.live_servers for pair in group_pairs}
        names = frozenset.union(*groups)
        run_lists, errors = dict[str, api.RunList](), list[FedmatchError]()

        def query_servers(servers: Iterable[str], *, needs_sites: bool) -> str | None:
            request = api.ListRuns(count, include_unfinished, needs_sites=needs_sites, run_id_prefix=key or "")
            replies, new_errors = self.broadcast_request(sorted(servers), request, api.RunList)
            run_lists.update(replies)
            errors.extend(new_errors)
            for other_servers in {reply.servers for reply in run_lists.values()} - {frozenset(), placement.servers}:
                if not self.members.membership.version:
                    return api.describe_other_servers(other_servers)
            # A server that has not learned of the change yet lists and vouches by the earlier placement.
            current = {name: r for name, r in run_lists.items() if r.servers in (frozenset(), placement.servers)}
            return describe_list_gap(current, groups)

        avoided_servers = frozenset(filter(self.is_avoided, names))
        gap = query_servers(names - avoided_servers, needs_sites=bool(avoided_servers))
        if not (gap := gap and query_servers(avoided_servers or run_lists, needs_sites=True)):
            return run_lists
        error = combine_errors([UnavailableError(f"the list of runs may be incomplete: {gap}"), *errors])
        if not isinstance(error, UnavailableError):
            raise error
        raise IncompleteListError(str(error), merge_run_lists(run_lists, placement, count, include_unfinished))


def _list_witnesses(replies: Mapping[str, api.StatusReply]) -> set[str]:
    return {name for reply in replies.values() for name in reply.witnesses}


def _merge_levels(replies: Mapping[str, api.StatusReply]) -> dict[str, int]:
    """Return the highest level of each node."""
    return dict(sorted(item for reply in replies.values() for item in reply.levels.items()))


def _get_sites(status: api.RunStatus) -> tuple[str, str]:
    return status.protein_site, status.rna_site


def _has_both_sites(replies: Mapping[str, api.StatusReply]) -> bool:
    return _list_witnesses(replies).issuperset(_get_sites(next(iter(replies.values()))))


def select_newest_site(views: Iterable[api.SiteInfo]) -> api.SiteInfo:
    return max(views, key=lambda site: (site.is_connected, site.catalog_version))
