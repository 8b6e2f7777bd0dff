"""ext4 or XFS volumes on loop devices, which lose their unflushed writes at a power loss. Mounting needs root."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import sys

IOC_SHUTDOWN, FLAGS_NOLOGFLUSH = 0x8004587D, 2
"""Equal in ext4 and XFS."""


def enter_mount_namespace():
    """Execute this script again in a private mount namespace, so that its mounts end with its processes."""
    if not os.environ.get("FEDMATCH_TEST_NAMESPACE"):
        os.environ["FEDMATCH_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv])


class Volume:
    """Mounts a sparse image with the present files of `directory` over that directory."""

    file_system = os.environ.get("FEDMATCH_TEST_FILE_SYSTEM", "ext4")
    has_default_options = False
    """By default, ext4 flushes a file that replaces another, which would hide a missing `fsync`."""

    def __init__(self, directory, image_path, byte_count=12 << 30):
        self.directory, self.image_path = directory, image_path
        directory.mkdir(parents=True, exist_ok=True)
        directory.rename(original := image_path.with_suffix(".files"))
        directory.mkdir()
        with image_path.open("wb") as image:
            image.truncate(byte_count)
        options = ("-m", "0", "-b", "4096", "-J", "size=16", "-N", "40000") if self.file_system == "ext4" else ()
        subprocess.run([f"mkfs.{self.file_system}", "-q", *options, image_path], check=True, capture_output=True)
        self._mount_image()
        shutil.copytree(original, directory, dirs_exist_ok=True)
        shutil.rmtree(original)
        subprocess.run(["sync", "--file-system", directory], check=True)

    def _mount_image(self):
        is_default = self.has_default_options or self.file_system != "ext4"
        options = "loop,discard" + (
            ",nouuid" if self.file_system == "xfs" else "" if is_default else ",noauto_da_alloc,commit=60"
        )
        subprocess.run(["mount", "-o", options, self.image_path, self.directory], check=True)

    @contextlib.contextmanager
    def freeze_writes(self):
        assert os.path.ismount(self.directory), f"{self.directory} is not a mount point"
        subprocess.run(["fsfreeze", "--freeze", self.directory], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.directory], check=True)

    def cut_power(self):
        """Discard the writes that have not reached the device. All I/O fails until `restore_power`."""
        assert os.path.ismount(self.directory), f"{self.directory} is not a mount point"
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, IOC_SHUTDOWN, struct.pack("I", FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self):
        """Mount a copy of the image if a process still has a file of the old mount open."""
        if subprocess.run(["umount", self.directory], capture_output=True).returncode:
            subprocess.run(["umount", "--lazy", self.directory], check=True)
            subprocess.run(
                ["cp", "--sparse=always", self.image_path, copy_path := self.image_path.with_suffix(".copy")],
                check=True,
            )
            copy_path.replace(self.image_path)
        self._mount_image()
