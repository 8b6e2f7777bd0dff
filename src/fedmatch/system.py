"""Properties of this machine."""

import ctypes
import itertools
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

PARENT_PID_VARIABLE = "FEDMATCH_PARENT_PID"
"""A node that has this environment variable stops once the process with that id is no longer its parent."""
LAZY_IMPORT_LOCK = threading.RLock()
"""Hold it to import the readers in a thread. Two that enter one package by different modules can break it for good."""
LIBRARY_SETTINGS = {
    # Parallelism comes from this product's own threads and processes.
    "OPENBLAS_NUM_THREADS": "1",
    # Huge pages inflate the heap, and a virtual machine is slow to provide new ones; see journal/speed-sites.md.
    "NUMPY_MADVISE_HUGEPAGE": "0",
    # Arrow's own allocator reserves 1 GiB, which counts towards a data segment limit, and keeps what numpy could reuse.
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}
"""The environment of this product's processes. Each library reads its variable once, when it is imported."""
_MAX_DEFAULT_THREADS = 8
_HEAP_BLOCK_BYTES = 1 << 20
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
"""Parameters of glibc's mallopt."""
_Result = TypeVar("_Result")


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0))


def get_default_thread_count() -> int:
    """Return the size of a node's thread pools; beyond it, the GIL limits the gain."""
    return min(count_cores(), _MAX_DEFAULT_THREADS)


def create_thread_pool(thread_count: int, added_niceness: int = 0) -> ThreadPoolExecutor:
    """Return threads for kernels. They use disjoint sets of cores, if that leaves each of them a choice.

    In a virtual machine, Linux tends to wake a thread on the core of the one that has just released the GIL.
    """
    niceness, indices = os.nice(0) + added_niceness, itertools.count()

    def configure_thread() -> None:
        cores = sorted(os.sched_getaffinity(0))[next(indices) :: thread_count]
        with suppress(OSError):  # A system call filter may forbid both.
            os.setpriority(os.PRIO_PROCESS, 0, niceness)
            if len(cores) > 1:
                os.sched_setaffinity(0, cores)

    return ThreadPoolExecutor(thread_count, initializer=configure_thread)


def count_idle_cores() -> int:
    """Return the machine's cores minus its threads that are runnable right now."""
    runnable_count = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])
    return max((os.cpu_count() or 1) - runnable_count, 0)


class IdleCoreExecutor(Executor):
    """Its `map` computes in the calling thread, and adds threads, up to `thread_count` in all, as cores become idle."""

    def __init__(self, thread_count: int, added_niceness: int = 0) -> None:
        self._helper_count = thread_count - 1
        self._executor = create_thread_pool(max(self._helper_count, 1), added_niceness)

    def map(  # type: ignore[override]  # It has no timeout and no chunksize.
        self, function: Callable[..., _Result], *iterables: Iterable[Any]
    ) -> Iterator[_Result]:
        calls, results = deque(enumerate(zip(*iterables, strict=True))), dict[int, _Result]()
        futures: list[Future[None]] = []

        def execute_calls(before_call: Callable[[], object] = bool) -> None:
            while True:
                try:
                    index, arguments = calls.popleft()
                except IndexError:
                    return
                before_call()
                results[index] = function(*arguments)

        def add_threads() -> None:
            if (count := min(self._helper_count - len(futures), len(calls))) > 0:
                futures.extend(self._executor.submit(execute_calls) for _ in range(min(count, count_idle_cores())))

        try:
            execute_calls(add_threads)
        finally:
            calls.clear()
            for future in futures:
                if not future.cancel():
                    future.result()
        return (results[index] for index in range(len(results)))


def configure_allocator() -> None:
    """Let all threads reuse each other's freed arrays, instead of faulting in new pages; see journal/speed-sites.md."""
    for parameter, value in ((_M_ARENA_MAX, 1), (_M_MMAP_THRESHOLD, 32 << 20), (_M_TRIM_THRESHOLD, 512 << 20)):
        ctypes.CDLL(None).mallopt(parameter, value)


def populate_heap(byte_count: int) -> None:
    """Fault in pages for later arrays. After `configure_allocator`, they stay with the process."""
    [bytearray(_HEAP_BLOCK_BYTES) for _ in range(byte_count // _HEAP_BLOCK_BYTES)]


def release_free_memory() -> None:
    """Return to the system what threads have freed in their own arenas, where no other thread reuses it."""
    ctypes.CDLL(None).malloc_trim(0)


def exit_with_parent() -> None:
    """Have Linux kill this process, even while it is stopped, when the thread that has started it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
