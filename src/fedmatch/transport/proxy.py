"""Selection of the HTTP proxy through which a TLS connection is tunnelled."""

import base64
import ipaddress
import urllib.request
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from fedmatch.transport.config import validate_url


class Proxy(NamedTuple):
    """A proxy's address without credentials, and the headers of its CONNECT request."""

    address: str
    headers: dict[str, str]


def select_proxy(url: str, configured_proxy: str | None) -> Proxy | None:
    """Return `configured_proxy`, else HTTPS_PROXY unless the host of `url` is loopback or listed in NO_PROXY."""
    proxy_url = configured_proxy or _get_environment_proxy(url)
    if not proxy_url:
        return None
    validate_url(proxy_url, "http", "proxy" if configured_proxy else "HTTPS_PROXY")
    parts = urlsplit(proxy_url)
    address = parts.netloc.rpartition("@")[2] + ("" if parts.port else ":80")
    if parts.username is None:
        return Proxy(address, {})
    token = base64.b64encode(unquote(f"{parts.username}:{parts.password or ''}").encode()).decode()
    return Proxy(address, {"Proxy-Authorization": f"Basic {token}"})


def _get_environment_proxy(url: str) -> str | None:
    parts = urlsplit(url)
    proxies = urllib.request.getproxies()
    if urllib.request.proxy_bypass(parts.netloc) or _is_in_networks(parts.hostname or "", proxies.get("no", "")):
        return None
    proxy_url = proxies.get("https")
    return f"http://{proxy_url}" if proxy_url and "://" not in proxy_url else proxy_url


def _is_in_networks(host: str, no_proxy: str) -> bool:
    """Whether `host` is loopback, or an IP address in a network of `no_proxy`. As in curl, names are not resolved."""
    for entry in ("127.0.0.0/8", "::1", *no_proxy.split(",")):
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(), strict=False):
                return True
    return host == "localhost"
