"""Measure accuracy on real and simulated data, beside the baseline commit and a ceiling. See docs/simulation.md.

python -m benchmarks.accuracy
python -m benchmarks.accuracy --groups real tuning --sizes 20000 --no-controls
"""

import argparse
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import get_args

from benchmarks.accuracy_cases import (
    BIOLOGY_SEEDS,
    REAL_DATASETS,
    Case,
    Group,
    hash_source_code,
    list_controls,
    prepare_case,
)
from benchmarks.accuracy_generator import MAX_CELL_COUNT as MAX_INDEPENDENT_CELL_COUNT
from benchmarks.accuracy_metrics import average_metrics, compute_ceiling, evaluate_case
from benchmarks.accuracy_report import Result, print_report
from fedmatch.cli.progress import show_progress
from fedmatch.synthetic.sites import SCENARIOS
from fedmatch.system import count_cores

REPOSITORY = Path(__file__).absolute().parents[1]
BASELINE_PATH = REPOSITORY / "benchmarks" / "accuracy_baseline.json"
_LARGE_CELL_COUNT = 200_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--groups",
        nargs="+",
        choices=get_args(Group),
        default=["real", "held-out", "independent"],
        help="choose defaults on real and tuning only (default: real held-out independent)",
    )
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--sizes", nargs="+", type=int, default=[20_000, 1_000_000], help="simulated cells per site")
    parser.add_argument(
        "--biologies", type=int, choices=(1, 2, 3), help="biologies per scenario (default: 3, or 2 above 200,000 cells)"
    )
    parser.add_argument("--runs", type=int, default=3, help="run seeds averaged in each case of up to 200,000 cells")
    parser.add_argument("--no-controls", action="store_true", help="skip modified inputs and shuffled links")
    parser.add_argument("--per-case", action="store_true", help="print each biology instead of their mean")
    parser.add_argument("--jobs", type=int, default=min(count_cores(), 16), help="worker processes")
    parser.add_argument("--data", type=Path, default=REPOSITORY.parent / "shared" / "data", help="the real datasets")
    parser.add_argument("--cache", type=Path, default=REPOSITORY / ".cache" / "accuracy", help="safe to delete")
    parser.add_argument("--output", type=Path, help="also write every case's figures to this JSON file")
    parser.add_argument("--record-baseline", metavar="COMMIT", help=f"measure COMMIT and write {BASELINE_PATH.name}")
    return parser.parse_args()


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    cases = []
    for group in arguments.groups:
        if group == "real":
            if arguments.data.is_dir():
                cases += [Case("real", name) for name in REAL_DATASETS]
            else:
                print(f"Skipping the real datasets: {arguments.data} does not exist", file=sys.stderr)
            continue
        for size in arguments.sizes:
            if group != "independent" or size <= MAX_INDEPENDENT_CELL_COUNT:
                seeds = BIOLOGY_SEEDS[group][: arguments.biologies or (2 if size > _LARGE_CELL_COUNT else 3)]
                cases += [Case(group, scenario, size, seed) for scenario in arguments.scenarios for seed in seeds]
    return cases if arguments.no_controls else cases + list_controls(cases)


