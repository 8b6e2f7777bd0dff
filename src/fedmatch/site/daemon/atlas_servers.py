"""Reads a serving site's parts of an atlas from a read quorum of the atlas's servers."""

import asyncio
import time
from collections.abc import Set
from contextlib import suppress

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasRecord, get_researcher_key
from fedmatch.replication.atlas_quorum import describe_part_gap
from fedmatch.site.daemon.links import ServerLink, ServerLinks

_REPLY_SECONDS = 10.0
_CATCH_UP_SECONDS, _RETRY_SECONDS = 2.0, 0.25
"""Servers that have just connected get a moment to reach their levels."""


async def fetch_parts(servers: ServerLinks, request: messages.GetAtlasParts, sites: Set[str]) -> list[AtlasRecord]:
    """Return the parts as soon as a read quorum for `sites` has replied, or raise `UnavailableError`."""
    key, deadline = get_researcher_key(request.researcher), time.monotonic() + _CATCH_UP_SECONDS
    replies = dict[str, messages.AtlasParts]()

    async def ask_server(link: ServerLink) -> None:
        with suppress(FedmatchError, TimeoutError):
            async with asyncio.timeout(_REPLY_SECONDS):
                reply = await link.connection.call(request)
            if isinstance(reply, messages.AtlasParts):
                replies[link.name] = reply

    def describe_gap() -> str | None:
        members = servers.members
        current = {name: r for name, r in replies.items() if r.membership_version == members.membership.version}
        return describe_part_gap(current, sites, members.placement.get_quorum_groups(key))

    while True:
        replies.clear()
        links = servers.list_holder_links(key)
        links = [link for link in links if link.server_status.version.protocol >= messages.NODE_VERSION.protocol]
        calls = {asyncio.create_task(ask_server(link)) for link in links}
        try:
            while (cause := describe_gap()) and calls:
                _, calls = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for call in calls:
                call.cancel()
        if cause is None:
            return list(dict.fromkeys(part for reply in replies.values() for part in reply.parts))
        if time.monotonic() > deadline:
            raise UnavailableError(cause)
        await asyncio.sleep(_RETRY_SECONDS)
