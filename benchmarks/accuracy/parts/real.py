"""The real datasets as they are."""

from collections.abc import Iterator
from itertools import product

import pandas as pd

from benchmarks.accuracy.datasets import REAL_DATASETS, Peer
from benchmarks.accuracy.inputs import Declaration, Input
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
    check_minimum,
    check_no_failure,
    read_reference,
    select_columns,
)
from benchmarks.accuracy.runs import Run
from fedmatch.protocol.spec import SIDES

UNMODIFIED = "unmodified"
DECLARATIONS: tuple[Declaration, ...] = ("declared", "undeclared")


def list_unmodified_trials(settings: Settings) -> Iterator[Trial]:
    for name in settings.datasets:
        for seed in range(settings.seed_count):
            yield Trial(name, UNMODIFIED, Run(Input(name, "protein"), Input(name, "rna"), seed))


def _list_trials(settings: Settings) -> Iterator[Trial]:
    for trial, declaration in product(list_unmodified_trials(settings), DECLARATIONS):
        protein, rna = (Input(trial.dataset, side, declaration=declaration) for side in SIDES)
        yield trial._replace(
            run=Run(protein, rna, trial.run.seed, ranks_labels=declaration == "declared"), group=declaration
        )


def _append_mean(table: pd.DataFrame) -> pd.DataFrame:
    return pd.concat([table, table.mean().to_frame("mean").T])


def _summarize(results: pd.DataFrame) -> Iterator[Table | Check]:
    undeclared = average_seeds(results[results["group"] == "undeclared"], ["dataset"])
    details = select_columns(undeclared, ("accuracy", "macro_recall", "wrong_lineage")).join(undeclared["failed"])
    yield Table("Without declarations; the other tables are with them", _append_mean(details))
    results = results[results["group"] == "declared"]
    figures = average_seeds(results, ["dataset", "case"])
    reference, figures = read_reference(figures.index).droplevel("case"), figures.droplevel("case")
    compared = [name for name in figures.index if REAL_DATASETS[name].peer]
    peers = pd.DataFrame([REAL_DATASETS[name].peer for name in compared], compared, Peer._fields)
    names = ("accuracy", "macro_recall")
    columns = {
        "current": select_columns(figures, names),
        "reference": select_columns(reference, names),
        "best peer": select_columns(peers.add_prefix("protein_"), names).iloc[:, :2],
    }
    yield Table("P: from protein to RNA; R: from RNA to protein", _append_mean(pd.concat(columns, axis=1)))
    details = select_columns(figures, ("wrong", "shared_unmatched", "site_only_unmatched", "wrong_lineage"))
    yield Table("Shares of cells", _append_mean(details))
    details = select_columns(figures, ("auroc", "calibration_error"))
    details = details.join(select_columns(reference, ["auroc"]).add_suffix(", reference"))
    yield Table("match_score", _append_mean(details.join(figures.reindex(columns=["foscttm", "cpu_seconds"]))))
    details = select_columns(
        figures, ("label_auroc", "agreement_auroc", "label_calibration_error", "agreement_calibration_error")
    )
    yield Table("match_label_score; agreement is that of a release that 0.4.0 stored", _append_mean(details))

    yield check_no_failure(results)
    if len(figures) == len(REAL_DATASETS):
        gains = figures["protein_label_auroc"] - figures["protein_agreement_auroc"]
        yield from check_minimum("mean gain of the P label AUROC over the agreement", gains.mean(), 0.02)
        for declaration, table in zip(DECLARATIONS, (figures.loc[compared], undeclared.loc[compared]), strict=True):
            scope = f"of the datasets with a peer, {declaration}"
            yield from check_minimum(f"mean P accuracy {scope}", table["protein_accuracy"].mean(), 0.77)
            yield from check_minimum(f"mean P macro recall {scope}", table["protein_macro_recall"].mean(), 0.7)
    for name in names:
        yield from check_minimum(f"P {name} minus the best peer's", figures[f"protein_{name}"] - peers[name], 0)
    for column in SCORE_COLUMNS:
        yield from check_maximum(
            f"loss of {column} against the reference", reference[column] - figures[column], MAX_LOSS
        )
    yield from check_minimum("P accuracy of mibi_breast", figures["protein_accuracy"].get("mibi_breast"), 0.78)
    wrong_shares = select_columns(figures, ["wrong"])["P wrong"]
    yield from check_maximum("wrongly matched protein cells of mibi_breast", wrong_shares.get("mibi_breast"), 0.2)
    unmatched_shares = select_columns(figures, ["shared_unmatched"]).stack()
    yield from check_maximum("unmatched cells of shared types", unmatched_shares, 0.03)


REAL = Part("the real datasets in both directions", _list_trials, _summarize, has_reference=True)
