"""Tells local file systems from those on a network."""

from pathlib import Path

import psutil

from fedmatch.errors import InputError

_NETWORK_FILE_SYSTEMS = frozenset(
    {
        *("afpfs", "afs", "beegfs", "ceph", "ceph-fuse", "cifs", "davfs", "gcsfuse", "gfs2", "glusterfs", "gpfs"),
        *("juicefs", "lustre", "nfs", "nfs4", "ocfs2", "panfs", "pvfs2", "rclone", "s3fs", "smb3", "smbfs", "sshfs"),
        *("webdav", "wekafs"),
    }
)


def check_local_directory(directory: Path) -> None:
    """Raise `InputError` if `directory`, which need not exist, is on a network file system.

    The processes that use a SQLite database in WAL mode share its index in memory, which machines cannot do.
    """
    resolved = directory.resolve()
    mounts = [mount for mount in psutil.disk_partitions(all=True) if resolved.is_relative_to(mount.mountpoint)]
    # Of several mounts at one path, the last one hides the others.
    mount = max(reversed(mounts), key=lambda mount: len(mount.mountpoint), default=None)
    if mount is not None and mount.fstype.removeprefix("fuse.") in _NETWORK_FILE_SYSTEMS:
        raise InputError(
            f"{directory} is on a network file system ({mount.fstype} at {mount.mountpoint}), where the ledger can "
            "become corrupt; move it to a local disk and set data_directory in node.toml (for `fedmatch match`, TMPDIR)"
        )
