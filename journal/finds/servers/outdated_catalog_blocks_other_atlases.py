"""A site that cannot publish its catalog makes every `atlas submit` exit with 3, also one that excludes the site."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
from harness import RESEARCHER, run_scenario

from fedmatch.errors import UnavailableError

FAULTY_SITE = "rna-2"


def submit_atlas(cluster, name):
    """Return the error of an atlas without `FAULTY_SITE`, or None."""
    try:
        cluster.create_client().submit_atlas(name, "label", datasets=["protein-1", "rna-1"])
    except UnavailableError as error:
        return f"atlas {name}: {error}"
    return None


def check_other_atlases(cluster, is_control):
    if not is_control:
        cluster.get_flush_fault_path(FAULTY_SITE).write_text("-1")
    cluster.write_policy(FAULTY_SITE, researchers=[RESEARCHER])
    time.sleep(10)
    errors = [submit_atlas(cluster, "while-serving")]
    cluster.kill_nodes(FAULTY_SITE)
    time.sleep(5)
    errors.append(submit_atlas(cluster, "while-stopped"))
    return "; ".join(filter(None, errors))


if __name__ == "__main__":
    sites = "protein-1", "rna-1", FAULTY_SITE, "protein-2"
    run_scenario(check_other_atlases, sites=sites, has_flush_faults=True, has_proxies=False)
