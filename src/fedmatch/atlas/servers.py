"""Reads and writes a researcher's atlases at as many of their servers as `replication.atlas_quorum` requires."""

import time
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass
from functools import partial, reduce
from itertools import chain
from typing import Any, TypeVar

from fedmatch.atlas.replies import AtlasHistory, AtlasReplies
from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol import atlas_api
from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord, get_researcher_key
from fedmatch.protocol.messages import ComputePopulations, Message, describe_upgrade
from fedmatch.protocol.placement import Group
from fedmatch.replication.atlas_quorum import is_atlas_write_quorum
from fedmatch.replication.quorum import has_majority
from fedmatch.transport.race import Race
from fedmatch.transport.servers import ServerPool, combine_errors

_READ_SECONDS, _WRITE_SECONDS = 12.0, 60.0
_GRACE_SECONDS = 1.0
"""The last server may reach more sites than the others, but may also hang."""
_CONFIRMATION_ATTEMPT_COUNT = 2
"""A node can restart between a write and the read that confirms it."""
_Reply = TypeVar("_Reply")


@dataclass
class _Call:
    end_time: float
    """Its deadline, until it has ended."""


class AtlasServers:
    def __init__(self, pool: ServerPool, researcher: str) -> None:
        self._pool, self._key = pool, get_researcher_key(researcher)
        self._abandoned_calls: dict[str, _Call] = {}

    def _get_groups(self) -> list[Group]:
        return self._pool.members.placement.get_quorum_groups(self._key)

    def _post_request(self, server: str, request: Message, reply_type: type[_Reply], timeout_seconds: float) -> _Reply:
        try:
            return self._pool.post_request(server, request, reply_type, timeout_seconds, atlas_api.ATLAS_PATH)
        except NotFoundError as error:  # The endpoint itself never replies with 404.
            raise UnavailableError(describe_upgrade(f"server {server}")) from error

    def _is_overdue(self, server: str) -> bool:
        return (call := self._abandoned_calls.get(server)) is not None and time.monotonic() < call.end_time

    def _ask_servers(
        self,
        request: Message,
        reply_type: type[_Reply],
        timeout_seconds: float,
        describe_gap: Callable[[Mapping[str, _Reply]], str | None] = lambda replies: None,
        *,
        tolerates_gap: bool = False,
    ) -> dict[str, _Reply]:
        """Ask the holders. Once most have answered and `describe_gap` returns None, wait only briefly for the rest.

        An overdue server is asked only if the others do not suffice, so a command waits for a hung one once.
        """
        pool, calls = self._pool, dict[str, _Call]()

        def has_majorities() -> bool:
            return all(has_majority(replies.keys(), group) for group in self._get_groups())

        def find_gap() -> str | None:
            names = ", ".join(sorted(holders - replies.keys()))
            cause = f"too many of the servers that hold your atlases have not answered: {names}"
            return describe_gap(replies) if has_majorities() else cause

        def call_server(server: str, call: _Call) -> _Reply:
            try:
                return self._post_request(server, request, reply_type, timeout_seconds)
            finally:
                call.end_time = time.monotonic()

        def start_calls(servers: Set[str]) -> None:
            for server in sorted(servers):
                calls[server] = _Call(time.monotonic() + timeout_seconds)
                race.start_call(server, partial(call_server, server, calls[server]))

        while True:
            placement, replies, errors = pool.members.placement, dict[str, _Reply](), list[FedmatchError]()
            holders, is_sufficient = placement.get_holders(self._key), False
            race, deferred = Race[_Reply](is_concurrent=len(holders) > 1), frozenset(filter(self._is_overdue, holders))
            start_calls(holders - deferred)
            end_time = time.monotonic() + _GRACE_SECONDS if deferred else None
            while (ended := race.take_result(end_time)) or (deferred and not is_sufficient):
                if ended is None:
                    start_calls(deferred)
                    deferred, end_time = frozenset(), None
                    continue
                server, result, _ = ended
                if isinstance(result, FedmatchError):
                    errors.append(result)
                elif isinstance(result, Exception):
                    raise result
                else:
                    replies[server] = result
                if is_sufficient != (not find_gap()):  # A late reply can show a version with other sites.
                    is_sufficient = not is_sufficient
                    end_time = time.monotonic() + _GRACE_SECONDS if is_sufficient or deferred else None
            self._abandoned_calls |= {server: calls[server] for server in race.start_times}
            if not replies and pool.members.placement is placement:
                pool.fetch_membership(holders)
            if pool.members.placement is placement:
                if (cause := find_gap()) and not (tolerates_gap and has_majorities()):
                    raise combine_errors([UnavailableError(cause), *errors])
                return replies

    def _describe_gap(self, name: str, lists: Mapping[str, atlas_api.AtlasList], *others: AtlasRecord) -> str | None:
        replies = AtlasReplies(lists, self._get_groups())
        cause = replies.describe_gap(replies.get_history(name), others)
        return cause and f"the state of atlas {name} is not confirmed: {cause}"

    def read_atlas(self, name: str) -> AtlasReplies:
        """The history of `name` has every proposal and command that was confirmed before the call."""
        request, describe_gap = atlas_api.GetAtlases(name), partial(self._describe_gap, name)
        lists = self._ask_servers(request, atlas_api.AtlasList, _READ_SECONDS, describe_gap)
        return AtlasReplies(lists, self._get_groups())

    def read_atlases(self) -> AtlasReplies:
        """Return all atlases, the removed ones included. The caller has to check each with `describe_gap`."""

        def describe_gap(lists: Mapping[str, atlas_api.AtlasList]) -> str | None:
            replies = AtlasReplies(lists, self._get_groups())
            histories = replies.histories.values() or [AtlasHistory("")]
            return next(filter(None, map(replies.describe_gap, histories)), None)

        request = atlas_api.GetAtlases()
        lists = self._ask_servers(request, atlas_api.AtlasList, _READ_SECONDS, describe_gap, tolerates_gap=True)
        return AtlasReplies(lists, self._get_groups())

    def read_record(self, key: str) -> AtlasRecord:
        def describe_gap(replies: Mapping[str, list[AtlasRecord]]) -> str | None:
            return None if any(replies.values()) else f"no server that has answered holds {key}; repeat the command"

        replies = self._ask_servers(atlas_api.GetAtlasRecord(key), list[AtlasRecord], _WRITE_SECONDS, describe_gap)
        return reduce(AtlasRecord.merge, chain(*replies.values()))

    def relay_request(self, site: str, request: ComputePopulations) -> atlas_api.SiteReply:
        """Return the reply of `site`, through the first server that reaches it."""
        pool, errors = self._pool, list[FedmatchError]()
        reply_type: Any = atlas_api.SiteReply
        holders = pool.members.placement.get_holders(self._key)
        for server in sorted(holders, key=lambda name: self._is_overdue(name) or pool.is_avoided(name)):
            try:
                reply: atlas_api.SiteReply = self._post_request(
                    server, atlas_api.RelayToSite(site, request), reply_type, _READ_SECONDS
                )
            except UnavailableError as error:
                errors.append(error)
            else:
                return reply
        raise combine_errors(errors)

    def store_at_servers(self, records: tuple[AtlasRecord, ...] = (), progress: AtlasProgress | None = None) -> None:
        """Return once most servers have stored the arguments. That needs no site."""
        self._ask_servers(atlas_api.StoreAtlas(records, progress), atlas_api.AtlasStored, _WRITE_SECONDS)

    def _describe_missing_copies(self, record: AtlasRecord, nodes: Set[str], retired_sites: Set[str]) -> str | None:
        sites, groups = record.header.run_digests.keys() - retired_sites, self._get_groups()
        # The request of a run between two absent sites has no other copies than those of the servers.
        has_absent_pair = any(nodes.isdisjoint(run.request.sites) for run in record.runs)
        if all(is_atlas_write_quorum(nodes, sites, g) and (nodes >= g or not has_absent_pair) for g in groups):
            return None
        return f"it has not been stored by {', '.join(sorted(sites.union(*groups) - nodes))}"

    def confirm_record(self, record: AtlasRecord) -> AtlasHistory:
        """Write `record`, and return the history from a read that started while a write quorum held it.

        The first node may have lost the record before the last stored it. A node therefore counts only if it answers
        the read with the epoch in which it stored the record.
        """
        name, copies, retired_sites = record.header.name, set[tuple[str, str]](), set[str]()

        def describe_write_gap(replies: Mapping[str, atlas_api.AtlasStored]) -> str | None:
            retired_sites.update(*(reply.retired_sites for reply in replies.values()))
            nodes = {node for reply in replies.values() for node in reply.epochs[record.key]}
            return self._describe_missing_copies(record, nodes, retired_sites)

        def describe_read_gap(lists: Mapping[str, atlas_api.AtlasList]) -> str | None:
            nodes = {node for reply in lists.values() for node, _ in copies & reply.epochs.items()}
            others = [record] if any(not proposal.is_decided for proposal in record.proposals) else []
            return self._describe_missing_copies(record, nodes, retired_sites) or self._describe_gap(
                name, lists, *others
            )

        write, read = atlas_api.StoreAtlas((record,)), atlas_api.GetAtlases(name, record.key)
        for _ in range(_CONFIRMATION_ATTEMPT_COUNT):
            replies = self._ask_servers(write, atlas_api.AtlasStored, _WRITE_SECONDS, describe_write_gap)
            copies = {item for reply in replies.values() for item in reply.epochs[record.key].items()}
            lists = self._ask_servers(read, atlas_api.AtlasList, _READ_SECONDS, describe_read_gap, tolerates_gap=True)
            if (cause := describe_read_gap(lists)) is None:
                return AtlasReplies(lists, self._get_groups()).get_history(name)
        raise UnavailableError(cause)
