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
