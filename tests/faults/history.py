"""Indexes of a record that several checks need."""

from collections import defaultdict

CLOCK_TOLERANCE_SECONDS = 0.2
TERMINAL_STATES = ("succeeded", "failed", "refused", "cancelled")
SIDES = ("protein", "rna")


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
        self.statuses = self.list_events("client", "status") + self.list_events("client", "reply")
        self.statuses.sort(key=lambda status: status["time"])
        self.outcomes = {}
        """The first terminal status that a client got for each run."""
        for status in self.statuses:
            if status["state"] in TERMINAL_STATES:
                self.outcomes.setdefault(status["run"], status)
        self.twin_run_ids = {tuple(plan["job"]): run for run, plan in self.plans.items() if plan["is_twin"]}
        self.acknowledgements = defaultdict(dict)
        """For each (run, round, version), when each site first acknowledged it."""
        for event in self.list_events("site", "send", "Accepted"):
            self.acknowledgements[event["run"], event["round"], event["version"]].setdefault(
                event["node"], event["time"]
            )

    def list_events(self, role, event, message_type=None):
        return self._events[role, event, message_type]

    def list_processes(self, *roles):
        return [process for process in self.processes if process.role in roles]

    def get_sites(self, run_id):
        """Return the protein site and the RNA site of a run that a recorded client planned."""
        return tuple(self.plans[run_id]["job"][:2])

    def get_partner(self, run_id, site):
        sites = self.get_sites(run_id)
        return sites[1 - sites.index(site)]

    def get_twin(self, run_id):
        return self.twin_run_ids.get(tuple(self.plans[run_id]["job"]))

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

    def was_disk_damaged(self, site, start_time, end_time):
        """Whether files of `site` may have been lost or changed in the period."""
        starts = [process.start for process in self.list_processes("site") if process.node == site]
        times = [start["time"] for start in starts[1:] if "previous_process_id" not in start]
        times += [f["end_time"] for f in self.faults if f["target"] == site and f["kind"].startswith("corrupt")]
        return any(start_time - CLOCK_TOLERANCE_SECONDS <= time <= end_time + 1.0 for time in times)
