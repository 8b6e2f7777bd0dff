"""Sites that hold only some of each other's lineages, as subset files or as filters on the whole datasets."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

import pandas as pd

from benchmarks.accuracy.datasets import get_lineages
from benchmarks.accuracy.inputs import Declaration, Input, Subset, read_labels
from benchmarks.accuracy.parts.base import Check, Part, Settings, Table, Trial, check_maximum, check_minimum
from benchmarks.accuracy.runs import Run
from fedmatch.protocol.spec import SIDES

_MIN_CELL_COUNT = 250
"""Preparation refuses fewer than 200 cells."""
_LINEAGE_COUNT = 3
_DISJOINT, _SHIFT = "disjoint", "20-fold shift"
_MAX_WRONG_SHARE = 0.1


class Case(NamedTuple):
    group: str
    name: str
    protein: Subset | None
    rna: Subset | None


def count_lineage_cells(settings: Settings, dataset_name: str) -> pd.DataFrame:
    """Return a column for each side and a row for each lineage, the largest at the protein site first."""
    labels = {side: read_labels(settings.data_directory, dataset_name, side) for side in SIDES}
    sizes = pd.DataFrame({side: labels[side].map(get_lineages(dataset_name, side)).value_counts() for side in SIDES})
    return sizes.fillna(0).sort_values(list(SIDES), ascending=False)


def list_cases(settings: Settings, dataset_name: str) -> Iterator[Case]:
    """Yield the cases of the largest lineages. A case is named PROTEIN-RNA, after the selection at each site."""
    labels = {side: read_labels(settings.data_directory, dataset_name, side) for side in SIDES}
    sizes = count_lineage_cells(settings, dataset_name)
    dominant, lineages = sizes.index[0], tuple(sizes.index)
    largest = list(sizes.index[sizes["rna"] >= _MIN_CELL_COUNT][:_LINEAGE_COUNT])
    singles = {name: Subset((name,)) for name in largest}
    partial = {
        f"no {dominant}": ("dominant lineage missing", Subset(lineages[1:])),
        f"few {dominant}": (_SHIFT, Subset(lineages, dominant)),
    }
    cases = [Case("one lineage at protein", f"{name}-all", subset, None) for name, subset in singles.items()]
    cases += [Case("one lineage at RNA", f"all-{name}", None, subset) for name, subset in singles.items()]
    for left, right in product(largest, largest):
        cases.append(
            Case("same lineage" if left == right else _DISJOINT, f"{left}-{right}", singles[left], singles[right])
        )
    for name, (group, subset) in partial.items():
        cases += [Case(group, f"{name}-all", subset, None), Case(group, f"all-{name}", None, subset)]
    common, *others = ("T", "B", "myeloid") if {"T", "B", "myeloid"} <= set(lineages) else ("",)
    for left, right in (others, others[::-1]) if others else ():
        name = f"{common}+{left}-{common}+{right}"
        cases.append(Case("T+B against T+myeloid", name, Subset((common, left)), Subset((common, right))))
    for case in cases:
        selections = [(side, subset) for side, subset in zip(SIDES, case[2:], strict=True) if subset]
        if all(
            s.select_cells(dataset_name, side, labels[side].to_numpy()).sum() >= _MIN_CELL_COUNT
            for side, s in selections
        ):
            yield case


def _list_subset_trials(declaration: Declaration, settings: Settings) -> Iterator[Trial]:
    for name in settings.datasets:
        for case, seed in product(list_cases(settings, name), range(settings.seed_count)):
            protein, rna = (Input(name, side, getattr(case, side), declaration=declaration) for side in SIDES)
            run = Run(protein, rna, seed)
            yield Trial(name, case.name, run, case.group)


def _list_filter_trials(settings: Settings) -> Iterator[Trial]:
    for name in settings.datasets:
        cases = [case for case in list_cases(settings, name) if case.group != _SHIFT]  # No column value selects it.
        for case, seed in product(cases, range(settings.seed_count)):
            protein, rna = (Input(name, side, declaration="declared") for side in SIDES)
            run = Run(protein, rna, seed, protein_filter=case.protein, rna_filter=case.rna)
            yield Trial(name, case.name, run, case.group)


def summarize_overlap(
    results: pd.DataFrame, max_wrong_run_share: float | None, min_succeeded_share: float | None = None
) -> Iterator[Table | Check]:
    """Every run is judged alone, because a mean over seeds would hide a wrong run between two failed ones."""
    columns = {f"{side}_{kind}_lineage": f"{side[0].upper()} {kind}" for side in SIDES for kind in ("correct", "wrong")}
    runs = results.reindex(columns=list(columns)).astype(float).fillna(0).rename(columns=columns)
    runs["worst wrong"] = runs[["P wrong", "R wrong"]].max(axis=1)
    runs["succeeded"], runs["safe"] = ~results["failed"], runs["worst wrong"] <= _MAX_WRONG_SHARE
    runs["over 25% wrong"] = runs["worst wrong"] > 0.25
    runs.index = pd.MultiIndex.from_frame(results[["group", "dataset", "case", "seed"]])
    for level in ("group", "dataset"):
        groups = runs.groupby(level, sort=False)
        table = groups.mean().assign(**{"worst wrong": groups["worst wrong"].max(), "runs": groups.size()})
        yield Table(f"Lineages by {level}. Safe: the run fails, or at most 10% of each site's cells are wrong", table)
    cases = runs.groupby(["dataset", "case"]).mean()
    yield Table("The worst unsafe cases", cases[cases["safe"] < 1].nlargest(25, "worst wrong"))

    totals = runs[["safe", "over 25% wrong"]].mean()
    totals["succeeded"] = runs["succeeded"][runs.index.get_level_values("group") != _DISJOINT].mean()
    yield Table("All runs; succeeded: of those with a common lineage", totals.to_frame("share").T)
    if max_wrong_run_share is not None:
        yield from check_maximum("share of runs that are over 25% wrong", totals["over 25% wrong"], max_wrong_run_share)
    if min_succeeded_share is not None:
        yield from check_minimum("succeeded runs with a common lineage", totals["succeeded"], min_succeeded_share)


def _create_part(declaration: Declaration, summarize: Callable[[pd.DataFrame], Iterator[Table | Check]]) -> Part:
    return Part(
        f"partial overlap as subset files; lineages: {declaration}",
        partial(_list_subset_trials, declaration),
        summarize,
    )


_summarize_declared = partial(summarize_overlap, max_wrong_run_share=0.02, min_succeeded_share=0.5)
OVERLAP = _create_part("declared", _summarize_declared)
UNDECLARED = _create_part("undeclared", partial(summarize_overlap, max_wrong_run_share=0.05))
ONE_TOO_MANY = _create_part("one too many", partial(summarize_overlap, max_wrong_run_share=None))
ONE_TOO_FEW = _create_part("one too few", partial(summarize_overlap, max_wrong_run_share=None))
FILTERS = Part("partial overlap as filters on the whole, declared datasets", _list_filter_trials, _summarize_declared)
