"""Blocking requests to the consortium's servers."""

import math
import random
import ssl
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from numbers import Integral, Real
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.pki.credentials import load_credentials
from fedmatch.protocol import api
from fedmatch.protocol.messages import WITHDRAWALS_PATH, Membership, Message, Withdrawals, describe_upgrade
from fedmatch.protocol.placement import COPY_COUNT
from fedmatch.protocol.releases import is_unknown_kind_error
from fedmatch.protocol.subjects import check_reply_subject
from fedmatch.protocol.text import check_utf8
from fedmatch.transport.config import ServerAddress, load_node_config
from fedmatch.transport.https import ServerEndpoint
from fedmatch.transport.membership import MembershipStore
from fedmatch.transport.probes import PROBE_INTERVAL_SECONDS, ServerProbes
from fedmatch.transport.race import Race

_Reply = TypeVar("_Reply")
_TIMEOUT_SECONDS = 4.0
_AVOIDANCE_SECONDS = 30.0
"""How long a server that gave no response is asked last."""
_MIN_OVERDUE_SECONDS, _OVERDUE_FACTOR = 0.5, 3.0
"""A request is overdue after this time, or this multiple of the usual latency if that is longer."""
_LATENCY_WEIGHT = 0.25
"""The weight of the last reply in the usual latency."""
_CHECK_SECONDS = 0.25
"""The interval at which a long poll checks its server's probes."""
_LOAD_SECONDS, _MIN_STRAGGLER_SECONDS = 1.0, 0.05
_MAX_THREAD_COUNT = 64
_LOAD_REQUEST = api.GetLoad()
_ERROR_TYPES: dict[int, type[FedmatchError]] = {404: NotFoundError, api.HIDDEN_STATUS_CODE: PolicyError}


def _convert_scalar(value: object) -> object:
    if isinstance(value, str):
        return str(value)
    if isinstance(value, Real):
        return int(value) if isinstance(value, Integral) else float(value)
    raise InputError(f"an argument has the unsupported type {type(value).__name__}")


def encode_request(request: msgspec.Struct) -> bytes:
    """A caller's arguments may be NumPy scalars, which msgspec does not encode."""
    try:
        return msgspec.msgpack.encode(request, enc_hook=_convert_scalar)
    except UnicodeEncodeError as error:
        check_utf8(error.object)
        raise


