"""After a restore, each backup to the same file is refused for a release that this file never held."""

from harness import require_value, run_command, run_scenario, wait_until

from fedmatch.errors import FedmatchError

SITE = "protein-1"


def complete_run(cluster):
    client = cluster.create_client()
    run_id = client.submit_plan(client.plan_run(SITE, "rna-1")).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=120).state == "succeeded", "a run has not succeeded")
    return run_id


def is_site_ready(cluster):
    try:
        return bool(cluster.create_client().plan_run(SITE, "rna-1"))
    except FedmatchError:
        return False


def run_test(cluster, is_control):
    directory, mirror, path = cluster.get_directory(SITE), cluster.get_mirror(SITE), cluster.root / "site.zip"
    run_id = complete_run(cluster)
    run_command("backup", "--directory", directory, "--output", path)
    if not is_control:
        cluster.create_client().transfer_labels(run_id, "label", sender="rna")
    cluster.kill_nodes(SITE)
    cluster.delete_directory(directory)
    cluster.delete_directory(mirror)
    run_command("restore", path, "--directory", directory, "--mirror", mirror)
    cluster.start_nodes(SITE)
    cluster.wait_for_links()
    require_value(wait_until(lambda: is_site_ready(cluster), 30), "the restored site publishes no dataset")
    complete_run(cluster)
    result = run_command("backup", "--directory", directory, "--output", path, check=False)
    print(f"backup: exit code {result.returncode}; {result.stderr.strip()}")
    if "was not replaced" in result.stderr:
        return "the backup is not replaced, although the site has everything that the existing file holds"
    return None


if __name__ == "__main__":
    run_scenario(run_test, server_count=1, has_proxies=False)
