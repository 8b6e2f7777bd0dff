"""Properties of this machine."""

import os

_MAX_DEFAULT_THREADS = 8


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0))


def get_default_thread_count() -> int:
    """Return the size of a site's thread pools; beyond it, the GIL limits the gain."""
    return min(count_cores(), _MAX_DEFAULT_THREADS)
