"""After a server has lost its disk, the reports of a retired site's runs exit with 3, although every server is up."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
from harness import COLLEAGUE, require_value, run_scenario, wait_until


def list_failures(cluster, run_id):
    results = {
        "the researcher's report": cluster.run_researcher(
            "run", "report", run_id, "--output", cluster.root / "report.html", check=False
        ),
        "a colleague's status": cluster.run_researcher("run", "status", run_id, researcher=COLLEAGUE, check=False),
    }
    (cluster.root / "report.html").unlink(missing_ok=True)
    return [f"{name} exits with {r.returncode}: {r.stderr.strip()}" for name, r in results.items() if r.returncode]


def check_retired_site(cluster, is_control):
    client = cluster.create_client()
    run_id = client.submit_run("protein-1", "rna-2", accept_inconclusive=True).run_id
    require_value(client.wait_for_run(run_id, timeout_seconds=300).state == "succeeded", "the run has not succeeded")
    cluster.kill_nodes("rna-2")
    for server in cluster.servers:
        path = cluster.get_directory(server) / "node.toml"
        path.write_text('retired_sites = ["rna-2"]\n' + path.read_text())
        cluster.kill_nodes(server)
        cluster.start_nodes(server)
        cluster.wait_for_links()
    require_value(wait_until(lambda: not list_failures(cluster, run_id), 60, 1), "the retirement alone hides the run")
    cluster.kill_nodes("server-1")
    if not is_control:
        shutil.rmtree(cluster.get_directory("server-1") / "data")
    cluster.start_nodes("server-1")
    cluster.wait_for_links()
    wait_until(lambda: not list_failures(cluster, run_id), 30, 1)
    return "; ".join(list_failures(cluster, run_id))


if __name__ == "__main__":
    run_scenario(check_retired_site, sites=("protein-1", "rna-1", "rna-2"), has_colleague=True, has_proxies=False)
