"""The cost of a long history: a server and two sites that hold many ended runs. The last line of the output is JSON."""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import FedmatchError
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.records import Outcome, RunRecord, Signed
from fedmatch.storage.ledger import Ledger
from fedmatch.transport.config import NodeConfig

_BATCH_SIZE = 1000


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 3)


def store_history(cluster: LocalCluster, template: RunRecord, run_count: int) -> str:
    """Add `run_count` signed runs with the rounds of `template` to the sites' ledgers; return the last one's id.

    They are cancelled runs, because a site would replay succeeded runs whose results it lacks.
    """
    template = replace(template, outcome=Outcome("cancelled", None, 1.0))
    for start in range(0, run_count, _BATCH_SIZE):
        indices = range(start, min(start + _BATCH_SIZE, run_count))
        bodies = [msgspec.msgpack.encode(replace(template.request, nonce=str(index))) for index in indices]
        requests = [Signed(body, *sign_message(cluster.directory, body)) for body in bodies]
        records = [replace(template, signed_request=request) for request in requests]
        for site in cluster.list_names("site"):
            with closing(Ledger(Path(cluster.processes[site].data_directory))) as ledger:
                ledger.store_records(records)
    return records[-1].run_id


def wait_until_known(client: Client, run_id: str) -> None:
    while True:
        try:
            client.get_status(run_id)
            return
        except FedmatchError:
            time.sleep(0.05)


def measure_operations(cluster: LocalCluster) -> tuple[dict[str, float], RunRecord]:
    client = Client(cluster.directory)

    def restart_process(name: str) -> None:
        cluster.stop_processes([name])
        cluster.start_processes([name])
        cluster.wait_until_ready()
        client.list_runs(1)  # Returns once the server has merged the records of every connected site.

    status = client.wait_for_run(client.submit_run(*cluster.list_names("site")).run_id)
    figures = {
        "run_seconds": status.run_seconds,
        "status_seconds": measure_seconds(lambda: client.get_status(status.run_id)),
        "list_seconds": measure_seconds(client.list_runs),
        "server_restart_seconds": measure_seconds(lambda: restart_process("server-1")),
        "site_restart_seconds": measure_seconds(lambda: restart_process("rna-1")),
    }
    return figures, client.get_record(status.run_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", type=int, default=100_000)
    run_count = parser.parse_args().runs
    sites = describe_sites([5000] * 2)
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as directory:
        cluster = LocalCluster.create(Path(directory), list(sites), 1, 1, NodeConfig())
        prepare_sites(cluster, sites, 500)
        start_cluster(cluster)
        try:
            empty, template = measure_operations(cluster)
            cluster.stop_processes()
            last_run_id = store_history(cluster, template, run_count)
            start_cluster(cluster)
            catch_up_seconds = measure_seconds(lambda: wait_until_known(Client(directory), last_run_id))
            # Each side now pulls once what the other has stored; wait until that has ended.
            processes = [cluster.find_process(name) for name in cluster.processes]
            for _ in range(2):
                while sum(process.cpu_percent(0.5) for process in processes) > 20:
                    pass
                measure_operations(cluster)
                processes = [cluster.find_process(name) for name in cluster.processes]
            full, _ = measure_operations(cluster)
        finally:
            cluster.stop_processes()
    print(json.dumps({"runs": run_count, "first_catch_up_seconds": catch_up_seconds, "empty": empty, "full": full}))


if __name__ == "__main__":
    main()
