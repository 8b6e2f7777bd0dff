"""A random schedule that reads a round, a notice or an outcome at some of its holders, and then at the others."""

import asyncio
import itertools
from random import Random

from fedmatch.protocol import messages
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.directed_schedule import DirectedSchedule
from tests.simulator.cluster.scenario import STEP_SECONDS

_EPISODE_COUNT = 4
_RUN_SITES = SITES[:2]


class ProgressSchedule(DirectedSchedule):
    """Each episode loses at most two disks, and so leaves one of the three copies that a status needs."""

    async def execute_steps(self):
        await asyncio.sleep(STEP_SECONDS)
        for _ in range(_EPISODE_COUNT):
            await self._execute_episode()
            await self.keep_running(*SITES, *self._servers)
            await self.restart_nodes(*self.consortium.list_names("shard"))
        await asyncio.sleep(3 * STEP_SECONDS)
        await self.consortium.start_researcher("client", self.checker.check_final_state)
        return self.checker.totals

    async def _start_run(self, kind):
        """Return the run and its owner, once that has committed round 0 or asked for the settlement of the outcome."""
        consortium, owner = self.consortium, asyncio.get_running_loop().create_future()
        observe_message = consortium.network.on_message

        def stop_run(sender, message):
            observe_message(sender, message)
            is_committed = isinstance(message, messages.Solve) and message.position.round_index == 1
            is_ending = isinstance(message, messages.Finish)
            if (is_committed if kind == "round" else is_ending) and not owner.done():
                self.kill_nodes(*consortium.list_names("shard"))
                owner.set_result(sender)

        consortium.network.on_message = stop_run
        plan = self.create_plan(next(self._nonces))
        await self.send_request(self.checker.submit_run, plan)
        await owner
        consortium.network.on_message = observe_message
        return plan.run_id, owner.result()

    async def _read_run(self, run_id):
        checker = self.checker
        actions = [lambda client, _: checker.list_runs(client), checker.get_status, checker.get_record]
        for action in self._random.sample([*actions, checker.repeat_submit], 3):
            await self.send_request(action, run_id)

    async def _execute_episode(self):
        consortium, random, servers = self.consortium, self._random, self._servers
        snapshots = await self.take_snapshots(*_RUN_SITES, *servers)
        self._count_event(kind := random.choice(("round", "round", "outcome", "notice")), "is read")
        run_id, owner = await self._start_run(kind)
        site, partner = random.sample(_RUN_SITES, 2) if kind != "outcome" else _RUN_SITES
        other_servers = random.sample([name for name in servers if name != owner], len(servers) - 1)
        near_servers, far_servers = [owner, *other_servers[:1]], other_servers[1:]
        routes = list(itertools.product(far_servers, [site, *random.choice(([], [partner]))]))
        routes += itertools.product(near_servers, [partner] if kind != "outcome" else [])
        is_owner_isolated = kind == "round" and random.random() < 0.3
        consortium.block_routes(routes := [(owner, site), (owner, partner)] if is_owner_isolated else routes)
        if kind == "notice":
            consortium.remove_run_at_site(site, run_id)
        if is_owner_isolated:
            self._count_event("restart", owner)
            await self.restart_nodes(owner)
        await asyncio.sleep(random.choice((0.5, STEP_SECONDS)))
        await self._read_run(run_id)

        server = random.choice(near_servers)
        lost_nodes = random.choice(([], [site], [site], [server], [site, server], [site, partner]))[: len(servers)]
        self.kill_nodes(*lost_nodes, *([owner] if is_owner_isolated else [site, *near_servers]))
        for name in lost_nodes:
            self._replace_disk(name, snapshots[name])
        consortium.block_routes(routes, -1)
        for name in lost_nodes:
            consortium.start_node(name)
        for seconds in (random.uniform(0, 2), STEP_SECONDS):
            await asyncio.sleep(seconds)
            await self._read_run(run_id)


def simulate_progress_seed(seed, trace=None):
    """Return the counts of what has happened, or raise `ViolationError`."""
    server_count = Random(f"progress servers/{seed}").choice((1, 2, 3, 3, 3, 3, 3))
    return simulate_consortium(
        lambda consortium: ProgressSchedule(consortium, seed).execute_steps(), seed, server_count, trace
    )
