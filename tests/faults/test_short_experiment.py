"""The promises hold on real processes under a few faults of each role."""

from tests.faults.checker import OPERATION_TOTALS, count_coverage, find_violations
from tests.faults.experiment import run_experiment
from tests.faults.history import History
from tests.faults.record import load_record
from tests.faults.stored_record import SHORT_EXPERIMENT


def test_promises_hold_under_faults(tmp_path):
    history = History(load_record(run_experiment(SHORT_EXPERIMENT, tmp_path)))
    assert find_violations(history) == {}
    totals = count_coverage(history)
    assert totals["faults"] == len(SHORT_EXPERIMENT.faults)
    assert totals["sampled_summaries"] and totals["delivered_releases"]
    assert all(totals[name] for name in OPERATION_TOTALS), totals
    held_messages = history.list_events("injector", "held-message")
    assert {event["role"] for event in held_messages} == {"site", "server", "shard"}
    for event in held_messages:  # The message was held from before the fault until the target was dead or stopped.
        assert history.list_faults(event["target"], event["start_time"], event["end_time"], "^(kill|stop)$")
