import asyncio

import pytest

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.releases.kinds import KINDS
from fedmatch.site.daemon import release_jobs
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.workers.jobs import JobOutput, ReleaseJob
from tests.site.sites import create_site


async def execute_job(job, is_large):
    """A job of 100 genes never ends."""
    if len(job.request.names) == 100:
        await asyncio.Event().wait()
    return JobOutput(ReleaseContent(b""))


def test_small_releases_pass_a_full_queue_of_large_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(release_jobs, "_WAIT_SECONDS", 0.01)

    async def poll_job(queues, kind, names):
        request = ReleaseRequest("0" * 24, "0" * 64, "rna", kind, tuple(names))
        result = await queues.poll_job(ReleaseJob("", "", request, 3), QueueKey(kind, KINDS[kind].is_large(request)))
        return isinstance(result, ReleaseContent)

    async def check_queues():
        queues = JobQueues(create_site(tmp_path).directory)
        queues.workers.execute_job = execute_job
        for start in range(16):
            assert not await poll_job(queues, "genes", map(str, range(start, start + 100)))
        with pytest.raises(RejectionError, match="queued"):
            await poll_job(queues, "genes", ["other"] * 100)
        for kind in KINDS:
            while not await poll_job(queues, kind, ["name"]):
                continue

    asyncio.run(asyncio.wait_for(check_queues(), 60))
