"""Stores a site's withdrawals at its servers, so that they survive the loss of all of the site's directories."""

from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.quorum import has_majority
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.audit import AuditLog
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import list_withdrawals
from fedmatch.transport.servers import ServerPool


def read_withdrawal_keys(layout: SiteLayout) -> frozenset[messages.WithdrawalKey]:
    return frozenset(messages.WithdrawalKey(item.digest, item.token) for item in list_withdrawals(layout))


def publish_withdrawals(layout: SiteLayout) -> bool:
    """Return whether a write quorum has stored the site's withdrawals. The site need not be serving."""
    if not layout.config.servers:
        return False
    site, servers = read_identity(layout.directory).name, ServerPool(layout.directory)
    egress = Egress(layout.directory, site, DatasetRegistry(layout, site, 1), AuditLog(layout))
    message = egress.authorize_message(messages.Withdrawals(read_withdrawal_keys(layout)), "servers")
    while True:
        placement = servers.members.placement
        replies, _ = servers.broadcast_request(
            placement.get_holders(get_site_key(site)), message, messages.Withdrawals, messages.WITHDRAWALS_PATH
        )
        if servers.members.placement is placement:
            return all(has_majority(replies.keys(), group) for group in placement.get_groups(get_site_key(site)))
