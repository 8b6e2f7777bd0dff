"""Promise 1: a round is committed only when it is durable and acknowledged; results come only from committed rounds."""

import math
from collections import defaultdict

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, REQUEST_FLAGS, get_position, list_commits

SYNCHRONOUS_FULL = 2
"""The lowest `PRAGMA synchronous` at which SQLite flushes its write-ahead log at every commit."""


def check_commits_are_acknowledged(history):
    for commit, event in history.list_announced_commits():
        for site in history.get_sites(commit[0]):
            if history.acknowledgements[commit].get(site, math.inf) > event["time"] + CLOCK_TOLERANCE_SECONDS:
                yield f"{event['node']} calls {commit} committed before {site} acknowledged it"


def check_servers_commit_after_both_acknowledgements(history):
    """The same promise without clocks: a server announces only what it was told, in its own order of events."""
    acknowledging_sites, learned_commits, learned_counts = defaultdict(set), set(), defaultdict(int)
    for process in history.list_processes("server"):
        for event in process.events:
            commits = [(process.node, *c) for record in event.get("records", ()) for c in list_commits(record)]
            if event["event"] == "receive":
                learned_commits.update(commits)
                for node, run_id, round_index, _ in commits:
                    learned_counts[node, run_id] = max(learned_counts[node, run_id], round_index)
                if event["type"] == "Accepted":
                    acknowledging_sites[process.node, event["run"], event["round"], event["version"]].add(event["peer"])
            else:
                for commit in set(commits) - learned_commits:
                    if event["type"] == "Accept" and commit[2] < learned_counts[commit[:2]]:
                        continue  # A replay: the commit was in a received record, of which only the last is recorded.
                    if acknowledging_sites[commit] != set(history.get_sites(commit[1])):
                        yield f"{commit} was announced after acknowledgements from {acknowledging_sites[commit]} only"


def check_servers_store_commits_before_using_them(history):
    for process in history.list_processes("server"):
        stored_counts = defaultdict(int)
        for event in process.events:
            counts = event["rounds"] if event["event"] == "store" else {}
            if event["event"] == "send" and event["type"] in ("Open", "Accept", "Finish"):
                record = event["records"][0]
                if event["type"] == "Open":  # It may have been read from the disk that an earlier process wrote.
                    counts = {record["run"]: record["rounds"]}
                elif record["rounds"] > stored_counts[record["run"]]:
                    yield f"{process.node} sent {record} before its ledger held that commit"
            for run_id, count in counts.items():
                stored_counts[run_id] = max(stored_counts[run_id], count)


def check_each_round_has_one_version(history):
    versions = defaultdict(set)
    for run_id, round_index, version in [*history.acknowledgements, *(c for c, _ in history.list_announced_commits())]:
        versions[run_id, round_index].add(version)
    yield from (f"round {key} has the versions {value}" for key, value in versions.items() if len(value) > 1)


def check_checkpoints_are_flushed(history):
    for event in history.list_events("site", "send", "Accepted"):
        if not event["is_durable"]:
            yield f"{event['node']} acknowledged {get_position(event)} before it flushed both copies of the checkpoint"


def check_results_and_releases_are_flushed(history):
    for event in history.list_events("site", "file-confirmation"):
        if event["unflushed_copies"]:
            yield f"{event['node']} confirmed {event['name']} before it flushed {event['unflushed_copies']}"


def check_ledgers_are_flushed(history):
    for process in history.list_processes("server", "site"):
        levels = [event["synchronous"] for event in process.events if event["event"] == "ledger-setting"]
        has_stored = process.role == "server" and any(event["event"] == "store-request" for event in process.events)
        if (levels or has_stored) and min(levels, default=0) < SYNCHRONOUS_FULL:
            yield f"{process.node} wrote its ledger with synchronous={levels}, expected {SYNCHRONOUS_FULL} or more"


def check_logged_records_are_flushed(history):
    for event in history.list_events("site", "unflushed-record"):
        yield f"{event['node']} used a change of run {event['run']} of which its log had {event['copy_count']} copies"


def check_announced_records_survive_restarts(history):
    """Whatever a process said about a run must be on its disk at the next start."""
    processes = {process.start["process_id"]: process for process in history.processes}
    for process in history.list_processes("server", "site"):
        if (previous := processes.get(process.start.get("previous_process_id"))) is None:
            continue
        stored = {record["run"]: record for record in process.start["records"]}
        for record in (r for event in previous.events if event["event"] == "send" for r in event.get("records", ())):
            found = stored.get(record["run"], {"rounds": -1})
            is_flag_lost = any(
                record.get(name) and not found.get(name) for name in (*REQUEST_FLAGS.values(), "outcome")
            )
            if found["rounds"] < record["rounds"] or is_flag_lost:
                yield f"{process.node} announced {record}, but restarted with {found}"


def check_results_come_from_the_last_commit(history):
    finish_times = {}
    for process in history.list_processes("site"):
        records = {event["call"]: event["records"][0] for event in process.events if event.get("type") == "Finish"}
        for event in (event for event in process.events if event.get("type") == "Finished"):
            if records.get(event["call"], {}).get("version") != event["version"]:
                yield f"{process.node} finished version {event['version']}, which is not the last commit of its request"
            else:
                finish_times.setdefault((process.node, *list_commits(records[event["call"]])), event["time"])
    for run_id, status in history.outcomes.items():
        for site in history.get_sites(run_id) if status["state"] == "succeeded" else ():
            if finish_times.get((site, *list_commits(status)), math.inf) > status["time"] + CLOCK_TOLERANCE_SECONDS:
                yield f"run {run_id} succeeded before {site} held its result of version {status['version']}"


def check_exports_come_from_succeeded_runs(history):
    for export in history.exports:
        status = history.outcomes.get(export["run"], {})
        if (status.get("state"), status.get("version")) != ("succeeded", export["version"]):
            yield f"{export['site']} exported version {export['version']} of a run whose status is {status}"
