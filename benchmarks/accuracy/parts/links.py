"""Runs whose links are wrong, which must fail, and runs with few correct links, which must succeed."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product

import pandas as pd
from scipy.stats import beta

from benchmarks.accuracy.inputs import Input
from benchmarks.accuracy.parts.base import Check, Part, Settings, Table, Trial, check_maximum, check_minimum
from benchmarks.accuracy.runs import Run
from fedmatch.links.resolve import read_links

_WRONG_LINK_COUNTS = (5, 6, 8, 12, 20, None)
_CORRECT_LINK_COUNTS = (5, 8, 12, 16, 20)
_MIN_CHECKED_LINK_COUNT = 12


def _list_link_counts(settings: Settings, dataset_name: str, link_counts: tuple[int | None, ...]) -> list[int | None]:
    available_count = len(dict(read_links(settings.data_directory / dataset_name / "links.csv")))
    return [link_count for link_count in link_counts if (link_count or 0) < available_count]


def _list_wrong_trials(settings: Settings) -> Iterator[Trial]:
    """Every other draw has declared lineages."""
    for name, draw in product(settings.datasets, range(settings.draw_count)):
        protein, rna = Input(name, "protein"), Input(name, "rna")
        inputs = {
            "shuffled links": (protein, rna),
            "permuted gene names": (protein, Input(name, "rna", None, "permuted-names", draw)),
            "permuted gene values": (protein, Input(name, "rna", None, "permuted-values", draw)),
            "permuted marker values": (Input(name, "protein", None, "permuted-values", draw), rna),
        }
        for link_count, (kind, pair) in product(_list_link_counts(settings, name, _WRONG_LINK_COUNTS), inputs.items()):
            declared = [replace(site_input, declaration="declared") for site_input in pair]
            run = Run(
                *(declared if draw % 2 == 0 else pair), draw, link_count, has_shuffled_links=pair == (protein, rna)
            )
            yield Trial(name, f"{link_count or 'all'} links", run, kind)


def _summarize_wrong(results: pd.DataFrame) -> Iterator[Table | Check]:
    results = results.assign(succeeded=~results["failed"])
    totals = results.groupby("case", sort=False)["succeeded"].agg(succeeded="sum", runs="size", share="mean")
    totals["95% upper bound"] = beta.ppf(0.95, totals["succeeded"] + 1, totals["runs"] - totals["succeeded"])
    by_kind = results.pivot_table("succeeded", "case", "group", "sum", sort=False)
    yield Table("Runs that succeeded", by_kind.join(totals))
    yield Table("By dataset", results.pivot_table("succeeded", "dataset", "group", "sum", sort=False))
    yield from check_maximum("share of succeeded runs, by link count", totals["share"], 0.01)
    yield from check_maximum("share of succeeded runs, by kind", results.groupby("group")["succeeded"].mean(), 0.01)


def _list_correct_trials(settings: Settings) -> Iterator[Trial]:
    for name, draw in product(settings.datasets, range(settings.draw_count)):
        for link_count in _list_link_counts(settings, name, _CORRECT_LINK_COUNTS):
            yield Trial(name, f"{link_count} links", Run(Input(name, "protein"), Input(name, "rna"), draw, link_count))


def _summarize_correct(results: pd.DataFrame) -> Iterator[Table | Check]:
    results = results.assign(succeeded=~results["failed"], accuracy=results.get("protein_accuracy"))
    for title, column in (("Share of runs that succeeded", "succeeded"), ("Their P accuracy", "accuracy")):
        table = results.groupby(["dataset", "case"], sort=False)[column].mean().unstack(sort=False)
        yield Table(title, pd.concat([table, table.mean().to_frame("mean").T]))
    checked = results[results["link_count"] >= _MIN_CHECKED_LINK_COUNT]
    description = f"share of succeeded runs with {_MIN_CHECKED_LINK_COUNT} or more links"
    yield from check_minimum(description, checked["succeeded"].mean(), 0.9)


WRONG_LINKS = Part("wrong links and permuted features, from 5 links to all", _list_wrong_trials, _summarize_wrong)
FEW_LINKS = Part("random subsets of the correct links", _list_correct_trials, _summarize_correct)
