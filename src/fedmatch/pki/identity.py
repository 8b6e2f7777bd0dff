"""The name and role that a certificate gives to a node, and the files of a node directory."""

import re
from typing import Literal, NamedTuple, cast, get_args

from fedmatch.errors import InputError

CA_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"
CRL_FILE = "crl.pem"

NAME_PATTERN = "[a-z0-9][a-z0-9-]{0,62}"

Role = Literal["site", "server", "shard", "researcher"]
ROLES: tuple[Role, ...] = get_args(Role)


class Identity(NamedTuple):
    """A certificate's common name and organizational unit."""

    name: str
    role: Role

    def __str__(self) -> str:
        return f"{self.role} {self.name}"


def validate_name(name: str) -> None:
    """Raise InputError unless `name` is a valid node name."""
    if not re.fullmatch(NAME_PATTERN, name):
        raise InputError(f"node name {name!r} must match {NAME_PATTERN}")


def parse_identity(name: str, role: str) -> Identity:
    """Return the identity with `name` and `role`; raise InputError if either is invalid."""
    validate_name(name)
    if role not in ROLES:
        raise InputError(f"role {role!r} must be one of {', '.join(ROLES)}")
    return Identity(name, cast(Role, role))
