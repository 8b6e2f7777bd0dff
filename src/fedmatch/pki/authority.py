"""The consortium's certificate authority (CA), and a node's requests to it.

An authority directory holds ca.pem, ca-key.pem, crl.pem and every issued certificate as issued/NAME/SERIAL.pem.
A bundle is one PEM file with a node's certificate, the CA's certificate and the revocation list, in that order.
"""

import fcntl
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedmatch.errors import InputError
from fedmatch.pki.certificates import (
    PUBLIC_FILE_MODE,
    get_identity,
    get_public_key,
    is_issued_by,
    read_certificate,
    read_crl,
    read_pem,
    read_private_key,
    read_signing_request,
)
from fedmatch.pki.identity import (
    CA_FILE,
    CERTIFICATE_FILE,
    CRL_FILE,
    KEY_FILE,
    Identity,
    parse_identity,
    validate_name,
)
from fedmatch.pki.revocations import (
    collect_serial_prefixes,
    create_renewal_serial_number,
    get_serial_prefix,
    read_revocations,
    retain_crl,
)
from fedmatch.storage.files import create_directory, write_file

CA_KEY_FILE = "ca-key.pem"
REQUEST_FILE = "request.pem"
ISSUED_DIRECTORY = "issued"
DEFAULT_VALIDITY = timedelta(days=365)

_CA_VALIDITY = timedelta(days=20 * 365)
_CLOCK_SKEW = timedelta(days=1)


def create_authority(authority_directory: Path) -> None:
    """Create a CA with an empty revocation list; an existing CA is never replaced."""
    if (authority_directory / CA_FILE).exists():
        raise InputError(f"{authority_directory / CA_FILE} already exists")
    key = _load_or_create_key(authority_directory / CA_KEY_FILE)
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(key.public_key()).digest
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"fedmatch CA {key_identifier[:8].hex()}")])
    builder = _build_certificate(subject, key.public_key(), datetime.now(UTC) + _CA_VALIDITY, is_ca=True)
    certificate = builder.serial_number(x509.random_serial_number()).issuer_name(subject).sign(key, None)
    _write_crl(authority_directory, certificate, key, [])
    _write_pem(authority_directory / CA_FILE, certificate)


def create_signing_request(node_directory: Path, name: str, role: str) -> Path:
    """Write a signing request for the node's private key, which is created if missing, and return its path."""
    subject = _build_subject(parse_identity(name, role))
    key = _load_or_create_key(node_directory / KEY_FILE)
    request = x509.CertificateSigningRequestBuilder().subject_name(subject).sign(key, None)
    _write_pem(node_directory / REQUEST_FILE, request)
    return node_directory / REQUEST_FILE


def sign_request(
    authority_directory: Path,
    request_path: Path,
    name: str,
    role: str,
    bundle_path: Path,
    validity: timedelta = DEFAULT_VALIDITY,
) -> x509.Certificate:
    """Certify the key in `request_path` as `name` and `role`, whatever the request proposes, and write a bundle."""
    identity = parse_identity(name, role)
    request = read_signing_request(request_path)
    public_key = get_public_key(request)
    if not request.is_signature_valid:
        raise InputError(f"the signature of the signing request {request_path} is invalid")
    if bundle_path.exists():
        raise InputError(f"{bundle_path} already exists")
    if not bundle_path.parent.is_dir():
        raise InputError(f"the directory of {bundle_path} does not exist")
    with lock_authority(authority_directory) as (ca_certificate, crl):
        for issued in list_certificates(authority_directory, name):
            status = get_certificate_status(issued, crl)
            if status == "revoked" and issued.public_key() == public_key:
                raise InputError(f"the key in {request_path} was revoked; request a certificate for a new key")
            if status == "valid" and (issued.public_key() != public_key or get_identity(issued) != identity):
                raise InputError(f"{name} has a valid certificate for another key or role; revoke it first")
        certificate = _issue_certificate(authority_directory, ca_certificate, identity, public_key, validity)
        _write_pem(bundle_path, certificate, ca_certificate, crl)
    return certificate


