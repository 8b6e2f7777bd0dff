"""A node's TLS contexts and revocation list, reloaded when their files are replaced."""

import functools
import logging
import os
import ssl
import time
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.pki.certificates import get_identity, read_certificate, read_crl, read_private_key
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE
from fedmatch.pki.tls import PeerCertificate, create_client_context, create_server_context

logger = logging.getLogger(__name__)


class Credentials:
    """The last valid content of a node directory's certificate files."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._paths = [str(directory / name) for name in (CA_FILE, CERTIFICATE_FILE, KEY_FILE, CRL_FILE)]
        self._file_versions = self._get_file_versions()
        self._refresh_time = time.monotonic()
        self._load_files()

    def refresh_files(self, max_age_seconds: float = 0.0) -> None:
        """Reload changed files, unless they were checked in the last `max_age_seconds`."""
        now = time.monotonic()
        if now - self._refresh_time < max_age_seconds:
            return
        self._refresh_time = now
        file_versions = self._get_file_versions()
        if file_versions == self._file_versions:
            return
        try:
            self._load_files()
        except InputError as error:
            logger.error("keeping the previous certificate files: %s", error)
            if isinstance(error.__cause__, OSError) and not isinstance(error.__cause__, ssl.SSLError):
                return  # An I/O error such as EMFILE can end without a change to the files, so retry it.
        else:
            logger.info("reloaded the certificate files")
        self._file_versions = file_versions

    def find_rejection(self, certificate: PeerCertificate) -> str | None:
        """Return the reason why `certificate` is no longer valid, or None."""
        if certificate.serial_number in self._revoked_serial_numbers:
            return f"the certificate of {certificate.identity} is revoked"
        if certificate.expiry_timestamp < time.time():
            return f"the certificate of {certificate.identity} has expired"
        return None

    def _get_file_versions(self) -> list[tuple[int, int, int]] | None:
        try:
            statuses = list(map(os.stat, self._paths))
        except OSError:
            return None
        return [(status.st_ino, status.st_ctime_ns, status.st_size) for status in statuses]

    def _load_files(self) -> None:
        ca_certificate = read_certificate(self._directory / CA_FILE)
        crl = read_crl(self._directory / CRL_FILE, ca_certificate)
        contexts = create_client_context(self._directory), create_server_context(self._directory)
        certificate = read_certificate(self._directory / CERTIFICATE_FILE)
        key = read_private_key(self._directory / KEY_FILE)
        if certificate.public_key() != key.public_key():  # A file was replaced after the contexts had read it.
            raise InputError(f"{self._directory / CERTIFICATE_FILE} does not certify the key in {KEY_FILE}")
        self.identity, self.key_pair = get_identity(certificate), (certificate, key)
        self.client_context, self.server_context = contexts
        self.ca_certificate = ca_certificate
        self._revoked_serial_numbers = frozenset(entry.serial_number for entry in crl)


_get_shared_credentials = functools.cache(Credentials)


def load_credentials(directory: Path) -> Credentials:
    """Return the up-to-date credentials in `directory`, which all of a process's connections share."""
    credentials = _get_shared_credentials(directory.absolute())
    credentials.refresh_files()
    return credentials
