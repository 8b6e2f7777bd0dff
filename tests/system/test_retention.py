"""A serving site applies its retention period by itself."""

import sys

from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.nodes import get_start_arguments
from fedmatch.site.export import load_result
from fedmatch.site.storage.runs import RunStorage
from tests.system.commands import wait_until
from tests.system.release_cluster import change_policy, get_directory
from tests.system.test_custody import client, cluster, complete_run, first_run, layout, sources

__all__ = ["client", "cluster", "first_run", "layout", "sources"]
SITE_SCRIPT = """
import sys, types
from fedmatch.cli.main import main
from fedmatch.site.daemon import clocks, erasures, retention

erasures._CLEANUP_INTERVAL_SECONDS = retention._FIRST_DELAY_SECONDS = retention._INTERVAL_SECONDS = 0.2
now = float(sys.argv.pop(1))
clocks.time = types.SimpleNamespace(time=lambda: now)
set_server_time = clocks.Clocks.set_server_time
clocks.Clocks.set_server_time = lambda self, server, value: set_server_time(self, server, value and value + 2 * 86_400)
main()
"""
"""A script of a site whose retention timer has short intervals, and a clock that stands at the first argument.

Its servers' clocks are two days ahead.
"""


def test_expired_run_is_removed_and_a_later_one_stays(cluster, client, layout, first_run):
    later_id = complete_run(client).run_id
    now = client.get_record(later_id).submitted_at + 86_400
    cluster.stop_processes(["protein"])
    arguments = get_start_arguments("site", layout.directory)
    cluster.processes["protein"].command = [sys.executable, "-c", SITE_SCRIPT, str(now), *arguments]
    with change_policy(cluster, "protein", retention_days=1):
        start_cluster(cluster)
        wait_until(lambda: RunStorage(layout).list_run_ids() == {later_id})
        wait_until(lambda: client.get_status(first_run.run_id).notice)
    assert load_result(layout.directory, later_id).n_obs and not client.get_status(later_id).notice
    assert load_result(get_directory(cluster, "rna"), first_run.run_id).n_obs
