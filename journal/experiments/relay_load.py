"""The CPU time of a real server and client in a burst whose sites and shards compute nothing and store nothing.

Usage: python -m journal.experiments.relay_load [BURST_COUNT] [MEGABYTES_PER_SITE_AND_RUN]
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.load import draw_site_pairs, execute_runs, get_percentile, plan_runs
from fedmatch.client import Client
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol import calls, instructions, messages
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import advance_outcome, merge_records
from fedmatch.protocol.spec import SIDES, RoundReport
from fedmatch.shard.links import ServerLinks
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.config import NodeConfig, load_node_config
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import maintain_connection

RUN_COUNT, ROUND_COUNT = 40, 9
SITE_LINK = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
UPLOAD_BYTES = int(1e6 * float(sys.argv[2] if len(sys.argv) > 2 else 1.41))
SITES = [f"{side}-{number}" for number in range(1, 8) for side in SIDES]


class Model:
    def execute_call(self, call):
        if isinstance(call, calls.FinishRound) and call.is_final:
            return calls.CallOutput()
        if not isinstance(call, calls.ContinueRound):
            self.round_index = call.round_index if isinstance(call, calls.StartRound) else self.round_index + 1
            self.sizes = [UPLOAD_BYTES // 23] * (2 if self.round_index in (0, 1) else 1)
            if self.round_index == ROUND_COUNT - 1:
                self.sizes[-1] *= 13
        return calls.CallOutput(bytes(self.sizes.pop(0)), not self.sizes)


class Site:
    def __init__(self, side):
        self.side, self.records, self.checkpoints, self.participants = side, {}, {}, {}
        self.models = defaultdict(Model)
        self.changes = {}
        """The records that each connection has yet to pull."""

    def report_status(self):
        servers = {connection.peer.name: True for connection in self.changes}
        status = messages.SiteStatus(servers, 32, False, (), messages.NODE_VERSION, configured_servers=self.servers)
        for connection in self.changes:
            connection.notify(status)

    async def serve_server(self, connection):
        self.changes[connection] = dict(self.records)
        features = tuple({link[SIDES.index(self.side)] for link in get_links()})
        connection.notify(messages.Catalog((messages.DatasetInfo("data", "0" * 64, self.side, 1, 1, features),)))
        self.report_status()
        await connection.serve(self.handle_message)
        del self.changes[connection]
        self.report_status()

    def store_record(self, received):
        previous = self.records.get(run_id := received.run_id)
        record = merge_records(previous, advance_outcome(received, self.side, self.records.get))
        self.records[run_id] = record
        for connection, changes in self.changes.items():
            changes[run_id] = record
            if previous is None or (record.is_settled and self.side == "protein"):
                connection.notify(messages.RecordsChanged(record))
        return record

    def execute_instruction(self, instruction):
        match instruction:
            case instructions.StoreRecord(record):
                return self.store_record(record)
            case instructions.Compute(record, call):
                return self.models[record.run_id].execute_call(call)
            case instructions.WriteCheckpoint(run_id, checkpoint):
                self.checkpoints.setdefault(run_id, {})[checkpoint.version] = checkpoint
            case instructions.ReadCheckpoint(run_id, version):
                return self.checkpoints[run_id][version]
            case instructions.ListCheckpoints(run_id):
                return tuple(self.checkpoints.get(run_id, ()))
        return ()

    async def handle_message(self, connection, message):
        if isinstance(message, messages.Pull):
            records, self.changes[connection] = tuple(self.changes[connection].values())[-200:], {}
            cursor, partners = messages.Cursor("epoch", time.monotonic_ns()), frozenset(SITES)
            return messages.Page(records, cursor, is_last=True, membership_version=0, partners=partners)
        if not isinstance(message, messages.RunMessage):
            return None
        run_id = (getattr(message, "position", None) or message.record).run_id
        if run_id not in self.participants:
            self.participants[run_id] = Participant(message.record, self.side)
        procedure, result = self.participants[run_id].handle_message(message), None
        try:
            while True:
                result = self.execute_instruction(procedure.send(result))
        except StopIteration as stop:
            if isinstance(stop.value, messages.Opened | messages.Merged):
                return replace(stop.value, link_levels=dict.fromkeys(self.servers, messages.Level.TRANSITIVE))
            return stop.value


async def solve_round(message):
    metrics = {f"metric_{index}": (0.5,) * 20 for index in range(9)}
    report = RoundReport(1, 1, message.position.round_index == ROUND_COUNT - 1, metrics=metrics)
    assignments = {side: bytes(len(summary) * 6 // 10) for side, summary in message.summaries.items()}
    return messages.create_solved(message, assignments, report)


async def serve_nodes(directory, names, create_site, create_solver):
    async with asyncio.TaskGroup() as tasks:
        for name in names:
            config = load_node_config(node_directory := get_node_directory(directory, name))
            if name not in SITES:
                tasks.create_task(ServerLinks(node_directory, config, create_solver(), None).serve_continuously())
                continue
            site = create_site(name.split("-")[0])
            site.servers = tuple(server.name for server in config.servers)
            for server in config.servers:
                tasks.create_task(
                    maintain_connection(node_directory, [server], messages.SITE_PATH, SITE_LINK, site.serve_server)
                )


@contextmanager
def start_cluster(server_count, create_site=Site, create_solver=lambda: solve_round):
    """Yield the cluster, and the process that has three of its 32 shards."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        cluster = LocalCluster.create(Path(directory), SITES, server_count, 32, NodeConfig())
        cluster.start_processes(cluster.list_names("server"))
        stack.callback(cluster.stop_processes)
        for names in SITES, cluster.list_names("shard")[3:], cluster.list_names("shard")[:3]:
            serve = partial(serve_nodes, cluster.directory, names, create_site, create_solver)
            process = multiprocessing.get_context("fork").Process(target=lambda serve=serve: uvloop.run(serve()))
            process.start()
            stack.callback(process.kill)
        cluster.wait_until_ready()
        yield cluster, process


def measure_burst(cluster, seed):
    client, server = Client(cluster.directory), cluster.find_process("server-1")
    plans = plan_runs(client, draw_site_pairs(SITES[0::2], SITES[1::2], RUN_COUNT, seed), 0, 4000, links=get_links())
    server_seconds, client_seconds = sum(server.cpu_times()[:2]), time.process_time()
    results = execute_runs(client, plans)
    assert all(result.status.state == "succeeded" for result in results)
    server_seconds, client_seconds = sum(server.cpu_times()[:2]) - server_seconds, time.process_time() - client_seconds
    print(
        f"ms a run: server {1e3 * server_seconds / RUN_COUNT:.1f}, client {1e3 * client_seconds / RUN_COUNT:.1f};"
        f" p95 {get_percentile(results, 95)} s"
    )


def main():
    with start_cluster(1) as (cluster, _):
        for seed in range(int(sys.argv[1] if len(sys.argv) > 1 else 3)):
            measure_burst(cluster, seed)


if __name__ == "__main__":
    main()
