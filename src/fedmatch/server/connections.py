"""Bounds the researchers' connections, so that they leave descriptors and memory for sites and shards."""

import asyncio
import logging
import math
import resource
import time
from collections import Counter

_LOGGER = logging.getLogger(__name__)
_MAX_CONNECTION_COUNT = 4096
"""A TLS connection has up to 0.3 MB of buffers."""
_RESERVED_CONNECTION_COUNT = 8
"""What each researcher may have even at a full server."""
_SCAN_INTERVAL_SECONDS, _LOG_INTERVAL_SECONDS = 0.1, 10.0


def get_connection_limit(uses_tls_process: bool) -> int:
    """Return how many connections take half of the descriptors. In the process for TLS, each takes two."""
    descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(descriptor_count // (4 if uses_tls_process else 2), _MAX_CONNECTION_COUNT)


class ResearcherConnections:
    def __init__(self, max_count: int) -> None:
        self.max_count = max_count
        self._researchers: dict[asyncio.BaseTransport, str] = {}
        self._counts = Counter[str]()
        self._scan_time = self._log_time = -math.inf

    def __contains__(self, transport: object) -> bool:
        return transport in self._researchers

    def admit_connection(self, transport: asyncio.BaseTransport, researcher: str) -> bool:
        """Return whether the new connection of `researcher` may stay open."""
        if (now := time.monotonic()) >= self._scan_time + _SCAN_INTERVAL_SECONDS:
            self._researchers = {item: name for item, name in self._researchers.items() if not item.is_closing()}
            self._counts, self._scan_time = Counter(self._researchers.values()), now
        if len(self._researchers) >= self.max_count and self._counts[researcher] >= _RESERVED_CONNECTION_COUNT:
            if now >= self._log_time + _LOG_INTERVAL_SECONDS:
                self._log_time = now
                _LOGGER.warning("refusing connections of researcher %s at the limit of %d", researcher, self.max_count)
            return False
        self._researchers[transport] = researcher
        self._counts[researcher] += 1
        return True
