"""Promise 4 and its like: past the round deadline, a stalled run moves elsewhere or its status names the node."""

from collections import Counter, defaultdict

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, TERMINAL_STATES

PAUSE_TOLERANCE_SECONDS = 2.0
"""How much later than the round deadline a run may be reported as paused."""
FAILOVER_TOLERANCE_SECONDS = 4.0
"""How much later than the round deadline a run may move to another node, which may first need a link's timeout."""
MAX_ATTEMPTS_ON_FAILING_SHARD = 2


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


def _is_cause_named(history, status, start_time):
    """Whether the status names a node that has had a fault since shortly before `start_time`."""
    nodes = history.list_named_nodes(status["reason"])
    return any(not history.was_undisturbed(node, start_time, status["time"]) for node in nodes)


def _list_overdue_statuses(history, start_time, end_time):
    """Yield the statuses of unfinished runs that a client got before `end_time` and too long after `start_time`."""
    limit_seconds = history.deadline_seconds + FAILOVER_TOLERANCE_SECONDS
    for status in history.list_events("client", "status"):
        is_in_period = start_time < status["start_time"] and status["time"] < end_time
        is_unfinished = is_in_period and status["state"] not in TERMINAL_STATES and status["operation"] == "wait"
        if is_unfinished and history.get_elapsed_seconds(start_time, status["start_time"]) > limit_seconds:
            yield status


def _list_solutions(history, start_time, end_time):
    return [e for e in history.list_events("server", "receive", "Solved") if start_time < e["time"] < end_time]


def list_statuses_behind_frozen_volumes(history):
    """Yield (fault, time of the first blocked write, status) for each run that has waited too long for a volume."""
    for fault in (fault for fault in history.faults if fault["kind"] == "frozen-volume"):
        node, events = fault["target"], history.list_events(fault["role"], "blocked")
        times = [
            e["time"] for e in events if e["node"] == node and fault["start_time"] <= e["time"] < fault["end_time"]
        ]
        for status in _list_overdue_statuses(history, min(times), fault["end_time"]) if times else ():
            if node in (status["owner"], *history.get_sites(status["run"])):
                yield fault, min(times), status


def check_frozen_volumes_stall_no_run(history):
    """A server's runs move to a working server. Without one, and at a site, the status names a faulty node."""
    for fault, start_time, status in list_statuses_behind_frozen_volumes(history):
        period = start_time, status["time"]
        servers = {event["node"] for event in _list_solutions(history, *period)} if fault["role"] == "server" else ()
        has_alternative = any(history.was_undisturbed(server, *period) for server in servers)
        can_move = has_alternative and all(
            history.was_undisturbed(s, *period) for s in history.get_sites(status["run"])
        )
        if can_move or not _is_cause_named(history, status, start_time):
            yield f"{period[1] - period[0]:.0f} s after the volume of {fault['target']} froze, the status was {status}"


def _list_solves(history, kind):
    """Yield (fault, request) for each solve that a shard left unanswered during a fault of `kind`."""
    for fault in (fault for fault in history.faults if fault["kind"] == kind):
        period = fault["start_time"] - 1.0, fault["end_time"]
        answered = {(event["node"], event["call"]) for event in _list_solutions(history, *period)}
        for request in history.list_events("server", "send", "Solve"):
            is_in_fault = request["peer"] == fault["target"] and period[0] < request["time"] < period[1]
            if is_in_fault and (request["node"], request["call"]) not in answered:
                yield fault, request


def _has_working_shard(history, server, start_time, end_time):
    shards = {event["peer"] for event in _list_solutions(history, start_time, end_time) if event["node"] == server}
    return any(history.was_undisturbed(shard, start_time, end_time) for shard in shards)


def check_hung_solves_move(history):
    """The solve or its run starts again elsewhere. If the server has no other shard, the status may name the cause."""
    attempts = defaultdict(list)
    for message_type in ("Solve", "Open"):
        for event in history.list_events("server", "send", message_type):
            attempts[event.get("run") or event["records"][0]["run"]].append(event)
    for fault, request in _list_solves(history, "hung-solver"):
        run_id, start_time = request["run"], request["time"]
        for status in _list_overdue_statuses(history, start_time, fault["end_time"]):
            later = [e for e in attempts[run_id] if start_time < e["time"] < status["time"]]
            nodes = request["node"], *history.get_sites(run_id)
            if status["run"] != run_id or later or status["rounds"] > request["round"]:
                continue
            is_undisturbed = all(history.was_undisturbed(node, start_time, status["time"]) for node in nodes)
            can_move = _has_working_shard(history, request["node"], start_time, status["time"])
            if is_undisturbed and (can_move or not _is_cause_named(history, status, start_time)):
                yield f"{status['time'] - start_time:.0f} s after {fault['target']} hung in its solve, it was {status}"


def check_failing_shards_are_avoided(history):
    """An attempt counts if a healthy shard was attached to the server at that time."""
    counts = Counter()
    for _, request in _list_solves(history, "out-of-memory"):
        shards = history.list_connected_peers(request["node"], request["time"]) & history.shard_names
        if any(
            history.was_undisturbed(shard, request["time"], request["time"]) for shard in shards - {request["peer"]}
        ):
            counts[request["node"], request["peer"], request["run"], request["round"]] += 1
    for key, count in counts.items():
        if count > MAX_ATTEMPTS_ON_FAILING_SHARD:
            yield f"{key} got {count} attempts at one solve while it was out of memory beside a healthy shard"


def check_pauses_name_a_node(history):
    for status in history.statuses:
        if status["state"] == "paused" and not history.list_named_nodes(status["reason"]):
            yield f"a paused run's reason names no node: {status['reason']}"
