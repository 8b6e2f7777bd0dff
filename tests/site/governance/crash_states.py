"""What a kill can leave of a directory."""

import itertools
import os
import shutil
import signal
import traceback
import warnings
from contextlib import ExitStack
from unittest.mock import patch

_OPERATIONS = ("fsync", "mkdir", "rename", "replace", "rmdir", "unlink")


def collect_crash_states(directory, output_directory, run_command):
    """Call `run_command`, and return a copy of each distinct state of `directory` before a file operation."""
    copies, previous_names, is_copying = [], None, False

    def copy_state():
        nonlocal previous_names, is_copying
        is_copying = True
        # Temporary files are left out of the comparison only: they triple the number of states.
        paths = (path for path in directory.rglob("*") if path.is_file() and "/preparing-" not in str(path))
        names = {(path, path.stat().st_ino) for path in paths if path.suffix not in (".tmp", ".lock")}
        names |= set(directory.glob("*/preparing-*"))
        if names != previous_names:
            copies.append(shutil.copytree(directory, output_directory / str(len(copies)), symlinks=True))
        previous_names, is_copying = names, False

    def wrap_operation(operation):
        def call_operation(*arguments, **options):
            if not is_copying:
                copy_state()
            return operation(*arguments, **options)

        return call_operation

    with ExitStack() as stack:
        for name in _OPERATIONS:
            stack.enter_context(patch.object(os, name, wrap_operation(getattr(os, name))))
        run_command()
    return copies


def run_until_killed(run_command, operation_count, operations=_OPERATIONS):
    """Call `run_command` in a child that is killed before file operation `operation_count`; return whether it was."""
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # The child uses no inherited thread.
        pid = os.fork()
    if pid:
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert code in (0, -signal.SIGKILL)
        return code != 0
    counter = itertools.count(1)

    def wrap_operation(operation):
        def call_operation(*arguments, **options):
            if next(counter) == operation_count:
                os.kill(os.getpid(), signal.SIGKILL)
            return operation(*arguments, **options)

        return call_operation

    try:
        for name in operations:
            setattr(os, name, wrap_operation(getattr(os, name)))
        run_command()
        os._exit(0)
    finally:
        traceback.print_exc()
        os._exit(1)
