"""The interface through which a solve runs scans on other processes."""

from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.assignment.scan import compute_maxima


class ScanPool(Protocol):
    """Workers that each hold a `ScanWorker` of the current problem."""

    worker_count: int  # Includes the lead.

    def load_problem(self, problem: Arrays) -> None:
        """Start sending `problem` to the workers and return at once; later tasks refer to it."""

    def run_tasks(self, tasks: Sequence[Arrays], run_locally: Callable[[Arrays], Arrays]) -> list[Arrays]:
        """Return the reply to each task, in order, from a worker or from `run_locally`."""


class ScanWorker:
    """Runs the scans of one problem. `run_task` is pure and thread-safe."""

    def __init__(self, problem: Arrays) -> None:
        self._left = problem["left"].astype(np.float32)
        self._right = np.ascontiguousarray(problem["right"].T, np.float32)

    def run_task(self, task: Arrays) -> Arrays:
        start, stop = task["row_range"]
        return {"maxima": compute_maxima(self._left[start:stop], self._right, task["prices"])}
