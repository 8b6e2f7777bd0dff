"""A simulated site: the production admission, host, state machine, outbox, log and storage on an in-memory disk."""

from contextlib import suppress
from functools import partial
from random import Random
from types import SimpleNamespace

from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import merge_records
from fedmatch.replication.ledger import LedgerError
from fedmatch.site.daemon.computation import EncodedModel
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.origins import OriginChecks
from fedmatch.site.daemon.outbox import Outbox
from fedmatch.site.daemon.permissions import Permissions
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.state.log_segments import CheckpointEntry, LogSegments, RecordEntry, iterate_frames
from fedmatch.storage.files import _DIRECTORY_LOCK
from tests.simulator.disk import Inode, MemoryPath
from tests.simulator.inline_loop import InlineLoop
from tests.simulator.method import Dataset, State, require, unpack_values
from tests.simulator.node import MemoryLedger, Node

_DISKS = ("data", "mirror")
_APPLY_PROBABILITY = 0.08
"""The probability of applying the log after a request."""
FORBIDDEN_RESEARCHER = "forbidden"
"""No policy ever allows this researcher."""
_VERIFIER = SimpleNamespace(
    verify_record=lambda *_: None, verify_researcher=lambda _: None, has_revoked_tombstone=lambda _: False
)


def create_model(dataset, record, selection):
    async def compute_output(call):
        return model.execute_call(call)

    model = EncodedModel(dataset, record.request.spec, selection)
    return SimpleNamespace(compute_output=compute_output)


class _NoAtlases:
    """The interface of `PartTable`."""

    async def confirm_run(self, run_id):
        pass

    def check_run(self, run_id):
        pass


class _Index(MemoryLedger):
    """The interface of `SiteLedger`, without the copies in the mirror."""

    def _store_record(self, received):
        stored = self.records.get(received.run_id)
        self.records[received.run_id] = merge_records(stored, received)
        return stored, self.records[received.run_id]

    def restore_records(self):
        pass


class _ObservedState(SiteState):
    def __init__(self, site):
        self._site = site
        super().__init__(site.layout, site.index, is_withdrawn=lambda record: False)

    def _publish_entries(self, entries):
        super()._publish_entries(entries)
        for entry in entries:
            if isinstance(entry, RecordEntry):
                self._site.ledger._store_record(self.records.recent_records[entry.run_id])


def _includes(record, earlier):
    if record is None or merge_records(record, earlier) != record:
        return False
    return record.is_settled or record.outcome_stage != earlier.outcome_stage or record.outcome == earlier.outcome


class _SynchronousQueue(RunQueue):
    def admit_message(self, link, message, on_decision):
        if isinstance(message, messages.Open):
            self._request_lease(link, message, on_decision)
        else:
            on_decision(True)

    async def process_message(self, link, message, run_id, is_granted):
        run = self._find_run(link, message, is_granted)
        if isinstance(run, messages.Rejected):
            return run
        reply = await self._host.handle_message(run.context, message, link.server.name)
        self._free_unused_run(run_id)
        return reply


