import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulator.runner import simulate_seeds, trace_seed
from tests.simulator.schedule import FAULTS, MESSAGE_FAULTS

SEED_COUNT, BATCH_SIZE = 5000, 1000
FIRST_SEEDS = range(0, SEED_COUNT, BATCH_SIZE)
"""Three files share the batches, because pytest runs each file on one core."""
SECOND_OUTCOME_SEEDS = {4259}
"""In each, both sites and every server lose their copies of a run's outcome."""


def check_seed_batch(first_seed):
    seeds = range(first_seed, first_seed + BATCH_SIZE)
    summary = simulate_seeds(seeds, max_failure_count=1)
    for seed in summary.failures:
        pytest.fail(f"python -m tests.simulator --seeds {seed}\n{trace_seed(seed)}", pytrace=False)
    assert set(summary.faults) == {*MESSAGE_FAULTS, *(fault.__name__ for fault in FAULTS), "crash at a write"}
    assert all(summary.totals[state] >= 20 for state in ("succeeded", "failed", "refused", "cancelled"))
    assert summary.totals["second_outcomes"] <= len(SECOND_OUTCOME_SEEDS.intersection(seeds))


@pytest.mark.parametrize("first_seed", FIRST_SEEDS[0::3])
def test_promises_hold_under_random_faults(first_seed):
    check_seed_batch(first_seed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no ledger has a copy of the first outcome")
def test_run_has_one_outcome_after_the_loss_of_all_its_copies():
    assert simulate_seeds(SECOND_OUTCOME_SEEDS).totals["second_outcomes"] == 0


def test_seed_gives_the_same_trace_in_another_process():
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.simulator", "--seeds", "21"],
        cwd=Path(__file__).parents[2],
        env={**os.environ, "PYTHONHASHSEED": "1"},
        text=True,
    )
    trace = trace_seed(21)
    assert "FAULT" in trace
    assert trace in output
