"""Runs a recorded node whose messages a test can hold, so that a fault hits a chosen point of a round.

While the node directory has the file `hold-request` or `hold-reply`, received messages wait before or after they are
handled. The file names their type and the first round index to hold. Heartbeats continue.
"""

import asyncio
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

from fedmatch.storage.files import write_file
from fedmatch.transport.connection import Connection
from tests.faults import recorder

HELD_FILE_NAME = "held-messages"
"""Has a line with the run id and the sender of each message that was held."""


def list_held_messages(directory):
    """Return the run id and the sender of each message of the last `hold_messages`."""
    return [line.split() for line in (directory / HELD_FILE_NAME).read_text().split("\n")[:-1]]


@contextmanager
def hold_messages(directory, stage, message_type, first_round_index=1):
    """Hold each `message_type` at `stage`, "request" or "reply". Yields a function that lists the held runs."""
    path = directory / f"hold-{stage}"
    (directory / HELD_FILE_NAME).write_text("")
    write_file(path, f"{message_type} {first_round_index}".encode())
    try:
        yield lambda: [run_id for run_id, _ in list_held_messages(directory)]
    finally:
        path.unlink()


async def wait_while_held(path, message, sender):
    position = getattr(message, "position", None)

    def is_held():
        with suppress(FileNotFoundError):
            message_type, first_round_index = path.read_text().split()
            is_due = position is None or position.round_index >= int(first_round_index)
            return message_type == type(message).__name__ and is_due
        return False

    if position is not None and is_held():
        with path.with_name(HELD_FILE_NAME).open("a") as file:
            print(position.run_id, sender, file=file)
    while is_held():
        await asyncio.sleep(0.02)


def install_gate():
    directory, serve = Path(sys.argv[-1]), Connection.serve

    async def serve_with_gate(connection, handle):
        async def handle_with_gate(connection, message):
            await wait_while_held(directory / "hold-request", message, connection.peer.name)
            reply = await handle(connection, message)
            await wait_while_held(directory / "hold-reply", message, connection.peer.name)
            return reply

        await serve(connection, handle_with_gate)

    Connection.serve = serve_with_gate


if __name__ == "__main__":
    install_gate()
    recorder.main()
