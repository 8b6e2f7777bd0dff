"""Faults of a site's worker processes."""

import os
import signal
from contextlib import suppress

import psutil
from msgspec.structs import replace

from fedmatch.transport.config import load_node_config, write_node_config
from tests.system.commands import wait_until

SITES_WITH_WORKERS = ("protein-1", "rna-1")


def set_worker_count(node, worker_count):
    write_node_config(node.directory, replace(load_node_config(node.directory), worker_count=worker_count))


def list_ready_workers(node):
    """A worker starts its thread for results when it is ready. The site's log may lack that line after a full disk."""
    workers, site = [], psutil.Process(node.process.pid)
    for child in site.children():
        with suppress(psutil.Error, ProcessLookupError):
            has_result_thread = any(os.getpriority(os.PRIO_PROCESS, item.id) > child.nice() for item in child.threads())
            workers += [child] * (has_result_thread and child.nice() == site.nice())  # That of jobs is higher.
    return [worker for worker in workers if not has_ended(worker)]  # A zombie can still have threads.


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def signal_worker(fault):
    """Nothing resumes a stopped worker: its site has to kill it."""
    worker = fault.generator.choice(wait_until(lambda: list_ready_workers(fault.node)))
    with fault.record_period(), suppress(psutil.NoSuchProcess):
        worker.send_signal(signal.SIGKILL if fault.kind == "killed-worker" else signal.SIGSTOP)
        wait_until(lambda: has_ended(worker), 15)


WORKER_FAULTS = dict.fromkeys(("killed-worker", "stopped-worker"), (signal_worker, ("site",)))
