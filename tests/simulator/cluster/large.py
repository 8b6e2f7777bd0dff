"""A simultaneous start of a large consortium, a steady load, a silent power loss and a restart.

The method is a stand-in, so the CPU times are those of the protocol, the ledgers and the catch-up, plus a constant for
each handshake and message. Example: python -m tests.simulator.cluster.large --sites 400 --servers 100 --shards 400
"""

import argparse
import asyncio
import gc
import json
import random
import sys
import time
from functools import partial
from unittest.mock import patch

import numpy as np
import psutil

from fedmatch.client import RunPlan, create_nonce
from fedmatch.errors import UnavailableError
from fedmatch.protocol.records import RunRequest, compute_run_id
from fedmatch.protocol.spec import SIDES
from fedmatch.server.sites import SiteRegistry
from tests.simulator.cluster.consortium import simulate_consortium
from tests.simulator.cluster.network import MemoryConnection, Network
from tests.simulator.cluster.one_core_loop import Core, OneCoreLoop
from tests.simulator.method import compute_reference, create_spec

_HANDSHAKE_SECONDS, _MESSAGE_SECONDS = 0.002, 0.00005
"""The CPU time at each end, for TLS and the WebSocket."""
_ROLES = "site", "server"
_ACCEPT_POLL_SECONDS = 0.05
_RUN_SEED = 2
_RUN_TIMEOUT_SECONDS = 20
_INTERVAL_SECONDS = 5
_LOAD_PHASES = "warm-up", "before", "at-loss", "after-1", "after-2", "restart-1", "restart-2"
"""The power is lost at the end of `at-loss`, and returns at the end of `after-2`."""


def charge_transport():
    """Return a patch after which both ends pay for a connection and its messages, and the receiver decodes them."""
    create_connection, receive = MemoryConnection.__init__, MemoryConnection._receive

    def charge_process(connection, seconds):
        if core := connection._loop.cores.get(connection._process.name):
            core.add_work(connection._loop.time(), seconds)

    def create_with_handshake(connection, *arguments):
        create_connection(connection, *arguments)
        charge_process(connection, _HANDSHAKE_SECONDS)

    def receive_in_process(connection, *arguments):
        charge_process(connection, _MESSAGE_SECONDS)
        charge_process(connection.remote, _MESSAGE_SECONDS)
        connection._loop.call_soon(receive, connection, *arguments, context=connection._process.context.copy())

    return patch.multiple(MemoryConnection, __init__=create_with_handshake, _receive=receive_in_process)


async def wait_for_busy_server(network, connection):
    while connection.remote is connection:
        await asyncio.sleep(_ACCEPT_POLL_SECONDS)


class Meter:
    """Prints the cost of each phase."""

    def __init__(self, consortium):
        self._consortium, self._cores = consortium, asyncio.get_running_loop().cores
        self._start_phase()

    def _start_phase(self):
        self._start_time = time.monotonic()
        self._consortium.network.message_counts.clear()
        for name in self._consortium.list_names(*_ROLES):
            core = self._cores.setdefault(name, Core())
            core.busy_seconds = core.max_wait_seconds = 0.0

    def end_phase(self, phase, **figures):
        figures = {"phase": phase, "seconds": round(time.monotonic() - self._start_time, 1)} | figures
        for role in _ROLES:
            cores = [self._cores[name] for name in self._consortium.list_names(role)]
            seconds = [core.busy_seconds for core in cores]
            figures[role] = {
                "mean_core_seconds": round(float(np.mean(seconds)), 3),
                "max_core_seconds": round(max(seconds), 3),
                "max_wait_seconds": round(max(core.max_wait_seconds for core in cores), 2),
            }
        figures["messages"] = dict(self._consortium.network.message_counts.most_common(6))
        print(json.dumps(figures | {"rss_mib": psutil.Process().memory_info().rss >> 20}), flush=True)
        self._start_phase()
        return figures


async def wait_until_ready(consortium, registries):
    """Apply the condition of `SiteInfo.is_ready` at every server."""
    sites, server_count = consortium.list_names("site"), len(consortium.list_names("server"))
    while len(registries) < server_count or not all(
        registry.get_status(site) and not registry.describe_catch_up(site) for registry in registries for site in sites
    ):
        await asyncio.sleep(1)
        link_count, messages = sum(len(registry.links) for registry in registries), consortium.network.message_counts
        print(f"{time.monotonic():.0f} s: {link_count} links, {dict(messages)}", file=sys.stderr)


