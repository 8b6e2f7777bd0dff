"""Sends and receives releases at a serving site. No state has to survive a restart: the researcher's client repeats."""

import asyncio
import logging
import sys
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from fedmatch.arrays import decode_arrays
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord, Signed
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest, decode_release_request
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.governance.egress import check_release_shape
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import write_release

_LOGGER = logging.getLogger(__name__)
_WAIT_SECONDS = 1.0
_MAX_JOB_COUNT = 16
_RETENTION_SECONDS = 60.0
"""How long a computed release waits for its client's next request."""


@dataclass
class _Job:
    task: asyncio.Task[ReleaseContent | messages.Rejected] = field(init=False)
    progress: float = 0.0


class ReleaseHandler:
    """Computes one release at a time, in a low-priority process, outside the queue of the runs."""

    def __init__(self, layout: SiteLayout, host: SiteHost) -> None:
        self._layout, self._host = layout, host
        self._jobs: dict[ReleaseRequest, _Job] = {}
        self._worker_lock = asyncio.Lock()

    async def handle_message(
        self, message: messages.ComputeRelease | messages.Release, server: str
    ) -> messages.SiteToServer:
        reply: messages.SiteToServer
        try:
            if isinstance(message, messages.ComputeRelease):
                return await self._send_release(message.signed_release, server)
            reply = await asyncio.to_thread(self._store_release, message)
        except RejectionError as error:
            reply = messages.Rejected(error.kind, str(error))
        except (PolicyError, SignatureError) as error:
            reply = messages.Rejected("refused", str(error))
        except (msgspec.DecodeError, ValueError):
            reply = messages.Rejected("failed", "the release is malformed")
        except UnavailableError as error:
            reply = messages.Rejected("unavailable", str(error))
        except (OSError, InputError) as error:
            _LOGGER.error("cannot handle a release: %s", error)
            reply = messages.Rejected("unavailable", "a disk operation failed")
        return self._host.egress.release_message(reply, server)

    def _verify_request(self, signed_release: Signed, *, is_sender: bool) -> tuple[ReleaseRequest, RunRecord]:
        signer = self._host.verifier.verify_signed(signed_release, require_current=True)
        request = decode_release_request(signed_release)
        record = self._host.ledger.read_record(request.run_id)
        if record is None:
            raise UnavailableError(f"run {request.run_id} is unknown at this site")
        if signer != Identity(record.request.researcher, "researcher"):
            raise PolicyError(f"only researcher {record.request.researcher} can request releases of this run")
        if record.tombstone is not None or self._host.storage.is_removed(record.run_id):
            raise RejectionError("failed", f"run {record.run_id} has been removed")
        if not record.has_result:
            raise UnavailableError(f"run {record.run_id} has not succeeded at this site")
        if request.version != record.commits[-1].version:
            raise RejectionError("failed", f"{request.version} is not the final version of run {record.run_id}")
        if is_sender != (record.request.get_site(request.sender) == self._host.site):
            raise RejectionError("failed", f"this site is not the release's {'sender' if is_sender else 'receiver'}")
        return request, record

    def _authorize_request(self, signed_release: Signed) -> tuple[ReleaseRequest, RunRecord]:
        request, record = self._verify_request(signed_release, is_sender=True)
        self._host.egress.authorize_release(request, record)
        return request, record

    async def _send_release(self, signed_release: Signed, server: str) -> messages.SiteToServer:
        request, record = await asyncio.to_thread(self._authorize_request, signed_release)
        job = self._jobs.get(request) or self._start_job(request)
        await asyncio.wait([job.task], timeout=_WAIT_SECONDS)
        if not job.task.done():
            return self._host.egress.release_message(messages.ReleasePending(job.progress), server)
        self._forget_job(request, job)
        result = job.task.result()
        reply = messages.Release(signed_release, result) if isinstance(result, ReleaseContent) else result
        return await asyncio.to_thread(self._host.egress.release_message, reply, server, record)

    def _start_job(self, request: ReleaseRequest) -> _Job:
        if len(self._jobs) >= _MAX_JOB_COUNT:
            raise RejectionError("busy", f"{_MAX_JOB_COUNT} releases are queued")
        job = self._jobs[request] = _Job()
        job.task = asyncio.create_task(self._run_worker(request, job))
        loop = asyncio.get_running_loop()
        job.task.add_done_callback(lambda _: loop.call_later(_RETENTION_SECONDS, self._forget_job, request, job))
        return job

    def _forget_job(self, request: ReleaseRequest, job: _Job) -> None:
        if self._jobs.get(request) is job:
            del self._jobs[request]

    async def _run_worker(self, request: ReleaseRequest, job: _Job) -> ReleaseContent | messages.Rejected:
        command = (sys.executable, "-P", "-m", "fedmatch.site.daemon.release_worker", str(self._layout.directory))
        async with self._worker_lock:
            pipe = asyncio.subprocess.PIPE
            worker = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
            assert worker.stdin and worker.stdout
            try:
                worker.stdin.write(msgspec.msgpack.encode(request))
                worker.stdin.close()
                while line := (await worker.stdout.readline()).strip():
                    job.progress = float(line)
                data = await worker.stdout.read()
                if await worker.wait():
                    return messages.Rejected("unavailable", f"the release worker exited with code {worker.returncode}")
            finally:
                with suppress(ProcessLookupError):
                    worker.kill()
        return msgspec.msgpack.decode(data, type=ReleaseContent | messages.Rejected)

    def _store_release(self, release: messages.Release) -> messages.ReleaseStored:
        request, record = self._verify_request(release.signed_release, is_sender=False)
        check_release_shape(request, record, decode_arrays(release.content.arrays), release.content.label_names)
        write_release(self._layout, request, release.content)
        # A removal that overlapped the write has missed the new files.
        self._host.storage.discard_obsolete_files(self._host.ledger.read_record(record.run_id) or record)
        return messages.ReleaseStored()
