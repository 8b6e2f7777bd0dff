"""Measure accuracy on real and simulated data, and check it against the targets. See docs/simulation.md."""

import argparse
import json
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import pandas as pd

from benchmarks import DATA_DIRECTORY, REPOSITORY
from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input, InputCache, Simulation
from benchmarks.accuracy.parts import (
    atlas,
    cohorts,
    contamination,
    floor,
    invariance,
    links,
    overlap,
    real,
    simulations,
)
from benchmarks.accuracy.parts.base import REFERENCE_PATH, SCORE_COLUMNS, Check, Part, Settings, Trial, average_seeds
from fedmatch.cli.progress import show_progress
from fedmatch.protocol.spec import SIDES
from fedmatch.synthetic.sites import SCENARIOS
from fedmatch.system import count_cores

PARTS = {
    "real": real.REAL,
    "overlap": overlap.OVERLAP,
    "undeclared": overlap.UNDECLARED,
    "one-too-many": overlap.ONE_TOO_MANY,
    "one-too-few": overlap.ONE_TOO_FEW,
    "traces": contamination.TRACES,
    "dim-markers": contamination.DIM_MARKERS,
    "filters": overlap.FILTERS,
    "wrong-links": links.WRONG_LINKS,
    "few-links": links.FEW_LINKS,
    "order": invariance.ORDER,
    "scales": invariance.SCALES,
    "tissue": cohorts.TISSUE,
    "donors": cohorts.DONORS,
    "floor": floor.FLOOR,
    "atlas": atlas.ATLAS,
    "large-tumour": cohorts.LARGE_TUMOUR,
    "held-out": simulations.HELD_OUT,
    "independent": simulations.INDEPENDENT,
    "tuning": simulations.TUNING,
}
_THREADS_PER_LARGE_INPUT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.accuracy",
        description=__doc__,
        epilog="parts:\n" + "\n".join(f"  {name:13}{part.description}" for name, part in PARTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("parts", nargs="*", metavar="PART", help="default: all but tuning")
    parser.add_argument("--datasets", nargs="+", choices=REAL_DATASETS, default=list(REAL_DATASETS), metavar="NAME")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, metavar="NAME")
    parser.add_argument("--cells", nargs="+", type=int, default=[20_000], help="simulated cells per site")
    parser.add_argument("--seeds", type=int, default=3, help="run seeds of each case (default: 3)")
    parser.add_argument("--draws", type=int, default=10, help="draws of links for each dataset and count (default: 10)")
    parser.add_argument("--jobs", type=int, default=count_cores(), help="worker processes (default: all cores)")
    parser.add_argument("--data", type=Path, default=DATA_DIRECTORY, help="the real datasets")
    parser.add_argument("--cache", type=Path, default=REPOSITORY / ".cache" / "accuracy", help="safe to delete")
    parser.add_argument("--output", type=Path, help="also write every run's metrics and the checks to this JSON file")
    parser.add_argument("--update-reference", action="store_true", help=f"store the figures in {REFERENCE_PATH.name}")
    arguments = parser.parse_args()
    if unknown_parts := set(arguments.parts) - set(PARTS):
        parser.error(f"unknown parts {sorted(unknown_parts)}; expected any of {', '.join(PARTS)}")
    if not arguments.parts:
        arguments.parts = [name for name in PARTS if name != "tuning"]
        if not arguments.data.is_dir():
            print(f"Skipping the real datasets: {arguments.data} does not exist", file=sys.stderr)
            arguments.parts = [name for name in arguments.parts if not PARTS[name].needs_real_data]
    for name in arguments.datasets if any(PARTS[part].needs_real_data for part in arguments.parts) else ():
        if not (arguments.data / name).is_dir():
            parser.error(f"{arguments.data / name} does not exist; set --data or --datasets")
    return arguments


