"""Backs up a node of any role to one ZIP file, and restores it. The node may be running during a backup.

The members are `backup.json` and the files below `node/`, `data/` and `mirror/`. A file of the mirror that equals its
copy in the data directory is stored once. Source files, logs and temporary files are left out.
"""

import filecmp
import logging
import os
import shutil
import sqlite3
import zipfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime
from pathlib import Path, PurePosixPath

import msgspec
from msgspec.structs import replace

from fedmatch.deploy.backup_cells import CellSelection, import_missing_cells, select_cells
from fedmatch.deploy.backup_format import (
    FORMAT_VERSION,
    MANIFEST_NAME,
    Manifest,
    format_names,
    get_checksums,
    open_archive,
    read_manifest,
    verify_members,
)
from fedmatch.deploy.backup_losses import list_new_losses, repair_node, store_missing_log_entries
from fedmatch.deploy.lost_results import list_incomplete_runs, list_unaudited_runs, list_unregistered_digests
from fedmatch.errors import FedmatchError, InputError, UnavailableError, is_transient_error
from fedmatch.pki.identity import Identity, Role
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.versions import compute_digest
from fedmatch.replication.ledger import LEDGER_FILE_NAME
from fedmatch.replication.ledger_format import CorruptionError, read_format_version, verify_database
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.migration.tombstones import REQUEST_DIRECTORY_NAME
from fedmatch.site.state import kinds
from fedmatch.site.state.identity import is_directory_of
from fedmatch.site.state.log_segments import LogSegments
from fedmatch.site.state.volumes import check_former_directories, list_external_directories
from fedmatch.site.storage.catalog import ReportProgress
from fedmatch.site.storage.datasets import freeze_datasets
from fedmatch.site.storage.layout import SiteLayout, load_readable_layout
from fedmatch.site.storage.records import find_ledger_damage, list_site_records, list_site_run_ids
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.scratch import SCRATCH_PREFIX, replace_output_file
from fedmatch.site.storage.secret import create_secret_store
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES
from fedmatch.site.storage.workers import REMOVED_WORKERS
from fedmatch.storage.continuity import invalidate_ctime_marker
from fedmatch.storage.files import LOCK_FILE_NAME, create_directory, replace_file, sync_path, write_file
from fedmatch.storage.limits import check_disk_space
from fedmatch.storage.temporary import create_temporary_directory, replace_private_file
from fedmatch.transport.config import CONFIG_FILE, load_node_config, write_node_config

_LOGGER = logging.getLogger(__name__)
_MARKER_NAME = "restore.incomplete"
_COMPLETION_NAME = "restore.complete"
_FINGERPRINT_MEMBER = "node/catalog/secret.sha256"
_BUFFER_BYTES = 1 << 20
_MIN_PROGRESS_BYTES = 1 << 28


def _list_files(root: Path) -> Iterator[str]:
    """Yield the relative paths of the files below `root`, other than temporary files and the ledger."""

    def raise_unless_deleted(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError):
            raise error

    for directory, subdirectories, names in os.walk(root, onerror=raise_unless_deleted, followlinks=True):
        # Further down, a directory can have the name of a dataset.
        prefixes = (SCRATCH_PREFIX, "lost+found") if Path(directory) == root else ("lost+found",)
        subdirectories[:] = sorted(name for name in subdirectories if not name.startswith(prefixes))
        for name in sorted(names):
            if not name.startswith((".", LEDGER_FILE_NAME)):
                yield Path(directory, name).relative_to(root).as_posix()


def _add_file(archive: zipfile.ZipFile, member: str, path: Path) -> bool:
    """Return False if the running node has deleted the file."""
    try:
        source = path.open("rb")
    except FileNotFoundError:
        return False
    with source, archive.open(member, "w", force_zip64=True) as target:
        shutil.copyfileobj(source, target, _BUFFER_BYTES)
    return True