def execute_run(consortium, name, pair):
    """Plan, submit and await a run from a new client. Return its duration, and its status unless that is unknown."""
    client, start_time, plan, status = consortium.create_client(name), time.monotonic(), None, None
    while not (status and status.is_terminal) and (seconds := start_time + _RUN_TIMEOUT_SECONDS - time.monotonic()) > 0:
        try:
            if plan is None:
                server, sites = client._servers.read_sites(pair)
                request = RunRequest(create_nonce(sites), "researcher", *pair, create_spec(_RUN_SEED))
                signed_request = client._sign_statement(client._place_request(request, server, sites))
                plan = RunPlan(compute_run_id(signed_request.body), signed_request, None)
            status = status or client.submit_plan(plan)
            status = client.wait_for_run(plan.run_id, timeout_seconds=seconds)
        except UnavailableError:
            time.sleep(1)
    return time.monotonic() - start_time, status


async def submit_runs(consortium, arguments, phase):
    """Return the task of each run that arrives in one interval."""
    sites, count = consortium.list_names("site"), round(arguments.runs_per_minute * _INTERVAL_SECONDS / 60)
    tasks, weights = [], [rank**-arguments.exponent for rank in range(1, len(sites) // 2 + 1)]
    for index in range(count):
        name, pair = f"client-{phase}-{index}", tuple(random.choices(sites[side::2], weights)[0] for side in (0, 1))
        tasks.append(consortium.start_researcher(name, execute_run, consortium, name, pair))
        await asyncio.sleep(_INTERVAL_SECONDS / count)
    return tasks


def summarize_runs(results):
    version = compute_reference(_RUN_SEED)[-1].version
    ended = [status for _, status in results if status and status.is_terminal]
    return {
        "runs": len(results),
        "unfinished": len(results) - len(ended),
        "wrong": sum((status.state, status.version) != ("succeeded", version) for status in ended),
        **{f"p{p}_seconds": round(float(np.percentile([s for s, _ in results], p)), 2) for p in (50, 95, 100)},
    }


def cut_power(consortium, fraction):
    """The nodes' peers get no reset, and notice the loss only by their timeouts."""
    groups = map(consortium.list_names, ("server", "shard"))
    lost_names = {name for names in groups for name in random.sample(names, round(fraction * len(names)))}
    consortium.network.has_route = lambda *names: lost_names.isdisjoint(names)
    consortium.block_routes([])
    for name in lost_names:
        consortium.kill_node(name)
    return lost_names


def restore_power(consortium, lost_names):
    for name in sorted(lost_names):
        consortium.start_node(name)
    lost_names.clear()


async def measure_consortium(arguments, registries, consortium):
    meter, intervals = Meter(consortium), {}
    await wait_until_ready(consortium, registries)
    phases = [meter.end_phase("start")]
    for phase in ("settling", "idle"):
        await asyncio.sleep(2 * _INTERVAL_SECONDS)
        phases.append(meter.end_phase(phase))
    for phase in _LOAD_PHASES if arguments.runs_per_minute else ():
        intervals[phase] = await submit_runs(consortium, arguments, phase)
        phases.append(meter.end_phase(phase))
        if phase == "at-loss":
            lost_names = cut_power(consortium, arguments.lost_fraction)
        elif phase == "after-2":
            await asyncio.sleep(arguments.pause)
            restore_power(consortium, lost_names)
    runs = {phase: summarize_runs(await asyncio.gather(*tasks)) for phase, tasks in intervals.items()}
    return {"ready_seconds": phases[0]["seconds"], "runs_by_arrival": runs}


def simulate_large_consortium(arguments):
    sites = [f"{side}-{number}" for number in range(1, arguments.sites // 2 + 1) for side in SIDES]
    registries, create_registry = [], SiteRegistry.__init__

    def record_registry(registry, *values):
        create_registry(registry, *values)
        registries.append(registry)

    with (
        charge_transport(),
        patch.object(Network, "wait_for_accept", wait_for_busy_server),
        patch.object(SiteRegistry, "__init__", record_registry),
    ):
        scenario = partial(measure_consortium, arguments, registries)
        options = {"shard_count": arguments.shards, "sites": sites, "loop_type": OneCoreLoop}
        return simulate_consortium(scenario, arguments.seed, arguments.servers, **options)


def parse_arguments(texts=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--shards", type=int, default=40)
    parser.add_argument("--runs-per-minute", type=int, default=800)
    parser.add_argument("--exponent", type=float, default=0.5, help="of the sites' Zipf popularity")
    parser.add_argument("--lost-fraction", type=float, default=0.1, help="of the servers and of the shards")
    parser.add_argument("--pause", type=float, default=0, help="seconds without load that prolong the outage")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args(texts)


if __name__ == "__main__":
    gc.disable()  # A collection would traverse the objects of all nodes, and count for one.
    print(json.dumps(simulate_large_consortium(parse_arguments())))
