import asyncio
import signal
import socket

import psutil
import pytest

from fedmatch.transport.connection import ConnectionClosedError
from tests.transport.consortium import Consortium, Echo, run_async, wait_until


@pytest.fixture
def consortium(tmp_path):
    return Consortium(tmp_path, uses_tls_process=True)


def count_descriptors(listener):
    return psutil.Process(listener.tls_supervisor.process.pid).num_fds()


@run_async
async def test_killed_process_ends_its_connections_and_is_replaced_on_the_same_port(consortium):
    async with consortium.listen() as listener:
        async with consortium.connect() as connection:
            listener.tls_supervisor.process.kill()
            await wait_until(lambda: connection.is_closed and consortium.connections[0].is_closed)
            with pytest.raises(ConnectionClosedError):
                await connection.call(Echo(1))
        await wait_until(lambda: any(s.laddr.port == listener.port for s in list_listening_sockets()))
        await consortium.assert_serving()


def list_listening_sockets():
    children = (child for child in psutil.Process().children() if child.status() != psutil.STATUS_ZOMBIE)
    return [item for child in children for item in child.net_connections() if item.status == psutil.CONN_LISTEN]


@run_async
async def test_closing_the_listener_ends_the_process_and_frees_the_port(consortium):
    async with consortium.listen() as listener:
        process = listener.tls_supervisor.process
    assert process.returncode == -signal.SIGKILL
    socket.create_server(("127.0.0.1", listener.port)).close()


@run_async
async def test_process_keeps_no_descriptor_of_a_connection_that_either_end_has_closed(consortium):
    async with consortium.listen() as listener:
        await consortium.assert_serving()
        await wait_until(lambda: consortium.connections[0].is_closed)
        descriptor_count = count_descriptors(listener)
        for index in range(1, 7):
            async with consortium.connect() as connection:
                (connection if index % 2 else consortium.connections[index]).close()
                await wait_until(lambda index=index: consortium.connections[index].is_closed)
            socket.create_connection(("127.0.0.1", listener.port)).close()
        await wait_until(lambda: count_descriptors(listener) <= descriptor_count)


@run_async
async def test_backlog_for_a_peer_that_does_not_read_stays_at_the_server(consortium):
    async with consortium.listen(), consortium.connect() as dialled:
        (accepted,) = consortium.connections
        dialled._transport.pause_reading()
        reply = accepted.call(message := Echo(1, bytes(40 << 20)))
        await asyncio.sleep(0.5)
        assert accepted._frame_queue.byte_count > 20 << 20
        dialled._transport.resume_reading()
        assert await reply == message
