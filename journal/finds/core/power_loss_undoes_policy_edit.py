"""A power loss undoes a policy edit that the site has applied and that its servers hold.

It needs root for the loop devices, and `mkfs.xfs`. With `--in-place`, the steward overwrites the file on ext4 instead.
"""

import sys
import time

from harness import COLLEAGUE, RESEARCHER, require_value, run_command, run_scenario, wait_until
from volumes import Volume, enter_mount_namespace

from fedmatch.errors import FedmatchError, PolicyError

SITE, IS_IN_PLACE = "rna-1", "--in-place" in sys.argv


def is_hidden(cluster, run_id):
    try:
        cluster.create_client(COLLEAGUE).get_status(run_id)
    except FedmatchError as error:
        return isinstance(error, PolicyError)
    return False


def edit_policy(path):
    """Unlist COLLEAGUE and forbid all genes, without a flush."""
    if IS_IN_PLACE:
        text = path.read_text()
        edited = text.replace(f', "{COLLEAGUE}"', "").replace('released_genes = ["*"]', "released_genes = []")
        with path.open("r+") as file:
            file.write(edited.ljust(len(text)))
    else:
        with path.open("a") as file:  # As `cat >> policy.toml` does.
            file.write(f'[dataset.blood]\nresearchers = ["{RESEARCHER}"]\nreleased_genes = []\n')


def run_test(cluster, is_control):
    client = cluster.create_client()
    run_id = client.submit_plan(client.plan_run("protein-1", SITE)).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=90).state == "succeeded", "the run has not succeeded")
    edit_policy(cluster.get_directory(SITE) / "policy.toml")
    require_value(wait_until(lambda: is_hidden(cluster, run_id), 10), "the edit has not hidden the run")
    time.sleep(2)
    check = run_command("check", "--directory", cluster.get_directory(SITE))
    print("check:", *(line for line in check.stdout.splitlines() if "policy" in line), sep="\n  ")
    cluster.kill_nodes(SITE) if is_control else cluster.cut_power(SITE)
    cluster.start_nodes(SITE)
    wait_until(lambda: not is_hidden(cluster, run_id), 20)
    status = cluster.read_json("run", "status", run_id, researcher=COLLEAGUE)
    release = cluster.read_json("run", "impute-genes", run_id, "--genes", "NCAM1")
    check = run_command("check", "--directory", cluster.get_directory(SITE), check=False)
    print(
        f"exit codes: status of the unlisted researcher {status['exit_code']}, forbidden release {release['exit_code']}, "  # noqa: E501
        f"check {check.returncode}"
    )
    if not (status["exit_code"] and release["exit_code"]):
        return "after the power loss, the site serves under the earlier policy, although its servers hold the edit"
    return None


if __name__ == "__main__":
    enter_mount_namespace()
    Volume.file_system, Volume.has_default_options = "ext4" if IS_IN_PLACE else "xfs", True
    run_scenario(run_test, has_colleague=True, has_volumes=True, has_proxies=False)
