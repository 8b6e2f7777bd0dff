"""The catch-up rule: which nodes confirm a write, and which a node must hear from before it answers or sends.

The holders of a run's record are its two sites and its servers; those of a withdrawal are the servers of its
site. A write quorum is a majority of the holders, or all the servers. A read quorum is at least half of the holders,
or all the servers. Both include a server, so every read quorum intersects every write quorum.

A holder whose disk is empty or restored is no member of a read quorum until it has caught up. While the servers
change, a quorum is needed in both the old and the new group; see `placement.py`.
"""

from collections.abc import Collection, Iterable, Set

from fedmatch.protocol.records import OutcomeStage, RunRecord


def _is_quorum(nodes: Set[str], sites: Collection[str], servers: Collection[str], min_count: int) -> bool:
    server_count, site_count = (sum(name in nodes for name in names) for names in (servers, sites))
    return server_count > 0 and (server_count == len(servers) or server_count + site_count >= min_count)


def is_write_quorum(nodes: Set[str], sites: Collection[str], groups: Iterable[Collection[str]]) -> bool:
    """Return whether a write that `nodes` have stored is confirmed, if its holders are `sites` and `groups`."""
    return all(_is_quorum(nodes, sites, group, (len(sites) + len(group)) // 2 + 1) for group in groups)


def is_read_quorum(nodes: Set[str], sites: Collection[str], groups: Iterable[Collection[str]]) -> bool:
    """Return whether `nodes` together know every confirmed write whose holders are `sites` and `groups`."""
    return all(_is_quorum(nodes, sites, group, (len(sites) + len(group) + 1) // 2) for group in groups)


def list_informed_sites(record: RunRecord, has_protein_site: bool) -> tuple[str, ...]:
    """Return the sites that can count for `record`. The RNA site is not told when its copied outcome is settled."""
    is_uncertain = record.outcome_stage == OutcomeStage.COPIED and not has_protein_site
    return (record.request.protein_site,) if is_uncertain else record.request.sites
