"""Properties of this machine."""

import ctypes
import os
import signal

PARENT_PID_VARIABLE = "FEDMATCH_PARENT_PID"
"""A node that has this environment variable stops once the process with that id is no longer its parent."""
_MAX_DEFAULT_THREADS = 8
_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
"""Parameters of glibc's mallopt."""


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0))


def get_default_thread_count() -> int:
    """Return the size of a site's thread pools; beyond it, the GIL limits the gain."""
    return min(count_cores(), _MAX_DEFAULT_THREADS)


def configure_allocator() -> None:
    """Let all threads reuse each other's freed arrays, instead of faulting in new pages; see journal/speed-sites.md."""
    for parameter, value in ((_M_ARENA_MAX, 1), (_M_MMAP_THRESHOLD, 32 << 20), (_M_TRIM_THRESHOLD, 512 << 20)):
        ctypes.CDLL(None).mallopt(parameter, value)


def exit_with_parent() -> None:
    """Have Linux kill this process, even while it is stopped, when the thread that has started it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
