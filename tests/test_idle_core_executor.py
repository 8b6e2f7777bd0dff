import threading

import pytest

from fedmatch import system


@pytest.mark.parametrize(("idle_core_count", "expected_thread_count"), [(0, 1), (2, 3), (30, 4)])
def test_threads_are_limited_by_the_idle_cores_and_the_thread_count(
    monkeypatch, idle_core_count, expected_thread_count
):
    counts, thread_ids = iter([idle_core_count]), set()
    monkeypatch.setattr(system, "count_idle_cores", lambda: next(counts, 0))
    barrier = threading.Barrier(expected_thread_count, timeout=30)

    def square_value(value):
        thread_ids.add(threading.get_ident())
        barrier.wait()
        return value * value

    assert list(system.IdleCoreExecutor(4).map(square_value, range(12))) == [value * value for value in range(12)]
    assert len(thread_ids) == expected_thread_count and threading.get_ident() in thread_ids


def test_core_that_becomes_idle_during_the_calls_is_used_and_its_exception_is_raised(monkeypatch):
    monkeypatch.setattr(system, "count_idle_cores", iter([0, 0, 1]).__next__)
    caller_id, barrier = threading.get_ident(), threading.Barrier(2, timeout=30)

    def fail_in_other_thread(index):
        if index >= 2:
            barrier.wait()
        if threading.get_ident() != caller_id:
            raise ValueError(f"index {index}")

    with pytest.raises(ValueError, match="index 3"):
        system.IdleCoreExecutor(2).map(fail_in_other_thread, range(4))