def _add_ledger(archive: zipfile.ZipFile, path: Path, scratch_directory: Path) -> int:
    """Add a verified snapshot of the ledger, and return its number of runs."""
    try:
        with create_temporary_directory(scratch_directory) as directory:
            snapshot_path = directory / LEDGER_FILE_NAME
            with closing(sqlite3.connect(path)) as ledger, closing(sqlite3.connect(snapshot_path)) as snapshot:
                snapshot.execute("PRAGMA synchronous = OFF")
                ledger.backup(snapshot)
                verify_database(snapshot, version := read_format_version(snapshot))
                run_count: int = snapshot.execute("SELECT count(*) FROM runs").fetchone()[0] if version else 0
            _add_file(archive, f"data/{LEDGER_FILE_NAME}", snapshot_path)
            return run_count
    except sqlite3.OperationalError as error:
        raise UnavailableError(f"cannot copy the ledger {path} to {scratch_directory}: {error}") from error
    except (sqlite3.Error, CorruptionError) as error:
        raise UnavailableError(f"cannot read the ledger {path}: {error}; start the node, which rebuilds it") from error


def _add_log(archive: zipfile.ZipFile, layout: SiteLayout) -> None:
    """Call it first: a serving site deletes a segment of its log after it has copied the entries to other files."""
    log = LogSegments(layout)
    for name in log.list_names():
        for disk, path in zip(kinds.LOG.copies, log.get_paths(name), strict=True):
            if _is_readable(path):
                _add_file(archive, f"{disk}/{kinds.LOG.name}/{path.name}", path)


