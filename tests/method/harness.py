"""Runs the method in one process, passing every message through the wire encoding."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.method.shard.lead import solve_round
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES


class InProcessRun(NamedTuple):
    """`models`, `states` and `upload_bytes` are keyed by side."""

    models: dict
    states: dict
    reports: list
    upload_bytes: dict
    step_count: int


def transmit(arrays):
    return decode_arrays(encode_arrays(arrays))


def run_round(models, states, parameters, reports, observe_message):
    """Run round `len(reports)` and return the next states and the round's report."""
    rounds = {side: models[side].run_round(len(reports), transmit(states[side])) for side in SIDES}
    received = dict.fromkeys(SIDES)
    while True:
        protein, rna = (rounds[side].send(received[side]) for side in SIDES)
        observe_message("protein", protein)
        observe_message("rna", rna)
        assert protein.is_summary == rna.is_summary
        if protein.is_summary:
            break
        received = {"protein": transmit(rna.arrays), "rna": transmit(protein.arrays)}
    solution = solve_round(parameters, reports, transmit(protein.arrays), transmit(rna.arrays))
    next_states = {}
    for side, half in zip(SIDES, (solution.protein_half, solution.rna_half), strict=True):
        try:
            rounds[side].send(transmit(half))
        except StopIteration as stop:
            next_states[side] = transmit(stop.value)
        else:
            raise AssertionError(f"the {side} site sent a message after its summary")
    return next_states, solution.report


def create_models(protein_dataset, rna_dataset, spec):
    generator = np.random.default_rng(spec.parameters.seed)
    return {
        side: SiteModel(dataset, side, spec, generator.permutation(len(dataset.neighbors)).astype(np.int32))
        for side, dataset in zip(SIDES, (protein_dataset, rna_dataset), strict=True)
    }


def run_in_process(protein_dataset, rna_dataset, spec):
    """Run every round of `spec`; the slot orders are drawn from its seed."""
    models = create_models(protein_dataset, rna_dataset, spec)
    states, reports = {side: {} for side in SIDES}, []
    sizes = {side: [] for side in SIDES}

    def record_size(side, message):
        sizes[side].append(len(encode_arrays(message.arrays)))

    while not (reports and reports[-1].is_final):
        states, report = run_round(models, states, spec.parameters, reports, record_size)
        reports.append(report)
    return InProcessRun(models, states, reports, {side: sum(sizes[side]) for side in SIDES}, len(sizes["rna"]))
