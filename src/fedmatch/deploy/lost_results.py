"""Compares a site's files with its run records, because a store does not list a file whose copies are all deleted."""

from collections.abc import Iterator

from fedmatch.pki.signatures import read_identity
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.deliveries import describe_lost_releases
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import find_releases
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.secret import create_secret_store
from fedmatch.site.storage.segments import read_audit_segments


def list_incomplete_runs(layout: SiteLayout) -> list[str]:
    """Return the succeeded runs that have lost their result or a received release."""
    site, storage, run_ids = read_identity(layout.directory).name, RunStorage(layout), set()
    for record in (record for record in list_runs(layout) if record.has_result):
        releases, side = find_releases(layout, record.run_id, record.commits[-1].version), record.request.get_side(site)
        if not storage.has_result(record.run_id) or describe_lost_releases(record, side, releases):
            run_ids.add(record.run_id)
    # A run may have been removed since the first listing.
    return [record.run_id for record in list_runs(layout) if record.run_id in run_ids] if run_ids else []


def list_unregistered_digests(layout: SiteLayout) -> list[str]:
    """Return the datasets of succeeded runs that the catalog lacks. A dataset is removed only after its runs."""
    site, requests = (
        read_identity(layout.directory).name,
        (item.request for item in list_runs(layout) if item.has_result),
    )
    digests = {request.spec.get_dataset(request.get_side(site)) for request in requests}
    return sorted(digests - {item.info.digest for item in list_all_registrations(layout)})


def list_unaudited_runs(layout: SiteLayout) -> list[str]:
    """Return the runs with a committed round but no audit entry of it. The entry is durable before a summary leaves."""
    audited_rounds = {(entry.run_id, entry.round_index) for entry in read_audit_entries(layout)}
    return [
        record.run_id
        for record in list_runs(layout)
        if any((record.run_id, round_index) not in audited_rounds for round_index in range(len(record.commits)))
    ]


def list_deleted_stores(layout: SiteLayout) -> Iterator[str]:
    """A fingerprint proves that the site had a secret, and a committed round that it had audit entries."""
    if (layout.catalog_directory / "secret.sha256").exists() and not create_secret_store(layout).list_names():
        yield "the secret"
    if any(record.commits for record in list_runs(layout)) and not any(read_audit_segments(layout)):
        yield "the audit log"
