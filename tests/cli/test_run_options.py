from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from fedmatch.cli import run
from fedmatch.cli.main import app
from fedmatch.client import create_filter
from fedmatch.errors import InputError
from fedmatch.protocol.api import ReleaseStatus
from fedmatch.protocol.spec import CellFilter


@pytest.mark.parametrize(
    "arguments",
    [
        ["submit", "--protein-site", "a", "--rna-site", "b", "--seed", "1", "--seed=2"],
        ["submit", "--protein-site", "a", "--rna-site", "b", "--rna-where", "x=1", "--rna-where", "y=2"],
        ["transfer-labels", "0" * 24, "--column", "a", "--column", "b"],
        ["report", "0" * 24, "--output", "a.html", "--output", "b.html"],
    ],
)
def test_repeated_option_is_an_error(arguments, tmp_path):
    result = CliRunner().invoke(app, ["run", *arguments, "--cluster", str(tmp_path)])
    assert result.exit_code == 2
    assert "takes one value" in result.output


def test_repeated_genes_are_combined(monkeypatch, tmp_path):
    requested = []

    class RecordingClient:
        def __init__(self, directory):
            pass

        def expand_run_id(self, prefix):
            return prefix

        def impute_genes(self, run_id, genes, on_progress):
            requested.extend(genes)
            return ReleaseStatus("delivered", "a", "b", 1.0)

    monkeypatch.setattr(run, "Client", RecordingClient)
    arguments = ["impute-genes", "0" * 24, "--genes", "A,B", "--genes", "C", "--cluster", str(tmp_path)]
    assert CliRunner().invoke(app, ["run", *arguments]).exit_code == 0
    assert requested == ["A", "B", "C"]


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("cell type = T, B,T", CellFilter("cell type", ("B", "T"))),
        ("ratio=a=b", CellFilter("ratio", ("a=b",))),
        (("type", "CD4+, naive"), CellFilter("type", ("CD4+, naive",))),
        (("cluster", [2, 1]), CellFilter("cluster", ("1", "2"))),
        (None, None),
    ],
)
def test_filter_is_parsed(where, expected):
    assert create_filter("rna", where, None) == expected


@pytest.mark.parametrize("where", ["", "type", "type=", "=T", "type=T,,B", ("type", []), ("type", 3), {"type": "T"}])
def test_malformed_filter_is_rejected(where):
    with pytest.raises(InputError, match="COLUMN=V1,V2"):
        create_filter("rna", where, None)


def test_a_side_has_a_filter_on_types_or_on_a_region():
    assert create_filter("rna", None, "zone=margin") == CellFilter("zone", ("margin",), is_region=True)
    with pytest.raises(InputError, match="a filter on cell types and one on a region"):
        create_filter("rna", "type=T", "zone=margin")


def test_submit_passes_the_regions_and_the_acceptance_of_links(monkeypatch, tmp_path):
    def plan_run(*sites, protein_region, rna_region, accept_conflicting_links, **options):
        raise InputError(f"{protein_region} {rna_region} {accept_conflicting_links}")

    monkeypatch.setattr(run, "Client", lambda directory: SimpleNamespace(plan_run=plan_run))
    arguments = ["run", "submit", "--cluster", str(tmp_path), "--protein-site", "a", "--rna-site", "b"]
    arguments += ["--protein-region", "x=1", "--rna-region", "y=2", "--accept-conflicting-links"]
    assert str(CliRunner().invoke(app, arguments).exception) == "x=1 y=2 True"
