"""What a server can vouch for, by the rule of `fedmatch.protocol.quorum`."""

from collections.abc import Iterable
from pathlib import Path

from fedmatch.storage.continuity import has_anchor, has_valid_stamp, invalidate_stamp, write_stamp
from fedmatch.storage.ledger import Ledger, LedgerError

_SITES_SETTING, _FIRST_LEDGER_SETTING = "caught_up_sites", "is_first_ledger"


def detect_replaced_ledger(directory: Path, data_directory: Path, ledger: Ledger) -> None:
    """At a start, reset what `ledger` has caught up with, unless it is the one that the previous process wrote."""
    ledger.read_setting(_FIRST_LEDGER_SETTING, bool)  # Opening a corrupt or missing ledger invalidates the stamp.
    try:
        if not has_valid_stamp(data_directory):
            ledger.store_setting(_FIRST_LEDGER_SETTING, not has_anchor(directory))
            ledger.store_setting(_SITES_SETTING, ())
            write_stamp(data_directory)
        if not has_anchor(directory):
            write_stamp(directory)
    except OSError as error:
        raise LedgerError(f"the ledger is unavailable: {error.strerror}") from error


class CatchUp:
    def __init__(self, directory: Path, ledger: Ledger) -> None:
        self.directory, self._ledger = directory, ledger
        self.has_all_withdrawals = has_valid_stamp(directory)
        """Whether the node directory has every withdrawal that this server was ever to hold."""
        self.reported_sites: set[str] = set()
        """The sites whose records this process has merged after they had caught up themselves."""
        self.caught_up_sites: frozenset[str] | None = None
        """The sites that have reported since the ledger was replaced; None if it never was."""
        if not ledger.read_setting(_FIRST_LEDGER_SETTING, bool):
            self.caught_up_sites = ledger.read_setting(_SITES_SETTING, frozenset[str]) or frozenset()

    def reset_sites(self) -> None:
        self.reported_sites, self.caught_up_sites = set(), frozenset()

    def add_site(self, site: str, has_withdrawals: bool) -> bool:
        """Record that `site` has reported, and return whether `store_sites` is due."""
        self.reported_sites.add(site)
        if not has_withdrawals or self.caught_up_sites is None or site in self.caught_up_sites:
            return False
        self.caught_up_sites |= {site}
        return True

    def store_sites(self) -> None:
        if not self.has_all_withdrawals and has_valid_stamp(self.directory):
            invalidate_stamp(self.directory)
        self._ledger.store_setting(_FIRST_LEDGER_SETTING, False)
        self._ledger.store_setting(_SITES_SETTING, self.caught_up_sites)

    def has_caught_up_with(self, sites: Iterable[str]) -> bool:
        return self.caught_up_sites is None or (bool(self.caught_up_sites) and self.caught_up_sites.issuperset(sites))
