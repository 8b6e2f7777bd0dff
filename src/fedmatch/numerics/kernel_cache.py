"""The disk cache of compiled kernels.

numba's own cache is invalidated only by the kernel's source file, although the machine code also contains the functions
and constants of other files. This cache is keyed by a fingerprint of everything that the kernel refers to.
"""

import hashlib
import pickle
import sys
from collections.abc import Iterator
from contextlib import suppress
from enum import EnumType
from functools import cached_property
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numba
import numpy as np
from numba.core.caching import CompileResultCacheImpl, NullCache
from numba.core.serialize import dumps
from numba.extending import is_jitted

_DIGEST_BYTES = 32


class KernelCache(NullCache):
    """Implements numba's cache interface with one checksummed file for each kernel, signature and CPU model.

    A file that is stale, damaged or unreadable is a cache miss, and a failure to write one is ignored.
    """

    def __init__(self, kernel: Any) -> None:
        self._kernel = kernel

    @cached_property
    def _serializer(self) -> CompileResultCacheImpl | None:
        try:
            return CompileResultCacheImpl(self._kernel.py_func)
        except RuntimeError:  # None of numba's cache directories is writable.
            return None

    @property
    def directory(self) -> Path | None:
        return Path(self._serializer.locator.get_cache_path()) if self._serializer else None

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        assert self._serializer is not None
        function = self._kernel.py_func
        closure = [cell.cell_contents for cell in function.__closure__ or ()]
        variant = _compute_fingerprint(function, signature, codegen.magic_tuple(), closure).hex()[:16]
        name = f"{function.__module__}.{function.__name__}.{sys.implementation.cache_tag}.{variant}.kernel"
        return Path(self._serializer.locator.get_cache_path(), name)

    def _compute_checksum(self, payload: bytes) -> bytes:
        versions = numba.__version__, np.__version__
        return hashlib.sha256(_compute_fingerprint(self._kernel.py_func, versions, self._kernel) + payload).digest()

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        if self._serializer is not None:
            with suppress(OSError):
                content = self._get_path(signature, target_context.codegen()).read_bytes()
                checksum, payload = content[:_DIGEST_BYTES], content[_DIGEST_BYTES:]
                if checksum == self._compute_checksum(payload):
                    return self._serializer.rebuild(target_context, pickle.loads(payload))
        return None

    def save_overload(self, signature: Any, result: Any) -> None:
        if self._serializer is not None and self._serializer.check_cachable(result):
            payload = dumps(self._serializer.reduce(result))
            with suppress(OSError):
                self._get_path(signature, result.codegen).write_bytes(self._compute_checksum(payload) + payload)


def read_cached_signature(path: Path) -> tuple[str, str, tuple[Any, ...]]:
    """Return the module, the name and the argument types of the kernel in the cache file `path`."""
    descriptor = pickle.loads(path.read_bytes()[_DIGEST_BYTES:])[1]
    return descriptor.modname, descriptor.qualname, descriptor.argtypes


def _compute_fingerprint(function: FunctionType, *values: Any) -> bytes:
    """Hash `values` with their dependencies in the top-level package of `function`."""
    description = _describe_value(values, function.__module__.partition(".")[0], frozenset(), set())
    return hashlib.sha256(repr(list(description)).encode()).digest()


def _list_names(code: CodeType) -> frozenset[str]:
    """Return the global and attribute names of `code` and of the functions nested in it."""
    nested = (_list_names(value) for value in code.co_consts if isinstance(value, CodeType))
    return frozenset(code.co_names).union(*nested)


def _describe_value(value: Any, package: str, names: frozenset[str], visited: set[object]) -> Iterator[object]:
    """Yield what numba can compile in from `value`, without addresses or line numbers. `names` selects attributes."""

    def describe(*values: Any, names: frozenset[str] = names) -> list[object]:
        return [list(_describe_value(item, package, names, visited)) for item in values]

    def describe_namespace(namespace: dict[str, Any], names: frozenset[str]) -> list[object]:
        return describe(*((name, namespace[name]) for name in sorted(names & namespace.keys())), names=names)

    if is_jitted(value):
        yield describe(sorted(value.targetoptions.items()), sorted(value.locals.items()), value.py_func)
    elif isinstance(value, FunctionType):
        yield value.__module__, value.__qualname__
        if value.__module__.partition(".")[0] == package and value not in visited:
            visited.add(value)
            names = _list_names(value.__code__)
            closure = [cell.cell_contents for cell in value.__closure__ or ()]
            yield describe(value.__code__, value.__defaults__, closure, names=names)
            yield describe_namespace(value.__globals__, names)
    elif isinstance(value, CodeType):
        yield value.co_code, value.co_names, value.co_varnames, value.co_argcount, describe(value.co_consts)
    elif isinstance(value, ModuleType):
        yield value.__name__
        if value.__name__.partition(".")[0] == package and (value, names) not in visited:
            visited.add((value, names))
            yield describe_namespace(vars(value), names)
    elif isinstance(value, np.ndarray):
        yield value.dtype, value.shape, value.strides, value.tobytes()
    elif isinstance(value, numba.types.BaseTuple):
        yield value.name, getattr(value, "fields", ()), describe(*value.types)
    elif isinstance(value, tuple | list):
        yield getattr(value, "_fields", ()), describe(*value)
    elif isinstance(value, frozenset):
        yield sorted(map(repr, value))
    elif isinstance(value, EnumType):
        yield list(value.__members__.items())
    elif isinstance(value, type):
        yield value, getattr(value, "_fields", ()), describe(sorted(getattr(value, "_field_defaults", {}).items()))
    else:
        yield repr(value)
