import base64
import os

import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.transport.proxy import select_proxy
from tests.transport.consortium import run_async
from tests.transport.tunnel import start_tunnel

# A reserved name, which only the test's proxy maps to the listener.
PROXIED_URL = "https://server.invalid:8443"


@pytest.fixture(autouse=True)
def clear_proxy_environment(monkeypatch):
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)


@pytest.mark.parametrize("source", ["config", "environment"])
@run_async
async def test_dial_and_post_are_tunnelled_with_credentials(consortium, monkeypatch, source):
    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        proxy = tunnel.url.replace("//", "//user:p%40ss@")
        if source == "environment":
            monkeypatch.setenv("HTTPS_PROXY", proxy)
            proxy = None
        await consortium.assert_serving(url=PROXIED_URL, proxy=proxy)
        assert await consortium.post(url=PROXIED_URL, proxy=proxy) == (200, b"researcher-1")
    assert len(tunnel.requests) == 2
    for request in tunnel.requests:
        assert request.startswith("CONNECT server.invalid:8443 ")
        assert f"Proxy-Authorization: Basic {base64.b64encode(b'user:p@ss').decode()}\r\n" in request


@run_async
async def test_proxy_refusal_is_reported_without_the_password(consortium):
    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        tunnel.status = 407
        for send in (consortium.assert_serving, consortium.post):
            with pytest.raises(UnavailableError, match="407") as raised:
                await send(url=PROXIED_URL, proxy=tunnel.url.replace("//", "//user:secret@"))
            assert "secret" not in str(raised.value)


@pytest.mark.parametrize("host", ["127.0.0.1", "127.3.2.1", "[::1]", "localhost", "shard.internal.invalid"])
def test_environment_proxy_is_skipped_for_loopback_and_no_proxy(monkeypatch, host):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.invalid")
    monkeypatch.setenv("NO_PROXY", "internal.invalid")
    assert select_proxy(f"https://{host}:8443", None) is None
    assert select_proxy(PROXIED_URL, None).address == "proxy.invalid:80"


def test_unsupported_proxy_scheme_is_refused(monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "socks5://proxy.invalid:1080")
    with pytest.raises(InputError, match="HTTPS_PROXY must have the form http://host:port"):
        select_proxy(PROXIED_URL, None)


@pytest.mark.parametrize("value", ["proxy.invalid:3128", "user:secret@proxy.invalid:3128"])
def test_environment_proxy_needs_no_scheme(monkeypatch, value):
    monkeypatch.setenv("HTTPS_PROXY", value)
    assert select_proxy(PROXIED_URL, None).address == "proxy.invalid:3128"


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [("192.0.2.7", False), ("192.0.2.200", True), ("[2001:db8::1]", False), ("server.invalid", True)],
)
def test_no_proxy_accepts_networks(monkeypatch, host, is_proxied):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.invalid")
    monkeypatch.setenv("NO_PROXY", "internal.invalid, 192.0.2.1/25,2001:db8::/32,invalid/99")
    assert (select_proxy(f"https://{host}:8443", None) is not None) == is_proxied
