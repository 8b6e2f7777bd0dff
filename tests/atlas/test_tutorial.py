"""Runs the code blocks of docs/atlas-tutorial.md in one shell."""

import os
import subprocess
import sys
from pathlib import Path

import anndata
import pandas as pd

from fedmatch.deploy.local import LocalCluster
from tests.system.test_tutorial import TUTORIAL_PATH, extract_script


def test_tutorial_leads_to_a_labelled_map_and_a_marker_table(tmp_path):
    command = ["bash", "-euo", "pipefail", "-c", extract_script(TUTORIAL_PATH.with_name("atlas-tutorial.md"))]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    try:
        result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)
    finally:
        LocalCluster(tmp_path / "consortium").stop_processes()
    assert result.returncode == 0, result.stderr
    highest_labels = pd.read_csv(tmp_path / "markers.csv", index_col="label").idxmax()
    for names, prefix in ((("MS4A1", "CD19_protein"), "B "), (("NCAM1", "CD56_protein"), "NK ")):
        assert highest_labels[list(names)].str.startswith(prefix).all()
    assert anndata.read_h5ad(tmp_path / "map.h5ad").obs["site"].nunique() == 4
    assert (tmp_path / "atlas.html").read_text().count("<circle") == 4 * anndata.read_h5ad(tmp_path / "map.h5ad").n_obs
    assert (tmp_path / "map.png").exists() and "X_atlas" in anndata.read_h5ad(tmp_path / "cells.h5ad").obsm
