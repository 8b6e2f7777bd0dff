"""A virtual loop on which each process has one core: its callbacks wait for the measured CPU time of earlier ones."""

import contextvars
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field
from types import SimpleNamespace

from tests.simulator.cluster.loop import CURRENT_PROCESS, ReadyQueue, VirtualLoop

_QUANTUM_SECONDS = 0.002
"""A core may be this far ahead of the clock, which saves a timer for most callbacks."""
_DONE = SimpleNamespace(_cancelled=True)


@dataclass
class Core:
    busy_seconds: float = 0.0
    idle_time: float = 0.0
    """When the callbacks that have run so far end."""
    max_wait_seconds: float = 0.0
    backlog: deque = field(default_factory=deque)

    def add_work(self, now, seconds):
        self.busy_seconds += seconds
        self.idle_time = max(self.idle_time, now) + seconds


class _TimedQueue(ReadyQueue):
    def __init__(self, run_handle):
        super().__init__()
        self._run_handle = run_handle

    def popleft(self):
        handle = super().popleft()
        return _DONE if self._run_handle(handle) else handle


class OneCoreLoop(VirtualLoop):
    """Not deterministic. The processes that have no entry in `cores` take no time."""

    def __init__(self):
        super().__init__()
        self.cores = defaultdict(Core)
        self._ready, self._empty_context = _TimedQueue(self._run_on_core), contextvars.Context()

    def _run_on_core(self, handle):
        """Return whether `handle` has been run or queued."""
        process = None if handle._cancelled else handle._context.get(CURRENT_PROCESS)
        if process is None or (core := self.cores.get(process.name)) is None:
            return False
        core.backlog.append((self.time(), handle))
        if len(core.backlog) == 1:
            self._drain_backlog(core)
        return True

    def _drain_backlog(self, core):
        now = self.time()
        while core.backlog and core.idle_time <= now + _QUANTUM_SECONDS:
            ready_time, handle = core.backlog.popleft()
            if not handle._cancelled:
                start_seconds = time.thread_time()
                handle._run()
                core.add_work(now, time.thread_time() - start_seconds)
                core.max_wait_seconds = max(core.max_wait_seconds, now - ready_time)
        if core.backlog:
            self.call_at(core.idle_time, self._drain_backlog, core, context=self._empty_context)
