"""The certificate files of generated directories. Copying them to a host again must undo no change there."""

import logging
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.pki.authority import (
    check_crl_complete,
    create_authority,
    get_certificate_status,
    issue_node,
    list_certificates,
    lock_authority,
    write_node_files,
)
from fedmatch.pki.certificates import get_identity, read_certificate, read_private_key
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, KEY_FILE, Identity
from fedmatch.storage.files import delete_path

logger = logging.getLogger(__name__)


def ensure_authority(authority_directory: Path, node_directories: list[Path]) -> None:
    """Create the CA of a first deployment; raise InputError if one of `node_directories` has another CA."""
    ca_path = authority_directory / CA_FILE
    for path in (directory / CA_FILE for directory in node_directories):
        if path.exists() and not (ca_path.exists() and read_certificate(ca_path) == read_certificate(path)):
            raise InputError(f"{authority_directory} does not hold the CA of {path}; move or link that CA there")
    if not ca_path.exists():
        create_authority(authority_directory)


def update_certificate_files(
    authority_directory: Path, directory: Path, identity: Identity, *, can_issue: bool = True
) -> None:
    """Write the CA's current list and the latest certificate of the key in `directory`, or issue the first one.

    If the node's valid certificate is for a key that exists only on its host, `directory` gets no key.
    """
    key_path, certificate_path = directory / KEY_FILE, directory / CERTIFICATE_FILE
    if not (can_issue or (directory / CA_FILE).exists()):
        return
    installed = [read_certificate(certificate_path)] if certificate_path.exists() else []
    with lock_authority(authority_directory) as (ca_certificate, crl):
        certificates = installed + list_certificates(authority_directory, identity.name)
    valid = [certificate for certificate in certificates if get_certificate_status(certificate, crl) == "valid"]
    for existing in map(get_identity, installed + valid):
        if existing != identity:
            raise InputError(f"{directory} belongs to {existing}, so it cannot become {identity}")
    check_crl_complete(directory, ca_certificate, crl, authority_directory / CRL_FILE)
    public_key = read_private_key(key_path).public_key() if key_path.exists() else None
    own = [item for item in certificates if item.public_key() == public_key and get_identity(item) == identity]
    latest = max(own, key=lambda certificate: (certificate in valid, certificate.not_valid_after_utc), default=None)
    if valid and latest not in valid:
        if latest is not None:
            delete_path(key_path)
        delete_path(certificate_path)
        latest = None
    elif latest is None and can_issue and (public_key or not certificates or not (directory / CA_FILE).exists()):
        issue_node(authority_directory, directory, *identity)
        return
    write_node_files(directory, latest, ca_certificate, crl)
    if can_issue and latest not in valid:
        cause = "a valid certificate only for a key that is elsewhere" if valid else "no valid certificate"
        logger.warning("%s has %s; for a new key, revoke it and delete %s", identity, cause, directory / "*.pem")
