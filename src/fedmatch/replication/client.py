"""Reads and writes a run at as many of its servers as the rule of `fedmatch.replication.quorum` requires."""

import functools
import random
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from fedmatch.errors import FedmatchError, NotFoundError, PolicyError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.placement import COPY_COUNT, Group
from fedmatch.protocol.records import RunRecord, Signed, merge_records
from fedmatch.replication.list_gaps import (
    ListedRuns,
    ListGap,
    describe_unconfirmed_policies,
    find_list_gap,
    find_policy_gap,
    merge_gaps,
)
from fedmatch.replication.progress import get_record_progress, get_status_progress
from fedmatch.replication.quorum import describe_missing_pulls, is_write_quorum
from fedmatch.replication.replies import (
    find_cutoff_time,
    get_sites,
    has_newest_runs,
    is_status_current,
    is_status_replicated,
    list_unreplicated_run_ids,
    merge_run_lists,
    merge_statuses,
    omit_last_round,
)
from fedmatch.transport.servers import ServerPool, combine_errors

_Reply = TypeVar("_Reply")
_Parameters = ParamSpec("_Parameters")
_MAX_OWNER_COUNT = 1 << 16
_MIN_STATUSES_PER_SECOND = 250
"""A tenth of the rate at which an idle server lists runs, because concurrent lists take turns."""
_RECORD_ATTEMPT_COUNT = 4
"""A run can gain a cancellation, an outcome or a notice between the requests for its status and its record."""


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
        self._directory = directory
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

    def _list_holders(self, run_id: str, replies: Mapping[str, api.StatusReply]) -> Group:
        return self.members.placement.get_holders(run_id).union(*(reply.holders for reply in replies.values()))

    def _is_current(self, run_id: str, replies: Mapping[str, api.StatusReply]) -> bool:
        return bool(replies) and is_status_current(replies, self._list_holders(run_id, replies))

    def _is_reportable(self, run_id: str, replies: Mapping[str, api.StatusReply]) -> bool:
        """Return whether the merge of `replies` lacks nothing of an earlier status, and no later one can lack it."""
        return self._is_current(run_id, replies) and is_status_replicated(replies, self._list_holders(run_id, replies))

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
        return is_write_quorum(_list_acknowledging_nodes(replies), get_sites(status), groups)

    def _create_quorum_error(
        self, run_id: str, replies: Mapping[str, api.StatusReply], errors: list[FedmatchError]
    ) -> FedmatchError:
        holders = self._list_holders(run_id, replies)
        if replies:
            status = merge_statuses(replies)
            missing_pulls = {node: peers for reply in replies.values() for node, peers in reply.missing_pulls.items()}
            absent_nodes = holders.union(get_sites(status)) - _list_acknowledging_nodes(replies)
            names = ", ".join(sorted(absent_nodes.union(missing_pulls) or get_sites(status)))
            causes = (
                f"too many nodes that hold run {run_id} are unreachable or have not caught up: {names}",
                status.reason if status.waiting_for else None,
                describe_missing_pulls(missing_pulls),
            )
            return combine_errors([*(UnavailableError(cause) for cause in causes if cause), *errors])
        if all(map(self.is_avoided, holders)):
            self.fetch_membership(holders)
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
        requests = ((server, request) for server in (self._rank_holders(run_id) if run_id else self._shuffle_servers()))
        for server, reply in self.post_in_turn(requests, reply_type, errors, wait_seconds=wait_seconds):
            return server, reply
        raise combine_errors(errors)

    @_repeat_for_new_servers
    def read_overviews(self) -> dict[str, api.Overview]:
        overviews, errors = self.broadcast_request(self.names, api.GetOverview(), api.Overview)
        if not overviews:
            raise combine_errors(errors)
        return overviews

    @_repeat_for_new_servers
    def read_catalogs(self) -> dict[str, api.Overview]:
        """Like `read_overviews`, but an overdue server is not awaited if most have answered and reach every site."""
        replies, errors = dict[str, api.Overview](), list[FedmatchError]()

        def is_sufficient() -> bool:
            sites = [site for overview in replies.values() for site in overview.sites]
            current = {s.name for s in sites if s.is_connected and not (s.catch_up_reason or s.is_catalog_outdated)}
            return 2 * len(replies) > len(self.names) and all(site.name in current for site in sites)

        requests = [(server, api.GetOverview()) for server in self.names]
        for server, reply in self.post_in_turn(
            requests, api.Overview, errors, is_sufficient=is_sufficient, first_count=len(requests)
        ):
            replies[server] = reply
        if not replies:
            raise combine_errors(errors)
        return replies

    @_repeat_for_new_servers
    def read_sites(self, names: tuple[str, ...]) -> tuple[str, list[api.SiteInfo]]:
        """Return a server that has answered, and each site as a server that it reaches sees it, or else its newest."""
        replies, errors, sites = dict[str, list[api.SiteInfo]](), list[FedmatchError](), list[api.SiteInfo]()
        requests = ((server, api.GetSites(names)) for server in self._shuffle_servers())
        for server, reply in self.post_in_turn(requests, list[api.SiteInfo], errors):
            replies[server] = reply
            sites = list(map(select_newest_site, zip(*replies.values(), strict=True)))
            if all(site.is_connected for site in sites) or len(replies) >= COPY_COUNT:
                break
        if not replies:
            raise combine_errors(errors)
        absent_sites = [site.name for site in sites if not site.is_connected]
        if absent_sites and (failures := [error for error in errors if isinstance(error, UnavailableError)]):
            cause = describe_unconfirmed_policies(absent_sites, ["a server that has not answered"])
            raise combine_errors([UnavailableError(cause), *failures])
        return list(replies)[-1], sites

    @_repeat_for_new_servers
    def read_statuses(self, request: api.GetStatus | api.ResumeRun, run_id: str) -> dict[str, api.StatusReply]:
        """Return replies whose merge may be reported. Unless one server is current, all that respond are asked."""
        wait_seconds = request.wait_seconds if isinstance(request, api.GetStatus) else 0.0
        replies, errors, servers = dict[str, api.StatusReply](), list[FedmatchError](), self._rank_holders(run_id)

        def iterate_requests() -> Iterator[tuple[str, api.Request]]:
            while servers:
                owners = {reply.server for reply in replies.values()}
                servers.remove(server := max(servers, key=owners.__contains__))
                if server in owners or not (self.is_avoided(server) and self._is_reportable(run_id, replies)):
                    yield server, request

        for server, reply in self.post_in_turn(
            iterate_requests(),
            api.StatusReply,
            errors,
            is_sufficient=lambda: self._is_reportable(run_id, replies),
            wait_seconds=wait_seconds,
            tolerated_errors=(UnavailableError, NotFoundError, PolicyError),
        ):
            replies[server] = reply
            self._note_owner(reply)
            is_final = reply.is_current and (reply.is_terminal or reply.server == server)
            if is_final and self._is_reportable(run_id, replies):
                break
        # Only a server that both sites reach is sure to have their current policies.
        if not any(reply.is_current for reply in replies.values()):
            for refusal in (error for error in errors if isinstance(error, PolicyError)):
                raise refusal
        if self._is_current(run_id, replies) and not self._is_reportable(run_id, replies):
            # Each server has written its record to the sites that it reaches, from which the others now get it.
            replies |= self.broadcast_request(list(replies), api.GetStatus(run_id), api.StatusReply)[0]
        if not self._is_reportable(run_id, replies):
            if not self._is_reportable(run_id, others := omit_last_round(replies)):
                raise self._create_quorum_error(run_id, replies, errors)
            replies = others
        if _list_acknowledging_nodes(replies) <= replies.keys():
            self._check_membership(run_id)
        if (
            _list_unconfirmed_sites(replies)
            and merge_statuses(replies).researcher != read_identity(self._directory).name
        ):
            self._check_catalogs(run_id, replies)
        return replies

    def _check_catalogs(self, run_id: str, replies: Mapping[str, api.StatusReply]) -> None:
        """Raise `UnavailableError` unless the newest catalog of each site has permitted one of `replies`.

        An edit of a policy can reach a single server, so only the site itself, or all the run's servers, rule it out.
        """
        holders = self._list_holders(run_id, replies)
        for site in sorted(_list_unconfirmed_sites(replies)):
            infos, errors = self.broadcast_request(holders, api.GetSites((site,)), list[api.SiteInfo])
            version = max(reply.unconfirmed_catalogs[site] for reply in replies.values())
            if infos and select_newest_site(info for (info,) in infos.values()).is_catalog_outdated:
                raise UnavailableError(api.describe_outdated_catalog(site))
            servers = {name for name, (info,) in infos.items() if info.catalog_version > version}
            if not all(isinstance(error, NotFoundError) for error in errors):  # That server has no catalog of the site.
                servers |= holders - infos.keys()
            if servers:
                raise UnavailableError(f"run {run_id} may be hidden: {describe_unconfirmed_policies([site], servers)}")

    def confirm_status(
        self, run_id: str, replies: Mapping[str, api.StatusReply], *, is_new: bool = False
    ) -> api.RunStatus:
        """Return the status after the write that `replies` have confirmed. `is_new` rules out an earlier status."""
        is_first_status = is_new and is_status_replicated(replies, self._list_holders(run_id, replies))
        if is_first_status or self._is_reportable(run_id, replies):
            return merge_statuses(replies)
        return self._read_status(run_id)

    @_repeat_for_new_servers
    def read_record(self, run_id: str) -> RunRecord:
        """Return the run's record with the progress of a status."""
        replies = self.read_statuses(api.GetStatus(run_id), run_id)
        for _ in range(_RECORD_ATTEMPT_COUNT):
            progress = get_status_progress(merge_statuses(replies))
            record = self._merge_records(run_id, replies)
            cancellation = record.cancellation if progress.is_cancel_requested else None
            record = replace(record, commits=record.commits[: progress.round_count], cancellation=cancellation)
            if get_record_progress(record) == progress:
                if record.commits:  # The run's own researcher too sees the reports only while listed.
                    self._check_catalogs(run_id, replies)
                return record
            replies = self.read_statuses(api.GetStatus(run_id), run_id)
        raise UnavailableError(f"the servers' records of run {run_id} differ from its status; repeat the request")

    def _merge_records(self, run_id: str, replies: dict[str, api.StatusReply]) -> RunRecord:
        records = list[RunRecord]()
        for server in list(replies):
            try:
                records.append(self.post_request(server, api.GetRecord(run_id), RunRecord))
            except PolicyError:  # As in `read_statuses`, only a server that both sites reach overrules it.
                if replies.pop(server).is_current or not any(reply.is_current for reply in replies.values()):
                    raise
        if not self._is_current(run_id, replies):
            raise self._create_quorum_error(run_id, replies, [])
        return functools.reduce(merge_records, records)

    @_repeat_for_new_servers
    def write_request(self, request: api.SubmitRun | api.CommandRun, run_id: str) -> dict[str, api.StatusReply]:
        """Return the replies of a write quorum that has stored `request`, for `confirm_status`."""
        return self._collect_confirmations(request, run_id, self._has_write_quorum)

    def _collect_confirmations(
        self,
        request: api.SubmitRun | api.CommandRun,
        run_id: str,
        is_confirmed: Callable[[Mapping[str, api.StatusReply]], bool],
    ) -> dict[str, api.StatusReply]:
        replies, errors, servers = dict[str, api.StatusReply](), list[FedmatchError](), self._rank_holders(run_id)
        if isinstance(request, api.SubmitRun) and self.members.placement.is_partitioned:
            loads = self.read_loads(server for server in servers if not self.is_avoided(server))
            servers.sort(key=lambda server: (server not in loads, loads.get(server, 0)))
            request = replace(request, loads=loads)
        requests = ((server, request) for server in servers)  # Lazy: the loop changes `request`.
        for server, reply in self.post_in_turn(requests, api.StatusReply, errors):
            replies[server] = reply
            self._note_owner(reply)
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
    def cancel_run(self, request: api.CommandRun, run_id: str) -> dict[str, api.StatusReply]:
        """Like `write_request`, but the replies also show whether the run had ended, which needs no write."""

        def is_confirmed(replies: Mapping[str, api.StatusReply]) -> bool:
            has_ended = any(reply.is_terminal for reply in replies.values())
            return self._is_current(run_id, replies) and (has_ended or self._has_write_quorum(replies))

        replies = self._collect_confirmations(request, run_id, is_confirmed)
        if not (_has_both_sites(replies) or merge_statuses(replies).is_terminal):
            replies |= self._settle_cancellation(request.signed_command, run_id)
        return replies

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
    def list_runs(
        self,
        count: int,
        include_unfinished: bool,
        key: str | None = None,
        name: str | None = None,
        is_needed: Callable[[api.RunStatus], bool] = lambda _: True,
    ) -> ListedRuns:
        """Return the newest runs of all servers, or those with the run id prefix `key` or with `name`.

        The list can have further runs. Only the status of a run that `is_needed` is sure to be current.
        """
        request = api.ListRuns(count, include_unfinished, run_id_prefix=key or "", name=name or UNSET)
        run_lists, gap = self._read_run_lists(request)
        removed_ids = set[str]()
        while True:
            unknown_sites, placement = (gap and gap.sites) or frozenset(), self.members.placement
            statuses = merge_run_lists(run_lists, placement, count, include_unfinished, unknown_sites, removed_ids)
            if request.count < api.MAX_LIST_COUNT and not has_newest_runs(statuses, count, run_lists, request.count):
                request = replace(request, count=min(2 * request.count, api.MAX_LIST_COUNT))
                run_lists, gap = self._read_run_lists(request)
                continue
            listed = ListedRuns(statuses, gap, find_cutoff_time(statuses, count, run_lists, request.count))
            listed = self._confirm_statuses(listed, run_lists, is_needed)
            if not any(status.is_removed for status in listed):
                return listed
            removed_ids.update(status.run_id for status in listed if status.is_removed)  # Older runs replace them.

    def _confirm_statuses(
        self, listed: ListedRuns, run_lists: Mapping[str, api.RunList], is_needed: Callable[[api.RunStatus], bool]
    ) -> ListedRuns:
        """Read each needed status again that no report quorum is known to hold."""
        needed = list(filter(is_needed, listed))
        run_ids = list_unreplicated_run_ids(needed, run_lists, self.members.placement)
        run_ids |= {status.run_id for status in needed if not listed.unknown_sites.isdisjoint(get_sites(status))}
        try:
            statuses = [self._read_status(status.run_id) if status.run_id in run_ids else status for status in listed]
        except (UnavailableError, PolicyError) as error:
            causes = listed.gap and listed.gap.message, f"the list of runs may be outdated: {error}"
            raise IncompleteListError("; ".join(filter(None, causes)), list(listed)) from error
        return ListedRuns(statuses, listed.gap, listed.cutoff_time)

    def _read_status(self, run_id: str) -> api.RunStatus:
        return merge_statuses(self.read_statuses(api.GetStatus(run_id), run_id))

    def _read_run_lists(self, request: api.ListRuns) -> tuple[dict[str, api.RunList], ListGap | None]:
        """Return the servers' replies, and their gap if it concerns only some sites."""
        placement, key = self.members.placement, request.run_id_prefix
        group_pairs = [placement.get_groups(key)] if key else placement.distinct_groups
        groups = {frozenset.union(*pair) & placement.live_servers for pair in group_pairs}
        names = frozenset.union(*groups)
        run_lists, errors = dict[str, api.RunList](), list[FedmatchError]()

        def query_servers(
            servers: Collection[str], *, needs_sites: bool, omits_overdue: bool = False
        ) -> ListGap | None:
            for server, run_list in self.post_in_turn(
                [(server, replace(request, needs_sites=needs_sites)) for server in sorted(servers)],
                api.RunList,
                errors,
                is_sufficient=lambda: omits_overdue and bool(run_lists),
                wait_seconds=_estimate_list_seconds(request),
                first_count=len(servers),
                tolerated_errors=(FedmatchError,),
            ):
                run_lists[server] = run_list
            for other_servers in {reply.servers for reply in run_lists.values()} - {frozenset(), placement.servers}:
                if not self.members.membership.version:
                    return ListGap(api.describe_other_servers(other_servers))
            # A server that has not learned of the change yet lists and catches up by the earlier placement.
            current = {name: r for name, r in run_lists.items() if r.servers in (frozenset(), placement.servers)}
            return merge_gaps(find_list_gap(current, groups), find_policy_gap(run_lists, placement))

        avoided_servers = frozenset(filter(self.is_avoided, names))
        gap = query_servers(names - avoided_servers, needs_sites=bool(avoided_servers), omits_overdue=True)
        if gap and not avoided_servers:
            gap = query_servers(list(run_lists), needs_sites=True)
        if gap and (missing_servers := names - run_lists.keys()):
            gap = query_servers(missing_servers, needs_sites=True)
        if not run_lists:
            self.fetch_membership(names)
        if not gap or gap.sites:
            return dict(sorted(run_lists.items())), gap
        error = combine_errors([UnavailableError(gap.message), *errors])
        if not isinstance(error, UnavailableError):
            raise error
        policy_gap = find_policy_gap(run_lists, placement)
        hidden_sites = (policy_gap and policy_gap.sites) or frozenset()
        statuses = merge_run_lists(run_lists, placement, request.count, request.include_unfinished, hidden_sites)
        raise IncompleteListError(str(error), statuses)


