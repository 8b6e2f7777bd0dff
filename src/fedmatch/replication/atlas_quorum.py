"""The catch-up rule of `quorum.py` for a version of an atlas, which has any number of sites instead of two.

Most servers confirm every write, so no site has to answer a read. docs/replication.md has the argument.
"""

from collections.abc import Collection, Mapping, Set

from fedmatch.protocol.messages import AtlasParts, Level
from fedmatch.protocol.placement import COPY_COUNT, Group
from fedmatch.replication.quorum import describe_missing_pulls, has_majority, intersects_majorities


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


def describe_atlas_catch_up(
    link_levels: Mapping[str, Mapping[str, Level]], sites: Set[str], servers: Group, *, needs_all_sites: bool = False
) -> str | None:
    """Return why the servers that have replied with `link_levels` are no read quorum for `sites`, or None."""
    missing_pulls = {server: [site for site in sites if not links.get(site)] for server, links in link_levels.items()}
    levels = {
        server: Level.NONE if needs_all_sites and missing_pulls[server] else get_atlas_level(links, sites)
        for server, links in link_levels.items()
    }
    if is_atlas_read_quorum(levels, servers):
        return None
    causes = [f"{server} has not answered" for server in sorted(servers - link_levels.keys())]
    return "; ".join([*causes, describe_missing_pulls(missing_pulls)])


def describe_part_gap(replies: Mapping[str, AtlasParts], sites: Set[str], groups: Collection[Group]) -> str | None:
    """Return why `replies` may lack a confirmed command of a version that has `sites`, or None."""
    servers, link_levels = Group().union(*groups), {server: reply.link_levels for server, reply in replies.items()}
    if not all(intersects_majorities(replies.keys(), group) for group in groups):
        names = ", ".join(sorted(servers - replies.keys()))
        return f"these of its servers have not answered, or have to be upgraded: {names}"
    retired_sites = frozenset[str]().union(*(reply.retired_sites for reply in replies.values()))
    return describe_atlas_catch_up(link_levels, sites - retired_sites, servers)
