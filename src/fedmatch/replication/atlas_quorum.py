"""The catch-up rule of `quorum.py` for a version of an atlas, which has any number of sites instead of two.

Most servers confirm every write, so no site has to answer a read. docs/replication.md has the argument.
"""

from collections.abc import Collection, Mapping, Set

from fedmatch.protocol.messages import Level
from fedmatch.protocol.placement import COPY_COUNT
from fedmatch.replication.quorum import has_majority, intersects_majorities


def is_atlas_write_quorum(nodes: Set[str], sites: Set[str], servers: Set[str]) -> bool:
    """Return whether `nodes` include most `servers` and half of the `sites`, or three servers and one site."""
    if len(nodes & servers) >= COPY_COUNT and nodes & sites:
        return True
    return has_majority(nodes, servers) and intersects_majorities(nodes, sites)


def get_atlas_level(link_levels: Mapping[str, Level], sites: Set[str]) -> Level:
    """Return a server's level. Most `sites` suffice for level 1, because they include one of each write quorum."""
    if all(link_levels.get(site) == Level.TRANSITIVE for site in sites):
        return Level.TRANSITIVE
    return Level(has_majority({site for site, level in link_levels.items() if level}, sites))


def is_atlas_read_quorum(levels: Mapping[str, Level], servers: Collection[str]) -> bool:
    """Return whether servers with `levels` know everything that a write quorum has held."""
    transitive = {server for server, level in levels.items() if level == Level.TRANSITIVE}
    return all(map(levels.get, servers)) or intersects_majorities(transitive, set(servers))
