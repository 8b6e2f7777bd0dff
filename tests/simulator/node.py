"""What simulated sites and servers share: a process that can crash, and a ledger that can be lost."""

from fedmatch.protocol.records import merge_records
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.quorum import PullHistory


class CrashError(BaseException):
    """Unwinds the stack of a process that has crashed. Its cleanup code cannot write, because every write raises it."""


class MemoryLedger:
    """The interface of `Ledger`. A transaction is atomic and durable; tests/storage tests the real one."""

    def __init__(self, node):
        self.node, self.records = node, {}

    def store_records(self, records, peer_cursor=None):
        if any(merge_records(stored := self.read_record(record.run_id), record) != stored for record in records):
            self.node.reach_crash_point("before a write to", "the ledger")
            if self.node.is_disk_full:
                raise LedgerError("the ledger is unavailable: database or disk is full")
            changes = [self._store_record(record) for record in records]
            self.node.reach_crash_point("after a write to", "the ledger")
            return changes
        return [(self.records[record.run_id],) * 2 for record in records]

    def _store_record(self, received):
        stored = self.records.get(received.run_id)
        merged = self.records[received.run_id] = merge_records(stored, received)
        if merged != stored:
            self.node.simulation.log_event("  %s stores %s", self.node, merged)
            self.node.simulation.checkers[merged.run_id].check_ledger_write(self.node, stored, merged)
        return stored, merged

    def read_record(self, run_id):
        return self.records.get(run_id)

    def list_result_run_ids(self):
        return {run_id for run_id, record in self.records.items() if record.has_result}

    def list_records(self, site):
        """Return what a pull from the start transfers. Later pulls omit only records that would change nothing."""
        return [record for record in self.records.values() if site in record.request.sites]


class Node:
    def __init__(self, simulation, name):
        self.simulation, self.name = simulation, name
        self.ledger = MemoryLedger(self)
        self.pull_history = PullHistory()
        self.links = {}
        """The open link to each peer, by the peer's name."""
        self.is_running = self.is_disk_full = False
        self.crash_countdown = None
        """The number of crash points that the process passes before it crashes."""
        self.crash_point_count = 0

    def __str__(self):
        return self.name

    def reach_crash_point(self, operation, target):
        """Called before and after every durable write."""
        self.crash_point_count += 1
        if self.crash_countdown is not None:
            self.crash_countdown -= 1
            if self.crash_countdown < 0:
                self.simulation.log_event("FAULT %s crashes %s %s", self, operation, target)
                self.stop_process()
        if not self.is_running:
            raise CrashError

    def start_process(self):
        self.simulation.log_event("%s starts", self)
        self.is_running = True

    def stop_process(self):
        self.is_running, self.crash_countdown = False, None
        self.restart_catch_up()

    def restart_catch_up(self):
        self.pull_history = PullHistory()
        for link in list(self.links.values()):
            link.close()

    def lose_power(self):
        self.stop_process()

    def replace_ledger(self, records):
        for run_id, record in self.ledger.records.items():
            if records.get(run_id) != record:
                self.simulation.checkers[run_id].note_ledger_loss(self, record, records.get(run_id))
        self.ledger.records = dict(records)

    def create_backup(self):
        return dict(self.ledger.records)

    def restore_backup(self, backup):
        """Stop the process and replace its data directory with `backup`, or with an empty one if that is None."""
        self.stop_process()
        self.replace_ledger(backup or {})
