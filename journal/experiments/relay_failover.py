"""The p95 of a burst when one of three real servers and three of 32 shards stop silently at several times.

Sites and shards sleep for as long as a one-core machine would compute, so the figures show the timeouts alone.

Usage: python -m journal.experiments.relay_failover [SEED]
"""

import asyncio
import sys
import threading
import time

import psutil

from benchmarks.load import draw_site_pairs, execute_runs, get_percentile, plan_runs
from fedmatch.client import Client
from fedmatch.protocol import messages
from fedmatch.synthetic.truth import get_links
from journal.experiments.relay_load import ROUND_COUNT, RUN_COUNT, SITES, Site, solve_round, start_cluster

ROUND_TRIP_SECONDS, STEP_SECONDS, RESULT_SECONDS, SOLVE_SECONDS, FINAL_SOLVE_SECONDS = 0.04, 0.01, 0.3, 0.04, 0.6


class SlowSite(Site):
    def __init__(self, side):
        super().__init__(side)
        self.core, self.result_thread, self.results = asyncio.Lock(), asyncio.Lock(), set()

    async def use_core(self):
        async with self.core:
            await asyncio.sleep(STEP_SECONDS)

    async def handle_message(self, connection, message):
        if isinstance(message, messages.RunMessage):
            await asyncio.sleep(ROUND_TRIP_SECONDS)
        if isinstance(message, messages.Step | messages.Accept):
            await self.use_core()
        elif isinstance(message, messages.Finish):
            async with self.result_thread:
                for _ in range(0 if message.record.run_id in self.results else round(RESULT_SECONDS / STEP_SECONDS)):
                    await self.use_core()
                self.results.add(message.record.run_id)
        return await super().handle_message(connection, message)


def create_solver():
    core = asyncio.Lock()

    async def solve_slowly(message):
        async with core:
            is_final = message.position.round_index == ROUND_COUNT - 1
            await asyncio.sleep(FINAL_SOLVE_SECONDS if is_final else SOLVE_SECONDS)
        return await solve_round(message)

    return solve_slowly


def main():
    pairs = draw_site_pairs(SITES[0::2], SITES[1::2], RUN_COUNT, int(sys.argv[1] if len(sys.argv) > 1 else 7))
    with start_cluster(3, SlowSite, create_solver) as (cluster, shards):
        victims = cluster.find_process("server-1"), psutil.Process(shards.pid)
        for failure_seconds in (None, 0.01, 1, 2, 4, 6, 8):
            client = Client(cluster.directory)
            plans = plan_runs(client, pairs, 0, 4000, links=get_links())
            timers = [threading.Timer(failure_seconds, process.suspend) for process in victims]
            for timer in timers:
                timer.start()
            results = execute_runs(client, plans, 60)
            assert all(result.status.state == "succeeded" for result in results)
            print(f"at {failure_seconds} s: p50 {get_percentile(results, 50)}, p95 {get_percentile(results, 95)}")
            for timer, process in zip(timers, victims, strict=True):
                timer.cancel()
                process.resume()
            time.sleep(3)
            cluster.wait_until_ready()


if __name__ == "__main__":
    main()
