"""The steps of a fixed schedule."""

import asyncio
import itertools
from contextlib import contextmanager, suppress

from fedmatch.deploy import servers
from fedmatch.errors import UnavailableError
from tests.simulator.cluster.checker import HistoryChecker
from tests.simulator.cluster.consortium import SITES, simulate_consortium

STEP_SECONDS = 6
"""Longer than a link's timeout."""


class Scenario:
    alternates_epochs = False
    """Whether every other plan quotes the sites' epochs. Without them, a run is like one from before their start."""

    def __init__(self, consortium):
        self.consortium, self.checker = consortium, HistoryChecker(consortium)
        self._nonces = map(str, itertools.count())

    async def send_request(self, action, *arguments):
        """A refusal is always allowed; the checker judges the replies."""

        def call_action():
            with suppress(UnavailableError):
                action(self.consortium.create_client("client"), *arguments)

        await self.consortium.start_researcher("client", call_action)

    def create_plan(self, nonce):
        return self.consortium.create_plan(nonce, SITES[1], 2, has_epochs=self.alternates_epochs and int(nonce) % 2)

    async def submit_runs(self, count=1):
        for nonce in itertools.islice(self._nonces, count):
            await self.send_request(self.checker.submit_run, plan := self.create_plan(nonce))
        await asyncio.sleep(STEP_SECONDS)
        return plan.run_id

    async def keep_running(self, *names):
        """Kill the other sites and servers, and then start those of `names` that are down."""
        for name in sorted(self.consortium.list_names("site", "server"), key=names.__contains__):
            (self.consortium.start_node if name in names else self.consortium.kill_node)(name)
        await asyncio.sleep(STEP_SECONDS)

    async def change_servers(self, added, removed):
        directory = self.consortium.directory
        await asyncio.sleep(1)
        await self.consortium.start_researcher(
            "operator", servers.change_servers, directory, directory / "authority", added, removed
        )

    async def call_client(self, method, *arguments, **options):
        """Return the result of a method of a new client, or raise its error."""

        def call_method():
            return getattr(self.consortium.create_client("client"), method)(*arguments, **options)

        return await self.consortium.start_researcher("client", call_method)

    async def submit_queued_run(self):
        """The run stays unfinished until a shard starts."""
        self.kill_nodes(*self.consortium.list_names("shard"))
        return await self.submit_runs()

    def kill_nodes(self, *names):
        for name in names:
            self.consortium.kill_node(name)

    async def restart_nodes(self, *names, snapshots=None):
        self.kill_nodes(*names)
        for name in names:
            if snapshots:
                self.consortium.revert_to_snapshot(name, snapshots[name])
            self.consortium.start_node(name)
        await asyncio.sleep(STEP_SECONDS)

    async def take_snapshots(self, *names):
        self.kill_nodes(*names)
        snapshots = {name: self.consortium.take_snapshot(name) for name in names}
        await self.restart_nodes(*names)
        return snapshots

    @contextmanager
    def separate_nodes(self, side, others):
        self.consortium.block_routes(routes := list(itertools.product(side, others)))
        yield
        self.consortium.block_routes(routes, -1)


def simulate_scenario(schedule, server_count=3, sites=SITES):
    """Await `schedule(scenario)` once all nodes have caught up, and check a final list of runs."""

    async def execute_schedule(consortium):
        await asyncio.sleep(STEP_SECONDS)
        await schedule(scenario := Scenario(consortium))
        await scenario.send_request(scenario.checker.list_runs)

    simulate_consortium(execute_schedule, 0, server_count, sites=sites)
