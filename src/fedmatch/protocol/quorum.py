"""The catch-up rule: which nodes confirm a write, and which together know every confirmed write.

No disk can show that it is current, so only what a process has pulled since its start counts. For a run, a node has
level 1 once it has pulled all its peers: a site the run's servers, and a server both sites. It has level 2 once it has
pulled them after they had reached level 1. docs/replication.md has the argument.
"""

from collections.abc import Collection, Iterable, Mapping, Set

from fedmatch.protocol.messages import Page


def is_write_quorum(nodes: Set[str], sites: Collection[str], groups: Iterable[Set[str]]) -> bool:
    """Return whether `nodes` include, for each of `groups`, a server and both `sites`, or all servers and one site."""
    site_count = sum(site in nodes for site in sites)
    return site_count > 0 and all(nodes & group if site_count == len(sites) else nodes >= group for group in groups)


def is_read_quorum(levels: Mapping[str, int], sites: Collection[str], servers: Collection[str]) -> bool:
    """Return whether nodes with `levels`, which have all replied after the request, know every confirmed write."""
    sides = [[levels.get(name, 0) for name in names] for names in (sites, servers)]
    return any(min(side) >= 1 for side in sides) or all(max(side) >= 2 for side in sides)


def has_majority(nodes: Set[str], group: Set[str]) -> bool:
    """Return whether `nodes` are most of `group`, and so can confirm a withdrawal that it holds."""
    return 2 * len(nodes & group) > len(group)


def is_report_quorum(nodes: Set[str], sites: Collection[str], servers: Set[str]) -> bool:
    """Return whether `nodes` may report rounds and notices. The two sides of a partition cannot both do so."""
    return all(site in nodes for site in sites) or has_majority(nodes, servers)


def intersects_majorities(nodes: Set[str], group: Set[str]) -> bool:
    return not has_majority(group - nodes, group)


def describe_missing_pulls(missing_pulls: Mapping[str, Iterable[str]]) -> str:
    """Return the cause of a missing quorum and its remedy, given the peers that each node has not pulled."""
    lists = {node: ", ".join(sorted(peers)) for node, peers in sorted(missing_pulls.items())}
    causes = [f"{node} has not caught up with {peers}" for node, peers in lists.items() if peers]
    return "; ".join(
        [*causes, "start the absent nodes, or remove a lost server with `fedmatch cluster change-servers`"]
    )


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

    def add_pull(self, peer: str, last_page: Page) -> None:
        pulled, earlier_sets = last_page.pulled_peers or frozenset(), self._peer_sets.get(peer, set())
        if not any(pulled <= earlier for earlier in earlier_sets):
            self._peer_sets[peer] = {pulled, *(earlier for earlier in earlier_sets if not earlier <= pulled)}
            self.peers |= {peer}

    def remove_peer(self, peer: str) -> None:
        self.peers -= {peer}
        self._trusted_peers.discard(peer)
        self._peer_sets.pop(peer, None)

    def get_link_level(self, peer: str, siblings: Collection[str]) -> int:
        """Return this node's level if `peer` were its only peer. `siblings` are the run's holders of its own role."""
        if peer in self._trusted_peers or any(pulled.issuperset(siblings) for pulled in self._peer_sets.get(peer, ())):
            return 2
        return int(peer in self.peers)

    def get_level(self, peers: Iterable[str], siblings: Collection[str]) -> int:
        return min(self.get_link_level(peer, siblings) for peer in peers)

    def select_partners(self, site: str, servers: Set[str], candidates: frozenset[str]) -> frozenset[str]:
        """Return the `candidates` for whose runs `site`, which has this history, is at level 2."""
        for server in servers - self._trusted_peers:
            candidates &= frozenset[str]().union(*(sites for sites in self._peer_sets.get(server, ()) if site in sites))
        return candidates
