"""Pickled objects on a socket pair between a site process and one of its workers."""

import pickle
import socket
import weakref
from typing import Any

HEARTBEAT_SECONDS = 1.0
_HEADER_BYTES = 8


class Channel:
    """Closes its socket when it is freed. Every method raises `OSError` once the other end is closed.

    `multiprocessing.Pipe` would release and regain the GIL for each 200 KB of a message.
    """

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        weakref.finalize(self, connection.close)

    def send_object(self, value: object) -> None:
        data = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        self.socket.sendall(len(data).to_bytes(_HEADER_BYTES) + data)

    def receive_object(self) -> Any:
        return pickle.loads(self._receive_bytes(int.from_bytes(self._receive_bytes(_HEADER_BYTES))))

    def _receive_bytes(self, byte_count: int) -> bytes:
        data = b""
        while len(data) < byte_count:
            if not (part := self.socket.recv(byte_count - len(data), socket.MSG_WAITALL)):
                raise ConnectionResetError("the channel is closed")
            data += part
        return data
