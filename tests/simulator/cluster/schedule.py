"""The random schedule of one seed: researchers, an operator who changes the servers, and faults."""

import asyncio
import itertools
import shutil
import time
from contextlib import suppress
from functools import partial
from random import Random

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.deploy.servers import change_servers
from fedmatch.errors import InputError, UnavailableError
from fedmatch.transport.membership import MEMBERSHIP_FILE, read_server_names
from tests.simulator.cluster.checker import HistoryChecker
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.method import SEED_COUNT

_FAULT_SECONDS = 60.0
_MAX_FAULT_SECONDS = 25.0
_RECOVERY_SECONDS = 20.0


class Schedule:
    def __init__(self, consortium, seed):
        self._consortium, self._seed, self._random = consortium, seed, Random(seed)
        self._checker = HistoryChecker(consortium)
        self._change_count, self._snapshots = self._random.choice((0, 0, 1, 3)), {}
        # One confirming copy must survive. A sole server's write has two, and a removed server may take one along.
        self._remaining_loss_count = 1 if self._change_count or len(consortium.list_names("server")) == 1 else 2

    async def execute_steps(self):
        consortium = self._consortium
        await asyncio.sleep(3)
        await asyncio.gather(
            *(consortium.start_researcher(name, self._send_requests, name) for name in ("client-1", "client-2")),
            *(self._inject_faults() for _ in range(self._random.randint(1, 4))),
            self._change_servers(self._change_count),
        )
        consortium.log_event("THE FAULTS STOP")
        await asyncio.sleep(_RECOVERY_SECONDS / 2)
        if self._checker.totals["changes"]:
            await self._run_operator([], [])
            self._reconfigure_isolated_nodes()
        await asyncio.sleep(_RECOVERY_SECONDS)
        await consortium.start_researcher("client-3", self._checker.check_final_state)
        return self._checker.totals

    def _reconfigure_isolated_nodes(self):
        """As the manual says, a node whose servers were all removed during its absence gets the operator's list."""
        consortium, servers = self._consortium, set(read_server_names(self._consortium.directory))
        for name in consortium.list_names("site", "shard"):
            if servers.isdisjoint(read_server_names(directory := get_node_directory(consortium.directory, name))):
                consortium.kill_node(name)
                shutil.copy(consortium.directory / MEMBERSHIP_FILE, directory)
                consortium.start_node(name)

    def _send_requests(self, name):
        """Each request has a new client, as a command has, so that none can repair a loss from its memory."""
        random, checker = Random(f"{self._seed}/{name}"), self._checker
        while time.monotonic() < _FAULT_SECONDS:
            client, draw = self._consortium.create_client(name), random.random()
            run_id = random.choice(list(checker.runs)[-random.choice((2, 1000)) :] or [None])
            with suppress(UnavailableError):
                if run_id is None or draw < 0.25:
                    fields = str(random.random()), random.choice(SITES[1:]), random.randrange(SEED_COUNT)
                    checker.submit_run(client, self._consortium.create_plan(*fields, has_epochs=draw < 0.125))
                elif draw < 0.45:
                    checker.list_runs(client)
                else:
                    actions = checker.get_status, checker.repeat_submit, checker.cancel_run, checker.remove_run
                    random.choices(actions, (4, 1, 4, 1))[0](client, run_id)
            time.sleep(random.expovariate(1.0))

    def _run_operator(self, added, removed):
        directory = self._consortium.directory
        arguments = directory, directory / "authority", added, removed
        return self._consortium.start_researcher("operator", change_servers, *arguments)

    async def _change_servers(self, change_count):
        """A removed server keeps running, and one change in four is killed."""
        consortium, random = self._consortium, self._random
        for _ in range(change_count):
            await asyncio.sleep(random.uniform(0, _FAULT_SECONDS / change_count))
            added_count, removed_count = random.choice(((1, 0), (0, 1), (1, 1)))
            removed = random.sample(sorted(read_server_names(consortium.directory)), removed_count)
            added = [consortium.create_server() for _ in range(added_count)]
            consortium.log_event(f"the operator adds {[server.name for server in added]} and removes {removed}")
            self._checker.totals["changes"] += 1
            try:
                await asyncio.wait_for(
                    self._run_operator(added, removed), random.choice((*[None] * 3, 2 * random.random()))
                )
                self._checker.totals["completed changes"] += 1
                consortium.log_event("the change is complete")
            except (TimeoutError, UnavailableError, InputError) as error:
                consortium.kill_node("operator")
                consortium.log_event(f"the change has failed: {error!r}")

    async def _inject_faults(self):
        random = self._random
        while (remaining_seconds := _FAULT_SECONDS - time.monotonic()) > 0:
            await asyncio.sleep(random.uniform(0, 8))
            fault = random.choice(
                (
                    self._kill_node,
                    self._kill_node,
                    self._kill_node,
                    self._suspend_node,
                    self._cut_link,
                    self._cut_routes,
                    self._split_network,
                )
            )
            name = random.choice(
                self._consortium.list_names(random.choice(("site", "site", "server", "server", "shard")))
            )
            await fault(name, random.uniform(0, min(_MAX_FAULT_SECONDS, remaining_seconds)))

    async def _kill_node(self, name, seconds):
        consortium, random = self._consortium, self._random
        consortium.log_event(f"FAULT {name} is killed")
        consortium.kill_node(name)
        has_data, snapshot = consortium.get_data_directory(name).exists(), self._snapshots.get(name)
        if has_data and self._remaining_loss_count and random.random() < (0.8 if snapshot else 0.2):
            if snapshot and (random.random() < 0.7 or not (snapshot / "data").exists()):
                fault = partial(consortium.revert_to_snapshot, name, snapshot)
            elif name not in SITES and random.random() < 0.5:
                fault = partial(consortium.rebuild_server, name)
            else:
                fault = partial(consortium.replace_disk, name, snapshot and snapshot / "data")
            consortium.log_event(f"FAULT {fault.func.__name__} {name}")
            fault()
            self._remaining_loss_count -= 1
            self._checker.totals.update(["lost disks", fault.func.__name__])
        elif has_data and not snapshot:
            self._snapshots[name] = consortium.take_snapshot(name)
        await asyncio.sleep(seconds * random.choice((0.1, 1)))
        consortium.start_node(name)

    async def _suspend_node(self, name, seconds):
        """The machine notices nothing until it resumes, and its links to other nodes return later than the clients'."""
        self._consortium.log_event(f"FAULT {name} is suspended")
        (process := self._consortium.processes[name]).suspend()
        asyncio.get_running_loop().call_later(0.8 * seconds, process.resume)
        await self._separate_nodes([name], self._consortium.list_names("site", "server", "shard"), seconds)

    async def _cut_link(self, _name, seconds):
        site, server = (self._random.choice(self._consortium.list_names(role)) for role in ("site", "server"))
        await self._separate_nodes([site], [server], seconds)

    async def _cut_routes(self, name, seconds):
        others = [other for other in self._consortium.identities if self._random.random() < 0.6]
        await self._separate_nodes([name], others, seconds)

    async def _split_network(self, name, seconds):
        """Each side has a client, so one side's writes have to show in the other's answers, or prevent them."""
        consortium = self._consortium
        side = ["client-1", *(n for n in consortium.list_names("site", "server") if self._random.random() < 0.5)]
        others = ["client-2", *(n for n in consortium.list_names("site", "server") if n not in side)]
        await self._separate_nodes(side, others, seconds)

    async def _separate_nodes(self, side, others, seconds):
        consortium, routes = self._consortium, list(itertools.product(side, others))
        consortium.log_event(f"FAULT {side} cannot reach {others} for {seconds:.1f} s")
        consortium.block_routes(routes)
        await asyncio.sleep(seconds)
        consortium.block_routes(routes, -1)


def draw_server_count(seed):
    return Random(f"servers/{seed}").choice((1, 2, 3, 3, 3, 4, 6))


def simulate_seed(seed, trace=None):
    """Return the counts of what has happened, or raise `ViolationError`."""
    server_count = draw_server_count(seed)
    return simulate_consortium(lambda consortium: Schedule(consortium, seed).execute_steps(), seed, server_count, trace)
