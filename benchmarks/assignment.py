"""Time the assignment solver: `python -m benchmarks.assignment [SECTION ...]`, from the repository root.

Each measurement is one line of JSON. The solver's times are the minimum, median and maximum of the repeats.
"""

import argparse
import json
import resource
import time
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks import DATA_DIRECTORY
from fedmatch.assignment.scan import Scanner, ScanSettings
from fedmatch.assignment.self_test import check_solver
from fedmatch.assignment.solver import UNIT, solve_assignment
from fedmatch.assignment.state import Side
from fedmatch.synthetic.assignment import (
    SHARED_INPUT_NAMES,
    check_certificate,
    compute_optimum,
    generate_clusters,
    load_shared_input,
)
from fedmatch.system import configure_allocator

_CHECKED_ROW_COUNT = 500


def measure_calls(function, repeat_count):
    """Return the last result of `function` and its wall and CPU times."""
    samples = []
    for _ in range(repeat_count):
        start = np.array([time.perf_counter(), time.process_time()])
        result = function()
        samples.append([time.perf_counter(), time.process_time()] - start)
    wall_seconds, cpu_seconds = np.percentile(samples, [0, 50, 100], axis=0).round(4).T.tolist()
    return result, {"wall_seconds": wall_seconds, "cpu_seconds": cpu_seconds}


def measure_solve(problem, repeat_count):
    left, right, _ = problem
    result, times = measure_calls(partial(solve_assignment, *problem), repeat_count)
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    check_certificate(*problem, result, row_stride=1 + len(left) // _CHECKED_ROW_COUNT)
    shape = [len(left), *right.shape]
    summary = {"shape": shape, "pairs": len(result.rows), "mean_gap": result.mean_gap, "peak_rss_bytes": peak_bytes}
    return result, summary | times


def measure_kernel(options):
    """Scan vectors without clusters, of which no pruning spares a target."""
    left, right = generate_clusters(np.random.default_rng(0), (8000, 60_000), 16, cluster_count=1, spread=1e3)
    rows, columns = Side(left), Side(right)
    arguments = columns.duals, ScanSettings(0), rows.entries, rows.get_partners()
    _, times = measure_calls(partial(Scanner(rows.index, columns.index).find_maxima, *arguments), options.repeats)
    yield {"multiply_adds_per_second": len(left) * right.size / times["cpu_seconds"][0]}


def measure_shared_inputs(options):
    for name in SHARED_INPUT_NAMES:
        yield {"input": name} | measure_solve(load_shared_input(options.data, name), options.repeats)[1]


def measure_ties(options):
    left, right, threshold = load_shared_input(options.data, "skew_round2")
    left = np.random.default_rng(0).permutation(left)
    for copy_count in (1, 6, 30, 300):
        problem = left[np.arange(len(left)) // copy_count], right, threshold
        yield {"copies": copy_count} | measure_solve(problem, options.repeats)[1]


def compare_with_scipy(options):
    for name in ("skew_round2", "skew_round0"):
        left, right, threshold = load_shared_input(options.data, name)
        for size in options.scipy_sizes:
            generator = np.random.default_rng(size)
            problem = generator.permutation(left)[:size], generator.permutation(right)[:size], threshold
            result, summary = measure_solve(problem, options.repeats)
            optimum, times = measure_calls(partial(compute_optimum, *problem), 1)
            loss = (optimum - int(result.dots.sum()) + threshold * len(result.dots)) / (UNIT * size)
            yield {"input": name} | summary | {"scipy_cpu_seconds": times["cpu_seconds"][0], "mean_loss": loss}


def measure_growth(options):
    for size in options.sizes:
        left, right = generate_clusters(np.random.default_rng(0), (size, size), 16)
        yield measure_solve((left, right, UNIT * 3 // 4), options.repeats)[1]


SECTIONS = {
    "kernel": measure_kernel,
    "shared": measure_shared_inputs,
    "ties": measure_ties,
    "growth": measure_growth,
    "scipy": compare_with_scipy,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sections", nargs="*", help=f"any of {', '.join(SECTIONS)}; default: all")
    parser.add_argument("--data", type=Path, default=DATA_DIRECTORY, help="the public test data directory")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sizes", type=int, nargs="+", default=[1000, 6000, 20_000, 60_000, 200_000, 500_000])
    parser.add_argument("--scipy-sizes", type=int, nargs="+", default=[1000, 2000, 4000, 8000])
    options = parser.parse_args()
    if unknown_sections := set(options.sections) - set(SECTIONS):
        parser.error(f"unknown sections: {', '.join(sorted(unknown_sections))}")
    configure_allocator()
    check_solver()
    for section in options.sections or SECTIONS:
        for record in SECTIONS[section](options):
            print(json.dumps({"section": section} | record), flush=True)


if __name__ == "__main__":
    main()
