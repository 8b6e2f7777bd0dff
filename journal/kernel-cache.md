# The kernel cache

## Problem

numba's `cache=True` stamps a kernel with its own source file only. A kernel that inlines a function, or reads a constant,
from another file stayed in the cache when that file changed; `tests/numerics/test_kernel_cache.py` gets the old value
with it. Without a writable directory the decorator raised at import, and a full disk raised from the first call.

## Options

| Option | Result |
|---|---|
| No cache | Correct, but every process start compiles: 24 s instead of 1.7 s for the two known-answer tests |
| One stamp over the whole package | Correct, but any edit costs those 24 s, and more with the preparation's kernels. Not built |
| A stamp over the modules that the kernel's module imports | Needs an import graph, and most kernels reach `arrays.py` and the spec. Not built |
| A fingerprint of the values that the kernel refers to, in numba's index files | numba writes the index before the data file and numbers data files from 1 again when the stamp changes. By its source, a kill between the two writes pairs a new index with old code, and two processes can give two signatures one number. Not built |
| **The fingerprint, with one checksummed file per kernel and signature** | Chosen. Warm start 1.7 s, as before |

The fingerprint walks bytecode, constants, defaults, closures, referenced globals and attributes of the package's modules,
through every callee. It leaves out line numbers, so a comment or an unrelated function recompiles nothing. It includes
the field names of named tuples in the signature, which numba's type names omit.

The checksum covers the fingerprint and the payload, so a stale, torn or damaged file is a miss and needs no atomic write.

## Cost

It uses numba's cache interface and sets the dispatcher's `_cache`, neither of which is public. `make portability` runs its
tests on the lowest and the newest numba.
