"""Every way to read a site's result against every quorum of the export gate."""

import re
from pathlib import Path

import anndata
import pandas as pd
import pytest

import fedmatch
from fedmatch.cli.report import write_report
from fedmatch.errors import UnavailableError
from fedmatch.protocol.api import GetRecord
from fedmatch.protocol.messages import GetAtlasParts, Withdrawals
from fedmatch.site.atlas_export import export_atlas, load_atlas
from fedmatch.site.export import export_result, load_result
from fedmatch.site.governance.export_gate import ExportGate
from fedmatch.site.storage.atlases import list_atlas_parts
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_atlases

SOURCE_DIRECTORY = Path(fedmatch.__file__).parent
READERS = {
    "site/storage/results.py": "defines them",
    "site/export.py": "`open_fields` passes the gate first",
    "site/atlas_export.py": "`AtlasFields` passes the gate first",
    "site/atlas_embedding.py": "for `AtlasFields`, and for jobs whose results pass the egress",
    "site/daemon/workers/job_computation.py": "its results pass the egress",
    "site/governance/annotations.py": "for the report, inside `open_fields`",
}
"""The modules that may open a result without the gate. A further one needs a row here and in `EXPORTS`."""


def annotate_cells(*arguments, **options):
    fedmatch.annotate(anndata.AnnData(obs=pd.DataFrame(index=["cell"])), *arguments, **options)


EXPORTS = {
    "site export": export_result,
    "load_result": lambda directory, run_id, path: load_result(directory, run_id),
    "annotate": lambda directory, run_id, path: annotate_cells(directory, run_id),
    "run report": lambda directory, run_id, path: write_report(
        run_id, None, directory, output_path=path.with_suffix(".html")
    ),
    "site export --atlas": lambda directory, run_id, path: export_atlas(directory, "immune", path),
    "load_atlas": lambda directory, run_id, path: load_atlas(directory, "immune"),
    "annotate(atlas=)": lambda directory, run_id, path: annotate_cells(directory, atlas="immune"),
}


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    return extract_atlases(tmp_path_factory.mktemp("archive"))


def test_no_other_module_opens_a_result():
    pattern = re.compile(r"\b(load_stored_result|read_stored_result|open_checked_fields)\b")
    paths = (path for path in SOURCE_DIRECTORY.rglob("*.py") if pattern.search(path.read_text()))
    assert {str(path.relative_to(SOURCE_DIRECTORY)) for path in paths} == set(READERS)


@pytest.mark.parametrize("request_type", [Withdrawals, GetRecord, GetAtlasParts])
@pytest.mark.parametrize("export", EXPORTS)
def test_export_needs_the_quorum(archive, export, request_type, tmp_path, monkeypatch):
    def ask_holders(gate, key, request, *_):
        return [], "no quorum" if isinstance(request, request_type) else None

    monkeypatch.setattr(ExportGate, "_ask_holders", ask_holders)
    directory = archive.get_node_directory("protein-2")
    run_id = list_atlas_parts(load_layout(directory), "*.immune.*")[-1].runs[0].run_id
    with pytest.raises(UnavailableError, match=r"\(no quorum\); repeat this when they answer, or pass --offline"):
        EXPORTS[export](directory, run_id, tmp_path / "cells.h5ad")
    assert not list(tmp_path.iterdir())
