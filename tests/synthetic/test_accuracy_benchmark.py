import numpy as np
import pytest

from benchmarks.accuracy_cases import Case, list_controls, prepare_case, shuffle_links
from benchmarks.accuracy_metrics import (
    compute_calibration_error,
    compute_ceiling,
    compute_error_ratio,
    compute_foscttm,
    evaluate_case,
)
from benchmarks.accuracy_report import Result, print_report


def test_shuffled_links_keep_no_true_link():
    links = [("CD45RA", "PTPRC"), ("CD45RO", "PTPRC"), ("CD3", "CD3E"), ("CD4", "CD4"), ("CD8", "CD8A")]
    for seed in range(20):
        shuffled = shuffle_links(links, seed)
        assert set(shuffled).isdisjoint(links)
        assert sorted(gene for _, gene in shuffled) == sorted(gene for _, gene in links)


def test_confidence_metrics_separate_informative_from_inverted_scores():
    confidences = np.linspace(0, 1, 1000)
    assert compute_error_ratio(confidences, confidences) == pytest.approx(0.5, abs=0.01)
    assert compute_error_ratio(1 - confidences, confidences) == pytest.approx(1.5, abs=0.01)
    assert compute_calibration_error(confidences, confidences) == 0
    assert compute_calibration_error(1 - confidences, confidences) == pytest.approx(0.5, abs=0.01)


def test_foscttm_is_zero_for_true_partners_and_half_for_wrong_ones():
    values, rows = np.random.default_rng(0).normal(size=(500, 8)), np.arange(500)
    embeddings = {"protein": values, "rna": values[::-1]}
    assert compute_foscttm(embeddings, {"protein_partner_rows": rows, "rna_partner_rows": rows[::-1]}) == 0
    wrong_truth = {"protein_partner_rows": rows, "rna_partner_rows": rows}
    assert compute_foscttm(embeddings, wrong_truth) == pytest.approx(0.5, abs=0.05)


def test_checks_are_missed_just_below_their_targets():
    case = Case("held-out", "balanced", 20_000, 101)
    reference = {"accuracy": 0.7, "macro_recall": 0.5, "rare_recall": 0.5, "confident_error_ratio": 0.4, "failed": 0}
    ceiling = reference | {"accuracy": 0.9, "macro_recall": 0.7}
    results = {case: Result(reference | {"accuracy": 0.81, "macro_recall": 0.59}, reference, ceiling)}
    for control in list_controls([case]):
        is_failed = control.run_seed > 2 or control.variant in ("unrelated-genes", "permuted-values")
        accuracy = 0.78 if control.variant == "sorted-input" else 0.8
        results[control] = Result({"failed": is_failed, "accuracy": accuracy}, {}, {})
    checks = print_report(results, "baseline", per_case=False)
    assert [check.measured for check in checks if not check.is_met] == ["0.090", "0.030", "18 of 20"]


@pytest.mark.parametrize("group", ["tuning", "independent"])
def test_a_small_case_is_matched_far_above_chance(group, tmp_path):
    case = Case(group, "site-only", 5000, 1)
    prepare_case(case, tmp_path, tmp_path, thread_count=1)
    directory = tmp_path / case.key
    metrics, ceiling = evaluate_case(case, directory, run_count=1), compute_ceiling(directory, directory)
    assert metrics["accuracy"] > 0.3
    assert ceiling["accuracy"] > 0.6
    assert max(ceiling["foscttm"], metrics["foscttm"]) < 0.25
    assert 0 <= metrics["rna_site_only_unmatched"] <= 1
