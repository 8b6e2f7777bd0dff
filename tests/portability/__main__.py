"""Matches one full-size pair of files in three Python environments, which must give equal bytes.

    python -m tests.portability [--cells 720000] [--metacells 60000]

The environments have the pinned dependencies, the lowest allowed ones, and the newest ones on conda-forge's newest
Python. The last two also run the tests that depend most on library versions.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import anndata

from fedmatch.protocol.spec import SIDES
from tests.archives.exports import assert_same_export
from tests.portability.environments import ENVIRONMENTS, run_command

_LIBRARY_TESTS = ("tests/cli/test_help.py", "tests/datasets/sources", "tests/numerics", "tests/transport")
_PRINT_VERSIONS = (
    "import platform; from importlib.metadata import version; "
    "print('Python', platform.python_version(), *(f'{n} {version(n)}' for n in ('numpy', 'numba', 'scipy', 'pandas')))"
)


def match_files(python, input_directory, output_directory, metacell_count):
    """Prepare both files, match them, request both kinds of release, and return each side's export."""
    options = [f"--{side}={input_directory / side}.h5ad" for side in SIDES]
    options += [
        "--metacells",
        metacell_count,
        "--shards",
        2,
        "--transfer-label",
        "label",
        "--impute-genes",
        "CD3E,CD19",
    ]
    run_command(python, "-m", "fedmatch", "match", *options, "--output", output_directory)
    return {side: anndata.read_h5ad(output_directory / f"{side}.h5ad") for side in SIDES}


def get_digests(exports):
    description = exports["protein"].uns["match"]
    spec = json.loads(description["spec"])
    return {f"{side} dataset": spec[f"{side}_dataset"] for side in SIDES} | {"version": description["version"]}


def compare_exports(name, exports, pinned_exports):
    """Raise an error that names the first stage at which environment `name` differs from the pinned one."""
    pinned_digests = get_digests(pinned_exports)
    for stage, digest in get_digests(exports).items():
        assert digest == pinned_digests[stage], f"the {stage} of environment {name} differs from the pinned one"
    for side in SIDES:
        exports[side].uns["match"]["run_id"] = pinned_exports[side].uns["match"]["run_id"]
        assert_same_export(exports[side], pinned_exports[side])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cells", type=int, default=720_000)
    parser.add_argument("--metacells", type=int, default=60_000)
    options, start_time = parser.parse_args(), time.monotonic()
    with tempfile.TemporaryDirectory(prefix="fedmatch-portability-") as path, ThreadPoolExecutor(9) as executor:
        input_directory = Path(path, "input")
        pythons = {name: executor.submit(create_python) for name, create_python in ENVIRONMENTS.items()}
        run_command(
            pythons["pinned"].result(),
            "-m",
            "fedmatch",
            "simulate",
            "--cells",
            options.cells,
            "--output",
            input_directory,
        )

        def match_in_environment(name):
            python = pythons[name].result()
            exports = match_files(python, input_directory, Path(path, name), options.metacells)
            lines = [
                f"{name}: {run_command(python, '-c', _PRINT_VERSIONS).strip()}; {time.monotonic() - start_time:.0f} s"
            ]
            lines += [f"{stage}: {digest}" for stage, digest in get_digests(exports).items()]
            print("\n    ".join(lines), flush=True)
            return exports

        def test_environment(name):
            arguments = ["-q", "-p", "no:cacheprovider", "--basetemp", Path(path, f"{name}-tests"), *_LIBRARY_TESTS]
            output = run_command(pythons[name].result(), "-m", "pytest", *arguments)
            print(f"{name}: {output.splitlines()[-1]}", flush=True)

        tests = executor.map(test_environment, ("lowest", "newest"))
        exports = dict(zip(ENVIRONMENTS, executor.map(match_in_environment, ENVIRONMENTS), strict=True))
        for side, export in exports["pinned"].items():
            metacell_count = export.obs["match_metacell"].nunique()
            assert metacell_count >= options.metacells, f"the {side} dataset has only {metacell_count} meta-cells"
        for name in ("lowest", "newest"):
            compare_exports(name, exports[name], exports["pinned"])
        list(tests)
    print("All environments gave equal dataset digests, versions and exports.")


if __name__ == "__main__":
    main()
