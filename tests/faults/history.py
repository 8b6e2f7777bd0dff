"""Indexes of a record that several checks need."""

import math
import re
from collections import Counter, defaultdict

from fedmatch.protocol.placement import Placement

CLOCK_TOLERANCE_SECONDS = 0.2
TERMINAL_STATES = ("succeeded", "failed", "refused", "cancelled")
SIDES = ("protein", "rna")
REQUEST_FLAGS = {"cancel": "is_cancel_requested", "remove": "is_remove_requested"}
RECOVERY_SECONDS = 10.0
"""How long after a fault its target may still be starting or catching up."""
LOSS_WINDOW_SECONDS = 30.0
"""Disk losses that are further apart leave time to copy a record, because nodes pull at this interval."""
REPAIR_TIMEOUT_SECONDS = 60.0
"""How long a site without a fault may take to repair a damaged copy."""
LEDGER_LOSS = re.compile("^(old-disk|restored-disk|empty-disk|corrupt-files$|truncated-files)")
_LOSS_OF_BOTH_COPIES = re.compile("disk-and-mirror|corrupt-files|corrupt-dataset|truncated-files")
"""The faults that can destroy both copies of a site's file."""
_LOSS_OF_ONE_COPY = re.compile("^(old|restored|empty|corrupt|truncated)-")
_STEWARD_KIND = re.compile("removal|export|^withdrawal")


def get_position(event, step_offset=0):
    return event["run"], event["round"], event["parent"], event["step"] + step_offset


def list_commits(description):
    """Return the (run, round, version) that a record or a status calls committed last, if any."""
    return [(description["run"], description["rounds"] - 1, description["version"])] if description["rounds"] else []


