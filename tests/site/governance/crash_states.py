"""Enumerates what a kill can leave of a directory, without killing a process."""

import os
import shutil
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
