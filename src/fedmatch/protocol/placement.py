"""Which servers hold a run's record or a site's withdrawals: three neighbours on a consistent-hash ring.

Adding or removing a server changes at most one member of any group, and a lookup is a binary search.
"""

import bisect
import hashlib
from collections.abc import Iterable
from functools import cached_property, lru_cache

from fedmatch.protocol.versions import compute_digest

COPY_COUNT = 3
KEY_LENGTH = 8
"""Only this many leading characters of a run id count, so an abbreviated id finds the run's servers too."""
_POINTS_PER_SERVER = 64
"""The standard deviation of a server's share is 1 / sqrt(COPY_COUNT * _POINTS_PER_SERVER), or 7%."""

Group = frozenset[str]


def get_site_key(site: str) -> str:
    """Return the key under which the withdrawals of `site` are placed. That of a run is its id."""
    return compute_digest(site.encode())


SCANNED_RUN_COUNT = 1 << 15
"""The size of a cache by run id. A scheduling pass scans all unfinished runs, and would miss a smaller one for each."""


class _Ring:
    def __init__(self, servers: Group) -> None:
        self._servers = servers
        points = []
        for server in servers if len(servers) > COPY_COUNT else ():
            digits = hashlib.shake_128(server.encode()).hexdigest(_POINTS_PER_SERVER * KEY_LENGTH // 2)
            points += [(digits[start : start + KEY_LENGTH], server) for start in range(0, len(digits), KEY_LENGTH)]
        self._points = sorted(points)
        self.get_group = lru_cache(maxsize=SCANNED_RUN_COUNT)(self._find_group)

    def _find_group(self, key: str) -> Group:
        if not self._points:
            return self._servers
        index, group = bisect.bisect_left(self._points, (key[:KEY_LENGTH], "")), set[str]()
        while len(group) < COPY_COUNT:
            group.add(self._points[index % len(self._points)][1])
            index += 1
        return frozenset(group)

    def list_keys(self) -> list[str]:
        """Return the last key of every interval that has one group."""
        return [key for key, _ in self._points] or [""]


_get_ring = lru_cache(maxsize=8)(_Ring)


class Placement:
    """During a change of servers, a key has a group among `servers` and one among `previous_servers`."""

    def __init__(
        self, servers: Iterable[str], previous_servers: Iterable[str] = (), lost_servers: Iterable[str] = ()
    ) -> None:
        self.servers, self.previous_servers = frozenset(servers), frozenset(previous_servers)
        self.all_servers = self.servers | self.previous_servers
        self.live_servers = self.all_servers.difference(lost_servers)
        """All but those that leave without answering."""
        self._rings = [_get_ring(names) for names in (self.servers, self.previous_servers) if names]

    @property
    def is_partitioned(self) -> bool:
        return len(self.all_servers) > COPY_COUNT

    @cached_property
    def digest(self) -> str:
        return compute_digest(" ".join(sorted(self.servers)).encode())[:16]

    def get_groups(self, key: str) -> tuple[Group, ...]:
        """Return the new group and, during a change, the old one."""
        return tuple(ring.get_group(key) for ring in self._rings)

    def get_quorum_groups(self, key: str) -> list[Group]:
        """Return the groups in each of which a write needs a quorum."""
        return [servers for group in self.get_groups(key) if (servers := group & self.live_servers)]

    def get_holders(self, key: str) -> Group:
        return frozenset.union(*self.get_groups(key)) & self.live_servers if self.is_partitioned else self.live_servers

    @cached_property
    def distinct_groups(self) -> frozenset[tuple[Group, ...]]:
        """Every result that `get_groups` can have."""
        return frozenset(self.get_groups(key) for ring in self._rings for key in ring.list_keys())

    @cached_property
    def sources(self) -> dict[str, set[str]]:
        """For each server that has to copy records in the change, the servers that have held them so far."""
        sources: dict[str, set[str]] = {}
        for groups in self.distinct_groups:
            for server in _select_copy_targets(groups):
                sources.setdefault(server, set()).update(groups[-1] - {server})
        return sources

    def get_new_holders(self, key: str) -> Group:
        groups = self.get_groups(key)
        return groups[0] - groups[-1]

    def get_copy_targets(self, key: str) -> Group:
        return _select_copy_targets(self.get_groups(key))


def _select_copy_targets(groups: tuple[Group, ...]) -> Group:
    """If no new holder replaces a leaving one, those that stay may lack a write that only it has confirmed."""
    return groups[0] if len(groups[0]) < len(groups[-1]) else groups[0] - groups[-1]
