"""Scans as pure tasks, which a solve can run on other processes.

A task holds `settings` (those of the scan, then the querying side), `entries` and `prices`. With `floors` it asks for
maxima, otherwise for candidates. It may hold the layout of its own targets, which then replace the other side.
"""

from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.assignment.index import BlockIndex, build_index
from fedmatch.assignment.pruning import ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner
from fedmatch.assignment.tiles import BLOCK_SIZE, EXCLUDED_PRICE
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing

_LAYOUT_NAMES = ("vectors", "block_sizes", "block_groups")
_MAX_TASK_ENTRIES = 50_000  # Limits a reply to about 10 MB.


class ScanPool(Protocol):
    """Workers that each hold a `ScanWorker` of the current problem."""

    worker_count: int  # Includes the lead.

    def load_problem(self, problem: Arrays) -> None:
        """Start sending `problem` to the workers and return at once; later tasks refer to it."""

    def run_tasks(self, tasks: Sequence[Arrays], run_locally: Callable[[Arrays], Arrays]) -> list[Arrays]:
        """Return the reply to each task, in order, from a worker or from `run_locally`."""


def _run_task(indexes: Sequence[BlockIndex], task: Arrays) -> Arrays:
    *values, side = task["settings"].tolist()
    settings, entries = ScanSettings(*values), task["entries"]
    targets = build_index(*(task[name] for name in _LAYOUT_NAMES)) if "vectors" in task else indexes[1 - side]
    scanner = Scanner(indexes[side], targets)
    prices = allocate_aligned((len(targets.words),), np.int32)
    prices[:] = task["prices"]
    if "floors" in task:
        return {"maxima": scanner.find_maxima(prices, settings, entries, task["floors"])}
    candidates, bounds = np.empty((len(entries), 2 * CANDIDATE_COUNT), np.int32), np.empty(len(entries), np.int32)
    scanner.find_candidates(prices, settings, entries, np.arange(len(entries), dtype=np.int32), candidates, bounds)
    # A reply leaves out the empty slots, and names a target by its rank among the non-padding entries.
    targets_by_slot, weights = candidates[:, :CANDIDATE_COUNT], candidates[:, CANDIDATE_COUNT:]
    is_used, ranks = weights >= 0, np.cumsum(prices < EXCLUDED_PRICE) - 1
    return {
        "counts": is_used.sum(axis=1, dtype=np.uint8),
        "ranks": ranks.astype(np.min_scalar_type(ranks[-1])).take(targets_by_slot[is_used]),
        "weights": weights[is_used],
        "bounds": bounds,
    }


class ScanWorker:
    """Runs the scans of one problem. `run_task` is pure and thread-safe."""

    def __init__(self, problem: Arrays) -> None:
        self._indexes = [build_index(*(problem[f"{name}_{side}"] for name in _LAYOUT_NAMES)) for side in range(2)]

    def run_task(self, task: Arrays) -> Arrays:
        return _run_task(self._indexes, task)


@compile_borrowing
def _restore_candidates(
    entries: Array, counts: Array, ranks: Array, weights: Array, target_entries: Array, candidates: Array
) -> None:
    """Store the next `counts[i]` of `ranks` and `weights` as the candidates of `entries[i]`."""
    start = 0
    for position in range(len(entries)):
        slots, count = candidates[entries[position]], counts[position]
        for slot in range(count):
            source = np.uint64(start + slot)
            slots[slot], slots[CANDIDATE_COUNT + slot] = target_entries[ranks[source]], weights[source]
        for slot in range(count, CANDIDATE_COUNT):
            slots[slot], slots[CANDIDATE_COUNT + slot] = 0, -EXCLUDED_PRICE
        start += count


class PooledScans:
    """Spreads scans between the two sides of one problem over a pool. Results equal those of a new `Scanner`."""

    def __init__(self, pool: ScanPool, layouts: Sequence[Arrays], indexes: Sequence[BlockIndex]) -> None:
        self._pool, self._indexes = pool, indexes
        pool.load_problem({f"{name}_{side}": layouts[side][name] for name in _LAYOUT_NAMES for side in range(2)})

    def _run_scan(
        self, side: int, settings: ScanSettings, shared_arrays: Arrays, entry_arrays: Arrays
    ) -> list[tuple[Array, Arrays]]:
        """Divide `entry_arrays` among tasks; return the positions in them and the reply of each task."""
        entries = entry_arrays["entries"]
        task_count = self._pool.worker_count * -(-len(entries) // (_MAX_TASK_ENTRIES * self._pool.worker_count))
        # A group stays in one task. Adjacent groups cost about the same, so dealing them in turn balances the tasks.
        task_indices = self._indexes[side].block_groups[entries // BLOCK_SIZE] % task_count
        parts = [np.flatnonzero(task_indices == index) for index in np.flatnonzero(np.bincount(task_indices))]
        header = shared_arrays | {"settings": np.array([*settings, side], np.int32)}
        tasks = [header | {name: array[part] for name, array in entry_arrays.items()} for part in parts]
        return list(zip(parts, self._pool.run_tasks(tasks, lambda task: _run_task(self._indexes, task)), strict=True))

    def find_maxima(
        self, side: int, prices: Array, settings: ScanSettings, entries: Array, floors: Array, target_layout: Arrays
    ) -> Array:
        """See `Scanner.find_maxima`. An empty `target_layout` stands for the other side."""
        maxima, shared_arrays = np.empty_like(floors), target_layout | {"prices": prices}
        for part, reply in self._run_scan(side, settings, shared_arrays, {"entries": entries, "floors": floors}):
            maxima[part] = reply["maxima"]
        return maxima

    def find_candidates(
        self, side: int, prices: Array, settings: ScanSettings, entries: Array, candidates: Array, bounds: Array
    ) -> None:
        """See `Scanner.find_candidates`; the outputs are the `entries`."""
        target_entries = np.flatnonzero(prices < EXCLUDED_PRICE).astype(np.int32)
        for part, reply in self._run_scan(side, settings, {"prices": prices}, {"entries": entries}):
            counts, ranks, weights = reply["counts"], reply["ranks"].astype(np.uint32), reply["weights"]
            has_valid_sizes = len(counts) == len(part) and counts.sum() == len(ranks) == len(weights)
            if not has_valid_sizes or counts.max() > CANDIDATE_COUNT or ranks.max(initial=0) >= len(target_entries):
                raise ValueError(f"a scan reply's counts and ranks do not fit its task of {len(part)} entries")
            _restore_candidates(entries[part], counts, ranks, weights, target_entries, candidates)
            bounds[entries[part]] = reply["bounds"]
