"""Clients of one researcher that send competing commands to the same atlases, and the checks of their replies.

The cluster simulator and the fault check share both. Events have the times at which a call started and ended.
"""

import itertools
import time
from collections import defaultdict

from fedmatch.errors import FedmatchError, InputError, NotFoundError, UnavailableError

_WEIGHTS = {"get_atlas_status": 6, "update_atlas": 3, "cancel_atlas": 2, "submit_atlas": 2, "remove_atlas": 1}
_MEAN_PAUSE_SECONDS, _POLL_SECONDS = 0.4, 0.5
_OUTCOMES = "succeeded", "failed", "cancelled"
_REFUSALS = {"submit_atlas": "exists already", "remove_atlas": "has not ended"}


class RivalLoad:
    """The arguments are those of `AtlasLoad`."""

    def __init__(self, create_client, export_site, write_event, sites, is_expired):
        self._create_client, self._export_site, self._write_event = create_client, export_site, write_event
        self._sites, self._is_expired = sites, is_expired

    def call_client(self, method, name, *arguments, **options):
        """Return the status, or the error."""
        fields = {"atlas": name, "method": method, "start_time": time.monotonic()}
        try:
            result = getattr(self._create_client(), method)(name, *arguments, **options)
        except FedmatchError as error:
            result, fields = error, fields | {"error": type(error).__name__, "text": str(error)}
        else:
            fields |= {"version": result.version, "state": result.state, "submitted_at": result.submitted_at}
            fields["runs"] = {run.run_id: [run.state, run.rounds] for run in result.runs}
        self._write_event("rival-reply", end_time=time.monotonic(), **fields)
        return result

    def _send_command(self, method, name, marker, generator):
        """The label map makes each submission and each update differ from all others."""
        label_map = {marker: marker}
        if method == "submit_atlas":
            options = {"datasets": self._sites, "seed": 2, "accept_inconclusive": True, "label_map": label_map}
            return self.call_client(method, name, "label", **options)
        if method == "update_atlas":
            change = generator.choice(({}, {}, {"add": self._sites[-1]}, {"drop": self._sites[-1]}))
            return self.call_client(method, name, label_map=label_map, **change)
        return self.call_client(method, name)

    def send_commands(self, prefix, get_name, generator, is_stopped):
        """Send random commands to the atlas that `get_name()` returns, which the rivals use at the same time."""
        name = None
        for index in itertools.takewhile(lambda _: not is_stopped(), itertools.count()):
            (method,) = generator.choices(list(_WEIGHTS), list(_WEIGHTS.values()))
            method = method if name == (name := get_name()) else "submit_atlas"
            self._send_command(method, name, f"{prefix}-{index}", generator)
            time.sleep(generator.expovariate(1 / _MEAN_PAUSE_SECONDS))

    def complete_atlas(self, name):
        """Without further rivals, the atlas has to succeed, and each of its sites has to export that version."""
        while not self._is_expired():
            if isinstance(status := self.call_client("get_atlas_status", name), NotFoundError):
                return self._write_event("rival-end", atlas=name, version=None, exports={})
            if not isinstance(status, FedmatchError) and status.state == "cancelled":
                self.call_client("update_atlas", name)
            elif not isinstance(status, FedmatchError) and status.is_terminal:
                try:
                    sites = [dataset.partition("/")[0] for dataset in status.datasets]
                    exports = {site: self._export_site(site, name) for site in sites}
                except (InputError, UnavailableError, NotFoundError) as error:
                    self._write_event("rival-export-refusal", atlas=name, text=str(error))
                else:
                    return self._write_event("rival-end", atlas=name, version=status.version, exports=exports)
            time.sleep(_POLL_SECONDS)
        return None


def _check_error(event, replies):
    earlier = [reply for reply in replies if reply["end_time"] <= event["start_time"] and "state" in reply]
    has_removal = any(r["method"] == "remove_atlas" and r["start_time"] <= event["end_time"] for r in replies)
    if event["error"] == "NotFoundError":
        if earlier and not has_removal:
            yield f"stale answer: {event['method']} does not find the atlas"
    elif event["error"] != "UnavailableError" and _REFUSALS.get(event["method"], "\0") not in event["text"]:
        yield f"{event['method']} has failed: {event['text']}"


def _compare_statuses(earlier, later):
    """`earlier` had ended when `later` started."""
    if later["version"] < earlier["version"]:
        yield f"stale answer: version {later['version']} after {earlier['version']}"
    if later["version"] != earlier["version"] or later["state"] == "removed":
        return
    if earlier["state"] in (*_OUTCOMES, "removed") and later["state"] != earlier["state"]:
        yield f"changed outcome: version {later['version']} is {later['state']} after it was {earlier['state']}"
    for run_id, (state, rounds) in earlier["runs"].items():
        later_state, later_rounds = later["runs"].get(run_id, ("unknown", 0))
        if later_state != "unknown" and (later_rounds < rounds or (state in _OUTCOMES and later_state != state)):
            yield f"stale answer: a run is {later_state} in round {later_rounds} after {state} in round {rounds}"


def _check_replies(replies):
    statuses, versions = [reply for reply in replies if "state" in reply], defaultdict(list)
    for event in (reply for reply in replies if "error" in reply):
        yield from _check_error(event, replies)
    for status in statuses:
        versions[status["version"]].append(status)
        earlier = [other for other in statuses if other["end_time"] <= status["start_time"] and other is not status]
        yield from (violation for other in earlier for violation in _compare_statuses(other, status))
        update_count = sum(other["method"] == "update_atlas" for other in earlier)
        if status["version"] <= update_count:
            yield f"lost update: version {status['version']} follows {update_count} confirmed updates"
    for version, group in versions.items():
        if len({(status["submitted_at"], *sorted(status["runs"])) for status in group}) > 1:
            yield f"forked version: there are several versions {version}"
        if len(outcomes := {status["state"] for status in group}.intersection(_OUTCOMES)) > 1:
            yield f"changed outcome: version {version} has the outcomes {sorted(outcomes)}"
        if "failed" in outcomes:
            yield f"version {version} has failed"


def find_rival_violations(events):
    """Yield a description of each broken promise."""
    groups = defaultdict(list)
    for event in (event for event in events if event["event"].startswith("rival-")):
        groups[event["atlas"]].append(event)
    for name, group in groups.items():
        violations = list(_check_replies([event for event in group if event["event"] == "rival-reply"]))
        if (end := group[-1])["event"] != "rival-end":
            violations.append(f"liveness: it has not ended; the last events are {group[-2:]}")
        elif any(export[0] != end["version"] for export in end["exports"].values()):
            violations.append(f"version {end['version']} has succeeded, but the sites export {end['exports']}")
        yield from (f"atlas {name}: {violation}" for violation in dict.fromkeys(violations))
