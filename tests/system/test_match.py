"""`fedmatch match`, from files to files."""

import json
import os
import shutil
import signal
import subprocess
import sys

import anndata
import numpy as np
import pandas as pd
import psutil
import pytest

from fedmatch.storage.files import LOCK_FILE_NAME
from fedmatch.synthetic.scoring import compute_accuracy
from tests.system.commands import run_command, wait_until

CELL_COUNT = 6000


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("match") / "data"
    run_command("simulate", "--cells", CELL_COUNT, "--seed", 1, "--output", directory)
    return directory


def run_match(data_directory, output_directory, *options, expected_code=0, environment=None, **paths):
    paths = {"protein": "protein.h5ad", "rna": "rna.h5ad", "links": "links.csv"} | paths
    inputs = [argument for name, path in paths.items() for argument in (f"--{name}", data_directory / path)]
    return run_command(
        "match", *inputs, "--output", output_directory, *options, expected_code=expected_code, environment=environment
    )


@pytest.fixture(scope="module")
def output_directory(data_directory):
    directory = data_directory.parent / "output"
    run_match(data_directory, directory)
    return directory


def test_halves_follow_the_input_and_match_the_planted_types(data_directory, output_directory):
    run = json.loads((output_directory / "run.json").read_text())
    assert (run["state"], run["warning"]) == ("succeeded", None)
    exports, labels = [], []
    for side in ("protein", "rna"):
        source, exported = (anndata.read_h5ad(path / f"{side}.h5ad") for path in (data_directory, output_directory))
        assert exported.obs_names.tolist() == source.obs_names.tolist()
        assert (exported.uns["match"]["run_id"], exported.uns["match"]["version"]) == (run["run_id"], run["version"])
        assert exported.uns["match"]["round"] == run["rounds"] - 1
        assert ((exported.obs["match_pair"] == -1) == (exported.obs["match_status"] == "unmatched")).all()
        assert exported.obs["match_pair"].max() < len(exported.uns["match"]["pair_metacells"])
        assert exported.obs["match_metacell"].value_counts().min() >= 10
        assert np.isfinite(exported.obsm["X_match"]).all()
        assert f"all cells of {side}" in (output_directory / f"{side}.html").read_text()
        exports.append(exported)
        labels.append(source.obs["label"].astype(str))
    codes = pd.factorize(pd.concat(labels))[0]
    protein, rna = exports
    scores = compute_accuracy(
        codes[:CELL_COUNT],
        protein.obs["match_pair"].to_numpy(),
        codes[CELL_COUNT:],
        rna.obs["match_metacell"].to_numpy(),
        rna.uns["match"]["pair_metacells"],
    )
    assert scores.accuracy > 0.5


def test_result_is_independent_of_cpu_features_and_shard_count(data_directory, output_directory, tmp_path):
    environment = {
        "NUMBA_CPU_NAME": "generic",
        "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL AVX512_SPR",
    }
    shutil.copytree(output_directory, tmp_path, dirs_exist_ok=True)  # Earlier outputs are replaced.
    run_match(data_directory, tmp_path, "--shards", 2, environment=environment)
    for side in ("protein", "rna"):
        expected, actual = (anndata.read_h5ad(path / f"{side}.h5ad") for path in (output_directory, tmp_path))
        assert actual.uns["match"]["run_id"] != expected.uns["match"]["run_id"]
        assert actual.uns["match"]["version"] == expected.uns["match"]["version"]
        pd.testing.assert_frame_equal(actual.obs, expected.obs, check_exact=True)
        np.testing.assert_array_equal(actual.obsm["X_match"], expected.obsm["X_match"])


def insert_nan(data):
    data.X = data.X.astype(np.float32)
    data.X[17, 3] = np.nan
    return data


@pytest.mark.parametrize(
    ("modify", "cause"),
    [(insert_nan, "NaN"), (lambda data: data[:0], "no cells"), (lambda data: data[:50], "50 cells")],
    ids=["nan", "empty", "too-few-cells"],
)
def test_bad_matrix_gives_its_cause_and_no_output(data_directory, tmp_path, modify, cause):
    modify(anndata.read_h5ad(data_directory / "protein.h5ad")).copy().write_h5ad(tmp_path / "bad.h5ad")
    result = run_match(data_directory, tmp_path / "output", protein=tmp_path / "bad.h5ad", expected_code=2)
    assert cause in result.stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    ("modify", "cause"),
    [
        (lambda lines: [*lines, "CD3,NOTAGENE"], "NOTAGENE"),
        (lambda lines: lines[:4], "too few links"),
        (lambda lines: [line.replace("CD19,CD19", "CD19,CD14") for line in lines], "--accept-conflicting-links"),
    ],
    ids=["unknown-name", "too-few-links", "conflicting-link"],
)
def test_bad_links_give_their_cause_and_no_output(data_directory, tmp_path, modify, cause):
    (tmp_path / "links.csv").write_text("\n".join(modify((data_directory / "links.csv").read_text().splitlines())))
    result = run_match(data_directory, tmp_path / "output", links=tmp_path / "links.csv", expected_code=2)
    assert cause in result.stderr
    assert not (tmp_path / "output").exists()


