"""The burst of seed 232 with one part of the busiest site's log switched off; see journal/site-log.md.

In a checkout: python journal/experiments/site_log.py DIRECTORY plain slow slow,serial uncached ...
`slow` adds 100 ms to each flush, `serial` keeps one group in flight, and `uncached` decides every permission again.
"""

import math
import os
import runpy
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

SLOW_FLUSHES_PATH = Path(__file__).parents[2] / "benchmarks/slow_flushes.py"


def serve_site(switches):
    if "serial" in switches:
        from fedmatch.site.state import log

        log._MAX_GROUPS_IN_FLIGHT = 1
    if "uncached" in switches:
        from fedmatch.site.daemon import permissions

        permissions._TIMESTAMP_RESOLUTION_SECONDS = math.inf
    if "slow" in switches:
        sys.argv.insert(1, "0.1")
        runpy.run_path(str(SLOW_FLUSHES_PATH), run_name="__main__")
    else:
        runpy.run_module("fedmatch", run_name="__main__")


def read_thread_seconds(process):
    paths = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return Counter({path.parent.name: int(path.read_text().split()[0]) / 1e9 for path in paths})


def measure_variants(directory, variants):
    sys.path.insert(0, os.getcwd())  # noqa: PTH109
    from benchmarks import burst, load

    sizes = {"sites": 14, "min_cells": 600_000, "max_cells": 600_000, "metacells": 60_000, "servers": 1, "shards": 32}
    cluster = burst.prepare_cluster(Path(directory), SimpleNamespace(**sizes))
    sites = cluster.list_names("site")
    pairs = load.draw_site_pairs(sites[0::2], sites[1::2], 43, 232)[3:]
    ((site, run_count),) = Counter(site for pair in pairs for site in pair).most_common(1)
    arguments = cluster.processes[site].command[4:]
    try:
        burst.start_cluster(cluster)
        for variant in variants:
            cluster.stop_processes([site])
            cluster.processes[site].command = [sys.executable, "-P", __file__, "--serve", variant, *arguments]
            burst.start_cluster(cluster)
            client, process = burst.Client(cluster.directory), cluster.find_process(site)
            plans = load.plan_runs(client, pairs, 232_000, burst.DEFAULT_SAMPLE_SIZE, links=burst.get_links())
            time.sleep(4)
            start = read_thread_seconds(process)
            results = load.execute_runs(client, plans)
            during = read_thread_seconds(process) - start
            time.sleep(12 if "slow" in variant else 3)
            total = (read_thread_seconds(process) - start).total()
            assert all(client.get_record(plan.run_id).has_result for plan in plans)
            seconds = during.total(), during[str(process.pid)], total
            text = "all {:.0f}, loop {:.0f}, with apply {:.0f}".format(*(1000 * item / run_count for item in seconds))
            print(f"{variant}: p95 {load.get_percentile(results, 95)} s; ms a run: {text}; {len(during)} threads")
    finally:
        cluster.stop_processes()


if sys.argv[1] == "--serve":
    variant = sys.argv[2]
    del sys.argv[1:3]
    serve_site(variant.split(","))
else:
    measure_variants(sys.argv[1], sys.argv[2:])