def install_bundle(node_directory: Path, bundle_path: Path) -> None:
    """Verify a bundle against the node's key, identity and CA, then install it. An older list undoes nothing."""
    certificates = read_pem(bundle_path, x509.load_pem_x509_certificates, "certificates")
    if len(certificates) != 2 or not is_issued_by(*certificates):
        raise InputError(f"{bundle_path} must hold a node's certificate followed by that of its CA")
    certificate, ca_certificate = certificates
    crl = read_crl(bundle_path, ca_certificate)
    if certificate.public_key() != read_private_key(node_directory / KEY_FILE).public_key():
        raise InputError(f"the certificate in {bundle_path} is not for the key {node_directory / KEY_FILE}")
    if (node_directory / CA_FILE).exists() and read_certificate(node_directory / CA_FILE) != ca_certificate:
        raise InputError(f"{bundle_path} comes from a different CA than {node_directory / CA_FILE}")
    revocations = [*crl, *read_revocations(node_directory, ca_certificate)]
    if (status := get_certificate_status(certificate, revocations)) != "valid":
        raise InputError(f"the certificate in {bundle_path} is {status}")
    identity = installed_identity = get_identity(certificate)
    with suppress(InputError):  # The installed certificate is missing or corrupt.
        installed_identity = get_identity(read_certificate(node_directory / CERTIFICATE_FILE))
    if identity != installed_identity:
        raise InputError(
            f"{bundle_path} certifies {identity}, but {node_directory} belongs to {installed_identity}; "
            f"if that is intended, delete {node_directory / CERTIFICATE_FILE} first"
        )
    write_node_files(node_directory, certificate, ca_certificate, crl)


def install_crl(directory: Path, crl_path: Path) -> None:
    """Install the list in `crl_path` at a node, if it has all of the node's revocations. At the CA, add its entries."""
    ca_certificate = read_certificate(directory / CA_FILE)
    crl = read_crl(crl_path, ca_certificate)
    if (directory / CA_KEY_FILE).exists():
        with lock_authority(directory) as (_, current_crl):
            _add_revocations(directory, ca_certificate, current_crl, crl)
    else:
        check_crl_complete(directory, ca_certificate, crl, crl_path)
        _store_crl(directory, ca_certificate, crl)


def check_crl_complete(
    node_directory: Path, ca_certificate: x509.Certificate, crl: x509.CertificateRevocationList, crl_path: Path
) -> None:
    """Raise InputError if `crl`, which was read from `crl_path`, lacks a revocation that the node knows of."""
    known_prefixes = collect_serial_prefixes(read_revocations(node_directory, ca_certificate))
    if missing_count := len(known_prefixes - collect_serial_prefixes(crl)):
        raise InputError(
            f"the revocation list {crl_path} lacks {missing_count} revocation(s), so it is older than the one in "
            f"{node_directory}. If the CA was restored from a backup, first give it each crl*.pem of that directory: "
            "`fedmatch certs install-crl FILE --authority CA_DIRECTORY`"
        )


def revoke_node(authority_directory: Path, name: str) -> int:
    """Add every certificate issued to `name` to the authority's revocation list, and return how many were added."""
    validate_name(name)
    with lock_authority(authority_directory) as (ca_certificate, crl):
        certificates = list_certificates(authority_directory, name)
        if not certificates:
            raise InputError(f"the CA in {authority_directory} has issued no certificate to {name}")
        entries = (x509.RevokedCertificateBuilder(item.serial_number, datetime.now(UTC)) for item in certificates)
        return _add_revocations(authority_directory, ca_certificate, crl, (entry.build() for entry in entries))


def issue_node(
    authority_directory: Path, node_directory: Path, name: str, role: str, validity: timedelta = DEFAULT_VALIDITY
) -> None:
    """Create a node's key, if missing, and its certificate files in one step, for one custodian of both directories."""
    identity = parse_identity(name, role)
    with lock_authority(authority_directory) as (ca_certificate, crl):
        public_key = _load_or_create_key(node_directory / KEY_FILE).public_key()
        certificate = _issue_certificate(authority_directory, ca_certificate, identity, public_key, validity)
    write_node_files(node_directory, certificate, ca_certificate, crl)


def list_certificates(authority_directory: Path, name: str = "*") -> list[x509.Certificate]:
    """Return the certificates issued to `name`, by default to every name."""
    return [read_certificate(path) for path in sorted((authority_directory / ISSUED_DIRECTORY).glob(f"{name}/*.pem"))]


def get_certificate_status(certificate: x509.Certificate, revocations: Iterable[x509.RevokedCertificate]) -> str:
    """Return "revoked", "expired" or "valid"."""
    if get_serial_prefix(certificate.serial_number) in collect_serial_prefixes(revocations):
        return "revoked"
    return "expired" if certificate.not_valid_after_utc < datetime.now(UTC) else "valid"


