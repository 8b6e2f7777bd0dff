"""Defects that can be planted in the nodes, to show that the checks find them."""

import asyncio
import errno
import os
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Merged
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import RunCommand

DEFECTS_FILE_NAME = "planted-defects"


def ignore_cancellations():
    """Reply to a cancellation as if it had been stored, and drop it."""
    from fedmatch.server.writes import RunWriter

    command_run = RunWriter.command_run

    async def drop_cancellation(self, researcher, signed_command, deadline):
        command = msgspec.msgpack.decode(signed_command.body, type=RunCommand)
        if command.action != "cancel":
            return await command_run(self, researcher, signed_command, deadline)
        record = await self._reader.find_record(researcher, command.run_id)
        status = await self._get_confirmation(await self._reader.read_record(record, deadline))
        return msgspec.structs.replace(status, is_cancel_requested=True)

    async def refuse_request(*_):
        raise UnavailableError("the cancellation was not stored")

    RunWriter.command_run, RunWriter.cancel_without_sites = drop_cancellation, refuse_request


def confirm_without_site():
    """Confirm a request while its copy is still on the way to the sites."""
    from fedmatch.server.exchanges import RecordExchanger

    store_at_site, tasks = RecordExchanger._store_at_site, set()

    async def store_in_background(*arguments):
        tasks.add(task := asyncio.create_task(store_at_site(*arguments)))
        task.add_done_callback(tasks.discard)
        return Merged(arguments[-1])

    RecordExchanger._store_at_site = store_in_background


def skip_record_copies():
    """Copy nothing to the new holders in a change of servers."""
    Placement.get_copy_targets = lambda *_: frozenset()


def trust_disks():
    """Count a node as caught up from its start, as release 0.3.0 did with a valid ctime marker."""
    from fedmatch.replication.quorum import PullHistory

    PullHistory.get_link_level = lambda *_: 2


def trust_one_server():
    """Take the withdrawals of any one server as complete."""
    from fedmatch.replication.site_state import SiteCatchUp

    SiteCatchUp.has_withdrawal_quorum = lambda catch_up: bool(catch_up.pulled_servers)


def skip_result_flushes():
    """Flush neither results nor releases."""
    flush_file = os.fsync

    def flush_other_file(descriptor):
        if {"results", "releases"}.isdisjoint(Path(f"/proc/self/fd/{descriptor}").readlink().parts[-3:]):
            flush_file(descriptor)

    os.fsync = flush_other_file


def skip_mirror_log_flushes():
    """Flush only the log's copy in the data directory."""
    flush_file = os.fdatasync

    def flush_other_file(descriptor):
        if not Path(f"/proc/self/fd/{descriptor}").readlink().match("mirror/log/*"):
            flush_file(descriptor)

    os.fdatasync = flush_other_file


def ignore_full_volumes():
    """Treat an entry of the log, a result or release as stored after ENOSPC."""
    from fedmatch.site.state import content, log

    def write_unless_full(write, *arguments):
        try:
            write(*arguments)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    content.write_file = partial(write_unless_full, content.write_file)
    log.write_at_offset = partial(write_unless_full, log.write_at_offset)


def encode_cell_indices():
    """Send the input rows of the first cells in the lowest bits of each summary's largest array."""
    from fedmatch.site.daemon.computation import EncodedModel

    def compute_leaking_step(model, partner_arrays):
        output = compute_step(model, partner_arrays)
        if not output.is_summary:
            return output
        arrays = {name: array.copy() for name, array in decode_arrays(output.arrays).items()}
        bits = np.unpackbits(model._model._dataset.cell_order[:16].astype("<u2").view(np.uint8))
        values = max(arrays.values(), key=np.size).reshape(-1)[: len(bits)]
        values -= np.sign(values) * (values % 2 != bits)
        return replace(output, arrays=encode_arrays(arrays))

    compute_step, EncodedModel._compute_step = EncodedModel._compute_step, compute_leaking_step


def keep_worker_memory():
    from fedmatch.site.daemon.workers.pool import WorkerPool

    WorkerPool.replace_workers = lambda pool, dataset_digests: None


DEFECTS = {
    "ignore-cancellations": (ignore_cancellations, ("server",)),
    "confirm-without-site": (confirm_without_site, ("server",)),
    "skip-record-copies": (skip_record_copies, ("server",)),
    "trust-disks": (trust_disks, ("server", "site")),
    "trust-one-server": (trust_one_server, ("site",)),
    "skip-result-flushes": (skip_result_flushes, ("site",)),
    "skip-mirror-log-flushes": (skip_mirror_log_flushes, ("site",)),
    "ignore-full-volumes": (ignore_full_volumes, ("site",)),
    "keep-worker-memory": (keep_worker_memory, ("site",)),
    "encode-cell-indices": (encode_cell_indices, ("site",)),
}
"""The function of each defect, and the roles that it applies to."""


def plant_defects(directory, role):
    """Plant the defects that the node directory lists."""
    path = directory / DEFECTS_FILE_NAME
    for plant_defect, roles in (DEFECTS[name] for name in path.read_text().split()) if path.exists() else ():
        if role in roles:
            plant_defect()