def test_an_accepted_inconclusive_run_warns_in_every_output(data_directory, tmp_path):
    links = pd.read_csv(data_directory / "links.csv")[:6]
    links.assign(gene=np.roll(links["gene"], 1)).to_csv(tmp_path / "links.csv", index=False)
    result = run_match(
        data_directory,
        tmp_path / "output",
        "--accept-inconclusive",
        "--accept-conflicting-links",
        links=tmp_path / "links.csv",
    )
    warning = json.loads((tmp_path / "output" / "run.json").read_text())["warning"]
    assert "inconclusive" in warning
    assert f"warning: {warning}" in result.stderr
    assert anndata.read_h5ad(tmp_path / "output" / "protein.h5ad").uns["match"]["warning"] == warning


def test_output_never_overwrites_the_input(data_directory):
    content = (data_directory / "protein.h5ad").read_bytes()
    assert "would overwrite" in run_match(data_directory, data_directory, expected_code=2).stderr
    assert (data_directory / "protein.h5ad").read_bytes() == content


@pytest.mark.parametrize("name", ["rna.h5ad", "run.json"])
def test_only_earlier_outputs_are_replaced(data_directory, output_directory, tmp_path, name):
    directory = shutil.copytree(output_directory, tmp_path / "output")
    content = b'{"run_id": 7}' if name == "run.json" else (data_directory / name).read_bytes()
    (directory / name).write_bytes(content)
    assert f"would overwrite {directory / name}" in run_match(data_directory, directory, expected_code=2).stderr
    assert (directory / name).read_bytes() == content


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_interrupted_command_leaves_no_process(data_directory, tmp_path, signal_number):
    inputs = ["--protein", data_directory / "protein.h5ad", "--rna", data_directory / "rna.h5ad"]
    command = [sys.executable, "-m", "fedmatch", "match", *inputs, "--output", tmp_path / "output"]
    with subprocess.Popen(
        command,
        env=os.environ | {"TMPDIR": str(tmp_path)},
        preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),  # The tests may run under nohup.
    ) as process:
        wait_until(lambda: len(list(tmp_path.glob(f"*/content/nodes/*/{LOCK_FILE_NAME}"))) == 4)
        nodes = psutil.Process(process.pid).children()
        process.send_signal(signal_number)
    assert len(nodes) == 4
    wait_until(lambda: not any(map(is_running, nodes)))
    assert not (tmp_path / "output").exists()
    if signal_number == signal.SIGHUP:
        assert not list(tmp_path.iterdir())
    wait_until(lambda: not list(tmp_path.iterdir()))


def test_swallowed_signal_ends_the_work_at_its_next_progress_report():
    script = """
import signal
from fedmatch.cli.progress import show_progress
from fedmatch.cli.signals import install_signal_handlers

install_signal_handlers()
with show_progress() as report_progress:
    try:
        signal.raise_signal(signal.SIGTERM)
    except SystemExit:
        pass
    report_progress("stage", 0.5)
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == 128 + signal.SIGTERM


def test_a_region_reaches_the_sites_as_a_region(data_directory, tmp_path):
    protein = anndata.read_h5ad(data_directory / "protein.h5ad")
    protein.obs["zone"] = np.where(np.random.default_rng(0).random(protein.n_obs) < 0.4, "core", "margin")
    protein.write_h5ad(path := tmp_path / "protein.h5ad")
    shares = {}
    for option in ("--protein-where", "--protein-region"):
        run_match(data_directory, output_directory := tmp_path / option, option, "zone=core", protein=path)
        exports = [anndata.read_h5ad(output_directory / f"{side}.h5ad").obs for side in ("protein", "rna")]
        np.testing.assert_array_equal(exports[0]["match_reason"] == "filtered", protein.obs["zone"] != "core")
        shares[option] = (exports[1]["match_reason"] == "matched").mean()
    assert shares["--protein-region"] > max(shares["--protein-where"], 0.9)
