"""Tables of the accuracy benchmark, and its figures against the targets."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from statistics import fmean
from typing import NamedTuple

from rich import box
from rich.console import Console
from rich.table import Table

from benchmarks.accuracy_cases import INVARIANT_VARIANTS, UNRELATED_VARIANTS, Case
from benchmarks.accuracy_metrics import Metrics, average_metrics
from fedmatch.protocol.spec import SIDES

MAXFUSE: dict[str, Metrics] = {
    "teaseq": {"accuracy": 0.747, "macro_recall": 0.579, "foscttm": 0.134},
    "teaseq_shifted": {"accuracy": 0.553, "macro_recall": 0.460},
    "mimitou": {"accuracy": 0.641, "macro_recall": 0.495, "foscttm": 0.081},
    "mimitou_shifted": {"accuracy": 0.420, "macro_recall": 0.373},
}
"""Quoted figures, not measured by this benchmark: MaxFuse 0.0.2, run centrally with settings from its tutorials."""

_COMPARED_METRICS = ("accuracy", "macro_recall", "rare_recall", "foscttm")
_TRUST_COLUMNS = {
    "coverage": "coverage",
    "accuracy_range": "accuracy range over runs",
    "confident_error_ratio": "confident-half error ratio",
    "calibration_error": "calibration error",
    "failed": "failed verdicts",
    "rounds": "rounds",
    "cpu_seconds": "CPU seconds",
}


class Result(NamedTuple):
    current: Metrics
    baseline: Metrics
    ceiling: Metrics


class Check(NamedTuple):
    description: str
    measured: str
    target: str
    is_met: bool


def print_report(results: dict[Case, Result], baseline_commit: str | None, per_case: bool) -> list[Check]:
    """Print the tables and return the checks that the selected cases allow."""
    rows = _average_results(results, per_case)
    console = Console(width=200, highlight=False, markup=False)
    console.print(f"Each entry: current / baseline ({baseline_commit or 'not recorded'}) / ceiling")
    table = Table("case", *(name.replace("_", " ") for name in _COMPARED_METRICS), "MaxFuse", box=box.MARKDOWN)
    for label, (case, result) in rows.items():
        entries = [_format_values(metrics.get(name) for metrics in result) for name in _COMPARED_METRICS]
        table.add_row(label, *entries, _format_values(MAXFUSE.get(case.name, {}).values()))
    console.print(table)
    console.print("MaxFuse: quoted accuracy / macro recall / FOSCTTM. Below: current / baseline")
    table = Table("case", *_TRUST_COLUMNS.values(), box=box.MARKDOWN)
    for label, (_, result) in rows.items():
        table.add_row(label, *(_format_values(metrics.get(name) for metrics in result[:2]) for name in _TRUST_COLUMNS))
    console.print(table)

    checks = [*_check_real_data(results), *_check_simulations(results), *_check_trust(results)]
    table = Table("check", "measured", "target", "result", box=box.MARKDOWN)
    for check in checks:
        table.add_row(*check[:3], "met" if check.is_met else "MISSED")
    console.print(table)
    return checks


def _format_values(values: Iterable[float | None]) -> str:
    return " / ".join("  -  " if value is None else f"{value:.3f}" for value in values)


def _average_results(results: dict[Case, Result], per_case: bool = False) -> dict[str, tuple[Case, Result]]:
    """Return the unmodified cases, averaged over biologies unless `per_case`."""
    members = defaultdict(list)
    for case in results:
        if not case.variant:
            label = case.name if case.group == "real" else f"{case.group} {case.name} {case.cell_count:,}"
            members[case.key if per_case else label].append(case)
    return {
        label: (cases[0], Result(*map(average_metrics, zip(*(results[case] for case in cases), strict=True))))
        for label, cases in members.items()
    }


def _check_minimum(description: str, value: float, minimum: float) -> Check:
    return Check(description, f"{value:.3f}", f">= {minimum}", value >= minimum)


def _check_maximum(description: str, value: float, maximum: float) -> Check:
    return Check(description, f"{value:.3f}", f"<= {maximum}", value <= maximum)


def _check_real_data(results: dict[Case, Result]) -> Iterator[Check]:
    real = {case.name: result.current for case, result in results.items() if case.group == "real" and not case.variant}
    for metric in ("accuracy", "macro_recall") if real else ():
        gains = {name: metrics[metric] - MAXFUSE[name][metric] for name, metrics in real.items()}
        worst = min(gains, key=gains.get)
        description = f"real data: {metric} minus MaxFuse's"
        yield Check(f"{description}, worst ({worst})", f"{gains[worst]:.3f}", "> 0", gains[worst] > 0)
        yield _check_minimum(f"{description}, mean", fmean(gains.values()), 0.06)
    for name, metrics in real.items():
        if reference := MAXFUSE[name].get("foscttm"):
            yield _check_maximum(f"{name}: FOSCTTM / MaxFuse's", metrics["foscttm"] / reference, 0.6)


def _check_simulations(results: dict[Case, Result]) -> Iterator[Check]:
    for label, (case, (current, baseline, ceiling)) in _average_results(results).items():
        if case.group == "real":
            continue
        for metric in ("accuracy", "macro_recall") if baseline else ():
            gain, gap = current[metric] - baseline[metric], ceiling[metric] - baseline[metric]
            # A baseline above the ceiling leaves no gap to close; the result must then not fall below the baseline.
            required_gain = max(gap / 2, 0)
            description = f"{label}: {metric} gain, against half the gap to the ceiling"
            yield Check(description, f"{gain:.3f}", f">= {required_gain:.3f}", gain >= required_gain)
        if ceiling.get("rare_recall"):
            ratio = current["rare_recall"] / ceiling["rare_recall"]
            yield _check_minimum(f"{label}: rare recall / ceiling's", ratio, 0.8)
        for side in SIDES if case.name == "site-only" else ():
            prefix = f"{label}: unmatched share of"
            yield _check_minimum(f"{prefix} site-only {side} cells", current[f"{side}_site_only_unmatched"], 0.7)
            yield _check_maximum(f"{prefix} other {side} cells", current[f"{side}_other_unmatched"], 0.05)


def _check_trust(results: dict[Case, Result]) -> Iterator[Check]:
    ratios = {
        label: result.current["confident_error_ratio"] for label, (_, result) in _average_results(results).items()
    }
    worst = max(ratios, key=ratios.get)
    yield _check_maximum("confident-half error ratio, mean", fmean(ratios.values()), 0.5)
    yield _check_maximum(f"confident-half error ratio, worst ({worst})", ratios[worst], 0.5)

    for variant in ("", *INVARIANT_VARIANTS, "shuffled-links", *UNRELATED_VARIANTS):
        cases = [case for case in results if case.variant == variant]
        if not cases:
            continue
        failed_count = sum(int(results[case].current["failed"]) for case in cases)
        description, measured = f"failed verdicts, {variant or 'unmodified'}", f"{failed_count} of {len(cases)}"
        if variant in ("", *INVARIANT_VARIANTS):
            yield Check(description, measured, "0", failed_count == 0)
        else:
            yield Check(description, measured, ">= 95%", 20 * failed_count >= 19 * len(cases))
        if variant in INVARIANT_VARIANTS:
            changes = {
                case.key: abs(
                    results[case].current["accuracy"] - results[replace(case, variant="")].current["accuracy"]
                )
                for case in cases
            }
            worst = max(changes, key=changes.get)
            yield Check(f"accuracy change, worst ({worst})", f"{changes[worst]:.3f}", "< 0.02", changes[worst] < 0.02)
