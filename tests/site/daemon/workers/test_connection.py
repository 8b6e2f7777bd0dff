"""A worker's connection on a slow link, with a virtual clock."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedmatch.protocol.calls import CallOutput, ComputeResult
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import WorkerLostError
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.connection import ConnectedWorker
from tests.simulator.cluster.loop import run_on_virtual_loop

RESULT = CallOutput(bytes(20 << 20))
MEBIBYTE_SECONDS = 0.5


def create_writer(chunks):
    return SimpleNamespace(is_closing=bool, writelines=chunks.extend, transport=SimpleNamespace(abort=bool))


def encode_message(message):
    Channel(None, create_writer(chunks := []), messages.Ping).send_message(message)
    return b"".join(chunks)


async def feed_slowly(reader, data):
    for offset in range(0, len(data), 1 << 20):
        reader.feed_data(data[offset : offset + (1 << 20)])
        await asyncio.sleep(MEBIBYTE_SECONDS)


async def receive_result(byte_count):
    """The link delivers `byte_count` bytes of the reply. The site's channel has a remote worker's timeout too."""
    reader, is_ready = asyncio.StreamReader(), asyncio.Event()
    with closing(
        Channel(reader, create_writer([]), messages.WorkerToSite, messages.SILENCE_TIMEOUT_SECONDS)
    ) as channel:
        worker = ConnectedWorker("worker", channel, None, None)
        service = asyncio.create_task(worker.serve_channel((), is_ready.set))
        reader.feed_data(encode_message(messages.Ready(NODE_VERSION)))
        await is_ready.wait()
        link = asyncio.create_task(feed_slowly(reader, encode_message(messages.Executed(0, RESULT))[:byte_count]))
        try:
            return await worker._execute_calls(0, [ComputeResult(b"")])
        finally:
            link.cancel()
            service.cancel()
            await asyncio.wait([link, service])


def test_result_that_takes_longer_than_every_timeout_arrives():
    assert run_on_virtual_loop(receive_result(None)) == RESULT


def test_worker_is_lost_if_its_result_stops_arriving():
    with pytest.raises(WorkerLostError):
        run_on_virtual_loop(receive_result(10 << 20))
