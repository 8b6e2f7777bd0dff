"""Remote workers get no name, keep nothing of a withdrawn dataset, write no file, and their faults stall no run."""

import math

from tests.faults.history import CLOCK_TOLERANCE_SECONDS

RESTART_TIMEOUT_SECONDS = 15.0
"""A worker notices its site's silence after 5 s, and its next process has to import its modules."""


def list_remote_worker_faults(history):
    return [fault for fault in history.faults if fault["kind"].endswith("-remote-worker")]


def _list_withdrawals(history):
    """Yield the site, the dataset's digest and the time of each complete withdrawal whose digest is recorded."""
    digests = {(e["site"], e["dataset"]): e["digest"] for e in history.list_events("injector", "dataset-digest")}
    for event in history.list_events("injector", "withdrawal"):
        if event["is_complete"] and (digest := digests.get((event["site"], event["dataset"]))):
            yield event["site"], digest, event["time"]


def list_holders_of_withdrawn_data(history):
    """Yield (site, time of the withdrawal, process) for each process of a worker that has read the dataset."""
    for site, digest, time in _list_withdrawals(history):
        for process in history.list_processes("worker"):
            if any(event.get("digest") == digest for event in process.events):
                yield site, time, process


def check_workers_get_no_names(history):
    for event in history.list_events("worker", "name"):
        yield f"{event['node']} received {event['text']!r} in a message {event['type']}"


def check_workers_write_no_file(history):
    for event in history.list_events("worker", "write"):
        yield f"{event['node']} wrote to {event['path']}"


def check_workers_read_no_withdrawn_data(history):
    for _, digest, time in _list_withdrawals(history):
        for event in history.list_events("worker", "read"):
            if event["digest"] == digest and event["start_time"] > time + CLOCK_TOLERANCE_SECONDS:
                yield f"{event['node']} read dataset {digest} after the withdrawal of a donor"


def check_workers_clear_withdrawn_data(history):
    """A worker that is killed, stopped or cut off has until the timeout after that fault."""
    last_time = max(process.events[-1]["time"] for process in history.processes if process.events)
    for site, time, process in list_holders_of_withdrawn_data(history):
        for fault in sorted(history.list_faults(site, time, math.inf), key=lambda fault: fault["start_time"]):
            if process.node in fault.get("workers", ()) and fault["start_time"] < time + RESTART_TIMEOUT_SECONDS:
                time = max(time, fault["end_time"])
        start_times = (other.start["time"] for other in history.list_processes("worker") if other.node == process.node)
        end_time = min((start for start in start_times if start > process.start["time"]), default=last_time)
        if (seconds := history.get_elapsed_seconds(time, end_time)) > RESTART_TIMEOUT_SECONDS:
            yield f"{process.node} kept a dataset in memory for {seconds:.0f} s after the withdrawal of a donor"


def _list_step_replies(history):
    """Yield (request, reply) for each step or assignment that a site has answered."""
    for process in history.list_processes("site"):
        requests = {}
        for event in process.events:
            if event["event"] == "receive" and event["type"] in ("Step", "Accept"):
                requests[event["call"]] = event
            elif event["event"] == "send" and (request := requests.pop(event["call"], None)):
                yield request, event


def check_worker_faults_stall_no_step(history):
    """A site without a fault of its own answers within the round deadline, and rejects nothing for its workers."""
    for request, reply in _list_step_replies(history):
        period = request["node"], request["time"], reply["time"]
        if not history.list_faults(*period, "-remote-worker$") or history.list_faults(*period, "(?<!-remote-worker)$"):
            continue
        if (seconds := history.get_elapsed_seconds(*period[1:])) > history.deadline_seconds:
            yield f"{request['node']} answered a step of run {request['run']} after {seconds:.1f} s"
        if "worker" in reply.get("reason", ""):
            yield f"{request['node']} rejected a step of run {request['run']}: {reply['reason']}"


WORKER_CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
