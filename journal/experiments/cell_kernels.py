"""Times three forms of the kernel in which cells choose among 32 candidates in 24 dimensions; see speed-cells.md."""

import timeit
from functools import partial

import numpy as np
from numba import njit

from fedmatch.numerics.kernels import allocate_aligned

FORMS = {"float32": (np.float32, 16, 24, 216), "int16": (np.int16, 32, 24, 133), "words": (np.int32, 16, 12, 216)}
"""Data type, lanes, multiplications for each dot product, and thousands of groups for 2.8 million cells."""


def create_kernel(convert, lane_count, term_count):
    key_type = np.int16 if convert is np.int16 else np.int32

    @njit(error_model="numpy", _nrt=False)
    def choose_pairs(tile, partners, candidates, keys):
        for rows in candidates:
            for step in range(len(rows) // 2):
                first, second = partners[rows[2 * step]], partners[rows[2 * step + 1]]
                for lane in range(lane_count):
                    a = b = convert(0)
                    for term in range(term_count):
                        a = convert(a + tile[term * lane_count + lane] * first[term])
                    for term in range(term_count):
                        b = convert(b + tile[term * lane_count + lane] * second[term])
                    key = max(key_type(key_type(a) & -32), key_type(key_type(b) & -32 | 1))
                    keys[lane] = max(keys[lane], key_type(key | 2 * step))

    return choose_pairs, key_type


if __name__ == "__main__":
    candidates = np.random.default_rng(0).integers(0, 30, (1000, 32), np.uint32)
    for name, (data_type, lane_count, term_count, factor) in FORMS.items():
        kernel, key_type = create_kernel(data_type, lane_count, term_count)
        tile, keys = allocate_aligned((term_count * lane_count,), data_type), allocate_aligned((lane_count,), key_type)
        tile[:] = 1
        call = partial(kernel, tile, np.ones((30, term_count), data_type), candidates, keys)
        print(f"{name}: {1000 * factor * min(timeit.repeat(call, number=1, repeat=30)):.0f} ms")
