"""Reads and writes a researcher's atlases at most of the three servers that hold them."""

import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial, reduce
from itertools import chain
from typing import Any, TypeVar

from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol import atlas_api
from fedmatch.protocol.atlas import AtlasRecord, get_researcher_key
from fedmatch.protocol.messages import ComputePopulations, Message
from fedmatch.replication.quorum import has_majority
from fedmatch.transport.race import Race
from fedmatch.transport.servers import ServerPool, combine_errors

_READ_SECONDS, _WRITE_SECONDS = 12.0, 60.0
_GRACE_SECONDS = 1.0
"""The last server may reach more sites than the others, but may also hang."""
_Reply = TypeVar("_Reply")


def _rank_view(view: atlas_api.AtlasView) -> tuple[object, ...]:
    """The record only grows, and so does the progress of a version, so the highest rank is the most recent view."""
    status = view.status
    stops = status.state == "removed", status.state == "cancelled", status.is_terminal
    progress = sum(run.is_terminal for run in status.runs), sum(bool(run.notice) for run in status.runs)
    return view.keys[-1], *stops, *progress, -len(status.waiting_for), status.state == "paused", bool(status.reason)


class AtlasServers:
    def __init__(self, pool: ServerPool, researcher: str) -> None:
        self._pool, self._key = pool, get_researcher_key(researcher)

    def _has_quorum(self, replies: Mapping[str, object]) -> bool:
        """A server that has not caught up may have lost a write, so it counts only if all the others answer too."""
        current = {
            name for name, reply in replies.items() if not isinstance(reply, atlas_api.AtlasList) or reply.is_caught_up
        }
        groups = self._pool.members.placement.get_quorum_groups(self._key)
        return all(has_majority(current, group) or replies.keys() >= set(group) for group in groups)

    def _ask_quorum(
        self,
        request: Message,
        reply_type: type[_Reply],
        timeout_seconds: float,
        is_useful: Callable[[_Reply], bool] = lambda _: True,
    ) -> list[_Reply]:
        """Ask all holders. Once a quorum has answered and a reply `is_useful`, wait only briefly for the others."""
        pool = self._pool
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
                if end_time is None and self._has_quorum(replies) and any(map(is_useful, replies.values())):
                    end_time = time.monotonic() + _GRACE_SECONDS
            if pool.members.placement is not placement:
                continue
            if self._has_quorum(replies):
                return list(replies.values())
            names = ", ".join(sorted(holders - replies.keys()))
            cause = f"too many of the servers that hold your atlases have not answered: {names}"
            if has_majority(replies.keys(), holders):
                cause += "; the others have not heard from every site since their start"
            raise combine_errors([UnavailableError(cause), *errors])

    def read_views(self, name: str | None = None) -> list[atlas_api.AtlasView]:
        """Return the atlas `name` if it exists, or all atlases, the removed ones included."""
        views: dict[str, list[atlas_api.AtlasView]] = {}
        for reply in self._ask_quorum(atlas_api.GetAtlases(name), atlas_api.AtlasList, _READ_SECONDS):
            for view in reply.views:
                views.setdefault(view.status.name, []).append(view)
        return [
            atlas_api.AtlasView(
                tuple(sorted({key for view in copies for key in view.keys})), max(copies, key=_rank_view).status
            )
            for copies in views.values()
        ]

    def read_record(self, key: str) -> AtlasRecord:
        replies = self._ask_quorum(atlas_api.GetAtlasRecord(key), list[AtlasRecord], _WRITE_SECONDS, bool)
        if not (copies := list(chain(*replies))):
            raise UnavailableError(f"none of the servers that have answered holds atlas {key}; repeat the command")
        return reduce(AtlasRecord.merge, copies)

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

    def write_records(self, records: Sequence[AtlasRecord]) -> None:
        """Return once most of the servers have stored `records`, and at least one site its part of the last."""
        if not any(self._ask_quorum(atlas_api.StoreAtlas(tuple(records)), set[str], _WRITE_SECONDS, bool)):
            raise UnavailableError("no site of the atlas has stored it yet")


def _explain_missing_endpoint(error: FedmatchError) -> FedmatchError:
    """The endpoint itself never replies with 404."""
    is_outdated = isinstance(error, NotFoundError)
    return UnavailableError("a server has an older release of fedmatch and must be upgraded") if is_outdated else error
