"""Measure the time and peak memory of dataset preparation on a synthetic site or on a given file.

Each thread count runs in a new process, after a small warm-up that loads the compiled kernels. The last line is JSON.
"""

import argparse
import json
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.protocol.spec import SIDES
from fedmatch.site.governance.policy import DEFAULT_MIN_DONOR_COUNT
from fedmatch.synthetic.sites import DONOR_COLUMN, SyntheticSite
from fedmatch.synthetic.writer import write_site


def read_peak_rss() -> int:
    """Return this process's peak RSS in bytes. Unlike `ru_maxrss`, VmHWM is not inherited from the parent."""
    status = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) * 1024


def measure_preparation(path: Path, options: PrepareOptions, thread_count: int, scratch_directory: Path) -> dict:
    stage_seconds = {}

    def record_stage(stage: str, fraction: float) -> None:
        stage_seconds[stage] = round(time.perf_counter() - start, 1)

    with tempfile.TemporaryDirectory(dir=scratch_directory) as name:
        write_site(SyntheticSite(options.side, 300, 1, 1), Path(name, "small.h5ad"), thread_count=1)
        prepare_dataset(Path(name, "small.h5ad"), Path(name, "small"), PrepareOptions(options.side), thread_count=1)
        start, cpu_start = time.perf_counter(), time.process_time()
        dataset = prepare_dataset(
            path, Path(name, "dataset"), options, thread_count=thread_count, report_progress=record_stage
        )
        return {
            "threads": thread_count,
            "cells": dataset.cell_count,
            "metacells": dataset.metacell_count,
            "seconds": round(time.perf_counter() - start, 2),
            "cpu_seconds": round(time.process_time() - cpu_start, 2),
            "peak_rss_bytes": read_peak_rss(),
            "stage_end_seconds": stage_seconds,
            "digest": dataset.digest,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", choices=SIDES, default="rna")
    parser.add_argument("--cells", type=int, default=3_000_000)
    parser.add_argument("--metacells", type=int, default=60_000)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--source", type=Path, help="prepare this file instead of a synthetic site")
    parser.add_argument("--donor-column", default=DONOR_COLUMN, type=lambda name: name or None, help="'' for none")
    parser.add_argument("--scratch", type=Path, help="parent of the temporary directory")
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    options, results = (
        PrepareOptions(
            arguments.side,
            arguments.metacells,
            min_metacell_donors=DEFAULT_MIN_DONOR_COUNT if arguments.donor_column else 1,
            donor_column=arguments.donor_column,
        ),
        [],
    )
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as name:
        path = arguments.source or Path(name, "source.h5ad")
        if arguments.source is None:
            write_site(SyntheticSite(arguments.side, arguments.cells, 1, 1), path, thread_count=max(arguments.threads))
        for thread_count in arguments.threads:
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                results.append(executor.submit(measure_preparation, path, options, thread_count, Path(name)).result())
    print(json.dumps(results))
    if len({result["digest"] for result in results}) > 1:
        sys.exit("the digest depends on the thread count")


if __name__ == "__main__":
    main()