def _is_readable(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            while file.read(_BUFFER_BYTES):
                pass
    except OSError as error:
        return not is_transient_error(error)
    return True


def _list_removed_prefixes(layout: SiteLayout) -> tuple[str, ...]:
    """With a failed disk, the site cannot delete the files of a run that its researcher has removed."""
    run_ids = RunStorage(layout).list_run_ids().intersection(list_site_run_ids(layout))
    run_ids -= {record.run_id for record in list_site_records(layout)}
    return tuple(f"{kind.name}/{run_id}" for run_id in run_ids for kind in kinds.RUN_KINDS)


def _add_site_files(
    archive: zipfile.ZipFile,
    layout: SiteLayout,
    omitted_paths: frozenset[str],
    losses: list[str],
    add_progress: Callable[[Path], None],
) -> list[str]:
    """Return the `mirrored_paths`. The tombstones come last, so that they cover whatever was deleted meanwhile."""
    data, mirror, mirrored_paths = layout.data_directory, layout.mirror_directory, []
    skipped_prefixes, readable_paths, unreadable_paths = _list_removed_prefixes(layout), set[str](), set[str]()
    skipped_prefixes += (f"{kinds.LOG.name}/",)

    def iterate_paths(root: Path) -> Iterator[str]:
        """The iteration is lazy, so that the results are listed after the records that report them have been read."""
        for path in (
            path for path in _list_files(root) if not (path.startswith(skipped_prefixes) or path in omitted_paths)
        ):
            if _is_readable(root / path):
                readable_paths.add(path)
                yield path
                add_progress(root / path)
            else:
                unreadable_paths.add(path)

    data_paths = {path for path in iterate_paths(data) if _add_file(archive, f"data/{path}", data / path)}
    for path in iterate_paths(mirror):
        with suppress(FileNotFoundError):
            if path in data_paths and filecmp.cmp(data / path, mirror / path, shallow=False):
                mirrored_paths.append(path)
                continue
        _add_file(archive, f"mirror/{path}", mirror / path)
    losses += sorted(unreadable_paths - readable_paths)
    for name in (layout.catalog_directory.name, REQUEST_DIRECTORY_NAME, REMOVED_WORKERS, *DIRECTORY_NAMES):
        for path in _list_files(layout.directory / name):
            if name == layout.catalog_directory.name and not _is_readable(layout.directory / name / path):
                losses += {f"{name}/{path}"} - readable_paths
            else:  # An unreadable tombstone stops the backup, because a restore could undo its erasure.
                _add_file(archive, f"node/{name}/{path}", layout.directory / name / path)
    return mirrored_paths


def _track_files(stage: str, byte_count: int, report_progress: ReportProgress) -> Callable[[Path], None]:
    """Return a function to call with each file that is done. They have about `byte_count` bytes together."""
    done_bytes = 0

    def add_progress(path: Path) -> None:
        nonlocal done_bytes
        if byte_count >= _MIN_PROGRESS_BYTES:
            with suppress(OSError):
                done_bytes += path.stat().st_size
            report_progress(stage, min(done_bytes / byte_count, 1))

    return add_progress


def _measure_site_files(layout: SiteLayout, omitted_paths: frozenset[str]) -> int:
    """Return the bytes of the data directory's files. The mirror adds only those that differ."""
    byte_count = 0
    for path in set(_list_files(layout.data_directory)) - omitted_paths:
        with suppress(OSError):
            byte_count += (layout.data_directory / path).stat().st_size
    return byte_count


def _check_output_path(path: Path, layout: SiteLayout, role: Role) -> None:
    if path.is_dir() or not path.parent.is_dir():
        raise InputError(f"the output {path} must be a file in an existing directory")
    names = ".", layout.config.data_directory, layout.config.mirror_directory or "."
    if role == "site" and any(path.resolve().is_relative_to((layout.directory / name).resolve()) for name in names):
        raise InputError(f"the output {path} must lie outside the site's node, data and mirror directories")


def _read_previous_manifest(path: Path, identity: Identity) -> Manifest | None:
    if not path.exists():
        return None
    with open_archive(path, "; choose another output") as archive:
        previous = read_manifest(archive)
    if (previous.name, previous.role) != identity:
        raise InputError(f"{path} is a backup of {previous.role} {previous.name}; choose another output")
    return previous


def _complete_erasures_first(layout: SiteLayout) -> None:
    """A damaged catalog also fails the cleanup of a site that has nothing to erase, which still needs its backup."""
    try:
        complete_erasures(layout)
    except UnavailableError:
        if list_withdrawals(layout) or count_pending_erasures(layout):
            raise


def write_backup(
    directory: Path,
    output_path: Path,
    *,
    includes_cells: bool = False,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> Manifest:
    """Write the backup of the node in `directory`. It replaces only its own backup, and none from before a loss.

    Without `includes_cells`, it lacks the values of the cells whose source is present and unchanged.
    """
    layout, identity = SiteLayout(directory, config := load_node_config(directory)), read_identity(directory)
    _check_output_path(output_path, layout, identity.role)
    previous = _read_previous_manifest(output_path, identity)
    is_site, time = identity.role == "site", datetime.now(UTC)
    if is_site:
        layout = load_readable_layout(directory)
        if layout.disk_error is None:
            _complete_erasures_first(layout)
        elif count_pending_erasures(layout):
            raise UnavailableError(f"{layout.disk_error}, so a removal or a withdrawal cannot be completed first")
    losses = list(repair_node(layout, identity.role))
    if is_site and layout.disk_error is None:
        _complete_erasures_first(layout)  # Only the redaction verifies a dataset whose withdrawal has begun meanwhile.
    with ExitStack() as stack:
        cells = CellSelection()
        if is_site:
            stack.enter_context(freeze_datasets(layout))
            with suppress(FedmatchError, OSError):  # Without a catalog, which is among the losses, nothing is omitted.
                cells = select_cells(layout, includes_cells)
            byte_count = _measure_site_files(layout, cells.omitted_paths)
            check_disk_space({output_path.parent: byte_count}, "the backup")
            add_progress = _track_files("Copying", 2 * byte_count, report_progress)  # The mirror's files are compared.
        path = stack.enter_context(
            replace_output_file(layout, output_path) if is_site else replace_private_file(output_path)
        )
        archive = stack.enter_context(zipfile.ZipFile(path, "w"))
        for file in sorted((*directory.glob("*.pem"), *directory.glob("*.toml"))):
            if file.name != CONFIG_FILE:
                _add_file(archive, f"node/{file.name}", file)
        # The records come first, because a site writes a result before the record that reports it.
        if is_site:
            _add_log(archive, layout)
        ledger_path = layout.data_directory / LEDGER_FILE_NAME
        run_count = 0
        try:
            if ledger_path.exists():
                run_count = _add_ledger(archive, ledger_path, output_path.parent)
        except UnavailableError as error:
            if not is_site or layout.disk_error or not find_ledger_damage(layout):
                raise
            _LOGGER.warning("the backup has only the mirror's copy of the run records: %s", error)
        mirrored_paths = _add_site_files(archive, layout, cells.omitted_paths, losses, add_progress) if is_site else []
        manifest = Manifest(
            FORMAT_VERSION, *identity, time, config, mirrored_paths, get_checksums(archive), run_count, losses
        )
        manifest = replace(
            manifest, omitted_sources=list(cells.omitted_sources), included_cell_count=cells.included_cell_count
        )
        with suppress(OSError):  # A damaged node directory needs its backup too.
            directories = list_external_directories(directory).items()
            manifest = replace(
                manifest, external_directories=[(bytes(key), bytes(value)) for key, value in directories]
            )
        if previous and (new_losses := list_new_losses(layout, output_path, previous, manifest)):
            raise InputError(
                f"{output_path} was not replaced, because the node is damaged: it has no intact copy of "
                f"{format_names(new_losses)}. Repair or restore the node, or choose another output"
            )
        if previous and is_site:
            for audit_path in store_missing_log_entries(layout, output_path):
                _add_file(archive, f"data/{kinds.AUDIT.name}/{audit_path.name}", audit_path)
            manifest = replace(manifest, checksums=get_checksums(archive))
        archive.writestr(MANIFEST_NAME, msgspec.json.encode(manifest))
    return manifest


def _list_targets(archive: zipfile.ZipFile, manifest: Manifest, layout: SiteLayout) -> list[tuple[str, Path]]:
    """Return each member with a path that it is restored to, tombstones first."""
    roots = {"node": layout.directory, "data": layout.data_directory}
    if manifest.role == "site":
        roots["mirror"] = layout.mirror_directory
    members = archive.namelist()
    names = [(member, member) for member in members if member != MANIFEST_NAME]
    names += [(f"data/{path}", f"mirror/{path}") for path in manifest.mirrored_paths]
    targets = []
    for member, name in sorted(names, key=lambda names: not names[0].startswith("node/")):
        root, *parts = PurePosixPath(name).parts or ("",)
        if root not in roots or not parts or ".." in parts or member not in archive.NameToInfo:
            raise InputError(f"the backup {archive.filename} is damaged: it has the member {name!r}")
        targets.append((member, roots[root].joinpath(*parts)))
    return targets


def _is_empty(directory: Path) -> bool:
    paths = directory.iterdir() if directory.exists() else ()
    return all(path.name == "lost+found" or path.match(f".{_MARKER_NAME}.*.tmp") for path in paths)


def _select_directory(directory: Path, configured: str, requested: Path | None, option: str) -> str:
    """A directory outside the node's is never reused unasked, because the original node may still be using it."""
    if requested is not None:
        return str(requested.absolute())
    if not (directory / configured).resolve().is_relative_to(directory.resolve()):
        raise InputError(f"the node used {configured}; name that directory or another one with {option}")
    return configured


def restore_backup(
    backup_path: Path,
    directory: Path,
    *,
    data_directory: Path | None = None,
    mirror_directory: Path | None = None,
    accepts_unverified: bool = False,
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> Manifest:
    """Create the node `directory` from a backup. A site's mirror may have survived; its files are then kept.

    A site's backup of format 1 needs `accepts_unverified`, because its completeness cannot be verified.
    """
    marker_path = directory / _MARKER_NAME
    with open_archive(backup_path) as archive:
        manifest = read_manifest(archive)
        config = manifest.config
        config = replace(
            config, data_directory=_select_directory(directory, config.data_directory, data_directory, "--data")
        )
        if config.mirror_directory is not None:
            mirror = _select_directory(directory, config.mirror_directory, mirror_directory, "--mirror")
            config = replace(config, mirror_directory=mirror)
        layout, marker = SiteLayout(directory, config), msgspec.json.encode([manifest.name, manifest.time, config])
        targets = _list_targets(archive, manifest, layout)
        if not _is_repetition(directory, marker):
            _check_directories(archive, layout, manifest)
        sizes = {path: archive.getinfo(member).file_size for member, path in targets if not path.exists()}
        check_disk_space(sizes, "the restore")
        verify_members(archive, manifest)
        is_unverified = manifest.format_version == 1 and manifest.role == "site"
        if is_unverified and not accepts_unverified:
            raise InputError(
                f"the backup {backup_path} was written by fedmatch 0.2.0, which listed no members, so missing audit "
                "entries or received releases cannot always be detected. Restore a newer backup, or pass "
                "--accept-unverified and then check `fedmatch site audit` and the exports"
            )
        create_directory(directory)
        write_file(marker_path, marker)
        for parent in sorted({path.parent for _, path in targets}):
            _create_target_directory(parent)
        if manifest.role == "site":
            layout.record_mount_points()
        add_progress = _track_files("Restoring", sum(sizes.values()), report_progress)
        for member, path in targets:
            _extract_member(archive, member, path)
            add_progress(path)
    invalidate_ctime_marker(directory)
    try:
        if manifest.role == "site":
            complete_erasures(layout)
            (store := create_secret_store(layout)).repair_file(store.pattern)  # A backup omits its third copy.
    finally:  # Without node.toml, no command accepts the directory. The site retries a failed erasure.
        if not (directory / CONFIG_FILE).exists():  # A repetition keeps the operator's edits.
            write_node_config(directory, config)
    marker_path.replace(directory / _COMPLETION_NAME)
    sync_path(directory)
    # A surviving mirror has the records of later runs, whose registrations an intact backup lacks.
    if is_unverified and not (layout.mirror_directory / "records").exists():
        _check_restored_runs(layout, backup_path)
    if manifest.role == "site":
        _complete_site(layout)
        _record_original_directories(layout, manifest)
    return manifest


def _record_original_directories(layout: SiteLayout, manifest: Manifest) -> None:
    """A mirror or data directory that has survived, mounted or not, keeps the data that later erasures delete."""
    settings = filter(None, (manifest.config.data_directory, manifest.config.mirror_directory))
    paths = {(layout.directory / setting).resolve(): Path("/") for setting in settings}  # All that 0.5.0 has stored.
    paths |= {Path(os.fsdecode(path)): Path(os.fsdecode(value)) for path, value in manifest.external_directories}
    survivors = {
        path: value
        for path, value in paths.items()
        if is_directory_of(path, manifest.name) or not os.path.ismount(value)
    }
    try:
        check_former_directories(layout, survivors)
    except UnavailableError as error:
        _LOGGER.warning("the site does not start yet, because %s", error)


def _complete_site(layout: SiteLayout) -> None:
    """The serving site repeats each step, and `check` reports what remains."""
    with suppress(FedmatchError, OSError):  # A surviving mirror has the only copy of whatever followed the backup.
        list(repair_site_files(layout))
    with suppress(FedmatchError, OSError):
        migrate_site(layout)
        for cause in dict.fromkeys(import_missing_cells(layout)):
            _LOGGER.warning("%s", cause)


def _check_restored_runs(layout: SiteLayout, backup_path: Path) -> None:
    """Format 1 has no list of members, but its run records show which files there must be."""
    losses = [f"the registration of dataset {digest}" for digest in list_unregistered_digests(layout)]
    losses += [f"the result or a release of run {run_id}" for run_id in list_incomplete_runs(layout)]
    losses += [f"audit entries of run {run_id}" for run_id in list_unaudited_runs(layout)]
    if losses:
        raise InputError(
            f"the backup {backup_path} is damaged, or its site was: it lacks {format_names(losses)}. "
            f"Everything else has been restored in {layout.directory}"
        )


def _is_repetition(directory: Path, marker: bytes) -> bool:
    """A kill can follow the last step, so a complete restore can be repeated too, until the node has served."""
    names = () if (directory / LOCK_FILE_NAME).exists() else (_MARKER_NAME, _COMPLETION_NAME)
    return any((directory / name).exists() and (directory / name).read_bytes() == marker for name in names)


def _is_own_mirror(archive: zipfile.ZipFile, layout: SiteLayout) -> bool:
    """Most names occur at the partners too. Without a secret to compare, an audit segment or a dataset decides."""
    store, mirror = create_secret_store(layout), layout.mirror_directory
    secret = store.read_copy(mirror / store.kind / store.pattern)
    if secret is not None and _FINGERPRINT_MEMBER in archive.NameToInfo:
        return archive.read(_FINGERPRINT_MEMBER) == compute_digest(secret.key).encode()
    names = (member.partition("/")[2] for member in archive.namelist())
    return any((mirror / name).exists() for name in names if name.startswith(("audit/", "datasets/")))


def _check_directories(archive: zipfile.ZipFile, layout: SiteLayout, manifest: Manifest) -> None:
    for directory in (layout.directory, layout.data_directory):
        if not _is_empty(directory):
            raise InputError(f"{directory} is not empty; restore into a new directory")
    if manifest.role == "site" and not _is_empty(layout.mirror_directory) and not _is_own_mirror(archive, layout):
        raise InputError(f"{layout.mirror_directory} is neither empty nor the mirror of site {manifest.name}")


def _create_target_directory(directory: Path) -> None:
    """Also delete the temporary files of an interrupted restore."""
    create_directory(directory)
    for temporary_path in filter(Path.is_file, directory.glob(".*.tmp")):
        temporary_path.unlink()


def _extract_member(archive: zipfile.ZipFile, member: str, path: Path) -> None:
    if not path.exists():
        with archive.open(member) as source, replace_file(path) as temporary_path, temporary_path.open("wb") as target:
            shutil.copyfileobj(source, target, _BUFFER_BYTES)
