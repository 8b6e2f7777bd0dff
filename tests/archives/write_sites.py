"""Writes small sites of release 0.4.0 whose datasets overlap, for the tests of the migration. They have no servers.

    PYTHON tests/archives/write_sites.py tests/archives/0.4.0-sites.tar.xz

`PYTHON` is that of the release. `archive.extract_site` describes the sites.
"""

import re
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from write_archive import pack_directory, run_command

MARKERS = ["CD3", "CD4", "CD8", "CD19", "CD14", "CD56", "CD16", "CD27"]
DONORS = [f"P{number}" for number in range(1, 7)]


def generate_cells(seed):
    random = np.random.default_rng(seed)
    types = random.integers(0, 3, 600)
    values = random.random((3, len(MARKERS)))[types] * 4 + random.random((600, len(MARKERS)))
    cells = pd.DataFrame(values.round(2), [f"cell-{seed}-{index}" for index in range(600)], MARKERS)
    return cells.assign(donor=np.tile(DONORS, 100), label=np.array(["T", "B", "NK"])[types]).rename_axis("cell")


def create_site(directory):
    run_command("init", "site", "--directory", directory, "--name", "north", "--server", "hub=https://127.0.0.1:1")
    config = (directory / "node.toml").read_text()
    (directory / "node.toml").write_text(re.sub(r"(?s)servers = \[.*?\]\n", "", config))
    (directory / "policy.toml").write_text("min_metacell_donors = 1\nformat_version = 2\n")
    return directory


def prepare_source(directory, name, *arguments):
    options = ("--directory", directory, "--side", "protein", "--name", name, "--lineages", "none")
    run_command("site", "prepare", *arguments, *options, "--value-scale", "log")


def prepare_table(directory, name, cells):
    cells.to_csv(path := directory.parent / "sources" / f"{directory.name}-{name}.csv")
    prepare_source(directory, name, path, *(("--donor-column", "donor") if "donor" in cells else ()))


def withdraw_donor(directory, name, donor):
    run_command("site", "withdraw", "--directory", directory, "--dataset", name, "--donor", donor)


def write_copies(root):
    directory, cells = create_site(root / "copies"), generate_cells(0)
    prepare_table(directory, "cohort", cells)
    prepare_table(directory, "subset", cells[:400])
    prepare_table(directory, "panel", cells.drop(columns=MARKERS[:2]).replace({"donor": {d: f"S{d}" for d in DONORS}}))
    prepare_table(directory, "pools", cells.assign(donor=np.tile(np.repeat(["A", "B", "C"], 2), 100)))
    prepare_table(directory, "anonymous", cells.drop(columns="donor")[200:])
    prepare_table(directory, "unrelated", generate_cells(1))
    shutil.copytree(directory, root / "earlier")
    withdraw_donor(directory, "cohort", "P1")
    directory.rename(root / "withdrawn")
    (root / "earlier").rename(directory)


def write_sheets(root):
    directory, sources = create_site(root / "sheets"), root / "sources"
    rows = [(f"file-{index}.csv", donor, f"ward-{index}") for index, donor in enumerate(DONORS)]
    for (name, *_), (_, cells) in zip(rows, generate_cells(2).groupby("donor"), strict=True):
        cells.drop(columns="donor").to_csv(sources / name)
    pd.DataFrame(rows, columns=["file", "donor", "ward"]).to_csv(sources / "sheet.csv", index=False)
    prepare_source(directory, "files", "--samples", sources / "sheet.csv", "--donor-column", "donor")
    withdraw_donor(directory, "files", "P1")


def write_swap(root):
    directory, cells = create_site(root / "swap"), generate_cells(3)
    prepare_table(directory, "blood", cells.replace({"donor": {"P1": "P2", "P2": "P1"}}))
    cells.to_csv(path := root / "sources" / "swap-blood.csv")
    prepare_source(directory, "fixed", path, "--donor-column", "donor")
    withdraw_donor(directory, "fixed", "P1")
    prepare_table(directory, "blood", cells)


def write_deferred_search(root):
    directory = create_site(root / "deferred")
    prepare_table(directory, "blood", generate_cells(4))
    withdraw_donor(directory, "blood", "P1")
    lost = {path: path.rename(root / f"lost-{index}") for index, path in enumerate(directory.glob("*/datasets/*-*"))}
    withdraw_donor(directory, "blood", "P2")
    for path, moved_path in lost.items():
        moved_path.rename(path)


def write_sites(archive_path):
    with tempfile.TemporaryDirectory(prefix="fedmatch-archive-") as name:
        (root := Path(name)).joinpath("sources").mkdir()
        for write_site in (write_copies, write_sheets, write_swap, write_deferred_search):
            write_site(root)
        pack_directory(root, archive_path)


if __name__ == "__main__":
    write_sites(Path(sys.argv[1]))
