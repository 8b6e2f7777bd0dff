"""Compares records partitioned by run id with home groups: the busiest server's runs, and the connections.

A snapshot of 21 unfinished runs a server, between 200 protein and 200 RNA sites. See journal/scale-placement.md.
"""

import random
import statistics
from collections import Counter

from fedmatch.protocol.placement import Placement

SITE_COUNT, RUNS_PER_SERVER, DRAW_COUNT = 200, 21, 20


def simulate_snapshot(design, server_count, exponent, seed):
    """Return the runs of the busiest server, and the site connections of the best-connected one."""
    generator, servers = random.Random(seed), [f"server-{index}" for index in range(server_count)]
    placement, weights = Placement(servers), [rank**-exponent for rank in range(1, SITE_COUNT + 1)]
    slots = [
        server for _ in range(6 * SITE_COUNT // server_count + 1) for server in generator.sample(servers, server_count)
    ]
    homes = [slots[3 * site : 3 * site + 3] for site in range(2 * SITE_COUNT)]  # Evenly assigned, not hashed.
    loads, links = Counter(), {(site, server) for site, group in enumerate(homes) for server in group}
    for _ in range(RUNS_PER_SERVER * server_count):
        protein, rna = generator.choices(range(SITE_COUNT), weights, k=2)
        if design.startswith("homes"):
            group = homes[SITE_COUNT + rna]
            links.update((protein, server) for server in group)
        else:
            group = sorted(placement.get_holders(generator.randbytes(12).hex()))
        group = generator.sample(group, len(group))
        loads[min(group, key=loads.__getitem__) if design.endswith("least loaded") else group[0]] += 1
    link_count = max(Counter(server for _, server in links).values()) if design.startswith("homes") else 2 * SITE_COUNT
    return max(loads.values()), link_count


def main():
    for server_count in (48, 150):
        for design in ("run id", "run id, least loaded", "homes", "homes, least loaded"):
            cells = []
            for exponent in (0, 0.5, 1):
                draws = [simulate_snapshot(design, server_count, exponent, seed) for seed in range(DRAW_COUNT)]
                runs, links = map(statistics.fmean, zip(*draws, strict=True))
                cells.append(f"Zipf {exponent}: {runs:4.0f} runs {links:4.0f} links")
            print(f"{server_count:3} servers  {design:<21}", " | ".join(cells))


if __name__ == "__main__":
    main()
