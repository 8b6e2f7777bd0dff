"""Frees what a serving site holds in memory of a dataset that has been removed, or has had a donor withdrawn."""

import asyncio
import gc
import logging

from fedmatch.errors import FedmatchError
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.release_jobs import JobQueues
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.daemon.workers.pool import WorkerPool

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 1.0


async def free_erased_datasets(registry: DatasetRegistry, runs: RunQueue, jobs: JobQueues, workers: WorkerPool) -> None:
    """Run forever. The registry refuses an erased dataset, so nothing loads it again."""
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        try:
            digests = await asyncio.to_thread(registry.close_erased_datasets)
        except (FedmatchError, OSError) as error:
            _LOGGER.error("cannot list the erased datasets: %s", error)
            continue
        if digests:
            jobs.cancel_jobs(digests)
            await runs.reset_runs(digests)
            workers.replace_workers(digests)  # After the runs' current steps, which may load the dataset.
            gc.collect()
