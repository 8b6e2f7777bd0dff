"""Keeps a site's commands from using directories that may lack later erasures and corrections.

A volume snapshot looks like an intact disk, so the commands also ask the servers. Only an export needs their answer
(see `export_gate.py`): what the others write stays at the site until it serves, and so has caught up.
"""

from collections.abc import Sequence
from contextlib import closing

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api, messages
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.restrictions import (
    RunRemoval,
    WithdrawalKey,
)
from fedmatch.replication.ledger import Ledger
from fedmatch.replication.quorum import intersects_majorities
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.donors.tokens import PERSON_SCOPE, read_withdrawal_keys
from fedmatch.site.state.identity import has_regained_tombstones, is_restored
from fedmatch.site.storage.generations import store_reported_generations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.secret import read_site_secret
from fedmatch.storage.continuity import has_valid_ctime_marker
from fedmatch.transport.servers import ServerPool

_TIMEOUT_SECONDS = 2.0
_KEY_REQUEST = messages.Withdrawals()


def _create_error(finding: str) -> UnavailableError:
    return UnavailableError(
        f"this site was restored or copied and has not caught up with its servers: {finding}; run `fedmatch site "
        "serve`, then repeat this. If it cannot catch up, see `fedmatch site confirm-withdrawals`"
    )


def _ask_holders(layout: SiteLayout) -> dict[str, messages.Withdrawals]:
    """Return the replies of the servers that hold the site's withdrawals."""
    try:
        servers, key = ServerPool(layout.directory), get_site_key(read_identity(layout.directory).name)
    except InputError:  # The site has no servers or no credentials.
        return {}
    path = messages.WITHDRAWALS_PATH
    return servers.broadcast_to_holders(key, _KEY_REQUEST, messages.Withdrawals, path, _TIMEOUT_SECONDS)


def fetch_withdrawal_keys(layout: SiteLayout) -> set[WithdrawalKey]:
    """Return those of the servers that answer."""
    return {key for reply in _ask_holders(layout).values() for key in reply.keys}


def _check_withdrawals(layout: SiteLayout, keys: set[WithdrawalKey]) -> None:
    if keys := keys - read_withdrawal_keys(layout):
        with closing(Ledger(layout.data_directory, is_owner=False)) as ledger:
            keys -= ledger.read_setting("accepted_withdrawals", frozenset[WithdrawalKey]) or frozenset()
        if keys and not has_valid_ctime_marker(layout.directory):  # That marker is the steward's confirmation.
            raise _create_error("it lacks a withdrawal")


def check_keys(layout: SiteLayout, run_ids: Sequence[str], replies: list[messages.Withdrawals]) -> None:
    _check_withdrawals(layout, {key for reply in replies for key in reply.keys})
    for run_id in run_ids:
        if any(RunRemoval(run_id) in reply.restrictions for reply in replies):
            raise InputError(f"run {run_id} has been removed")


def check_record(layout: SiteLayout, run_id: str, copies: list[RunRecord]) -> None:
    # The site stores a delivery before a server can, so its own record is read last.
    if not copies or (record := read_site_record(layout, run_id)) is None:
        return
    side = record.request.get_side(site := read_identity(layout.directory).name)
    notices = [notice for copy in copies for notice in copy.notices if notice.site == site]
    if any(notice.kind == "removed" for notice in notices):
        raise InputError(f"run {run_id} has been removed")
    digest = record.request.spec.get_dataset(side)
    _check_withdrawals(layout, {WithdrawalKey(digest, n.token) for n in notices if n.kind == "withdrawn"})
    times = {item.digest: item.received_at for item in sorted(record.deliveries)}
    for copy in copies:
        if copy.tombstone is not None and not RecordVerifier(layout.directory).has_revoked_tombstone(copy):
            raise InputError(f"run {run_id} has been removed")
        if any(item.receiver == side and item.received_at > times.get(item.digest, -1.0) for item in copy.deliveries):
            raise _create_error(f"it lacks a release that run {run_id} has delivered")


def _is_run_confirmed(layout: SiteLayout, run_id: str) -> bool:
    """Return whether quorums answer for the run and the site's withdrawals. Raise an error for what the site lacks."""
    try:
        servers, key = ServerPool(layout.directory), get_site_key(read_identity(layout.directory).name)
    except InputError:
        return False
    request = api.GetRecord(run_id, needs_quorum=True)
    if not (copies := servers.broadcast_to_holders(run_id, request, RunRecord, messages.RECORD_PATH)):
        return False
    replies = servers.broadcast_to_holders(key, _KEY_REQUEST, messages.Withdrawals, messages.WITHDRAWALS_PATH)
    check_keys(layout, [run_id], list(replies.values()))
    check_record(layout, run_id, list(copies.values()))
    complete_servers = {server for server, reply in replies.items() if reply.is_complete}
    return all(intersects_majorities(complete_servers, group) for group in servers.members.placement.get_groups(key))


def fetch_generations(layout: SiteLayout) -> list[messages.Withdrawals]:
    """Store the generations that the servers hold, so that a new one exceeds them. Return their replies."""
    replies = list(_ask_holders(layout).values())
    store_reported_generations(layout, (item for reply in replies for item in reply.restrictions))
    return replies


def check_not_restored(layout: SiteLayout, run_id: str | None) -> None:
    # The restored state ends only with all servers.
    if is_restored(layout) and not (
        has_regained_tombstones(layout) and (run_id is None or _is_run_confirmed(layout, run_id))
    ):
        raise _create_error("it may hold a withdrawn donor's cells, removed runs or outdated labels")


def check_site_is_current(layout: SiteLayout) -> None:
    """Before a preparation: raise `UnavailableError` if the site is known to lack a withdrawal."""
    check_not_restored(layout, None)
    check_keys(layout, (), fetch_generations(layout))
    has_person_key = any(key.dataset_digest == PERSON_SCOPE for key in read_registry(layout).reported_keys)
    if has_person_key and read_site_secret(layout) is None and not has_valid_ctime_marker(layout.directory):
        raise InputError(
            "the servers hold withdrawals that the site cannot attribute to its donors, because its secret is lost. "
            "Restore a backup. Without one, stop the site, run `fedmatch site confirm-withdrawals --yes`, and leave "
            "the withdrawn donors out with --exclude"
        )
