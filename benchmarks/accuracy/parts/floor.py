"""Real tumours under the default policy, beside the same pairs without a donor floor."""

from collections.abc import Iterator
from itertools import product

import pandas as pd

from benchmarks.accuracy.inputs import Input
from benchmarks.accuracy.parts.base import (
    Check,
    Part,
    Settings,
    Table,
    Trial,
    check_maximum,
    check_no_failure,
    select_columns,
)
from benchmarks.accuracy.released_labels import execute_transfers
from benchmarks.accuracy.runs import Run

_PROTEIN_DATASETS, _RNA_DATASET = ("mibi_breast", "mibi_dcis"), "mibi_dcis"
_DEFAULT, _CONTROL = "default policy", "no floor"
_RUNS_PER_SECRET = 2
_MAX_LOSSES = {
    "protein_coverage": 0.02,
    "protein_lineage_accuracy": 0.02,
    "protein_type_accuracy": 0.06,
    "rna_coverage": 0.03,
    "rna_lineage_accuracy": 0.03,
}
_MAX_RISES = {"protein_wrong_lineage": 0.02, "protein_carcinoma_as_normal": 0.06, "rna_wrong_lineage": 0.03}
_MAX_CD4_LOSS = 0.15


def _list_trials(settings: Settings) -> Iterator[Trial]:
    """Each of the seeds is a secret of the sites, which keys their noise."""
    names = [name for name in _PROTEIN_DATASETS if {name, _RNA_DATASET} <= set(settings.datasets)]
    seeds = range(_RUNS_PER_SECRET * settings.seed_count)
    for name, modification, case, seed in product(names, (None, "third"), (_CONTROL, _DEFAULT), seeds):
        options = {"has_donors": True, "declaration": "declared"}
        options |= {"has_donor_floor": False} if case == _CONTROL else {"secret_seed": seed // _RUNS_PER_SECRET}
        inputs = Input(name, "protein", **options), Input(_RNA_DATASET, "rna", modification=modification, **options)
        yield Trial(f"{name}, {'a third of the' if modification else 'all'} RNA", case, Run(*inputs, seed))


def _summarize(results: pd.DataFrame) -> Iterator[Table | Check]:
    yield check_no_failure(results)
    if results["failed"].all():
        return
    figures = results.groupby(["dataset", "case"], sort=False).mean(numeric_only=True)
    names = ("local_cells", "coverage", "lineage_accuracy", "wrong_lineage", "type_accuracy")
    yield Table("P: protein cells with RNA labels; R: the reverse", select_columns(figures, names))
    lowest = results.groupby(["dataset", "case"], sort=False)["protein_cd4_correlation"].min()
    details = figures[["protein_carcinoma_as_normal", "protein_cd4_correlation"]].assign(lowest_cd4_correlation=lowest)
    yield Table("Carcinoma labelled as normal, and the Spearman correlation of the donors' CD4 shares", details)
    default, control = (figures.xs(case, level="case") for case in (_DEFAULT, _CONTROL))
    for name, limit in _MAX_LOSSES.items():
        yield from check_maximum(f"loss of {name} by the floor", control[name] - default[name], limit)
    for name, limit in _MAX_RISES.items():
        yield from check_maximum(f"rise of {name} by the floor", default[name] - control[name], limit)
    cd4_losses = control["protein_cd4_correlation"] - lowest.xs(_DEFAULT, level="case")
    yield from check_maximum("loss of the worst run's CD4 correlation", cd4_losses, _MAX_CD4_LOSS)


FLOOR = Part(
    "released labels of real tumours under the default policy", _list_trials, _summarize, execute=execute_transfers
)
