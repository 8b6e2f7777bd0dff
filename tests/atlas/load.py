"""A researcher who keeps atlases in flight while nodes fail, and the checks of the events that this records.

The cluster simulator and the fault check share both. The atlases of one plan have the same exports.
"""

import itertools
import time
from collections import defaultdict

from fedmatch.errors import FedmatchError, UnavailableError

PLANS = ("submitted", "cancelled and continued", "extended")
_REMOVAL_PROBABILITY = 0.3
_POLL_SECONDS = 0.5


class ExpiredError(Exception):
    pass


class AtlasLoad:
    """Repeats each request until it is confirmed and never afterwards, so that the loss of a confirmed one shows.

    `export_site(site, name)` returns the version and two digests of the site's export, or
    raises `FedmatchError`. The second covers what depends on the axes of an earlier version.
    """

    def __init__(self, create_client, export_site, write_event, sites, is_expired):
        self._create_client, self._export_site, self._write_event = create_client, export_site, write_event
        self._sites, self._is_expired = sites, is_expired

    def _pause(self):
        if self._is_expired():
            raise ExpiredError
        time.sleep(_POLL_SECONDS)

    def _call_client(self, method, name, *arguments, **options):
        while True:
            try:
                status = getattr(self._create_client(), method)(name, *arguments, **options)
            except FedmatchError as error:
                is_temporary = isinstance(error, UnavailableError)
                self._write_event("atlas-error", atlas=name, method=method, is_temporary=is_temporary, text=str(error))
                self._pause()
            else:
                fields = {"version": status.version, "state": status.state}
                reasons = sorted(filter(None, {status.reason, *(run.reason for run in status.runs)}))
                self._write_event("atlas-status", atlas=name, method=method, reasons=reasons, **fields)
                return status

    def _record_export(self, site, name):
        """Return the exported version, or None."""
        try:
            version, digest, axes = self._export_site(site, name)
        except FedmatchError as error:
            self._write_event("atlas-export-refusal", atlas=name, site=site, text=str(error))
            return None
        self._write_event("atlas-export", atlas=name, site=site, version=version, digest=digest, axes=axes)
        return version

    def _wait_for_end(self, name, sites):
        """A site is asked throughout, because it must refuse to export a partial atlas."""
        for site in itertools.cycle(sites):
            self._record_export(site, name)
            if (status := self._call_client("get_atlas_status", name)).is_terminal:
                break
            self._pause()
        for site in sites if status.state == "succeeded" else ():
            while self._record_export(site, name) != status.version:
                self._pause()

    def execute_plan(self, name, plan, *, is_reference=False, is_removed=False):
        self._write_event("atlas-plan", atlas=name, plan=plan, is_reference=is_reference)
        sites = self._sites[:-1] if plan == "extended" else self._sites
        try:
            self._call_client("submit_atlas", name, "label", datasets=sites, seed=2, accept_inconclusive=True)
            if plan == "cancelled and continued" and self._call_client("cancel_atlas", name).state == "cancelled":
                self._call_client("get_atlas_status", name)
                self._call_client("update_atlas", name)
            self._wait_for_end(name, sites)
            if plan == "extended":
                self._call_client("update_atlas", name, add=self._sites[-1])
                self._wait_for_end(name, self._sites)
            if is_removed:
                self._call_client("remove_atlas", name)
            self._write_event("atlas-end", atlas=name, is_removed=is_removed)
        except ExpiredError:
            pass

    def execute_references(self):
        for index, plan in enumerate(PLANS):
            self.execute_plan(f"reference-{index}", plan, is_reference=True)

    def execute_plans(self, prefix, generator, is_stopped):
        for index in itertools.takewhile(lambda _: not is_stopped(), itertools.count()):
            plan, is_removed = generator.choice(PLANS), generator.random() < _REMOVAL_PROBABILITY
            self.execute_plan(f"{prefix}-{index}", plan, is_removed=is_removed)

    def record_list(self):
        while True:
            try:
                statuses = self._create_client().list_atlases()
            except UnavailableError:
                self._pause()
            else:
                return self._write_event("atlas-list", atlas="", names=[status.name for status in statuses])


def _check_statuses(name, events):
    """One client at a time handles an atlas, so each reply follows all earlier ones."""
    confirmed = {"version": 0, "state": None}
    for event in events:
        if event["event"] == "atlas-error" and not event["is_temporary"]:
            yield f"{event['method']} of atlas {name} has failed: {event['text']}"
        if event["event"] != "atlas-status":
            continue
        if event["state"] == "failed":
            yield f"atlas {name} has failed"
        if event["version"] < confirmed["version"]:
            yield f"stale answer: atlas {name} has version {event['version']} after {confirmed['version']}"
        has_ended = confirmed["version"] == event["version"] and confirmed["state"] in ("cancelled", "succeeded")
        if has_ended and event["state"] not in (confirmed["state"], "cancelled", "removed"):
            yield f"stale answer: atlas {name} is {event['state']} after it was {confirmed['state']}"
        confirmed = event


def find_atlas_violations(events, is_reference_lost=lambda plan, export: False):
    """Yield a description of each broken promise.

    If a site loses a superseded alignment before the next exists, that one is rotated by the other sites alone.
    """
    groups, references, first_axes, removals = defaultdict(list), {}, {}, {}
    for event in events:
        groups[event["atlas"]].append(event)
    lists = groups.pop("", [])
    for name, (plan, *own_events) in sorted(groups.items(), key=lambda item: not item[1][0]["is_reference"]):
        yield from _check_statuses(name, own_events)
        for event in (event for event in own_events if event["event"] == "atlas-export"):
            is_extension = plan["plan"] == "extended" and event["version"] > 1
            key = plan["plan"] == "extended", is_extension, event["site"]
            digests = event["digest"], event["axes"]
            expected = (
                references.setdefault(key, digests) if plan["is_reference"] else references.get(key, (None, None))
            )
            if is_extension and is_reference_lost(plan, event):
                expected = expected[0], first_axes.get((name, event["version"], event["site"]), event["axes"])
            first_axes.setdefault((name, event["version"], event["site"]), event["axes"])
            if digests != expected:
                yield f"version {event['version']} of atlas {name} differs from its reference at {event['site']}"
        if not own_events or own_events[-1]["event"] != "atlas-end":
            yield f"liveness: atlas {name} has not ended; the last events are {own_events[-2:]}"
        elif not plan["is_reference"]:
            removals[name] = own_events[-1]["is_removed"]
    for name, is_removed in removals.items():
        if any((name in event["names"]) == is_removed for event in lists):
            yield f"stale answer: the final list {'has the removed' if is_removed else 'lacks the'} atlas {name}"
    if not (lists and removals):
        yield "the record proves nothing: it lacks the final list, or an ended atlas other than a reference"
