"""Sends competing atlas commands from several clients while nodes are killed, paused and emptied, and checks replies.

    python load_competing_commands.py SECONDS SEED [RECORD]

With `--control`, no fault is injected. Each submission and update has its own label map.
"""

import collections
import itertools
import json
import random
import signal
import sys
import threading
import time
import traceback
import warnings
from pathlib import Path

from atlas_harness import FOUR_SITES, delete_server_state, run_scenario

from fedmatch.errors import FedmatchError
from fedmatch.site.atlas_export import load_atlas

NAMES, OUTCOMES = ("first", "second"), ("succeeded", "failed", "cancelled")
SELECTIONS = FOUR_SITES[:2], FOUR_SITES[:3], FOUR_SITES[2:], FOUR_SITES


def check_events(events):
    """Return the violations among the replies. A version is identified by its number and `submitted_at`."""
    violations = [f"crash: {event}" for event in events if event.get("error_type") == "crash"]
    for name in NAMES:
        replies = [event for event in events if event["name"] == name and "state" in event]
        identities, outcomes = collections.defaultdict(set), collections.defaultdict(set)
        for event in replies:
            identities[event["version"]].add(event["submitted_at"])
            outcomes[event["version"]].update([event["state"]] if event["state"] in OUTCOMES else [])
        violations += [f"{name} has two versions {key}" for key, items in identities.items() if len(items) > 1]
        violations += [f"{name} {key} has outcomes {items}" for key, items in outcomes.items() if len(items) > 1]
        for earlier, later in itertools.product(replies, [event for event in events if event["name"] == name]):
            if earlier["end"] >= later["start"]:
                continue
            is_removed, has_ended = earlier["state"] == "removed", earlier["state"] in (*OUTCOMES, "removed")
            if "state" in later:
                is_same_version = later["version"] == earlier["version"]
                if (
                    later["version"] < earlier["version"]
                    or (is_same_version and has_ended and later["state"] in ("running", "paused"))
                    or (is_same_version and is_removed and later["state"] != "removed")
                ):
                    violations.append(f"the status goes back: {earlier} {later}")
            elif (
                is_removed
                and later.get("exported_version", 1 << 30) <= earlier["version"]
                and earlier["action"] == "remove"
            ):
                violations.append(f"a removed version is exported: {earlier} {later}")
        removals = [event for event in events if event["name"] == name and event["action"] == "remove"]
        for event in events:
            if event["name"] == name and event.get("error_type") == "NotFoundError" and event["action"] != "export":
                earlier = [item for item in replies if item["end"] < event["start"] and item["state"] != "removed"]
                start = max((item["start"] for item in earlier), default=None)
                candidates = (r for r in removals if r["start"] < event["end"] and r.get("error_type") != "InputError")
                if start and not any(r["end"] > start or "state" not in r for r in candidates):
                    violations.append(f"the atlas is unknown without a removal: {event}")
    return violations


class Load:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.events, self.is_done = cluster, random.Random(seed), [], threading.Event()
        self.markers, self.fault_counts = itertools.count(), collections.Counter()

    def send_command(self, action, name):
        client, label_map = self.cluster.create_client(), {f"sample {next(self.markers)}": None}
        site, event = self.random.choice(FOUR_SITES), {"action": action, "name": name, "start": time.monotonic()}
        changes = self.random.choice([{}, {}, {"add": [site]}, {"drop": [site]}])
        function = {
            "submit": lambda: client.submit_atlas(
                name, "label", datasets=self.random.choice(SELECTIONS), label_map=label_map
            ),
            "update": lambda: client.update_atlas(name, label_map=label_map, **changes),
            "cancel": lambda: client.cancel_atlas(name),
            "remove": lambda: client.remove_atlas(name),
            "status": lambda: client.get_atlas_status(name),
            "wait": lambda: client.wait_for_atlas(name, timeout_seconds=120),
            "export": lambda: load_atlas(self.cluster.get_directory(site), name),
        }[action]
        try:
            reply = function()
            if action == "export":
                event["exported_version"] = int(reply.uns["atlas"]["version"])
            else:
                event |= {key: getattr(reply, key) for key in ("version", "state", "submitted_at", "reason")}
                event["runs"] = [(run.state, run.reason) for run in reply.runs if run.state != "succeeded"]
        except FedmatchError as error:
            event |= {"error_type": type(error).__name__, "message": str(error)}
        except Exception:
            event |= {"error_type": "crash", "message": traceback.format_exc()[-1200:]}
        self.events.append(event := event | {"end": time.monotonic()})
        return event

    def compete_for_atlas(self, name):
        while not self.is_done.wait(self.random.choice([0, 0.5, 2, 6, 12])):
            actions = self.random.choices(["submit", "update", "cancel", "remove"], [2, 3, 1, 2], k=3)
            threads = [threading.Thread(target=self.send_command, args=(action, name)) for action in actions]
            for thread in threads:
                thread.start()
                time.sleep(self.random.random() * 0.1)
            for thread in threads:
                thread.join()

    def read_atlases(self):
        while not self.is_done.wait(0.3):
            self.send_command(self.random.choice(["status", "status", "export"]), self.random.choice(NAMES))

    def inject_faults(self):
        cluster = self.cluster
        while not self.is_done.wait(self.random.uniform(2, 7)):
            kind = self.random.choice(["kill", "pause", "empty", "policy"])
            node = self.random.choice(
                {"empty": cluster.servers, "policy": cluster.sites}.get(kind, cluster.servers * 2 + cluster.sites)
            )
            self.fault_counts[kind] += 1
            if kind == "pause":
                cluster.signal_nodes(signal.SIGSTOP, node)
            elif kind == "policy":
                cluster.write_policy(node, **self.random.choice([{"released_labels": []}, {"atlas_embedding": False}]))
            else:
                cluster.kill_nodes(node)
            time.sleep(self.random.uniform(0.5, 6))
            if kind == "empty":
                delete_server_state(cluster, node)
            if kind == "pause":
                cluster.signal_nodes(signal.SIGCONT, node)
            elif kind == "policy":
                cluster.write_policy(node)
            else:
                cluster.start_nodes(node)


def run_load(cluster, is_control):
    seconds, seed, *record_paths = (argument for argument in sys.argv[1:] if argument != "--control")
    warnings.simplefilter("ignore")
    load = Load(cluster, int(seed))
    threads = [threading.Thread(target=load.compete_for_atlas, args=(name,)) for name in NAMES]
    threads += [threading.Thread(target=load.read_atlases) for _ in range(2)]
    threads += [] if is_control else [threading.Thread(target=load.inject_faults)]
    for thread in threads:
        thread.start()
    time.sleep(float(seconds))
    load.is_done.set()
    for thread in threads:
        thread.join()
    cluster.wait_for_links()
    violations = []
    for name in NAMES:  # Without faults, every atlas has to end, and an update of it has to succeed.
        for action in ("submit", "wait", "cancel", "remove", "submit", "wait"):
            event = load.send_command(action, name)
            if action == "wait" and event.get("state") not in ("succeeded", "cancelled"):
                violations.append(f"the atlas does not succeed: {event}")
    for path in record_paths:
        with Path(path).open("w") as file:
            file.writelines(json.dumps(event) + "\n" for event in load.events)
    results = collections.Counter((e["action"], e.get("state") or e.get("error_type", "ok")) for e in load.events)
    print(dict(load.fault_counts), len(load.events), "calls", sorted(results.items()))
    return "\n".join([*violations, *check_events(load.events)][:8])


if __name__ == "__main__":
    run_scenario(run_load, sites=FOUR_SITES, has_proxies=False, cell_count=3000)
