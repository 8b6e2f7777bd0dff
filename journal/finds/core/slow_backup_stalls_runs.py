"""A backup to a slow or frozen destination stalls the serving site's filtered runs and label transfers. Needs root."""

import subprocess
import time

import anndata
from harness import create_command, require_value, run_scenario
from volumes import Volume, enter_mount_namespace

SITE, TIMEOUT_SECONDS = "rna-1", 40


def run_test(cluster, is_control):
    client = cluster.create_client()
    labels = "label", list(anndata.read_h5ad(cluster.get_source(SITE)).obs["label"].value_counts().index[:3])
    run_id = client.submit_plan(client.plan_run("protein-1", SITE)).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=120).state == "succeeded", "the run has not succeeded")
    destination = Volume(cluster.root / "backups", cluster.root / "backups.image")
    output_path = (cluster.root if is_control else destination.directory) / "site.zip"
    command = create_command("backup", "--directory", cluster.get_directory(SITE), "--output", output_path)
    with destination.freeze_writes():
        backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(20)
        filtered_id = client.submit_plan(
            client.plan_run("protein-1", SITE, rna_where=labels, protein_where=labels)
        ).run_id
        transfer = cluster.read_json("run", "transfer-labels", run_id, "--column", "label", "--from", "rna")
        status = client.wait_for_run(filtered_id, timeout_seconds=TIMEOUT_SECONDS)
    require_value(backup.wait(120) == 0, "the backup has failed")
    print(f"label transfer: exit code {transfer['exit_code']}; {transfer['error']}")
    print(f"filtered run: {status.state} with {status.rounds} rounds after {status.run_seconds:.0f} s; {status.reason}")
    print(f"after the backup: {client.wait_for_run(filtered_id, timeout_seconds=120).state}")
    if transfer["exit_code"] or not status.is_terminal:
        return "the site's disks are healthy, but its work waits for the backup, which no message names"
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(run_test, server_count=1, has_proxies=False, deadline_seconds=10)