def _map_items(executor: ProcessPoolExecutor, stage: str, function: Callable, items: Iterable) -> dict:
    futures = {executor.submit(function, item): item for item in items}
    with show_progress() as report_progress:
        for count, future in enumerate(as_completed(futures), 1):
            if error := future.exception():
                executor.shutdown(wait=False, cancel_futures=True)
                raise RuntimeError(f"{stage} raised an exception for {futures[future]}") from error
            report_progress(stage, count / len(futures))
    return {item: future.result() for future, item in futures.items()}


def _is_large(site_input: Input) -> bool:
    return isinstance(site_input.source, Simulation) and site_input.source.cell_count > simulations.LARGE_CELL_COUNT


def _create_executor(job_count: int) -> ProcessPoolExecutor:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    return ProcessPoolExecutor(max(job_count, 1), multiprocessing.get_context("spawn"))


def measure_trials(
    part: Part, trials: list[Trial], cache: InputCache, executor: ProcessPoolExecutor, job_count: int
) -> pd.DataFrame:
    """Return one row for each trial."""
    inputs = dict.fromkeys(site_input for trial in trials for site_input in (trial.run.protein, trial.run.rna))
    inputs = [site_input for site_input in inputs if not cache.has_input(site_input)]
    _map_items(executor, "Preparing", cache.prepare_input, [item for item in inputs if not _is_large(item)])
    # A large input holds gigabytes of raw counts on disk while it is prepared, so few are prepared at once.
    with _create_executor(job_count // _THREADS_PER_LARGE_INPUT) as large_executor:
        prepare_input = partial(cache.prepare_input, thread_count=_THREADS_PER_LARGE_INPUT)
        _map_items(large_executor, "Preparing large inputs", prepare_input, filter(_is_large, inputs))
    records = _map_items(
        executor, "Matching", partial(part.execute, cache=cache), {trial.run: None for trial in trials}
    )
    rows = [
        {"dataset": dataset, "case": case, "group": group, "seed": run.seed, "link_count": run.link_count}
        | {name: value for name, value in records[run].items() if value is not None}
        for dataset, case, run, group in trials
    ]
    return pd.DataFrame(rows)


def update_reference(results: pd.DataFrame) -> None:
    columns = [*SCORE_COLUMNS, *(f"{side}_{name}" for side in SIDES for name in ("auroc", "wrong_lineage"))]
    figures = average_seeds(results[results["group"] != "undeclared"], ["dataset", "case"]).reindex(columns=columns)
    stored = pd.read_csv(REFERENCE_PATH, index_col=["dataset", "case"])
    pd.concat([stored.drop(figures.index, errors="ignore"), figures]).astype(float).round(4).to_csv(REFERENCE_PATH)


def _print_checks(checks: list[Check]) -> None:
    for check in checks:
        print(f"{'met   ' if check.is_met else 'MISSED'}  {check.description} {check.target}: {check.measured}")


def main() -> None:
    arguments = parse_arguments()
    settings = Settings(
        arguments.data, arguments.datasets, arguments.seeds, arguments.draws, arguments.scenarios, arguments.cells
    )
    cache, output, summary = InputCache(arguments.data, arguments.cache), {}, {}
    with _create_executor(arguments.jobs) as executor:
        for name in arguments.parts:
            part = PARTS[name]
            if not (trials := list(part.list_trials(settings))):
                print(f"Skipping {name}: the options select none of its cases", file=sys.stderr)
                continue
            results, checks = measure_trials(part, trials, cache, executor, arguments.jobs), []
            if arguments.update_reference and part.has_reference:
                update_reference(results)
            print(f"\n# {name}: {part.description} ({len(trials)} runs)\n")
            for item in part.summarize(results):
                if isinstance(item, Check):
                    checks.append(item)
                elif not item.content.empty:
                    print(item.title, item.content.to_string(float_format="%.3f", na_rep="-"), sep="\n", end="\n\n")
            _print_checks(checks)
            sys.stdout.flush()
            summary[name] = {"checks": len(checks), "met": sum(check.is_met for check in checks)}
            output[name] = {
                "checks": [check._asdict() for check in checks],
                "runs": json.loads(results.filter(regex="^[^_]").to_json(orient="records")),
            }
    if arguments.output:
        arguments.output.write_text(json.dumps(output))
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
