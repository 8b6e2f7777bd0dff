"""The promises as checks of a record. Each check yields a description of every violation that it finds.

docs/guarantees.md states the promises. The checks use only the messages and files that the processes produced.
"""

import math
from collections import defaultdict

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, SIDES, TERMINAL_STATES, get_position, list_commits

PAUSE_TOLERANCE_SECONDS = 2.0
"""How much later than the round deadline a run may be reported as paused."""
CATCH_UP_SECONDS = 10.0
"""How long after a run's end a client may still be told, without a reason, that it has not ended."""
MAX_TOTAL_COUNT = 4096
"""An array with at most this many elements can be a table of totals, which has no meta-cell axis."""

# Promise 1: a round is committed only when it is durable and acknowledged; results come only from committed rounds.


def check_commits_are_acknowledged(history):
    for commit, event in history.list_announced_commits():
        for site in history.get_sites(commit[0]):
            if history.acknowledgements[commit].get(site, math.inf) > event["time"] + CLOCK_TOLERANCE_SECONDS:
                yield f"{event['node']} calls {commit} committed before {site} acknowledged it"


def check_servers_commit_after_both_acknowledgements(history):
    """The same promise without clocks: a server announces only what it was told, in its own order of events."""
    acknowledging_sites, learned_commits = defaultdict(set), set()
    for process in history.list_processes("server"):
        for event in process.events:
            commits = [(process.node, *c) for record in event.get("records", ()) for c in list_commits(record)]
            if event["event"] == "receive":
                learned_commits.update(commits)
                if event["type"] == "Accepted":
                    acknowledging_sites[process.node, event["run"], event["round"], event["version"]].add(event["peer"])
            else:
                for commit in set(commits) - learned_commits:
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
            yield f"{event['node']} acknowledged {get_position(event)} before it flushed the checkpoint and directory"


def check_announced_records_survive_restarts(history):
    """Whatever a process said about a run must be on its disk at the next start."""
    processes = {process.start["process_id"]: process for process in history.processes}
    for process in history.list_processes("server", "site"):
        if (previous := processes.get(process.start.get("previous_process_id"))) is None:
            continue
        stored = {record["run"]: record for record in process.start["records"]}
        for record in (r for event in previous.events if event["event"] == "send" for r in event.get("records", ())):
            found = stored.get(record["run"], {"rounds": -1})
            is_flag_lost = any(record.get(name) and not found.get(name) for name in ("is_cancel_requested", "outcome"))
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
                yield f"run {run_id} succeeded before {site} held its half of version {status['version']}"
    for export in history.list_events("collector", "export"):
        status = history.outcomes.get(export["run"], {})
        if (status.get("state"), status.get("version")) != ("succeeded", export["version"]):
            yield f"{export['site']} exported version {export['version']} of a run whose status is {status}"


# Promise 2: every matching comes from the summaries of one round.


def _index_outputs(history):
    """Return the digests of what each site sent at each position."""
    outputs = defaultdict(set)
    for event in history.list_events("site", "send", "StepOutput"):
        outputs[event["node"], get_position(event), event.get("is_summary", False)].add(event["arrays"])
    return outputs


def check_solves_use_one_round(history):
    outputs = _index_outputs(history)
    for event in history.list_events("shard", "receive", "Solve"):
        for side, site in zip(SIDES, history.get_sites(event["run"]), strict=True):
            if event["summaries"][side] not in outputs[site, get_position(event, -1), True]:
                yield f"{event['node']} solved {get_position(event)} with a summary that {site} did not send for it"
        acknowledgements = history.acknowledgements.get((event["run"], event["round"] - 1, event["parent"]), ())
        if event["round"] > 0 and len(acknowledgements) < 2:
            yield f"{event['node']} solved {get_position(event)}, whose parent version is not committed"


def check_sites_get_scores_of_their_round(history):
    """A site that rejoins must neither send nor be given scores of another round or parent version."""
    outputs = _index_outputs(history)
    yield from (f"{key} has several outputs: {digests}" for key, digests in outputs.items() if len(digests) > 1)
    for event in history.list_events("site", "receive", "Step"):
        partner = history.get_partner(event["run"], event["node"])
        if event["step"] > 0 and event.get("partner_arrays") not in outputs[partner, get_position(event, -1), False]:
            yield f"{event['node']} got scores at {get_position(event)} that {partner} did not send there"


