"""Signatures that prove a message's author to nodes that have no connection to that author."""

from functools import lru_cache
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from fedmatch.errors import FedmatchError, InputError
from fedmatch.pki.authority import CA_KEY_FILE
from fedmatch.pki.certificates import (
    get_identity,
    get_public_key,
    is_issued_by,
    read_certificate,
    read_private_key,
)
from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, Identity
from fedmatch.pki.tls import PeerCertificate
from fedmatch.protocol.signatures import SIGNATURE_PREFIX


class SignatureError(FedmatchError):
    """A signature or its certificate is invalid."""


def read_identity(directory: Path) -> Identity:
    """Return the name and role of the node in `directory`."""
    return get_identity(read_certificate(directory / CERTIFICATE_FILE))


def sign_message(directory: Path, data: bytes) -> tuple[bytes, bytes]:
    """Return the DER certificate of the node in `directory` and its deterministic signature of `data`.

    While the files do not belong together, as during a key replacement, this uses the last pair that did.
    """
    certificate, key = load_credentials(directory).key_pair
    return certificate.public_bytes(Encoding.DER), key.sign(SIGNATURE_PREFIX + data)


def sign_as_authority(authority_directory: Path, data: bytes) -> bytes:
    return read_private_key(authority_directory / CA_KEY_FILE).sign(SIGNATURE_PREFIX + data)


def verify_authority_signature(directory: Path, data: bytes, signature: bytes) -> None:
    """Raise SignatureError unless the CA of the node in `directory` has signed `data`."""
    try:
        get_public_key(read_certificate(directory / CA_FILE)).verify(signature, SIGNATURE_PREFIX + data)
    except InvalidSignature as error:
        raise SignatureError("the message was not signed by this consortium's CA") from error


@lru_cache(maxsize=1024)
def _verify_certificate(data: bytes, ca_certificate: x509.Certificate) -> tuple[Ed25519PublicKey, PeerCertificate]:
    """One researcher signs many runs. Revocation and expiry are not checked here."""
    certificate = x509.load_der_x509_certificate(data)
    if not is_issued_by(certificate, ca_certificate):
        raise SignatureError("the signer's certificate was not issued by this consortium's CA")
    expiry_timestamp = certificate.not_valid_after_utc.timestamp()
    signer = PeerCertificate(get_identity(certificate), certificate.serial_number, expiry_timestamp)
    return get_public_key(certificate), signer


class SignatureVerifier:
    """Verifies signatures against the CA and the current revocation list in a node directory."""

    def __init__(self, directory: Path) -> None:
        self._credentials = load_credentials(directory)

    def verify(
        self, data: bytes, certificate_der: bytes, signature: bytes, *, require_current: bool = True
    ) -> Identity:
        """Return the identity that signed `data`, or raise SignatureError.

        `require_current=False` accepts an expired or revoked certificate, for the records of old runs.
        """
        signer = self.verify_signer(data, certificate_der, signature)
        if require_current and (rejection := self._credentials.find_rejection(signer)):
            raise SignatureError(rejection)
        return signer.identity

    def verify_signer(self, data: bytes, certificate_der: bytes, signature: bytes) -> PeerCertificate:
        """Return the certificate that signed `data`, which may be expired or revoked, or raise SignatureError."""
        self._credentials.refresh_files()
        try:
            key, signer = _verify_certificate(certificate_der, self._credentials.ca_certificate)
            key.verify(signature, SIGNATURE_PREFIX + data)
        except (ValueError, x509.InvalidVersion, InputError) as error:
            raise SignatureError("the signer's certificate is malformed") from error
        except InvalidSignature as error:
            raise SignatureError(f"the signature of {signer.identity} does not match the message") from error
        return signer
