"""While a serving site's mirror is frozen, a researcher who was unlisted still reads its runs. Needs root."""

import contextlib
import json
import time

from harness import COLLEAGUE, RESEARCHER, require_value, run_scenario
from volumes import enter_mount_namespace

SITE, WAIT_SECONDS = "rna-1", 25


def run_test(cluster, is_control):
    client = cluster.create_client()
    run_id = client.submit_plan(client.plan_run("protein-1", SITE)).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=120).state == "succeeded", "the run has not succeeded")
    with contextlib.nullcontext() if is_control else cluster.volumes[SITE][1].freeze_writes():
        cluster.write_policy(SITE, researchers=[RESEARCHER])
        time.sleep(WAIT_SECONDS)
        status, report, runs = (
            cluster.run_researcher("run", *arguments, researcher=COLLEAGUE, check=False)
            for arguments in (
                ("status", run_id),
                ("report", run_id, "--output", cluster.root / "report.html"),
                ("list", "--json"),
            )
        )
    is_listed = any(run["run_id"] == run_id for run in json.loads(runs.stdout or "[]"))
    print(f"exit codes: status {status.returncode}, report {report.returncode}; the run is in the list: {is_listed}")
    if not status.returncode or not report.returncode or is_listed:
        return (
            f"{WAIT_SECONDS} s after the edit at a serving site, the unlisted researcher reads another researcher's run"
        )
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(run_test, has_colleague=True, has_volumes=True, has_proxies=False)
