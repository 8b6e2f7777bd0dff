"""A node that computes wrong bytes once, as with faulty memory, must not give a run a wrong result."""

import pytest

from tests.simulator.scenarios import drive_until, get_record, submit_run

UNDETECTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each round is computed only once")


@pytest.mark.parametrize(
    "faulty_role", [None, pytest.param("shard", marks=UNDETECTED), pytest.param("site", marks=UNDETECTED)]
)
def test_run_succeeds_only_with_the_reference_result(faulty_role):
    with submit_run() as (simulation, checker):
        if faulty_role == "shard":
            simulation.armed_faults.add("faulty shard")
        checker.sites[0].is_faulty = faulty_role == "site"
        drive_until(simulation.servers[0])
        simulation.recover_runs()
        record = get_record(simulation.servers[0])
        assert (record.outcome.state == "succeeded") == (record.commits == checker.reference)
