"""The scheduler's backoff, which the simulator models as one skipped pass."""

import time

import pytest

from fedmatch.protocol.instructions import RejectionError
from fedmatch.server.runs import ActiveRun
from fedmatch.server.scheduler import _TICK_SECONDS, _plan_retry
from tests.simulator.simulation import create_record


@pytest.mark.parametrize("site", [None, "protein-1"])
def test_paused_run_skips_at_least_one_pass(site):
    run, start_time = ActiveRun(create_record(2)), time.monotonic()
    _plan_retry(run, RejectionError("unavailable", "the dataset is missing", site), "server-1")
    assert run.pause is not None
    assert run.retry_time > start_time + _TICK_SECONDS
