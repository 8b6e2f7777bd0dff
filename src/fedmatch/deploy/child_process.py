"""Calls a function in a new process, which has the allocators of the command and returns all its memory at the end."""

import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar, cast

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.system import LIBRARY_SETTINGS, configure_allocator, exit_with_parent

_Result = TypeVar("_Result")


def call_in_child_process(function: Callable[[], _Result], scratch_directory: Path) -> _Result:
    """`function` and its result must be picklable. `multiprocessing` would import the caller's script again."""
    with tempfile.NamedTemporaryFile(dir=scratch_directory) as file:
        (path := Path(file.name)).write_bytes(pickle.dumps(function))
        environment = os.environ | LIBRARY_SETTINGS | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))}
        command = [sys.executable, "-P", "-m", __name__, file.name]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, env=environment, start_new_session=True) as process:
            try:
                exit_code = process.wait()
            finally:
                process.kill()
                process.wait()  # The caller deletes its files next.
        if exit_code:
            raise UnavailableError(f"a child process has exited with code {exit_code}; -9 can mean a lack of memory")
        outcome = pickle.loads(path.read_bytes())
    if isinstance(outcome, Exception):
        raise outcome
    return cast(_Result, outcome)


def _call_function(path: Path) -> None:
    try:
        outcome = pickle.loads(path.read_bytes())()
    except (FedmatchError, MemoryError, OSError) as error:
        outcome = error
    path.write_bytes(pickle.dumps(outcome))


if __name__ == "__main__":
    exit_with_parent()
    configure_allocator()
    _call_function(Path(sys.argv[1]))
