"""Compiles the kernels into their cache on all cores, so that many processes do not each do so.

`python -m fedmatch.deploy.warm_up CACHE_DIRECTORY` writes the list of kernels from a cache; `make kernels` fills one.
"""

import gc
import hashlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from enum import IntEnum
from importlib.metadata import version
from pathlib import Path
from typing import NoReturn

import msgspec
from numba.core.registry import cpu_target

from fedmatch.numerics.kernel_list import ModuleKernels, compile_kernels, list_cached_kernels
from fedmatch.numerics.vectors import add_product
from fedmatch.system import exit_with_parent, get_default_thread_count

_LIST_PATH = Path(__file__).with_name("kernels.json")
_MESSAGE = "Compiling kernels, once after installing: {}"
_FINISHED_SUFFIX = ".finished"
_WORKER_SCRIPT = "import sys; from fedmatch.deploy.warm_up import compile_unclaimed; compile_unclaimed(sys.argv[1])"
_POLL_SECONDS = 0.1


class Stage(IntEnum):
    """The kernels compile in the order in which a `match` needs them."""

    PREPARATION = 0
    RUN = 1
    RELEASES = 2


_PACKAGE_STAGES = {"datasets": Stage.PREPARATION, "numerics": Stage.PREPARATION, "releases": Stage.RELEASES}


def _get_stage(kernels: ModuleKernels) -> Stage:
    return _PACKAGE_STAGES.get(kernels.module.split(".")[1], Stage.RUN)


def _read_list() -> list[ModuleKernels]:
    return sorted(msgspec.json.decode(_LIST_PATH.read_bytes(), type=list[ModuleKernels]), key=_get_stage)


def compile_unclaimed(claim_directory: str) -> NoReturn:
    """Compile each module for which this process is the first to create a file in `claim_directory`, and exit."""
    exit_with_parent()
    gc.disable()  # Collections would take an eighth of the time.
    for kernels in _read_list():
        with suppress(FileExistsError):
            Path(claim_directory, kernels.module).touch(exist_ok=False)
            compile_kernels(kernels)
            Path(claim_directory, kernels.module + _FINISHED_SUFFIX).touch()
    os._exit(0)  # The interpreter's shutdown would collect all of the compiler's objects.


def _get_marker_path() -> Path | None:
    """Return the file that says that the list has been compiled, or None if no cache is writable."""
    packages = [version(name) for name in ("fedmatch", "numba", "numpy")]
    key = msgspec.json.encode(
        [
            packages,
            sys.implementation.cache_tag,
            cpu_target.target_context.codegen().magic_tuple(),
            _LIST_PATH.read_text(),
        ]
    )
    directory = add_product._cache.directory  # type: ignore[attr-defined]
    return directory / f"{hashlib.sha256(key).hexdigest()[:16]}.compiled" if directory else None


@dataclass(frozen=True)
class Compilation:
    """A compilation has no `processes` if the kernels are in the cache already."""

    processes: Sequence[subprocess.Popen[bytes]]
    claim_directory: Path
    report_progress: Callable[[str, float], None]

    def wait_for_stage(self, stage: Stage) -> None:
        """Return once the kernels up to `stage` are in the cache, or once no process is left to compile them."""
        if not self.processes:
            return
        modules = [kernels.module for kernels in _read_list() if _get_stage(kernels) <= stage]
        while any(process.poll() is None for process in self.processes):
            finished_count = sum((self.claim_directory / (module + _FINISHED_SUFFIX)).exists() for module in modules)
            if finished_count == len(modules):
                break
            self.report_progress(_MESSAGE.format(stage.name.lower()), finished_count / len(modules))
            time.sleep(_POLL_SECONDS)
        self.report_progress(_MESSAGE.format(stage.name.lower()), 1.0)


@contextmanager
def start_compilation(
    report_progress: Callable[[str, float], None] = lambda stage, fraction: None,
) -> Iterator[Compilation]:
    """Compile the missing kernels beside the block. Its end waits for all of them, and an exception stops them."""
    if not (marker_path := _get_marker_path()) or marker_path.exists():
        yield Compilation((), Path(), report_progress)
        return
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        command, processes = [sys.executable, "-P", "-c", _WORKER_SCRIPT, directory], []
        for _ in range(get_default_thread_count()):
            processes.append(
                stack.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True))
            )
            stack.callback(processes[-1].kill)
        yield (compilation := Compilation(processes, Path(directory), report_progress))
        compilation.wait_for_stage(max(Stage))
    with suppress(OSError):
        marker_path.touch()


def compile_missing_kernels() -> None:
    with start_compilation():
        pass


def warm_up_kernels() -> None:
    from fedmatch.assignment.self_test import check_solver
    from fedmatch.method.self_test import check_kernels

    compile_missing_kernels()
    check_kernels()
    check_solver()


if __name__ == "__main__":
    if sys.argv[1:]:
        lines = (msgspec.json.encode(kernels) for kernels in list_cached_kernels(Path(sys.argv[1])))
        _LIST_PATH.write_bytes(b"[\n" + b",\n".join(lines) + b"\n]\n")
    else:
        warm_up_kernels()
