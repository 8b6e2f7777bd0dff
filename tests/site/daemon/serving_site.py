"""The request handlers of the two sites of an archive, in this process and without servers."""

import asyncio
import errno
import os
import threading
import time
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedmatch.pki.signatures import sign_message
from fedmatch.protocol import messages
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import RunRecord, RunRequest, Signed
from fedmatch.protocol.releases import create_release_request
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.daemon.atlas_parts import PartTable
from fedmatch.site.daemon.host import RunContext, SiteHost
from fedmatch.site.daemon.origins import OriginChecks
from fedmatch.site.daemon.outbox import Outbox
from fedmatch.site.daemon.permissions import Permissions, create_input_reader
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.release_jobs import JobQueues
from fedmatch.site.daemon.releases import ReleaseHandler
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.migration.steps import load_migrated_layout
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.records import SiteLedger

TIMEOUT_SECONDS = 300


@contextmanager
def fill_mirror(layout):
    def open_unless_creating(path, flags, *arguments, open_path=os.open, **options):
        if flags & os.O_WRONLY and Path(path).is_relative_to(layout.mirror_directory):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return open_path(path, flags, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "open", open_unless_creating)
        yield


def create_host(layout, name, registry, create_model=None, selections=None):
    """Call it on the event loop."""
    state = SiteState(layout, SiteLedger(layout), registry.has_withdrawal)
    permissions = Permissions(create_input_reader(layout, registry), state.call_disk)
    verifier = RecordVerifier(layout.directory)
    parts = PartTable(layout, name, verifier, state.disk_timer, AsyncMock(return_value=[]))
    origins = OriginChecks(
        name, state, registry, verifier, permissions, parts, Mock(return_value=None), registry.get_catalog
    )
    outbox = Outbox(layout.directory, origins)
    return SiteHost(name, state, registry, permissions, outbox, verifier, lambda *_: None, create_model, selections)


class ServingSite:
    """Create it on the event loop."""

    def __init__(self, directory, name):
        self.layout = layout = load_migrated_layout(directory)
        self._loop = asyncio.get_running_loop()
        self.registry, self.jobs = DatasetRegistry(layout, name, 1), JobQueues(directory)
        self.host = create_host(layout, name, self.registry, selections=SelectionResolver(layout, self.jobs))
        self.releases = ReleaseHandler(layout, self.host, self.jobs)

    def call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(TIMEOUT_SECONDS)

    def authorize_message(self, message, record):
        return self.call(self.host.outbox.authorize_message(message, "server-1", record))

    async def stop_idle_workers(self):
        for key, idle in list(self.jobs.workers._idle_workers.items()):
            self.jobs.cancel_jobs({key.dataset_digest})
            await asyncio.to_thread(idle.worker.process.wait)

    def edit_policy(self, **fields):
        write_policy(self.layout.policy_path, msgspec.structs.replace(load_policy(self.layout.policy_path), **fields))

    def prepare_dataset(self, name, path=None, **options):
        """Prepare `path` with `options`. Both default to those of the dataset "cells"."""
        original = find_registration(self.layout, "cells")
        options = msgspec.structs.replace(original.options, **options)
        registration = register_dataset(self.layout, name, str(path or original.source), options, thread_count=1)
        self.registry.reload_catalog()
        return registration

    def send_message(self, message):
        side = message.record.request.get_side(self.host.site)
        return self.call(self.host.handle_message(RunContext(Participant(message.record, side)), message, "server-1"))

    def open_run(self, record):
        """Return the site's rejection of the run, or None, once it is no longer busy."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            reply = self.send_message(messages.Open(record))
            rejection = reply if isinstance(reply, messages.Rejected) else reply.rejection
            if rejection is None or rejection.kind != "busy":
                return rejection
            assert time.monotonic() < deadline


class SitePair:
    def __init__(self, archive):
        self.archive, self._loop, self._nonces = archive, asyncio.new_event_loop(), count()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.protein = self.rna = None
        self.start_site("protein")
        self.start_site("rna")

    def close(self):
        async def wait_for_workers():
            """A site can find a filter's masks stored before their worker has exited."""
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
            for site in (self.protein, self.rna):
                await site.stop_idle_workers()

        self.call(wait_for_workers())
        self.call(self._loop.shutdown_default_executor())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        for site in (self.protein, self.rna):
            site.host.ledger.close()

    def call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(TIMEOUT_SECONDS)

    def start_site(self, name):
        async def create_site():
            site = ServingSite(self.archive.get_node_directory(name), name)
            await site.host.recover_state()
            return site

        if previous := getattr(self, name):
            self.call(previous.stop_idle_workers())
            previous.host.ledger.close()
        setattr(self, name, self.call(create_site()))

    def sign_statement(self, statement):
        body = msgspec.msgpack.encode(statement)
        return Signed(body, *sign_message(self.archive.directory, body))

    def read_record(self, run_name="succeeded"):
        return self.rna.host.ledger.read_record(self.archive.run_ids[run_name])

    def create_run(self, info=None, rna_where=None):
        """Return the record of a new run on the RNA dataset `info`, by default the current "cells"."""
        info = info or find_registration(self.rna.layout, "cells").info
        fields = {"rna_dataset": info.digest, "rna_where": rna_where, "algorithm_version": ALGORITHM_VERSION}
        spec = msgspec.structs.replace(self.read_record().request.spec, **fields)
        request = RunRequest(str(next(self._nonces)), "researcher", "protein", "rna", spec, ("cells", info.name))
        return RunRecord(self.sign_statement(request), time.time())

    def create_finished_run(self):
        """Return a new record at the RNA site, with the outcome of the run "succeeded" and the current "cells"."""
        record = msgspec.structs.replace(self.read_record(), signed_request=self.create_run().signed_request)
        self.call(self.rna.host.merge_records([record]))
        return record

    def request_key(self, kind, *names):
        """Return the `ComputeRelease` for the RNA site, or the protein site's rejection."""
        record = self.read_record()
        signed = self.sign_statement(
            create_release_request(record.run_id, record.commits[-1].version, "rna", kind, names)
        )
        reply = self.call(self.protein.releases.handle_message(messages.GetReleaseKey(signed), "server-1"))
        return reply if isinstance(reply, messages.Rejected) else messages.ComputeRelease(signed, reply.signed_key)

    def deliver_release(self, kind, *names):
        """Send a release of the run "succeeded" to the protein site. Return the rejection of either site, or None."""
        request, deadline = self.request_key(kind, *names), time.monotonic() + TIMEOUT_SECONDS
        reply = request
        while isinstance(reply, messages.ComputeRelease | messages.ReleasePending):
            assert time.monotonic() < deadline
            reply = self.call(self.rna.releases.handle_message(request, "server-1"))
        if isinstance(reply, messages.Release):
            reply = self.call(self.protein.releases.handle_message(reply, "server-1"))
        return None if isinstance(reply, messages.ReleaseStored) else reply
