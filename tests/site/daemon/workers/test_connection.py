"""A worker's connection on a slow link, with a virtual clock."""

import asyncio
from types import SimpleNamespace

import pytest

from fedmatch.protocol.calls import CallOutput, ComputeResult
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import WorkerLostError
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.connection import ConnectedWorker
from fedmatch.site.daemon.workers.remote.listener import SiteChannel
from tests.simulator.cluster.loop import run_on_virtual_loop

DATA = bytes(range(200))
PACKET_BYTES, PACKET_SECONDS = 5, 0.5
"""A message with `DATA` takes over 20 s, and its header arrives in two packets."""


def connect_channel(channel):
    """Return the list of what `channel` writes."""
    chunks = []
    channel.connection_made(
        SimpleNamespace(is_closing=bool, writelines=chunks.extend, abort=lambda: channel.connection_lost(None))
    )
    return chunks


async def deliver_message(channel, message, byte_count=None):
    """The link fails after `byte_count` bytes."""
    chunks = connect_channel(sender := Channel(messages.Ping))
    sender.send_message(message)
    data = b"".join(chunks)[:byte_count]
    while data:
        await asyncio.sleep(PACKET_SECONDS)
        buffer = channel.get_buffer(-1)
        count = min(len(buffer), len(data), PACKET_BYTES)
        buffer[:count], data = data[:count], data[count:]
        channel.buffer_updated(count)


async def receive_result(byte_count):
    connect_channel(channel := Channel(messages.WorkerToSite))
    worker, is_ready = ConnectedWorker("worker", channel, None, None), asyncio.Event()
    service = asyncio.create_task(worker.serve_channel((), is_ready.set))
    await asyncio.gather(deliver_message(channel, messages.Ready(NODE_VERSION)), is_ready.wait())
    link = asyncio.create_task(deliver_message(channel, messages.Executed(0, CallOutput(DATA)), byte_count))
    try:
        return await worker._execute_calls(0, [ComputeResult(b"")])
    finally:
        service.cancel()
        await asyncio.wait([link, service])


async def receive_data(byte_count):
    connect_channel(channel := SiteChannel(lambda _: deliver_message(channel, messages.DataRead(0, DATA), byte_count)))
    return await channel.receive_message()


def test_message_that_takes_longer_than_every_timeout_arrives():
    assert run_on_virtual_loop(receive_result(None)) == CallOutput(DATA)
    assert run_on_virtual_loop(receive_data(None)).data == DATA


@pytest.mark.parametrize(("receive", "error"), [(receive_result, WorkerLostError), (receive_data, ConnectionError)])
def test_message_that_stops_arriving_times_out(receive, error):
    with pytest.raises(error):
        run_on_virtual_loop(receive(100))
