import os

import numpy as np
import pandas as pd
import pytest
from anndata import AnnData

from benchmarks import DATA_DIRECTORY
from benchmarks.accuracy.inputs import Input, InputCache, Simulation, Subset
from benchmarks.accuracy.metrics import (
    SiteOutcome,
    compute_auroc,
    compute_calibration_error,
    compute_foscttm,
    score_labels,
    score_lineages,
)
from benchmarks.accuracy.modifications import modify_table
from benchmarks.accuracy.parts.base import Check, Settings, read_reference
from benchmarks.accuracy.parts.floor import FLOOR
from benchmarks.accuracy.parts.invariance import SCALES
from benchmarks.accuracy.parts.links import WRONG_LINKS
from benchmarks.accuracy.parts.overlap import OVERLAP
from benchmarks.accuracy.parts.simulations import HELD_OUT
from benchmarks.accuracy.released_labels import score_received_labels
from benchmarks.accuracy.runs import Run, draw_links, execute_run
from fedmatch.protocol.spec import SIDES


def list_missed_checks(part, rows):
    return [item.measured for item in part.summarize(pd.DataFrame(rows)) if isinstance(item, Check) and not item.is_met]


@pytest.mark.parametrize("link_count", [3, None])
def test_shuffled_links_keep_no_true_link(link_count):
    links = [("CD45RA", "PTPRC"), ("CD45RO", "PTPRC"), ("CD3", "CD3E"), ("CD4", "CD4"), ("CD8", "CD8A")]
    for seed in range(20):
        shuffled = draw_links(links, Run(None, None, seed, link_count, has_shuffled_links=True))
        assert set(shuffled).isdisjoint(links)
        assert len(shuffled) == (link_count or len(links))
        assert set(draw_links(links, Run(None, None, seed, link_count))) <= set(links)


def test_no_gene_keeps_its_name_when_names_are_permuted():
    table = AnnData(np.arange(1.0, 7.0)[None], pd.DataFrame(index=["cell"]), pd.DataFrame(index=list("abcdef")))
    for seed in range(10):
        permuted = modify_table(table.copy(), "permuted-names", seed, "teaseq", ["a"])
        assert (permuted.to_df()[table.var_names] != table.to_df()).all(axis=None)


def test_a_subset_reduces_one_lineage_and_has_no_unknown_one():
    labels = np.repeat(["T/NK", "B", "Plasmablasts", "Tumour", "unlabelled"], 1000)
    counts = Subset(("T", "B"), "T").select_cells("mibi_breast", "rna", labels).reshape(5, -1).sum(axis=1)
    assert counts.tolist() == [pytest.approx(50, abs=15), 1000, 1000, 0, 0]


def test_metrics_of_a_small_matching():
    # Pair 0 has the partner meta-cell (T, T), and pair 1 has (B, unlabelled).
    labels = np.array(["T", "T", "B", "unlabelled"])
    lineages = np.where(labels == "unlabelled", "", labels)
    partner = SiteOutcome(labels, lineages, np.ones(4, bool), None, None, np.array([1, 1, 0, 0]), np.array([1, 0]))
    labels = np.array(["T", "T", "T", "B", "NK", "unlabelled", "B"])
    own = SiteOutcome(
        labels,
        lineages=np.where(labels == "unlabelled", "", labels),
        is_selected=np.arange(7) < 6,
        pairs=np.array([0, 1, -1, 1, 0, 0, 0]),
        confidences=np.array([0.9, 0.1, 0, 0.95, 0.5, 0.5, 0.5]),
        metacells=None,
        pair_metacells=None,
    )
    metrics = score_labels(own, partner, patient_specific_labels=("B",))
    assert metrics["accuracy"] == 1.5 / 4
    assert metrics["macro_recall"] == pytest.approx((1 / 3 + 1 / 2) / 2)
    assert (metrics["wrong"], metrics["auroc"]) == (2.5 / 5, 0.5)
    assert (metrics["shared_unmatched"], metrics["site_only_unmatched"]) == (1 / 3, 0)
    assert score_lineages(own, partner) == {"correct_lineage": 1.5 / 5, "wrong_lineage": 1.5 / 5}


def test_confidence_metrics_separate_informative_from_inverted_scores():
    confidences = np.linspace(0, 1, 1000)
    assert [compute_auroc(values, confidences > 0.3) for values in (confidences, -confidences)] == [1, 0]
    assert compute_auroc(np.ones(1000), confidences > 0.3) == 0.5
    assert compute_calibration_error(confidences, confidences) == 0
    assert compute_calibration_error(1 - confidences, confidences) == pytest.approx(0.5, abs=0.01)


def test_foscttm_is_zero_for_true_partners_and_half_for_wrong_ones():
    embedding = pd.DataFrame(np.random.default_rng(0).normal(size=(500, 8)))
    assert compute_foscttm(embedding, embedding[::-1]) == 0
    assert compute_foscttm(embedding, embedding[::-1].reset_index(drop=True)) == pytest.approx(0.5, abs=0.05)


