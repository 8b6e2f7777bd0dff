"""The round loop of a run whose two sites and lead are in one process."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.method.shard.lead import solve_round
from fedmatch.method.site.model import SiteModel
from fedmatch.method.site.rounds import Message, finish_round
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, RoundReport, Side

ObserveMessage = Callable[[Side, int, int, Message], None]
"""Receives the sender's side, the round index, the step index and the message."""
ObserveAssignment = Callable[[Side, int, Arrays], None]
"""Receives the recipient's side, the round index and that side's part of the assignment."""


class FinishedRun(NamedTuple):
    states: dict[Side, Arrays]
    reports: list[RoundReport]


def _transmit(arrays: Arrays) -> Arrays:
    return decode_arrays(encode_arrays(arrays))


def run_round(
    models: Mapping[Side, SiteModel],
    states: Mapping[Side, Arrays],
    parameters: Parameters,
    reports: Sequence[RoundReport],
    observe_message: ObserveMessage | None = None,
    observe_assignment: ObserveAssignment | None = None,
) -> tuple[dict[Side, Arrays], RoundReport]:
    """Run round `len(reports)` on arrays in their wire encoding. Return the next states and the report."""
    rounds = {side: models[side].run_round(len(reports), states[side]) for side in SIDES}
    messages = {side: next(rounds[side]) for side in SIDES}
    step_index = 0
    while True:
        if observe_message:
            for side in SIDES:
                observe_message(side, len(reports), step_index, messages[side])
        sent = {side: _transmit(messages[side].arrays) for side in SIDES}
        if messages["protein"].is_summary:
            break
        messages = {side: rounds[side].send(sent[PARTNER_SIDES[side]]) for side in SIDES}
        step_index += 1
    *assignments, report = solve_round(parameters, reports, sent["protein"], sent["rna"])
    next_states = []
    for side, assignment in zip(SIDES, assignments, strict=True):
        if observe_assignment:
            observe_assignment(side, len(reports), assignment)
        next_states.append(finish_round(rounds[side], _transmit(assignment)))
    return dict(zip(SIDES, map(_transmit, next_states), strict=True)), report


def run_rounds(
    models: Mapping[Side, SiteModel],
    parameters: Parameters,
    observe_message: ObserveMessage | None = None,
    observe_assignment: ObserveAssignment | None = None,
) -> FinishedRun:
    """Run every round up to the final one, whose report says whether the run has failed."""
    states: dict[Side, Arrays] = {side: {} for side in SIDES}
    reports: list[RoundReport] = []
    while not (reports and reports[-1].is_final):
        states, report = run_round(models, states, parameters, reports, observe_message, observe_assignment)
        reports.append(report)
    return FinishedRun(states, reports)
