"""The time from a simultaneous start of any cluster until all its nodes are ready. The last line of the output is JSON.

Start it before the nodes. Every server must report every site as caught up, with all its workers.

Example: python -m benchmarks.readiness --cluster consortium/researcher --sites 400 --shards 400 --start-at 1800000000
"""

import argparse
import json
import sys
import time
from collections import Counter
from pathlib import Path

from fedmatch.protocol import api
from fedmatch.transport.servers import ServerPool

_POLL_SECONDS = 1.0
_SAMPLE_COUNT = 8
"""While a server is known to be unready, only this many are asked, so that the polls do not delay the start."""


def list_obstacles(overview: api.Overview | None, site_count: int) -> Counter[str]:
    """Count the reasons for which a server's sites are not ready."""
    if overview is None or not overview.is_ledger_available:
        return Counter(["a server does not answer, or cannot write its ledger"])
    obstacles = Counter({"a site is not connected": site_count - sum(site.is_connected for site in overview.sites)})
    obstacles["a server has no shard"] = int(not overview.shards)
    for site in (site for site in overview.sites if site.is_connected):
        if not site.is_ready:
            obstacles["a site is catching up" if site.catch_up_reason else "a site has published no dataset"] += 1
        obstacles["a worker is not ready"] += site.worker_counts[1] - site.worker_counts[0]
    return +obstacles


def wait_until_ready(arguments: argparse.Namespace) -> Counter[str]:
    """Return nothing once one poll has found all servers ready, or what the last poll has found at the timeout."""
    pool = ServerPool(arguments.cluster)
    servers = list(pool.names[:_SAMPLE_COUNT])
    while True:
        overviews, _ = pool.broadcast_request(servers, api.GetOverview(), api.Overview)
        by_server = {server: list_obstacles(overviews.get(server), arguments.sites) for server in servers}
        obstacles = sum(by_server.values(), Counter[str]())
        if is_complete := len(servers) == len(pool.names):
            shard_count = len({shard.name for overview in overviews.values() for shard in overview.shards})
            obstacles += Counter({"a shard is not attached": arguments.shards - shard_count})
        seconds = time.time() - arguments.start_at
        if (is_complete and not obstacles) or (obstacles and seconds > arguments.timeout):
            return obstacles
        print(f"{seconds:.1f} s, at {len(servers)} servers: {dict(obstacles)}", file=sys.stderr, flush=True)
        servers = [server for server in servers if by_server[server]][:_SAMPLE_COUNT] or list(pool.names)
        time.sleep(_POLL_SECONDS if obstacles else 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the server addresses and researcher certificate")
    parser.add_argument("--sites", type=int, required=True, help="the expected number")
    parser.add_argument("--shards", type=int, required=True, help="the expected number")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix time at which the nodes are started")
    parser.add_argument("--timeout", type=float, default=600, help="in seconds")
    arguments = parser.parse_args()
    time.sleep(max(arguments.start_at - time.time(), 0))
    obstacles = wait_until_ready(arguments)
    seconds = None if obstacles else round(time.time() - arguments.start_at, 1)
    print(json.dumps({"ready_seconds": seconds, "obstacles": obstacles}))
    return int(bool(obstacles))


if __name__ == "__main__":
    sys.exit(main())