def test_one_wrong_run_misses_the_overlap_targets_although_its_other_seeds_fail():
    case = {"dataset": "teaseq", "case": "T-all", "group": "one lineage at protein"}
    rows = [case | {"seed": seed, "failed": True} for seed in (0, 1)]
    rows.append(case | {"seed": 2, "failed": False, "protein_wrong_lineage": 0.0, "rna_wrong_lineage": 0.26})
    assert list_missed_checks(OVERLAP, rows) == ["0.333", "0.333"]


@pytest.mark.parametrize(("succeeded_count", "missed_count"), [(2, 0), (3, 2)])
def test_at_most_one_wrong_link_run_in_100_may_succeed(succeeded_count, missed_count):
    case = {"dataset": "teaseq", "case": "5 links", "group": "shuffled links"}
    rows = [case | {"failed": index >= succeeded_count} for index in range(200)]
    assert len(list_missed_checks(WRONG_LINKS, rows)) == missed_count


def test_a_failed_run_counts_as_accuracy_zero():
    rows = [
        {"dataset": "teaseq", "case": "counts", "failed": False, "protein_accuracy": 0.8, "rna_accuracy": 0.7},
        {"dataset": "teaseq", "case": "clr", "failed": True, "failure": "reason"},
    ]
    expected = ["1 of 2 (teaseq: reason)", "0.800 (teaseq P accuracy); 2 of 2 miss"]
    assert list_missed_checks(SCALES, rows) == expected


@pytest.mark.parametrize(("loss", "missed_count"), [(0.009, 0), (0.011, 1)])
def test_a_simulation_may_lose_a_hundredth_against_the_reference(loss, missed_count):
    key = {"dataset": "balanced 20000", "case": "biology 101"}
    reference = read_reference(pd.MultiIndex.from_frame(pd.DataFrame([key]))).iloc[0].to_dict()
    row = key | reference | {"failed": False, "rna_accuracy": reference["rna_accuracy"] - loss}
    assert len(list_missed_checks(HELD_OUT, [row])) == missed_count


@pytest.mark.parametrize("is_independent", [False, True])
def test_a_small_simulation_is_matched_far_above_chance(is_independent, tmp_path):
    cache, simulation = InputCache(tmp_path, tmp_path), Simulation("site-only", 5000, 1, is_independent)
    inputs = [Input(simulation, side, has_donors=not is_independent) for side in SIDES]
    for site_input in inputs:
        cache.prepare_input(site_input)
    record = execute_run(Run(*inputs), cache)
    assert min(record["protein_accuracy"], record["rna_accuracy"]) > 0.5
    assert record["foscttm"] < 0.25


def test_received_labels_are_scored_where_the_sender_has_them():
    types = ["Carcinoma", "Carcinoma", "CD4 T", "CD4 T", "Mast", "unlabelled"]
    lineages = ["epithelial", "epithelial", "T/NK", "T/NK", "myeloid", "unlabelled"]
    truth = pd.DataFrame({"lineage": lineages, "type": types, "donor": [0, 0, 1, 1, 2, 2]})
    received = pd.DataFrame(
        {
            "lineage": ["epithelial", "T/NK", "T/NK", "unlabelled", "T/NK", "T/NK"],
            "type": ["Normal epithelium", "CD8 T", "CD4 T", "unlabelled", "CD8 T", "CD8 T"],
        }
    )
    expected = {"coverage": 0.75, "lineage_accuracy": 0.5, "wrong_lineage": 0.25, "type_accuracy": 0.25}
    expected |= {"carcinoma_as_normal": 0.5, "cd4_correlation": 1}
    assert score_received_labels(truth, truth[:4], received) == pytest.approx(expected)


@pytest.mark.skipif(not DATA_DIRECTORY.is_dir() and os.environ.get("CI") != "true", reason="no public data")
def test_real_tumours_keep_their_labels_under_the_default_policy(tmp_path):
    """Release 0.4.0 gave a fifth of the protein cells a label, and 12% the right type."""
    cache = InputCache(DATA_DIRECTORY, tmp_path)
    trials = FLOOR.list_trials(Settings(DATA_DIRECTORY, ["mibi_dcis"], 1, 0, [], []))
    run = next(trial.run for trial in trials if "third" in trial.dataset and trial.case == "default policy")
    for side in SIDES:
        cache.prepare_input(run.get_input(side))
    record = FLOOR.execute(run, cache)
    assert min(record["protein_coverage"], record["rna_coverage"]) > 0.9
    assert min(record["protein_type_accuracy"], record["rna_type_accuracy"]) > 0.65
    assert record["protein_carcinoma_as_normal"] < 0.2
