"""Checks a record against the promises. The last line of the output is JSON; the exit code is 1 on a violation.

python -m tests.faults.checker RECORD_DIRECTORY [--faults NUMBER_INJECTED_FROM_OUTSIDE]
"""

import argparse
import bisect
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from tests.faults.atlases import MAP_NAME
from tests.faults.checks import CHECKS
from tests.faults.checks.atlases import ATLAS_CHECKS, list_atlas_events
from tests.faults.checks.copies import list_moved_requests
from tests.faults.checks.stalls import list_overdue_replies
from tests.faults.checks.workers import WORKER_CHECKS, list_holders_of_withdrawn_data, list_remote_worker_faults
from tests.faults.history import History
from tests.faults.record import load_record
from tests.faults.researcher import Job

OPERATION_TOTALS = ("lists", "filtered_exports", "column_edits", "restores", "repaired_files", "confirmed_withdrawals")
"""Each must be positive after an experiment with every kind of fault."""
_MAX_PRINTED_VIOLATIONS = 5
_MID_ROUND_SECONDS = 0.5


def find_violations(history):
    """Return the distinct violations of each check that has any."""
    checks = ATLAS_CHECKS if list_atlas_events(history) else CHECKS
    violations = {check.__name__: list(dict.fromkeys(check(history))) for check in [*checks, *WORKER_CHECKS]}
    if checks is CHECKS and not any(
        status["state"] == "succeeded" and not history.plans[run]["is_reference"]
        for run, status in history.outcomes.items()
    ):
        violations["the record proves nothing"] = ["no run other than a reference succeeded"]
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


def _is_sampled(summary, sample_size):
    return any(0.9 * sample_size <= length <= sample_size for _, shape in summary["shapes"] for length in shape)


def count_coverage(history):
    """Return how often each situation that the checks need has occurred."""
    if events := list_atlas_events(history):
        events = [event for event in events if not event["atlas"].startswith("reference-")]
        map_count = sum((event["event"], event.get("site")) == ("atlas-export", MAP_NAME) for event in events)
        totals = Counter(event["event"].replace("-", "_") for event in events)
        final_count = sum(bool(event["export"]) for event in history.list_events("client", "final-atlas-state"))
        totals.update(rival_replies=sum("state" in event for event in history.list_events("client", "rival-reply")))
        totals.update(atlas_remote_calls=len(history.list_events("worker", "executed")))
        return totals + Counter(faults=len(history.faults), atlas_maps=map_count, final_atlas_exports=final_count)
    run_ids = {run_id for run_id, plan in history.plans.items() if not plan["is_reference"]}
    mid_round_faults = [fault for fault in list_mid_round_faults(history) if not fault["is_part"]]
    summaries = (e for e in history.list_events("site", "send", "StepOutput") if e.get("is_summary"))
    totals = Counter(
        runs=len(run_ids),
        faults=sum(not fault["is_part"] for fault in history.faults),
        mid_round_faults=len(mid_round_faults),
        sampled_summaries=sum(_is_sampled(event, history.plans[event["run"]]["job"][3]) for event in summaries),
        delivered_releases=sum(e["state"] == "delivered" for e in history.list_events("client", "release")),
        repeated_releases=len(history.list_events("collector", "release")),
        exports_under_load=len(history.list_events("injector", "export")),
        final_exports=sum(export["is_final"] for export in history.exports),
        researcher_removals=len(history.confirmations["remove"]),
        steward_removals=len(history.list_events("injector", "removal")),
        killed_commands=sum(event["is_killed"] for event in history.list_events("injector", "command")),
        replies_past_deadline=sum(1 for _ in list_overdue_replies(history)),
        lists=len(history.list_events("client", "list")),
        filtered_exports=sum(bool(Job(*history.plans[e["run"]]["job"]).filtered_side) for e in history.exports),
        refused_exports=sum(
            history.outcomes.get(event["run"], {}).get("state") == "succeeded"
            for event in history.list_events("collector", "export-refusal")
        ),
        exports_without_withdrawn_donor=sum(
            bool(history.find_dataset_event("withdrawal", e["run"], e["site"])) and not e["has_first_donor"]
            for e in history.exports
        ),
        column_edits=sum(len(history.list_events("injector", name)) for name in ("filter-edit", "label-correction")),
        restores=sum(e["name"] == "restore" and not e["code"] for e in history.list_events("injector", "command")),
        repaired_files=sum(event["file_count"] for event in history.list_events("injector", "repair")),
        confirmed_withdrawals=sum(event["is_confirmed"] for event in history.list_events("injector", "withdrawal")),
        membership_changes=len(history.final_memberships) - 1,
        moved_requests=sum(1 for _ in list_moved_requests(history)),
        worker_faults=sum(fault["kind"] in ("killed-worker", "stopped-worker") for fault in history.faults),
        remote_worker_faults=len(list_remote_worker_faults(history)),
        remote_calls=len(history.list_events("worker", "executed")),
        workers_with_withdrawn_data=sum(1 for _ in list_holders_of_withdrawn_data(history)),
        runs_lost_with_all_copies=sum(
            history.was_lost_with_all_copies(r)
            for r in run_ids.difference(history.confirmations["remove"], *history.final_lists.values())
        ),
        restarts_with_intact_disk=sum("previous_process_id" in process.start for process in history.processes),
        clock_steps=len(history.list_events("client", "clock-step")),
        events=sum(len(process.events) for process in history.processes),
    )
    totals.update(status["state"] for run_id, status in history.outcomes.items() if run_id in run_ids)
    for role in ("site", "server", "shard"):
        totals.update(f"{e['kind'].replace('-', '_')}_hits" for e in history.list_events(role, "blocked"))
    return totals


def print_report(record_directories, external_fault_count=0, required_totals=()):
    """Print the violations and the totals of all records, and return the exit code."""
    totals, violations = Counter(runs=0, faults=external_fault_count, violations=0), defaultdict(list)
    for directory in record_directories:
        history = History(load_record(directory))
        totals.update(count_coverage(history))
        for name, descriptions in find_violations(history).items():
            violations[name] += descriptions
    for name in required_totals:
        if not totals[name]:
            violations["the record proves nothing"].append(f"it has no {name}")
    for name, descriptions in violations.items():
        print(f"{name}: {len(descriptions)} violations", *descriptions[:_MAX_PRINTED_VIOLATIONS], sep="\n    ")
        totals["violations"] += len(descriptions)
    if violations:
        print("The records are kept in:", *record_directories, sep="\n    ")
    print(json.dumps(totals))
    return int(bool(violations))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--faults", type=int, default=0)
    options = parser.parse_args()
    sys.exit(print_report([options.record_directory], options.faults))
