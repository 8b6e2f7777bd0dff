"""Reads and writes a run at as many of its servers as the rule of `fedmatch.protocol.quorum` requires."""

import functools
import random
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar, cast

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.messages import describe_upgrade
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.placement import COPY_COUNT, Group
from fedmatch.protocol.quorum import is_read_quorum, is_write_quorum
from fedmatch.protocol.records import RunRecord, Signed, merge_records
from fedmatch.protocol.replies import describe_list_gap, has_newest_runs, merge_run_lists, merge_statuses
from fedmatch.transport.servers import ServerPool, combine_errors

_Reply = TypeVar("_Reply")
_Parameters = ParamSpec("_Parameters")
_QuorumRule = Callable[[Set[str], Collection[str], Iterable[Group]], bool]
_ListReply = api.RunList | list[api.RunStatus]
"""A server of protocol version 2 sends the plain list."""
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

    def _has_quorum(self, replies: Mapping[str, api.StatusReply], is_quorum: _QuorumRule) -> bool:
        if not replies or any(reply.witnesses is None for reply in replies.values()):
            return bool(replies)
        status, witnesses, placement = next(iter(replies.values())), _list_witnesses(replies), self.members.placement
        if placement.get_holders(status.run_id) <= replies.keys():
            witnesses.update(*(reply.past_witnesses for reply in replies.values()))
        return is_quorum(witnesses, (status.protein_site, status.rna_site), placement.get_groups(status.run_id))

    def _create_quorum_error(
        self, run_id: str, replies: Mapping[str, api.StatusReply], errors: list[FedmatchError]
    ) -> FedmatchError:
        holders = self.members.placement.get_holders(run_id)
        if status := next(iter(replies.values()), None):
            names = ", ".join(sorted({status.protein_site, status.rna_site, *holders} - _list_witnesses(replies)))
            reason = f"too many nodes that hold run {run_id} are unreachable or have not caught up: {names}"
            return combine_errors([UnavailableError(reason), *errors])
        if all(map(self.is_avoided, holders)):  # If they have all been removed, any other server says so.
            self._probe_loads([name for name in self._shuffle_servers() if name not in holders][:COPY_COUNT])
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
    def read_statuses(self, request: api.GetStatus | api.ResumeRun, run_id: str) -> dict[str, api.StatusReply]:
        """Return the replies of a read quorum. Unless one server is current, all that respond are asked."""
        wait_seconds = request.wait_seconds if isinstance(request, api.GetStatus) else 0.0
        replies, errors, servers = dict[str, api.StatusReply](), list[FedmatchError](), self._rank_holders(run_id)
        while servers:
            owners = {reply.server for reply in replies.values()}
            servers.remove(server := max(servers, key=owners.__contains__))
            if self.is_avoided(server) and server not in owners and self._has_quorum(replies, is_read_quorum):
                continue
            try:
                reply = replies[server] = self.post_request(server, request, api.StatusReply, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
                continue
            self._note_owner(reply)
            is_final = reply.is_current and (reply.is_terminal or reply.server == server)
            if is_final and self._has_quorum(replies, is_read_quorum):
                break
        if not self._has_quorum(replies, is_read_quorum):
            raise self._create_quorum_error(run_id, replies, errors)
        return replies | self._query_outdated_owner(request, replies, wait_seconds)

    def _query_outdated_owner(
        self, request: api.GetStatus | api.ResumeRun, replies: Mapping[str, api.StatusReply], wait_seconds: float
    ) -> dict[str, api.StatusReply]:
        """A server of protocol version 2 may leave a run to any other, but only one of its own version takes it."""
        holders = self.members.placement.get_holders(request.run_id)
        if any(reply.is_terminal or reply.server == server for server, reply in replies.items()):
            return {}
        for server, reply in replies.items():
            if reply.witnesses is None and (owner := reply.server) and owner not in holders:
                with suppress(UnavailableError, NotFoundError):
                    if (owned := self.post_request(owner, request, api.StatusReply, wait_seconds)).witnesses is None:
                        return {owner: owned}
                reason = describe_upgrade(f"server {server}")
                return {server: replace(reply, state="paused", reason=reason, server=server)}
        return {}

    @_repeat_for_new_servers
    def read_record(self, run_id: str) -> RunRecord:
        servers = self.read_statuses(api.GetStatus(run_id, allow_partial=True), run_id)
        records = [self.post_request(server, api.GetRecord(run_id), RunRecord) for server in servers]
        return functools.reduce(merge_records, records)

    @_repeat_for_new_servers
    def write_request(self, request: api.SubmitRun | api.CommandRun, run_id: str) -> api.RunStatus:
        """Return the run's status once a write quorum has stored `request`."""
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
            if self._has_quorum(replies, is_write_quorum):
                return merge_statuses(replies)
            if isinstance(request, api.SubmitRun):
                request = replace(request, is_assigned=True)
        raise self._create_quorum_error(run_id, replies, errors)

    @_repeat_for_new_servers
    def cancel_without_sites(self, signed_command: Signed, run_id: str) -> api.RunStatus | None:
        """Return the run's status if all of its servers have stored the cancellation."""
        servers = tuple(self._rank_holders(run_id))
        replies, errors = self.broadcast_request(
            servers, api.CancelWithoutSites(signed_command), api.CancellationStored
        )
        if errors:
            return None
        if all(reply.is_success_excluded for reply in replies.values()):
            request = api.CancelWithoutSites(signed_command, servers, replies[servers[0]].status.run_seconds)
            replies |= self.broadcast_request(servers, request, api.CancellationStored)[0]
        return merge_statuses({server: reply.status for server, reply in replies.items()})

    @_repeat_for_new_servers
    def list_runs(self, count: int, include_unfinished: bool, key: str | None = None) -> list[api.RunStatus]:
        """Return the newest runs of all servers, or only of the servers of `key`."""
        requested_count = count
        while True:
            run_lists = self._read_run_lists(requested_count, include_unfinished, key)
            statuses = merge_run_lists(run_lists, self.members.placement, count, include_unfinished)
            if requested_count >= api.MAX_LIST_COUNT or has_newest_runs(statuses, count, run_lists, requested_count):
                return statuses
            requested_count = min(2 * requested_count, api.MAX_LIST_COUNT)

    def _read_run_lists(self, count: int, include_unfinished: bool, key: str | None) -> dict[str, api.RunList]:
        placement, request = self.members.placement, api.ListRuns(count, include_unfinished, allow_partial=True)
        groups = {
            group for groups in ([placement.get_groups(key)] if key else placement.distinct_groups) for group in groups
        }
        names = frozenset.union(*groups)
        run_lists, errors = dict[str, api.RunList](), list[FedmatchError]()
        avoided_servers = frozenset(filter(self.is_avoided, names))
        for servers in (names - avoided_servers, avoided_servers):
            replies, new_errors = self.broadcast_request(sorted(servers), request, cast(type[_ListReply], _ListReply))
            run_lists |= {name: api.RunList(r) if isinstance(r, list) else r for name, r in replies.items()}
            errors += new_errors
            if not (gap := describe_list_gap(run_lists, groups)):
                return run_lists
        error = combine_errors([UnavailableError(f"the list of runs may be incomplete: {gap}"), *errors])
        if not isinstance(error, UnavailableError):
            raise error
        raise IncompleteListError(str(error), merge_run_lists(run_lists, placement, count, include_unfinished))


def _list_witnesses(replies: Mapping[str, api.StatusReply]) -> set[str]:
    return {name for reply in replies.values() for name in reply.witnesses or ()}
