"""Simulated sites. Those of `fedmatch simulate` are prepared with their donor column, as at a site."""

from collections.abc import Iterator
from functools import partial
from itertools import product

import pandas as pd

from benchmarks.accuracy import independent_generator
from benchmarks.accuracy.inputs import Input, Simulation
from benchmarks.accuracy.parts.base import (
    MAX_LOSS,
    SCORE_COLUMNS,
    Check,
    Part,
    Settings,
    Table,
    Trial,
    average_seeds,
    check_maximum,
    check_no_failure,
    read_reference,
    select_columns,
)
from benchmarks.accuracy.runs import Run
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.sites import PAIRED_SCENARIOS

LARGE_CELL_COUNT = 200_000
"""A simulation above this size runs once for each of two biologies."""


def _list_trials(settings: Settings, biology_seeds: tuple[int, ...], is_independent: bool = False) -> Iterator[Trial]:
    scenarios = [scenario for scenario in PAIRED_SCENARIOS if scenario in settings.scenarios]
    for cell_count, scenario in product(settings.cell_counts, scenarios):
        if is_independent and cell_count > independent_generator.MAX_CELL_COUNT:
            continue
        is_large = cell_count > LARGE_CELL_COUNT
        for biology_seed in biology_seeds[:2] if is_large else biology_seeds:
            simulation = Simulation(scenario, cell_count, biology_seed, is_independent)
            inputs = [Input(simulation, side, has_donors=not is_independent) for side in SIDES]
            for seed in range(1 if is_large else settings.seed_count):
                yield Trial(f"{scenario} {cell_count}", f"biology {biology_seed}", Run(*inputs, seed))


def _summarize(results: pd.DataFrame) -> Iterator[Table | Check]:
    figures = average_seeds(results, ["dataset", "case"])
    figures, reference = (
        table.groupby("dataset", sort=False).mean() for table in (figures, read_reference(figures.index))
    )
    names = ("accuracy", "macro_recall")
    columns = {"current": select_columns(figures, names), "reference": select_columns(reference, names)}
    yield Table("P: from protein to RNA; R: from RNA to protein", pd.concat(columns, axis=1))
    details = select_columns(figures, ("rare_recall", "shared_unmatched", "site_only_unmatched", "auroc"))
    yield Table("Details", details.join(figures.reindex(columns=["foscttm"])))
    yield check_no_failure(results)
    for column in SCORE_COLUMNS:
        yield from check_maximum(
            f"loss of {column} against the reference", reference[column] - figures[column], MAX_LOSS
        )


def _create_part(description: str, **options) -> Part:
    return Part(description, partial(_list_trials, **options), _summarize, needs_real_data=False, has_reference=True)


TUNING = _create_part("simulated biologies on which defaults may be chosen", biology_seeds=(1, 2, 3))
HELD_OUT = _create_part("simulated biologies for evaluation only", biology_seeds=(101, 102, 103))
INDEPENDENT = _create_part("a second generator, for evaluation", biology_seeds=(201, 202, 203), is_independent=True)
