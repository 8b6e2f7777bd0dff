"""Reads and writes a researcher's atlases at as many of their servers as `replication.atlas_quorum` requires."""

import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial, reduce
from itertools import chain
from typing import Any, TypeVar

from fedmatch.atlas.replies import AtlasReplies
from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol import atlas_api
from fedmatch.protocol.atlas import AtlasRecord, get_researcher_key
from fedmatch.protocol.messages import ComputePopulations, Message
from fedmatch.protocol.placement import Group
from fedmatch.replication.atlas_quorum import is_atlas_write_quorum
from fedmatch.replication.quorum import has_majority
from fedmatch.transport.race import Race
from fedmatch.transport.servers import ServerPool, combine_errors

_READ_SECONDS, _WRITE_SECONDS = 12.0, 60.0
_GRACE_SECONDS = 1.0
"""The last server may reach more sites than the others, but may also hang."""
_READ_ATTEMPT_COUNT = 4
"""A version can end, or gain a command, between the replies of two servers."""
_Reply = TypeVar("_Reply")


class AtlasServers:
    def __init__(self, pool: ServerPool, researcher: str) -> None:
        self._pool, self._key = pool, get_researcher_key(researcher)

    def _get_groups(self) -> list[Group]:
        return self._pool.members.placement.get_quorum_groups(self._key)

    def _ask_servers(
        self,
        request: Message,
        reply_type: type[_Reply],
        timeout_seconds: float,
        describe_gap: Callable[[Mapping[str, _Reply]], str | None],
    ) -> dict[str, _Reply]:
        """Ask all holders. Once most have answered and `describe_gap` returns None, wait only briefly for the rest."""
        pool = self._pool

        def find_gap() -> str | None:
            if all(has_majority(replies.keys(), group) for group in self._get_groups()):
                return describe_gap(replies)
            names = ", ".join(sorted(holders - replies.keys()))
            return f"too many of the servers that hold your atlases have not answered: {names}"

        while True:
            placement, replies, errors = pool.members.placement, dict[str, _Reply](), list[FedmatchError]()
            holders, end_time = placement.get_holders(self._key), None
            race = Race[_Reply](is_concurrent=len(holders) > 1)
            for server in sorted(holders):
                arguments = server, request, reply_type, timeout_seconds, atlas_api.ATLAS_PATH
                race.start_call(server, partial(pool.post_request, *arguments))
            while ended := race.take_result(end_time):
                server, result, _ = ended
                if isinstance(result, FedmatchError):
                    errors.append(_explain_missing_endpoint(result))
                elif isinstance(result, Exception):
                    raise result
                else:
                    replies[server] = result
                if end_time is None and not find_gap():
                    end_time = time.monotonic() + _GRACE_SECONDS
            if not replies and pool.members.placement is placement:
                pool.fetch_membership(holders)
            if pool.members.placement is placement:
                if cause := find_gap():
                    raise combine_errors([UnavailableError(cause), *errors])
                return replies

    def read_views(self, name: str | None = None) -> AtlasReplies:
        """Return the atlas `name` if it exists, or all atlases, the removed ones included.

        No later read can lack the version, a command or the end that a view shows.
        """

        def describe_gap(lists: Mapping[str, atlas_api.AtlasList]) -> str | None:
            cause = AtlasReplies(lists, self._get_groups()).describe_gap()
            return cause and f"the state of {f'atlas {name}' if name else 'your atlases'} is not confirmed: {cause}"

        for attempt_index in range(_READ_ATTEMPT_COUNT):
            lists = self._ask_servers(atlas_api.GetAtlases(name), atlas_api.AtlasList, _READ_SECONDS, describe_gap)
            replies = AtlasReplies(lists, self._get_groups())
            if not (views := replies.list_unreplicated_views()):
                return replies
            if attempt_index:  # The sites have not passed it on.
                self.write_records([self.read_record(view.keys[-1]) for view in views], are_runs_new=False)
        raise UnavailableError(f"too few nodes hold the state of atlas {views[0].status.name}; repeat the command")

    def read_record(self, key: str) -> AtlasRecord:
        def describe_gap(replies: Mapping[str, list[AtlasRecord]]) -> str | None:
            return None if any(replies.values()) else f"no server that has answered holds {key}; repeat the command"

        replies = self._ask_servers(atlas_api.GetAtlasRecord(key), list[AtlasRecord], _WRITE_SECONDS, describe_gap)
        return reduce(AtlasRecord.merge, chain(*replies.values()))

    def relay_request(self, site: str, request: ComputePopulations) -> atlas_api.SiteReply:
        """Return the reply of `site`, through the first server that reaches it."""
        pool, errors = self._pool, list[FedmatchError]()
        reply_type: Any = atlas_api.SiteReply
        for server in sorted(pool.members.placement.get_holders(self._key), key=pool.is_avoided):
            try:
                reply: atlas_api.SiteReply = pool.post_request(
                    server, atlas_api.RelayToSite(site, request), reply_type, _READ_SECONDS, atlas_api.ATLAS_PATH
                )
            except (UnavailableError, NotFoundError) as error:
                errors.append(_explain_missing_endpoint(error))
            else:
                return reply
        raise combine_errors(errors)

    def write_records(self, records: Sequence[AtlasRecord], *, are_runs_new: bool = True) -> None:
        """Return once a write quorum has stored each of `records`.

        Only a read afterwards confirms it, because the first server may have lost it before the last stored it.
        """

        def describe_gap(replies: Mapping[str, atlas_api.AtlasStored]) -> str | None:
            retired_sites = frozenset[str]().union(*(reply.retired_sites for reply in replies.values()))
            for record in records:
                nodes = set(replies).union(*(reply.copy_sites[record.key] for reply in replies.values()))
                sites, groups = record.header.run_digests.keys() - retired_sites, self._get_groups()
                # The request of a run between two absent sites has no other copies than those of the servers.
                has_absent_pair = are_runs_new and any(nodes.isdisjoint(run.request.sites) for run in record.runs)
                if not all(
                    is_atlas_write_quorum(nodes, sites, group) and (nodes >= group or not has_absent_pair)
                    for group in groups
                ):
                    return f"it has not been stored by {', '.join(sorted(sites.union(*groups) - nodes))}"
            return None

        self._ask_servers(atlas_api.StoreAtlas(tuple(records)), atlas_api.AtlasStored, _WRITE_SECONDS, describe_gap)


def _explain_missing_endpoint(error: FedmatchError) -> FedmatchError:
    """The endpoint itself never replies with 404."""
    is_outdated = isinstance(error, NotFoundError)
    return UnavailableError("a server has an older release of fedmatch and must be upgraded") if is_outdated else error
