"""How far a site process has caught up, by the rule of `quorum.py`."""

import secrets
from dataclasses import dataclass, field
from typing import Protocol

from fedmatch.protocol.messages import Level, Membership, Page
from fedmatch.protocol.placement import Placement, get_site_key
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.quorum import PullHistory, extend_set, intersects_majorities

_EPOCH_BYTES = 8


class SiteView(Protocol):
    """What a site knows of the consortium's servers."""

    @property
    def membership(self) -> Membership: ...

    @property
    def placement(self) -> Placement: ...


@dataclass
class _Pulls:
    """What the site has pulled into one ledger under one placement."""

    placement: Placement
    history: PullHistory = field(default_factory=PullHistory)
    partners: frozenset[str] = frozenset()
    withdrawal_servers: frozenset[str] = frozenset()
    """The pulled servers that had lost no withdrawal."""
    was_at_level_1: bool = False
    """Under an earlier placement. A site that has regained what it had lost keeps that when the servers change."""

    @property
    def servers(self) -> frozenset[str]:
        """The servers that the site has pulled, or need not pull."""
        return self.placement.live_servers if self.was_at_level_1 else self.history.peers

    def follow_placement(self, placement: Placement) -> "_Pulls":
        if placement is self.placement:
            return self
        return _Pulls(placement, partners=self.partners, was_at_level_1=self.servers >= self.placement.live_servers)


class SiteCatchUp:
    def __init__(
        self, site: str, members: SiteView, offered_servers: frozenset[str], *, may_lack_tombstones: bool
    ) -> None:
        self._site, self._members, self._may_lack_tombstones = site, members, may_lack_tombstones
        self.offered_servers = offered_servers
        """The servers of the last placement under which the site has offered its records."""
        self.known_sites = frozenset({site})
        """The sites that the servers have named. Each server learns them, so that its lists omit no site's runs."""
        self.max_catalog_version = 0
        self.epoch = secrets.token_hex(_EPOCH_BYTES)
        """Changes whenever the site may have lost a write. A request that quotes it is newer than any such loss."""
        self._last_pulls = _Pulls(members.placement)

    @property
    def _pulls(self) -> _Pulls:
        return self._last_pulls.follow_placement(self._members.placement)

    @property
    def pulled_servers(self) -> frozenset[str]:
        return self._pulls.servers

    @property
    def partners(self) -> frozenset[str]:
        """The sites for all of whose runs this one is at level 2."""
        return self._pulls.partners

    @property
    def has_pulled_all_servers(self) -> bool:
        return self.pulled_servers >= self._members.placement.live_servers

    @property
    def has_offered_records(self) -> bool:
        """Whether a server's pull returns all records that the current placement gives it."""
        return self.offered_servers in (frozenset(), self._members.placement.servers)

    def get_link_levels(self, record: RunRecord) -> dict[str, Level]:
        """The site has lost nothing of a run that was planned in this epoch, so it is at level 1 without a pull."""
        pulls, sites = self._pulls, record.request.sites
        is_at_level_1 = pulls.was_at_level_1 or self.epoch in record.request.nonce
        min_level = Level.TRANSITIVE if pulls.partners.issuperset(sites) else Level(is_at_level_1)
        return {
            server: max(pulls.history.get_link_level(server, sites), min_level)
            for server in pulls.placement.get_holders(record.run_id)
        }

    def add_pull(self, server: str, last_page: Page, has_withdrawals: bool) -> None:
        """`has_withdrawals` says that `server` had lost no withdrawal when it sent them, which precedes the pull."""
        self.known_sites = extend_set(self.known_sites, last_page.known_sites)
        self.max_catalog_version = max(self.max_catalog_version, last_page.catalog_version)
        if last_page.membership_version != self._members.membership.version:
            return
        pulls = self._last_pulls = self._pulls
        pulls.history.add_pull(server, last_page.pulled_peers)
        candidates = extend_set(self.known_sites, last_page.pulled_peers or frozenset()) - pulls.partners
        partners = pulls.history.select_partners(self._site, pulls.placement.live_servers, candidates)
        pulls.partners = extend_set(pulls.partners, partners)
        if has_withdrawals:
            pulls.withdrawal_servers |= {server}

    def reset_records(self) -> None:
        """Start again after the ledger has been replaced."""
        self._last_pulls, self.epoch = _Pulls(self._members.placement), secrets.token_hex(_EPOCH_BYTES)

    def _get_withdrawal_placement(self) -> Placement:
        if self._members.membership.version:
            return self._members.placement
        # An edit of node.toml moves no withdrawal to the new servers.
        return Placement(self._members.placement.servers, self.offered_servers)

    def has_withdrawal_quorum(self) -> bool:
        placement, key, pulls = self._get_withdrawal_placement(), get_site_key(self._site), self._pulls
        if not (self.list_unpulled_holders() or self._may_lack_tombstones):
            return True
        return all(intersects_majorities(pulls.withdrawal_servers, group) for group in placement.get_groups(key))

    def list_unpulled_holders(self) -> frozenset[str]:
        """Return the holders of the site's withdrawals that it has not pulled."""
        return self._get_withdrawal_placement().get_holders(get_site_key(self._site)) - self._pulls.history.peers

    def has_pulled_policy_holder(self) -> bool:
        """Return whether the pulled servers include one that has stored the site's last policy edit."""
        groups = self._get_withdrawal_placement().get_groups(get_site_key(self._site))
        return all(intersects_majorities(self._pulls.history.peers, group) for group in groups)
