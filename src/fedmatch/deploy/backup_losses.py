"""Finds what a node has lost, so that a new backup does not replace one that still has it."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path, PurePosixPath
from zipfile import BadZipFile

from fedmatch.checksums import has_valid_checksum
from fedmatch.deploy.backup_cells import import_missing_cells
from fedmatch.deploy.backup_format import Manifest, get_checksums, open_archive
from fedmatch.deploy.lost_results import list_incomplete_runs
from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.pki.identity import Role
from fedmatch.pki.tls import create_client_context
from fedmatch.protocol.spec import SIDES
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.state import kinds
from fedmatch.site.state.log_segments import AuditLineEntry, iterate_frames
from fedmatch.site.storage.atlases import create_atlas_store
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import RecordReader
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.site.storage.segments import LOG_SUFFIX, create_audit_store, read_audit_segments
from fedmatch.site.storage.tombstones import DatasetRemoval, read_tombstones
from fedmatch.storage.temporary import create_temporary_directory

_SECRET_MEMBER = "data/secrets/site"
_RUN_LOSS = "the result or a release of run "
_UNVERIFIED_LOSS = "some files, perhaps: their verification failed"
"""This loss can stand for other files in every backup, so it always counts as a new loss."""
_PERMANENT_PREFIXES = ("policy.toml", *(f"{kind.name}/" for kind in kinds.KINDS if kind.erasure == "never"))


def repair_node(layout: SiteLayout, role: Role) -> Iterator[str]:
    """Verify and repair the node's files other than the ledger, and yield those that have no intact copy."""
    try:
        yield from _repair_files(layout, role)
    except (FedmatchError, OSError) as error:  # A node with a full or failing disk needs its backup most.
        yield f"{_UNVERIFIED_LOSS} ({error})"


def _is_deployment_template(layout: SiteLayout) -> bool:
    """Return whether this is an unused output of `cluster deploy`, whose files the operator copies over the site's."""
    return (layout.directory / "../../generated.json").exists() and not layout.data_directory.exists()


def _repair_files(layout: SiteLayout, role: Role) -> Iterator[str]:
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
    if layout.disk_error:  # A repair would fill the directory that stands for that disk.
        raise UnavailableError(layout.disk_error)
    if not _is_deployment_template(layout):
        layout.check_former_directories()  # A repair would fill a directory that may be configured by mistake.
        try:
            load_site_secret(layout)  # This creates it, so that a restored site cannot create a second one.
        except InputError:
            yield "its secret"
    list(import_missing_cells(layout))  # The repair names what stays missing.
    yield from (f"{damage.kind}/{damage.name}" for damage in repair_site_files(layout) if damage.is_lost)
    yield from (_RUN_LOSS + run_id for run_id in list_incomplete_runs(layout))


def _list_deleted_files(layout: SiteLayout, previous: Manifest, current: Manifest) -> Iterator[str]:
    """Yield the files of `previous` that `current` lacks, unless the site deletes such a file itself."""
    previous_names, names = ({member.partition("/")[2] for member in item.checksums} for item in (previous, current))
    removed_keys = {
        key
        for name, removal in read_tombstones(layout, DatasetRemoval).items()
        if not any(previous_name.startswith(f"removed-datasets/{name}") for previous_name in previous_names)
        for key in removal.registrations
    }
    removed_names = {key.name for key in removed_keys}
    kept_digests = {item.info.digest for item in list_all_registrations(layout) if item.info.name not in removed_names}
    kept_digests -= {item.digest for item in list_withdrawals(layout)} | {key.digest for key in removed_keys}
    run_digests = {item.request.spec.get_dataset(side) for item in list_runs(layout) if item.commits for side in SIDES}
    lost_dataset_prefixes = tuple(
        f"datasets/{digest}" for digest in run_digests - list_stored_directories(layout).keys()
    )
    with closing(RecordReader(layout)) as records:
        for name in sorted(previous_names - names):
            if name.startswith(("results/", "releases/", "selections/")):
                record = records.read_record(run_id := name.split("/")[1])
                if record is not None and record.has_result and not layout.is_run_removed(run_id):
                    yield name
            elif name.startswith("datasets/"):
                if name.startswith(lost_dataset_prefixes):
                    yield name
            elif name.startswith("columns/"):
                if name.split("/")[1] in kept_digests and PurePosixPath(name).name.startswith("masks-"):
                    yield name
            elif name.startswith(("atlases/", "alignments/")):
                atlas = create_atlas_store(layout).read_file(name.partition("/")[2])
                if atlas is None or not atlas.actions:  # A cancellation or a removal deletes the alignment.
                    yield name
            elif name.startswith("catalog/"):
                if PurePosixPath(name).stem not in removed_names:
                    yield name
            elif name.startswith(_PERMANENT_PREFIXES):
                yield name


