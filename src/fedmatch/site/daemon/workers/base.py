"""The interface that the site's own threads and its worker processes share."""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple
from weakref import WeakSet

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.spec import Spec
from fedmatch.site.daemon.workers.turns import TurnQueue

Session = Callable[[Sequence[Call]], Awaitable[CallOutput]]
"""Executes calls on a worker's model of one run, and returns the last output. Freeing it frees that model."""


class WorkerLostError(Exception):
    """The worker has ended or is silent. Another one can repeat the call."""


class WorkerFailedError(Exception):
    """A call has raised an error that need not recur in another worker, as when memory is short."""


class RunInputs(NamedTuple):
    dataset: PreparedDataset
    spec: Spec
    selection: Selection | None


class Worker(ABC):
    """Results have their own slot, so that no step waits behind one."""

    def __init__(self, step_slot_count: int) -> None:
        self.steps, self.results = TurnQueue(step_slot_count), TurnQueue(1)
        self.round_sessions = WeakSet[Session]()
        """The sessions of the runs whose rounds the worker computes."""

    def get_queue(self, is_result: bool) -> TurnQueue:
        return self.results if is_result else self.steps

    @abstractmethod
    def open_session(self, inputs: RunInputs) -> Session: ...
