"""Measure `fedmatch site prepare`, import included, under the default policy and an enforced memory limit.

A case is SIDE:CELLS or SIDE:CELLS:SCENARIO; `tumour` has local cells. Each --python prepares each case
in turn, so another release can be measured alternately. The last line is JSON.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

import psutil

from fedmatch.synthetic.sites import DONOR_COLUMN, SyntheticSite
from fedmatch.synthetic.truth import list_lineages
from fedmatch.synthetic.writer import write_site
from fedmatch.system import count_cores

_WARM_UP_CELL_COUNT = 100_000
"""A cell count that is large enough to compile the kernels of large datasets."""


def parse_case(text: str) -> SyntheticSite:
    side, cell_count, *scenario = text.split(":")
    return SyntheticSite(side, int(float(cell_count)), 1, 1, *scenario)


def measure_command(command: list, directory: Path, memory_bytes: int) -> tuple[dict, str]:
    """RLIMIT_DATA covers all private memory, also what is reserved and never touched, but no file cache."""

    def limit_memory() -> None:
        resource.setrlimit(resource.RLIMIT_DATA, (memory_bytes or resource.RLIM_INFINITY,) * 2)

    start, figures = time.perf_counter(), {}
    with tempfile.TemporaryFile("w+") as log:
        process = psutil.Popen(command, stdout=log, stderr=log, preexec_fn=limit_memory)
        while process.status() != psutil.STATUS_ZOMBIE:
            if not figures and any(directory.glob("*/preparing-*/import")):
                figures["import_core_seconds"] = round(sum(process.cpu_times()[:2]), 1)
            time.sleep(0.1)
        _, status, usage = os.wait4(process.pid, 0)
        log.seek(0)
        output = log.read()
    figures |= {
        "core_seconds": round(usage.ru_utime + usage.ru_stime, 1),
        "seconds": round(time.perf_counter() - start, 1),
        "peak_gib": round(usage.ru_maxrss / 2**20, 2),
    }
    return figures | ({"error": output[-300:]} if status else {}), output


def measure_preparation(python: str, site: SyntheticSite, path: Path, thread_count: int, memory_bytes: int = 0) -> dict:
    lineages = list_lineages(SyntheticSite(site.side, _WARM_UP_CELL_COUNT, 1, 1, site.scenario))
    with tempfile.TemporaryDirectory() as name:
        program, directory = [python, "-m", "fedmatch"], Path(name, "site")
        options = ["--directory", directory, "--name", "north"]
        subprocess.run(
            [*program, "init", "site", *options, "--server", "hub=https://127.0.0.1:1"], check=True, capture_output=True
        )
        config_path = directory / "node.toml"
        config_path.write_text(re.sub(r"(?s)servers = \[.*?\]\n", "", config_path.read_text()))
        options += ["--side", site.side, "--lineages", ",".join(lineages), "--donor-column", DONOR_COLUMN]
        figures, output = measure_command(
            [*program, "site", "prepare", path, *options, f"--threads={thread_count}"], directory, memory_bytes
        )
    if counts := re.search(r"of which ([\d,]+) are in", output):
        figures["local_cells"] = site.cell_count - int(counts[1].replace(",", ""))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["protein:3e6", "protein:3e6:tumour", "rna:3e6"])
    parser.add_argument("--python", nargs="+", default=[sys.executable])
    parser.add_argument("--threads", type=int, nargs="+", default=[1, count_cores()])
    parser.add_argument("--memory", type=float, default=3, help="the limit in GiB; 0 for none")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--scratch", type=Path, help="keeps the sources for later calls; by default temporary")
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    results = []
    with tempfile.TemporaryDirectory() as name:
        for case in arguments.cases:
            site, paths = parse_case(case), []
            for item in (SyntheticSite(site.side, _WARM_UP_CELL_COUNT, 1, 1, site.scenario), site):
                paths.append(Path(arguments.scratch or name, f"{item.side}-{item.cell_count}-{item.scenario}.h5ad"))
                if not paths[-1].exists():
                    write_site(item, paths[-1], thread_count=min(count_cores(), 8))
            for python in arguments.python:
                measure_preparation(
                    python, SyntheticSite(site.side, _WARM_UP_CELL_COUNT, 1, 1, site.scenario), paths[0], 1
                )
            for _, thread_count, python in product(range(arguments.repeats), arguments.threads, arguments.python):
                figures = measure_preparation(python, site, paths[1], thread_count, int(arguments.memory * 2**30))
                results.append(
                    {"case": case, "python": arguments.python.index(python), "threads": thread_count} | figures
                )
                print(results[-1], file=sys.stderr)
    print(json.dumps(results))
    sys.exit(any("error" in result for result in results))


if __name__ == "__main__":
    main()
