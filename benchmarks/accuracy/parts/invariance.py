"""Changes to the form of an input that must not change the accuracy."""

from collections.abc import Iterator
from itertools import product

import pandas as pd

from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input
from benchmarks.accuracy.modifications import REORDERINGS, VALUE_SCALES
from benchmarks.accuracy.parts.base import (
    Check,
    Part,
    Settings,
    Table,
    Trial,
    average_seeds,
    check_maximum,
    check_no_failure,
    select_columns,
)
from benchmarks.accuracy.parts.real import UNMODIFIED, list_unmodified_trials
from benchmarks.accuracy.runs import Run
from fedmatch.protocol.spec import SIDES


def _tabulate_accuracies(results: pd.DataFrame, key: str) -> pd.DataFrame:
    """Return one row for each dataset and scored direction, and one column for each value of `key`."""
    accuracies = select_columns(average_seeds(results, ["dataset", key]), ["accuracy"]).stack().dropna()
    return accuracies.unstack(key)[results[key].unique()].rename_axis(columns=None)


def _list_order_trials(settings: Settings) -> Iterator[Trial]:
    yield from list_unmodified_trials(settings)
    for name, modification, seed in product(settings.datasets, REORDERINGS, range(settings.seed_count)):
        yield Trial(name, modification, Run(*(Input(name, side, None, modification) for side in SIDES), seed))


def _summarize_order(results: pd.DataFrame) -> Iterator[Table | Check]:
    table = _tabulate_accuracies(results, "case")
    changes = table[list(REORDERINGS)].sub(table[UNMODIFIED], axis=0)
    by_seed = _tabulate_accuracies(results[results["case"] == UNMODIFIED], "seed")
    changes["range over seeds"] = by_seed.max(axis=1) - by_seed.min(axis=1)
    yield Table("Accuracy, and its changes", table[[UNMODIFIED]].join(changes))
    yield check_no_failure(results)
    for name, values in changes.items():
        yield from check_maximum(f"change of accuracy, {name}", values.abs(), 0.02)


def _list_scale_trials(settings: Settings) -> Iterator[Trial]:
    names = [name for name in settings.datasets if REAL_DATASETS[name].arcsinh_cofactor]
    for name, scale, seed in product(names, VALUE_SCALES, range(settings.seed_count)):
        yield Trial(name, scale, Run(Input(name, "protein", None, scale), Input(name, "rna"), seed))


def _summarize_scales(results: pd.DataFrame) -> Iterator[Table | Check]:
    table = _tabulate_accuracies(results, "case")
    ranges = table.max(axis=1) - table.min(axis=1)
    yield Table("Accuracy by the scale of the protein values", table.assign(range=ranges))
    yield check_no_failure(results)
    yield from check_maximum("range of accuracy over the scales", ranges, 0.03)


ORDER = Part("row order, cell names and the seed", _list_order_trials, _summarize_order)
SCALES = Part("the same protein data on seven value scales", _list_scale_trials, _summarize_scales)
