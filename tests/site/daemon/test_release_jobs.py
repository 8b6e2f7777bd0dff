import asyncio
from types import SimpleNamespace

import pytest

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.kinds import KINDS
from fedmatch.site.daemon import release_jobs
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.workers.jobs import ColumnJob, FilterJob, JobOutput, ReleaseJob
from tests.site.sites import create_site


async def execute_job(job, **_):
    """A job of 100 genes never ends."""
    if len(job.request.names) == 100:
        await asyncio.Event().wait()
    return JobOutput(ReleaseContent(b""))


def test_small_releases_pass_a_full_queue_of_large_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(release_jobs, "_WAIT_SECONDS", 0.001)

    async def poll_job(queues, kind, names):
        request = ReleaseRequest("0" * 24, "0" * 64, "rna", kind, tuple(names))
        result = await queues.poll_job(
            ReleaseJob("", "", request, 3, b""), QueueKey(kind, KINDS[kind].is_large(request))
        )
        return isinstance(result, ReleaseContent)

    async def check_queues():
        queues = JobQueues(create_site(tmp_path).directory)
        queues.workers.execute_job = execute_job
        for start in range(release_jobs._MAX_QUEUE_LENGTH):
            assert not await poll_job(queues, "genes", map(str, range(start, start + 100)))
        with pytest.raises(RejectionError, match="queued"):
            await poll_job(queues, "genes", ["other"] * 100)
        for kind in KINDS:
            while not await poll_job(queues, kind, ["name"]):
                continue

    asyncio.run(asyncio.wait_for(check_queues(), 60))


def test_job_that_nobody_polls_loses_its_turn(tmp_path, monkeypatch):
    clock, executed_names = SimpleNamespace(monotonic=lambda: 0.0), []
    monkeypatch.setattr(release_jobs, "time", clock)

    async def check_queues():
        async def execute_held_job(job, **_):
            await is_released.wait()
            executed_names.append(job.column)
            return JobOutput(None)

        def poll_job(name, wait_seconds=0.001):
            return queues.poll_job(ColumnJob("", "", name, False), QueueKey("labels"), wait_seconds)

        queues, is_released = JobQueues(create_site(tmp_path).directory), asyncio.Event()
        queues.workers.execute_job = execute_held_job
        for name in ("started", "abandoned", "polled"):
            assert await poll_job(name)
        clock.monotonic = lambda: release_jobs._ABANDONMENT_SECONDS + 1
        is_released.set()
        assert await poll_job("polled", 60) is None
        assert executed_names == ["started", "polled"]
        assert await poll_job("abandoned", 60) is None

    asyncio.run(check_queues())


def test_backlog_of_releases_has_the_lowest_priority_but_no_filter_or_other_queue(tmp_path):
    async def list_backlog_flags():
        async def record_job(job, is_large, is_backlog):
            flags[type(job)].append(is_backlog)
            return JobOutput(None)

        queues, flags = JobQueues(create_site(tmp_path).directory), {FilterJob: [], ReleaseJob: []}
        queues.workers.execute_job = record_job
        jobs = [FilterJob("", "", None), *(ReleaseJob("", "", number, 3, b"") for number in range(5))]
        polls = [queues.poll_job(job, QueueKey("labels"), 60) for job in jobs]
        await asyncio.gather(queues.poll_job(ReleaseJob("", "", "other", 3, b""), QueueKey("genes"), 60), *polls)
        return flags

    assert asyncio.run(list_backlog_flags()) == {
        FilterJob: [False],
        ReleaseJob: [False, True, True, False, False, False],
    }
