"""Runs an unmodified remote worker, and writes what it receives and which files it writes to standard output.

python -m tests.faults.worker_recorder site worker --directory WORKER_DIRECTORY >> RECORD.jsonl
"""

import re
import sys
import time
from pathlib import Path

import msgspec

from fedmatch.cli.main import main as run_fedmatch
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.service import WorkerService
from fedmatch.site.storage.workers import read_worker_config
from tests.faults.process_faults import watch_file_writes
from tests.faults.record import RecordWriter

_NAME_PATTERN = re.compile(rb"donor-[0-9]|first-donor:")
"""Occurs in the name of each synthetic donor, and in the names of the cells that a scenario withdraws."""
_CODE_CACHE_PATTERN = re.compile(r"__pycache__|\.nb[ic]\b")


def install_wrappers(writer):
    async def record_receive(channel):
        message = await receive_message(channel)
        if match := _NAME_PATTERN.search(msgspec.msgpack.encode(message)):
            writer.write_event("name", type=type(message).__name__, text=match[0].decode())
        return message

    def record_send(channel, message):
        if isinstance(message, messages.Ready | messages.Executed):
            writer.write_event(type(message).__name__.lower())
        send_message(channel, message)

    def record_read(service, request):
        start_time, data = time.time(), request_data(service, request)
        writer.write_event("read", digest=request.dataset_digest, start_time=start_time)
        return data

    def record_write(path):
        if not _CODE_CACHE_PATTERN.search(path):
            writer.write_event("write", path=path)

    receive_message, Channel.receive_message = Channel.receive_message, record_receive
    send_message, Channel.send_message = Channel.send_message, record_send
    request_data, WorkerService.request_data = WorkerService.request_data, record_read
    watch_file_writes(record_write)


if __name__ == "__main__":
    install_wrappers(RecordWriter(read_worker_config(Path(sys.argv[-1])).name, "worker"))
    run_fedmatch()
