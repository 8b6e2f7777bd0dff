"""Each queue puts a replay, which is an old run, behind the new runs, but not behind all later ones."""

import asyncio
import time
from functools import partial

from msgspec.structs import replace

from fedmatch.protocol.records import Outcome, OutcomeStage
from fedmatch.server import admission as server_admission
from fedmatch.server.runs import ActiveRun
from fedmatch.site.daemon.admission import Admission, Footprint, Lease
from fedmatch.site.daemon.workers.turns import TurnQueue
from tests.simulator.simulation import create_record

EXPECTED_ORDER = ["new", "replay", "later"]


def create_records():
    outcome = {"outcome": Outcome("succeeded", None, 1.0), "outcome_stage": OutcomeStage.SETTLED}
    return [
        replace(create_record(0, nonce="replay"), **outcome),
        replace(create_record(0, nonce="later"), submitted_at=time.time() + 3600),
        replace(create_record(0, nonce="new"), submitted_at=time.time()),
    ]


def test_server_admits_a_new_run_before_a_replay():
    runs = server_admission.Admission("server-1").sort_runs(map(ActiveRun, create_records()))
    assert [run.record.request.nonce for run in runs] == EXPECTED_ORDER


def test_site_opens_a_new_run_before_a_replay():
    admission, granted = Admission(1), []
    for record in create_record(0), *create_records():
        lease = Lease("server-1", record, Footprint(0), time.time())
        admission.request_lease(lease, lambda _, record=record: granted.append(record), is_blocking=True)
    for _ in EXPECTED_ORDER:
        admission.release_leases("server-1", granted[-1].run_id)
    assert [record.request.nonce for record in granted[1:]] == EXPECTED_ORDER


def test_worker_computes_for_a_new_run_before_a_replay():
    order = []

    async def append_nonce(record):
        order.append(record.request.nonce)

    async def execute_calls():
        queue, records = TurnQueue(1), [create_record(0), *create_records()]
        await asyncio.wait([queue.submit_call(record, partial(append_nonce, record)) for record in records])

    asyncio.run(execute_calls())
    assert order[1:] == EXPECTED_ORDER
