"""Cuts a site's power during `site prepare`, `backup`, `restore` and `site withdraw`, and repeats each command.

    python check_interrupted_commands.py CELL_COUNT SEED

It needs root. From 1,000,000 cells, a preparation continues from its checkpoints.
"""

import json
import random
import signal
import subprocess
import sys
import time

import anndata
from harness import create_command, require_value, run_command, run_scenario
from volumes import enter_mount_namespace

SITE, MAX_CUT_COUNT = "protein-1", 8


def repeat_with_power_losses(cluster, generator, arguments, mean_seconds):
    """Return the error of the attempt that has ended, if it has failed."""
    for cut_count in range(MAX_CUT_COUNT + 1):
        process = subprocess.Popen(create_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        seconds = mean_seconds * generator.uniform(0.3, 1) * (1 + cut_count / 6) if cut_count < MAX_CUT_COUNT else 600
        try:
            error = process.communicate(timeout=seconds)[1]
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGSTOP)
            cluster.cut_power(SITE, commands=[process])
            continue
        print(*arguments[:2], f"exit code {process.returncode} after {cut_count} power losses")
        return process.returncode and error.decode()[-500:]
    return "the command has not ended"


def run_test(cluster, _):
    generator, client = random.Random(int(sys.argv[2])), cluster.create_client()
    run_id = client.submit_plan(client.plan_run(SITE, "rna-1")).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=300).state == "succeeded", "the run has failed")
    client.transfer_labels(run_id, "label", sender="rna")
    expected = cluster.export_result(SITE, run_id)[1].obs
    expected = expected.drop(columns=expected.filter(like="label_score").columns)  # Any withdrawal changes those.
    donors = anndata.read_h5ad(cluster.get_source(SITE), backed="r").obs["donor"]
    cluster.kill_nodes(SITE)
    directory, mirror, path, errors = (
        cluster.get_directory(SITE),
        cluster.get_mirror(SITE),
        cluster.root / "site.zip",
        [],
    )

    def interrupt_command(*arguments, seconds):
        errors.append(repeat_with_power_losses(cluster, generator, (*arguments, "--directory", directory), seconds))

    def time_command(*arguments):
        start_time = time.monotonic()
        run_command(*arguments, "--directory", directory)
        return time.monotonic() - start_time

    def verify_site():
        cluster.start_nodes(SITE)
        cluster.wait_for_links()
        check = run_command("check", "--directory", directory, check=False)
        result, cells = cluster.export_result(SITE, run_id)
        is_equal = cells is not None and cells.obs[expected.columns].astype(str).equals(expected.astype(str))
        errors.extend([check.returncode and check.stdout, not is_equal and f"the export differs: {result.stderr}"])
        cluster.kill_nodes(SITE)

    prepare = "site", "prepare", cluster.get_source(SITE), "--side", "protein", "--donor-column", "donor"
    seconds = time_command(*prepare, "--lineages", "T,B,myeloid", "--name", "timing")
    interrupt_command(*prepare, "--lineages", "none", "--name", "interrupted", seconds=seconds * 0.8)
    time_command(*prepare, "--lineages", "none", "--name", "reference")
    digests = {
        item["name"]: item["digest"] for item in json.loads(cluster.run_steward(SITE, "datasets", "--json").stdout)
    }
    errors.append(digests["interrupted"] != digests["reference"] and f"the digests differ: {digests}")
    verify_site()
    for name in ("timing", "interrupted", "reference"):
        interrupt_command("site", "remove-dataset", name, "--publish", seconds=1.5)
    interrupt_command("backup", "--output", path, seconds=time_command("backup", "--output", path))
    cluster.delete_directory(directory)
    cluster.delete_directory(mirror)
    cluster.flush_volumes()
    interrupt_command("restore", path, "--mirror", mirror, seconds=seconds * 0.4)
    verify_site()
    for donor in ("donor-1", "donor-2"):
        interrupt_command(
            "site", "withdraw", "--dataset", "blood", "--donor", donor, "--publish", seconds=seconds * 0.6
        )
        expected = expected[donors[expected.index] != donor]
        verify_site()
    return "\n".join(filter(None, errors))


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(run_test, server_count=1, has_volumes=True, has_proxies=False, large_cell_count=int(sys.argv[1]))
