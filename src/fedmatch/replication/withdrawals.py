"""The second copy of the sites' withdrawals: an empty file for each, in the server's node directory.

A site that has lost its own copies cannot supply them again, so they have to survive the loss of the ledger.
"""

import re
from pathlib import Path

from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.protocol.messages import RESTRICTION_PREFIX, WithdrawalKey
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.storage.files import create_directory, write_file

_KINDS = ("withdrawals", "restrictions")
"""Stored apart, because a server that goes back to release 0.3.0 would report a restriction as a withdrawal."""


def select_restrictions(keys: frozenset[WithdrawalKey]) -> frozenset[WithdrawalKey]:
    return frozenset(key for key in keys if key.dataset_digest.startswith(RESTRICTION_PREFIX))


def merge_withdrawals(
    directory: Path, ledger: Ledger, site: str, keys: frozenset[WithdrawalKey]
) -> frozenset[WithdrawalKey]:
    """Add `keys` to both copies of the keys of `site`, complete each from the other, and return them."""
    restrictions = select_restrictions(keys)
    parts = zip(_KINDS, (keys - restrictions, restrictions), strict=True)
    return frozenset(key for kind, part in parts for key in _merge_keys(directory, ledger, site, part, kind))


def _merge_keys(
    directory: Path, ledger: Ledger, site: str, keys: frozenset[WithdrawalKey], kind: str
) -> frozenset[WithdrawalKey]:
    site_directory = directory / kind / site
    try:
        stored = {WithdrawalKey(*path.name.split("-", 1)) for path in site_directory.glob("[0-9a-f]*-*")}
        keys = ledger.merge_withdrawals(site, keys | stored, kind)
        for key in keys - stored:
            create_directory(site_directory)
            write_file(site_directory / f"{key.dataset_digest}-{key.token}")
    except OSError as error:
        raise LedgerError(f"the withdrawals cannot be stored: {error.strerror}") from error
    return keys


def read_withdrawals(directory: Path, ledger: Ledger) -> dict[str, frozenset[WithdrawalKey]]:
    sites = {*ledger.list_withdrawal_sites(), *(path.name for kind in _KINDS for path in (directory / kind).glob("*"))}
    sites = {site for site in sites if re.fullmatch(NAME_PATTERN, site)}  # Excludes entries such as `.DS_Store`.
    return {site: merge_withdrawals(directory, ledger, site, frozenset()) for site in sites}
