"""Runs ranges of seeds, and replays a seed with its trace."""

import traceback
from collections import Counter
from dataclasses import dataclass, field

from tests.simulator.schedule import Schedule
from tests.simulator.simulation import patch_environment


@dataclass
class Summary:
    failures: dict = field(default_factory=dict)
    """The error message of each failed seed."""
    faults: Counter = field(default_factory=Counter)
    totals: Counter = field(default_factory=Counter)


def simulate_seeds(seeds, max_failure_count=None):
    summary = Summary()
    with patch_environment():
        for seed in seeds:
            schedule = Schedule(seed)
            try:
                schedule.execute_steps()
            except Exception as error:
                summary.failures[seed] = f"{type(error).__name__}: {error}"
                if len(summary.failures) == max_failure_count:
                    break
            summary.faults.update(schedule.simulation.fault_counts)
            summary.totals.update(seeds=1, steps=schedule.simulation.step_count)
            for checker in schedule.simulation.checkers.values():
                summary.totals.update(runs=1, second_outcomes=int(checker.has_second_outcome))
                if checker.outcome is not None:
                    summary.totals[checker.outcome[0].state] += 1
    return summary


def trace_seed(seed):
    """Return the trace of `seed`, one event a line, followed by the traceback if the seed fails."""
    trace = []
    with patch_environment():
        try:
            Schedule(seed, trace).execute_steps()
        except Exception:
            trace.append(traceback.format_exc())
    return "\n".join(trace)