@contextmanager
def lock_authority(directory: Path) -> Iterator[tuple[x509.Certificate, x509.CertificateRevocationList]]:
    """Exclude concurrent commands, which could lose a revocation, and yield the CA's certificate and current list."""
    ca_certificate = read_certificate(directory / CA_FILE)
    with (directory / CA_FILE).open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield ca_certificate, read_crl(directory / CRL_FILE, ca_certificate)


def _load_or_create_key(path: Path) -> Ed25519PrivateKey:
    if path.exists():
        return read_private_key(path)
    key = Ed25519PrivateKey.generate()
    create_directory(path.parent)
    write_file(path, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return key


def _build_subject(identity: Identity) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
            x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
        ]
    )


def _build_certificate(
    subject: x509.Name, public_key: Ed25519PublicKey, expiry_time: datetime, *, is_ca: bool
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=not is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .not_valid_before(datetime.now(UTC) - _CLOCK_SKEW)
        .not_valid_after(expiry_time)
        .add_extension(x509.BasicConstraints(ca=is_ca, path_length=0 if is_ca else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _issue_certificate(
    authority_directory: Path,
    ca_certificate: x509.Certificate,
    identity: Identity,
    public_key: Ed25519PublicKey,
    validity: timedelta,
) -> x509.Certificate:
    """Sign a node's certificate and record it before it is released, so that it can always be revoked."""
    ca_key = read_private_key(authority_directory / CA_KEY_FILE)
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if identity.role in ("server", "shard"):
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    expiry_time = min(datetime.now(UTC) + validity, ca_certificate.not_valid_after_utc)
    issued = list_certificates(authority_directory, identity.name)
    renewed = [certificate for certificate in issued if certificate.public_key() == public_key]
    first = min(renewed, key=lambda certificate: certificate.not_valid_before_utc, default=None)
    certificate = (
        _build_certificate(_build_subject(identity), public_key, expiry_time, is_ca=False)
        .serial_number(create_renewal_serial_number(first.serial_number) if first else x509.random_serial_number())
        .issuer_name(ca_certificate.subject)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()), critical=False)
        .sign(ca_key, None)
    )
    directory = authority_directory / ISSUED_DIRECTORY / identity.name
    create_directory(directory)
    _write_pem(directory / f"{certificate.serial_number:x}.pem", certificate)
    return certificate


def _write_crl(
    directory: Path, ca_certificate: x509.Certificate, key: Ed25519PrivateKey, entries: list[x509.RevokedCertificate]
) -> None:
    # Entries are never removed, so their count is the CRL number. The list lasts as long as the CA because
    # OpenSSL refuses every peer while a list is expired or not yet valid.
    crl = (
        x509.CertificateRevocationListBuilder(revoked_certificates=entries)
        .issuer_name(ca_certificate.subject)
        .last_update(ca_certificate.not_valid_before_utc)
        .next_update(ca_certificate.not_valid_after_utc)
        .add_extension(x509.CRLNumber(len(entries)), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), critical=False)
        .sign(key, None)
    )
    _write_pem(directory / CRL_FILE, crl)


def _add_revocations(
    authority_directory: Path,
    ca_certificate: x509.Certificate,
    crl: x509.CertificateRevocationList,
    entries: Iterable[x509.RevokedCertificate],
) -> int:
    added = [entry for entry in entries if crl.get_revoked_certificate_by_serial_number(entry.serial_number) is None]
    _write_crl(authority_directory, ca_certificate, read_private_key(authority_directory / CA_KEY_FILE), [*crl, *added])
    return len(added)


def _store_crl(node_directory: Path, ca_certificate: x509.Certificate, crl: x509.CertificateRevocationList) -> None:
    """Retain `crl`, and make it the installed list unless that has further entries."""
    retain_crl(node_directory, crl)
    with suppress(InputError):  # The installed list is missing or corrupt.
        if collect_serial_prefixes(read_crl(node_directory / CRL_FILE, ca_certificate)) - collect_serial_prefixes(crl):
            return
    _write_pem(node_directory / CRL_FILE, crl)


def write_node_files(
    directory: Path,
    certificate: x509.Certificate | None,
    ca_certificate: x509.Certificate,
    crl: x509.CertificateRevocationList,
) -> None:
    _write_pem(directory / CA_FILE, ca_certificate)
    _store_crl(directory, ca_certificate, crl)
    if certificate is not None:
        _write_pem(directory / CERTIFICATE_FILE, certificate)


def _write_pem(
    path: Path, *documents: x509.Certificate | x509.CertificateRevocationList | x509.CertificateSigningRequest
) -> None:
    write_file(path, *(document.public_bytes(Encoding.PEM) for document in documents), mode=PUBLIC_FILE_MODE)
