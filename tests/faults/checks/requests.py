"""A researcher's confirmed submit, cancellation or removal is durable and takes effect."""

from collections import defaultdict

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, REQUEST_FLAGS, TERMINAL_STATES, get_position


def check_confirmed_requests_have_two_copies(history):
    """In its own order of events, a server confirms a request only once it holds it and a site has reported it."""
    stored, reported = defaultdict(set), defaultdict(set)
    for process in history.list_processes("server"):
        for event in process.events:
            if event["event"] == "store-request":
                stored[process.node].add((event["action"], event["run"]))
            elif event["event"] == "receive" and event["type"] != "MovedRecords":
                for record in event.get("records", ()):
                    actions = ["submit", *(action for action, flag in REQUEST_FLAGS.items() if flag in record)]
                    reported[process.node].update((action, record["run"]) for action in actions)
            elif event["event"] == "confirm":
                key = event["action"], event["run"]
                is_too_late = event["action"] == "cancel" and event["state"] in TERMINAL_STATES
                if not is_too_late and not (key in stored[process.node] and key in reported[process.node]):
                    holder = "a site" if key in stored[process.node] else "its own ledger"
                    yield f"{process.node} confirmed {key} before {holder} held it"


def check_confirmed_cancellations_have_two_copies(history):
    """The client also confirms a cancellation that no site can store, if two servers hold it."""
    for run_id, status in history.confirmations["cancel"].items():
        store_times = history.store_times["cancel", run_id].values()
        copy_count = sum(time < status["time"] + CLOCK_TOLERANCE_SECONDS for time in store_times)
        if copy_count < 2 and status["state"] not in TERMINAL_STATES:
            yield f"the cancellation of run {run_id} was confirmed with {copy_count} copies"


def check_cancellations_take_effect(history):
    """A cancelled run may succeed only if the reply to the cancellation showed its final round as committed."""
    for run_id, status in history.confirmations["cancel"].items():
        outcome = history.outcomes.get(run_id)
        if outcome and outcome["state"] == "succeeded" and outcome["rounds"] > status["rounds"]:
            yield f"run {run_id} succeeded, although its cancellation was confirmed after {status['rounds']} rounds"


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
