"""The instructions that the protocol's state machines give to their host.

A state machine is a generator: it yields an instruction and receives the result, or the exception of a failure. The
server and site processes carry instructions out on sockets and disks; the simulator carries them out in memory.
"""

from collections.abc import Generator
from typing import Any, TypeVar

import msgspec

from fedmatch.errors import FedmatchError
from fedmatch.protocol.calls import Call
from fedmatch.protocol.messages import RejectionKind, RunMessage, Solve
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import Side


class RejectionError(FedmatchError):
    """A request was not carried out. The message leaves the process, so it holds no cell name, value or path."""

    def __init__(self, kind: RejectionKind, reason: str, site: str | None = None) -> None:
        super().__init__(reason)
        self.kind, self.site = kind, site

    def __reduce__(self) -> tuple[Any, ...]:
        return RejectionError, (self.kind, str(self), self.site)


class Instruction(msgspec.Struct, frozen=True):
    pass


Result = TypeVar("Result")
Procedure = Generator[Instruction, Any, Result]


class StoreRecord(Instruction, frozen=True):
    """Merge `record` into the local ledger atomically and durably. Result: the merged record."""

    record: RunRecord


# Server instructions.


class StartStore(Instruction, frozen=True):
    """Start the write of a `StoreRecord` of the same `record`, which follows later and reports its result."""

    record: RunRecord


class CallSites(Instruction, frozen=True):
    """Send the messages concurrently. Result: the reply of each side."""

    messages: dict[Side, RunMessage]


class CallShard(Instruction, frozen=True):
    """Result: `Solved`, from any shard."""

    message: Solve


class ReadClock(Instruction, frozen=True):
    """Result: the Unix time in seconds."""


# Site instructions.


class Checkpoint(msgspec.Struct, frozen=True):
    round_index: int
    version: str
    is_final: bool
    state: bytes


class CheckRequest(Instruction, frozen=True):
    """Raise `RejectionError` unless the site's policy, datasets and algorithm version allow the run."""

    record: RunRecord


class Compute(Instruction, frozen=True):
    """Result: the `CallOutput` of the run's model."""

    record: RunRecord
    call: Call


class ListCheckpoints(Instruction, frozen=True):
    """Result: the versions of the run's intact checkpoints."""

    run_id: str


class ReadCheckpoint(Instruction, frozen=True):
    """Result: the `Checkpoint`, or None if it is missing or corrupt."""

    run_id: str
    version: str


class WriteCheckpoint(Instruction, frozen=True):
    """Store `checkpoint` durably."""

    run_id: str
    checkpoint: Checkpoint


class WriteResult(Instruction, frozen=True):
    """Compute the cell-level result from the final `checkpoint` and store it durably, unless it is already stored."""

    record: RunRecord
    checkpoint: Checkpoint
