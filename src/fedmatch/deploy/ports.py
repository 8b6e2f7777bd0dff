"""Selects the ports of a local cluster, and keeps other clusters from selecting them before its servers listen."""

import errno
import random
import socket
import weakref

from fedmatch.errors import UnavailableError

HOST = "127.0.0.1"
_PORTS = range(20_000, 32_000)
"""These ports are below Linux's ephemeral ports, so that no outgoing connection takes the port of a server that is
restarting.
"""


class PortReservations:
    """Each port stays reserved until this object is freed.

    On Linux, a bound socket with SO_REUSEADDR that does not listen excludes only the sockets without that option. A
    server sets it before it binds, and a reservation afterwards.
    """

    def reserve_port(self) -> int:
        reservation = socket.socket()
        weakref.finalize(self, reservation.close)
        for port in random.SystemRandom().sample(_PORTS, len(_PORTS)):
            try:
                reservation.bind((HOST, port))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return port
        raise UnavailableError(f"no port from {_PORTS.start} to {_PORTS.stop - 1} is free")
