"""A list of kernels with their argument types, from which they can be compiled before any data exists.

Called kernels compile one after another, and every process repeats the work. See journal/first-compilation.md.
"""

import importlib
from collections import defaultdict
from contextlib import suppress
from functools import reduce
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numba import from_dtype, types

from fedmatch.numerics.kernel_cache import read_cached_signature

_RECORD_KEY = "record"


class ModuleKernels(msgspec.Struct, frozen=True, array_like=True):
    module: str
    signatures: list[tuple[str, str]]
    """The name of a kernel, and the JSON of its argument types."""


def _describe_type(value: Any) -> Any:
    if isinstance(value, types.Array):
        return [_describe_type(value.dtype), value.ndim, value.layout, not value.mutable]
    if isinstance(value, types.BaseTuple):
        owner = getattr(value, "instance_class", None)
        return {f"{owner.__module__}:{owner.__qualname__}" if owner else "": list(map(_describe_type, value.types))}
    if isinstance(value, types.Record):
        return {_RECORD_KEY: value.dtype.descr}
    if getattr(types, value.name, None) != value:
        raise TypeError(f"the type {value} has no description")
    return value.name


def _find_attribute(module: str, name: str) -> Any:
    return reduce(getattr, name.split("."), importlib.import_module(module))


def _create_type(description: Any) -> Any:
    if isinstance(description, str):
        return getattr(types, description)
    if isinstance(description, list):
        return types.Array(_create_type(description[0]), *description[1:])
    ((owner, items),) = description.items()
    if owner == _RECORD_KEY:
        return from_dtype(np.dtype(list(map(tuple, items))))
    return types.BaseTuple.from_types(
        list(map(_create_type, items)), _find_attribute(*owner.split(":")) if owner else None
    )


def list_cached_kernels(cache_directory: Path) -> list[ModuleKernels]:
    """Return the kernels of a cache. The modules with the most machine code, which take longest, come first."""
    signatures, sizes = defaultdict[str, list[tuple[str, str]]](list), defaultdict[str, int](int)
    for path in cache_directory.rglob("*.kernel"):
        module, name, argument_types = read_cached_signature(path)
        sizes[module] += path.stat().st_size
        with suppress(TypeError):  # Only other kernels pass literals, and they compile what they call.
            signatures[module].append((name, msgspec.json.encode(list(map(_describe_type, argument_types))).decode()))
    modules = sorted(signatures, key=lambda module: (-sizes[module], module))
    return [ModuleKernels(module, sorted(signatures[module])) for module in modules]


def compile_kernels(kernels: ModuleKernels) -> None:
    """Compile into the cache. An outdated entry is skipped, and its kernel then compiles at its first call."""
    for name, text in kernels.signatures:
        with suppress(Exception):  # For arguments of outdated types, numba raises errors of any class.
            _find_attribute(kernels.module, name).compile(tuple(map(_create_type, msgspec.json.decode(text))))
