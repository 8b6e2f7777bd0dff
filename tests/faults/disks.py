"""Backups, losses and corruption of a node's disks."""

import io
import itertools
import re
import shutil
import subprocess
from contextlib import suppress

from fedmatch.deploy.local import LOG_NAME
from fedmatch.replication.ledger import LEDGER_FILE_NAME
from fedmatch.site.state.log_segments import CheckpointEntry, iterate_frames
from fedmatch.storage.continuity import write_ctime_marker
from fedmatch.transport.membership import MEMBERSHIP_FILE
from tests.faults.recorder import MARKER_FILE_NAME


def get_mirror_directory(node):
    return node.directory / "mirror"


def _get_backup_directory(node):
    return node.directory.parents[2] / "backups" / node.name


def _copy_disks(node, disks, target_directory):
    shutil.rmtree(target_directory, ignore_errors=True)
    target_directory.mkdir(parents=True)
    node.stop_process()
    # A system call that was in progress at SIGSTOP may still rename a file, so a missing file is no error.
    subprocess.run(["cp", "--archive", *disks, target_directory], stderr=subprocess.DEVNULL, check=False)
    node.continue_process()


def back_up_disks(node):
    """Replace the node's backup with a crash-consistent copy."""
    _copy_disks(node, (node.data_directory, get_mirror_directory(node)), _get_backup_directory(node))


def _get_snapshot_directory(node):
    return node.directory.parents[2] / "snapshots" / node.name


def take_snapshot(node):
    """Unlike a backup of the disks, this includes the node directory with its tombstones and keys."""
    _copy_disks(
        node, [path for path in node.directory.iterdir() if path.name != LOG_NAME], _get_snapshot_directory(node)
    )


def revert_to_snapshot(node):
    """The node must be down. It keeps only its log."""
    (node.directory / LOG_NAME).rename(_get_snapshot_directory(node) / LOG_NAME)
    subprocess.run(["rm", "--recursive", "--force", node.directory], check=True)
    _get_snapshot_directory(node).rename(node.directory)
    (node.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)
    renew_ctime_markers(node)


def replace_disks(node, *, includes_mirror, from_backup):
    for disk in [node.data_directory] + [get_mirror_directory(node)] * includes_mirror:
        subprocess.run(["rm", "--recursive", "--force", disk], check=False)
        if from_backup and (backup := _get_backup_directory(node) / disk.name).exists():
            subprocess.run(["cp", "--archive", "--no-target-directory", backup, disk], check=True)
    (node.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)


def renew_ctime_markers(node):
    """Make the copied disks look like a reverted volume snapshot, which the node cannot notice."""
    for path in node.directory.glob("*/.caught-up"):
        write_ctime_marker(path.parent)


def delete_server_state(node):
    """Together with an empty data directory, this leaves what a deployment gives a server."""
    for name in ("withdrawals", "restrictions"):
        shutil.rmtree(node.directory / name, ignore_errors=True)
    (node.directory / MEMBERSHIP_FILE).unlink(missing_ok=True)


def delete_mirror(node):
    shutil.rmtree(get_mirror_directory(node), ignore_errors=True)


def _read_copies(node, name):
    """Return the content of the file `name` in the data directory and in the mirror; empty where it is missing."""
    contents = [b"", b""]
    for index, disk in enumerate((node.data_directory, get_mirror_directory(node))):
        with suppress(FileNotFoundError, IsADirectoryError):
            contents[index] = (disk / name).read_bytes()
    return contents


def read_mirrored_files(node):
    """Return the content of each file of a stopped site that has two equal copies, by its relative path.

    Checkpoints are left out, because the site can recompute them.
    """
    mirror_directory = get_mirror_directory(node)
    names = sorted(str(path.relative_to(mirror_directory)) for path in mirror_directory.rglob("*"))
    copies = {name: _read_copies(node, name) for name in names if not re.search(r"^checkpoints/|(^|/)\.", name)}
    return {name: first for name, (first, second) in copies.items() if first and first == second}


