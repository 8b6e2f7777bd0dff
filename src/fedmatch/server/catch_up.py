"""What a server can vouch for, by the rule of `fedmatch.protocol.quorum`."""

from collections.abc import Iterable
from pathlib import Path

from fedmatch.storage.continuity import has_anchor, has_valid_stamp, invalidate_stamp, write_stamp
from fedmatch.storage.files import create_directory, write_file
from fedmatch.storage.ledger import Ledger, LedgerError

_SITES_SETTING, _FIRST_LEDGER_SETTING = "caught_up_sites", "is_first_ledger"
_WITHDRAWAL_SITES_PATH = Path("withdrawal-sites", "names")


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


def _read_withdrawal_sites(directory: Path) -> frozenset[str]:
    path = directory / _WITHDRAWAL_SITES_PATH
    return frozenset(path.read_text(errors="replace").split() if has_valid_stamp(path.parent) and path.exists() else ())


def _write_withdrawal_sites(directory: Path, sites: frozenset[str]) -> None:
    path = directory / _WITHDRAWAL_SITES_PATH
    create_directory(path.parent)
    write_file(path, "\n".join(sorted(sites)).encode())
    if not has_valid_stamp(path.parent):
        write_stamp(path.parent)


class CatchUp:
    def __init__(self, directory: Path, ledger: Ledger) -> None:
        self.directory, self._ledger = directory, ledger
        self._has_all_withdrawals = has_valid_stamp(directory)
        """Whether the node directory has every withdrawal that this server was ever to hold."""
        self._withdrawal_sites = _read_withdrawal_sites(directory)
        """Otherwise, the sites whose withdrawals it has regained. Like those, the set survives the ledger's loss."""
        self.reported_sites: set[str] = set()
        """The sites whose records this process has merged after they had caught up themselves."""
        self.caught_up_sites: frozenset[str] | None = None
        """The sites that have reported since the ledger was replaced; None if it never was."""
        if not ledger.read_setting(_FIRST_LEDGER_SETTING, bool):
            self.caught_up_sites = ledger.read_setting(_SITES_SETTING, frozenset[str]) or frozenset()

    def reset_sites(self) -> None:
        self.reported_sites, self.caught_up_sites = set(), frozenset()

    def reset_withdrawals(self, retained_sites: Iterable[str]) -> None:
        self._has_all_withdrawals, self._withdrawal_sites = False, frozenset(retained_sites)

    def add_withdrawal_sites(self, sites: Iterable[str]) -> bool:
        """Record that the withdrawals of `sites` have been copied, and return whether `store_sites` is due."""
        new_sites = {site for site in sites if not self.has_withdrawals(site)}
        self._withdrawal_sites |= new_sites
        return bool(new_sites)

    def list_withdrawal_sites(self, known_sites: Iterable[str]) -> frozenset[str]:
        return self._withdrawal_sites.union(filter(self.has_withdrawals, known_sites))

    def has_withdrawals(self, site: str) -> bool:
        return self._has_all_withdrawals or site in self._withdrawal_sites or self.has_caught_up_with([site])

    def add_site(self, site: str, has_withdrawals: bool) -> bool:
        """Record that `site` has reported, and return whether `store_sites` is due."""
        self.reported_sites.add(site)
        if not has_withdrawals or self.caught_up_sites is None or site in self.caught_up_sites:
            return False
        self.caught_up_sites |= {site}
        self._withdrawal_sites |= {site}
        return True

    def store_sites(self) -> None:
        try:
            if not self._has_all_withdrawals and has_valid_stamp(self.directory):
                invalidate_stamp(self.directory)
            _write_withdrawal_sites(self.directory, self._withdrawal_sites)
        except OSError as error:
            raise LedgerError(f"the catch-up state cannot be stored: {error.strerror}") from error
        self._ledger.store_setting(_FIRST_LEDGER_SETTING, False)
        self._ledger.store_setting(_SITES_SETTING, self.caught_up_sites)

    def has_caught_up_with(self, sites: Iterable[str]) -> bool:
        return self.caught_up_sites is None or (bool(self.caught_up_sites) and self.caught_up_sites.issuperset(sites))
