"""Cuts the power after each command of a steward or operator, and lists the files that change. Needs root."""

import hashlib

from harness import require_value, run_command, run_scenario
from volumes import Volume, enter_mount_namespace

SITE = "rna-1"


def compute_digests(volumes):
    paths = (path for volume in volumes for path in volume.directory.rglob("*") if path.is_file())
    return {
        path: hashlib.sha1(path.read_bytes()).hexdigest()
        for path in paths
        if not path.name.endswith((".lock", "-shm", "-wal"))  # SQLite does not flush the deletion of its applied log.
    }


def run_test(cluster, _):
    client, run_ids = cluster.create_client(), []
    for _ in range(2):
        run_ids.append(client.submit_plan(client.plan_run("protein-1", SITE)).run_id)
        require_value(client.wait_for_run(run_ids[-1], timeout_seconds=120).state == "succeeded", "a run has failed")
    cluster.kill_nodes(SITE)
    output, directory = cluster.root / "output", cluster.get_directory(SITE)
    volumes = [*cluster.volumes[SITE], Volume(output, cluster.root / "output.image")]
    cluster.flush_volumes()
    site, authority = f"--directory {directory}", f"--authority {output}/ca"
    prepare = (
        f"site prepare {cluster.get_source(SITE)} {site} --side rna --donor-column donor --lineages T,NK,B,myeloid"
    )
    commands = [
        f"certs init {authority}",
        f"init site --directory {output}/new --name north --server hub=https://127.0.0.1:{cluster.ports['server-1']}",
        f"certs sign {output}/new/request.pem {authority} --name north --role site --output {output}/bundle.pem",
        f"certs install {output}/bundle.pem --directory {output}/new",
        f"certs renew --directory {output}/new",
        f"certs revoke {authority} --name north",
        f"certs install-crl {output}/ca/crl.pem --directory {output}/new",
        f"cluster deploy --inventory {cluster.root}/inventory.toml --directory {output}/consortium",
        *(
            f"site export {run_ids[0]} {site} --output {output}/result.{suffix}"
            for suffix in ("h5ad", "csv", "parquet")
        ),
        f"run report {run_ids[0]} --site-directory {directory} --output {output}/report.html",
        f"site remove-worker worker-1 {site}",
        f"site add-worker worker-2 {site} --host 127.0.0.1 --port {cluster.ports['worker-1']} --output {output}/worker",
        f"{prepare} --name second",
        f"backup {site} --output {output}/site.zip",
        f"restore {output}/site.zip --directory {output}/restored --mirror {output}/mirror",
        f"site remove-run {run_ids[1]} {site} --publish",
        f"site remove-dataset second {site} --publish",
        f"site donors link default:donor-2 default:donor-3 {site}",
        f"site withdraw --dataset blood --donor donor-1 {site} --publish",
        f"site detach-source blood {site}",
        f"site confirm-withdrawals --yes {site}",
    ]
    changed_count = 0
    for command in commands:
        result = run_command(*command.split(), check=False)
        before = compute_digests(volumes)
        for volume in volumes:
            volume.cut_power()
        for volume in volumes:
            volume.restore_power()
        after = compute_digests(volumes)
        print(*command.split()[:2], "exit code", result.returncode, result.stderr[-400:] if result.returncode else "")
        for path in sorted(path for path in before.keys() | after.keys() if before.get(path) != after.get(path)):
            change = "lost" if path not in after else "back" if path not in before else "changed"
            print(f"  {change}: {path.relative_to(cluster.root)}")
            changed_count += 1
    return changed_count and f"{changed_count} files differ after a power loss"


if __name__ == "__main__":
    enter_mount_namespace()
    run_scenario(run_test, server_count=1, has_volumes=True, has_proxies=False, worker_sites=[SITE])
