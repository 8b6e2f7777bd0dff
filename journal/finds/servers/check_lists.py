"""Compares random list queries with a model, on five servers, and sends equal releases concurrently."""

import random
import sys
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from fnmatch import fnmatchcase
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
from harness import COLLEAGUE, RESEARCHER, run_scenario

RUN_COUNT, QUERY_COUNT = 60, 120


def submit_runs(cluster, generator):
    """Return the statuses of the runs that are not removed, newest first. Those of `rna-2` stay unfinished."""
    clients, statuses = {name: cluster.create_client(name) for name in (RESEARCHER, COLLEAGUE)}, []
    for _ in range(RUN_COUNT):
        client, site = generator.choice(list(clients.values())), generator.choice(["rna-1", "rna-1", "rna-2"])
        status = client.submit_run("protein-1", site, name=f"run-{generator.randrange(12)}")
        if site == "rna-1":
            status = client.cancel_run(status.run_id)
            status = client.wait_for_run(status.run_id, timeout_seconds=60)
            if generator.random() < 0.3:
                client.remove_run(status.run_id)
                continue
        statuses.insert(0, status)
    return statuses


def check_queries(cluster, generator, statuses, hidden_site):
    """Return the wrong answers. `hidden_site` does not list the researcher."""
    visible = [s for s in statuses if s.researcher == RESEARCHER or s.rna_site != hidden_site]
    client, errors, warning_count = cluster.create_client(), [], 0
    for _ in range(QUERY_COUNT):
        boundaries = [datetime.fromtimestamp(generator.choice(statuses).submitted_at - 1e-3) for _ in range(2)]
        choices = {
            "name": generator.choice(["run-1*", "run-?", "run-3", "run-10"]),
            "researcher": generator.choice([RESEARCHER, COLLEAGUE]),
            "site": "rna-1",
            "state": "cancelled",
            "since": min(boundaries),
            "until": max(boundaries),
        }
        query = {key: value for key, value in choices.items() if generator.random() < 0.25}
        count, include_unfinished = generator.choice([1, 2, 5, 20, 100]), generator.random() < 0.4
        selected = [
            s
            for s in visible
            if fnmatchcase(s.name, query.get("name", "*"))
            and query.get("researcher", s.researcher) == s.researcher
            and query.get("site", s.rna_site) == s.rna_site
            and query.get("state", s.state) == s.state
            and ("since" not in query or s.submitted_at >= query["since"].timestamp())
            and ("until" not in query or s.submitted_at < query["until"].timestamp())
        ]
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            listed = client.list_runs(count, include_unfinished=include_unfinished, **query)
        warning_count += bool(caught)
        selected = [s for s in selected if s.researcher == RESEARCHER or s.rna_site not in listed.unknown_sites]
        expected = selected[:count] + [s for s in selected[count:] if include_unfinished and not s.is_terminal]
        if [s.run_id for s in listed] != [s.run_id for s in expected]:
            errors.append(f"{count=}, {include_unfinished=}, {query}: {len(listed)} runs, expected {len(expected)}")
    print(f"{QUERY_COUNT} queries, {warning_count} with a warning, {len(errors)} wrong: {errors[:3]}")
    return errors


def check_cluster(cluster, _):
    generator, client = random.Random(1), cluster.create_client()
    status = client.wait_for_run(client.submit_run("protein-1", "rna-1", name="released").run_id, timeout_seconds=200)
    with ThreadPoolExecutor(16) as executor:
        releases = executor.map(lambda _: cluster.create_client().transfer_labels("released", "label"), range(32))
        print(f"equal releases: { {release.state for release in releases} }")
    cluster.kill_nodes("rna-2")
    statuses = [*submit_runs(cluster, generator), status]
    errors = check_queries(cluster, generator, statuses, None)
    cluster.write_policy("rna-1", researchers=[COLLEAGUE])
    time.sleep(5)
    errors += check_queries(cluster, generator, statuses, "rna-1")
    cluster.kill_nodes("server-4")
    errors += check_queries(cluster, generator, statuses, "rna-1")
    return errors and errors[0]


if __name__ == "__main__":
    sites = "protein-1", "rna-1", "rna-2"
    run_scenario(check_cluster, sites=sites, server_count=5, has_colleague=True, has_proxies=False)