def _list_shortened_segments(layout: SiteLayout, previous_path: Path, current: Manifest) -> Iterator[str]:
    """A rollback or a truncation of an audit segment keeps its name, and shows only in its entries."""
    store = create_audit_store(layout)
    with open_archive(previous_path) as archive, create_temporary_directory(previous_path.parent) as directory:
        for member, checksum in get_checksums(archive).items():
            if PurePosixPath(member).match("*/audit/*") and current.checksums.get(member, checksum) != checksum:
                try:
                    path = Path(archive.extract(member, directory))
                except BadZipFile as error:
                    raise InputError(f"{previous_path} is damaged: {error}; choose another output") from error
                if set(filter(has_valid_checksum, store.read_copy(path) or ())).difference(
                    store.read_file(path.name) or ()
                ):
                    yield f"some entries of audit/{path.name}"


def store_missing_log_entries(layout: SiteLayout, previous_path: Path) -> Iterator[Path]:
    """Audit the entries that only the previous backup's write-ahead log has, and yield each new segment.

    Their commit may have failed, or the site may have lost them. The audit log may list a message that never left.
    """
    logged_lines: dict[str, set[bytes]] = {}
    with open_archive(previous_path) as archive:
        for path in (path for path in map(PurePosixPath, archive.namelist()) if path.match(f"*/{kinds.LOG.name}/*")):
            try:
                frames = iterate_frames(path.stem, archive.read(str(path)))
            except BadZipFile as error:
                raise InputError(f"{previous_path} is damaged: {error}; choose another output") from error
            entries = (frame.decode_entry() for frame in frames if frame.entry_type is AuditLineEntry)
            lines = logged_lines.setdefault(path.stem + LOG_SUFFIX, set())
            lines.update(entry.line for entry in entries if isinstance(entry, AuditLineEntry))
    for name, stored_lines in read_audit_segments(layout, logged_lines.keys()):
        logged_lines[name].difference_update(stored_lines)
    store = create_audit_store(layout)
    for name, lines in logged_lines.items():
        missing_lines = tuple(sorted(lines))
        suffix = f"-{compute_digest(b''.join(missing_lines))[:16]}.jsonl"  # The serving site may be writing `name`.
        if lines and not store.has_file(new_name := name.removesuffix(LOG_SUFFIX) + suffix):
            store.write_file(new_name, missing_lines)
            yield store.get_paths(new_name)[0]


def _is_new_loss(loss: str, previous: Manifest, current: Manifest) -> bool:
    """A run's files may have followed `previous` too. `_list_deleted_files` finds the deleted ones that it holds."""
    if loss.startswith(_RUN_LOSS) and loss not in previous.losses:
        part = f"/releases/{loss.removeprefix(_RUN_LOSS)}/"
        held, kept = (
            {value for member, value in item.checksums.items() if part in member} for item in (previous, current)
        )
        return not held <= kept
    return loss not in previous.losses or loss.startswith(_UNVERIFIED_LOSS)


def list_new_losses(layout: SiteLayout, previous_path: Path, previous: Manifest, current: Manifest) -> list[str]:
    """Return what the node has lost between the backups `previous` and `current`."""
    losses = sorted({loss for loss in current.losses if _is_new_loss(loss, previous, current)})
    if current.role == "site":
        losses += _list_deleted_files(layout, previous, current)
        if (
            len({item.checksums[_SECRET_MEMBER] for item in (previous, current) if _SECRET_MEMBER in item.checksums})
            > 1
        ):
            losses.append("its earlier secret")
        losses += _list_shortened_segments(layout, previous_path, current)
    elif current.run_count < previous.run_count:
        losses.append(f"{previous.run_count - current.run_count:,} run records")
    return losses
