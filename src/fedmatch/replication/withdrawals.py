"""A server's two copies of the sites' withdrawals and restrictions: its ledger, and an empty file for each.

A site that has lost its own copies cannot supply them again, so they have to survive the loss of the ledger.
"""

import re
from collections.abc import Iterable
from pathlib import Path

from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.protocol.messages import Withdrawals
from fedmatch.protocol.restrictions import WithdrawalKey, decode_restriction, encode_restriction
from fedmatch.protocol.typed_records import SiteRestriction, SiteWithdrawal, TypedRecord
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.storage.files import create_directory, write_file

_WITHDRAWAL_DIRECTORY, _RESTRICTION_DIRECTORY = "withdrawals", "restrictions"


def create_site_records(site: str, message: Withdrawals) -> list[TypedRecord]:
    return [
        *(SiteWithdrawal(site, key) for key in message.keys),
        *(SiteRestriction(site, restriction) for restriction in message.restrictions),
    ]


def _list_files(directory: Path) -> set[WithdrawalKey]:
    matches = (re.fullmatch("([0-9a-f]{64})-([0-9a-f]{64})", path.name) for path in directory.glob("*"))
    return {WithdrawalKey(*match.groups()) for match in matches if match}


def _write_files(directory: Path, keys: Iterable[WithdrawalKey]) -> None:
    for key in keys:
        create_directory(directory)
        write_file(directory / f"{key.dataset_digest}-{key.token}")


def _read_ledger(ledger: Ledger, site: str) -> list[TypedRecord]:
    return [*ledger.list_records(SiteWithdrawal, f"{site}/"), *ledger.list_records(SiteRestriction, f"{site}/")]


def merge_withdrawals(directory: Path, ledger: Ledger, site: str, records: Iterable[TypedRecord]) -> Withdrawals:
    """Add `records` to both copies of those of `site`, complete each copy from the other, and return them all."""
    key_directory, restriction_directory = (
        directory / name / site for name in (_WITHDRAWAL_DIRECTORY, _RESTRICTION_DIRECTORY)
    )
    try:
        keys, encoded = _list_files(key_directory), _list_files(restriction_directory)
        files = Withdrawals(frozenset(keys), restrictions=frozenset(filter(None, map(decode_restriction, encoded))))
        stored = _read_ledger(ledger, site)
        if ledger.merge_records({*records, *create_site_records(site, files)}.difference(stored)):
            stored = _read_ledger(ledger, site)
        merged = Withdrawals(
            frozenset(record.withdrawal for record in stored if isinstance(record, SiteWithdrawal)),
            restrictions=frozenset(record.restriction for record in stored if isinstance(record, SiteRestriction)),
        )
        _write_files(key_directory, merged.keys - keys)
        _write_files(restriction_directory, set(map(encode_restriction, merged.restrictions)) - encoded)
    except OSError as error:
        raise LedgerError(f"the withdrawals cannot be stored: {error.strerror}") from error
    return merged


def read_withdrawals(directory: Path, ledger: Ledger) -> dict[str, Withdrawals]:
    """Return those of each site, after completing both copies."""
    names = {
        path.name for name in (_WITHDRAWAL_DIRECTORY, _RESTRICTION_DIRECTORY) for path in (directory / name).glob("*")
    }
    sites = {name for name in names if re.fullmatch(NAME_PATTERN, name)}  # Excludes entries such as `.DS_Store`.
    sites.update(
        record.site for record in (*ledger.list_records(SiteWithdrawal), *ledger.list_records(SiteRestriction))
    )
    return {site: merge_withdrawals(directory, ledger, site, ()) for site in sites}
