"""Stores a site's withdrawals and removals at its servers, so that they survive the loss of all its directories."""

from collections.abc import Iterable
from contextlib import suppress

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.restrictions import (
    RegistrationRemoval,
    Restriction,
    RunRemoval,
)
from fedmatch.replication.quorum import has_majority
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.donors.tokens import read_withdrawal_keys
from fedmatch.site.governance.audit import AuditLog
from fedmatch.site.governance.egress import Egress
from fedmatch.site.governance.restriction_keys import (
    compute_directory_subject,
    create_dataset_restriction,
    sort_directories,
)
from fedmatch.site.storage.catalog import list_removed_keys
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.restores import (
    has_regained_tombstones,
    is_restored,
    list_shared_directories,
    read_directory_id,
    read_user_id,
    recover_directory_id,
)
from fedmatch.storage.continuity import has_valid_stamp
from fedmatch.transport.servers import ServerPool

_LOCAL_REMOVAL = "the removal is in effect in this directory, but is not stored at the servers"
_OTHER_DIRECTORY = (
    "because another directory has served as this site last; "
    "if this one is to be the site, restart `fedmatch site serve`, then repeat"
)


def publish_withdrawals(layout: SiteLayout) -> bool:
    """Return whether a write quorum has stored the site's withdrawals. The site need not be serving."""
    return bool(layout.config.servers) and _publish_keys(layout, messages.Withdrawals(read_withdrawal_keys(layout)))


def publish_removals(layout: SiteLayout, run_ids: Iterable[str] = ()) -> None:
    """Store the removals of `run_ids` and of all datasets at a write quorum, or raise `UnavailableError`."""
    directory_id = read_directory_id(layout)
    # A copy of a serving site must not remove that site's data.
    is_confirmed_copy = has_valid_stamp(layout.directory) and directory_id is None
    if layout.config.servers and (is_confirmed_copy or (is_restored(layout) and not has_regained_tombstones(layout))):
        raise UnavailableError(
            f"{_LOCAL_REMOVAL}, because the directory was restored or copied and has not caught up; "
            "if it is to be the site, run `fedmatch site serve`, then repeat"
        )
    removals: list[Restriction] = [
        create_dataset_restriction(RegistrationRemoval, key) for key in list_removed_keys(layout)
    ]
    removals += [RunRemoval(run_id) for run_id in run_ids]
    message = messages.Withdrawals(restrictions=frozenset(removals))
    if layout.config.servers and not (
        _confirm_directory(layout, directory_id, _LOCAL_REMOVAL, requires_key=False) and _publish_keys(layout, message)
    ):
        raise UnavailableError(
            "the removal is in effect at this site, but too few servers answered to confirm it, so restoring an older "
            "backup without the mirror would undo it; repeat this command when the servers answer"
        )


def check_disks_allow_removals(layout: SiteLayout) -> None:
    """Raise `UnavailableError` if a tombstone in the mirror or data directory could apply to another node directory."""
    if not (layout.config.servers and (shared_directories := list_shared_directories(layout))):
        return
    directory_id = read_directory_id(layout) or recover_directory_id(layout)
    consequence = f"nothing was removed; {' and '.join(map(str, shared_directories))} may be in use"
    with suppress(InputError, OSError):  # A missing key or certificate must not prevent the deletion.
        if _confirm_directory(layout, directory_id, consequence, requires_key=True):
            return  # The id on a full disk may be outdated.
    if set(map(read_user_id, shared_directories)) - {None, directory_id}:
        raise UnavailableError(
            f"{consequence}, {_OTHER_DIRECTORY}; if too few servers still answer, "
            "first run `fedmatch site confirm-withdrawals` while it serves"
        )


def _confirm_directory(layout: SiteLayout, directory_id: bytes | None, consequence: str, *, requires_key: bool) -> bool:
    """Return whether a quorum has answered and, if `requires_key`, a reply has the key of `directory_id`.

    Raise `UnavailableError` if another directory has served last. A rebuilt server has no key.
    """
    servers, key = ServerPool(layout.directory), get_site_key(read_identity(layout.directory).name)
    request = messages.Withdrawals()
    replies = servers.broadcast_to_holders(key, request, messages.Withdrawals, messages.WITHDRAWALS_PATH)
    directories = sort_directories(item for reply in replies.values() for item in reply.restrictions)
    if directories and directories[-1].subject != compute_directory_subject(directory_id):
        raise UnavailableError(f"{consequence}, {_OTHER_DIRECTORY}")
    if requires_key and not directories:
        return False
    return all(has_majority(replies.keys(), group) for group in servers.members.placement.get_groups(key))


def _publish_keys(layout: SiteLayout, keys: messages.Withdrawals) -> bool:
    site, servers = read_identity(layout.directory).name, ServerPool(layout.directory)
    egress = Egress(layout.directory, site, DatasetRegistry(layout, site, 1), AuditLog(layout))
    message = egress.authorize_message(keys, "servers")
    replies = servers.broadcast_to_holders(get_site_key(site), message, messages.Withdrawals, messages.WITHDRAWALS_PATH)
    holders = {name for name, reply in replies.items() if reply.restrictions >= keys.restrictions}
    return all(has_majority(holders, group) for group in servers.members.placement.get_groups(get_site_key(site)))
