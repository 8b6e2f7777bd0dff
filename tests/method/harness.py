"""Runs the method on two prepared datasets and records the size of its messages."""

import dataclasses
from typing import NamedTuple

from fedmatch.arrays import encode_arrays
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics.derived import SourceArrays, derive_arrays
from fedmatch.protocol.spec import SIDES
from fedmatch.results.encoding import expand_cells


class InProcessRun(NamedTuple):
    """`models`, `states` and `upload_bytes` are keyed by side."""

    models: dict
    states: dict
    reports: list
    upload_bytes: dict
    step_count: int
    spec: object


def replace_arrays(dataset, **fields):
    """Return `dataset` with other `fields`, and with the arrays that preparation would derive from them."""
    dataset = dataclasses.replace(dataset, **fields)
    source = SourceArrays(*(getattr(dataset, name) for name in SourceArrays._fields))
    return dataclasses.replace(dataset, **derive_arrays(source))


def create_models(protein_dataset, rna_dataset, spec):
    return {"protein": SiteModel(protein_dataset, "protein", spec), "rna": SiteModel(rna_dataset, "rna", spec)}


def compute_result(run, side):
    return expand_cells(run.models[side].compute_result(run.states[side]))


def run_in_process(protein_dataset, rna_dataset, spec):
    models, sizes = create_models(protein_dataset, rna_dataset, spec), {side: [] for side in SIDES}

    def record_size(side, round_index, step_index, message):
        sizes[side].append(len(encode_arrays(message.arrays)))

    states, reports = run_rounds(models, spec.parameters, record_size)
    return InProcessRun(models, states, reports, {side: sum(sizes[side]) for side in SIDES}, len(sizes["rna"]), spec)
