"""The run report in a browser, for records with known numbers."""

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from fedmatch.lineages.names import CALL_NAMES
from fedmatch.protocol.records import OutcomeStage, Signed, SiteNotice
from fedmatch.protocol.spec import SIDES, CellFilter, Link
from fedmatch.report.atlas import create_atlas_report
from fedmatch.report.cells import summarize_cells
from fedmatch.report.maps import draw_maps
from fedmatch.report.page import render_report
from fedmatch.report.summary import summarize_run
from tests.atlas.test_report import STATUS, create_map
from tests.report.samples import (
    LINKS,
    MARKUP,
    create_cells,
    create_record,
    create_reports,
    create_status,
    list_clipped_elements,
    read_rows,
)

SUCCEEDED = create_record("succeeded", create_reports())
STATEMENT = Signed(b"", b"", b"")


def test_succeeded_run_shows_the_numbers_behind_each_plot(open_report):
    page = open_report(render_report(summarize_run(SUCCEEDED)))
    assert page.locator("#verdict h2").inner_text() == "Succeeded"
    assert read_rows(page.locator("#links")) == [
        ["CD19", "CD19", "0.73"],
        ["CD3", "CD3D, CD3E", "0.41"],
        ["CD4", "CD4", "-0.12"],
    ]
    assert read_rows(page.locator("#coverage")) == [
        ["protein-1", "2,000", "1,200", "840", "60.0%"],
        ["rna-1", "1,600", "1,200", "840", "75.0%"],
    ]
    assert read_rows(page.locator("#convergence")) == [
        ["0", "500", "0.500", "\N{EN DASH}", "0.300"],
        ["1", "600", "0.800", "0.750", "\N{EN DASH}"],
        ["2", "1,200", "0.800", "0.750", "\N{EN DASH}"],
    ]
    assert [row[1] for row in read_rows(page.locator("#quality"))] == ["0.810", "0.330", "-0.020", "0.0005"]
    assert read_rows(page.locator("#canonical")) == [["1", "0.900"], ["2", "0.600"]]
    assert page.locator("img").count() == 3


@pytest.mark.parametrize(
    ("record", "status", "expected_texts"),
    [
        (create_record("failed", create_reports("no signal"), "no signal"), None, ["quality check", "no signal"]),
        (create_record("failed", create_reports()[:1], "conflict"), None, ["Failed: ", "1 committed round."]),
        (create_record("refused", [], "too few links", links=()), None, ["Refused: ", "too few links"]),
        (create_record("cancelled", create_reports()), None, ["Cancelled: "]),
        (create_record(None, []), create_status("queued"), ["Queued: "]),
        (create_record(None, []), create_status("paused", waiting_for=("rna-1",)), ["Paused: ", "Waiting for: rna-1"]),
        (replace(create_record(None, []), cancellation=STATEMENT), None, ["Unfinished: ", "cancellation"]),
        (create_record("succeeded", create_reports(), stage=OutcomeStage.DECIDED), None, ["Unfinished: "]),
        (replace(SUCCEEDED, tombstone=STATEMENT), None, ["Removed"]),
    ],
)
def test_run_without_a_matching_says_so(open_report, record, status, expected_texts):
    verdict = open_report(render_report(summarize_run(record, status))).locator("#verdict")
    assert verdict.get_attribute("data-state") != "succeeded"
    assert "Succeeded" not in verdict.inner_text()
    assert verdict.page.locator("#coverage").count() == (record.tombstone is not None)
    assert [text for text in expected_texts if text not in verdict.inner_text()] == []


def test_success_of_algorithm_1_with_a_large_p_value_is_marked_inconclusive(open_report):
    record = create_record("succeeded", create_reports(p_value=0.3), algorithm_version=1)
    page = open_report(render_report(summarize_run(record)))
    assert "inconclusive" in page.locator("#verdict h2").inner_text()
    assert page.locator("#verdict").get_attribute("data-state") == "inconclusive"


def test_outcome_in_the_record_overrides_an_older_status():
    summary = summarize_run(SUCCEEDED, create_status("paused", reason="unreachable", waiting_for=("rna-1",)))
    assert (summary.state, summary.reason, summary.waiting_for) == ("succeeded", None, ())


