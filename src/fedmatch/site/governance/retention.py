"""What a site no longer has to keep: runs past the policy's retention period, and superseded datasets without runs."""

import math
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.removal import list_runs, remove_dataset
from fedmatch.site.storage.atlases import create_atlas_store, list_atlas_parts
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_run_tombstone

_DAY_SECONDS = 86_400
_SUPERSEDED_SECONDS = 3600.0
"""A run that was admitted just before its dataset's successor has its record stored long before this has passed."""


def _get_last_use(record: RunRecord) -> float:
    """Return when the run ended, or when one of its sites last received a release."""
    end_time = record.submitted_at + (record.outcome.run_seconds if record.outcome else 0)
    return max([end_time, *(delivery.received_at for delivery in record.deliveries)])


def list_atlas_run_ids(layout: SiteLayout) -> set[str]:
    """Return the runs of every stored version of an atlas, because each can be exported."""
    store = create_atlas_store(layout)
    if lost_names := [name for name in store.list_names() if store.verify_file(name).is_lost]:
        raise UnavailableError(f"atlas {lost_names[0]} is damaged, so it is unknown which runs may expire")
    return {run.run_id for part in list_atlas_parts(layout) for run in part.runs}


def _has_retention_period(policy: Policy) -> bool:
    return any(rules.retention_days < math.inf for rules in (policy, *map(policy.get_rules, policy.dataset)))


def select_expired_runs(layout: SiteLayout, policy: Policy, records: Sequence[RunRecord], now: float) -> list[str]:
    """A run of release 0.1.0 names no dataset, so it gets the longest period of the names that have its digest."""
    if not _has_retention_period(policy):
        return []
    site, versions, run_ids = read_identity(layout.directory).name, list_all_registrations(layout), []
    for record in records:
        request, side = record.request, record.request.get_side(site)
        names = [item.info.name for item in versions if item.info.digest == request.spec.get_dataset(side)]
        names = names if names and not request.dataset_names else [request.get_dataset_name(side)]
        days = max(policy.get_rules(name).retention_days for name in names)
        if record.is_settled and _get_last_use(record) + days * _DAY_SECONDS < now:
            run_ids.append(record.run_id)
    return sorted(set(run_ids) - list_atlas_run_ids(layout)) if run_ids else []


def expire_runs(layout: SiteLayout, policy: Policy, now: float) -> list[str]:
    """Write the tombstones of the expired runs, which are then deleted and never replayed. Return their ids."""
    run_ids = select_expired_runs(layout, policy, list_runs(layout), now) if _has_retention_period(policy) else []
    for run_id in run_ids:
        write_run_tombstone(layout, run_id)
    return run_ids


def remove_superseded_datasets(layout: SiteLayout, now: float) -> list[str]:
    """Write the tombstones of the superseded datasets without a run, and return their digests.

    Call it only if the site has the records of all its runs.
    """
    digests, kept_digests = set[str](), set[str]()
    for registration in list_registrations(layout):
        kept_digests.add(registration.info.digest)
        for version, successor in pairwise(registration.list_versions()):
            is_old = successor.registered_at + _SUPERSEDED_SECONDS < now
            (digests if is_old else kept_digests).add(version.info.digest)
    if digests := digests - kept_digests:
        digests -= {record.request.spec.get_dataset(side) for record in list_runs(layout) for side in SIDES}
    removed_digests = []
    for digest in sorted(digests):
        with suppress(InputError):  # It has become the current dataset again, or has got a run.
            remove_dataset(layout, digest)
            removed_digests.append(digest)
    return removed_digests
