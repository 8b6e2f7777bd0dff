"""A server's two copies of the sites' withdrawals and restrictions: its ledger, and an empty file for each.

A site that has lost its own copies cannot supply them again, so they have to survive the loss of the ledger.
"""

import os
import re
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from fedmatch.pki.identity import NAME_PATTERN
from fedmatch.protocol.messages import Withdrawals
from fedmatch.protocol.restrictions import WithdrawalKey, decode_restriction
from fedmatch.protocol.typed_records import SiteRestriction, SiteWithdrawal, TypedRecord
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.storage.files import create_directory, inherit_owner, open_descriptor, sync_path

_WITHDRAWAL_DIRECTORY, _RESTRICTION_DIRECTORY = "withdrawals", "restrictions"
SiteRecords = tuple[str, Sequence[TypedRecord]]


def create_site_records(site: str, message: Withdrawals) -> list[TypedRecord]:
    return [
        *(SiteWithdrawal(site, key) for key in message.keys),
        *(SiteRestriction(site, restriction) for restriction in message.restrictions),
    ]


def _list_files(directory: Path) -> set[WithdrawalKey]:
    matches = (re.fullmatch("([0-9a-f]{64})-([0-9a-f]{64})", path.name) for path in directory.glob("*"))
    return {WithdrawalKey(*match.groups()) for match in matches if match}


def _write_files(keys_by_directory: Mapping[Path, Collection[WithdrawalKey]]) -> None:
    """All files are created before the first flush, so that they share one commit of the file system's journal."""
    directories = [directory for directory, keys in keys_by_directory.items() if keys]
    parents = {directory.parent for directory in directories if not directory.is_dir()}
    for parent in parents:
        create_directory(parent)
    for directory in directories:
        directory.mkdir(mode=0o700, exist_ok=True)
        inherit_owner(directory)
        for key in keys_by_directory[directory]:
            with open_descriptor(directory / f"{key.dataset_digest}-{key.token}", os.O_WRONLY | os.O_CREAT):
                pass
    for directory in (*directories, *parents):
        sync_path(directory)


def _read_ledger(ledger: Ledger, site: str) -> list[TypedRecord]:
    return [*ledger.list_records(SiteWithdrawal, f"{site}/"), *ledger.list_records(SiteRestriction, f"{site}/")]


def merge_site_records(directory: Path, ledger: Ledger, requests: Sequence[SiteRecords]) -> list[Withdrawals]:
    """Add each site's records to both copies, complete each copy from the other, and return all of each site."""
    paths = {
        site: (directory / _WITHDRAWAL_DIRECTORY / site, directory / _RESTRICTION_DIRECTORY / site)
        for site, _ in requests
    }
    try:
        files = {path: _list_files(path) for pair in paths.values() for path in pair}
        records = {record for _, site_records in requests for record in site_records}
        for site, (key_path, restriction_path) in paths.items():
            restrictions = frozenset(filter(None, map(decode_restriction, files[restriction_path])))
            records.update(create_site_records(site, Withdrawals(frozenset(files[key_path]), None, restrictions)))
        stored = {site: _read_ledger(ledger, site) for site in paths}
        if ledger.merge_records(records.difference(*stored.values())):
            stored = {site: _read_ledger(ledger, site) for site in paths}
        merged, missing_keys = {site: _create_message(stored[site]) for site in paths}, {}
        for site, (key_path, restriction_path) in paths.items():
            missing_keys[key_path] = merged[site].keys - files[key_path]
            missing_keys[restriction_path] = merged[site].encoded_restrictions - files[restriction_path]
        _write_files(missing_keys)
    except OSError as error:
        raise LedgerError(f"the withdrawals cannot be stored: {error.strerror}") from error
    return [merged[site] for site, _ in requests]


def _create_message(records: Sequence[TypedRecord]) -> Withdrawals:
    return Withdrawals(
        frozenset(record.withdrawal for record in records if isinstance(record, SiteWithdrawal)),
        restrictions=frozenset(record.restriction for record in records if isinstance(record, SiteRestriction)),
    )


def read_withdrawals(directory: Path, ledger: Ledger) -> dict[str, Withdrawals]:
    """Return those of each site, after completing both copies."""
    names = {
        path.name for name in (_WITHDRAWAL_DIRECTORY, _RESTRICTION_DIRECTORY) for path in (directory / name).glob("*")
    }
    sites = {name for name in names if re.fullmatch(NAME_PATTERN, name)}  # Excludes entries such as `.DS_Store`.
    sites.update(
        record.site for record in (*ledger.list_records(SiteWithdrawal), *ledger.list_records(SiteRestriction))
    )
    return dict(zip(sites, merge_site_records(directory, ledger, [(site, ()) for site in sites]), strict=True))
