"""The random schedule of one seed: a consortium, a subset of the faults, and an order of events."""

from random import Random

from tests.simulator.disk import Inode
from tests.simulator.method import SEED_COUNT
from tests.simulator.scenarios import add_notice
from tests.simulator.simulation import Simulation, create_record
from tests.simulator.site import FORBIDDEN_RESEARCHER

MESSAGE_FAULTS = (
    "lost request",
    "lost reply",
    "repeated request",
    "stale reply",
    "altered assignment",
    "lost shard",
    "faulty shard",
)
_IDLE_STEP_COUNT = 12
"""What a step without pending events counts as, so that a finished run gets few further faults."""


class Schedule:
    """Each method in `FAULTS` injects one fault and returns a description, or None if the fault does not apply now."""

    def __init__(self, seed, trace=None):
        self._random = random = Random(seed)
        records = [
            create_record(
                random.randrange(SEED_COUNT),
                FORBIDDEN_RESEARCHER if random.random() < 0.04 else "researcher",
                f"rna-{random.randint(1, index + 1)}",
                str(index),
            )
            for index in range(random.choice((1, 1, 1, 1, 2)))
        ]
        self.simulation = simulation = Simulation(
            records, random, server_count=random.choice((1, 2, 2, 3)), max_open_runs=random.randint(1, 2), trace=trace
        )
        simulation.write_back_probability = random.choice((0.0, 0.5))
        self._sites, self._checkers = list(simulation.sites.values()), list(simulation.checkers.values())
        self._backups = {node: [] for node in simulation.nodes}
        self._delayed_events = []

    def execute_steps(self):
        simulation, random = self.simulation, self._random
        # A few kinds of fault in each seed reach deeper states than all kinds in every seed.
        faults = random.sample(FAULTS + MESSAGE_FAULTS, random.randint(2, 10))
        fault_probability = random.choice((0.03, 0.08, 0.2))
        ignore_ownership = random.random() < 0.5
        remaining_steps = random.randint(40, 220)
        while remaining_steps > 0:
            remaining_steps -= 1
            draw = random.random()
            if draw < fault_probability:
                simulation.execute_step(self._inject_fault, random.choice(faults))
            elif simulation.events and draw < 0.93:
                simulation.execute_step(*simulation.events.pop(random.randrange(len(simulation.events))))
            else:
                self._execute_background_work(ignore_ownership)
                if not simulation.events:
                    remaining_steps -= _IDLE_STEP_COUNT
                    simulation.execute_step(self._inject_fault, random.choice(faults))
        simulation.events += self._delayed_events
        simulation.stop_faults()
        simulation.recover_runs()

    def _inject_fault(self, fault):
        if fault in MESSAGE_FAULTS:
            self.simulation.armed_faults.add(fault)
        elif description := fault(self):
            self.simulation.fault_counts[fault.__name__] += 1
            self.simulation.log_event("FAULT %s: %s", fault.__name__, description)

    def _execute_background_work(self, ignore_ownership):
        """Do some of what operators, researchers and timers do: repairs, restarts, submits, pulls and scheduling."""
        simulation, draw = self.simulation, self._random.random
        for node in simulation.nodes:
            if draw() < 0.15:
                self._backups[node].append(node.create_backup())
            if node.is_disk_full and draw() < 0.3:
                node.is_disk_full = False
            if not node.is_running and draw() < 0.7:
                if draw() < 0.3:
                    simulation.log_event("%s loses power", node)
                    node.lose_power()
                simulation.execute_step(node.start_process)
        for site in self._sites:
            if site.rejection_kind and draw() < 0.2:
                site.rejection_kind = None
            for server in simulation.servers:
                if link := server.links.get(site.name):
                    if draw() < 0.2:
                        link.exchange_records()
                elif draw() < 0.7:
                    simulation.connect_nodes(server, site)
        if self._delayed_events and draw() < 0.2:
            simulation.events.append(self._delayed_events.pop(self._random.randrange(len(self._delayed_events))))
        for server in simulation.servers:
            for checker in self._checkers:
                if "signed_request" not in checker.confirmed_requests and draw() < 0.7:
                    simulation.execute_step(server.handle_request, checker, "signed_request")
            if server.is_running:
                simulation.execute_step(lambda server=server: server.schedule_runs(ignore_ownership=ignore_ownership))

    def _choose_node(self):
        return self._random.choice(self._sites if self._random.random() < 0.6 else self.simulation.servers)

    def delay_event(self):
        if events := self.simulation.events:
            self._delayed_events.append(events.pop(self._random.randrange(len(events))))
            return self._delayed_events[-1][0].__name__
        return None

    def replay_request(self):
        """Deliver any earlier request, possibly of an earlier process, on a current link."""
        if not self.simulation.sent_requests:
            return None
        site, run_id, request = self._random.choice(self.simulation.sent_requests[-self._random.choice((4, 1000)) :])
        if not site.links:
            return None
        link = self._random.choice(list(site.links.values()))
        self.simulation.schedule_event(link.deliver_request, run_id, request)
        return request

    def close_link(self):
        node = self._choose_node()
        if not node.links:
            return None
        self._random.choice(list(node.links.values())).close()
        return node

    def kill_process(self):
        (node := self._choose_node()).stop_process()
        return node

    def cut_power(self):
        (node := self._choose_node()).lose_power()
        return node

    def arm_crash(self):
        node = self._choose_node()
        node.crash_countdown = self._random.randrange(self._random.choice((8, 40)) if node in self._sites else 4)
        return node

    def fill_disk(self):
        (node := self._choose_node()).is_disk_full = True
        return node

    def roll_back_disk(self):
        node = self._choose_node()
        if not self._backups[node]:
            return None
        node.restore_backup(self._random.choice(self._backups[node]))
        return node

    def roll_back_both_sites(self):
        sites = self._random.choice(self._checkers).sites
        if self._random.random() < 0.7 or not all(self._backups[site] for site in sites):
            return None
        for site in sites:
            site.restore_backup(self._random.choice(self._backups[site]))
        return " and ".join(map(str, sites))

    def empty_disk(self):
        (node := self._choose_node()).restore_backup(None)
        return node

    def empty_disk_and_mirror(self):
        (site := self._random.choice(self._sites)).replace_directory("mirror", Inode({}))
        site.restore_backup(None)
        return site

    def quarantine_ledger(self):
        """A site that finds its ledger corrupt continues with an empty one, without a restart."""
        (site := self._random.choice(self._sites)).replace_ledger({})
        site.restart_catch_up()
        return site

    def corrupt_file(self):
        site = self._random.choice(self._sites)
        if not (files := [(path, inode) for path, inode in site.files.list_files("") if inode.content]):
            return None
        path, inode = self._random.choice(files)
        offset = self._random.randrange(len(inode.content))
        suffix = self._random.choice((b"", bytes([inode.content[offset] ^ 1]) + inode.content[offset + 1 :]))
        site.corrupt_file(path, inode, inode.content[:offset] + suffix)
        return f"{site} {'a temporary file' if path.endswith('.tmp') else path}"

    def change_policy(self):
        site = self._random.choice(self._sites)
        site.rejection_kind = self._random.choice(("refused", "refused", "unavailable", "busy"))
        return f"{site} answers {site.rejection_kind}"

    def arm_faulty_site(self):
        (site := self._random.choice(self._sites)).is_faulty = True
        return site

    def arm_concurrent_pull(self):
        site = self._random.choice(self._sites)
        site.concurrent_pull = (self._random.randrange(24), self._random.choice(self.simulation.servers))
        return site

    def cancel_run(self):
        return self._send_command("cancellation") if self._random.random() < 0.5 else None

    def cancel_without_sites(self):
        if self._random.random() < 0.7:
            return None
        checker, confirming_servers = self._random.choice(self._checkers), set()
        for server in self.simulation.servers:
            self.simulation.schedule_event(server.cancel_without_sites, checker, confirming_servers)
        return checker.record

    def add_notice(self):
        checker = self._random.choice(self._checkers)
        site = self._random.choice(checker.sites)
        if self._random.random() < 0.7 or not site.is_running or not site.ledger.read_record(checker.record.run_id):
            return None
        add_notice(site, checker, token=str(self._random.randrange(3)))
        return site

    def remove_run(self):
        return self._send_command("tombstone")

    def _send_command(self, field):
        server = self._random.choice(self.simulation.servers)
        server.handle_request(self._random.choice(self._checkers), field)
        return server

    def export_result(self):
        site = self._random.choice(self._sites)
        return (
            site if site.is_running and site.export_result(self._random.choice(self._checkers).record.run_id) else None
        )


FAULTS = (
    Schedule.delay_event,
    Schedule.replay_request,
    Schedule.close_link,
    Schedule.kill_process,
    Schedule.cut_power,
    Schedule.arm_crash,
    Schedule.fill_disk,
    Schedule.roll_back_disk,
    Schedule.roll_back_both_sites,
    Schedule.empty_disk,
    Schedule.empty_disk_and_mirror,
    Schedule.quarantine_ledger,
    Schedule.corrupt_file,
    Schedule.change_policy,
    Schedule.arm_faulty_site,
    Schedule.arm_concurrent_pull,
    Schedule.cancel_run,
    Schedule.cancel_without_sites,
    Schedule.add_notice,
    Schedule.remove_run,
    Schedule.export_result,
)
