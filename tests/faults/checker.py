"""Checks a record against the promises. The last line of the output is JSON; the exit code is 1 on a violation.

python -m tests.faults.checker RECORD_DIRECTORY [--faults NUMBER_INJECTED_FROM_OUTSIDE]
"""

import argparse
import bisect
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from tests.faults.checks import CHECKS, list_overdue_replies
from tests.faults.history import History
from tests.faults.record import load_record

_MAX_PRINTED_VIOLATIONS = 5
_MID_ROUND_SECONDS = 0.5


def find_violations(history):
    """Return the distinct violations of each check that has any."""
    violations = {check.__name__: list(dict.fromkeys(check(history))) for check in CHECKS}
    if not any(
        status["state"] == "succeeded" and not history.plans[run]["is_twin"] for run, status in history.outcomes.items()
    ):
        violations["the record proves nothing"] = ["no run other than a twin succeeded"]
    return {name: descriptions for name, descriptions in violations.items() if descriptions}


def list_mid_round_faults(history):
    """Return the faults whose target had just handled a step of a round."""
    times = defaultdict(list)
    for process in history.processes:
        times[process.node] += [event["time"] for event in process.events if "round" in event or "task" in event]

    def is_mid_round(fault):
        index = bisect.bisect(times[fault["target"]], fault["start_time"])
        return index and fault["start_time"] - times[fault["target"]][index - 1] < _MID_ROUND_SECONDS

    return list(filter(is_mid_round, history.faults))


def print_report(record_directory, external_fault_count=0):
    """Print the violations and the totals, and return the exit code."""
    history = History(load_record(record_directory))
    violations = find_violations(history)
    for name, descriptions in violations.items():
        print(f"{name}: {len(descriptions)} violations", *descriptions[:_MAX_PRINTED_VIOLATIONS], sep="\n    ")
    states = Counter(s["state"] for run_id, s in history.outcomes.items() if not history.plans[run_id]["is_twin"])
    mid_round_faults = list_mid_round_faults(history)
    totals = {
        "runs": len(history.plans) - len(history.twin_run_ids),
        "faults": len(history.faults) + external_fault_count,
        "violations": sum(map(len, violations.values())),
        "twins": len(history.twin_run_ids),
        "states": states,
        "mid_round_faults": len(mid_round_faults),
        "mid_round_kind_role_pairs": len({(fault["kind"], fault["role"]) for fault in mid_round_faults}),
        "replies_past_deadline": sum(1 for _ in list_overdue_replies(history)),
        "restarts_with_intact_disk": sum("previous_process_id" in process.start for process in history.processes),
        "clock_steps": len(history.list_events("client", "clock-step")),
        "exported_halves": len(history.list_events("collector", "export")),
        "events": sum(len(process.events) for process in history.processes),
    }
    print(json.dumps(totals))
    return int(bool(violations))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--faults", type=int, default=0)
    options = parser.parse_args()
    sys.exit(print_report(options.record_directory, options.faults))
