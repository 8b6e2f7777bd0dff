"""The servers of the consortium, as far as one node knows.

They are those of node.toml until the operator first changes them. From then on, the node keeps the newest signed list
that a peer has passed on in servers.toml.
"""

import threading
import zlib
from pathlib import Path
from typing import Literal

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.messages import Membership
from fedmatch.protocol.placement import Placement
from fedmatch.storage.files import write_file
from fedmatch.transport.config import NodeConfig, ServerAddress, load_node_config

MEMBERSHIP_FILE = "servers.toml"


class _MembershipFile(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    membership: Membership
    crc32: int | None = None
    """Release 0.3.0 wrote none. The signature cannot serve as a checksum, because the CA may have been replaced."""

    def __post_init__(self) -> None:
        if self.crc32 not in (None, _compute_checksum(self.membership)):
            raise ValueError("the content does not match crc32")


def _compute_checksum(membership: Membership) -> int:
    return zlib.crc32(membership.encode_body() + membership.signature)


class MembershipStore:
    """Thread-safe. `membership` has version 0 and no servers while node.toml applies."""

    def __init__(self, directory: Path, config: NodeConfig) -> None:
        self.directory, self._path = directory, directory / MEMBERSHIP_FILE
        self._configured = {server.name: server for server in config.servers}
        self._lock = threading.Lock()
        self.addresses = self._configured
        """The addresses by name.

        An address in node.toml takes precedence, because a node may reach a server through a gateway.
        """
        self.placement, self.membership = Placement(self._configured), Membership()
        if self._path.exists():
            try:
                self._set_membership(msgspec.toml.decode(self._path.read_bytes(), type=_MembershipFile).membership)
            except (OSError, ValueError, msgspec.DecodeError) as error:
                raise InputError(f"cannot load {self._path}: {error}; copy it from another node") from error
        self._stored_version = self.membership.version

    def _set_membership(self, membership: Membership) -> None:
        urls = membership.previous_servers | membership.servers
        self.addresses = {name: self._configured.get(name) or ServerAddress(name, url) for name, url in urls.items()}
        placement = Placement(membership.servers, membership.previous_servers, membership.lost_servers)
        self.placement, self.membership = placement, membership

    def is_newer(self, membership: Membership) -> bool:
        """Return whether `membership` replaces the current one. Raise `SignatureError` unless the CA has signed it."""
        if membership.version <= self.membership.version:
            return False
        from fedmatch.pki.signatures import verify_authority_signature  # Slow to import, and a client rarely needs it.

        verify_authority_signature(self.directory, membership.encode_body(), membership.signature)
        return True

    def adopt_membership(self, membership: Membership) -> None:
        """Use `membership` if it is newer. After an `OSError` it is in use, but not stored."""
        with self._lock:
            if self.is_newer(membership):
                self._set_membership(membership)
            if self._stored_version < self.membership.version:
                content = _MembershipFile(1, self.membership, _compute_checksum(self.membership))
                write_file(self._path, msgspec.toml.encode(content))
                self._stored_version = self.membership.version


def read_server_names(directory: Path) -> list[str]:
    return list(MembershipStore(directory, load_node_config(directory)).addresses)
