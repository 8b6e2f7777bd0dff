"""A random schedule that aims its faults at the nodes which have just confirmed a write, and then reads elsewhere."""

import asyncio
import itertools
from random import Random

from fedmatch.transport.membership import read_server_names
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.scenario import STEP_SECONDS, Scenario

_EPISODE_COUNT = 4
_RUN_SITES = SITES[:2]


class DirectedSchedule(Scenario):
    """All nodes catch up between two episodes, so each episode may lose all but one of a write's copies."""

    alternates_epochs = True

    def __init__(self, consortium, seed):
        super().__init__(consortium)
        self._random = Random(f"directed/{seed}")

    @property
    def _servers(self):
        return read_server_names(self.consortium.directory)

    async def execute_steps(self):
        await asyncio.sleep(STEP_SECONDS)
        change_index = self._random.randrange(2 * _EPISODE_COUNT)
        for index in range(_EPISODE_COUNT):
            if index == change_index:
                await self._change_servers_as_documented()
            await self._execute_episode()
            await self.keep_running(*SITES, *self._servers)
            await asyncio.sleep(STEP_SECONDS)
        await asyncio.sleep(3 * STEP_SECONDS)
        await self.consortium.start_researcher("client", self.checker.check_final_state)
        return self.checker.totals

    def _count_event(self, kind, subject):
        self.checker.totals[kind] += 1
        self.consortium.log_event(f"FAULT {kind}: {subject}")

    async def _change_servers_as_documented(self):
        """Deploy and start the new server, restart a site, change the list, and then stop and revoke the old one."""
        consortium, random = self.consortium, self._random
        added_count, removed_count = random.choice(((1, 0), (0, 1), (1, 1)) if len(self._servers) > 1 else ((1, 0),))
        added, removed = (
            [consortium.deploy_server() for _ in range(added_count)],
            random.sample(self._servers, removed_count),
        )
        self._count_event("documented change", f"adds {added} and removes {removed}")
        await self.restart_nodes(random.choice(_RUN_SITES))
        await self.send_request(self.checker.list_runs)
        await self.change_servers(added, removed)
        await self.send_request(self.checker.list_runs)
        for name in removed:
            self.kill_nodes(name)
            consortium.revoke_node(name, self._servers)
        await asyncio.sleep(STEP_SECONDS)

    def _select_writers(self):
        """Return a smallest write quorum, or a set that is one node short of it."""
        random = self._random
        quorums = [random.choice(self._servers), *_RUN_SITES], [*self._servers, random.choice(_RUN_SITES)]
        (quorum,) = random.choices(quorums, (4, 1))
        return random.sample(quorum, len(quorum) - (random.random() < 0.3))

    async def _execute_episode(self):
        consortium, random, checker = self.consortium, self._random, self.checker
        nodes = [*_RUN_SITES, *self._servers]
        ended_id, queued_id = await self.submit_runs(), await self.submit_queued_run()
        snapshots = await self.take_snapshots(*nodes)
        writers = self._select_writers()
        others = [name for name in nodes if name not in writers]
        lost_nodes = writers[: min(random.choice((0, 1, 2, 2)), len(self._servers))]
        with self.separate_nodes([*writers, "client"], others):
            await asyncio.sleep(random.choice((0, STEP_SECONDS)))
            if not lost_nodes:  # A notice has no write quorum.
                consortium.remove_run_at_site(site := random.choice(_RUN_SITES), queued_id)
                self._count_event("notice", site)
            await self.send_request(checker.cancel_run, queued_id)
            await self.send_request(checker.remove_run, ended_id)
            await self.submit_runs()
            await self._read_runs()
            self.kill_nodes(*lost_nodes)
        for name in lost_nodes:
            self._replace_disk(name, snapshots[name])
        absent_nodes = writers[len(lost_nodes) :]
        routes = [route for name in absent_nodes for route in self._disconnect_node(name, nodes)]
        consortium.block_routes(routes)
        await self.restart_nodes(*lost_nodes, *consortium.list_names("shard"))
        await self._read_runs()
        consortium.block_routes(routes, -1)
        for name in absent_nodes:
            consortium.processes[name].resume()
        await self._read_runs()

    def _replace_disk(self, name, snapshot):
        consortium = self.consortium
        faults = [(consortium.revert_to_snapshot, snapshot)] * 4 + [(consortium.replace_disk, snapshot / "data")]
        faults.append((consortium.replace_disk,) if name in SITES else (consortium.rebuild_server,))
        fault, *arguments = self._random.choice(faults)
        self._count_event(fault.__name__, name)
        fault(name, *arguments)

    def _disconnect_node(self, name, nodes):
        """Return the routes to block."""
        kind = self._random.choice(("kill", "suspension", "partition", "cut link"))
        self._count_event(kind, name)
        if kind == "kill":
            self.kill_nodes(name)
            return []
        if kind == "cut link":
            return [(name, self._random.choice(self._servers if name in SITES else _RUN_SITES))]
        if kind == "suspension":
            self.consortium.processes[name].suspend()
        return list(itertools.product([name], {*nodes, *SITES, *self.consortium.list_names("shard"), "client"}))

    async def _read_runs(self):
        for run_id in list(self.checker.runs)[-3:]:
            await self.send_request(self.checker.get_status, run_id)
        await self.send_request(self.checker.list_runs)


def simulate_directed_seed(seed, trace=None):
    """Return the counts of what has happened, or raise `ViolationError`."""
    server_count = Random(f"directed servers/{seed}").choice((1, 2, 3, 3, 3, 4))
    return simulate_consortium(
        lambda consortium: DirectedSchedule(consortium, seed).execute_steps(), seed, server_count, trace
    )
