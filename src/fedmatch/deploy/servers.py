"""Adds servers to a running consortium and removes them.

1. Every server stores a joint membership, under which a quorum is needed among both the old and the new servers.
2. Each server copies the records that it gains from those that have held them.
3. Every server stores the final membership.

The joint membership is safe for any length of time, so an interrupted change can be repeated or replaced by another.
"""

import time
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.authority import lock_authority
from fedmatch.pki.signatures import sign_as_authority
from fedmatch.protocol import api
from fedmatch.protocol.messages import Cursor, Membership, Page
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.servers import ServerPool

_COPY_SECONDS = 60.0
_COPY_THREAD_COUNT = 16
_CONNECT_SECONDS = 3.0
"""Running sites redial within about 2 s."""
_POLL_SECONDS = 0.2


class ServerEntry(msgspec.Struct, frozen=True):
    name: str
    url: str
    state: Literal["member", "joining", "leaving"]
    is_reachable: bool


def _read_views(pool: ServerPool) -> dict[str, api.MembershipView]:
    """Return the view of each server that answers, after `pool` has adopted the newest membership."""
    while True:
        known = pool.members.membership
        views, _ = pool.broadcast_request(pool.names, known, api.MembershipView, api.MEMBERSHIP_PATH)
        for view in views.values():
            pool.members.adopt_membership(view.membership)
        if pool.members.membership == known:
            return views


def list_servers(directory: Path) -> list[ServerEntry]:
    pool = ServerPool(directory)
    views, placement, entries = _read_views(pool), pool.members.placement, []
    for name, address in pool.members.addresses.items():
        entry = ServerEntry(name, address.url, "member" if name in placement.servers else "leaving", name in views)
        is_joining = placement.previous_servers and name not in placement.previous_servers
        entries.append(replace(entry, state="joining") if is_joining else entry)
    return entries


def list_absent_sites(directory: Path) -> list[str]:
    """Return the sites that connect to no server within `_CONNECT_SECONDS`, and so may have missed a change."""
    pool, deadline = ServerPool(directory), time.monotonic() + _CONNECT_SECONDS
    while True:
        overviews, _ = pool.broadcast_request(pool.names, api.GetOverview(), api.Overview)
        sites = [site for overview in overviews.values() for site in overview.sites]
        names = {site.name for site in sites} - {site.name for site in sites if site.is_connected}
        is_expired = time.monotonic() >= deadline
        if overviews and (is_expired or not names):
            return sorted(names)
        if is_expired:
            raise UnavailableError(
                "the change is complete, but no server has said which sites are connected; keep the removed servers "
                "running until every site has connected to a current one"
            )
        time.sleep(_POLL_SECONDS)


def _read_membership(pool: ServerPool, added: Collection[str]) -> Membership:
    """Before the first change, the servers are those that the sites dial; node.toml may already list `added`."""
    views = _read_views(pool)
    if pool.members.membership.version:
        return pool.members.membership
    addresses = pool.members.addresses
    configured = {name for view in views.values() for name in view.configured_servers}
    names = configured.difference(added) or configured or addresses.keys() - added
    if unknown := sorted(names - addresses.keys()):
        raise InputError(f"the sites use {', '.join(unknown)}, which node.toml must list until this change is complete")
    return Membership(servers={name: address.url for name, address in addresses.items() if name in names})


def _plan_change(current: Membership, added: Sequence[ServerAddress], removed: Collection[str]) -> Membership:
    previous = current.previous_servers or current.servers
    urls = previous | current.servers
    if unknown := sorted(set(removed) - urls.keys()):
        raise InputError(f"cannot remove {', '.join(unknown)}: the servers are {', '.join(urls)}")
    for server in added:
        if server.name in removed or urls.setdefault(server.name, server.url) != server.url:
            raise InputError(f"the name {server.name} is in use; a server with another address needs a new name")
    names = [name for name in (*current.servers, *(server.name for server in added)) if name not in removed]
    if not names:
        raise InputError("the consortium needs at least one server")
    return Membership(servers={name: urls[name] for name in names}, previous_servers=previous)


def _send_membership(pool: ServerPool, membership: Membership, change: Membership) -> set[str]:
    """Return the leaving servers of `change` that have not stored `membership`. All others must."""
    names = change.previous_servers | change.servers
    views, errors = pool.broadcast_request(names, membership, api.MembershipView, api.MEMBERSHIP_PATH)
    replies = (pool.members.membership, *(view.membership for view in views.values()))
    if other := next((reply for reply in replies if reply.encode_body() != membership.encode_body()), None):
        pool.members.adopt_membership(other)
        raise InputError("another command has changed the servers meanwhile; `fedmatch cluster servers` lists them")
    if missing := sorted(change.servers.keys() - views.keys()):
        raise UnavailableError(
            f"every server that stays must run this release and answer; start, upgrade or remove {', '.join(missing)}: "
            + "; ".join(map(str, errors))
        )
    return names.keys() - views.keys()


def _sign_membership(pool: ServerPool, authority_directory: Path, membership: Membership) -> Membership:
    membership = replace(membership, signature=sign_as_authority(authority_directory, membership.encode_body()))
    pool.members.adopt_membership(membership)
    return membership


def _copy_records(pool: ServerPool, joint: Membership, sources: Mapping[str, set[str]], target: str) -> None:
    for source in sorted(sources[target].difference(joint.lost_servers)):
        page = Page((), Cursor(), is_last=False)
        while not page.is_last:
            request = api.CopyRecords(joint.version, source, page.cursor)
            page = pool.post_request(target, request, Page, _COPY_SECONDS, api.MEMBERSHIP_PATH)


def change_servers(
    directory: Path, authority_directory: Path, added: Sequence[ServerAddress] = (), removed: Collection[str] = ()
) -> Membership:
    """Return the joint membership of the completed change. `directory` holds a researcher's credentials."""
    pool = ServerPool(directory)
    with lock_authority(authority_directory):
        change = _plan_change(_read_membership(pool, {server.name for server in added}), added, removed)
        for address in (*pool.members.addresses.values(), *added):
            pool.add_endpoint(address)
        lost_servers = _send_membership(pool, pool.members.membership, change)
        if change.previous_servers.keys() <= lost_servers:
            raise UnavailableError(
                "no current server answers, so no node would learn of the change; start one, even with an empty disk"
            )
        # The time keeps versions distinct, also if the only server that stored an interrupted change is down. The
        # version after a joint one is reserved for its final one, so that a delayed command replaces no later change.
        version = max(pool.members.membership.version + 2, int(1000 * time.time()))
        joint = replace(change, version=version, lost_servers=tuple(sorted(lost_servers)))
        joint = _sign_membership(pool, authority_directory, joint)
        reachable = {name: url for name, url in change.previous_servers.items() if name not in lost_servers}
        change = replace(change, previous_servers=reachable)
        try:
            _send_membership(pool, joint, change)
            sources = pool.members.placement.sources
            with ThreadPoolExecutor(_COPY_THREAD_COUNT) as executor:
                list(executor.map(partial(_copy_records, pool, joint, sources), sources))
            final = _sign_membership(pool, authority_directory, Membership(version + 1, change.servers))
            _send_membership(pool, final, change)
        except UnavailableError as error:
            raise UnavailableError(
                f"the change is incomplete; complete it with `fedmatch cluster change-servers`: {error}"
            ) from error
    return joint
