"""Passes the newest list of servers between a server and a site or shard."""

import asyncio
import logging
from contextlib import suppress

from fedmatch.errors import FedmatchError
from fedmatch.protocol.messages import Membership, ServerStatus
from fedmatch.transport.connection import Connection
from fedmatch.transport.membership import MembershipStore

logger = logging.getLogger(__name__)
_RETRY_SECONDS = 1.0


async def exchange_membership(store: MembershipStore, connection: Connection, status: ServerStatus) -> None:
    """If the server that has sent `status` has another membership than `store`, give both the newer one."""
    if status.membership_version in (None, store.membership.version):
        return
    try:
        if isinstance(reply := await connection.call(store.membership), Membership):
            await asyncio.to_thread(store.adopt_membership, reply)
    except (FedmatchError, OSError) as error:
        logger.error("cannot exchange or store the list of servers of %s: %s", connection.peer, error)


async def store_membership(store: MembershipStore) -> None:
    """Repeat a failed write of the membership, without which a restarted node may know only removed servers."""
    while True:
        with suppress(OSError):
            return await asyncio.to_thread(store.adopt_membership, store.membership)
        await asyncio.sleep(_RETRY_SECONDS)
