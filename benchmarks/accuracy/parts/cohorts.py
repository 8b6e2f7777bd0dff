"""Cohorts with the faults of real tissue, and what the floor on donors costs on them."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product

import pandas as pd

from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input, Simulation, Subset
from benchmarks.accuracy.parts.base import (
    Check,
    Part,
    Settings,
    Table,
    Trial,
    average_seeds,
    check_maximum,
    check_minimum,
    check_no_failure,
    read_reference,
    select_columns,
)
from benchmarks.accuracy.parts.real import DECLARATIONS
from benchmarks.accuracy.runs import Run
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.sites import TISSUE_SCENARIOS

_FILTERED = "with donors, T filters"
_BIOLOGY_SEEDS = (1, 2, 3, 4, 5)
_COMPLETE_SCENARIOS = ("imaging", "tumour", "carcinoma")
"""The scenarios in which both sites have every lineage."""
_LARGE_TUMOUR = Simulation("tumour", 1_000_000, 3)


def _list_simulated_trials(settings: Settings, scenarios: tuple[str, ...] = TISSUE_SCENARIOS) -> Iterator[Trial]:
    """The sites are declared, and prepared without their donor column."""
    scenarios = tuple(scenario for scenario in scenarios if scenario in settings.scenarios)
    for cell_count, scenario, biology_seed in product(settings.cell_counts, scenarios, _BIOLOGY_SEEDS):
        inputs = [Input(Simulation(scenario, cell_count, biology_seed), side, declaration="declared") for side in SIDES]
        for seed in range(settings.seed_count):
            yield Trial(f"{scenario} {cell_count}", f"biology {biology_seed}", Run(*inputs, seed), scenario)


def _summarize_tissue(results: pd.DataFrame) -> Iterator[Table | Check]:
    figures = average_seeds(results, ["dataset", "case"])
    columns = {
        name: select_columns(table, ("accuracy", "macro_recall", "wrong_lineage")).groupby("dataset", sort=False).mean()
        for name, table in (("current", figures), ("reference", read_reference(figures.index)))
    }
    yield Table("P: from protein to RNA; R: from RNA to protein", pd.concat(columns, axis=1))
    details = select_columns(figures, ("accuracy", "wrong_lineage", "shared_unmatched", "auroc"))
    yield Table("By biology", details.join(figures["failed"]))
    if (is_complete := results["group"].isin(_COMPLETE_SCENARIOS)).any():
        yield check_no_failure(results[is_complete])
    wrong_shares = select_columns(results.set_index(["dataset", "case", "seed"]), ["wrong_lineage"]).max(axis=1)
    yield from check_maximum("cells of a site with a wrong lineage", wrong_shares, 0.25)


def _list_donor_trials(settings: Settings) -> Iterator[Trial]:
    trials = list(_list_simulated_trials(settings, _COMPLETE_SCENARIOS))
    for name in settings.datasets if settings.data_directory.is_dir() else ():
        if REAL_DATASETS[name].donor_sides:
            inputs = [Input(name, side, declaration="declared") for side in SIDES]
            trials += [Trial(name, "", Run(*inputs, seed)) for seed in range(settings.seed_count)]
    for trial in trials:
        donor_sides = REAL_DATASETS[trial.dataset].donor_sides if trial.dataset in REAL_DATASETS else SIDES
        protein, rna = (replace(trial.run.get_input(side), has_donors=side in donor_sides) for side in SIDES)
        yield trial._replace(case="without donors")
        yield trial._replace(case="with donors", run=replace(trial.run, protein=protein, rna=rna))
        if trial.dataset in REAL_DATASETS:
            run = Run(protein, rna, trial.run.seed, protein_filter=Subset(("T",)), rna_filter=Subset(("T",)))
            yield trial._replace(case=_FILTERED, run=run)


def _summarize_donors(results: pd.DataFrame) -> Iterator[Table | Check]:
    figures = average_seeds(results, ["dataset", "case"])
    table = select_columns(figures, ("accuracy", "macro_recall", "wrong_lineage", "coverage", "local_cells"))
    yield Table("P: from protein to RNA; R: from RNA to protein", table.join(figures["failed"]))
    yield check_no_failure(results[results["case"] != "without donors"])
    coverage = select_columns(results[results["case"] == _FILTERED].set_index(["dataset", "seed"]), ["coverage"])
    yield from check_minimum("matched share of the cells that two filters select", coverage.min(axis=1), 0.95)


def _list_tumour_trials(settings: Settings) -> Iterator[Trial]:
    if _LARGE_TUMOUR.scenario in settings.scenarios:
        for declaration, seed in product(DECLARATIONS, range(settings.seed_count)):
            inputs = [Input(_LARGE_TUMOUR, side, has_donors=True, declaration=declaration) for side in SIDES]
            yield Trial(_LARGE_TUMOUR.scenario, declaration, Run(*inputs, seed))


def _summarize_tumour(results: pd.DataFrame) -> Iterator[Table | Check]:
    runs = results.set_index(["case", "seed"])
    table = select_columns(runs, ("accuracy", "wrong_lineage", "coverage", "local_cells"))
    yield Table("P: from protein to RNA; R: from RNA to protein", table.join(runs["failed"]))
    yield check_no_failure(results[results["case"] == "declared"])
    wrong_shares = select_columns(runs, ["wrong_lineage"]).max(axis=1)
    yield from check_maximum("cells of a site with a wrong lineage", wrong_shares, 0.1)


LARGE_TUMOUR = Part(
    "1,000,000 cells of a simulated tumour, with donors", _list_tumour_trials, _summarize_tumour, needs_real_data=False
)
TISSUE = Part("simulated tissue", _list_simulated_trials, _summarize_tissue, needs_real_data=False, has_reference=True)
DONORS = Part("tissue with and without its donor column", _list_donor_trials, _summarize_donors, needs_real_data=False)
