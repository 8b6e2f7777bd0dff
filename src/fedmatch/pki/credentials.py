"""A node's TLS contexts and revocation list, reloaded when their files are replaced."""

import functools
import hashlib
import logging
import math
import ssl
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from fedmatch.errors import InputError
from fedmatch.pki.certificates import get_identity, get_public_key, read_certificate, read_crl, read_private_key
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE
from fedmatch.pki.revocations import get_serial_prefix, read_crls, retain_crl
from fedmatch.pki.tls import PeerCertificate, create_client_context, create_server_context

logger = logging.getLogger(__name__)


class Credentials:
    """The last valid content of a node directory's certificate files, and every revocation that it has had."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._paths = [directory / name for name in (CA_FILE, CERTIFICATE_FILE, KEY_FILE, CRL_FILE)]
        self._file_versions = list(map(_get_file_version, self._paths))
        self._reload_lock = threading.Lock()
        self._revocation_timestamps: dict[int, float] = {}
        """The revocation times by serial prefix."""
        self.revocation_lists: tuple[bytes, ...] = ()
        """Lists in DER format that together have all these revocations, for the node's peers."""
        self.revocation_digest = ""
        """Equal at two nodes that know of the same revocations; empty if there is none."""
        self.ca_certificate: x509.Certificate = read_certificate(directory / CA_FILE)
        self._refresh_time = time.monotonic()
        self._load_files()

    def refresh_files(self, max_age_seconds: float = 0.0) -> None:
        """Reload changed files, unless they were checked in the last `max_age_seconds`."""
        now = time.monotonic()
        if now - self._refresh_time < max_age_seconds:
            return
        self._refresh_time = now
        if list(map(_get_file_version, self._paths)) != self._file_versions:
            with self._reload_lock:
                self._reload_files()

    def _reload_files(self) -> None:
        file_versions = list(map(_get_file_version, self._paths))
        try:
            self._load_files()
        except InputError as error:
            logger.error("keeping the previous certificate files: %s", error)
            if isinstance(error.__cause__, OSError) and not isinstance(error.__cause__, ssl.SSLError):
                return  # An I/O error such as EMFILE can end without a change to the files, so retry it.
        else:
            logger.info("reloaded the certificate files")
        self._file_versions = file_versions

    def is_revoked(self, serial_number: int, timestamp: float = math.inf) -> bool:
        """Return whether the CA had revoked `serial_number` by the Unix time `timestamp`."""
        revocation_timestamp = self._revocation_timestamps.get(get_serial_prefix(serial_number))
        return revocation_timestamp is not None and revocation_timestamp <= timestamp

    def find_rejection(self, certificate: PeerCertificate, timestamp: float | None = None) -> str | None:
        """Return why `certificate` is no longer valid, or None. Its expiry is compared with `timestamp`, or now."""
        if self.is_revoked(certificate.serial_number):
            return f"the certificate of {certificate.identity} is revoked"
        if certificate.expiry_timestamp < (time.time() if timestamp is None else timestamp):
            return f"the certificate of {certificate.identity} has expired"
        return None

    def adopt_revocations(self, lists: Iterable[bytes]) -> None:
        """Apply and retain a peer's `revocation_lists`. Raise `InputError` unless this node's CA has signed them."""
        try:
            crls = [x509.load_der_x509_crl(data) for data in lists if data not in self.revocation_lists]
        except (ValueError, x509.InvalidVersion) as error:
            raise InputError("the peer's revocation list is malformed") from error
        if not all(crl.is_signature_valid(get_public_key(self.ca_certificate)) for crl in crls):
            raise InputError("the peer's revocation list was not signed by this node's CA")
        with self._reload_lock:
            for crl in self._add_revocations(crls):
                logger.info("adopted a peer's revocation list with %d certificate(s)", len(crl))
                try:
                    retain_crl(self._directory, crl)
                except OSError as error:  # The peers send it to the next process again.
                    logger.warning("cannot store the revocation list in %s: %s", self._directory, error.strerror)

    def _add_revocations(self, crls: list[x509.CertificateRevocationList]) -> list[x509.CertificateRevocationList]:
        """Return those of `crls` that have a further or an earlier revocation."""
        known = list(map(x509.load_der_x509_crl, self.revocation_lists))
        timestamps, needed = dict[int, float](), {}
        for crl in sorted(known + crls, key=len, reverse=True):
            data = crl.public_bytes(Encoding.DER)
            for entry in crl:
                prefix, timestamp = get_serial_prefix(entry.serial_number), entry.revocation_date_utc.timestamp()
                if timestamp < timestamps.get(prefix, math.inf):
                    timestamps[prefix], needed[data] = timestamp, crl
        if timestamps:
            self._revocation_timestamps, self.revocation_lists = timestamps, tuple(needed)
            self.revocation_digest = hashlib.sha256(repr(sorted(timestamps)).encode()).hexdigest()
        return [crl for crl in needed.values() if crl not in known]

    def _load_revocations(self) -> None:
        self._add_revocations(read_crls(self._directory, self.ca_certificate))
        with suppress(InputError, OSError):  # The list may be invalid, or the directory read-only.
            retain_crl(self._directory, read_crl(self._directory / CRL_FILE, self.ca_certificate))

    def _load_files(self) -> None:
        self._load_revocations()  # They apply even while the other files are invalid, as during a key replacement.
        ca_certificate = read_certificate(self._directory / CA_FILE)
        read_crl(self._directory / CRL_FILE, ca_certificate)
        contexts = create_client_context(self._directory), create_server_context(self._directory)
        certificate = read_certificate(self._directory / CERTIFICATE_FILE)
        key = read_private_key(self._directory / KEY_FILE)
        if certificate.public_key() != key.public_key():  # A file was replaced after the contexts had read it.
            raise InputError(f"{self._directory / CERTIFICATE_FILE} does not certify the key in {KEY_FILE}")
        self.identity, self.key_pair = get_identity(certificate), (certificate, key)
        self.client_context, self.server_context = contexts
        if ca_certificate != self.ca_certificate:
            self.ca_certificate, self.revocation_lists, self.revocation_digest = ca_certificate, (), ""
            self._load_revocations()


def _get_file_version(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


_get_shared_credentials = functools.cache(Credentials)


def load_credentials(directory: Path) -> Credentials:
    """Return the up-to-date credentials in `directory`, which all of a process's connections share."""
    credentials = _get_shared_credentials(directory.absolute())
    credentials.refresh_files()
    return credentials
