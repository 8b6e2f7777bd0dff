import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

from fedmatch.assignment.solver import UNIT, find_best_dots, solve_assignment
from fedmatch.assignment.threads import SCAN_THREADS, ScanThreads
from fedmatch.synthetic.assignment import ThreadPool, compute_digest, generate_clusters
from tests.assignment.instances import generate_random_case


@pytest.mark.parametrize(("sizes", "dimension", "correlation"), [((20_000, 18_000), 16, 0.7), ((5000, 70_000), 9, -1)])
def test_result_does_not_depend_on_the_pool(sizes, dimension, correlation):
    left, right = generate_clusters(np.random.default_rng(7), sizes, dimension)
    left[:2000] = right[:1500] = left[0].copy()
    expected = compute_digest(solve_assignment(left, right, int(correlation * UNIT)))
    for worker_count in (2, 7):
        pool = ThreadPool(worker_count)
        assert compute_digest(solve_assignment(left, right, int(correlation * UNIT), pool=pool)) == expected
        assert pool.round_trip_count >= 3


@pytest.mark.parametrize("thread_count", [2, 7])
def test_result_does_not_depend_on_the_thread_count(thread_count):
    left, right = generate_clusters(np.random.default_rng(11), (9000, 8000), 20)
    expected_digests, expected_dots = compute_case_digests(), find_best_dots(left, right)
    SCAN_THREADS.set_thread_count(thread_count)
    try:
        assert compute_case_digests() == expected_digests
        assert np.array_equal(find_best_dots(left, right), expected_dots)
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


def test_small_problem_does_not_use_the_pool():
    left, right = generate_clusters(np.random.default_rng(8), (8000, 8000), 16)
    pool = ThreadPool(8)
    assert len(solve_assignment(left, right, UNIT // 2, pool=pool).rows) > 0
    assert pool.sent_bytes == 0


@pytest.mark.parametrize("corrupt", [lambda values: values[:-1], lambda values: values + 20_000, np.negative])
def test_reply_that_does_not_fit_its_task_is_refused(corrupt):
    class CorruptingPool(ThreadPool):
        def run_tasks(self, tasks, run_locally):
            replies = super().run_tasks(tasks, run_locally)
            return [reply | {"candidates": corrupt(reply["candidates"])} for reply in replies]

    left, right = generate_clusters(np.random.default_rng(9), (18_000, 18_000), 4)
    with pytest.raises(ValueError, match="do not fit"):
        solve_assignment(left, right, UNIT // 2, pool=CorruptingPool(2))


def compute_case_digests():
    cases = [generate_random_case(seed, max_size=500) for seed in range(20)]
    cases.append((*generate_clusters(np.random.default_rng(10), (6000, 7000), 20), UNIT // 2))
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
