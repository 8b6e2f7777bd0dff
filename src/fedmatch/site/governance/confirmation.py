"""Confirms that a site's servers hold its erasures, so that they survive the loss of all its directories.

The serving process publishes them. A stopped directory may be a copy, so its commands do so only on request.
"""

import time
from collections.abc import Callable, Sequence, Set
from contextlib import suppress

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api, messages
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.records import RunRecord, SiteNotice
from fedmatch.protocol.restrictions import (
    MAX_RUN_REMOVAL_COUNT,
    RunRemoval,
    merge_restrictions,
)
from fedmatch.replication.quorum import has_majority
from fedmatch.site.donors.tokens import read_withdrawal_keys
from fedmatch.site.governance.egress import check_control_message
from fedmatch.site.governance.restriction_keys import (
    compute_directory_subject,
    read_dataset_removals,
    sort_directories,
)
from fedmatch.site.state.identity import (
    has_regained_tombstones,
    is_restored,
    list_shared_directories,
    read_directory_id,
    read_user_id,
    recover_directory_id,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.tombstones import read_removed_runs
from fedmatch.storage.continuity import has_valid_ctime_marker
from fedmatch.storage.files import is_locked, is_serving
from fedmatch.transport.servers import ServerPool

_SERVING_SECONDS = 15.0
"""How long a command waits for the serving process, which reads the tombstones several times a second."""
_POLL_SECONDS = 0.2
_LOCAL_REMOVAL = "the removal is in effect in this directory, but is not stored at the servers"
_OTHER_DIRECTORY = (
    "because another directory has served as this site last; "
    "if this one is to be the site, restart `fedmatch site serve`, then repeat"
)


def confirm_withdrawals(layout: SiteLayout, *, may_publish: bool = False, subject: str = "withdrawal") -> None:
    """Return once a write quorum holds the site's withdrawals and corrections of ids, or raise `UnavailableError`."""
    if layout.config.servers:
        _confirm_erasures(layout, subject, lambda: messages.Withdrawals(read_withdrawal_keys(layout)), may_publish)


def confirm_removals(layout: SiteLayout, run_ids: Sequence[str] = (), *, may_publish: bool = False) -> None:
    """Return once a write quorum holds the removals of `run_ids` and of all datasets, or raise `UnavailableError`."""

    def create_message() -> messages.Withdrawals:
        site = read_identity(layout.directory).name
        records = {run_id: read_site_record(layout, run_id) for run_id in run_ids}
        runs = [RunRemoval(key) for key, record in records.items() if not record or record.needs_removal_key(site)]
        if runs and len(read_removed_runs(layout)) > MAX_RUN_REMOVAL_COUNT:
            runs = [item for item in runs if not _is_removal_recorded(layout, site, item.subject)]
        return messages.Withdrawals(restrictions=merge_restrictions((*runs, *read_dataset_removals(layout))))

    if layout.config.servers:
        if may_publish and not is_serving(layout.directory):
            _check_directory_is_the_site(layout)
        _confirm_erasures(layout, "removal", create_message, may_publish)


def _is_removal_recorded(layout: SiteLayout, site: str, run_id: str) -> bool:
    """Return whether a write quorum has the site's notice of removal in the run's record."""
    servers = ServerPool(layout.directory)
    copies = servers.broadcast_to_holders(run_id, api.GetRecord(run_id), RunRecord, messages.RECORD_PATH)
    names = {name for name, record in copies.items() if SiteNotice(run_id, site, "removed") in record.notices}
    return _is_quorum(servers, run_id, names)


def _confirm_erasures(
    layout: SiteLayout, erasure: str, create_message: Callable[[], messages.Withdrawals], may_publish: bool
) -> None:
    site, servers = read_identity(layout.directory).name, ServerPool(layout.directory)
    key, deadline = get_site_key(site), time.monotonic() + _SERVING_SECONDS
    while True:
        expected, request, has_process = create_message(), messages.Withdrawals(), is_serving(layout.directory)
        if may_publish and not has_process:
            check_control_message(request := expected)
        replies = servers.broadcast_to_holders(key, request, messages.Withdrawals, messages.WITHDRAWALS_PATH)
        if _is_quorum(servers, key, {name for name, reply in replies.items() if _includes(reply, expected)}):
            if request.keys:  # As from a serving site, every server gets them, for its catalog and its atlases.
                others = set(servers.names).difference(servers.members.placement.get_holders(key))
                servers.broadcast_request(others, request, messages.Withdrawals, messages.WITHDRAWALS_PATH)
            return
        if not (has_process and _is_quorum(servers, key, replies.keys())) or time.monotonic() > deadline:
            break
        time.sleep(_POLL_SECONDS)
    raise UnavailableError(describe_unconfirmed_erasure(erasure, is_sent=has_process or may_publish))


def describe_unconfirmed_erasure(erasure: str, *, is_sent: bool) -> str:
    remedies = {
        True: "take a new backup, and repeat this command when the servers answer",
        False: "start `fedmatch site serve`, or repeat this command with --publish if this directory is not a copy",
    }
    return (
        f"the {erasure} is in effect at this site, but too few servers hold it, so restoring an older backup without "
        f"the mirror would undo it; {remedies[is_sent]}"
    )


def _includes(reply: messages.Withdrawals, expected: messages.Withdrawals) -> bool:
    merged = merge_restrictions((*expected.restrictions, *reply.restrictions))
    return reply.keys >= expected.keys and merged == reply.restrictions


def _is_quorum(servers: ServerPool, key: str, names: Set[str]) -> bool:
    return all(has_majority(names, group) for group in servers.members.placement.get_groups(key))


def _check_directory_is_the_site(layout: SiteLayout) -> None:
    """Raise `UnavailableError` if this directory is known to be a copy, or to have been replaced."""
    directory_id = read_directory_id(layout)
    is_confirmed_copy = has_valid_ctime_marker(layout.directory) and directory_id is None
    if is_confirmed_copy or (is_restored(layout) and not has_regained_tombstones(layout)):
        raise UnavailableError(
            f"{_LOCAL_REMOVAL}, because the directory was restored or copied and has not caught up; "
            "if it is to be the site, run `fedmatch site serve`, then repeat"
        )
    _confirm_directory(layout, directory_id, _LOCAL_REMOVAL)


def check_disks_are_not_in_use(layout: SiteLayout) -> None:
    """Raise `UnavailableError` if the process of another node directory would apply this one's tombstones."""
    used_directories = [path for path in list_shared_directories(layout) if is_locked(path)]
    if used_directories and not is_serving(layout.directory):
        raise UnavailableError(
            f"nothing was erased, because a site that serves from another directory uses {used_directories[0]}; "
            "run this command in that directory"
        )


def check_disks_allow_removals(layout: SiteLayout) -> None:
    """Raise `UnavailableError` if a tombstone in the mirror or data directory could apply to another node directory."""
    if not (layout.config.servers and (shared_directories := list_shared_directories(layout))):
        return
    directory_id = read_directory_id(layout) or recover_directory_id(layout)
    consequence = f"nothing was removed; {' and '.join(map(str, shared_directories))} may be in use"
    with suppress(InputError, OSError):  # A missing key or certificate must not prevent the deletion.
        if _confirm_directory(layout, directory_id, consequence):
            return  # The id on a full disk may be outdated.
    if set(map(read_user_id, shared_directories)) - {None, directory_id}:
        raise UnavailableError(
            f"{consequence}, {_OTHER_DIRECTORY}; if too few servers still answer, "
            "first run `fedmatch site confirm-withdrawals` while it serves"
        )


def _confirm_directory(layout: SiteLayout, directory_id: bytes | None, consequence: str) -> bool:
    """Return whether a quorum has answered, and names `directory_id` as the one that has served last.

    Raise `UnavailableError` if it names another directory. A rebuilt server names none.
    """
    servers, key = ServerPool(layout.directory), get_site_key(read_identity(layout.directory).name)
    replies = servers.broadcast_to_holders(key, messages.Withdrawals(), messages.Withdrawals, messages.WITHDRAWALS_PATH)
    directories = sort_directories(item for reply in replies.values() for item in reply.restrictions)
    if directories and directories[-1].subject != compute_directory_subject(directory_id):
        raise UnavailableError(f"{consequence}, {_OTHER_DIRECTORY}")
    return bool(directories) and _is_quorum(servers, key, replies.keys())
