"""The catch-up rule: which nodes confirm a write or a status, and which together know all that has been confirmed.

No disk can show that it is current, so only what a process has pulled since its start counts, by its `Level`.
docs/replication.md has the argument.
"""

from collections.abc import Collection, Iterable, Mapping, Set

from fedmatch.protocol.messages import Level


def is_write_quorum(nodes: Set[str], sites: Collection[str], groups: Iterable[Set[str]]) -> bool:
    """Return whether `nodes` include, for each of `groups`, a server and both `sites`, or all servers and one site."""
    site_count = sum(site in nodes for site in sites)
    return site_count > 0 and all(nodes & group if site_count == len(sites) else nodes >= group for group in groups)


def is_read_quorum(levels: Mapping[str, Level], sites: Collection[str], servers: Collection[str]) -> bool:
    """Return whether nodes with `levels`, which have all replied after the request, know every confirmed write."""
    sides = [[levels.get(name, Level.NONE) for name in names] for names in (sites, servers)]
    return any(min(side) >= Level.DIRECT for side in sides) or all(max(side) >= Level.TRANSITIVE for side in sides)


def is_report_quorum(nodes: Set[str], sites: Collection[str], servers: Set[str]) -> bool:
    """Return whether a status may show what `nodes` hold: a server and both `sites`, or most servers and one site."""
    site_count = sum(site in nodes for site in sites)
    return bool(nodes & servers) if site_count == len(sites) else site_count > 0 and has_majority(nodes, servers)


def is_status_quorum(levels: Mapping[str, Level], sites: Collection[str], servers: Set[str]) -> bool:
    """Like `is_read_quorum`, but the nodes also know everything that a report quorum has held."""
    if any(min(levels.get(name, Level.NONE) for name in names) >= Level.DIRECT for names in (sites, servers)):
        return True
    nodes = {name for name, level in levels.items() if level >= Level.TRANSITIVE}
    return not nodes.isdisjoint(sites) and intersects_majorities(nodes, servers)


def has_majority(nodes: Set[str], group: Set[str]) -> bool:
    return 2 * len(nodes & group) > len(group)


def intersects_majorities(nodes: Set[str], group: Set[str]) -> bool:
    return not has_majority(group - nodes, group)


def describe_missing_pulls(missing_pulls: Mapping[str, Iterable[str]]) -> str:
    """Return the cause of a missing quorum and its remedy, given the peers that each node has not pulled."""
    lists = {node: ", ".join(sorted(peers)) for node, peers in sorted(missing_pulls.items())}
    causes = [f"{node} has not caught up with {peers}" for node, peers in lists.items() if peers]
    return "; ".join(
        [*causes, "start the absent nodes, or remove a lost server with `fedmatch cluster change-servers`"]
    )


def extend_set(names: frozenset[str], additions: Set[str]) -> frozenset[str]:
    """An unchanged set keeps its identity, which saves its copy and makes later comparisons free."""
    return names if additions <= names else names | additions


class PullHistory:
    """The peers that a process has pulled, and the nodes that each of them had pulled by then."""

    def __init__(self) -> None:
        self.peers: frozenset[str] = frozenset()
        self._trusted_peers: set[str] = set()
        self._peer_sets: dict[str, set[frozenset[str]]] = {}
        """A peer's sets are not united, because they may come from different processes."""

    def add_trusted_peer(self, peer: str) -> None:
        """Count `peer` as pulled at level 1 for every run."""
        self.peers |= {peer}
        self._trusted_peers.add(peer)

    def add_pull(self, peer: str, pulled_peers: frozenset[str] | None) -> None:
        pulled, earlier_sets = pulled_peers or frozenset(), self._peer_sets.get(peer, set())
        if not any(pulled <= earlier for earlier in earlier_sets):
            self._peer_sets[peer] = {pulled, *(earlier for earlier in earlier_sets if not earlier <= pulled)}
            self.peers |= {peer}

    def remove_peer(self, peer: str) -> None:
        self.peers -= {peer}
        self._trusted_peers.discard(peer)
        self._peer_sets.pop(peer, None)

    def get_link_level(self, peer: str, siblings: Collection[str]) -> Level:
        """Return this node's level if `peer` were its only peer. `siblings` are the run's holders of its own role."""
        if peer in self._trusted_peers or any(pulled.issuperset(siblings) for pulled in self._peer_sets.get(peer, ())):
            return Level.TRANSITIVE
        return Level(peer in self.peers)

    def get_level(self, peers: Iterable[str], siblings: Collection[str]) -> Level:
        return min(self.get_link_level(peer, siblings) for peer in peers)

    def select_partners(self, site: str, servers: Set[str], candidates: frozenset[str]) -> frozenset[str]:
        """Return the `candidates` for whose runs `site`, which has this history, is at level 2."""
        for server in servers - self._trusted_peers:
            if not candidates:
                break
            shared_sets = (candidates & sites for sites in self._peer_sets.get(server, ()) if site in sites)
            candidates = frozenset[str]().union(*shared_sets)
        return candidates
