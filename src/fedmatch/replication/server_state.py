"""How far a server process has caught up, by the rule of `quorum.py`. None of it is stored."""

import uuid
from collections.abc import Callable, Iterable, Set
from typing import Protocol

from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Level, Membership, Merged, Opened, Page
from fedmatch.protocol.placement import Placement, get_site_key
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.quorum import PullHistory, extend_set, intersects_majorities


class ServerView(Protocol):
    """What a server knows of the consortium's servers."""

    @property
    def membership(self) -> Membership: ...

    @property
    def placement(self) -> Placement: ...

    def describe_conflict(self, site: str) -> str | None: ...


class ServerCatchUp:
    def __init__(
        self,
        server: str,
        members: ServerView,
        sites: Iterable[str],
        retired_sites: Iterable[str],
        on_reset: Callable[[], None],
    ) -> None:
        """`sites` and `retired_sites` are those of the server's node.toml."""
        self._server, self._members, self._on_reset = server, members, on_reset
        self.retired_sites = frozenset(retired_sites)
        self._configured_sites = self.retired_sites.union(sites)
        self.seen_sites: frozenset[str] = frozenset()
        """The sites that have connected to any server, as far as this one or its sites have heard."""
        self.epoch = uuid.uuid4().hex
        """Changes whenever this server may have lost a write."""
        self._withdrawal_sites: set[str] = set()
        self._previous_withdrawal_sites: set[str] = set()
        self._placement, self._history = members.placement, self._create_history()

    @property
    def known_sites(self) -> frozenset[str]:
        """Every site that may have a run."""
        return self._configured_sites | self.seen_sites

    def add_seen_sites(self, sites: Set[str]) -> None:
        self.seen_sites = extend_set(self.seen_sites, sites)

    def _create_history(self) -> PullHistory:
        history = PullHistory()
        for site in self.retired_sites:
            history.add_trusted_peer(site)
        return history

    def reset_records(self) -> None:
        """Start again after the ledger has been replaced. The withdrawals have a copy outside it."""
        self.epoch, self._history = uuid.uuid4().hex, self._create_history()
        self._on_reset()

    def check_epoch(self, epoch: str) -> None:
        if epoch != self.epoch:
            raise UnavailableError(f"server {self._server} has replaced its corrupt ledger during the request")

    def follow_placement(self) -> None:
        """Discard the pulls of an earlier placement, which lack the records that this server has gained since."""
        if self._placement is not (placement := self._members.placement):
            self._placement, self._history = placement, self._create_history()
            sites = self._withdrawal_sites
            self._previous_withdrawal_sites = (
                self._previous_withdrawal_sites | sites if placement.previous_servers else set()
            )
            self._withdrawal_sites = {site for site in sites if not self._must_copy_withdrawals(site)}
            self._on_reset()

    def _must_copy_withdrawals(self, site: str) -> bool:
        """Return whether, under the new placement, this server has to answer for withdrawals that it may lack."""
        placement, key = self._placement, get_site_key(site)
        has_confirmed_all = intersects_majorities({self._server}, placement.get_groups(key)[-1])
        return self._server in placement.get_copy_targets(key) and not has_confirmed_all

    @property
    def previous_withdrawal_sites(self) -> frozenset[str]:
        """The `withdrawal_sites` of this server as a member of the old groups, during a change of servers."""
        return frozenset(self.withdrawal_sites | self._previous_withdrawal_sites)

    @property
    def history(self) -> PullHistory:
        self.follow_placement()
        return self._history

    @property
    def withdrawal_sites(self) -> set[str]:
        """The sites of which this process has received every confirmed withdrawal, and so has lost none."""
        self.follow_placement()
        return self._withdrawal_sites

    def add_pull(self, site: str, last_page: Page) -> bool:
        """Return whether the pull counts. It does not if the site has selected the records by another placement."""
        self.add_seen_sites(last_page.known_sites)
        self.add_seen_sites({site})
        has_same_version = last_page.membership_version == self._members.membership.version
        if not (has_same_version and last_page.has_all_records) or self._members.describe_conflict(site):
            return False
        self.history.add_pull(site, last_page.pulled_peers)
        if last_page.has_withdrawals:
            self.withdrawal_sites.add(site)
        return True

    def get_level(self, record: RunRecord) -> Level:
        servers = self._members.placement.get_holders(record.run_id)
        return self.history.get_level(record.request.sites, servers) if self._server in servers else Level.NONE

    def get_link_levels(self, site: str, reply: Opened | Merged) -> dict[str, Level]:
        """Return, for each of the run's servers, how far `site` had caught up with it before `reply`."""
        servers = self._members.placement.get_holders(reply.record.run_id)
        levels = {} if self._members.describe_conflict(site) else reply.link_levels
        return {server: levels.get(server, Level.NONE) for server in servers}