def test_names_labels_and_reasons_stay_text(open_report):
    links = (Link(MARKUP, (MARKUP,)), *LINKS[1:])
    coordinates = np.array([[0, 0], [1, 1]], np.float32)
    cells = create_cells(["pivot"] * 2, [1, 1], [MARKUP] * 2, [MARKUP] * 2, coordinates)
    cells = cells._replace(source_labels=cells.source_labels.rename(MARKUP))
    run = summarize_run(create_record("succeeded", create_reports(), MARKUP, links))
    page = open_report(render_report(run, summarize_cells(cells), draw_maps(cells)))
    assert page.locator("#injected").count() == 0
    assert read_rows(page.locator("#links"))[1][:2] == [MARKUP, MARKUP]
    assert page.locator("#tissue .thumbnails img").get_attribute("alt") == MARKUP
    for selector in ("#verdict", "#tissue .legend", "#embedding .legend", "#source-populations thead"):
        assert MARKUP in page.locator(selector).first.text_content()
    assert read_rows(page.locator("#transferred-populations"))[0][0] == MARKUP


def test_site_without_labels_or_coordinates_fits_a_narrow_screen(open_report, page):
    cells = create_cells(["pivot", "propagated", "unmatched", "unmatched"], [1, 0.5, np.nan, np.nan])
    page.set_viewport_size({"width": 400, "height": 800})
    open_report(render_report(summarize_run(SUCCEEDED), summarize_cells(cells), draw_maps(cells)))
    assert page.locator("#tissue").count() == 0
    assert page.locator("#embedding .legend li").all_inner_texts() == ["pivot", "propagated", "unmatched"]
    assert read_rows(page.locator("#total")) == [["all cells of protein-1", "4", "1", "1", "2", "50.0%", "0.75"]]


@pytest.mark.parametrize("width", [390, 600, 870, 1001])
def test_every_table_fits_the_width_and_breaks_no_name(open_report, page, width):
    links = (Link("CD163", ("CD163",)), Link("Granzyme B", ("GZMB",)), Link("Pan-Keratin", ("KRT8", "KRT18", "KRT19")))
    reports = create_reports()
    values = {
        "shares": (0.9, 0.1),
        "partners": (1, 0),
        "support": (0.9, 0.05),
        "matched": (1, 0),
        "links": (0, 1, 2) * 2,
    }
    metrics = {f"{side}_population_{name}": value for side in ("protein", "rna") for name, value in values.items()}
    reports[-1] = replace(reports[-1], metrics=reports[-1].metrics | metrics)
    labels = ["Plasmacytoid dendritic cells"] * 100_000
    cells = create_cells(["pivot"] * len(labels), [1] * len(labels), labels, labels)
    page.set_viewport_size({"width": width, "height": 800})
    run = summarize_run(create_record("succeeded", reports, links=links))
    open_report(render_report(run, summarize_cells(cells), draw_maps(cells)))
    page.locator("details").evaluate_all("items => items.forEach(item => item.open = true)")
    assert len(read_rows(page.locator("#support"))) == 4
    assert list_clipped_elements(page) == []
    count_lines = """cell => {
        const range = document.createRange();
        range.selectNodeContents(cell);
        return range.getClientRects().length;
    }"""
    assert page.locator("#links th", has_text="CD163").evaluate(count_lines) == 1


@pytest.mark.parametrize(
    ("sites", "heading"), [(["rna-1"], "Removed at site rna-1"), (["rna-1", "protein-1"], "Removed")]
)
def test_run_that_stewards_removed_is_not_said_to_exist(open_report, sites, heading):
    record = SUCCEEDED
    for site in sites:
        record = record.add_notice(Signed(msgpack.encode(SiteNotice(record.run_id, site, "removed")), b"", b""))
    verdict = open_report(render_report(summarize_run(record))).locator("#verdict")
    assert verdict.locator("h2").inner_text() == heading
    assert "Both sites hold" not in verdict.inner_text()


@pytest.mark.parametrize(("kind", "is_outdated"), [("removed", False), ("withdrawn", True)])
def test_only_a_withdrawal_is_said_to_outdate_exports(open_report, kind, is_outdated):
    record = SUCCEEDED.add_notice(Signed(msgpack.encode(SiteNotice(SUCCEEDED.run_id, "rna-1", kind)), b"", b""))
    text = open_report(render_report(summarize_run(record))).locator("#verdict").inner_text()
    assert ("out of date" in text, "exports of rna-1" in text) == (is_outdated, is_outdated)


@pytest.mark.parametrize(("p_value", "link_result"), [(0.0005, "passed"), (0.9, "failed")])
def test_quality_section_names_the_part_that_failed(open_report, p_value, link_result):
    failure = "41% of the protein meta-cells have no lineage that was found in the rna dataset"
    record = create_record("failed", create_reports(failure, p_value), failure)
    text = open_report(render_report(summarize_run(record))).locator("#quality").inner_text()
    assert f"Not passed: {failure}" in text
    assert f"shuffled links, which {link_result}" in text


