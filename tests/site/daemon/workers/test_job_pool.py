import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from fedmatch.site.daemon.workers import job_pool
from fedmatch.site.daemon.workers.jobs import JobOutput


def test_one_worker_serves_all_datasets_until_one_that_it_has_read_is_erased(monkeypatch):
    async def start_worker(*_):
        workers.append(Mock(**{"process.poll.return_value": None}))
        return workers[-1]

    async def execute_jobs(*digests):
        for digest in digests:
            await pool.execute_job(SimpleNamespace(dataset_digest=digest), is_large=False, is_backlog=False)

    async def erase_datasets():
        await execute_jobs(*"abcdefabcdef")
        pool.stop_idle_workers({"other"})
        assert [worker.kill.called for worker in workers] == [False]
        pool.stop_idle_workers({"a"})
        await execute_jobs("b")
        pool._receive_output.side_effect = lambda _: pool.stop_idle_workers({"b"}) or JobOutput(None)
        await execute_jobs("c")
        assert [worker.kill.called for worker in workers] == [True, True]

    workers, pool = [], job_pool.JobWorkerPool(None)
    pool._receive_output = AsyncMock(return_value=JobOutput(None))
    monkeypatch.setattr(job_pool, "start_local_worker", start_worker)
    asyncio.run(erase_datasets())
