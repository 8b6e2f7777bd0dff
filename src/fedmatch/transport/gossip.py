"""Passes the newest list of servers between a server and a site or shard."""

import asyncio
import logging

from fedmatch.errors import FedmatchError
from fedmatch.protocol.messages import Membership, ServerStatus
from fedmatch.transport.connection import Connection
from fedmatch.transport.membership import MembershipStore

logger = logging.getLogger(__name__)


async def exchange_membership(store: MembershipStore, connection: Connection, status: ServerStatus) -> None:
    """If the server that has sent `status` has another membership than `store`, give both the newer one."""
    if status.membership_version in (None, store.membership.version):
        return
    try:
        if isinstance(reply := await connection.call(store.membership), Membership):
            await asyncio.to_thread(store.adopt_membership, reply)
    except (FedmatchError, OSError) as error:
        logger.error("cannot exchange or store the list of servers of %s: %s", connection.peer, error)