def check_sites_hold_halves_of_one_solution(history):
    """Both sites must get their pairs and pivots from the same solution."""
    solutions = defaultdict(set)
    for event in history.list_events("shard", "send", "Solved"):
        solutions[get_position(event)].add((*(event["assignments"][side] for side in SIDES), event["report"]))
    yield from (f"{position} has several solutions" for position, found in solutions.items() if len(found) > 1)
    for event in history.list_events("site", "receive", "Accept"):
        side_index = history.get_sites(event["run"]).index(event["node"])
        if (event["assignment"], event["report"]) not in {
            (s[side_index], s[2]) for s in solutions[get_position(event)]
        }:
            yield f"{event['node']} got a half at {get_position(event)} that no shard computed there"


# Promise 3: a run resumes from its last committed round and ends as an uninterrupted run does.


def check_runs_equal_their_twins(history):
    versions = {(run_id, round_index): version for run_id, round_index, version in history.acknowledgements}
    for run_id, round_index, version in history.acknowledgements:
        if version != versions.get((history.get_twin(run_id), round_index)):
            yield f"round {round_index} of run {run_id} has version {version}, unlike its twin"
    cancelled_run_ids = {event["run"] for event in history.list_events("client", "cancel")}
    for run_id, status in history.outcomes.items():
        twin_status = history.outcomes.get(history.get_twin(run_id), {})
        is_equal = all(status[name] == twin_status.get(name) for name in ("state", "rounds", "version"))
        if not is_equal and not (status["state"] == "cancelled" and run_id in cancelled_run_ids):
            yield f"run {run_id} ended as {status}, but its twin as {twin_status}"


def check_halves_equal_their_twins(history):
    digests = {(e["run"], e["site"]): e["digest"] for e in history.list_events("collector", "export")}
    for run_id, status in history.outcomes.items():
        for site in history.get_sites(run_id) if status["state"] == "succeeded" else ():
            if (run_id, site) not in digests:
                yield f"{site} exported no half of the succeeded run {run_id}"
            elif digests[run_id, site] != digests.get((history.get_twin(run_id), site)):
                yield f"the half of run {run_id} at {site} differs from its twin's"


def check_runs_resume_from_the_last_commit(history):
    """A committed round is computed again only for a site that lost files."""
    for process in history.list_processes("server"):
        round_counts = {}
        for event in (event for event in process.events if event["event"] == "send"):
            if event["type"] == "Open":
                round_counts[event["records"][0]["run"]] = event["records"][0]["rounds"]
            elif event["type"] == "Solve" and event["round"] < round_counts.get(event["run"], 0):
                period = history.plans[event["run"]]["time"], event["time"]
                if not any(history.was_disk_damaged(site, *period) for site in history.get_sites(event["run"])):
                    yield f"{process.node} repeated {get_position(event)} after {round_counts[event['run']]} commits"


def check_every_run_ends(history):
    """No confirmed run is lost, and all runs end and are listed once the faults have ended."""
    listed_run_ids = {status["run"] for status in history.statuses if status.get("operation") == "list"}
    for run_id in history.plans:
        if run_id not in history.outcomes or run_id not in listed_run_ids:
            yield f"run {run_id} did not end, or is missing from the run list"
    yield from (f"job {event['job']} could not be planned" for event in history.list_events("client", "abandoned"))
    for event in history.list_events("collector", "export-timeout"):
        yield f"{event['site']} did not catch up with run {event['run']}: {event['text']}"


def check_outcomes_never_change(history):
    for status in history.statuses:
        outcome = history.outcomes.get(status["run"])
        if status["state"] in TERMINAL_STATES and status["state"] != outcome["state"]:
            yield f"run {status['run']} was {outcome['state']}, and later {status['state']}"
    for event in history.list_events("site", "send") + history.list_events("server", "send"):
        for record in event.get("records", ()):
            outcome = history.outcomes.get(record["run"])
            if outcome and record.get("is_settled") and record["outcome"] != outcome["state"]:
                yield f"{event['node']} holds {record}, but a client was told {outcome['state']}"


def check_answers_are_current(history):
    """A server that may be behind says which sites it has not heard from; it does not answer from stale records."""
    for status in history.list_events("client", "status"):
        outcome = history.outcomes.get(status["run"])
        is_late = outcome and history.get_elapsed_seconds(outcome["time"], status["start_time"]) > CATCH_UP_SECONDS
        if is_late and status["state"] not in TERMINAL_STATES and not (status["waiting_for"] or status["reason"]):
            yield f"{status['start_time'] - outcome['time']:.0f} s after run {status['run']} ended, it was {status}"
    for error in history.list_events("client", "error"):
        is_unknown = error["type"] == "NotFoundError" and "have not reported" not in error["text"]
        if is_unknown or error["type"] not in ("NotFoundError", "UnavailableError"):
            yield f"{error['operation']} of the confirmed run {error['run']} failed: {error['text']}"


