"""Promise 5: nothing that leaves a site is at the level of cells, and the audit log lists all of it."""

import math
from collections import defaultdict

MAX_TOTAL_COUNT = 4096
"""An array with at most this many elements can be a table of totals, which has no meta-cell axis."""
MAX_POPULATION_COUNT = 64
"""Only an atlas's summary has floating-point arrays, and none of their axes is longer."""


def check_sites_send_only_aggregates(history):
    sizes = defaultdict(set)
    for event in history.list_events("site", "send", "Catalog"):
        sizes[event["node"]].update(map(tuple, event.get("datasets", {}).values()))
    for event in history.list_events("site", "send"):
        for data_type, shape in event.get("shapes", ()):
            cell_counts, metacell_counts = zip(*sizes[event["node"]], strict=True)
            is_small = math.prod(shape) <= MAX_TOTAL_COUNT or max(shape) <= max(metacell_counts)
            is_aggregate = is_small and max(shape, default=0) < min(cell_counts)
            is_population_table = event["type"] == "AtlasSummary" and max(shape, default=0) <= MAX_POPULATION_COUNT
            if not (is_aggregate and (data_type[1] in "iu" or is_population_table)):
                yield f"{event['node']} sent a {data_type} array of shape {shape} in {event['type']}"
        for name in event.get("identifiers", ()):
            yield f"{event['node']} sent a column of indices in the array {name} of {event['type']}"


def check_audit_logs_list_every_message(history):
    logged_times = {}
    for entry in history.audit_entries:
        key = entry["site"], *entry["key"]
        key = (*key[:3], None, *key[4:]) if key[4] is None else key  # A release's message has no round.
        logged_times[key] = min(entry["logged_time"], logged_times.get(key, math.inf))
    for event in (e for e in history.list_events("site", "send") if "audit_id" in e):
        key = event["node"], event["peer"], *(event.get(name) for name in ("run", "round", "step", "audit_id"))
        if logged_times.get(key, math.inf) > event["time"]:
            yield f"the audit log has no earlier entry for {key}"
        elif event["audit_copies"] < 2:
            yield f"{key} was sent with {event['audit_copies']} flushed copies of its audit entry, expected 2"


def check_only_participants_hear_of_a_run(history):
    for event in history.list_events("site", "receive"):
        for run_id in {event.get("run"), *(record["run"] for record in event.get("records", ()))} - {None}:
            if event["node"] not in history.get_sites(run_id):
                yield f"{event['node']} got {event['type']} for run {run_id}, in which it takes no part"


def check_audit_logs_list_every_removal(history):
    entries = {(e["site"], e["key"][1]) for e in history.audit_entries if "removal" in e["kind"]}
    for run_id, removals in history.removals.items():
        for site in removals if run_id in history.plans else ():
            if history.is_removed_at(run_id, site, by_steward_only=True) and (site, run_id) not in entries:
                yield f"the audit log of {site} has no entry for the removal of run {run_id}"
