"""Compares a site's policy with the edits that its servers hold."""

from fedmatch.errors import PolicyError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.placement import get_site_key
from fedmatch.replication.quorum import has_majority
from fedmatch.site.daemon.restrictions import (
    OUTDATED_POLICY_MESSAGE,
    compute_policy_subject,
    read_policy_restriction,
    select_newest_policies,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.transport.servers import ServerPool


class OutdatedPolicyError(PolicyError):
    """The servers hold an edit that the site has lost."""


def has_unconfirmed_policy_edit(layout: SiteLayout) -> bool:
    """Return whether too few servers confirm the last edit of the policy, or raise `OutdatedPolicyError`."""
    servers, site_key = ServerPool(layout.directory), get_site_key(read_identity(layout.directory).name)
    request = messages.Withdrawals()
    replies = servers.broadcast_to_holders(site_key, request, messages.Withdrawals, messages.WITHDRAWALS_PATH)
    reported = {item for reply in replies.values() for item in reply.restrictions}
    own, subject = read_policy_restriction(layout), compute_policy_subject(layout)
    newest = select_newest_policies(own, reported)
    if current := next((item for item in newest if item.subject == subject), None):
        outdated_servers = {name for name, reply in replies.items() if current not in reply.restrictions}
        return not has_majority(replies.keys() - outdated_servers, servers.members.placement.get_holders(site_key))
    if own not in newest:
        raise OutdatedPolicyError(OUTDATED_POLICY_MESSAGE)
    return own.number > 0  # Otherwise the site has never served.
