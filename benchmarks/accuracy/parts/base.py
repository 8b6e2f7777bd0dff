"""What the parts have in common."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd

from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import InputCache
from benchmarks.accuracy.runs import Run, execute_run
from fedmatch.protocol.spec import SIDES

REFERENCE_PATH = Path(__file__).parents[1] / "reference.csv"
"""The figures that `--update-reference` last stored, as means over the seeds."""
SCORE_COLUMNS = [f"{side}_{name}" for side in SIDES for name in ("accuracy", "macro_recall")]
MAX_LOSS = 0.01


class Settings(NamedTuple):
    data_directory: Path
    datasets: list[str]
    seed_count: int
    draw_count: int
    scenarios: list[str]
    cell_counts: list[int]


class Trial(NamedTuple):
    """A run and the row of the results that it belongs to."""

    dataset: str
    case: str
    run: Run
    group: str = ""


class Table(NamedTuple):
    title: str
    content: pd.DataFrame


class Check(NamedTuple):
    description: str
    measured: str
    target: str
    is_met: bool


class Part(NamedTuple):
    description: str
    list_trials: Callable[[Settings], Iterable[Trial]]
    summarize: Callable[[pd.DataFrame], Iterator[Table | Check]]
    """Receives one row for each trial, with the fields of the trial and the record of `execute`.

    `--output` omits the fields that start with an underscore.
    """
    needs_real_data: bool = True
    has_reference: bool = False
    execute: Callable[[Run, InputCache], dict[str, object]] = execute_run


def average_seeds(results: pd.DataFrame, keys: list[str]) -> pd.DataFrame:
    """Return the mean of each metric for each value of `keys`. In a failed run, every cell is an error."""
    results = results.reindex(columns=results.columns.union(SCORE_COLUMNS, sort=False))
    for side in SIDES:
        is_scored = [
            name not in REAL_DATASETS or side in REAL_DATASETS[name].scored_sides for name in results["dataset"]
        ]
        results.loc[results["failed"] & np.array(is_scored), [f"{side}_accuracy", f"{side}_macro_recall"]] = 0.0
    return results.groupby(keys, sort=False).mean(numeric_only=True)


def read_reference(index: pd.Index) -> pd.DataFrame:
    """Return the reference figures for the (dataset, case) rows `index`; NaN where none is stored."""
    return pd.read_csv(REFERENCE_PATH, index_col=["dataset", "case"]).reindex(index)


def select_columns(figures: pd.DataFrame, names: Iterable[str]) -> pd.DataFrame:
    """Return the metrics `names` of both sides, with P and R as their prefixes."""
    columns = {f"{side}_{name}": f"{side[0].upper()} {name.replace('_', ' ')}" for side in SIDES for name in names}
    return figures.reindex(columns=list(columns)).rename(columns=columns)


def _check_values(description: str, values: float | pd.Series, limit: float, sign: int) -> Iterator[Check]:
    """Check one value, or the worst of several. Missing values are skipped, so that no values give no check."""
    series = pd.Series(values, dtype=float).dropna()
    if series.empty:
        return
    is_met = (sign * (series - limit)).round(9) >= 0
    worst = (sign * series).idxmin()
    measured = f"{series[worst]:.3f}"
    if isinstance(values, pd.Series):
        measured += f" ({' '.join(map(str, worst)) if isinstance(worst, tuple) else worst})"
        measured += "" if is_met.all() else f"; {(~is_met).sum()} of {len(series)} miss"
    yield Check(description, measured, f"{'>=' if sign > 0 else '<='} {limit}", bool(is_met.all()))


def check_minimum(description: str, values: float | pd.Series, minimum: float) -> Iterator[Check]:
    return _check_values(description, values, minimum, 1)


def check_maximum(description: str, values: float | pd.Series, maximum: float) -> Iterator[Check]:
    return _check_values(description, values, maximum, -1)


def check_no_failure(results: pd.DataFrame) -> Check:
    failures = results[results["failed"]]
    measured = f"{len(failures)} of {len(results)}"
    if len(failures):
        measured += f" ({failures['dataset'].iloc[0]}: {failures['failure'].iloc[0][:60]})"
    return Check("failed runs", measured, "0", failures.empty)
