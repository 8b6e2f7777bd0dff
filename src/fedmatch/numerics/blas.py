"""Limits BLAS to one thread while this package uses it, because the package's own threads already fill the cores."""

import functools
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import numpy  # noqa: F401 (loads the BLAS library, which the controller looks up once)
from threadpoolctl import ThreadpoolController

_get_controller = functools.cache(ThreadpoolController)
_lock = threading.Lock()
_limit = ExitStack()
_user_count = 0


@contextmanager
def limit_blas_threads() -> Iterator[None]:
    """A context manager and decorator. The limit is process-wide, so the last thread to leave restores the setting."""
    global _user_count
    with _lock:
        if not _user_count:
            _limit.enter_context(_get_controller().limit(limits=1, user_api="blas"))
        _user_count += 1
    try:
        yield
    finally:
        with _lock:
            _user_count -= 1
            if not _user_count:
                _limit.close()
