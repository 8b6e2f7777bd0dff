"""Slow and failing DNS, through a mock of getaddrinfo that knows only the loopback address."""

import asyncio
import socket
import threading
import uuid
from dataclasses import replace

import pytest

from fedmatch.errors import UnavailableError
from tests.transport.consortium import OPTIONS, run_async
from tests.transport.tunnel import start_tunnel

SHORT_TIMEOUT = replace(OPTIONS, timeout_seconds=1.0)


class NameServer:
    def __init__(self):
        self.host, self.address = f"{uuid.uuid4().hex}.invalid", "127.0.0.1"
        self.responding = threading.Event()

    def get_address_info(self, host, port, *arguments, **options):
        if host == self.host:
            self.responding.wait()
            if self.address is None:
                raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        address = self.address if host == self.host else "127.0.0.1"
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, port or 0))]


@pytest.fixture
def name_server(monkeypatch):
    name_server = NameServer()
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setattr(socket, "getaddrinfo", name_server.get_address_info)
    yield name_server
    name_server.responding.set()


@run_async
async def test_lookup_may_exceed_the_timeout_and_delays_only_the_first_dial(consortium, name_server):
    async with consortium.listen():
        url = f"https://{name_server.host}:{consortium.port}"
        asyncio.get_running_loop().call_later(1.5, name_server.responding.set)
        dial = consortium.assert_serving(url=url, options=SHORT_TIMEOUT)
        _, (status, _) = await asyncio.gather(dial, consortium.post(url=url, timeout_seconds=1.0))
        assert status == 200
        name_server.responding.clear()
        await consortium.assert_serving(url=url)


@run_async
async def test_lookup_by_the_proxy_may_exceed_the_timeout(consortium):
    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        tunnel.delay_seconds = 1.5
        dial = consortium.assert_serving(proxy=tunnel.url, options=SHORT_TIMEOUT)
        _, (status, _) = await asyncio.gather(dial, consortium.post(proxy=tunnel.url, timeout_seconds=1.0))
        assert status == 200


@run_async
async def test_dial_follows_a_changed_address(consortium, name_server):
    name_server.responding.set()
    name_server.address = "127.0.0.2"
    async with consortium.listen():
        url = f"https://{name_server.host}:{consortium.port}"
        with pytest.raises(UnavailableError):
            await consortium.assert_serving(url=url)
        name_server.address = "127.0.0.1"
        while True:
            try:
                return await consortium.assert_serving(url=url)
            except UnavailableError:
                await asyncio.sleep(0.05)


@run_async
async def test_hung_and_failed_lookups_are_named(consortium, name_server, monkeypatch):
    url = f"https://{name_server.host}:1"
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match=r"DNS lookup of .* took more than"):
        patch.setattr("fedmatch.transport.endpoints.DNS_TIMEOUT_SECONDS", 0.1)
        await consortium.assert_serving(url=url)
    name_server.address = None
    name_server.responding.set()
    for send in (consortium.assert_serving, consortium.post):
        with pytest.raises(UnavailableError, match="Name or service not known"):
            await send(url=url)
