"""Runs the code blocks of docs/tutorial.md in one shell."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import anndata
import pandas as pd

from fedmatch.deploy.ports import PortReservations

TUTORIAL_PATH = Path(__file__).parents[2] / "docs" / "tutorial.md"


def extract_script(path=TUTORIAL_PATH):
    blocks = re.findall(r"^```(\w*)\n(.*?)^```$", path.read_text(), re.DOTALL | re.MULTILINE)
    templates = {"sh": "{}", "python": "python - <<'PYTHON'\n{}PYTHON\n"}
    return "".join(templates[language].format(code) for language, code in blocks)


def test_tutorial_leads_to_labels_genes_and_reports(tmp_path):
    data_directory, log_path = tmp_path / "data", tmp_path / "tutorial.log"
    reservations = PortReservations()
    environment = os.environ | {
        "PORT": str(reservations.reserve_port()),
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
    }
    with log_path.open("w") as log:
        command = ["bash", "-euo", "pipefail", "-c", extract_script()]
        shell = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=log, stderr=log, process_group=0)
    try:
        assert shell.wait(timeout=900) == 0, log_path.read_text()[-3000:]
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)

    cells = anndata.read_h5ad(tmp_path / "annotated.h5ad")
    labels = pd.read_csv(data_directory / "protein_labels.csv", index_col="cell")["label"][cells.obs_names]
    assert (cells.obs["match_label"].astype(str) == labels).mean() > 0.6
    highest_labels = cells.obsm["match_imputed"].groupby(labels).mean().idxmax()
    assert highest_labels["NCAM1"].startswith("NK ")
    assert highest_labels["MS4A1"].startswith("B ")
    assert pd.read_csv(tmp_path / "result.csv")["cell"].tolist() == cells.obs_names.tolist()
    for name in ("report.html", "site-report.html"):
        assert cells.uns["match"]["run_id"] in (tmp_path / name).read_text()
    assert "genes to north: 1 message(s)" in log_path.read_text()
