"""Which server drives a run. Safety does not depend on it: it only prevents duplicate work."""

from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache

from fedmatch.protocol.placement import SCANNED_RUN_COUNT
from fedmatch.protocol.versions import compute_digest


def rank_servers(run_id: str, servers: Iterable[str]) -> list[str]:
    """Return `servers` in the rendezvous order of `run_id`."""
    return sorted(servers, key=lambda server: compute_digest(f"{run_id}/{server}".encode()))


# A server selects the owner of every unsettled run in every scheduling pass.
_rank_server_set = lru_cache(maxsize=SCANNED_RUN_COUNT)(rank_servers)


def get_fair_share(capacity: int) -> int:
    """Return how much of a capacity for runs one site may take, so that a slow site cannot block the others."""
    return max(2 * capacity // 3, 1)


def get_reserve(has_researcher_run: bool, has_pair_run: bool) -> int:
    """Return by how many runs a node may exceed its limits, if a run's researcher or pair of sites has none open."""
    return 2 if not has_researcher_run else int(not has_pair_run)


def select_owner(
    run_id: str,
    drivers: frozenset[str],
    protein_servers: Mapping[str, bool],
    rna_servers: Mapping[str, bool],
    declined: Collection[str] = (),
    preferred_server: str | None = None,
) -> str | None:
    """Return a ready one of the `drivers` that both sites reach: `preferred_server`, or the first in rendezvous order.

    Each mapping holds the servers that one site reaches, and whether they are ready. A server without shards is not
    ready, but it can still settle a cancellation or a refusal. The ready servers that have `declined` the run, because
    their shards have failed it, come after the other ready ones.
    """
    is_ready = (
        preferred_server in drivers and protein_servers.get(preferred_server) and rna_servers.get(preferred_server)
    )
    if is_ready and preferred_server not in declined:
        return preferred_server
    ranked = [
        server for server in _rank_server_set(run_id, drivers) if server in protein_servers and server in rna_servers
    ]
    ranked.sort(key=lambda server: server != preferred_server)
    ready = [server for server in ranked if protein_servers[server] and rna_servers[server]]
    return min(ready or ranked, key=declined.__contains__, default=None)