def list_unrepaired_files(node, contents):
    """Return the names in `contents` whose copies differ, other than by what the site is appending."""
    copies = {name: _read_copies(node, name) for name in contents}
    return [
        name
        for name, (first, second) in copies.items()
        if first != second and not (first.startswith(contents[name]) and second.startswith(contents[name]))
    ]


def corrupt_single_copies(node, generator):
    """Corrupt one copy of a file in each mirrored directory of a stopped site. Return their earlier contents."""
    contents, damaged_contents = read_mirrored_files(node), {}
    for _, names in itertools.groupby(contents, key=lambda name: name.partition("/")[0]):
        name, disk = generator.choice(list(names)), generator.choice([node.data_directory, get_mirror_directory(node)])
        _damage_files([disk / name], generator.choice([corrupt_file, truncate_file]), generator, 1)
        damaged_contents[name] = contents[name]
    return {name: contents[name] for name in list_unrepaired_files(node, damaged_contents)}


def damage_stopped_node(node, damage_file, generator):
    damage_run_files(node, damage_file, generator)
    if node.role != "site" or generator.random() < 0.5:
        _damage_files(sorted(node.data_directory.glob(f"{LEDGER_FILE_NAME}*")), damage_file, generator, 0.8)
    if generator.random() < 0.2:
        _damage_files(sorted(node.data_directory.glob("datasets/*/*")), damage_file, generator, 0.2)
    (node.data_directory / MARKER_FILE_NAME).unlink(missing_ok=True)


def damage_run_files(node, damage_file, generator):
    """Damage some of the newest checkpoints and results of a site, on both of its disks."""
    times = {}
    for pattern in ("*/checkpoints/*/[0-9a-f]*", "*/results/[0-9a-f]*"):
        for path in node.directory.glob(pattern):
            with suppress(FileNotFoundError):
                times[path] = path.stat().st_mtime
    _damage_files(sorted(times, key=times.get)[-60:], damage_file, generator, 0.6)
    for path in sorted(node.directory.glob("*/log/*.wal")):
        with suppress(FileNotFoundError):
            _damage_logged_checkpoints(path, damage_file, generator)


def _damage_logged_checkpoints(path, damage_file, generator):
    """The other entries stay, because the loss of both copies of an audit entry is beyond the fault model."""
    with path.open("r+b") as file:
        for frame in iterate_frames(path.stem, file.read()):
            if frame.entry_type is CheckpointEntry and generator.random() < 0.6:
                damage_file(body := io.BytesIO(frame.body), len(frame.body), generator)
                file.seek(frame.body_offset)
                file.write(body.getvalue().ljust(len(frame.body), b"\0"))


def damage_datasets(node, generator):
    """Damage the datasets of a serving site in place; in a third of the cases the mirror's copies too."""
    damage_file = generator.choice([corrupt_file, truncate_file, zero_four_bytes])
    for disk in [node.data_directory] + [get_mirror_directory(node)] * (generator.random() < 1 / 3):
        paths = sorted(disk.glob("datasets/[0-9a-f]*/*"))
        _damage_files(
            generator.sample(paths, min(len(paths), generator.choice([1, 4, 100]))), damage_file, generator, 1
        )


def _damage_files(paths, damage_file, generator, probability):
    for path in paths:
        if generator.random() < probability:
            with suppress(FileNotFoundError), path.open("r+b") as file:
                damage_file(file, file.seek(0, 2), generator)


def corrupt_file(file, size, generator):
    """Overwrite a few ranges with random bytes."""
    for _ in range(generator.choice([1, 4, 16]) if size else 0):
        offset = file.seek(generator.randrange(size))
        file.write(generator.randbytes(min(generator.choice([1, 64, 4096]), size - offset)))


def truncate_file(file, size, generator):
    file.truncate(generator.choice([0, generator.randint(0, size)]))


def zero_four_bytes(file, size, generator):
    if size > 4:
        file.seek(generator.randrange(size - 4))
        file.write(bytes(4))
