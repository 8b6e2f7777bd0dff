"""A hash-based stand-in for the numerical method.

Every output depends on all its inputs, and its tag names the round, the previous round's matching and the step that it
belongs to. Whatever combines inputs with different tags therefore detects the mix, independently of the protocol.
"""

from collections.abc import Callable
from functools import cache
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.method.site.rounds import Message
from fedmatch.protocol import messages
from fedmatch.protocol.records import Commit
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, RoundReport, Spec
from fedmatch.protocol.versions import compute_digest, compute_spec_digest, compute_version

SEED_COUNT = 24
PRIVATE_BYTES = b"cell-042"
"""Part of every state and result; it must not appear in a message."""
_PRIVATE_VALUE = int.from_bytes(PRIVATE_BYTES, "little")


class ViolationError(AssertionError):
    """A promise or an invariant does not hold."""


def require(condition, message, *arguments):
    if not condition:
        raise ViolationError(message % arguments)


class Dataset(NamedTuple):
    side: str
    draw_error: Callable[[], int] = int
    """Returns a value that is added to the next output: 0, unless the site is faulty."""
    on_result: Callable[["State"], None] | None = None
    shared_metacell_count: int = 100


class State(NamedTuple):
    round_index: int
    matching: int
    """Identifies the round's pairs and pivots."""
    value: int
    private_value: int = _PRIVATE_VALUE


def create_spec(seed):
    """Return the spec of a run with `seed % 3 + 1` rounds, whose verdict fails if `seed % 8` is 7."""
    return Spec("a" * 64, "b" * 64, (), Parameters(seed))


def pack_values(*values):
    return {"values": np.array(values, np.int64)}


def unpack_values(arrays):
    return arrays["values"].tolist()


class HashModel:
    """The interface of `SiteModel`. Round r has r + 1 steps."""

    def __init__(self, dataset, spec, executor=None, selection=None):
        self._dataset, self._seed, self.input_digests = dataset, spec.parameters.seed, {}

    def run_round(self, round_index, state):
        parent = State(*unpack_values(state)) if state else State(-1, self._seed, SIDES.index(self._dataset.side))
        require(parent.round_index == round_index - 1, "promise 3: round %d started from %s", round_index, parent)
        value = parent.value
        for step_index in range(round_index + 1):
            tag = [round_index, parent.matching, step_index]
            value = hash((value, *tag, self._dataset.draw_error()))
            received = unpack_values((yield Message(pack_values(*tag, value), step_index == round_index)))
            require(received[:3] == tag, "promise 2: the step with tag %s received the tag %s", tag, received[:3])
            value = hash((value, *received))
        return pack_values(*State(round_index, received[3], value))

    def compute_result(self, state):
        self._dataset.on_result(State(*unpack_values(state)))
        return state


def solve_round(message, error=0):
    """Return the reply of a shard to `message`. A nonzero `error` gives another matching."""
    protein, rna = (unpack_values(decode_arrays(message.summaries[side])) for side in SIDES)
    round_index, seed = len(message.previous_reports), message.parameters.seed
    is_one_round = protein[:3] == rna[:3] and protein[0] == protein[2] == round_index
    require(is_one_round, "promise 2: round %d was solved from the tags %s and %s", round_index, protein[:3], rna[:3])
    matching = hash((*protein, *rna, *(report.pivot_count for report in message.previous_reports), error))
    is_final = round_index == seed % 3
    report = RoundReport(1000, matching % 1000, is_final, "the verdict failed" if is_final and seed % 8 == 7 else None)
    assignments = {side: encode_arrays(pack_values(*protein[:3], matching, index)) for index, side in enumerate(SIDES)}
    return messages.create_solved(message, assignments, report)


def alter_assignment(assignment):
    """Return an assignment of the same round with other pivots."""
    values = unpack_values(decode_arrays(assignment))
    values[3] ^= 1
    return encode_arrays(pack_values(*values))


@cache
def compute_reference(seed):
    """Return the commits of an uninterrupted run, computed without the protocol's state machines."""
    spec, commits, states = create_spec(seed), [], {side: {} for side in SIDES}
    while not (commits and commits[-1].report.is_final):
        rounds = {side: HashModel(Dataset(side), spec).run_round(len(commits), states[side]) for side in SIDES}
        steps = [{side: next(rounds[side]) for side in SIDES}]
        while not steps[-1]["protein"].is_summary:
            steps.append({side: rounds[side].send(steps[-1][PARTNER_SIDES[side]].arrays) for side in SIDES})
        outputs = {side: [encode_arrays(step[side].arrays) for step in steps] for side in SIDES}
        reports, summaries = tuple(commit.report for commit in commits), {side: outputs[side][-1] for side in SIDES}
        solved = solve_round(messages.Solve(None, spec.algorithm_version, spec.parameters, reports, summaries))
        for side in SIDES:
            try:
                rounds[side].send(decode_arrays(solved.assignments[side]))
            except StopIteration as stop:
                states[side] = stop.value
        transcripts = {side: list(map(compute_digest, [*outputs[side], solved.assignments[side]])) for side in SIDES}
        parent_version = commits[-1].version if commits else compute_spec_digest(spec)
        commits.append(Commit(compute_version(len(commits), parent_version, transcripts, solved.report), solved.report))
    return tuple(commits)