def check_cancellations_stop_the_work(history):
    for process in history.list_processes("site"):
        is_stopped, late_calls = {}, set()
        for event in process.events:
            if event["event"] == "receive" and event["type"] == "Accept":
                if is_stopped.get(event["run"]) and history.outcomes.get(event["run"], {}).get("state") == "cancelled":
                    late_calls.add(event["call"])
            elif event["event"] == "send":
                is_stopped.update({r["run"]: True for r in event.get("records", ()) if r.get("is_cancel_requested")})
                if event["type"] == "Accepted" and event["call"] in late_calls:
                    yield f"{process.node} acknowledged {get_position(event)} after it had stored the cancellation"


def check_processes_keep_running(history):
    for event in history.list_events("injector", "exit"):
        yield f"{event['target']} exited by itself with code {event['code']}"


# Promise 4: a run whose site is unreachable past the round deadline pauses. Promise 1 excludes partial results.


def list_overdue_replies(history):
    """Yield (reply, site) for each status of an unfinished run whose site had missed the round deadline."""
    deadlines = {process.node: process.start["deadline_seconds"] for process in history.list_processes("server")}
    outages = defaultdict(list)
    for server, site, start_time, end_time in history.list_disconnections():
        outages[server, site].append((start_time, end_time))
    # Injected outages also reveal a server that fails to notice silence, but only while that server is undisturbed.
    for fault in history.faults:
        if fault["role"] == "site" and fault["kind"] in ("kill", "stop", "partition", "partition-outbound"):
            for server in deadlines:
                server_faults = [f for f in history.faults if f["target"] == server]
                start_times = [fault["start_time"]]
                start_times += [f["end_time"] for f in server_faults if f["start_time"] < fault["end_time"]]
                for process in history.list_processes("server"):
                    if process.node == server and process.events and process.start["time"] < fault["end_time"]:
                        start_times.append(process.events[0]["time"])
                outages[server, fault["target"]].append((max(start_times), fault["end_time"]))
    for reply in history.list_events("client", "reply"):
        limit_seconds = deadlines[reply["server"]] + PAUSE_TOLERANCE_SECONDS
        for site in history.get_sites(reply["run"]) if reply["state"] not in TERMINAL_STATES else ():
            periods = outages[reply["server"], site]
            starts = [start for start, end in periods if start < reply["time"] < end - CLOCK_TOLERANCE_SECONDS]
            if any(history.get_elapsed_seconds(start, reply["start_time"]) > limit_seconds for start in starts):
                yield reply, site


def check_absent_sites_pause_their_runs(history):
    for reply, site in list_overdue_replies(history):
        if reply["state"] != "paused" or site not in reply["waiting_for"]:
            yield f"{site} had missed the round deadline, but the reply was {reply}"


# Promise 5: nothing that leaves a site is at the level of cells, and the audit log lists all of it.


def check_sites_send_only_aggregates(history):
    sizes = defaultdict(set)
    for event in history.list_events("site", "send", "Catalog"):
        sizes[event["node"]].update(map(tuple, event.get("datasets", {}).values()))
    for event in history.list_events("site", "send"):
        for data_type, shape in event.get("shapes", ()):
            is_aggregate = any(
                cell_count not in shape and (math.prod(shape) <= MAX_TOTAL_COUNT or max(shape) <= metacell_count)
                for cell_count, metacell_count in sizes[event["node"]]
            )
            if data_type[1] not in "iu" or not is_aggregate:
                yield f"{event['node']} sent a {data_type} array of shape {shape} in {event['type']}"


def check_audit_logs_list_every_release(history):
    logged_times = {}
    for entry in history.list_events("collector", "audit") + history.list_events("injector", "audit"):
        key = entry["site"], *entry["key"]
        logged_times[key] = min(entry["logged_time"], logged_times.get(key, math.inf))
    for event in (event for event in history.list_events("site", "send") if event.get("shapes")):
        key = event["node"], event["peer"], *(event.get(name) for name in ("run", "round", "step", "arrays"))
        if logged_times.get(key, math.inf) > event["time"]:
            yield f"the audit log has no earlier entry for {key}"


def check_only_participants_hear_of_a_run(history):
    for event in history.list_events("site", "receive"):
        for run_id in {event.get("run"), *(record["run"] for record in event.get("records", ()))} - {None}:
            if event["node"] not in history.get_sites(run_id):
                yield f"{event['node']} got {event['type']} for run {run_id}, in which it takes no part"


CHECKS = [function for name, function in list(globals().items()) if name.startswith("check_")]
