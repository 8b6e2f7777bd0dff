"""Once `site withdraw` has succeeded, nothing of the dataset leaves the site, and no export has the donor's cells."""

import math
import re

from fedmatch.protocol.placement import get_site_key
from tests.faults.history import CLOCK_TOLERANCE_SECONDS, LOSS_WINDOW_SECONDS, RECOVERY_SECONDS

_UNCONFIRMED_ERROR = re.compile(r"error: the withdrawal is in effect at this site, .* when the servers answer$")


def _find_effective_withdrawal(history, run_id, site, time):
    """Only a restore without the mirror may undo a withdrawal, and only one whose command has failed for that."""
    for withdrawal in history.list_events("injector", "withdrawal"):
        is_relevant = withdrawal["site"] == site and withdrawal["dataset"] in history.plans[run_id]["job"]
        if is_relevant and withdrawal["is_complete"] and time >= withdrawal["time"] + CLOCK_TOLERANCE_SECONDS:
            is_restored = history.list_faults(site, withdrawal["time"], time, "restored-disk-and-mirror")
            if withdrawal["code"] != 3 or withdrawal["is_confirmed"] or not is_restored:
                return withdrawal
    return None


def check_withdrawals_succeed(history):
    """The command may fail only on a dataset whose two copies a fault has destroyed, and must then name it.

    A complete withdrawal that too few servers have confirmed must exit with 3, and have no other error.
    """
    for withdrawal in history.list_events("injector", "withdrawal"):
        names = set(re.findall(r"both copies of dataset (\S+)", withdrawal["text"]))
        is_damaged = names and names <= history.list_lost_names(withdrawal["site"], withdrawal["time"])
        expected_code = 3 if withdrawal["is_complete"] and _UNCONFIRMED_ERROR.search(withdrawal["text"]) else 0
        if withdrawal["code"] != expected_code and not is_damaged:
            yield f"`site withdraw` at {withdrawal['site']} exited with code {withdrawal['code']}: {withdrawal['text']}"


def check_stewards_confirm_only_after_the_loss_of_a_quorum(history):
    """The site must have lost its node directory, and two servers their processes, before any could catch up."""
    for event in history.list_events("injector", "steward-confirmation"):
        restores = history.list_faults(event["site"], 0, event["start_time"], "^restored-disk-and-mirror")
        start_time = max((fault["start_time"] for fault in restores), default=math.inf) - LOSS_WINDOW_SECONDS
        lost = {
            process.node
            for process in history.list_processes("server")
            if start_time < process.start["time"] < event["time"]
            and history.list_faults(process.node, start_time - LOSS_WINDOW_SECONDS, process.start["time"] + 1.0)
        }
        lost |= {
            fault["target"]
            for fault in history.faults
            if "lost-server" in fault["kind"] and start_time < fault["end_time"] and fault["start_time"] < event["time"]
        }
        if len(lost) < 2:
            yield f"{event['site']} waited for its steward, although only {lost} had incomplete withdrawals"


def check_restored_sites_use_complete_servers(history):
    """No steward is needed while two of the site's servers run the processes that pulled it before its restore."""
    for event in history.list_events("injector", "steward-confirmation"):
        site, time = event["site"], event["time"]
        restores = history.list_faults(site, 0, event["start_time"], "^restored-disk-and-mirror")
        restore_time = max((fault["start_time"] for fault in restores), default=time)
        membership = next(m for m in reversed(history.memberships) if m["time"] < time)
        processes = {p.node: p for p in history.list_processes("server") if p.start["time"] < time}
        servers = {
            pull["node"]
            for server in history.get_servers(get_site_key(site), membership) & processes.keys()
            for pull in processes[server].events
            if (pull["event"], pull.get("site")) == ("withdrawals-pull", site)
            and membership["time"] + RECOVERY_SECONDS < pull["time"] < restore_time
        }
        if len(servers) >= 2 and not membership["previous_servers"]:
            yield f"{site} waited for its steward, although {sorted(servers)} had complete withdrawals"


def check_withdrawn_datasets_send_nothing(history):
    for event in history.list_events("site", "send", "StepOutput") + history.list_events("site", "send", "Release"):
        if _find_effective_withdrawal(history, event["run"], event["node"], event["time"]):
            yield f"{event['node']} sent {event['type']} for run {event['run']} after the withdrawal of a donor"


def check_withdrawn_donors_are_not_exported(history):
    for export in history.exports:
        withdrawal = _find_effective_withdrawal(history, export["run"], export["site"], export["time"])
        if withdrawal and export["start_time"] > withdrawal["time"] and export["has_first_donor"]:
            yield f"{export['site']} exported the cells of a withdrawn donor in run {export['run']}"
