"""Runs a node whose every flush takes longer, as on a remote volume: python slow_flushes.py SECONDS site serve ...

Flushes of several threads overlap. SQLite flushes outside Python, so each of its commits is delayed instead.
"""

import os
import sqlite3
import sys
import time
from collections.abc import Callable
from functools import partial

from fedmatch.cli.main import main as run_fedmatch
from fedmatch.deploy.local import LocalCluster


def delay_flushes(cluster: LocalCluster, name: str, delay_seconds: float) -> None:
    """Apply `delay_seconds` to the later starts of the node `name`. 0 removes the delay."""
    command = LocalCluster(cluster.directory).processes[name].command
    if delay_seconds:
        command = [sys.executable, "-P", __file__, str(delay_seconds), *command[command.index("fedmatch") + 1 :]]
    cluster.processes[name].command = command


def main() -> None:
    def flush_slowly(flush: Callable[[int], None], descriptor: int) -> None:
        flush(descriptor)
        time.sleep(delay_seconds)

    class SlowDatabase(sqlite3.Connection):
        def __exit__(self, *exception):
            if self.in_transaction:
                time.sleep(delay_seconds)
            return super().__exit__(*exception)

    delay_seconds = float(sys.argv.pop(1))
    os.fsync, os.fdatasync = partial(flush_slowly, os.fsync), partial(flush_slowly, os.fdatasync)
    sqlite3.connect = partial(sqlite3.connect, factory=SlowDatabase)
    run_fedmatch()


if __name__ == "__main__":
    main()