def test_explanations_allow_for_growing_samples_and_define_a_pivot_cell_fully(open_report):
    cells = create_cells(["pivot"], [1])
    page = open_report(render_report(summarize_run(SUCCEEDED), summarize_cells(cells), draw_maps(cells)))
    assert "can jump at each step" in page.locator("#convergence").inner_text()
    assert "chose the pair of its own meta-cell" in page.locator("#populations").inner_text()


@pytest.mark.parametrize(
    ("is_declared", "count", "expected_texts"),
    [
        (1, 2000, ["4,000", "2,000", "1,200", "840", "30.0%"]),
        (1, 30_000, ["about 60,000", "about 30,000", "1,200", "840", "2.0%"]),
        (0, 2000, ["2,000", "1,200", "840", "60.0%"]),
    ],
)
def test_coverage_includes_the_metacells_that_declared_lineages_exclude(
    open_report, is_declared, count, expected_texts
):
    zeros = (0,) * (len(CALL_NAMES) - 2)
    values = {
        "lineages": (3, is_declared, 1),
        "lineage_shares": (0.5, 0.5, *zeros),
        "lineage_unshared": (0, 0.5, *zeros),
    }
    metrics = {f"{side}_{name}": value for side in SIDES for name, value in values.items()}
    reports = [replace(report, metrics=metrics | {"metacell_counts": (count, count)}) for report in create_reports()]
    page = open_report(render_report(summarize_run(create_record("succeeded", reports))))
    assert read_rows(page.locator("#coverage"))[0][1:] == expected_texts


def test_filtered_run_without_a_recorded_selection_claims_no_match(open_report):
    values = {"shares": (0.9, 0.1), "partners": (1, 0), "support": (0.9, 0.05), "matched": (1, 0), "links": (0, 1)}
    metrics = {f"protein_population_{name}": value for name, value in values.items()}
    reports = [replace(report, metrics=metrics) for report in create_reports()]
    record = create_record("succeeded", reports, protein_where=CellFilter("type", ("B",)), algorithm_version=3)
    support = open_report(render_report(summarize_run(record))).locator("#support")
    assert "at least 1 of 2 populations unmatched" in support.inner_text()
    assert "cover only the meta-cells that a site shares" in support.inner_text()
    assert [row[4] for row in read_rows(support)] == ["unmatched", "matched if selected"]


def test_phone_shows_only_the_unmatched_population_and_readable_charts(open_report, page):
    values = {"shares": (1 / 64,) * 64, "partners": range(64), "support": (0.9,) * 64, "matched": (0, *[1] * 63)}
    metrics = {f"rna_population_{name}": tuple(value) for name, value in values.items()}
    reports = create_reports()
    reports[-1] = replace(reports[-1], metrics=reports[-1].metrics | metrics)
    page.set_viewport_size({"width": 390, "height": 800})
    open_report(render_report(summarize_run(create_record("succeeded", reports))))
    rows = page.locator("#support tbody tr")
    assert (rows.count(), rows.locator("visible=true").count()) == (64, 1)
    assert page.locator("#quality + #links").bounding_box()["y"] < 1600
    scales = page.locator("figure img").evaluate_all("images => images.map(image => image.width / image.naturalWidth)")
    assert len(scales) == 3 and min(scales) > 0.8


def test_hint_about_own_labels_names_the_option_of_each_command(open_report):
    cells = create_cells(["pivot"], [1])
    page = open_report(render_report(summarize_run(SUCCEEDED), summarize_cells(cells), draw_maps(cells)))
    hint = page.get_by_text("which of your own populations").inner_text()
    assert "--label-column COLUMN to run report" in hint and "With match" in hint and "--transfer-label" in hint


@pytest.mark.parametrize("label", [100 * "x", 20 * "cell "], ids=["one word", "many words"])
def test_long_label_leaves_the_values_of_an_atlas_visible(open_report, page, label):
    report = create_atlas_report(
        STATUS, create_map(dict.fromkeys(("a/x", "b/x", "c/x", "e/x"), (label, "B", "NK"))), {}
    )
    page.set_viewport_size({"width": 1280, "height": 800})
    open_report(report.render_html().replace("<details", "<details open"))
    assert page.locator(".scroll").evaluate_all("items => items.filter(e => e.scrollWidth > e.clientWidth).length") == 0
