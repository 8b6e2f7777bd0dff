"""Which server drives a run. Safety does not depend on it: it only prevents duplicate work."""

from collections.abc import Iterable, Mapping

from fedmatch.protocol.versions import compute_digest


def rank_servers(run_id: str, servers: Iterable[str]) -> list[str]:
    """Return `servers` in the rendezvous order of `run_id`."""
    return sorted(servers, key=lambda server: compute_digest(f"{run_id}/{server}".encode()))


def select_owner(run_id: str, protein_servers: Mapping[str, bool], rna_servers: Mapping[str, bool]) -> str | None:
    """Return the first server in rendezvous order that both sites reach, preferring those that are ready.

    Each mapping holds the servers that one site reaches, and whether they are ready. A server without shards is not
    ready, but it can still settle a cancellation or a refusal.
    """
    ranked = rank_servers(run_id, protein_servers.keys() & rna_servers.keys())
    return max(ranked, key=lambda server: protein_servers[server] and rna_servers[server], default=None)
