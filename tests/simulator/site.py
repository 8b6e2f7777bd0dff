"""A simulated site: the production admission, host, state machine, egress and storage on an in-memory disk."""

from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.site.daemon.computation import EncodedModel
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.runs import RunStorage
from tests.simulator.disk import Inode, MemoryPath
from tests.simulator.method import Dataset, State, unpack_values
from tests.simulator.node import Node

FORBIDDEN_RESEARCHER = "forbidden"
"""No policy ever allows this researcher."""
_VERIFIER = SimpleNamespace(
    verify_record=lambda *_: None, verify_researcher=lambda _: None, has_revoked_tombstone=lambda _: False
)


def create_model(dataset, record, selection):
    return EncodedModel(dataset, record.request.spec, selection)


class _SynchronousQueue(RunQueue):
    def admit_message(self, link, message, on_decision):
        if isinstance(message, messages.Open):
            self._request_lease(link, message, on_decision)
        else:
            on_decision(True)

    def process_message(self, link, message, run_id, is_granted):
        run = self._find_run(link, message, is_granted)
        if isinstance(run, messages.Rejected):
            return run
        reply = self._host.handle_message(run.context, message, link.server.name)
        self._free_unused_run(run_id)
        return reply


class Site(Node):
    def __init__(self, simulation, name, max_open_runs):
        super().__init__(simulation, name)
        self.side = name.partition("-")[0]
        self.files = Inode({"data": Inode({}), "mirror": Inode({})})
        self.rejection_kind = None
        """The kind of rejection with which the policy or the dataset currently answers every run."""
        self.is_faulty = False
        """Whether the next step returns other bytes."""
        self.has_exclusive_lock = False
        self.concurrent_pull = None
        """A countdown of crash points, and the records that another thread then stores in the middle of a request."""
        data_directory, mirror_directory = MemoryPath(self, ("data",)), MemoryPath(self, ("mirror",))
        self.layout = SimpleNamespace(
            data_directory=data_directory,
            mirror_directory=mirror_directory,
            directory=MemoryPath(self, ()),
            is_run_removed=lambda run_id: (mirror_directory / "removed-runs" / run_id).exists(),
        )
        self.host = self.queue = None
        self._max_open_runs, self._run_id = max_open_runs, None

    def start_process(self):
        super().start_process()
        self._run_id = None
        egress = Egress(None, self.name, registry=self, audit_log=self)
        storage = RunStorage(self.layout)
        self.host = SiteHost(self.name, self.ledger, storage, self, egress, _VERIFIER, lambda *_: None, create_model)
        self.queue = _SynchronousQueue(self.host, 1)
        self.queue.admission.max_weight = self._max_open_runs
        for checker in self.simulation.checkers.values():
            checker.check_durability(self)

    def lose_power(self):
        super().lose_power()
        self.files.lose_power(lambda: self.simulation.random.random() < self.simulation.write_back_probability)

    def reach_crash_point(self, operation, target):
        super().reach_crash_point(operation, target)
        # A real thread would wait for the lock; the simulated one runs on this thread and would deadlock.
        if self.concurrent_pull and self._run_id is not None and not self.has_exclusive_lock:
            countdown, server = self.concurrent_pull
            self.concurrent_pull = (countdown - 1, server) if countdown else None
            if not countdown and not self.is_disk_full:
                self.simulation.log_event("FAULT %s pulls from %s %s %s", self, server, operation, target)
                self.store_records(server.ledger.list_records(self.name))

    def list_missing_results(self):
        self.host.poll_replay_requests()
        return self.host.replays.list_due_runs()

    def store_records(self, records):
        self.host.store_records(records)

    def handle_message(self, link, message, run_id, is_granted=True):
        self._run_id = run_id
        reply = self.queue.process_message(link, message, run_id, is_granted)
        self._run_id = None
        self.simulation.checkers[run_id].check_reply(self, reply)
        return reply

    def get_metacell_count(self, request):
        return Dataset(self.side).shared_metacell_count

    def authorize_run(self, request):
        """The interface of `DatasetRegistry`."""
        checker = self.simulation.checkers[self._run_id]
        if kind := "refused" if request.researcher == FORBIDDEN_RESEARCHER else self.rejection_kind:
            checker.has_refusal |= kind == "refused"
            raise RejectionError(kind, "the policy or the dataset does not allow the run")
        return Dataset(self.side, partial(self._draw_error, checker), partial(checker.check_result_source, self))

    def check_not_superseded(self, request):
        """The interface of `DatasetRegistry`. A simulated dataset is never prepared again."""

    def _draw_error(self, checker):
        if not self.is_faulty:
            return 0
        self.simulation.log_event("FAULT %s computes other bytes", self)
        self.is_faulty, checker.has_faulty_output = False, True
        return self.simulation.random.getrandbits(32) + 1

    def append_entry(self, entry):
        """The interface of `AuditLog`."""
        self.reach_crash_point("before a write to", "the audit log")
        if self.is_disk_full:
            raise OSError("the audit log is not writable")
        self.simulation.checkers[entry.run_id].audited_digests.add(entry.digest)
        self.reach_crash_point("after a write to", "the audit log")

    def export_result(self, run_id):
        """Return and check the result that an export reads, or None if the site cannot export the run now."""
        record = self.ledger.read_record(run_id)
        if record is None or not record.has_result:
            return None
        arrays = self.host.storage.read_result(run_id, record.commits[-1].version)
        if arrays is None:
            self.simulation.log_event("%s cannot export %s and requests a replay", self, record)
            self.simulation.checkers[run_id].durable_results.pop(self, None)
            with suppress(OSError):
                self.host.storage.request_replay(run_id)
            return None
        state = State(*unpack_values(arrays))
        self.simulation.checkers[run_id].check_export(self, record, state)
        return state

    def create_backup(self):
        return super().create_backup(), self.files.content["data"].copy_tree()

    def restore_backup(self, backup):
        records, directory = backup or ({}, Inode({}))
        super().restore_backup(records)
        self.replace_directory("data", directory.copy_tree())

    def replace_directory(self, name, directory):
        self.files.content[name] = directory
        self.files.sync_content()
        for checker in self.simulation.checkers.values():
            checker.note_file_loss(self, name)

    def corrupt_file(self, path, inode, content):
        inode.content = inode.synced_content = content
        for run_id, checker in self.simulation.checkers.items():
            if run_id in path:
                checker.note_file_loss(self, path.split("/")[1])
