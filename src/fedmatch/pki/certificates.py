"""Reading of keys, certificates and revocation lists."""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import NameOID

from fedmatch.errors import InputError
from fedmatch.pki.identity import Identity, parse_identity

T = TypeVar("T")
PUBLIC_FILE_MODE = 0o644


def read_pem(path: Path, parse: Callable[[bytes], T], description: str) -> T:
    """Return `parse` of the content of `path`; raise InputError if the file does not hold `description`."""
    try:
        return parse(path.read_bytes())
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"{path} does not hold {description} in PEM format") from error


def read_certificate(path: Path) -> x509.Certificate:
    return read_pem(path, x509.load_pem_x509_certificate, "a certificate")


def read_signing_request(path: Path) -> x509.CertificateSigningRequest:
    return read_pem(path, x509.load_pem_x509_csr, "a signing request")


def read_private_key(path: Path) -> Ed25519PrivateKey:
    key = read_pem(path, lambda data: serialization.load_pem_private_key(data, None), "an unencrypted private key")
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"{path} must hold an Ed25519 key")
    return key


def read_crl(path: Path, ca_certificate: x509.Certificate) -> x509.CertificateRevocationList:
    """Read the revocation list in `path`; raise InputError unless the CA of `ca_certificate` signed it."""
    crl = read_pem(path, x509.load_pem_x509_crl, "a revocation list")
    if not crl.is_signature_valid(get_public_key(ca_certificate)):
        raise InputError(f"the revocation list in {path} was not signed by this node's CA")
    return crl


def get_public_key(document: x509.Certificate | x509.CertificateSigningRequest) -> Ed25519PublicKey:
    key = document.public_key()
    if not isinstance(key, Ed25519PublicKey):
        raise InputError(f"the key of {document.subject.rfc4514_string()!r} must be an Ed25519 key")
    return key


def get_identity(document: x509.Certificate | x509.CertificateSigningRequest) -> Identity:
    subject = {attribute.oid: str(attribute.value) for attribute in document.subject}
    return parse_identity(subject.get(NameOID.COMMON_NAME, ""), subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME, ""))


def compute_key_fingerprint(document: x509.Certificate | x509.CertificateSigningRequest) -> str:
    """Return the SHA-256 digest of the public key, which two parties compare over a separate channel."""
    return hashlib.sha256(get_public_key(document).public_bytes_raw()).hexdigest()


def is_issued_by(certificate: x509.Certificate, ca_certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(ca_certificate)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True
