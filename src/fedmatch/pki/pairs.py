"""Two directories whose keys trust only each other. No authority can add a third, and deleting one revokes the pair."""

import ssl
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import NameOID

from fedmatch.errors import InputError
from fedmatch.pki.identity import CERTIFICATE_FILE, KEY_FILE
from fedmatch.storage.files import create_directory, write_file

PEER_FILE = "peer.pem"
_START_TIME, _EXPIRY_TIME = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
"""RFC 5280 defines the latter as no expiry."""


def _create_certificate(key: Ed25519PrivateKey) -> bytes:
    serial_number = x509.random_serial_number()
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"{serial_number:x}")])
    builder = x509.CertificateBuilder(name, name, key.public_key(), serial_number, _START_TIME, _EXPIRY_TIME)
    builder = builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
    return builder.sign(key, None).public_bytes(Encoding.PEM)


def create_pair(first_directory: Path, second_directory: Path) -> None:
    create_directory(first_directory)
    create_directory(second_directory)
    for directory, peer_directory in ((first_directory, second_directory), (second_directory, first_directory)):
        certificate = _create_certificate(key := Ed25519PrivateKey.generate())
        write_file(directory / KEY_FILE, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        write_file(directory / CERTIFICATE_FILE, certificate)
        write_file(peer_directory / PEER_FILE, certificate)


def create_pair_context(directory: Path, *, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version, context.check_hostname = ssl.TLSVersion.TLSv1_3, False
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(directory / PEER_FILE)
        context.load_cert_chain(directory / CERTIFICATE_FILE, directory / KEY_FILE)
    except OSError as error:
        raise InputError(
            f"cannot load {KEY_FILE}, {CERTIFICATE_FILE} and {PEER_FILE} in {directory}: {error}"
        ) from error
    return context
