"""Each check of remote workers fails on a doctored copy of a small record."""

import pytest

from tests.faults.checks import workers
from tests.faults.history import History
from tests.faults.record import Process


def create_record():
    """A worker reads a dataset, is stopped from 10 s to 40 s, and restarts at 42 s. The withdrawal ends at 12 s."""
    dataset, step = {"site": "rna-1", "dataset": "cells"}, {"run": "1", "call": 1}
    fault = {"kind": "stopped-remote-worker", "target": "rna-1", "workers": ["w1"], "start_time": 10, "end_time": 40}
    events = {
        ("server-1", "server", 0): [],
        ("w1", "worker", 0): [{"event": "read", "time": 5, "start_time": 5, "digest": "d"}],
        ("w1", "worker", 42): [{"event": "ready", "time": 99}],
        ("rna-1", "site", 0): [
            {"event": "receive", "type": "Step", "time": 10, **step},
            {"event": "send", "type": "StepOutput", "time": 12, **step},
        ],
        ("injector", "injector", 0): [
            {"event": "dataset-digest", "time": 1, "digest": "d", **dataset},
            {"event": "withdrawal", "time": 12, "is_complete": True, **dataset},
            {"event": "fault", "time": 40, **fault},
        ],
    }
    return [
        Process({"node": node, "role": role, "time": time, "deadline_seconds": 5}, [e | {"node": node} for e in items])
        for (node, role, time), items in events.items()
    ]


def add_worker_event(**fields):
    return lambda record: record[1].events.append({"node": "w1", "time": 13} | fields)


DOCTORED_RECORDS = [
    (workers.check_workers_get_no_names, add_worker_event(event="name", type="DataRead", text="donor-1")),
    (workers.check_workers_write_no_file, add_worker_event(event="write", path="cells")),
    (workers.check_workers_read_no_withdrawn_data, add_worker_event(event="read", digest="d", start_time=13)),
    (workers.check_workers_clear_withdrawn_data, lambda record: record[2].start.update(time=56)),
    (workers.check_workers_clear_withdrawn_data, lambda record: record[4].events[2].update(workers=["w2"])),
    (workers.check_worker_faults_stall_no_step, lambda record: record[3].events[1].update(time=16)),
    (workers.check_worker_faults_stall_no_step, lambda record: record[3].events[1].update(reason="4 workers failed")),
]


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORED_RECORDS} == set(workers.WORKER_CHECKS)


@pytest.mark.parametrize(("check", "change_record"), DOCTORED_RECORDS)
def test_check_fails_on_a_doctored_record(check, change_record):
    record = create_record()
    assert not list(check(History(record)))
    change_record(record)
    assert list(check(History(record)))