def measure_cases(cases: list[Case], arguments: argparse.Namespace, baseline: dict) -> dict[Case, Result]:
    cache_directory = arguments.cache / hash_source_code()
    largest_first = sorted(cases, key=lambda case: -case.cell_count)
    inputs = dict.fromkeys(case.get_input_case() for case in largest_first)
    # Each large input holds gigabytes of raw counts on disk while it is prepared, so few are prepared at once.
    large_inputs = [case for case in inputs if case.cell_count > _LARGE_CELL_COUNT]
    large_job_count = max(1, min(arguments.jobs // 4, len(large_inputs)))
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    context = multiprocessing.get_context("spawn")

    with show_progress() as report_progress, ProcessPoolExecutor(arguments.jobs, context) as executor:

        def run_tasks(stage: str, executor: ProcessPoolExecutor, function, tasks: dict[Case, tuple]) -> dict:
            futures = {case: executor.submit(function, *task) for case, task in tasks.items()}
            for index, (case, future) in enumerate(futures.items()):
                if error := future.exception():
                    executor.shutdown(wait=False, cancel_futures=True)
                    raise RuntimeError(f"case {case.key} raised an exception") from error
                report_progress(stage, (index + 1) / len(futures))
            return {case: future.result() for case, future in futures.items()}

        tasks = {case: (case, arguments.data, cache_directory, 1) for case in inputs if case not in large_inputs}
        run_tasks("Preparing small inputs", executor, prepare_case, tasks)
        with ProcessPoolExecutor(large_job_count, context) as large_executor:
            thread_count = arguments.jobs // large_job_count
            tasks = {case: (case, arguments.data, cache_directory, thread_count) for case in large_inputs}
            run_tasks("Preparing large inputs", large_executor, prepare_case, tasks)
        tasks = {
            case: (case, cache_directory / case.get_input_case().key, 1 if case in large_inputs else arguments.runs)
            for case in largest_first
        }
        metrics = run_tasks("Matching", executor, evaluate_case, tasks)
        tasks = {
            case: (cache_directory / case.key, cache_directory / case.get_paired_case().key)
            for case in largest_first
            if not case.variant
        }
        ceilings = run_tasks("Computing ceilings", executor, compute_ceiling, tasks)
    return {case: Result(metrics[case], baseline.get(case.key, {}), ceilings.get(case, {})) for case in cases}


def record_baseline(arguments: argparse.Namespace) -> None:
    """Run this version of the benchmark on the code of another commit, for every group."""
    commit = subprocess.check_output(
        ["git", "rev-parse", "--short=10", arguments.record_baseline], cwd=REPOSITORY, text=True
    ).strip()
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        subprocess.run(["git", "archive", "--output", directory / "code.tar", commit], cwd=REPOSITORY, check=True)
        shutil.unpack_archive(directory / "code.tar", directory / "code")
        shutil.copytree(REPOSITORY / "benchmarks", directory / "code" / "benchmarks", dirs_exist_ok=True)
        command = [sys.executable, "-m", "benchmarks.accuracy", "--no-controls", "--jobs", str(arguments.jobs)]
        command += ["--data", arguments.data.resolve(strict=True), "--output", directory / "results.json"]
        environment = os.environ | {"PYTHONPATH": str(directory / "code" / "src")}
        results = {}
        for group in get_args(Group):
            with tempfile.TemporaryDirectory(dir=directory) as cache_name:
                group_command = [*command, "--groups", group, "--cache", cache_name]
                subprocess.run(group_command, cwd=directory / "code", env=environment, check=True)
            results |= json.loads((directory / "results.json").read_text())
    lines = [
        f"  {json.dumps(key)}: {json.dumps({name: value and round(value, 4) for name, value in metrics.items()})}"
        for key, metrics in ((key, result["current"]) for key, result in results.items())
    ]
    header = {"commit": commit, "command": f"python -m benchmarks.accuracy --record-baseline {commit}"}
    BASELINE_PATH.write_text(json.dumps(header)[:-1] + ', "cases": {\n' + ",\n".join(lines) + "\n}}\n")


def main() -> None:
    arguments = parse_arguments()
    if arguments.record_baseline:
        record_baseline(arguments)
        return
    cases = list_cases(arguments)
    if not cases:
        sys.exit("The options select no case")
    baseline = json.loads(BASELINE_PATH.read_text()) if BASELINE_PATH.exists() else {"commit": None, "cases": {}}
    results = measure_cases(cases, arguments, baseline["cases"])
    if arguments.output:
        arguments.output.write_text(json.dumps({case.key: result._asdict() for case, result in results.items()}))
    checks = print_report(results, baseline["commit"], arguments.per_case)
    summary = {"runs": len(results), "checks": len(checks), "checks_met": sum(check.is_met for check in checks)}
    for group in dict.fromkeys(case.group for case in cases):
        means = average_metrics(results[case].current for case in cases if case.group == group and not case.variant)
        summary[group] = {name: round(means[name], 4) for name in ("accuracy", "macro_recall", "coverage")}
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