class ServerPool:
    """Thread-safe."""

    def __init__(self, directory: Path, members: MembershipStore | None = None) -> None:
        config = load_node_config(directory)
        self.members = members or MembershipStore(directory, config)
        if not self.names:
            raise InputError(f"the configuration in {directory} lists no servers")
        self._credentials, self._proxy = load_credentials(directory), config.proxy
        self._endpoints: dict[ServerAddress, tuple[ssl.SSLContext, ServerEndpoint]] = {}
        self._other_addresses: dict[str, ServerAddress] = {}
        self._failure_times: dict[str, float] = {}
        self._latency_seconds = 0.0
        self._probes = ServerProbes()
        self._revocation_digests: dict[str, str] = {}
        """The digest of the lists that this node has adopted from each server. It may know of further revocations."""

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(self.members.addresses)

    def add_endpoint(self, address: ServerAddress) -> None:
        """Allow requests to `address` also while it is no member."""
        self._other_addresses.setdefault(address.name, address)

    def _get_endpoint(self, address: ServerAddress) -> ServerEndpoint:
        """A change of the certificate files discards the pooled connections."""
        self._credentials.refresh_files()
        context = self._credentials.client_context
        if address not in self._endpoints or self._endpoints[address][0] is not context:
            endpoint = ServerEndpoint(context, address, self._proxy, self._credentials.find_rejection)
            self._endpoints[address] = context, endpoint
        return self._endpoints[address][1]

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
        return self._post_request(server, request, reply_type, _TIMEOUT_SECONDS + wait_seconds, path)

    def _send_request(self, server: str, request: Message, timeout_seconds: float, path: str) -> tuple[int, bytes]:
        if not (address := self.members.addresses.get(server) or self._other_addresses.get(server)):
            raise UnavailableError(f"{server} is not a server of the consortium")
        revocation_digest = self._revocation_digests.get(server) or self._credentials.revocation_digest or "none"
        try:
            return self._get_endpoint(address).post_request(
                f"{path}?{api.MEMBERSHIP_PARAMETER}={self.members.membership.version}"
                f"&{api.SERVERS_PARAMETER}={self.members.placement.digest}"
                f"&{api.REVOCATIONS_PARAMETER}={revocation_digest}",
                encode_request(request),
                timeout_seconds=timeout_seconds,
            )
        except UnavailableError:
            self._failure_times[server] = time.monotonic()
            raise

    def _post_request(
        self, server: str, request: Message, reply_type: type[_Reply], timeout_seconds: float, path: str
    ) -> _Reply:
        start_time = time.monotonic()
        status, data = self._send_request(server, request, timeout_seconds, path)
        while status == api.OTHER_REVOCATIONS_STATUS_CODE:
            digest, lists = msgspec.msgpack.decode(data, type=tuple[str, list[bytes]])
            self._credentials.adopt_revocations(lists)
            self._revocation_digests[server] = digest
            status, data = self._send_request(server, request, timeout_seconds, path)
        if status == api.OUTDATED_MEMBERSHIP_STATUS_CODE:
            with suppress(OSError):  # A client with a read-only directory learns it again.
                self.members.adopt_membership(msgspec.msgpack.decode(data, type=Membership))
            raise UnavailableError("the consortium's servers have changed")
        if status == api.UNCONFIRMED_ABSENCE_STATUS_CODE:
            raise UnavailableError(text := data.decode(errors="replace")) from NotFoundError(text)
        if status == 400 and is_unknown_kind_error(data):
            raise UnavailableError(describe_upgrade(f"server {server}"))
        if status != 200:
            error_type = _ERROR_TYPES.get(status, UnavailableError if status >= 500 else InputError)
            raise error_type(data.decode(errors="replace"))
        if self._failure_times.get(server, math.inf) <= start_time:  # A reply to an abandoned request does not count.
            self._failure_times.pop(server, None)
        check_reply_subject(server, request, reply := msgspec.msgpack.decode(data, type=reply_type))
        return reply

    def post_in_turn(
        self,
        requests: Iterable[tuple[str, Message]],
        reply_type: type[_Reply],
        errors: list[FedmatchError],
        *,
        is_sufficient: Callable[[], bool] = bool,
        wait_seconds: float = 0.0,
        first_count: int = 1,
        tolerated_errors: tuple[type[FedmatchError], ...] = (UnavailableError, NotFoundError),
    ) -> Iterator[tuple[str, _Reply]]:
        """Yield the servers' replies as they arrive, add the `tolerated_errors` to `errors`, and raise any other.

        After the first `first_count`, the next of `requests` is taken once the earlier ones have ended or are overdue,
        so a slow server costs little more than a dead one. A long poll is also overdue once its server's probe is.
        The overdue ones are awaited unless `is_sufficient()`.
        """
        race, requests = Race[_Reply](is_concurrent=len(self.names) > 1), iter(requests)
        overdue_seconds = max(_MIN_OVERDUE_SECONDS, _OVERDUE_FACTOR * self._latency_seconds)
        common_seconds, count = 0.0, first_count
        """What another server has needed too, for example because it has waited for the same site."""
        due_times: dict[str, float] = {}
        try:
            while True:
                end_time = max(map(due_times.__getitem__, race.start_times), default=-math.inf) + common_seconds
                is_polling = wait_seconds > 0 and (check_time := time.monotonic() + _CHECK_SECONDS) < end_time
                ended = race.take_result(check_time if is_polling else end_time)
                if not ended and is_polling:
                    due_times |= dict.fromkeys(self._list_failing_servers(race.start_times, overdue_seconds), -math.inf)
                    continue
                if not ended and (started := list(islice(requests, count))):
                    for server, request in started:
                        due_times[server] = time.monotonic() + wait_seconds + overdue_seconds
                        race.start_call(server, partial(self.post_request, server, request, reply_type, wait_seconds))
                    count = 1
                    continue
                if not ended and (is_sufficient() or not (ended := race.take_result(None))):
                    return
                server, result, seconds = ended
                if isinstance(result, tolerated_errors):
                    errors.append(result)
                elif isinstance(result, Exception):
                    raise result
                else:
                    common_seconds = max(common_seconds, seconds - wait_seconds)
                    if not wait_seconds:
                        self._latency_seconds += _LATENCY_WEIGHT * (seconds - self._latency_seconds)
                    yield server, result
        finally:
            now = time.monotonic()
            self._failure_times |= {server: now for server in race.start_times if now >= due_times[server]}

    def _list_failing_servers(self, start_times: Mapping[str, float], overdue_seconds: float) -> list[str]:
        """Return the servers of long polls whose probe is overdue. A first poll that ends soon needs no probe."""
        min_time = time.monotonic() - (PROBE_INTERVAL_SECONDS if len(start_times) == 1 else 0.0)
        servers = (name for name, start_time in start_times.items() if start_time <= min_time or self.is_avoided(name))
        return [
            server
            for server in servers
            if self._probes.check_server(server, partial(self._read_load, server)) >= overdue_seconds
        ]

    def _read_load(self, server: str) -> int:
        return self.post_request(server, api.GetLoad(), int)

    def read_loads(self, servers: Iterable[str]) -> dict[str, int]:
        """Return the replies to `GetLoad`. A server that needs twice as long as the first to reply is left out."""
        race, loads, end_time = Race[int](is_concurrent=True), dict[str, int](), time.monotonic() + _LOAD_SECONDS
        for server in servers:
            race.start_call(server, partial(self._read_load, server))
        while ended := race.take_result(end_time):
            server, result, seconds = ended
            if isinstance(result, int):
                loads[server] = result
                end_time = min(end_time, time.monotonic() + max(seconds, self._latency_seconds, _MIN_STRAGGLER_SECONDS))
            elif not isinstance(result, FedmatchError):
                raise result
        return loads

    def broadcast_request(
        self,
        servers: Iterable[str],
        request: Message,
        reply_type: type[_Reply],
        path: str = api.API_PATH,
        timeout_seconds: float = _TIMEOUT_SECONDS,
    ) -> tuple[dict[str, _Reply], list[FedmatchError]]:
        """Post `request` to `servers` concurrently. Return the replies by server, and the errors of the others."""
        with ThreadPoolExecutor(_MAX_THREAD_COUNT) as executor:
            calls = {
                name: executor.submit(self._post_request, name, request, reply_type, timeout_seconds, path)
                for name in servers
            }
        replies, errors = {}, []
        for server, call in calls.items():
            try:
                replies[server] = call.result()
            except FedmatchError as error:
                errors.append(error)
        return replies, errors

    def broadcast_to_holders(
        self,
        key: str,
        request: Message,
        reply_type: type[_Reply],
        path: str,
        timeout_seconds: float = _TIMEOUT_SECONDS,
        is_sufficient: Callable[[Mapping[str, _Reply]], bool] = lambda replies: False,
    ) -> dict[str, _Reply]:
        """Return the replies of the holders of `key` to a site, by the newest membership that a server knows.

        A holder that has recently failed to respond is not asked if the others' replies are `is_sufficient`.
        """
        while True:
            placement = self.members.placement
            holders = placement.get_holders(key)
            avoided = frozenset(filter(self.is_avoided, holders))
            replies, _ = self.broadcast_request(holders - avoided, request, reply_type, path, timeout_seconds)
            if avoided and not is_sufficient(replies):
                replies |= self.broadcast_request(avoided, request, reply_type, path, timeout_seconds)[0]
            if not replies and self.members.placement is placement:
                self.fetch_membership(holders, Withdrawals(), WITHDRAWALS_PATH)
            if self.members.placement is placement:
                return replies

    def fetch_membership(
        self, absent_servers: Collection[str], request: Message = _LOAD_REQUEST, path: str = api.API_PATH
    ) -> None:
        """Ask other servers whether a change has removed `absent_servers`, none of which has answered.

        `request` is any read that this node's role allows. A server with a later membership replies with that instead.
        """
        others = sorted(set(self.names).difference(absent_servers), key=lambda s: (self.is_avoided(s), random.random()))
        self.broadcast_request(others[:COPY_COUNT], request, object, path)


def combine_errors(errors: Collection[FedmatchError]) -> FedmatchError:
    """Return one error for those of several servers. Its cause is a `NotFoundError`, if any of them is or has one."""
    if final_error := next((e for e in errors if not isinstance(e, UnavailableError | NotFoundError)), None):
        return final_error
    missing = [error for error in errors if isinstance(error, NotFoundError)]
    error_type = NotFoundError if len(missing) == len(errors) else UnavailableError
    combined = error_type("; ".join(dict.fromkeys(map(str, errors))))
    causes = (error.__cause__ for error in errors if isinstance(error.__cause__, NotFoundError))
    combined.__cause__ = next(iter((*missing, *causes)), None)
    return combined
