"""The cost of a long history: a server and two sites that hold many ended runs. The last line of the output is JSON."""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import product
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError
from fedmatch.pki.authority import issue_node
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.records import Outcome, RunRecord, Signed
from fedmatch.replication.ledger import Ledger
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.transport.config import NodeConfig, load_node_config, write_node_config

_BATCH_SIZE = 1000


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return round(time.monotonic() - start_time, 3)


def copy_record(template: RunRecord, index: int, sign: Callable[[bytes], tuple[bytes, bytes]], **fields) -> RunRecord:
    body = msgspec.msgpack.encode(replace(template.request, nonce=str(index), **fields))
    return replace(template, signed_request=Signed(body, *sign(body)), submitted_at=time.time())


def split_range(count: int) -> list[range]:
    return [range(start, min(start + _BATCH_SIZE, count)) for start in range(0, count, _BATCH_SIZE)]


def store_site_history(cluster: LocalCluster, template: RunRecord, run_count: int) -> str:
    """Add `run_count` succeeded runs with the rounds of `template` to the sites; return the last one's id.

    Their results and checkpoints are empty files, which a start lists but does not read.
    """
    for indices in split_range(run_count):
        records = [copy_record(template, index, partial(sign_message, cluster.directory)) for index in indices]
        for site in cluster.list_names("site"):
            layout = load_layout(get_node_directory(cluster.directory, site))
            with closing(SiteLedger(layout)) as ledger:
                ledger.store_records(records)
            for root, record in product((layout.data_directory, layout.mirror_directory), records):
                (root / "results" / record.run_id).touch()
                (root / "checkpoints" / record.run_id).mkdir()
                (root / "checkpoints" / record.run_id / record.commits[-1].version).touch()
    return records[-1].run_id


def store_server_history(cluster: LocalCluster, template: RunRecord, run_count: int) -> None:
    """Add `run_count` runs of 400 other sites, which only their researcher sees. They have no rounds."""
    directory, sites = Path(cluster.processes["server-1"].node_directory), [f"{s}{i}" for s in "pr" for i in range(200)]
    write_node_config(directory, replace(load_node_config(directory), retired_sites=tuple(sites)))
    template = replace(template, commits=(), outcome=Outcome("cancelled", None, 1.0))
    copy = partial(copy_record, template, sign=lambda _: (b"", b""), spec=replace(template.request.spec, links=()))
    with closing(Ledger(Path(cluster.processes["server-1"].data_directory))) as ledger:
        for indices in split_range(run_count):
            ledger.store_records([copy(i, protein_site=f"p{i % 200}", rna_site=f"r{i // 200 % 200}") for i in indices])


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
        "list_seconds_of_other_researcher": measure_seconds(Client(cluster.directory / "other").list_runs),
        "server_restart_seconds": measure_seconds(lambda: restart_process("server-1")),
        "site_restart_seconds": measure_seconds(lambda: restart_process("rna-1")),
    }
    return figures, client.get_record(status.run_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--runs", type=int, default=20_000, help="of the two sites")
    parser.add_argument("--other-runs", type=int, default=1_000_000, help="newer runs that only the server holds")
    arguments = parser.parse_args()
    sites = describe_sites([5000] * 2)
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as directory:
        cluster = LocalCluster.create(Path(directory), list(sites), 1, 1, NodeConfig())
        issue_node(cluster.directory / "authority", cluster.directory / "other", "other", "researcher")
        write_node_config(cluster.directory / "other", load_node_config(cluster.directory))
        prepare_sites(cluster, sites, 500)
        start_cluster(cluster)
        try:
            empty, template = measure_operations(cluster)
            cluster.stop_processes()
            last_run_id = store_site_history(cluster, template, arguments.runs)
            store_server_history(cluster, template, arguments.other_runs)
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
    print(json.dumps(vars(arguments) | {"first_catch_up_seconds": catch_up_seconds, "empty": empty, "full": full}))


if __name__ == "__main__":
    main()
