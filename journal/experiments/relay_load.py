"""The CPU time of a real server and client in a burst whose sites and shards compute nothing and store nothing.

Usage: python -m journal.experiments.relay_load [BURST_COUNT] [MEGABYTES_PER_SITE_AND_RUN]
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import uvloop

from benchmarks.load import draw_site_pairs, execute_runs, get_percentile, plan_runs
from fedmatch.client import Client
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol import instructions, messages
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import advance_outcome, merge_records
from fedmatch.protocol.spec import SIDES, RoundReport
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.config import NodeConfig, load_node_config
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import maintain_connection

RUN_COUNT, ROUND_COUNT, PROCESS_COUNT = 40, 9, 3
UPLOAD_BYTES = int(1e6 * float(sys.argv[2] if len(sys.argv) > 2 else 3))
SITES = [f"{side}-{number}" for number in range(1, 8) for side in SIDES]


class Round:
    def __init__(self, round_index):
        summary_bytes = UPLOAD_BYTES // 2 if round_index == ROUND_COUNT - 1 else UPLOAD_BYTES // 34
        self.sizes = [UPLOAD_BYTES // 34, summary_bytes]

    def compute_step(self, partner_arrays):
        return bytes(self.sizes.pop(0)), not self.sizes

    def compute_state(self, assignment):
        return b""


class Site:
    def __init__(self, side):
        self.side, self.records, self.checkpoints, self.participants, self.changes = side, {}, {}, {}, {}

    async def serve_server(self, connection):
        self.connection = connection
        features = tuple({link[SIDES.index(self.side)] for link in get_links()})
        connection.notify(messages.Catalog((messages.DatasetInfo("data", "0" * 64, self.side, 1, 1, features),)))
        connection.notify(messages.SiteStatus({"server-1": True}, 32, False, (), messages.NODE_VERSION))
        await connection.serve(self.handle_message)

    def store_record(self, received):
        previous = self.records.get(run_id := received.run_id)
        record = merge_records(previous, advance_outcome(received, self.side, self.records.get))
        self.records[run_id] = self.changes[run_id] = record
        if previous is None or (record.is_settled and self.side == "protein"):
            self.connection.notify(messages.RecordsChanged(record))
        return record

    def execute_instruction(self, instruction):
        match instruction:
            case instructions.StoreRecord(record):
                return self.store_record(record)
            case instructions.StartRound():
                return Round(instruction.round_index)
            case instructions.WriteCheckpoint(run_id, checkpoint):
                self.checkpoints[run_id] = checkpoint
            case instructions.ReadCheckpoint(run_id):
                return self.checkpoints[run_id]
        return ()

    async def handle_message(self, connection, message):
        if isinstance(message, messages.Pull):
            records, self.changes = tuple(self.changes.values()), {}
            return messages.Page(records, messages.Cursor("epoch", time.monotonic_ns()), is_last=True)
        if not isinstance(message, messages.RunMessage):
            return None
        run_id = message.position.run_id if isinstance(message, messages.Step) else message.record.run_id
        if run_id not in self.participants:
            self.participants[run_id] = Participant(message.record, self.side)
        procedure, result = self.participants[run_id].handle_message(message), None
        try:
            while True:
                result = self.execute_instruction(procedure.send(result))
        except StopIteration as stop:
            return stop.value


async def solve_round(connection, message):
    if not isinstance(message, messages.Solve):
        return None
    metrics = {f"metric_{index}": (0.5,) * 20 for index in range(9)}
    report = RoundReport(1, 1, message.position.round_index == ROUND_COUNT - 1, metrics=metrics)
    assignments = {side: bytes(len(summary) * 9 // 10) for side, summary in message.summaries.items()}
    return messages.create_solved(message, assignments, report)


async def serve_as_shard(connection):
    connection.notify(messages.ShardStatus("", messages.NODE_VERSION.algorithm, messages.NODE_VERSION.protocol))
    await connection.serve(solve_round)


async def serve_nodes(directory, names):
    async with asyncio.TaskGroup() as tasks:
        for name in names:
            node_directory = get_node_directory(directory, name)
            dial = partial(maintain_connection, node_directory, load_node_config(node_directory).servers)
            if name in SITES:
                options = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, 1.0)
                tasks.create_task(dial(messages.SITE_PATH, options, Site(name.split("-")[0]).serve_server))
            else:
                options = LinkOptions(messages.ServerToShard, messages.MAX_MESSAGE_BYTES, 0.4)
                tasks.create_task(dial(messages.SHARD_PATH, options, serve_as_shard))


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
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster.create(Path(directory), SITES, 1, 32, NodeConfig())
        cluster.start_processes(["server-1"])
        names = SITES + cluster.list_names("shard")
        try:
            for index in range(PROCESS_COUNT):
                serve = partial(serve_nodes, cluster.directory, names[index::PROCESS_COUNT])
                context = multiprocessing.get_context("fork")
                context.Process(target=lambda serve=serve: uvloop.run(serve()), daemon=True).start()
            cluster.wait_until_ready()
            for seed in range(int(sys.argv[1] if len(sys.argv) > 1 else 3)):
                measure_burst(cluster, seed)
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
