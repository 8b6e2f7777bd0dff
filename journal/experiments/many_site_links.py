"""One real server with hundreds of site links over TLS. A few processes host the sites, with the simulator's datasets.

python -m journal.experiments.many_site_links DIRECTORY SITE_COUNT FIRST_PORT [PYTHON OF THE MEASURED SERVER]
"""

import asyncio
import json
import logging
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock, patch

import psutil
import uvloop

from fedmatch.deploy.nodes import Node, create_nodes, get_node_directory
from fedmatch.protocol import api
from fedmatch.site.daemon import erasures, service
from fedmatch.transport.config import NodeConfig
from fedmatch.transport.servers import ServerPool
from tests.simulator.cluster.environment import _list_replacements

SERVER_COUNT, HOST_COUNT, IDLE_SECONDS = 4, 8, 45
COUNTING_SERVER = """
import os, sqlite3, sys
from fedmatch.cli.main import main
counter, flush, connect = os.open(sys.argv.pop(1), os.O_WRONLY | os.O_CREAT), os.fsync, sqlite3.connect
class Database(sqlite3.Connection):
    def __exit__(self, *exception):
        os.write(counter, b"t" * self.in_transaction)
        return super().__exit__(*exception)
os.fsync = lambda descriptor: (os.write(counter, b"f"), flush(descriptor))[1]
sqlite3.connect = lambda *arguments, **options: connect(*arguments, factory=Database, **options)
main()
"""


def host_sites(directories):
    async def serve_sites():
        await asyncio.gather(*map(service.serve_site, directories))

    logging.disable()
    patch.multiple(service, **_list_replacements(Mock(), Mock(), [])[service]).start()
    erasures.POLL_SECONDS, os.fsync, os.fdatasync = 2.0, id, id
    uvloop.run(serve_sites())


def main():
    directory, site_count, first_port = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    sites = [f"rna-{number}" for number in range(site_count)]
    nodes = [Node(f"server-{index}", "server", "127.0.0.1", first_port + index) for index in range(SERVER_COUNT)]
    create_nodes(directory, [*nodes, *(Node(site, "site", "127.0.0.1") for site in sites)], NodeConfig(thread_count=1))
    servers, hosts, pool = [], [], ServerPool(directory)

    def report_phase(phase):
        counts, process = (directory / "server-0.flushes").read_text(), psutil.Process(servers[0].pid)
        figures = {"core_seconds": round(sum(process.cpu_times()[:2]), 2), "rss_mib": process.memory_info().rss >> 20}
        print(
            phase, json.dumps(figures | {"transactions": counts.count("t"), "flushes": counts.count("f")}), flush=True
        )

    try:
        for node, python in zip(nodes, [*sys.argv[4:], *[sys.executable] * SERVER_COUNT], strict=False):
            arguments = (
                directory / f"{node.name}.flushes",
                "server",
                "--directory",
                get_node_directory(directory, node.name),
            )
            with (directory / f"{node.name}.log").open("w") as log:
                servers.append(subprocess.Popen([python, "-P", "-c", COUNTING_SERVER, *arguments], stderr=log))
        time.sleep(10)
        report_phase("alone")
        for index in range(HOST_COUNT):
            directories = [get_node_directory(directory, site) for site in sites[index::HOST_COUNT]]
            hosts.append(multiprocessing.Process(target=host_sites, args=[directories]))
            hosts[-1].start()
            time.sleep(6)  # The hosts share a few cores.
        while True:
            time.sleep(5)
            overviews, _ = pool.broadcast_request(["server-0"], api.GetOverview(), api.Overview)
            if sum(s.is_connected and not s.catch_up_reason for o in overviews.values() for s in o.sites) == site_count:
                break
        time.sleep(10)
        report_phase("started")
        time.sleep(IDLE_SECONDS)
        report_phase(f"idle for {IDLE_SECONDS} s")
    finally:
        for process in (*hosts, *servers):
            process.kill()


if __name__ == "__main__":
    main()
