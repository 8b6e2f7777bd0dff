"""The second copy of the sites' withdrawals: an empty file for each, in the server's node directory.

A site that has lost its own copies cannot supply them again, so they have to survive the loss of the ledger.
"""

from pathlib import Path

from fedmatch.protocol.messages import WithdrawalKey
from fedmatch.storage.files import create_directory, write_file
from fedmatch.storage.ledger import Ledger, LedgerError

_DIRECTORY_NAME = "withdrawals"


def merge_withdrawals(
    directory: Path, ledger: Ledger, site: str, keys: frozenset[WithdrawalKey]
) -> frozenset[WithdrawalKey]:
    """Add `keys` to both copies of the withdrawals of `site`, complete each from the other, and return them."""
    site_directory = directory / _DIRECTORY_NAME / site
    try:
        stored = {WithdrawalKey(*path.name.split("-", 1)) for path in site_directory.glob("[0-9a-f]*-*")}
        keys = ledger.merge_withdrawals(site, keys | stored)
        for key in keys - stored:
            create_directory(site_directory)
            write_file(site_directory / f"{key.dataset_digest}-{key.token}")
    except OSError as error:
        raise LedgerError(f"the withdrawals cannot be stored: {error.strerror}") from error
    return keys


def read_withdrawals(directory: Path, ledger: Ledger) -> dict[str, frozenset[WithdrawalKey]]:
    sites = {*ledger.list_withdrawal_sites(), *(path.name for path in (directory / _DIRECTORY_NAME).glob("*"))}
    return {site: merge_withdrawals(directory, ledger, site, frozenset()) for site in sites}
