"""The site's secret, which keys the noise of its datasets.

It cannot be replaced, because the noise of two secrets could be averaged. Its fingerprint in the catalog shows that the
site has had one, even if every copy is lost.
"""

import operator
import re
import secrets
from pathlib import Path

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_content_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import list_site_records
from fedmatch.storage.files import create_directory, lock_file, write_file

_NAME = kinds.SECRETS.pattern
_FIRST_ALGORITHM_VERSION = 3
"""The first whose datasets can depend on a secret."""


class _Secret(msgspec.Struct, frozen=True):
    key: bytes


def create_secret_store(layout: SiteLayout) -> MirroredStore[_Secret]:
    return create_content_store(layout, kinds.SECRETS, _Secret)


def _get_fingerprint_path(layout: SiteLayout) -> Path:
    return layout.catalog_directory / "secret.sha256"


def _write_fingerprint(layout: SiteLayout, fingerprint: bytes) -> None:
    with lock_file(kinds.CATALOG.get_lock_path(layout), is_shared=True):  # It protects the temporary file.
        write_file(_get_fingerprint_path(layout), fingerprint)


def repair_secret_fingerprint(layout: SiteLayout) -> Path | None:
    """Rewrite and return the fingerprint's file if it is corrupt. That of another secret differs in most digits."""
    path, secret = _get_fingerprint_path(layout), create_secret_store(layout).read_file(_NAME)
    if secret is None or not path.exists():
        return None
    stored, expected = path.read_bytes(), compute_digest(secret.key).encode()
    is_foreign = re.fullmatch(rb"[0-9a-f]{64}", stored) and sum(map(operator.ne, stored, expected)) > len(expected) / 2
    if stored == expected or is_foreign:
        return None
    _write_fingerprint(layout, expected)
    return path


def _check_no_earlier_secret(layout: SiteLayout) -> None:
    """A backup from before the secret has no fingerprint either, but the servers return the later runs."""
    from fedmatch.site.storage.catalog import list_all_registrations  # The catalog imports this module.
    from fedmatch.site.storage.generations import has_lost_dataset

    if has_lost_dataset(layout):
        raise InputError(
            "the site's secret may be lost, because its servers know of a dataset that it no longer has. Restore a "
            "backup. If no earlier dataset had a donor floor, first prepare each of them again, without one"
        )
    digests = {item.info.digest for item in list_all_registrations(layout)}
    for record in list_site_records(layout):
        spec = record.request.spec
        is_later = spec.algorithm_version >= _FIRST_ALGORITHM_VERSION and digests.isdisjoint(
            map(spec.get_dataset, SIDES)
        )
        if is_later and record.commits and not layout.is_run_removed(record.run_id):
            raise InputError(
                f"the site's secret may be lost, because run {record.run_id} used a dataset that the site no longer "
                "has. Restore a later backup. If that dataset had no donor floor, prepare it again or remove its runs"
            )


def load_site_secret(layout: SiteLayout) -> bytes:
    """Return the secret and repair its copies. Create it only at a site that has never had one."""
    store, fingerprint_path = create_secret_store(layout), _get_fingerprint_path(layout)
    create_directory(layout.catalog_directory)
    with lock_file(layout.directory / "secret-creation.lock"):
        secret = store.repair_file(_NAME).content
        if not store.has_file(_NAME) and not fingerprint_path.exists():
            _check_no_earlier_secret(layout)
            store.write_file(_NAME, secret := _Secret(secrets.token_bytes(32)))
        paths = ", ".join(map(str, store.get_paths(_NAME)))
        if secret is None:
            raise InputError(f"the site's secret is lost and cannot be replaced; restore one of {paths} from a backup")
        if not fingerprint_path.exists():
            _write_fingerprint(layout, compute_digest(secret.key).encode())
        repair_secret_fingerprint(layout)
        if fingerprint_path.read_bytes() != compute_digest(secret.key).encode():
            raise InputError(
                f"the site's secret in {paths} does not match {fingerprint_path}; restore them from a backup"
            )
        return secret.key


def read_site_secret(layout: SiteLayout) -> bytes | None:
    """Return the secret without writing a file, or None if no copy is intact."""
    secret = create_secret_store(layout).read_file(_NAME)
    return None if secret is None else secret.key
