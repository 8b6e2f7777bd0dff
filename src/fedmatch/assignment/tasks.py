"""Scans as pure tasks, which a solve can run on other processes.

A task holds `settings` (those of the scan, the querying side, and the width of a row of candidates, which is 0 for
maxima), `prices` and the fields of a `ScanRequest`.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.assignment.index import BlockIndex, build_index
from fedmatch.assignment.pruning import ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, ScanRequest

_LAYOUT_NAMES = ("vectors", "block_sizes")
_MIN_POOL_ENTRIES = 5000
_MAX_TASK_ENTRIES = 50_000  # Limits a reply to about 7 MB.


class ScanPool(Protocol):
    """Workers that each hold a `ScanWorker` of the current problem."""

    worker_count: int  # Includes the lead.

    def load_problem(self, problem: Arrays) -> None:
        """Start sending `problem` to the workers and return at once; later tasks refer to it."""

    def run_tasks(self, tasks: Sequence[Arrays], run_locally: Callable[[Arrays], Arrays]) -> list[Arrays]:
        """Return the reply to each task, in order, from a worker or from `run_locally`."""


def _run_task(indexes: Sequence[BlockIndex], task: Arrays) -> Arrays:
    *values, has_low_weights, side, width = task["settings"].tolist()
    request, size = ScanRequest(*(task[name].copy() for name in ScanRequest._fields)), len(task["entries"])
    candidates, bounds = np.empty((size if width else 0, width), np.int32), np.empty(size, np.int32)
    scanner, outputs = Scanner(indexes[side], indexes[1 - side]), np.arange(size, dtype=np.int32)
    settings = ScanSettings(*values)._replace(has_low_weights=bool(has_low_weights))
    scanner.find_candidates(task["prices"], settings, request, outputs, candidates, bounds)
    return {"candidates": candidates, "bounds": bounds}


class ScanWorker:
    """Runs the scans of one problem. `run_task` is pure and thread-safe."""

    def __init__(self, problem: Arrays) -> None:
        self._indexes = [build_index(*(problem[f"{name}_{side}"] for name in _LAYOUT_NAMES)) for side in range(2)]

    def run_task(self, task: Arrays) -> Arrays:
        return _run_task(self._indexes, task)


class PooledScanner(Scanner):
    """A `Scanner` with the same results, which divides large scans among the workers of a pool."""

    def __init__(self, pool: ScanPool, indexes: Sequence[BlockIndex], side: int) -> None:
        super().__init__(indexes[side], indexes[1 - side])
        self._pool, self._indexes, self._side = pool, indexes, side

    def find_candidates(
        self,
        prices: Array,
        settings: ScanSettings,
        request: ScanRequest,
        outputs: Array,
        candidates: Array,
        bounds: Array,
    ) -> None:
        if len(outputs) < _MIN_POOL_ENTRIES:
            return super().find_candidates(prices, settings, request, outputs, candidates, bounds)
        header = {"settings": np.array([*settings, self._side, candidates.shape[1]], np.int32), "prices": prices}
        task_count = self._pool.worker_count * -(-len(outputs) // (_MAX_TASK_ENTRIES * self._pool.worker_count))
        parts, tasks, sizes = [], [], np.diff(request.batch_offsets)
        # Adjacent batches cost about the same, so assigning them round-robin balances the tasks.
        task_indices = np.repeat(np.arange(len(sizes)) % task_count, sizes)
        for index in range(min(task_count, len(sizes))):
            parts.append(part := np.flatnonzero(task_indices == index))
            offsets = np.append(0, np.cumsum(sizes[index::task_count])).astype(np.int32)
            tasks.append(header | ScanRequest(request.entries[part], request.hints[part], offsets)._asdict())
        for part, reply in zip(parts, self._pool.run_tasks(tasks, partial(_run_task, self._indexes)), strict=True):
            _check_reply(reply, len(part), candidates.shape[1], len(prices))
            bounds[outputs[part]] = reply["bounds"]
            if len(candidates):
                candidates[outputs[part]] = reply["candidates"]
        return None


def _check_reply(reply: Arrays, entry_count: int, width: int, target_count: int) -> None:
    if (reply["bounds"].shape, reply["candidates"].shape) != ((entry_count,), (entry_count if width else 0, width)):
        raise ValueError(f"the shapes of a scan reply do not fit its task of {entry_count} entries")
    if reply["candidates"][:, :CANDIDATE_COUNT].astype(np.uint32).max(initial=0) >= target_count:
        raise ValueError(f"the candidates of a scan reply do not fit its task of {target_count} targets")


def share_problem(pool: ScanPool, layouts: Sequence[Arrays], indexes: Sequence[BlockIndex]) -> list[Scanner]:
    """Send both `layouts` to the workers, and return the scanner of each querying side."""
    pool.load_problem({f"{name}_{side}": layouts[side][name] for name in _LAYOUT_NAMES for side in range(2)})
    return [PooledScanner(pool, indexes, side) for side in range(2)]
