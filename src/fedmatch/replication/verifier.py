"""Verifies the signatures of received run records."""

import math
from functools import lru_cache
from pathlib import Path

import msgspec

from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError, SignatureVerifier
from fedmatch.protocol.records import RunCommand, RunRecord, Signed


class RecordVerifier:
    """Checks that a run's request, cancellation and tombstone are its researcher's, and its notices its sites'."""

    def __init__(self, directory: Path) -> None:
        self._verifier, self._credentials = SignatureVerifier(directory), load_credentials(directory)
        self._get_signer = lru_cache(maxsize=4096)(
            lambda signed: self._verifier.verify_signer(signed.body, signed.certificate, signed.signature)
        )

    def verify_signed(self, signed: Signed, *, require_current: bool = False) -> Identity:
        return self._verifier.verify(signed.body, signed.certificate, signed.signature, require_current=require_current)

    def verify_record(self, record: RunRecord, site: str | None = None) -> None:
        """Raise `SignatureError` unless the signatures are valid and `site`, if given, takes part in the run."""
        if site is not None and site not in record.request.sites:
            raise SignatureError(f"site {site} does not take part in run {record.run_id}")
        statements = (
            (record.signed_request, record.signed_request.body),
            (record.cancellation, msgspec.msgpack.encode(RunCommand("cancel", record.run_id))),
            (record.tombstone, msgspec.msgpack.encode(RunCommand("remove", record.run_id))),
        )
        researcher = Identity(record.request.researcher, "researcher")
        for signed, expected_body in statements:
            if signed is not None and (signed.body != expected_body or self._get_signer(signed).identity != researcher):
                raise SignatureError(f"only {researcher} can submit, cancel or remove run {record.run_id}")
        for signed, notice in zip(record.signed_notices, record.notices, strict=True):
            if notice.site not in record.request.sites or self._get_signer(signed).identity != (notice.site, "site"):
                raise SignatureError(f"only the sites of run {record.run_id} can add a notice, each in its own name")

    def verify_researcher(self, record: RunRecord) -> None:
        """Raise `SignatureError` if the request's certificate is revoked, or had expired at `record.submitted_at`."""
        self.check_valid_at(record.signed_request, record.submitted_at)

    def check_valid_at(self, signed: Signed, timestamp: float) -> None:
        """Raise `SignatureError` if the certificate of `signed` is revoked, or had expired at the Unix `timestamp`."""
        self._credentials.refresh_files()
        if rejection := self._credentials.find_rejection(self._get_signer(signed), timestamp):
            raise SignatureError(rejection)

    def get_expiry_time(self, signed: Signed) -> float:
        return self._get_signer(signed).expiry_timestamp

    def is_signer_revoked(self, signed: Signed, timestamp: float = math.inf) -> bool:
        return self.is_revoked(self._get_signer(signed).serial_number, timestamp)

    def check_not_revoked(self, signed: Signed) -> None:
        if self.is_signer_revoked(signed):
            raise SignatureError(f"the certificate of {self._get_signer(signed).identity} is revoked")

    def has_revoked_tombstone(self, record: RunRecord) -> bool:
        """Return whether the tombstone's certificate is revoked, unless the removal is known to have preceded that."""
        if record.tombstone is None:
            return False
        return self.is_signer_revoked(record.tombstone, record.removed_at or math.inf)

    def is_revoked(self, serial_number: int, timestamp: float = math.inf) -> bool:
        self._credentials.refresh_files()
        return self._credentials.is_revoked(serial_number, timestamp)
