"""Reads and writes runs at as many servers as the rule of `fedmatch.protocol.quorum` requires."""

import functools
import secrets
from collections.abc import Callable, Collection, Mapping, Set
from typing import TypeVar, cast

from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.quorum import is_read_quorum, is_write_quorum
from fedmatch.protocol.records import RunRecord, Signed, merge_records
from fedmatch.protocol.replies import describe_list_gap, merge_run_lists, merge_statuses
from fedmatch.transport.servers import ServerPool, combine_errors

_Reply = TypeVar("_Reply")
_QuorumRule = Callable[[Set[str], Collection[str], Collection[str]], bool]
_ListReply = api.RunList | list[api.RunStatus]
"""A server of protocol version 2 sends the plain list."""


class QuorumClient(ServerPool):
    def _rank_servers(self, run_id: str | None) -> list[str]:
        return sorted(rank_servers(run_id or secrets.token_hex(4), self.names), key=self.is_avoided)

    def _has_quorum(self, replies: Mapping[str, api.StatusReply], is_quorum: _QuorumRule) -> bool:
        witnesses = _list_witnesses(replies)
        return any(
            reply.witnesses is None or is_quorum(witnesses, (reply.protein_site, reply.rna_site), self.names)
            for reply in replies.values()
        )

    def _check_quorum(
        self, replies: Mapping[str, api.StatusReply], is_quorum: _QuorumRule, errors: list[FedmatchError]
    ) -> None:
        if self._has_quorum(replies, is_quorum):
            return
        if status := next(iter(replies.values()), None):
            names = ", ".join(sorted({status.protein_site, status.rna_site, *self.names} - _list_witnesses(replies)))
            reason = f"too many nodes that hold run {status.run_id} are unreachable or have not caught up: {names}"
            errors = [UnavailableError(reason), *errors]
        raise combine_errors(errors)

    def query_server(
        self, request: api.Request, reply_type: type[_Reply], run_id: str | None = None, wait_seconds: float = 0.0
    ) -> _Reply:
        """Return the reply of the first server that answers."""
        errors = list[FedmatchError]()
        for server in self._rank_servers(run_id):
            try:
                return self.post_request(server, request, reply_type, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
        raise combine_errors(errors)

    def read_statuses(self, request: api.GetStatus | api.ResumeRun, run_id: str) -> dict[str, api.StatusReply]:
        """Return the replies of a read quorum. Unless one server is current, all that respond are asked."""
        wait_seconds = request.wait_seconds if isinstance(request, api.GetStatus) else 0.0
        replies, errors = dict[str, api.StatusReply](), list[FedmatchError]()
        for server in self._rank_servers(run_id):
            is_owner = any(reply.server == server for reply in replies.values())
            if self.is_avoided(server) and not is_owner and self._has_quorum(replies, is_read_quorum):
                continue
            try:
                reply = replies[server] = self.post_request(server, request, api.StatusReply, wait_seconds)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
            else:
                if reply.is_current and (reply.is_terminal or reply.server == server):
                    break
        self._check_quorum(replies, is_read_quorum, errors)
        return replies

    def read_record(self, run_id: str) -> RunRecord:
        servers = self.read_statuses(api.GetStatus(run_id, allow_partial=True), run_id)
        return functools.reduce(
            merge_records, [self.post_request(s, api.GetRecord(run_id), RunRecord) for s in servers]
        )

    def write_request(self, request: api.SubmitRun | api.CommandRun, run_id: str) -> api.RunStatus:
        """Return the run's status once a write quorum has stored `request`."""
        replies, errors = dict[str, api.StatusReply](), list[FedmatchError]()
        for server in self._rank_servers(run_id):
            try:
                replies[server] = self.post_request(server, request, api.StatusReply)
            except (UnavailableError, NotFoundError) as error:
                errors.append(error)
            if self._has_quorum(replies, is_write_quorum):
                break
        self._check_quorum(replies, is_write_quorum, errors)
        return merge_statuses(replies)

    def cancel_without_sites(self, signed_command: Signed) -> api.RunStatus | None:
        """Return the run's status if all of its servers have stored the cancellation."""
        replies, errors = self.broadcast_request(
            self.names, api.CancelWithoutSites(signed_command), api.CancellationStored
        )
        if errors:
            return None
        if all(reply.is_success_excluded for reply in replies.values()):
            request = api.CancelWithoutSites(signed_command, self.names, replies[self.names[0]].status.run_seconds)
            replies |= self.broadcast_request(self.names, request, api.CancellationStored)[0]
        return merge_statuses({server: reply.status for server, reply in replies.items()})

    def list_runs(self, count: int, include_unfinished: bool) -> list[api.RunStatus]:
        request = api.ListRuns(count, include_unfinished, allow_partial=True)
        run_lists, errors = dict[str, api.RunList](), list[FedmatchError]()
        avoided_servers = set(filter(self.is_avoided, self.names))
        for servers in (set(self.names) - avoided_servers, avoided_servers):
            replies, new_errors = self.broadcast_request(sorted(servers), request, cast(type[_ListReply], _ListReply))
            run_lists |= {name: api.RunList(r) if isinstance(r, list) else r for name, r in replies.items()}
            errors += new_errors
            if not (gap := describe_list_gap(run_lists, self.names)):
                return merge_run_lists(run_lists, count, include_unfinished)
        raise combine_errors([UnavailableError(f"the list of runs would be incomplete: {gap}"), *errors])


def _list_witnesses(replies: Mapping[str, api.StatusReply]) -> set[str]:
    return {name for reply in replies.values() for name in reply.witnesses or ()}
