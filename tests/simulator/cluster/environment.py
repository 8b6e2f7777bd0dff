"""What the production servers, sites, shards and clients get instead of threads, sockets, clocks and the method."""

import asyncio
import itertools
import logging
import os
import random
import secrets
import sqlite3
import time
from concurrent.futures import Executor, Future
from contextlib import ExitStack, contextmanager
from queue import Empty
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

from fedmatch.deploy import servers as operator
from fedmatch.protocol.messages import Catalog
from fedmatch.replication import site_state
from fedmatch.server import api, transfers
from fedmatch.server import service as server
from fedmatch.shard import service as shard
from fedmatch.site.daemon import computation
from fedmatch.site.daemon import service as site
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.governance import confirmation, egress
from fedmatch.transport import endpoints, race, servers
from tests.simulator.cluster.loop import wait_for_result
from tests.simulator.method import Dataset, HashModel, solve_round
from tests.simulator.site import create_model

_ERASURE_INTERVAL_SECONDS = 1.0
_START_TIME = float(int(time.time()))
"""Certificates are checked against the simulated Unix time."""


class _InlineExecutor(Executor):
    def __init__(self, thread_count):
        self.thread_count = thread_count

    def submit(self, function, *arguments):
        future = Future()
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
        return future


class _VirtualQueue(asyncio.Queue):
    """The interface of `SimpleQueue`, for the simulated threads."""

    put = asyncio.Queue.put_nowait

    def get(self, timeout):
        async def wait_for_item():
            try:
                async with asyncio.timeout(timeout):
                    return await asyncio.Queue.get(self)
            except TimeoutError:
                raise Empty from None

        return wait_for_result(wait_for_item()) if self.empty() else self.get_nowait()


class _UnflushedDatabase(sqlite3.Connection):
    """A simulated kill loses no completed write, so no flush is needed."""

    def executescript(self, script):
        return super().executescript("PRAGMA synchronous = OFF;" + script.replace("= FULL", "= OFF"))


def _create_registry(layout, name, thread_count):
    dataset = Dataset(name.partition("-")[0], on_result=lambda state: None)
    return SimpleNamespace(
        suspended_digests=set(),
        start_threads=lambda on_change: None,
        get_revision=lambda: None,
        has_withdrawal=lambda record: False,
        get_catalog=lambda: Catalog(()),
        check_not_superseded=lambda request: None,
        authorize_run=lambda request: dataset,
        get_metacell_count=lambda request: dataset.shared_metacell_count,
    )


def _start_erasure_thread(worker):
    async def repeat_passes():
        while True:
            await asyncio.to_thread(worker._run_pass)
            await asyncio.sleep(_ERASURE_INTERVAL_SECONDS)

    worker.task = asyncio.create_task(repeat_passes())


def _list_replacements(loop, network, databases):
    epochs = (f"epoch{number:011}" for number in itertools.count())

    def connect(*arguments, connect=sqlite3.connect, **options):
        databases.append((arguments[0], database := connect(*arguments, factory=_UnflushedDatabase, **options)))
        return database

    return {
        time: {
            "monotonic": loop.time,
            "time": lambda: _START_TIME + loop.time(),
            "sleep": lambda seconds: wait_for_result(asyncio.sleep(seconds)),
        },
        secrets: {"token_hex": lambda byte_count: random.randbytes(byte_count).hex()},
        site_state: {"secrets": SimpleNamespace(token_hex=lambda _: next(epochs))},
        os: {"fsync": id, "fdatasync": id},
        sqlite3: {"connect": connect},
        endpoints: {"dial": network.dial},
        servers: {
            "ServerEndpoint": network.create_endpoint,
            "ThreadPoolExecutor": _InlineExecutor,
        },
        race: {"start_thread": lambda function: loop.run_in_executor(None, function), "SimpleQueue": _VirtualQueue},
        operator: {"ThreadPoolExecutor": _InlineExecutor},
        server: {
            "start_listener": network.start_listener,
            "accept": network.accept,
            "get_request_identity": network.get_request_identity,
        },
        api: {"get_request_identity": network.get_request_identity},
        transfers: {"get_request_identity": network.get_request_identity},
        shard: {
            "check_kernels": bool,
            "check_solver": bool,
            "populate_heap": bool,
            "Worker": lambda: SimpleNamespace(execute_call=lambda solve, _: asyncio.sleep(0.3, solve())),
            "_solve": solve_round,
        },
        site: {
            "DatasetRegistry": _create_registry,
            "WorkerPool": lambda *_: Mock(
                create_model=create_model,
                start=AsyncMock(),
                count_workers=lambda: (0, 0),
                list_slow_runs=lambda _: (),
                is_stalled=lambda _: False,
            ),
            "Scrubber": Mock(),
            "JobQueues": Mock(),
            "ReleaseHandler": Mock(),
            "free_erased_datasets": AsyncMock(),
        },
        SiteHost: {"store_records": lambda host, records: wait_for_result(host.merge_records(records))},
        ErasureWorker: {"start_thread": _start_erasure_thread, "_sweep_files": lambda worker: None},
        confirmation: {"is_serving": network.is_serving},
        computation: {"create_model": HashModel},
        egress: {"check_message": lambda *_, **__: None},
    }


@contextmanager
def patch_environment(seed, loop, network):
    """Yield a list that collects the path and the connection of every database that is opened."""
    databases = []
    with ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        stack.callback(logging.disable, logging.NOTSET)
        random.seed(seed)
        logging.disable()
        for target, attributes in _list_replacements(loop, network, databases).items():
            stack.enter_context(patch.multiple(target, **attributes))
        yield databases
