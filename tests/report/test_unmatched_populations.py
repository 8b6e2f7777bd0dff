from msgspec.structs import replace

from fedmatch.lineages.names import CALL_NAMES
from fedmatch.protocol.spec import SIDES, CellFilter
from fedmatch.report.summary import summarize_run
from tests.report.samples import create_record, create_reports


def summarize_filtered_run(metrics=None, **filters):
    *reports, report = create_reports()
    counts = {"protein_unmatched_counts": (200, 0, 90), "rna_unmatched_counts": (1000, 50, 0)} | (metrics or {})
    reports[0] = replace(reports[0], metrics=reports[0].metrics | (metrics or {}))
    return summarize_run(
        create_record("succeeded", [*reports, replace(report, metrics=report.metrics | counts)], **filters)
    )


def test_a_summary_lists_the_unmatched_metacells_of_both_sites():
    summary = summarize_filtered_run(protein_where=CellFilter("type", ("T",)))
    assert summary.unmatched_populations == (
        "45.0% of the selected protein meta-cells, whose counterparts the rna filter excludes",
        "5.0% of the rna meta-cells, which have no counterpart in the protein dataset",
    )
    assert summary.has_unmatched_selection
    assert not summarize_filtered_run(rna_where=CellFilter("type", ("T",))).has_unmatched_selection


def test_metacells_without_a_common_lineage_count_towards_an_unmatched_selection():
    metrics, zeros = {}, [0] * (len(CALL_NAMES) - 2)
    for side in SIDES:
        metrics[f"{side}_lineages"] = (1, True, True)
        metrics[f"{side}_lineage_shares"] = (0.7, *zeros, 0.3)
        metrics[f"{side}_lineage_unshared"] = (0, *zeros, 0.3)
    assert summarize_filtered_run(metrics, rna_where=CellFilter("type", ("T",))).has_unmatched_selection


def test_a_selection_that_is_mostly_of_a_missing_lineage_is_flagged_and_its_shares_have_one_denominator():
    metrics, zeros = {"protein_unmatched_counts": (200, 0, 0)}, [0] * (len(CALL_NAMES) - 2)
    for side in SIDES:
        metrics[f"{side}_lineages"] = (1, True, True)
        metrics[f"{side}_lineage_shares"] = (0.9, *zeros, 0.1)
        metrics[f"{side}_lineage_unshared"] = (0, *zeros, 0.1)
        metrics[f"{side}_lineage_local"] = metrics[f"{side}_lineage_exemption"] = (0,)
        metrics[f"{side}_lineage_unshared_selection"] = (0, *zeros, 0.8 if side == "protein" else 0.1)
    cell_filter = CellFilter("type", ("T",))
    assert summarize_filtered_run(metrics, protein_where=cell_filter).has_unmatched_selection
    summary = summarize_filtered_run(metrics | {"protein_unmatched_counts": (200, 0, 100)}, protein_where=cell_filter)
    assert summary.unmatched_lineages[0].startswith("80.0% of the selected protein meta-cells")
    assert summary.unmatched_populations[0].startswith("10.0% of the selected protein meta-cells")
