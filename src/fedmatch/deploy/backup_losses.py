"""Finds what a node has lost, so that a new backup does not replace one that still has it."""

from collections.abc import Iterator
from contextlib import closing

from fedmatch.deploy.backup_format import Manifest
from fedmatch.errors import InputError, PolicyError
from fedmatch.pki.identity import Role
from fedmatch.pki.tls import create_client_context
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.stores import repair_site_files

_PERMANENT_PREFIXES = ("audit/", "records/", "secrets/", "tombstones/", "policy.toml")


def repair_node(layout: SiteLayout, role: Role) -> Iterator[str]:
    """Verify and repair the node's files other than the ledger, and yield those that have no intact copy."""
    try:
        create_client_context(layout.directory)
    except InputError:
        yield "its key or a certificate"
    if role != "site":
        return
    try:
        if layout.policy_path.exists():
            load_policy(layout.policy_path)
    except PolicyError:
        yield layout.policy_path.name
    try:
        load_site_secret(layout)  # This creates it, so that a site restored from the backup cannot create a second one.
    except InputError:
        yield "its secret"
    yield from (f"{damage.kind}/{damage.name}" for damage in repair_site_files(layout) if damage.is_lost)


def _list_deleted_files(layout: SiteLayout, previous: Manifest, current: Manifest) -> Iterator[str]:
    """Yield the files of `previous` that `current` lacks, unless the site deletes such a file itself."""
    previous_names, names = ({member.partition("/")[2] for member in item.checksums} for item in (previous, current))
    has_new_removal = any(name.startswith("removed-datasets/") for name in names - previous_names)
    with closing(SiteLedger(layout, is_owner=False)) as ledger:
        for name in sorted(previous_names - names):
            if name.startswith(("results/", "releases/")):
                record = ledger.store.read_file(run_id := name.split("/")[1])
                if record is not None and record.has_result and not layout.is_run_removed(run_id):
                    yield name
            elif name.startswith(_PERMANENT_PREFIXES) or (name.startswith("catalog/") and not has_new_removal):
                yield name


def list_new_losses(layout: SiteLayout, previous: Manifest, current: Manifest) -> list[str]:
    """Return what the node has lost between the backups `previous` and `current`."""
    losses = sorted(set(current.losses) - set(previous.losses))
    if current.role == "site":
        losses += _list_deleted_files(layout, previous, current)
    elif current.run_count < previous.run_count:
        losses.append(f"{previous.run_count - current.run_count:,} run records")
    return losses
