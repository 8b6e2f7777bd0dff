"""A server's view of the consortium's servers."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import lru_cache

from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Membership
from fedmatch.protocol.placement import Placement
from fedmatch.transport.membership import MembershipStore

_share_names: Callable[[tuple[str, ...]], frozenset[str]] = lru_cache(maxsize=16)(frozenset)
"""Equal lists become one object, which is compared by its identity."""


class Members:
    """Until the operator has signed a list, the servers are those that most sites have in their node.toml."""

    def __init__(self, server: str, store: MembershipStore) -> None:
        self._server, self._store, self.directory = server, store, store.directory
        self._site_lists: dict[str, frozenset[str]] = {}
        self._configured_servers: frozenset[str] = frozenset()
        self._configured_placement = Placement([server])
        self._lock = asyncio.Lock()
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
        return self._configured_servers

    def set_configured_servers(self, site: str, names: tuple[str, ...]) -> None:
        if names and (site_servers := _share_names(names)) != self._site_lists.get(site):
            self._site_lists[site] = site_servers
            counts = Counter(self._site_lists.values())
            ((servers, count),) = counts.most_common(1)
            if count > counts[self._configured_servers]:
                self._configured_servers, self._configured_placement = servers, Placement(servers)

    def describe_conflict(self, site: str) -> str | None:
        """Return why `site` counts for no quorum, if it places runs on other servers than the other sites do."""
        servers = self._site_lists.get(site, self._configured_servers)
        if self.membership.version or servers is self._configured_servers or servers == self._configured_servers:
            return None
        return (
            f"the node.toml of site {site} lists the servers {', '.join(sorted(servers))}, but other sites list "
            f"{', '.join(sorted(self._configured_servers))}; make them equal, or run `fedmatch cluster change-servers`"
        )

    async def adopt_membership(self, membership: Membership) -> Membership:
        """Store `membership` if it is newer, and return the newest."""
        if membership.version < self.membership.version:
            return self.membership
        async with self._lock:
            try:
                await asyncio.to_thread(self._store.adopt_membership, membership)
            except OSError as error:
                raise UnavailableError(f"server {self._server} cannot store the list: {error.strerror}") from error
            finally:
                self.on_change()
        return self.membership
