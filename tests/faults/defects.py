"""Defects that can be planted in the servers, to show that the checks find them."""

import asyncio

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Merged
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import RunCommand

DEFECTS_FILE_NAME = "planted-defects"


def ignore_cancellations(api_class):
    """Reply to a cancellation as if it had been stored, and drop it."""
    command_run = api_class._command_run

    async def drop_cancellation(self, researcher, signed_command, deadline):
        command = msgspec.msgpack.decode(signed_command.body, type=RunCommand)
        if command.action != "cancel":
            return await command_run(self, researcher, signed_command, deadline)
        record = await self._find_record(researcher, command.run_id)
        status = self._get_confirmation(await self._read_record(record, deadline))
        return msgspec.structs.replace(status, is_cancel_requested=True)

    async def refuse_request(*_):
        raise UnavailableError("the cancellation was not stored")

    api_class._command_run, api_class._cancel_without_sites = drop_cancellation, refuse_request


def confirm_without_site(_api_class):
    """Confirm a request while its copy is still on the way to the sites."""
    from fedmatch.server.exchanges import RecordExchanger

    store_at_site, tasks = RecordExchanger._store_at_site, set()

    async def store_in_background(*arguments):
        tasks.add(task := asyncio.create_task(store_at_site(*arguments)))
        task.add_done_callback(tasks.discard)
        return Merged(arguments[-1])

    RecordExchanger._store_at_site = store_in_background


def skip_record_copies(_api_class):
    """Copy nothing to the new holders in a change of servers."""
    Placement.get_copy_targets = lambda *_: frozenset()


DEFECTS = {
    "ignore-cancellations": ignore_cancellations,
    "confirm-without-site": confirm_without_site,
    "skip-record-copies": skip_record_copies,
}


def plant_defects(directory):
    """Plant the defects that the node directory lists."""
    if (path := directory / DEFECTS_FILE_NAME).exists():
        from fedmatch.server.api import ResearcherApi

        for name in path.read_text().split():
            DEFECTS[name](ResearcherApi)
