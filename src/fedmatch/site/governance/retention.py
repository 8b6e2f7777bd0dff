"""What a site no longer has to keep: runs past the policy's retention period, and superseded datasets without runs."""

import math
from collections.abc import Collection, Sequence
from contextlib import suppress

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.removal import list_runs, remove_dataset
from fedmatch.site.storage.atlases import create_atlas_store, list_atlas_parts
from fedmatch.site.storage.catalog import list_all_registrations, list_registrations
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.tombstones import write_run_tombstone

_DAY_SECONDS = 86_400


def _read_last_use(storage: RunStorage, record: RunRecord) -> float:
    """Return when the run ended or had its last release: the later time by its record and by the site's own files."""
    end_time = record.submitted_at + (record.outcome.run_seconds if record.outcome else 0)
    delivery_times = (delivery.received_at for delivery in record.deliveries)
    return max(end_time, storage.read_use_time(record.run_id), *delivery_times)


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
    storage = RunStorage(layout)
    for record in records:
        request, side = record.request, record.request.get_side(site)
        names = [item.info.name for item in versions if item.info.digest == request.spec.get_dataset(side)]
        names = names if names and not request.dataset_names else [request.get_dataset_name(side)]
        days = max(policy.get_rules(name).retention_days for name in names)
        if record.is_settled and _read_last_use(storage, record) + days * _DAY_SECONDS < now:
            run_ids.append(record.run_id)
    return sorted(set(run_ids) - list_atlas_run_ids(layout)) if run_ids else []


def expire_runs(layout: SiteLayout, policy: Policy, now: float) -> list[str]:
    """Write the tombstones of the expired runs, which are then deleted and never replayed. Return their ids."""
    run_ids = select_expired_runs(layout, policy, list_runs(layout), now) if _has_retention_period(policy) else []
    for run_id in run_ids:
        write_run_tombstone(layout, run_id)
    return run_ids


def list_superseded_versions(layout: SiteLayout) -> set[tuple[str, int]]:
    """Return the digest and the generation of each. A version that becomes current again gets another generation."""
    versions = (version for registration in list_registrations(layout) for version in registration.predecessors)
    return {(version.info.digest, version.generation) for version in versions}


def remove_superseded_datasets(layout: SiteLayout, versions: Collection[tuple[str, int]]) -> list[str]:
    """Write the tombstones of the superseded `versions` without a run, and return their digests.

    Call it only if the site has the records of all its runs.
    """
    digests, kept_digests = set[str](), set[str]()
    for registration in list_registrations(layout):
        kept_digests.add(registration.info.digest)
        for version in registration.predecessors:
            is_due = (version.info.digest, version.generation) in versions
            (digests if is_due else kept_digests).add(version.info.digest)
    if digests := digests - kept_digests:
        digests -= {record.request.spec.get_dataset(side) for record in list_runs(layout) for side in SIDES}
    removed_digests = []
    for digest in sorted(digests):
        with suppress(InputError):  # It has become the current dataset again, or has got a run.
            remove_dataset(layout, digest)
            removed_digests.append(digest)
    return removed_digests
