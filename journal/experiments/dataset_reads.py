"""CPU time of one pass over 200 MB of cell components, for each way to read them. See ../dataset-integrity.md."""

import hashlib
import tempfile
import time
import zlib
from pathlib import Path
from unittest.mock import patch

import numpy as np

from fedmatch.datasets import verified
from fedmatch.datasets.prepared import write_array

ROW_COUNT, CHUNK_ROW_COUNT, REPETITION_COUNT = 2_000_000, 80_000, 7
CHECKSUMS = {
    "none": lambda chunk: 0,
    "xxh3": verified.xxh3_64_intdigest,
    "crc32": zlib.crc32,
    "sha256": lambda chunk: hashlib.sha256(chunk).digest(),
}


def read_all_rows(array):
    for start in range(0, ROW_COUNT, CHUNK_ROW_COUNT):
        array[start : start + CHUNK_ROW_COUNT].max()


def print_seconds(name, run_pass):
    seconds = []
    for _ in range(REPETITION_COUNT):
        start = time.process_time()
        run_pass()
        seconds.append(time.process_time() - start)
    print(f"{name}: median {np.median(seconds):.3f} s, worst {max(seconds):.3f} s")


with tempfile.TemporaryDirectory() as directory:
    path = Path(directory) / "cells.npy"
    checksum = write_array(path.parent, "cells", np.random.default_rng(0).integers(0, 999, (ROW_COUNT, 50), np.int16))
    print_seconds("memory map", lambda: read_all_rows(np.load(path, mmap_mode="r")))
    for name, function in CHECKSUMS.items():
        with patch.object(verified, "xxh3_64_intdigest", function):
            file = verified.ArrayFile([path], checksum, lambda: None)
            len(file)
            print_seconds(f"read, {name}", lambda file=file: read_all_rows(file))
    print_seconds("first use", lambda: len(verified.ArrayFile([path], checksum, lambda: None)))