def _estimate_list_seconds(request: api.ListRuns) -> float:
    """Return the time that a server gets for the statuses, on top of the timeout of any request."""
    if request.run_id_prefix or request.name:
        return 0.0
    count = api.MAX_LIST_COUNT if request.include_unfinished else request.count
    return count // _MIN_STATUSES_PER_SECOND


def _list_acknowledging_nodes(replies: Mapping[str, api.StatusReply]) -> set[str]:
    return {name for reply in replies.values() for name in reply.acknowledging_nodes}


def _list_unconfirmed_sites(replies: Mapping[str, api.StatusReply]) -> set[str]:
    return set.intersection(*(set(reply.unconfirmed_catalogs) for reply in replies.values()))


def _has_both_sites(replies: Mapping[str, api.StatusReply]) -> bool:
    return _list_acknowledging_nodes(replies).issuperset(get_sites(next(iter(replies.values()))))


def select_newest_site(views: Iterable[api.SiteInfo]) -> api.SiteInfo:
    """Only some servers hold a withdrawal that a stopped site has published, so those of all `views` apply."""
    views = list(views)
    newest = max(views, key=lambda site: (site.is_connected, site.catalog_version, site.is_catalog_outdated))
    withdrawn = frozenset[str]().union(*(site.withdrawn_digests for site in views))
    return replace(newest, datasets=tuple(info for info in newest.datasets if info.digest not in withdrawn))
