"""Source files with known donors, and a protein site `north`, on top of the harness of the operations tests."""

import sys
from pathlib import Path

import anndata
import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "operations"))

from harness import OPTIONS, SetupError, run_scenario

__all__ = ["OPTIONS", "SetupError", "run_scenario"]
DIRECTORY = "--directory", "north"


def create_site(consortium, donor_count=12, python=None):
    """Create the stopped site `north` and its running server. Return protein cells of `donor_count` donors."""
    consortium.sides, consortium.python = {"north": "protein"}, python or sys.executable
    consortium.run_command("certs", "init", "--authority", "ca")
    consortium.first_servers = ("hub",)
    consortium.create_node("hub", "server")
    consortium.start_node("hub")
    consortium.create_node("north", "site")
    consortium.write_policy("north")
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data", python=sys.executable)
    return read_cells(consortium, donor_count)


def read_cells(consortium, donor_count=12):
    cells = anndata.read_h5ad(consortium.root / "data/protein.h5ad")
    cells.obs["donor"] = [f"P{index % donor_count + 1}" for index in np.arange(cells.n_obs)]
    return cells


def select_donors(cells, numbers):
    return cells[cells.obs["donor"].isin([f"P{number}" for number in numbers])].copy()


def write_cells(consortium, cells, file_name):
    cells.copy().write_h5ad(consortium.root / file_name)
    return file_name


def prepare_source(consortium, file_name, *arguments, name="tissue", **options):
    return consortium.prepare_dataset("north", *arguments, name=name, source=file_name, is_shown=True, **options)


def add_source(consortium, file_name, *arguments, name="tissue", **options):
    command = "site", "prepare", "--add", file_name, *DIRECTORY, "--name", name, *arguments
    return consortium.run_command(*command, is_shown=True, **options)


def withdraw_donor(consortium, donor, name="tissue"):
    return consortium.show_command("site", "withdraw", *DIRECTORY, "--dataset", name, "--donor", donor)


def list_datasets(consortium):
    return consortium.read_json("site", "datasets", *DIRECTORY)
