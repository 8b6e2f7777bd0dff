"""Sends a researcher's requests, and checks each reply against what was confirmed before."""

import math
import time
from collections import Counter
from dataclasses import dataclass, field

from fedmatch.client import Client, RunPlan
from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import RunRecord
from fedmatch.transport.membership import read_server_names
from tests.simulator.method import compute_reference, require


@dataclass
class _Run:
    """The times at which a client was told of each event."""

    plan: RunPlan
    submit_time: float
    cancel_time: float = math.inf
    end_time: float = math.inf
    remove_time: float = math.inf
    state: str | None = None
    is_removal_requested: bool = False
    is_cancelled_in_time: bool = False
    round_times: dict[int, float] = field(default_factory=dict)
    notice_times: dict[str, float] = field(default_factory=dict)


def _describe_reply(reply):
    if isinstance(reply, RunRecord):
        return len(reply.commits), reply.outcome_stage
    return len(reply) if isinstance(reply, list) else (reply.state, reply.rounds, reply.reason)


class HistoryChecker:
    def __init__(self, consortium):
        self.runs, self.totals = {}, Counter()
        self._consortium, self._finishing_run_ids = consortium, set()
        consortium.network.on_message = self._observe_message

    def _observe_message(self, sender, message):
        if isinstance(message, messages.Finish):
            self._finishing_run_ids.add(message.record.run_id)

    def _call_client(self, method, argument, run_id="", **options):
        """Return the reply, and the time before which every confirmed write must show in it."""
        due_time, description = time.monotonic(), f"{method.__name__} {run_id[:8]}"
        try:
            reply = method(argument, **options)
        except FedmatchError as error:
            self._consortium.log_event(f"{description}: {error!r}")
            self.totals["errors"] += 1
            require(not isinstance(error, NotFoundError), "the confirmed run %s is unknown", run_id)
            is_temporary = not isinstance(error, InputError)
            require(is_temporary or "has not ended" in str(error), "%s failed: %s", description, error)
            raise UnavailableError(str(error)) from error
        self._consortium.log_event(f"{description}: {_describe_reply(reply)}")
        self.totals[method.__name__] += 1
        return reply, due_time

    def _check_round_count(self, run_id, round_count, due_time):
        round_times = self.runs[run_id].round_times
        earlier_count = max((count for count, end_time in round_times.items() if end_time <= due_time), default=0)
        require(round_count >= earlier_count, "run %s had %s rounds, and has %s", run_id, earlier_count, round_count)
        round_times.setdefault(round_count, time.monotonic())

    def _check_status(self, status, due_time):
        if not (run := self.runs.get(run_id := status.run_id)):
            return
        self._check_round_count(run_id, status.rounds, due_time)
        if status.is_cancel_requested:
            run.cancel_time = min(run.cancel_time, time.monotonic())
        notices = {text for text in (status.notice or "").split("; ") if "site" in text}
        for text, end_time in run.notice_times.items():
            require(end_time > due_time or text in notices, "stale answer: run %s lacks the notice: %s", run_id, text)
        run.notice_times = dict.fromkeys(notices, time.monotonic()) | run.notice_times
        if status.is_terminal:
            require(run.state in (None, status.state), "run %s was %s, and is %s", run_id, run.state, status.state)
            run.state, run.end_time = status.state, min(run.end_time, time.monotonic())
        else:
            require(run.end_time > due_time, "stale answer: run %s has ended, but is %s", run_id, status.state)
            require(run.cancel_time > due_time or status.is_cancel_requested, "stale answer: %s is cancelled", run_id)
        if status.state == "succeeded":
            require(status.version == compute_reference(status.seed)[-1].version, "run %s has another version", run_id)
            require(not run.is_cancelled_in_time, "run %s succeeded after its confirmed cancellation", run_id)

    def submit_run(self, client, plan):
        status, due_time = self._call_client(client.submit_plan, plan, plan.run_id, is_new=plan.run_id not in self.runs)
        self.runs.setdefault(plan.run_id, _Run(plan, time.monotonic()))
        self._check_status(status, due_time)

    def repeat_submit(self, client, run_id):
        self.submit_run(client, self.runs[run_id].plan)

    def get_status(self, client, run_id):
        self._check_status(*self._call_client(client.get_status, run_id, run_id))

    def get_record(self, client, run_id):
        record, due_time = self._call_client(client.get_record, run_id, run_id)
        self._check_round_count(run_id, len(record.commits), due_time)
        run = self.runs[run_id]
        require(record.is_settled or run.end_time > due_time, "stale answer: the record of %s has no outcome", run_id)
        run.end_time = min(run.end_time, time.monotonic() if record.is_settled else math.inf)

    def cancel_run(self, client, run_id):
        status, due_time = self._call_client(client.cancel_run, run_id, run_id)
        run = self.runs[run_id]
        run.cancel_time = min(run.cancel_time, time.monotonic())
        run.is_cancelled_in_time |= run_id not in self._finishing_run_ids
        self._check_status(status, due_time)

    def remove_run(self, client, run_id):
        run = self.runs[run_id]
        run.is_removal_requested = True
        try:
            self._check_status(*self._call_client(client.remove_run, run_id, run_id))
        except UnavailableError as error:
            if "the removal has reached run" not in str(error):  # Otherwise only its reply has lacked a quorum.
                raise
        run.remove_time = min(run.remove_time, time.monotonic())

    def list_runs(self, client):
        statuses, due_time = self._call_client(client.list_runs, 1000)
        listed = {status.run_id: status for status in statuses}
        for run_id, run in self.runs.items():
            if run_id in listed:
                require(run.remove_time > due_time, "stale answer: the list has the removed run %s", run_id)
                self._check_status(listed[run_id], due_time)
            else:
                is_named = not statuses.unknown_sites.isdisjoint(RunRecord(run.plan.signed_request, 0.0).request.sites)
                is_explained = run.submit_time > due_time or run.is_removal_requested or is_named
                require(is_explained, "stale answer: the list lacks the confirmed run %s", run_id)

    def check_final_state(self):
        """Every confirmed run has ended, and its sites and all its servers hold the outcome."""
        consortium = self._consortium
        self.list_runs(client := Client(consortium.directory))
        client.list_runs().check_complete()
        placement = Placement(read_server_names(consortium.directory))
        for run_id, run in self.runs.items():
            self.get_status(client, run_id)
            require(run.state, "liveness: run %s has not ended", run_id)
            self.totals[run.state] += 1
            status = client.get_status(run_id)
            for name in (status.protein_site, status.rna_site, *sorted(placement.get_holders(run_id))):
                record = consortium.read_record(name, run_id)
                is_stored = record and record.outcome and record.outcome.state == run.state
                require(is_stored, "%s has no copy of the outcome of run %s", name, run_id)
                require(record.tombstone or run.remove_time == math.inf, "%s lacks the removal of %s", name, run_id)
