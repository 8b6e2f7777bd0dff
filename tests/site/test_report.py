"""A site's report of more cells than it draws or holds at once."""

import re

import pytest

from fedmatch.report import tabulation
from fedmatch.report.cells import SiteCells, summarize_cells
from fedmatch.report.summary import summarize_run
from fedmatch.results import cells
from fedmatch.site import report
from fedmatch.site.export import load_result, open_fields
from fedmatch.site.governance.annotations import read_annotations
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import read_record
from tests.archives.archive import RELEASES, extract_archive


@pytest.mark.parametrize(("side", "run_name"), [("protein", "released"), ("rna", "withdrawn")])
def test_tables_count_every_cell_and_maps_say_that_they_show_a_sample(tmp_path, monkeypatch, side, run_name):
    archive = extract_archive(tmp_path, RELEASES[-1])
    directory, run_id = archive.get_node_directory(side), archive.run_ids[run_name]
    migrate_site(layout := load_layout(directory))
    monkeypatch.setattr(report, "MAX_DRAWN_CELL_COUNT", 150)
    monkeypatch.setattr(cells, "_CELLS_PER_CHUNK", 70)
    monkeypatch.setattr(tabulation, "_MIN_MERGED_GROUP_COUNT", 20)
    with open_fields(directory, run_id, offline=True) as fields:
        run = summarize_run(read_record(layout, run_id))
        actual = report.create_site_report(directory, run, fields, label_column="label", report_warning=pytest.fail)
    export = load_result(directory, run_id, offline=True)
    labels = read_annotations(directory, run_id, lambda _: ["label"])["label"]
    expected = summarize_cells(SiteCells(side, export.obs, export.obsm["X_match"], source_labels=labels))
    for name in ("total", "source_populations", "transferred_populations", "lineages", "unmatched_reasons"):
        assert getattr(actual.cells, name) == getattr(expected, name), name
    assert re.search(rf"maps show 150 random cells\. The tables count all {export.n_obs:,}\.", actual.page)
