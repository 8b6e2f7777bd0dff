"""Exports that meet a withdrawal, or follow that of the last donor."""

import json

import anndata
import pandas as pd
import pytest

from fedmatch.cli.main import app
from fedmatch.errors import UnavailableError
from fedmatch.results import export
from fedmatch.site.export import export_result, load_result
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import Site, create_cohort


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def test_export_that_a_withdrawal_interrupts_says_so_and_leaves_no_file(site, tmp_path, monkeypatch):
    def withdraw_and_create_table(*arguments):
        site.withdraw_donor("blood", "P1")
        return create_table(*arguments)

    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", create_cohort()).info.digest)
    create_table = export._create_table
    (directory := tmp_path / "output").mkdir()
    monkeypatch.setattr(export, "_create_table", withdraw_and_create_table)
    with pytest.raises(UnavailableError, match="a donor was withdrawn while"):
        export_result(site.layout.directory, run_id, directory / "cells.csv")
    assert not list(directory.iterdir())


def test_result_without_a_remaining_donor_has_columns_and_no_rows(site, tmp_path, capsys):
    (cohort := create_cohort()).obs["donor"] = "P0"
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest)
    site.withdraw_donor("blood", "P0")
    tables = [load_result(site.layout.directory, run_id).obs]
    readers = {"csv": pd.read_csv, "parquet": pd.read_parquet, "h5ad": lambda path: anndata.read_h5ad(path).obs}
    for suffix, read_table in readers.items():
        export_result(site.layout.directory, run_id, path := tmp_path / f"cells.{suffix}")
        tables.append(read_table(path))
    assert [(len(table), "match_pair" in table) for table in tables] == [(0, True)] * 4
    capsys.readouterr()
    options = "--site-directory", str(site.layout.directory), "--output", str(tmp_path / "report.html"), "--json"
    app(["run", "report", run_id, *options], standalone_mode=False)
    assert json.loads(capsys.readouterr().out)["cells"] is None
