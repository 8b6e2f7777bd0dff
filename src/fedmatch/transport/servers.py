"""Blocking requests to the servers of a node's configuration."""

import math
import time
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.pki.tls import create_client_context
from fedmatch.protocol import api
from fedmatch.protocol.messages import Message
from fedmatch.transport.config import load_node_config
from fedmatch.transport.https import ServerEndpoint

_Reply = TypeVar("_Reply")
_TIMEOUT_SECONDS = 4.0
_AVOIDANCE_SECONDS = 30.0
"""How long a server that gave no response is asked last."""
_MAX_THREAD_COUNT = 64
_ERROR_TYPES: dict[int, type[FedmatchError]] = {404: NotFoundError, api.HIDDEN_STATUS_CODE: PolicyError}


class ServerPool:
    """Thread-safe."""

    def __init__(self, directory: Path) -> None:
        config = load_node_config(directory)
        if not config.servers:
            raise InputError(f"the configuration in {directory} lists no servers")
        context = create_client_context(directory)
        self._endpoints = {server.name: ServerEndpoint(context, server, config.proxy) for server in config.servers}
        self.names = tuple(self._endpoints)
        self._failure_times: dict[str, float] = {}

    def is_avoided(self, server: str) -> bool:
        return time.monotonic() < self._failure_times.get(server, -math.inf) + _AVOIDANCE_SECONDS

    def post_request(
        self,
        server: str,
        request: Message,
        reply_type: type[_Reply],
        wait_seconds: float = 0.0,
        path: str = api.API_PATH,
    ) -> _Reply:
        try:
            status, data = self._endpoints[server].post_request(
                path, msgspec.msgpack.encode(request), timeout_seconds=_TIMEOUT_SECONDS + wait_seconds
            )
        except UnavailableError:
            self._failure_times[server] = time.monotonic()
            raise
        if status != 200:
            error_type = _ERROR_TYPES.get(status, UnavailableError if status >= 500 else InputError)
            raise error_type(data.decode(errors="replace"))
        self._failure_times.pop(server, None)
        return msgspec.msgpack.decode(data, type=reply_type)

    def broadcast_request(
        self, servers: Iterable[str], request: Message, reply_type: type[_Reply], path: str = api.API_PATH
    ) -> tuple[dict[str, _Reply], list[FedmatchError]]:
        """Post `request` to `servers` concurrently. Return the replies by server, and the errors of the others."""
        with ThreadPoolExecutor(_MAX_THREAD_COUNT) as executor:
            calls = {name: executor.submit(self.post_request, name, request, reply_type, 0.0, path) for name in servers}
        replies, errors = {}, []
        for server, call in calls.items():
            try:
                replies[server] = call.result()
            except FedmatchError as error:
                errors.append(error)
        return replies, errors


def combine_errors(errors: Collection[FedmatchError]) -> FedmatchError:
    """Return one error for those of several servers. Its cause is a `NotFoundError`, if any of them is one."""
    if final_error := next((e for e in errors if not isinstance(e, UnavailableError | NotFoundError)), None):
        return final_error
    missing = [error for error in errors if isinstance(error, NotFoundError)]
    error_type = NotFoundError if len(missing) == len(errors) else UnavailableError
    combined = error_type("; ".join(dict.fromkeys(map(str, errors))))
    combined.__cause__ = next(iter(missing), None)
    return combined
