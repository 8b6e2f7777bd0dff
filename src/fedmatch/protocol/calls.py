"""The calls of a site's computation for one run, and their outputs. A run has at most one round in progress."""

import msgspec


class StartRound(msgspec.Struct, frozen=True, tag=True):
    """Output: step 0. `state` is None in round 0."""

    round_index: int
    state: bytes | None


class ContinueRound(msgspec.Struct, frozen=True, tag=True):
    """Output: the next step."""

    partner_arrays: bytes


class FinishRound(msgspec.Struct, frozen=True, tag=True):
    """Output: the state from which the next round starts and, unless `is_final`, step 0 of that round."""

    assignment: bytes
    is_final: bool
    precedes_result: bool = False
    """Whether a `ComputeResult` of the state will follow the commit. The model may start that meanwhile."""


class ComputeResult(msgspec.Struct, frozen=True, tag=True):
    """Output: the cell-level result. It depends on no earlier call."""

    state: bytes


Call = StartRound | ContinueRound | FinishRound | ComputeResult


class CallOutput(msgspec.Struct, frozen=True, tag=True):
    arrays: bytes = b""
    """The encoded arrays of a step or of the result."""
    is_summary: bool = False
    state: bytes = b""
