import shutil
import subprocess
import sys

from fedmatch.storage.temporary import create_temporary_directory
from tests.system.commands import wait_until

KILLED_SCRIPT = """
import os, signal, sys
from pathlib import Path
from fedmatch.storage.temporary import replace_private_file

with replace_private_file(Path(sys.argv[1])) as path:
    path.write_text("key")
    os.killpg(0, signal.SIGKILL)
"""


def test_killed_process_group_leaves_no_file(tmp_path):
    command = [sys.executable, "-c", KILLED_SCRIPT, tmp_path / "output"]
    assert subprocess.run(command, start_new_session=True, check=False).returncode == -9
    wait_until(lambda: not list(tmp_path.iterdir()))


def test_next_command_deletes_only_the_directories_without_an_owner(tmp_path):
    with create_temporary_directory(tmp_path) as used_directory:
        abandoned_directory = shutil.copytree(used_directory.parent, tmp_path / f".fedmatch-{'0' * 32}.tmp")
        other_directory = shutil.copytree(used_directory.parent, tmp_path / "fedmatch-results")
        with create_temporary_directory(tmp_path):
            assert [path.exists() for path in (used_directory, abandoned_directory)] == [True, False]
    assert list(tmp_path.iterdir()) == [other_directory]
