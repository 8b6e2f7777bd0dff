import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

from fedmatch.assignment.solver import UNIT, solve_assignment
from fedmatch.assignment.threads import SCAN_THREADS, ScanThreads
from fedmatch.synthetic.assignment import compute_digest, generate_clusters
from tests.assignment.instances import generate_random_case


@pytest.mark.parametrize("thread_count", [2, 7])
def test_result_does_not_depend_on_the_thread_count(thread_count):
    expected_digests = compute_case_digests()
    SCAN_THREADS.set_thread_count(thread_count)
    try:
        assert compute_case_digests() == expected_digests
    finally:
        SCAN_THREADS.set_thread_count(1)


def test_error_of_another_scan_thread_is_raised():
    threads, barrier = ScanThreads(), threading.Barrier(2, timeout=30)
    threads.set_thread_count(2)

    def fail_on_second_thread(thread_index, _):
        barrier.wait()
        if thread_index:
            raise MemoryError

    with pytest.raises(MemoryError):
        threads.process_items(fail_on_second_thread, [0, 1])


def compute_case_digests():
    cases = [generate_random_case(seed, max_size=500) for seed in range(20)]
    cases.append((*generate_clusters(np.random.default_rng(10), (6000, 7000), 16), UNIT // 2))
    return [compute_digest(solve_assignment(*case)) for case in cases]


def test_result_does_not_depend_on_the_instruction_set():
    program = "from tests.assignment.test_determinism import compute_case_digests; print(*compute_case_digests())"
    output = subprocess.check_output(
        [sys.executable, "-c", program],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"NUMBA_CPU_NAME": "generic"},
        text=True,
    )
    assert output.split() == compute_case_digests()


@pytest.mark.parametrize(("idle_core_count", "expected"), [(0, 1), (2, 3), (30, 4)])
def test_threads_are_limited_to_the_idle_cores_of_each_scan(idle_core_count, expected):
    threads, indices, barrier = ScanThreads(), set(), threading.Barrier(expected, timeout=30)
    threads.set_thread_count(4, iter([0, idle_core_count]).__next__)
    threads.limit_threads()
    threads.limit_threads()

    def record_thread(thread_index, _):
        indices.add(thread_index)
        barrier.wait()

    threads.process_items(record_thread, range(2 * expected))
    assert indices == set(range(expected)) and threads.thread_count == expected
