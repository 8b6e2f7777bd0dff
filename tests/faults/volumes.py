"""ext4 volumes on loop devices, for real power losses and full disks. Mounting them needs root."""

import ctypes
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from fedmatch.storage.files import open_descriptor
from tests.system.commands import wait_until

_VOLUME_BYTES = 512 << 20
_BLOCK_BYTES = 4096
_MOUNT_OPTIONS = "loop,noauto_da_alloc"
"""By default, ext4 flushes a file that replaces another, which would hide a missing `fsync`."""
_CLONE_NEWNS = 0x20000
_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def can_mount_volumes():
    script = 'mkfs.ext4 -q "$1/image" 8M && mount -o loop "$1/image" "$1"'
    with tempfile.TemporaryDirectory() as directory:
        command = ["unshare", "--mount", "sh", "-c", script, "sh", directory]
        return (
            bool(shutil.which("unshare")) and not subprocess.run(command, capture_output=True, check=False).returncode
        )


def enter_mount_namespace():
    """Make later mounts private to this thread and its descendants, so that the kernel removes them at their exit."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class Volume:
    """Replaces `directory` with a volume that has the same files."""

    def __init__(self, directory, image_path):
        self.directory, self._image_path = Path(directory), image_path
        self.directory.mkdir(exist_ok=True)
        options = "-q", "-m", "0", "-b", str(_BLOCK_BYTES), "-d", self.directory
        subprocess.run(["mkfs.ext4", *options, image_path, f"{_VOLUME_BYTES >> 10}k"], check=True, capture_output=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", _MOUNT_OPTIONS, self._image_path, self.directory], check=True)

    def unmount(self):
        """The children of a killed node close their files a little later."""
        command = ["umount", self.directory]
        wait_until(lambda: not subprocess.run(command, capture_output=True, check=False).returncode)

    def cut_power(self):
        """Discard every write that has not reached the device. The volume is unusable until it is mounted again."""
        with open_descriptor(self.directory) as descriptor:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))

    @contextmanager
    def allocate_free_space(self):
        """Yield a function that allocates all free blocks, which are freed after the block."""

        def allocate_blocks():
            byte_count = _VOLUME_BYTES
            while byte_count >= _BLOCK_BYTES:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, byte_count)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    byte_count //= 2

        with tempfile.TemporaryFile(dir=self.directory) as file:
            yield allocate_blocks
