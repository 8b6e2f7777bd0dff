"""Size and CPU time of each encoding of a stored result. See ../upgrades.md.

Usage: python journal/experiments/result_encodings.py SITE_DIRECTORY RUN_ID
"""

import sys
import time
import zlib
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedmatch.arrays import encode_arrays
from fedmatch.results.encoding import encode_result
from fedmatch.site.storage.results import load_stored_result

result = load_stored_result(Path(sys.argv[1]), sys.argv[2])
arrays, embedding = result.arrays, result.embed_cells()


def shuffle_bytes():
    planes = {name: np.ascontiguousarray(a).reshape(-1, 1).view(np.uint8).T for name, a in arrays.items()}
    return encode_arrays(planes)


ENCODINGS = {
    "plain": lambda: encode_arrays(arrays),
    "with a float32 embedding": lambda: encode_arrays(arrays | {"X_match": embedding}),
    "byte planes, zlib 1": lambda: zlib.compress(shuffle_bytes(), 1),
    "byte planes, zstd 1": lambda: pa.Codec("zstd", 1).compress(shuffle_bytes()),
    "packed": lambda: encode_result(arrays),
}
for name, encode in ENCODINGS.items():
    seconds = []
    for _ in range(7):
        start = time.process_time()
        size = len(encode())
        seconds.append(time.process_time() - start)
    print(f"{name}: {size / 1e6:.1f} MB, median {np.median(seconds):.3f} s, worst {max(seconds):.3f} s")
