"""A server's view of the consortium's servers."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Membership
from fedmatch.protocol.placement import Placement
from fedmatch.transport.membership import MembershipStore


class Members:
    """Until the operator has signed a list, the servers are those that the sites have in their node.toml."""

    def __init__(self, server: str, store: MembershipStore) -> None:
        self._server, self._store, self.directory = server, store, store.directory
        self._site_lists: dict[str, tuple[str, ...]] = {}
        self._list_counts = Counter[tuple[str, ...]]()
        self._configured_placement = Placement([server])
        self._lock = asyncio.Lock()
        self.on_lost_source: Callable[[Membership], Awaitable[None]] = lambda membership: asyncio.sleep(0)
        """Called before a membership applies in which this server gains the records of an unreachable one."""
        self.on_change: Callable[[], None] = lambda: None

    @property
    def membership(self) -> Membership:
        return self._store.membership

    @property
    def placement(self) -> Placement:
        return self._store.placement if self.membership.version else self._configured_placement

    def is_holder(self, run_id: str) -> bool:
        return self._server in self.placement.get_holders(run_id)

    def list_configured_servers(self) -> frozenset[str]:
        return frozenset(server for servers in +self._list_counts for server in servers)

    def set_configured_servers(self, site: str, servers: tuple[str, ...]) -> None:
        if servers != (previous := self._site_lists.get(site, ())):
            self._site_lists[site] = servers
            self._list_counts.update({servers: 1, previous: -1})
            self._configured_placement = Placement({self._server, *self.list_configured_servers()})

    async def adopt_membership(self, membership: Membership) -> Membership:
        """Store `membership` if it is newer, and return the newest."""
        if membership.version < self.membership.version:
            return self.membership
        async with self._lock:
            if self._store.is_newer(membership) and membership.lost_servers:
                sources = Placement(membership.servers, membership.previous_servers).sources
                if not sources.get(self._server, set()).isdisjoint(membership.lost_servers):
                    await self.on_lost_source(membership)
            try:
                await asyncio.to_thread(self._store.adopt_membership, membership)
            except OSError as error:
                raise UnavailableError(f"server {self._server} cannot store the list: {error.strerror}") from error
            finally:
                self.on_change()
        return self.membership