class History:
    def __init__(self, processes):
        self.processes = processes
        self._events = defaultdict(list)
        for process in processes:
            for event in process.events:
                self._events[process.role, event["event"], None].append(event)
                if event["event"] in ("send", "receive"):
                    self._events[process.role, event["event"], event["type"]].append(event)
        self.plans = {event["run"]: event for event in self.list_events("client", "plan")}
        self.faults = self.list_events("injector", "fault")
        self.client_statuses = list(self.list_events("client", "status"))
        """What a client returned for one run or in a list, unlike the replies of single servers."""
        for event in self.list_events("client", "list"):
            fields = {name: event[name] for name in ("time", "start_time", "node")}
            self.client_statuses += [status | fields for status in event["statuses"]]
        self.client_statuses.sort(key=lambda status: status["time"])
        self.statuses = self.client_statuses + self.list_events("client", "reply")
        self.final_lists = {}
        """For each server, the status of each run that it lists in the end."""
        for event in self.list_events("client", "final-list"):
            times = {"time": event["time"], "start_time": event["time"], "node": event["node"]}
            self.final_lists[event["server"]] = {status["run"]: status | times for status in event["statuses"]}
            self.statuses += self.final_lists[event["server"]].values()
        self.statuses.sort(key=lambda status: status["time"])
        self.outcomes = {}
        """The first terminal status that a client got for each run."""
        for status in self.statuses:
            if status["state"] in TERMINAL_STATES:
                self.outcomes.setdefault(status["run"], status)
        self.reference_run_ids = {tuple(plan["job"]): run for run, plan in self.plans.items() if plan["is_reference"]}
        self.confirmations = defaultdict(dict)
        """For each operation and run, the first status that a client got."""
        for status in self.list_events("client", "status"):
            self.confirmations[status["operation"]].setdefault(status["run"], status)
        self.removals = defaultdict(dict)
        """For each run and dataset, the removal by the steward of each site; a complete one if there is any."""
        for event in sorted(self.list_events("injector", "removal"), key=lambda event: not event["is_complete"]):
            self.removals[event["name"]].setdefault(event["site"], event)
        self.exports = self._list_collected_events("export")
        self.audit_entries = self._list_collected_events("audit")
        self.inventories = {event["site"]: event for event in self._list_collected_events("inventory")}
        self.deadline_seconds = max(process.start["deadline_seconds"] for process in self.list_processes("server"))
        self.shard_names = {process.node for process in self.list_processes("shard")}
        self._node_names = {process.node for process in self.list_processes("site", "server", "shard")}
        self._node_faults = defaultdict(list)
        for fault in self.faults:
            self._node_faults[fault["target"]].append(fault)
        self.acknowledgements = defaultdict(dict)
        """For each (run, round, version), when each site first acknowledged it."""
        for event in self.list_events("site", "send", "Accepted"):
            self.acknowledgements[event["run"], event["round"], event["version"]].setdefault(
                event["node"], event["time"]
            )
        self.store_times = defaultdict(dict)
        """For each (action, run), when each node first stored that request."""
        self._requested_sites = {}
        for event in self.list_events("server", "store-request") + self.list_events("site", "store-request"):
            self.store_times[event["action"], event["run"]].setdefault(event["node"], event["time"])
            self._requested_sites[event["run"]] = event.get("sites")
        self.memberships = self._list_memberships()
        self.final_memberships = [membership for membership in self.memberships if not membership["previous_servers"]]

    def _list_memberships(self):
        """Return the configured membership, and then the first use of each signed one by any server."""
        events = sorted(self.list_events("server", "membership"), key=lambda event: -event["time"])
        signed = sorted({event["version"]: event for event in events}.values(), key=lambda event: event["version"])
        servers = signed[0]["previous_servers"] if signed else {p.node for p in self.list_processes("server")}
        return [{"version": 0, "time": -math.inf, "servers": frozenset(servers), "previous_servers": ()}, *signed]

    def get_servers(self, run_id, membership):
        return Placement(membership["servers"]).get_holders(run_id)

    def list_events(self, role, event, message_type=None):
        return self._events[role, event, message_type]

    def _list_collected_events(self, event):
        return self.list_events("injector", event) + self.list_events("collector", event)

    def list_processes(self, *roles):
        return [process for process in self.processes if process.role in roles]

    def get_sites(self, run_id):
        """Return the protein site and the RNA site of a run's plan. For a run of an atlas, those of its request."""
        return tuple(self.plans[run_id]["job"][:2] if run_id in self.plans else self._requested_sites[run_id])

    def get_partner(self, run_id, site):
        sites = self.get_sites(run_id)
        return sites[1 - sites.index(site)]

    def get_reference(self, run_id):
        return self.reference_run_ids.get(tuple(self.plans[run_id]["job"]))

    def get_elapsed_seconds(self, start_time, end_time):
        """Return the time between two wall-clock times without the clock's steps, which are noticed within 1 s."""
        steps = self.list_events("client", "clock-step")
        return end_time - start_time - sum(s["seconds"] for s in steps if start_time <= s["time"] <= end_time + 1.0)

    def list_announced_commits(self):
        """Yield each (run, round, version) that any node sent or any client got as committed, with its event."""
        for event in self.list_events("server", "send") + self.list_events("site", "send"):
            for description in event.get("records", ()):
                yield from ((commit, event) for commit in list_commits(description))
        for status in self.statuses:
            yield from ((commit, status) for commit in list_commits(status))

    def list_disconnections(self):
        """Yield (server, site, start time, end time) of each period in which a server process had no link to a site."""
        sites = {process.node for process in self.list_processes("site")}
        for process in self.list_processes("server"):
            links = [event for event in process.events if event["event"] in ("connect", "disconnect")]
            for site in sites if links else ():
                link_count, start_time = 0, links[0]["time"]
                for event in (event for event in links if event["peer"] == site):
                    if link_count == 0:
                        yield process.node, site, start_time, event["time"]
                    link_count += 1 if event["event"] == "connect" else -1
                    start_time = event["time"]
                if link_count == 0:
                    yield process.node, site, start_time, process.events[-1]["time"]

    def list_connected_peers(self, server, time):
        """Return the nodes that had been connected to `server` for at least a second at `time`."""
        start_time = max(
            (p.start["time"] for p in self.processes if p.node == server and p.start["time"] < time), default=0
        )
        counts = Counter()
        for event, sign, end_time in (("connect", 1, time - 1.0), ("disconnect", -1, time)):
            for link in self.list_events("server", event):
                counts[link["peer"]] += sign * (link["node"] == server and start_time < link["time"] < end_time)
        return set(+counts)

    def list_named_nodes(self, text):
        return self._node_names.intersection(re.findall("[a-z0-9-]+", text or ""))

    def list_faults(self, node, start_time, end_time, kind_pattern=""):
        """Return the faults of `node` that overlap the period and whose kind matches `kind_pattern`."""
        faults = (f for f in self._node_faults[node] if f["start_time"] <= end_time and f["end_time"] >= start_time)
        return [fault for fault in faults if re.search(kind_pattern, fault["kind"])]

    def was_undisturbed(self, node, start_time, end_time):
        faults = self.list_faults(node, start_time - RECOVERY_SECONDS, end_time)
        return all(_STEWARD_KIND.search(fault["kind"]) for fault in faults)

    def find_dataset_event(self, event, run_id, site):
        """Return the "withdrawal", "filter-edit" or "label-correction" of the run's dataset at `site`, or None."""
        events = self.list_events("injector", event)
        return next((e for e in events if e["site"] == site and e["dataset"] in self.plans[run_id]["job"]), None)

    def was_dataset_changed(self, event, run_id, time=math.inf):
        """Whether `find_dataset_event` finds one at either site that began before `time`."""
        events = (self.find_dataset_event(event, run_id, site) for site in self.get_sites(run_id))
        return any(found and found["start_time"] < time for found in events)

    def list_lost_names(self, site, time=math.inf):
        """Return the results, releases and datasets of `site` that faults had destroyed and left lost by `time`.

        A loss before any fault that can destroy both copies is the product's own, and is omitted. So is the loss of a
        single copy, unless an earlier fault has destroyed the other copy of that file, or this one replaces both disks.
        The earlier fault counts only until the repair is due.
        """
        events = self.list_events("injector", "loss") + self.list_events("injector", "intact-files")
        events = [event for event in events if event["site"] == site and event["start_time"] < time]
        lost_versions, damage_times = {}, {}
        for event in sorted(events, key=lambda e: e["time" if e["event"] == "loss" else "start_time"]):
            versions = event["versions"]
            if event["event"] == "intact-files":
                lost_versions = {name: lost for name, lost in lost_versions.items() if versions.get(name, -1) < lost}
                damage_times = {name: damage_times[name] for name in damage_times.keys() - versions.keys()}
                continue
            faults = self.list_faults(site, -math.inf, event["time"], _LOSS_OF_BOTH_COPIES)
            period = site, event["start_time"], event["time"]
            for name, version in versions.items():
                kind_pattern = "disk-and-mirror" if name in event["single_copy_names"] else _LOSS_OF_BOTH_COPIES
                if faults and name in damage_times and not self._was_repair_due(site, damage_times[name], period[1]):
                    kind_pattern = _LOSS_OF_ONE_COPY
                kinds = {fault["kind"] for fault in self.list_faults(*period, kind_pattern)}
                if name.partition("/")[0] in self.plans:
                    kinds.discard("corrupt-dataset-while-serving")
                if kinds:
                    lost_versions[name] = max(version, lost_versions.get(name, version))
            if self.list_faults(*period, _LOSS_OF_ONE_COPY):
                damage_times |= dict.fromkeys(event["damaged_names"], event["time"])
        return set(lost_versions)

    def _was_repair_due(self, site, start_time, end_time):
        """Whether `site` had no fault for `REPAIR_TIMEOUT_SECONDS` of the period."""
        for fault in sorted(self.list_faults(site, start_time, end_time), key=lambda fault: fault["start_time"]):
            if fault["start_time"] - start_time > REPAIR_TIMEOUT_SECONDS:
                return True
            start_time = max(start_time, fault["end_time"])
        return end_time - start_time > REPAIR_TIMEOUT_SECONDS

    def was_lost_with_all_copies(self, run_id):
        """Whether a server and a site had stored the run, and all holders lost all their copies together."""
        store_times, losses = {}, []
        for role in ("server", "site"):
            events = [
                e for e in self.list_events(role, "store-request") if (e["action"], e["run"]) == ("submit", run_id)
            ]
            if not events:
                return False
            store_times |= {event["node"]: event["time"] for event in events}
        for node, store_time in store_times.items():
            kind_pattern = "disk-and-mirror" if node in self.get_sites(run_id) else LEDGER_LOSS
            if not (faults := self.list_faults(node, store_time, math.inf, kind_pattern)):
                return False
            losses.append(min(faults, key=lambda fault: fault["start_time"]))
        return max(f["start_time"] for f in losses) - min(f["end_time"] for f in losses) < LOSS_WINDOW_SECONDS

    def is_removed_by_researcher(self, run_id):
        return run_id in self.confirmations["remove"]

    def is_removed_at(self, run_id, site, *, by_steward_only=False):
        """A steward's killed command has removed a run if the site no longer lists it."""
        removal, is_removed = self.removals.get(run_id, {}).get(site), self.is_removed_by_researcher(run_id)
        if removal and (removal["is_complete"] or (run_id not in self.inventories[site]["listed"] and not is_removed)):
            return True
        return is_removed and not by_steward_only

    def was_disk_damaged(self, site, start_time, end_time):
        """Whether files of `site` may have been lost or changed in the period."""
        starts = [process.start for process in self.list_processes("site") if process.node == site]
        times = [start["time"] for start in starts[1:] if "previous_process_id" not in start]
        times += [f["end_time"] for f in self.faults if f["target"] == site and f["kind"].startswith("corrupt")]
        return any(start_time - CLOCK_TOLERANCE_SECONDS <= time <= end_time + 1.0 for time in times)
