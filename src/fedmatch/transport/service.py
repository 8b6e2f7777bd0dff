"""The runtime that every long-running process shares: event loop, logs, signals and metrics."""

import asyncio
import gc
import logging
import os
import signal
from collections.abc import Coroutine
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import prometheus_client
import uvloop

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.certificates import read_certificate
from fedmatch.pki.identity import CERTIFICATE_FILE
from fedmatch.pki.signatures import read_identity
from fedmatch.system import PARENT_PID_VARIABLE
from fedmatch.transport.config import NodeConfig, load_node_config
from fedmatch.transport.json_log import configure_logging
from fedmatch.transport.sockets import raise_descriptor_limit

logger = logging.getLogger(__name__)

_EXPIRY_WARNING_PERIOD = timedelta(days=30)
_EXPIRY_CHECK_SECONDS = 3600
_PARENT_CHECK_SECONDS = 1.0
_GC_ALLOCATION_COUNT = 10_000
"""The default of 700 is a few messages, whose objects a collection would find alive and keep traversing."""
_CERTIFICATE_EXPIRY = prometheus_client.Gauge(
    "fedmatch_certificate_expiry_timestamp_seconds", "Unix time at which this node's certificate expires."
)


def run_process(name: str, role: str, main: Coroutine[Any, Any, None]) -> None:
    """Run `main` until it ends, or until SIGTERM or SIGINT cancels it."""
    with closing(main):
        configure_logging(name, role)
        raise_descriptor_limit()
        gc.freeze()  # Full collections would otherwise traverse the objects of all imported modules.
        gc.set_threshold(_GC_ALLOCATION_COUNT)
        uvloop.run(_run_until_signal(main))


def run_service(directory: Path, main: Coroutine[Any, Any, None]) -> None:
    """Run `main` as the node in `directory`, with its metrics."""

    async def run_node() -> None:
        _start_metrics_server(load_node_config(directory))
        monitor = asyncio.create_task(_monitor_expiry(directory))
        try:
            await asyncio.create_task(main)  # It starts after the first check of the certificate.
        finally:
            monitor.cancel()

    with closing(main):
        run_process(*read_identity(directory), run_node())


def _start_metrics_server(config: NodeConfig) -> None:
    if config.metrics_port is None:
        return
    try:
        server, _ = prometheus_client.start_http_server(config.metrics_port, config.metrics_host)
    except OSError as error:
        address = f"{config.metrics_host}:{config.metrics_port}"
        raise UnavailableError(f"cannot serve metrics on {address}: {error.strerror}") from error
    logger.info("serving metrics", extra={"metrics_port": server.server_port})


async def _run_until_signal(main: Coroutine[Any, Any, None]) -> None:
    monitors = []
    if parent_pid := os.environ.get(PARENT_PID_VARIABLE):
        monitors.append(asyncio.create_task(_monitor_parent(int(parent_pid))))
    main_task = asyncio.create_task(main)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, main_task.cancel)
    with suppress(asyncio.CancelledError):
        await main_task
    for monitor in monitors:
        monitor.cancel()
    logger.info("stopped")


async def _monitor_parent(parent_pid: int) -> None:
    while os.getppid() == parent_pid:
        await asyncio.sleep(_PARENT_CHECK_SECONDS)
    signal.raise_signal(signal.SIGTERM)


async def _monitor_expiry(directory: Path) -> None:
    while True:
        try:
            expiry_time = read_certificate(directory / CERTIFICATE_FILE).not_valid_after_utc
        except InputError as error:
            logger.error("%s", error)
        else:
            _CERTIFICATE_EXPIRY.set(expiry_time.timestamp())
            if expiry_time - datetime.now(UTC) < _EXPIRY_WARNING_PERIOD:
                logger.warning("this node's certificate is valid until %s; run `fedmatch certs renew`", expiry_time)
        await asyncio.sleep(_EXPIRY_CHECK_SECONDS)
