"""Kernel compilation.

Kernels are compiled without fastmath, so LLVM may vectorise across independent outputs but neither reorders a sum nor
fuses a multiply and an add.
"""

from collections.abc import Callable
from math import prod
from typing import Any, TypeVar, cast

import numpy as np
from numba import njit
from numba.core.registry import cpu_target
from numpy.typing import DTypeLike

from fedmatch.arrays import Array
from fedmatch.numerics.kernel_cache import KernelCache

_Function = TypeVar("_Function", bound=Callable[..., Any])


def load_compiler() -> None:
    """Do now what takes half a second in the first call of any kernel, even of a cached one."""
    cpu_target.target_context.refresh()


def _compile_cached(function: _Function, **options: Any) -> _Function:
    kernel = njit(nogil=True, error_model="numpy", no_cfunc_wrapper=True, **options)(function)
    kernel._cache = KernelCache(kernel)
    return cast(_Function, kernel)


def compile_kernel(function: _Function) -> _Function:
    """Compile `function` with numba; the result is cached on disk and releases the GIL."""
    return _compile_cached(function)


def compile_borrowing(function: _Function) -> _Function:
    """Compile a kernel that allocates nothing, so that its array views need no atomic reference counts."""
    return _compile_cached(function, _nrt=False)


def compile_inlined(function: _Function) -> _Function:
    """Like `compile_borrowing`, for a helper that only kernels call and whose call would cost more than its body."""
    options = {"error_model": "numpy", "_nrt": False, "forceinline": True, "no_cpython_wrapper": True}
    return cast(_Function, njit(no_cfunc_wrapper=True, **options)(function))


def compile_expanded(function: _Function) -> _Function:
    """Like `compile_inlined`, but LLVM optimises it only in each caller, where its arrays may have constant shapes."""
    return cast(_Function, njit(inline="always")(function))


def allocate_aligned(shape: tuple[int, ...], data_type: DTypeLike) -> Array:
    """Return an uninitialised array that starts on a cache line, so that no vector load spans two lines."""
    byte_count = prod(shape) * np.dtype(data_type).itemsize
    storage = np.empty(byte_count + 64, np.uint8)
    start = -storage.ctypes.data % 64
    return storage[start : start + byte_count].view(data_type).reshape(shape)
