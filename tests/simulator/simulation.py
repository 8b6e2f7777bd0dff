"""A consortium in one thread. Every delivery, solve and commit is an event, and the caller chooses their order."""

import logging
from collections import Counter, defaultdict
from contextlib import contextmanager
from datetime import datetime, timedelta
from functools import cache
from types import SimpleNamespace
from unittest.mock import patch
from uuid import UUID

import msgspec

from fedmatch.protocol.records import RunRecord, RunRequest, Signed
from fedmatch.replication.ledger import LedgerError
from fedmatch.site.daemon import computation, permissions, replays, site_state
from fedmatch.site.governance import audit, egress
from fedmatch.site.state import blobs, log
from fedmatch.storage import files
from tests.simulator.checker import RunChecker
from tests.simulator.disk import MEMORY_OS, MEMORY_SHUTIL, lock_memory_file
from tests.simulator.link import Link
from tests.simulator.method import HashModel, ViolationError, create_spec
from tests.simulator.node import CrashError
from tests.simulator.server import Server
from tests.simulator.site import Site
from tests.simulator.trace import describe_value

_MAX_RECOVERY_PASSES = 12
_CLOCK = SimpleNamespace(seconds=0.0, tick_count=0)
"""The time of the backoffs. A step takes a tenth of a second, and a recovery pass an hour."""
_TIME = SimpleNamespace(monotonic=lambda: _CLOCK.seconds)


def _get_next_datetime(time_zone):
    _CLOCK.tick_count += 1
    return datetime(2000, 1, 1, tzinfo=time_zone) + timedelta(seconds=_CLOCK.tick_count)


_DATETIME = SimpleNamespace(now=_get_next_datetime)


@contextmanager
def patch_environment():
    """Give the production code the in-memory file system and the stand-in method."""
    with (
        patch.object(files, "os", MEMORY_OS),
        patch.object(files, "shutil", MEMORY_SHUTIL),
        patch.object(blobs, "lock_file", lock_memory_file),
        patch.object(computation, "create_model", HashModel),
        patch.object(egress, "check_message", lambda *_, **__: None),
        patch.object(replays, "time", _TIME),
        patch.object(permissions, "time", _TIME),
        patch.object(site_state, "time", _TIME),
        patch.multiple(log, time=_TIME, datetime=_DATETIME, uuid=SimpleNamespace(uuid4=lambda: UUID(int=0))),
        patch.object(audit, "datetime", _DATETIME),
    ):
        logging.disable()
        try:
            yield
        finally:
            logging.disable(logging.NOTSET)


@cache
def create_record(seed, researcher="researcher", rna_site="rna-1", nonce=""):
    request = RunRequest(nonce, researcher, "protein-1", rna_site, create_spec(seed))
    return RunRecord(Signed(msgspec.msgpack.encode(request), b"", b""), 0.0)


class Simulation:
    """Use it inside `patch_environment`. It starts with every process running and connected."""

    def __init__(self, records, random, *, server_count=1, max_open_runs=4, trace=None):
        self.random, self.trace = random, trace
        self.events, self.sent_requests = [], []
        self.armed_faults = set()
        """Each of these faults hits the next message that it applies to."""
        self.fault_counts = Counter()
        self.write_back_probability = 0.0
        """The probability that an unsynced change survives a power loss."""
        self.step_count, _CLOCK.seconds, _CLOCK.tick_count = 0, 0.0, 0
        self._sent_replies = defaultdict(list)
        names = sorted({name for record in records for name in record.request.sites})
        self.sites = {name: Site(self, name, max_open_runs) for name in names}
        self.servers = [Server(self, f"server-{index + 1}") for index in range(server_count)]
        self.nodes = [*self.sites.values(), *self.servers]
        self.checkers = {
            record.run_id: RunChecker(record, [self.sites[name] for name in record.request.sites], self.nodes)
            for record in records
        }
        self.restart_nodes()

    def log_event(self, template, *arguments):
        if self.trace is not None:
            self.trace.append(f"{self.step_count:4} {template % tuple(map(describe_value, arguments))}")

    def schedule_event(self, function, *arguments):
        self.events.append((function, *arguments))

    def execute_step(self, function, *arguments):
        self.step_count += 1
        _CLOCK.seconds += 0.1
        try:
            function(*arguments)
        except CrashError:
            self.fault_counts["crash at a write"] += 1
        except LedgerError as error:
            self.log_event("%s", error)
        for checker in self.checkers.values():
            checker.check_confirmed_requests()

    def execute_events(self, until=bool):
        """Execute events in the order of their creation, until none is left or `until()` is true."""
        while self.events and not until():
            self.execute_step(*self.events.pop(0))

    def consume_fault(self, fault):
        if fault not in self.armed_faults:
            return False
        self.armed_faults.remove(fault)
        self.fault_counts[fault] += 1
        self.log_event("FAULT %s", fault)
        return True

    def exchange_reply(self, sender, run_id, reply):
        """Return `reply`, or an earlier reply of `sender` in the same run if that fault is armed."""
        history = self._sent_replies[sender, run_id]
        history.append(reply)
        if "stale reply" in self.armed_faults:
            candidates = [other for other in history if type(other) is type(reply) and other != reply]
            if sender != "shard" and self.random.random() < 0.1:
                candidates = history[:-1]
            if candidates:
                self.checkers[run_id].has_stale_reply = self.consume_fault("stale reply")
                return self.random.choice(candidates)
        return reply

    def connect_nodes(self, server, site):
        if server.is_running and site.is_running and site.name not in server.links:
            self.log_event("%s connects to %s", site, server)
            Link(server, site).exchange_records()

    def restart_nodes(self):
        for node in self.nodes:
            if not node.is_running:
                self.execute_step(node.start_process)
        for server in self.servers:
            for site in self.sites.values():
                self.connect_nodes(server, site)

    def stop_faults(self):
        self.log_event("THE FAULTS STOP")
        self.armed_faults.clear()
        for node in self.nodes:
            node.is_disk_full, node.crash_countdown = False, None
        for site in self.sites.values():
            site.rejection_kind, site.is_faulty, site.concurrent_pull = None, False, None
            for link in list(site.links.values()):
                link.close()  # Ends the leases of replayed `Open` requests, which no server will close.

    def recover_runs(self):
        """Check liveness: without further faults, every run settles and every lost result is restored."""
        for _ in range(_MAX_RECOVERY_PASSES):
            _CLOCK.seconds += 3600
            self.restart_nodes()
            self.execute_events()
            for checker in self.checkers.values():
                if not any(checker.record.run_id in node.ledger.records for node in self.nodes):
                    self.execute_step(self.servers[0].handle_request, checker, "signed_request")
            for server in self.servers:
                self.execute_step(server.schedule_runs)
            self.execute_events()
            for server in self.servers:
                for link in server.links.values():
                    link.exchange_records()
                self.execute_events()
            for site in self.sites.values():
                if site.is_running:
                    self.execute_step(site.apply_log)
            if all(node.is_running for node in self.nodes):
                pending = {run_id[:6]: checker.find_pending_work() for run_id, checker in self.checkers.items()}
                if not any(pending.values()):
                    return
        raise ViolationError(f"liveness: {pending}")
