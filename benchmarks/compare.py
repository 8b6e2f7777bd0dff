"""Run the burst benchmark of two checkouts alternately, and compare their medians. The last line is JSON.

Each checkout needs its own .venv. Options after `--` go to `benchmarks.burst`.

Example: python -m benchmarks.compare ../previous . --seed 7 -- --min-cells 600000 --max-cells 600000
"""

import argparse
import json
import os
import subprocess
import sys
from itertools import product
from pathlib import Path

import pandas as pd

from benchmarks import REPOSITORY
from benchmarks.burst import DEFAULT_SEEDS

_VERSIONS = ("before", "after")
_METRICS = [
    "burst_p95_seconds",
    "burst_p50_seconds",
    "single_run_seconds",
    "core_seconds_per_run",
    "site_upload_bytes_per_run",
    "peak_rss_bytes",
    "mean_accuracy",
    "min_accuracy",
]


def run_burst(checkout: Path, cluster_directory: Path, seed: int, options: list[str]) -> dict[str, float]:
    """Exit if the benchmark fails, which it does for any wrong answer."""
    command = [checkout / ".venv/bin/python", "-m", "benchmarks.burst", "--directory", cluster_directory]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    process = subprocess.run(
        [*command, "--seed", str(seed), *options], cwd=checkout, env=environment, stdout=subprocess.PIPE, text=True
    )
    if process.returncode:
        sys.exit(f"the benchmark of {checkout} exited with code {process.returncode} at seed {seed}\n{process.stdout}")
    figures = json.loads(process.stdout.splitlines()[-1])
    return {name: figures[name] for name in _METRICS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for version in _VERSIONS:
        parser.add_argument(version, type=Path, help="a checkout")
    parser.add_argument("--seed", type=int, nargs="+", default=DEFAULT_SEEDS, help="the draws of site pairs")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--directory",
        type=Path,
        default=REPOSITORY / ".cache" / "compare",
        help="keeps the prepared clusters `before` and `after`; delete one when its preparation or the sizes change",
    )
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments, options = parser.parse_args(sys.argv[1:separator_index]), sys.argv[separator_index + 1 :]
    rows = []
    for _, seed, version in product(range(arguments.repeats), arguments.seed, _VERSIONS):
        checkout, cluster_directory = getattr(arguments, version).absolute(), arguments.directory.absolute() / version
        rows.append({"version": version, "seed": seed} | run_burst(checkout, cluster_directory, seed, options))
        print(json.dumps(rows[-1]), flush=True)
    table = pd.DataFrame(rows).groupby(["version", "seed"]).median().stack().unstack("version")[list(_VERSIONS)]
    print(table.assign(ratio=table["before"] / table["after"]).to_string(float_format="%.3f"))
    print(json.dumps(rows))


if __name__ == "__main__":
    main()
