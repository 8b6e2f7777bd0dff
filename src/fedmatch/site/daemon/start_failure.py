"""Tells the servers why a site cannot open its storage, so that the status of its runs has the cause."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from fedmatch.protocol import messages
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.site.daemon.links import SERVER_LINK
from fedmatch.site.governance.egress import check_control_message
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.transport.connection import Connection
from fedmatch.transport.endpoints import DialLimiter, maintain_connection
from fedmatch.transport.membership import MembershipStore

_Site = TypeVar("_Site")


async def open_storage(layout: SiteLayout, create_site: Callable[[], _Site]) -> _Site:
    """Call `create_site` until it does not raise `LedgerError`. Meanwhile the servers count the site as absent."""
    try:
        return create_site()
    except LedgerError as error:
        check_control_message(failure := messages.StartFailure(str(error)))

    async def report_failure(connection: Connection) -> None:
        is_closed = asyncio.Event()

        async def handle_message(_: Connection, message: messages.ServerToSite) -> messages.Rejected | None:
            if isinstance(message, messages.ServerStatus) and message.version >= messages.NODE_VERSION:
                connection.notify(failure)
            elif isinstance(message, messages.Pull):  # The server would log and repeat a rejected one every second.
                await is_closed.wait()
            return messages.Rejected("unavailable", failure.reason)

        try:
            await connection.serve(handle_message)
        finally:
            is_closed.set()

    directory, proxy, limiter = layout.directory, layout.config.proxy, DialLimiter()
    dials = [
        asyncio.create_task(
            maintain_connection(directory, [address], messages.SITE_PATH, SERVER_LINK, report_failure, proxy, limiter)
        )
        for address in MembershipStore(directory, layout.config).addresses.values()
    ]
    try:
        return await Ledger.retry_until_available(create_site)
    finally:
        for dial in dials:
            dial.cancel()
