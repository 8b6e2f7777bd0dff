"""Edits a site's list of researchers while servers fail, and checks every answer to the edited researcher.

    python check_visibility.py SECONDS SEED SERVER_COUNT

One server at a time is killed, paused, cut off from one node, emptied or restored. An edit counts as confirmed once a
request has shown it. A later answer that contradicts it is a violation; exit code 3 is none.
"""

import collections
import random
import signal
import sys
import threading
import time

from harness import COLLEAGUE, RESEARCHER, require_value, run_command, run_scenario, wait_until

from fedmatch.errors import PolicyError, UnavailableError

SITES = "protein-1", "rna-1"
FAULTS = "kill", "pause", "cut_site", "cut_sites", "cut_client", "empty", "restore", "kill_site"


def inject_faults(cluster, generator, is_done, history):
    while not is_done.wait(generator.uniform(0, 2)):
        kind, name, site = generator.choice(FAULTS), generator.choice(cluster.servers), generator.choice(SITES)
        directory, seconds = cluster.get_directory(name), generator.uniform(1, 8)
        history.append((round(time.monotonic(), 1), kind, name, site))
        if kind == "pause":
            cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(seconds)
            cluster.signal_nodes(signal.SIGCONT, name)
        elif kind.startswith("cut"):
            sources = {"cut_site": [site], "cut_sites": SITES, "cut_client": [COLLEAGUE]}[kind]
            cut = cluster.network.cut_links((source, name) for source in sources)
            time.sleep(seconds)
            cluster.network.restore_links(cut)
        else:
            name = site if kind == "kill_site" else name
            cluster.kill_nodes(name)
            if kind in ("empty", "restore"):
                cluster.delete_directory(directory if kind == "restore" else directory / "data")
            if kind == "restore":
                run_command("restore", cluster.root / f"{name}.zip", "--directory", directory)
            time.sleep(seconds / 2)
            cluster.start_nodes(name)


def read_visibility(client, kind, run_id):
    """Return whether the answer shows the run, or None if it has no quorum."""
    try:
        if kind == "list":
            runs = client.list_runs(100)
            return any(run.run_id == run_id for run in runs) or (None if runs.unknown_sites else False)
        if kind == "plan":
            return bool(client.plan_run(*SITES))
        return bool(client.get_status(run_id) if kind == "status" else client.get_record(run_id))
    except PolicyError:
        return False
    except UnavailableError:
        return None


def run_test(cluster, _):
    seconds, generator = float(sys.argv[1]), random.Random(int(sys.argv[2]))
    run_ids = {}
    for researcher in (RESEARCHER, COLLEAGUE):
        client = cluster.create_client(researcher)
        run_ids[researcher] = [client.submit_plan(client.plan_run(*SITES)).run_id for _ in range(3)]
        for run_id in run_ids[researcher]:
            require_value(client.wait_for_run(run_id, timeout_seconds=180).state == "succeeded", "a run has failed")
    for name in cluster.servers:
        run_command("backup", "--directory", cluster.get_directory(name), "--output", cluster.root / f"{name}.zip")
    is_done, history, counts, violations = threading.Event(), [], collections.Counter(), collections.Counter()
    injector = threading.Thread(target=inject_faults, args=(cluster, generator, is_done, history))
    injector.start()
    end_time, is_listed, site = time.monotonic() + seconds, True, None

    def send_request(kind, owner=RESEARCHER):
        return read_visibility(cluster.create_client(COLLEAGUE), kind, generator.choice(run_ids[owner]))

    try:
        while time.monotonic() < end_time:
            is_listed, site = not is_listed, generator.choice(SITES) if is_listed else site
            cluster.write_policy(site, researchers=[RESEARCHER, *[COLLEAGUE] * is_listed])
            require_value(wait_until(lambda: send_request("status") is is_listed, 60), "no status shows the edit")  # noqa: B023
            time.sleep(1)  # The site sends its catalog to its servers one after another.
            phase_end_time = time.monotonic() + generator.uniform(2, 10)
            while time.monotonic() < phase_end_time:
                kind, start_time = (
                    generator.choice(["status", "record", "own_record", "list", "plan"]),
                    time.monotonic(),
                )
                is_shown = send_request(kind, COLLEAGUE if kind == "own_record" else RESEARCHER)
                counts[kind, is_shown] += 1
                if is_shown is (not is_listed):
                    violations[key := (kind, is_shown, site, *history[-2:])] += 1
                    if violations[key] == 1:
                        print(f"{start_time:.1f}: kind, is_shown, edited site and last faults: {key}")
                time.sleep(0.03)
    finally:
        is_done.set()
        injector.join()
    print(f"{len(history)} faults; answers: {dict(counts)}")
    return violations and f"{violations.total()} answers contradict a confirmed edit"


if __name__ == "__main__":
    run_scenario(run_test, has_colleague=True, server_count=int(sys.argv[3]))
