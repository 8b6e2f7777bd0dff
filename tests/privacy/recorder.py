"""Runs an unmodified server and appends each of its calls, with the reply, to a file.

python -m tests.privacy.recorder FILE server --directory NODE_DIRECTORY
"""

import sys
from pathlib import Path

import msgspec

from fedmatch.cli.main import main as run_fedmatch
from fedmatch.transport.connection import Connection


def main():
    path, call = Path(sys.argv.pop(1)), Connection.call

    async def record_call(connection, message, rank=0):
        reply = await call(connection, message, rank)
        payload = msgspec.msgpack.encode((connection.peer.name, message, reply))
        with path.open("ab") as file:
            file.write(len(payload).to_bytes(4, "little") + payload)
        return reply

    Connection.call = record_call
    run_fedmatch()


if __name__ == "__main__":
    main()
