"""A researcher whose requests and replies are recorded."""

import math
import time
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec

from fedmatch.client import Client
from fedmatch.deploy.consortium import DATASET_NAME
from fedmatch.errors import FedmatchError, NotFoundError, UnavailableError
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.transport.https import ServerEndpoint
from tests.faults.record import shorten_digest

RETRY_SECONDS = 0.3
_LOSS_SECONDS = 20.0
"""How long every server must deny a run before the researcher gives up on it."""
_GENES = ("CD3E", "CD19")
LABEL_COLUMN = "label"
FILTER_VALUES = ("CD4 naive", "B naive", "Monocyte classical")


class Job(NamedTuple):
    """All runs of a job have one spec."""

    protein_site: str
    rna_site: str
    seed: int
    sample_size: int
    filtered_side: str | None = None
    protein_dataset: str = DATASET_NAME
    rna_dataset: str = DATASET_NAME


def describe_status(status):
    return {
        "run": status.run_id,
        "state": status.state,
        "rounds": status.rounds,
        "version": shorten_digest(status.version),
        "reason": status.reason,
        "waiting_for": status.waiting_for,
        "owner": status.server,
        "is_cancel_requested": status.is_cancel_requested,
        "has_notice": status.notice is not None,
    }


def _list_dataset_digests(plan):
    return list(map(RunRecord(plan.signed_request, 0.0).request.spec.get_dataset, SIDES))


class Researcher:
    """Repeats each request until it is confirmed and never afterwards, so that the loss of a confirmed one shows.

    A `Client` restores the runs that it has submitted, so the one that submits is asked nothing else.
    """

    def __init__(self, directory, writer, is_expired):
        self._submit_client, self.client = Client(directory), Client(directory)
        self._directory, self._writer, self._is_expired = directory, writer, is_expired
        self._denial_times = {}

    def replace_client(self):
        """Continue like a new command, which reads the configuration again and avoids no server."""
        self.client = Client(self._directory)

    def call_client(self, operation, run_id, call):
        """Record and return the status that `call` returns, or record its error and return None."""
        start_time = time.time()
        try:
            status = call()
        except FedmatchError as error:
            fields = {"operation": operation, "run": run_id, "type": type(error).__name__, "text": str(error)}
            self._writer.write_event("error", **fields)
            if isinstance(error, NotFoundError):
                self._denial_times.setdefault(run_id, time.monotonic())
            time.sleep(RETRY_SECONDS)
            return None
        self._denial_times.pop(run_id, None)
        self._writer.write_event("status", operation=operation, start_time=start_time, **describe_status(status))
        return status

    def retry_call(self, call, run_id=None):
        """Return the first result of `call` other than None, or None if the time has expired or the run is lost."""
        while not self._is_expired() and time.monotonic() < self._denial_times.get(run_id, math.inf) + _LOSS_SECONDS:
            try:
                if (result := call()) is not None:
                    return result
            except FedmatchError:
                time.sleep(RETRY_SECONDS)
        return None

    def plan_job(self, job, *, is_reference=False):
        """Return a signed request for a run of `job`, or None."""
        options = job._asdict() | {"accept_inconclusive": True}
        if side := options.pop("filtered_side"):
            options[f"{side}_where"] = LABEL_COLUMN, FILTER_VALUES
        if plan := self.retry_call(lambda: self._submit_client.plan_run(**options)):
            fields = {"job": job, "is_reference": is_reference, "digests": _list_dataset_digests(plan)}
            self._writer.write_event("plan", run=plan.run_id, **fields)
        else:
            self._writer.write_event("abandoned", job=job)
        return plan

    def record_dataset_digests(self, job):
        """Record and return the datasets that a new run of the unfiltered `job` would use."""
        start_time, names = time.time(), {"protein_dataset": job.protein_dataset, "rna_dataset": job.rna_dataset}
        digests = _list_dataset_digests(self.client.plan_run(*job[:2], **names))
        self._writer.write_event("dataset-digests", start_time=start_time, job=job, digests=digests)
        return digests

    def submit_plan(self, plan, *, is_repeated=False):
        """Return the run's id once it is confirmed, or None. A repeated submit follows the first one at once."""

        def send_request():
            return self.call_client("submit", plan.run_id, lambda: self._submit_client.submit_plan(plan))

        status = self.retry_call(send_request)
        if is_repeated:
            send_request()
        return status and plan.run_id

    def submit_job(self, job, *, is_reference=False, is_repeated=False):
        plan = self.plan_job(job, is_reference=is_reference)
        return plan and self.submit_plan(plan, is_repeated=is_repeated)

    def complete_job(self, job, *, is_reference=False):
        """Return the terminal status of a new run of `job`, or None."""
        run_id = self.submit_job(job, is_reference=is_reference)
        return run_id and self.wait_for_end(run_id)

    def record_list(self, count):
        start_time = time.time()
        with suppress(UnavailableError):
            statuses = self.client.list_runs(count)
            oldest_time = min(status.submitted_at for status in statuses) if len(statuses) >= count else 0.0
            self._writer.write_event(
                "list",
                start_time=start_time,
                oldest_time=oldest_time,
                statuses=list(map(describe_status, statuses)),
                unknown_sites=sorted(statuses.unknown_sites),
            )

    def send_command(self, action, run_id, *, is_repeated=True):
        send = {"cancel": self.client.cancel_run, "remove": self.client.remove_run}[action]
        self._writer.write_event(action, run=run_id)
        call = partial(self.call_client, action, run_id, lambda: send(run_id))
        return self.retry_call(call, run_id) if is_repeated else call()

    def wait_for_end(self, run_id):
        def get_terminal_status():
            status = self.call_client("wait", run_id, lambda: self.client.wait_for_run(run_id, timeout_seconds=1.0))
            return status if status and status.is_terminal else None

        return self.retry_call(get_terminal_status, run_id)

    def request_release(self, kind, run_id):
        """Record the end of a release of `kind`: its delivery, its refusal, or the expiry of the time."""
        start_time, error_text = time.time(), "it stayed pending"

        def check_expiry(_progress):
            if self._is_expired():
                raise UnavailableError("it stayed pending")

        def send_request():
            nonlocal error_text
            try:
                if kind == "labels":
                    self.client.transfer_labels(run_id, LABEL_COLUMN, on_progress=check_expiry)
                else:
                    self.client.impute_genes(run_id, _GENES, on_progress=check_expiry)
            except FedmatchError as error:
                error_text = str(error)
                if isinstance(error, UnavailableError | NotFoundError):
                    raise
                return "refused"
            return "delivered"

        state = self.retry_call(send_request) or "pending"
        self._writer.write_event(
            "release",
            start_time=start_time,
            run=run_id,
            kind=kind,
            state=state,
            text=state != "delivered" and error_text,
        )


def record_replies(writer):
    """Record each server's own status replies, of which a client returns only one."""
    post_request = ServerEndpoint.post_request

    def record_post(endpoint, *arguments, **options):
        start_time = time.time()
        status_code, body = post_request(endpoint, *arguments, **options)
        with suppress(msgspec.DecodeError):
            status = describe_status(msgspec.msgpack.decode(body, type=RunStatus))
            writer.write_event("reply", server=endpoint.server.name, start_time=start_time, **status)
        return status_code, body

    ServerEndpoint.post_request = record_post
