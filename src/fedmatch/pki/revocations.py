"""The revocations that a directory knows of. They only accumulate.

Each list is also kept as crl-DIGEST.pem, which a copy of older files over the directory does not replace.
"""

import hashlib
import logging
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from fedmatch.errors import InputError, is_transient_error
from fedmatch.pki.certificates import PUBLIC_FILE_MODE, read_crl
from fedmatch.pki.identity import CRL_FILE
from fedmatch.storage.files import write_file

logger = logging.getLogger(__name__)

_DIGEST_LENGTH = 16
_RENEWAL_BITS = 64


def get_serial_prefix(serial_number: int) -> int:
    """Return the bits that a certificate shares with its renewals. A revocation covers all certificates with them.

    It therefore includes the renewals that are unknown to a CA which was restored from a backup.
    """
    return serial_number >> _RENEWAL_BITS


def create_renewal_serial_number(serial_number: int) -> int:
    return get_serial_prefix(serial_number) << _RENEWAL_BITS | x509.random_serial_number() % (1 << _RENEWAL_BITS)


def collect_serial_prefixes(entries: Iterable[x509.RevokedCertificate]) -> frozenset[int]:
    return frozenset(get_serial_prefix(entry.serial_number) for entry in entries)


def read_crls(directory: Path, ca_certificate: x509.Certificate) -> list[x509.CertificateRevocationList]:
    """Return the installed and the retained lists in `directory`, without invalid files."""
    crls = []
    for path in (*directory.glob(CRL_FILE), *directory.glob(f"crl-{'[0-9a-f]' * _DIGEST_LENGTH}.pem")):
        try:
            crls.append(read_crl(path, ca_certificate))
        except InputError as error:
            if is_transient_error(error.__cause__ or error):
                raise
            logger.warning("%s", error)
    return crls


def read_revocations(directory: Path, ca_certificate: x509.Certificate) -> list[x509.RevokedCertificate]:
    return [entry for crl in read_crls(directory, ca_certificate) for entry in crl]


def retain_crl(directory: Path, crl: x509.CertificateRevocationList) -> None:
    """Store `crl` in `directory` under a name that no other list has."""
    data = crl.public_bytes(Encoding.PEM)
    path = directory / f"crl-{hashlib.sha256(data).hexdigest()[:_DIGEST_LENGTH]}.pem"
    if len(crl) and not (path.exists() and path.read_bytes() == data):
        write_file(path, data, mode=PUBLIC_FILE_MODE)
