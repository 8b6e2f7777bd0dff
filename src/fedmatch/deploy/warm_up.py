"""Compiles the kernels into their cache on all cores, so that many processes do not each do so.

`python -m fedmatch.deploy.warm_up CACHE_DIRECTORY` writes the list of kernels from a cache; `make kernels` fills one.
"""

import hashlib
import subprocess
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from importlib.metadata import version
from pathlib import Path

import msgspec
from numba.core.registry import cpu_target

from fedmatch.numerics.kernel_list import ModuleKernels, compile_kernels, list_cached_kernels
from fedmatch.numerics.vectors import add_product
from fedmatch.system import exit_with_parent, get_default_thread_count

_LIST_PATH = Path(__file__).with_name("kernels.json")
_STAGE = "Compiling kernels, once after installing"
_WORKER_SCRIPT = "import sys; from fedmatch.deploy.warm_up import compile_unclaimed; compile_unclaimed(sys.argv[1])"
_POLL_SECONDS = 0.1


def _read_list() -> list[ModuleKernels]:
    return msgspec.json.decode(_LIST_PATH.read_bytes(), type=list[ModuleKernels])


def compile_unclaimed(claim_directory: str) -> None:
    """Compile each module for which this process is the first to create a file in `claim_directory`."""
    exit_with_parent()
    for kernels in _read_list():
        with suppress(FileExistsError):
            Path(claim_directory, kernels.module).touch(exist_ok=False)
            compile_kernels(kernels)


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


def compile_missing_kernels(report_progress: Callable[[str, float], None] = lambda stage, fraction: None) -> None:
    if not (marker_path := _get_marker_path()) or marker_path.exists():
        return
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        command, processes = [sys.executable, "-P", "-c", _WORKER_SCRIPT, directory], []
        for _ in range(get_default_thread_count()):
            processes.append(
                stack.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True))
            )
            stack.callback(processes[-1].kill)
        module_count = len(_read_list())
        for process in processes:
            while process.returncode is None:
                report_progress(_STAGE, len(list(Path(directory).iterdir())) / (module_count + 1))
                with suppress(subprocess.TimeoutExpired):
                    process.wait(_POLL_SECONDS)
    report_progress(_STAGE, 1.0)
    with suppress(OSError):
        marker_path.touch()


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
