"""Sites whose lineage calls mislead: one lacks a lineage but has traces of it, or its markers are dim."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product

import pandas as pd

from benchmarks.accuracy.contamination import Dimming, LineageShare
from benchmarks.accuracy.datasets import get_lineages, list_declared_lineages
from benchmarks.accuracy.inputs import Declaration, Input, Subset, read_labels
from benchmarks.accuracy.parts.base import Part, Settings, Trial
from benchmarks.accuracy.parts.overlap import count_lineage_cells, summarize_overlap
from benchmarks.accuracy.runs import Run
from fedmatch.lineages.names import LINEAGES
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES

_TRACE_SHARES = (0.01, 0.03)
_PARTNER_SHARE = 0.5
_MIN_CELL_COUNT = 300
"""The least size of a removed lineage at the partner, and of the cells that remain."""
_LINEAGE_COUNT = 3
_GAINS = (0.3, 0.1, 0.03)
_DECLARATIONS: tuple[Declaration, ...] = ("undeclared", "declared")


def _list_trace_trials(settings: Settings) -> Iterator[Trial]:
    """A declaration omits the traces. With one lineage too many, it lists them."""
    for name, side in product(settings.datasets, SIDES):
        counts, partner = count_lineage_cells(settings, name), PARTNER_SIDES[side]
        is_removable = (counts[partner] >= _MIN_CELL_COUNT) & (counts[side].sum() - counts[side] >= _MIN_CELL_COUNT)
        lineages = counts.index[is_removable & (counts[side] > 0)][:_LINEAGE_COUNT]
        cases = product(lineages, _TRACE_SHARES, (False, True), (*_DECLARATIONS, "with traces"))
        for (lineage, share, as_doublets, declaration), seed in product(cases, range(settings.seed_count)):
            target, partner_target = LineageShare(lineage, share, as_doublets), LineageShare(lineage, _PARTNER_SHARE)
            inputs = {
                side: Input(name, side, declaration=declaration, lineage_share=target),
                partner: Input(name, partner, declaration=declaration, lineage_share=partner_target),
            }
            if declaration == "declared":
                inputs[partner] = replace(inputs[partner], declaration="with traces")
            case = f"{share:.0%} {lineage} {'doublets' if as_doublets else 'strays'} at {side}, {declaration}"
            yield Trial(name, case, Run(inputs["protein"], inputs["rna"], seed), declaration)


def _list_dim_trials(settings: Settings) -> Iterator[Trial]:
    """The markers of the largest lineage, or of all, are dim. The RNA dataset is whole, or lacks that lineage."""
    for name in settings.datasets:
        largest, *others = count_lineage_cells(settings, name).index
        labels = read_labels(settings.data_directory, name, "protein")
        declared = list_declared_lineages(name, labels[labels.map(get_lineages(name, "protein")) == largest])
        dimmed = {largest: tuple(declared), "all": LINEAGES} if declared else {}
        subsets = {"all": None, f"no {largest}": Subset(tuple(others))}
        for markers, gain, subset, declaration in product(dimmed, _GAINS, subsets, _DECLARATIONS):
            protein = Input(name, "protein", declaration=declaration, dimming=Dimming(dimmed[markers], gain))
            rna = Input(name, "rna", subsets[subset], declaration=declaration)
            for seed in range(settings.seed_count):
                case = f"{markers} markers at {gain}-{subset}, {declaration}"
                yield Trial(name, case, Run(protein, rna, seed), declaration)


def _summarize(results: pd.DataFrame) -> Iterator:
    return summarize_overlap(results, max_wrong_run_share=0)


TRACES = Part("half of one site is of a lineage of which the other has only traces", _list_trace_trials, _summarize)
DIM_MARKERS = Part("protein markers that are too dim for the lineage calls", _list_dim_trials, _summarize)
