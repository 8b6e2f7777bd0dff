"""Mutual TLS contexts and the identity of a TLS peer. Imports only the standard library, to keep the client fast."""

import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE, Identity, parse_identity


class PeerCertificate(NamedTuple):
    """The fields of a verified certificate that are checked again after the handshake."""

    identity: Identity
    serial_number: int
    expiry_timestamp: float


FindRejection = Callable[[PeerCertificate], str | None]


def create_client_context(directory: Path) -> ssl.SSLContext:
    """Create the context with which the node in `directory` dials. The caller must call `verify_peer`."""
    return _configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), directory)


def create_server_context(directory: Path) -> ssl.SSLContext:
    """Create the context with which the node in `directory` listens."""
    context = _configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), directory)
    # A resumed session would skip certificate verification.
    context.num_tickets = 0
    return context


def _configure_context(context: ssl.SSLContext, directory: Path) -> ssl.SSLContext:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF | ssl.VERIFY_X509_STRICT
    for file_name in (CA_FILE, CRL_FILE):
        try:
            context.load_verify_locations(directory / file_name)
        except OSError as error:
            raise InputError(f"cannot load {directory / file_name}: {error}") from error
    try:
        context.load_cert_chain(directory / CERTIFICATE_FILE, directory / KEY_FILE)
    except OSError as error:
        raise InputError(f"cannot load {CERTIFICATE_FILE} and {KEY_FILE} from {directory}: {error}") from error
    return context


def get_peer_certificate(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> PeerCertificate:
    """Return the certificate that the peer presented in the completed handshake of `ssl_object`."""
    fields: Any = ssl_object.getpeercert()
    subject = dict(attribute for attributes in fields["subject"] for attribute in attributes)
    return PeerCertificate(
        parse_identity(subject.get("commonName", ""), subject.get("organizationalUnitName", "")),
        int(fields["serialNumber"], 16),
        ssl.cert_time_to_seconds(fields["notAfter"]),
    )


def verify_peer(
    ssl_object: ssl.SSLObject | ssl.SSLSocket, expected: Identity, find_rejection: FindRejection
) -> PeerCertificate:
    """Return the peer's certificate; raise UnavailableError unless it is valid and has the `expected` identity."""
    certificate = get_peer_certificate(ssl_object)
    if (identity := certificate.identity) != expected:
        raise UnavailableError(f"expected {expected}, but the peer's certificate identifies {identity}")
    if rejection := find_rejection(certificate):
        raise UnavailableError(rejection)
    return certificate