class Site(Node):
    """The site's `ledger` has the records that it has committed. They are in its log or in its `index`."""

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
        self.host = self.queue = self._loop = None
        self.index, self._log_files = _Index(self), LogSegments(self.layout)
        self._random = Random(f"{simulation.random.getstate()[1][1]} {name}")
        self._damaged_disks = set()
        """The disks that may lack an entry of the log."""
        self._may_have_lost_records = False
        self._max_open_runs, self._run_id = max_open_runs, None

    def start_process(self):
        super().start_process()
        self._run_id, self._loop = None, InlineLoop(self._random)
        self._loop.run_until_complete(self._create_host())
        self._check_recovered_records()
        self._loop.run_until_complete(self.host.recover_state())
        self._damaged_disks.update(self._list_disks_with_incomplete_log())
        for checker in self.simulation.checkers.values():
            checker.check_durability(self)

    def _list_disks_with_incomplete_log(self):
        """A crash can leave one copy of an uncommitted entry, which stays in the log while a disk is full."""
        for name in self._log_files.list_names():
            copies = (path.read_bytes() if path.exists() else b"" for path in self._log_files.get_paths(name))
            offsets = [{f.body_offset for f in iterate_frames(name, data) if f.decode_entry()} for data in copies]
            yield from (disk for disk, own in zip(_DISKS, offsets, strict=True) if own != set().union(*offsets))

    async def _create_host(self):
        state = _ObservedState(self)
        permissions = Permissions(lambda: self.rejection_kind, state.call_disk)
        outbox = Outbox(
            None, OriginChecks(self.name, state, self, _VERIFIER, permissions, _NoAtlases(), lambda: None, None)
        )
        self.host = SiteHost(self.name, state, self, permissions, outbox, _VERIFIER, lambda *_: None, create_model)
        self.queue = _SynchronousQueue(self.host)
        self.queue.admission.max_weight = self._max_open_runs

    def _read_records(self):
        """Return what the running process has, or what the next one would find."""
        logged = self.host.ledger.recent_records if self.is_running else self._log_files.read_records()
        indexed = self.index.records
        return indexed | {run_id: merge_records(indexed.get(run_id), record) for run_id, record in logged.items()}

    def _note_lost_records(self):
        found, committed = self._read_records(), self.ledger.records
        kept = {
            key: old if _includes(found[key], old) else found[key] for key, old in committed.items() if key in found
        }
        super().replace_ledger(kept)

    def _check_recovered_records(self):
        """The log can also return a change that the previous process had written, but not committed."""
        if self._may_have_lost_records:
            self._note_lost_records()
        found, self._may_have_lost_records = self._read_records(), False
        for run_id, record in self.ledger.records.items():
            require(_includes(found.get(run_id), record), "%s lost a committed record", self)
        for record in found.values():
            self.ledger._store_record(record)

    def apply_log(self, *, is_complete=True):
        self._loop.run_until_complete(self.host.state.apply_log(is_complete=is_complete))
        if self._damaged_disks and not self._log_files.list_names():
            self._damaged_disks.clear()

    def list_checkpoints(self, run_id):
        return self._loop.run_until_complete(self.host.state.list_checkpoints(run_id))

    def read_checkpoint(self, run_id, version):
        logged = self.host.state._get_checkpoints(run_id).get(version)
        return logged or self.host.storage.read_checkpoint(run_id, version)

    def is_audited(self, digest):
        """Return whether an entry with `digest` would survive a power loss, on each disk."""
        return all(
            any(digest.encode() in data for data in self.files.list_synced_files(disk, "log")) for disk in _DISKS
        )

    def list_run_files(self):
        """Return the files other than those of the audit log, and a path for each run with a checkpoint in the log."""
        paths = [path for path, _ in self.files.list_files("") if path.split("/")[2] not in ("audit", "log")]
        return paths + [f"/log/{run_id}" for run_id in sorted(self._log_files.list_checkpoint_run_ids())]

    def lose_power(self):
        super().lose_power()
        self.files.lose_power(lambda: self.simulation.random.random() < self.simulation.write_back_probability)

    def reach_crash_point(self, operation, target):
        super().reach_crash_point(operation, target)
        # A real thread would wait for the lock; the simulated one runs on this thread and would deadlock.
        is_locked = self.has_exclusive_lock or _DIRECTORY_LOCK.locked()
        if self.concurrent_pull and self._run_id is not None and not is_locked:
            countdown, server = self.concurrent_pull
            self.concurrent_pull = (countdown - 1, server) if countdown else None
            if not countdown and not self.is_disk_full:
                self.simulation.log_event("FAULT %s pulls from %s %s %s", self, server, operation, target)
                self._loop.start_task(self._pull_records(server.ledger.list_records(self.name)))

    async def _pull_records(self, records):
        with suppress(OSError, LedgerError):
            await self.host.merge_records(records)

    def list_missing_results(self):
        self.host.poll_replay_requests()
        return self.host.replays.list_due_runs()

    def store_records(self, records):
        try:
            self._loop.run_until_complete(self.host.merge_records(records))
        except OSError as error:
            raise LedgerError(f"the log is unavailable: {error.strerror}") from error

    def handle_message(self, link, message, run_id, is_granted=True):
        self._run_id = run_id
        reply = self._loop.run_until_complete(self.queue.process_message(link, message, run_id, is_granted))
        self._run_id = None
        self.simulation.checkers[run_id].check_reply(self, reply)
        if self._random.random() < _APPLY_PROBABILITY:
            self.simulation.schedule_event(self._apply_log_if_running, self._random.random() < 0.7)
        return reply

    def _apply_log_if_running(self, is_complete):
        if self.is_running:
            self.apply_log(is_complete=is_complete)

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

    def replace_ledger(self, records):
        self.index.records, self._may_have_lost_records = dict(records), True
        self._note_lost_records()

    def create_backup(self):
        return dict(self.index.records), self.files.content["data"].copy_tree()

    def restore_backup(self, backup):
        records, directory = backup or ({}, Inode({}))
        self.stop_process()
        self.replace_directory("data", directory.copy_tree())
        self.replace_ledger(records)

    def replace_directory(self, name, directory):
        self.files.content[name] = directory
        self.files.sync_content()
        self._note_log_damage(name)
        for checker in self.simulation.checkers.values():
            checker.note_file_loss(self, name)

    def _note_log_damage(self, disk):
        self._damaged_disks.add(disk)
        if len(self._damaged_disks) == len(_DISKS):
            self._may_have_lost_records = True
            logged_versions = {
                entry.checkpoint.version
                for segment in self.host.state._log.segments
                for entry in segment.entries
                if isinstance(entry, CheckpointEntry)
            }
            for checker in self.simulation.checkers.values():
                checker.note_checkpoint_loss(self, logged_versions)

    def corrupt_file(self, path, inode, content):
        inode.content = inode.synced_content = content
        _, disk, kind, *_ = path.split("/")
        if kind == "log":
            self._note_log_damage(disk)
        for run_id, checker in self.simulation.checkers.items():
            if run_id in path:
                checker.note_file_loss(self, disk)
