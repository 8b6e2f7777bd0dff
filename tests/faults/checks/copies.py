"""A request is confirmed with a quorum of copies, and no change of servers leaves it with fewer."""

import itertools
import math

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, LEDGER_LOSS, RECOVERY_SECONDS, TERMINAL_STATES

QUORUM_COPY_COUNT = 3
MEMBERSHIP_EXCHANGE_SECONDS = 5.0
"""How long a site and a server may take to connect and to pass on a membership."""
CONNECTED_EXCHANGE_SECONDS = 2.0
"""The same, if they are already connected."""
_NOT_A_REMOVAL = "^(?!(removed|replaced)-server)"


def _list_confirmed_requests(history):
    """Yield (action, run, time of the confirmation)."""
    for action in ("submit", "cancel", "remove"):
        for run_id, status in history.confirmations[action].items():
            if action != "cancel" or status["state"] not in TERMINAL_STATES:
                yield action, run_id, status["time"]


def _list_copies(history, action, run_id, membership, time):
    """Return the run's holders under `membership` that had stored the request by `time`."""
    holders = {*history.get_sites(run_id), *history.get_servers(run_id, membership)}
    return {node for node, store_time in history.store_times[action, run_id].items() if store_time < time} & holders


def check_requests_are_confirmed_by_a_quorum(history):
    """A quorum is a server and both sites, or all servers and one site."""
    for action, run_id, time in _list_confirmed_requests(history):
        membership = next(m for m in reversed(history.final_memberships) if m["time"] < time)
        copies = _list_copies(history, action, run_id, membership, time + CLOCK_TOLERANCE_SECONDS)
        lost_servers = {name for m in history.memberships if m["time"] < time for name in m.get("lost_servers", ())}
        site_count = len(copies.intersection(history.get_sites(run_id)))
        has_all_servers = copies >= history.get_servers(run_id, membership) - lost_servers
        if not (0 < site_count < len(copies) and (site_count == 2 or has_all_servers)):
            yield f"the {action} of run {run_id} was confirmed when only {sorted(copies)} held it"


def list_moved_requests(history):
    """Yield (action, run, old membership, new membership) for each confirmed request whose servers changed."""
    for old, new in itertools.pairwise(history.final_memberships):
        for action, run_id, time in _list_confirmed_requests(history):
            if time < new["time"] and history.get_servers(run_id, old) != history.get_servers(run_id, new):
                yield action, run_id, old, new


def check_changes_of_servers_keep_every_copy(history):
    """When the final membership first applies, a request has its earlier copies, less those that a fault destroyed."""
    for action, run_id, old, new in list_moved_requests(history):
        joints = [m for m in history.memberships if old["version"] < m["version"] <= new["version"]]
        earlier = _list_copies(history, action, run_id, old, joints[0]["time"] - CLOCK_TOLERANCE_SECONDS)
        later = _list_copies(history, action, run_id, new, new["time"] + CLOCK_TOLERANCE_SECONDS)
        servers, store_times = history.get_servers(run_id, new), history.store_times[action, run_id]
        destroyed_count = sum(
            any(server in joint["lost_servers"] for joint in joints)
            or bool(history.list_faults(server, store_times[server], new["time"], LEDGER_LOSS))
            for server in (history.get_servers(run_id, old) - servers) & store_times.keys()
        )
        expected_count = min(max(len(earlier), QUORUM_COPY_COUNT), len(servers) + 2) - destroyed_count
        if len(later) < expected_count:
            yield f"membership {new['version']} left the {action} of run {run_id} at {later}, earlier at {earlier}"


def check_sites_learn_memberships_from_their_servers(history):
    """A site may need a copy of servers.toml only if it was absent during each change that it could have learned of."""
    for event in history.list_events("injector", "membership-copy"):
        for membership in history.final_memberships:
            period = membership["time"], membership["time"] + MEMBERSHIP_EXCHANGE_SECONDS
            servers = sorted(set(event["servers"]).intersection(membership["servers"]))
            if servers and membership["version"] > event["version"] and history.was_undisturbed(event["site"], *period):
                yield f"{event['site']} had no fault, but did not get membership {membership['version']} from {servers}"
        for process in history.list_processes("server"):
            if process.node in event["servers"] and _could_pass_on_membership(history, process, event):
                yield f"{event['site']} did not get a newer membership from {process.node} while neither had a fault"
        start_time = min((m["time"] for m in history.memberships if m["version"] > event["version"]), default=0)
        commands = (e for e in history.list_events("injector", "command") if start_time < e["time"] < event["time"])
        outputs = (e["text"] for e in commands if (e["name"], e["code"]) == ("change-servers", 0))
        if not any(event["site"] in history.list_named_nodes(text) for text in outputs):
            yield f"{event['site']} needed a copy of servers.toml, but no `change-servers` had named it"


def _could_pass_on_membership(history, process, copy_event):
    """Whether the server `process`, leaving or not, held a newer membership while it and the site had no fault.

    A server that had no fault when the next membership was sent has to hold that.
    """
    memberships = (event for event in process.events if event["event"] == "membership")
    times = [event["time"] for event in memberships if event["version"] > copy_event["version"]]
    next_time = min((m["time"] for m in history.memberships if m["version"] > copy_event["version"]), default=None)
    if next_time is not None:
        due_time = next_time + MEMBERSHIP_EXCHANGE_SECONDS
        if not history.list_faults(process.node, next_time - RECOVERY_SECONDS, due_time, _NOT_A_REMOVAL):
            times.append(due_time)
    if not times:
        return False
    end_time = min(process.events[-1]["time"], copy_event["time"])
    for time in range(math.ceil(min(times) + CONNECTED_EXCHANGE_SECONDS), math.ceil(end_time)):
        start_time = time - MEMBERSHIP_EXCHANGE_SECONDS
        faults = history.list_faults(process.node, start_time - RECOVERY_SECONDS, time, _NOT_A_REMOVAL)
        site_faults = history.list_faults(copy_event["site"], start_time - RECOVERY_SECONDS, time)
        has_resumed = all(fault["kind"] == "stop" and fault["end_time"] < start_time for fault in site_faults)
        if not faults and (has_resumed or history.was_undisturbed(copy_event["site"], start_time, time)):
            return True
    return False


def check_only_holders_store_a_run(history):
    for event in history.list_events("server", "store-request"):
        if not any(event["node"] in history.get_servers(event["run"], item) for item in history.memberships):
            yield f"{event['node']} stored run {event['run']}, which no membership assigns to it"
