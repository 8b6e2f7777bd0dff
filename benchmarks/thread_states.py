"""Samples the scheduler states of processes from Linux's /proc, and divides their time among those states."""

import io
import multiprocessing
import os
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cache
from multiprocessing.connection import Connection

import psutil

_INTERVAL_SECONDS = 0.05
WORKERS_SUFFIX = " workers"


@dataclass
class Sample:
    """The threads of one process, or of all its child processes, at one time."""

    unix_time: float
    states: set[str] = field(default_factory=set)
    """The thread states, as in proc_pid_stat(5): R is running or runnable, and D is uninterruptible sleep."""
    cpu_seconds: float = 0.0
    run_queue_seconds: float = 0.0
    """Like `cpu_seconds`, the sum over the threads since the previous sample."""


@dataclass(frozen=True)
class TimeShares:
    """Fractions of the wall time, which add up to 1."""

    computing: float
    run_queue: float
    disk: float
    waiting: float
    idle: float


def compute_time_shares(samples: Sequence[Sample], work_end_time: float) -> TimeShares:
    """Classify each sample: runnable if any thread is, else disk if any is in state D, else asleep.

    The runnable share is divided in the ratio of CPU time to run queue time. Sleep after `work_end_time` is idle.
    """
    runnable_count = sum("R" in sample.states for sample in samples)
    disk_count = sum("R" not in sample.states and "D" in sample.states for sample in samples)
    idle_count = sum(not sample.states & {"R", "D"} and sample.unix_time > work_end_time for sample in samples)
    cpu_seconds = sum(sample.cpu_seconds for sample in samples)
    run_queue_seconds = sum(sample.run_queue_seconds for sample in samples)
    run_queue_count = runnable_count * run_queue_seconds / (cpu_seconds + run_queue_seconds or 1.0)
    waiting_count = len(samples) - runnable_count - disk_count - idle_count
    counts = runnable_count - run_queue_count, run_queue_count, disk_count, waiting_count, idle_count
    return TimeShares(*(count / len(samples) for count in counts))


def _read_proc_file(path: str) -> bytes:
    with io.FileIO(path) as file:  # A sample reads thousands of files, so it avoids pathlib and buffering.
        return file.read(1024)


@cache
def _read_parent_pid(pid: int) -> int | None:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).ppid()
    return None


class ThreadSampler:
    """`names` maps a process id to its name. Its child processes together get the name with `WORKERS_SUFFIX`."""

    def __init__(self, names: Mapping[int, str]) -> None:
        self._names = names
        self._counters: dict[str, tuple[int, int]] = {}
        """The CPU and run queue nanoseconds of each thread at the previous sample."""

    def read_samples(self) -> dict[str, Sample]:
        samples = defaultdict[str, Sample](lambda: Sample(time.time()))
        for pid in set(psutil.pids()) - {os.getpid()}:
            parent_name = self._names.get(_read_parent_pid(pid) or 0)
            if name := self._names.get(pid) or (parent_name and parent_name + WORKERS_SUFFIX):
                with suppress(FileNotFoundError, ProcessLookupError), os.scandir(f"/proc/{pid}/task") as entries:
                    for entry in entries:
                        self._add_thread(samples[name], entry.path)
        return dict(samples)

    def _add_thread(self, sample: Sample, directory: str) -> None:
        with suppress(FileNotFoundError, ProcessLookupError):
            sample.states.add(chr(_read_proc_file(f"{directory}/stat").rpartition(b") ")[2][0]))
            cpu_nanoseconds, queue_nanoseconds, _ = map(int, _read_proc_file(f"{directory}/schedstat").split())
            previous = self._counters.get(directory, (0, 0))
            sample.cpu_seconds += (cpu_nanoseconds - previous[0]) / 1e9
            sample.run_queue_seconds += (queue_nanoseconds - previous[1]) / 1e9
            self._counters[directory] = cpu_nanoseconds, queue_nanoseconds


def _sample_until_stopped(names: Mapping[int, str], connection: Connection) -> None:
    sampler, samples, is_stopped = ThreadSampler(names), defaultdict[str, list[Sample]](list), False
    sampler.read_samples()
    connection.send(None)
    next_time = time.monotonic()
    while not is_stopped:
        next_time = max(next_time + _INTERVAL_SECONDS, time.monotonic())
        is_stopped = connection.poll(max(next_time - time.monotonic(), 0.0))
        for name, sample in sampler.read_samples().items():
            samples[name].append(sample)
    connection.send(dict(samples))


@contextmanager
def sample_threads(names: Mapping[int, str]) -> Iterator[dict[str, list[Sample]]]:
    """Yield a dictionary that has the samples by name after the block. A separate process avoids the caller's GIL."""
    context, samples = multiprocessing.get_context("spawn"), dict[str, list[Sample]]()
    connection, child_connection = context.Pipe()
    process = context.Process(target=_sample_until_stopped, args=(names, child_connection))
    process.start()
    child_connection.close()
    try:
        connection.recv()
        yield samples
        connection.send(None)
        samples.update(connection.recv())
    finally:
        process.terminate()
        process.join()
