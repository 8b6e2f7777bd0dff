"""Faults of a site's worker processes."""

from contextlib import suppress

import psutil


def list_workers(node):
    workers = []
    for child in psutil.Process(node.process.pid).children():
        with suppress(psutil.Error):
            workers += [child] * ("fedmatch.site.daemon.workers" in child.cmdline())
    return workers
