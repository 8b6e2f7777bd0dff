"""Host name resolution that a slow DNS server delays only once."""

import asyncio
import socket
import threading
from concurrent.futures import Future

from aiohttp.abc import AbstractResolver, ResolveResult

_lookups: dict[str, Future[list[tuple[int, str]]]] = {}
_known_addresses: dict[str, list[tuple[int, str]]] = {}


def _look_up_host(host: str, lookup: Future[list[tuple[int, str]]]) -> None:
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        lookup.set_exception(OSError(f"the DNS lookup of {host} failed: {error}"))
    else:
        _known_addresses[host] = [(family, str(address[0])) for family, _, _, _, address in entries]
        lookup.set_result(_known_addresses[host])


class HostResolver(AbstractResolver):
    """The addresses of one host, resolved before the timeout of a dial starts."""

    def __init__(self, addresses: list[tuple[int, str]]) -> None:
        self._addresses = addresses

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(hostname=host, host=address, port=port, family=family, proto=0, flags=socket.AI_NUMERICHOST)
            for family, address in self._addresses
        ]

    async def close(self) -> None:
        """There is nothing to release."""


async def resolve_host(host: str, timeout_seconds: float) -> HostResolver:
    """Start a lookup of `host`, and wait for it only if no earlier one has succeeded. Raises OSError.

    A stale address costs one failed dial and is safe, because the peer's certificate identifies it.
    """
    if (lookup := _lookups.get(host)) is None or lookup.done():
        lookup = _lookups[host] = Future()
        lookup.set_running_or_notify_cancel()  # It outlives a timeout, and then serves the next dial.
        # A thread pool would queue the lookups of many hosts, and delay the exit of the process.
        threading.Thread(target=_look_up_host, args=(host, lookup), daemon=True).start()
    try:
        async with asyncio.timeout(timeout_seconds):
            return HostResolver(_known_addresses.get(host) or await asyncio.wrap_future(lookup))
    except TimeoutError:
        raise OSError(f"the DNS lookup of {host} took more than {timeout_seconds:g} s") from None
