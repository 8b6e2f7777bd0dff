"""Runs in which traces of a lineage, or dim markers, mislead the lineage calls."""

import json
import subprocess
import sys

import numpy as np
import pytest

from fedmatch.datasets.composition import compute_composition
from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.tables import DEFINING_MARKERS, find_markers
from tests.archives.previous_release import extract_previous_release
from tests.method.harness import compute_result
from tests.method.tissues import BLOOD, TUMOUR, compute_partner_shares, match_tissues


def has_prefix(cells, prefix):
    return cells.obs["label"].str.startswith(prefix).to_numpy()


def enrich_cells(prefix):
    """Return an edit after which half of the cells have a label with `prefix`."""

    def edit_cells(cells):
        is_enriched = has_prefix(cells, prefix)
        rate = is_enriched.sum() / (~is_enriched).sum()
        return cells[is_enriched | (np.random.default_rng(0).random(len(cells)) < rate)]

    return edit_cells


def leave_doublets(prefix, share):
    """Return an edit that removes the cells of a label with `prefix`, but merges some into `share` of the others."""

    def edit_cells(cells):
        generator, values = np.random.default_rng(0), cells.to_df().to_numpy(copy=True)
        removed, kept = (np.flatnonzero(mask) for mask in (has_prefix(cells, prefix), ~has_prefix(cells, prefix)))
        doublets = generator.choice(kept, round(share * len(kept)), replace=False)
        values[doublets] = np.maximum(values[doublets], values[generator.choice(removed, len(doublets))])
        cells.X = values
        return cells[kept]

    return edit_cells


def test_doublets_of_a_declared_lineage_are_no_counterpart_for_half_of_the_partner(tissues):
    protein = tissues.prepare_tissue("teaseq_shifted", "protein", BLOOD, leave_doublets("T", 0.01))
    rna = tissues.prepare_tissue("teaseq_shifted", "rna", BLOOD)
    failure = match_tissues(protein, rna).reports[-1].failure
    assert "the protein dataset shares so few distinct T cells that doublets or spillover could imitate them" in failure


def test_an_undeclared_run_with_doublets_fails_and_the_declaration_leaves_their_lineage_unmatched(tissues):
    def match_sites(protein_lineages, rna_lineages):
        protein = tissues.prepare_tissue("cytof_blood", "protein", protein_lineages, enrich_cells("B"))
        rna = tissues.prepare_tissue("cytof_blood", "rna", rna_lineages, leave_doublets("B", 0.03))
        return protein, rna, match_tissues(protein, rna, tissues.read_links("cytof_blood"))

    _, rna, run = match_sites(None, None)
    assert "B" in rna.dataset.lineages.shared
    assert "no lineage of which the rna dataset has more than traces" in run.reports[-1].failure
    protein, _, run = match_sites(BLOOD, ("T", "NK", "myeloid"))
    assert run.reports[-1].failure is None
    assert (compute_result(run, "protein")["pair"][protein.labels == "B"] >= 0).mean() < 0.02


def test_metacells_that_hold_cells_of_a_large_missing_lineage_are_left_out(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, enrich_cells("Myeloid"))
    lineages = tuple(name for name in TUMOUR if name != "myeloid")
    rna = tissues.prepare_tissue("mibi_breast", "rna", lineages, leave_doublets("Myeloid", 0.01))
    run = match_tissues(protein, rna, tissues.read_links("mibi_breast"))
    assert compute_partner_shares(run, "rna", protein, protein.labels == "Myeloid").mean() < 0.13


def test_an_image_that_is_half_t_cells_is_not_matched_with_rna_without_them(tissues):
    protein = tissues.prepare_tissue("mibi_breast", "protein", TUMOUR, enrich_cells("T/NK"))
    rna = tissues.prepare_tissue("mibi_breast", "rna", TUMOUR[2:], leave_doublets("T/NK", 0.01))
    failure = match_tissues(protein, rna, tissues.read_links("mibi_breast")).reports[-1].failure
    assert "many further such cells have their neighbours' markers" in failure


DISTINCT_DOUBLETS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they pass for a rare, real tumour")


@pytest.mark.parametrize("share", [0.01, pytest.param(0.03, marks=DISTINCT_DOUBLETS)])
def test_doublets_that_are_declared_as_a_tumour_are_no_counterpart_for_the_partners(tissues, share):
    protein = tissues.prepare_tissue("mibi_dcis", "protein", TUMOUR, leave_doublets(("Epi", "Myoepi"), share))
    rna = tissues.prepare_tissue("mibi_dcis", "rna", TUMOUR, lambda cells: cells[::3])
    failure = match_tissues(protein, rna).reports[-1].failure
    assert "the protein dataset shares so few distinct epithelial" in str(failure)


def test_a_frequent_call_with_few_distinct_metacells_is_no_counterpart_for_half_of_the_partner(tissues):
    """A fifth of the remaining protein meta-cells are doublets with T cells in the public file."""
    t_clusters = tuple(f"c{sample}_{number}" for sample in (1, 2) for number in (0, 1, 2, 5, 6, 7, 8, 10, 11))
    protein = tissues.prepare_tissue("mimitou", "protein", BLOOD, leave_doublets(t_clusters, 0.01))
    run = match_tissues(protein, tissues.prepare_tissue("mimitou", "rna", BLOOD), tissues.read_links("mimitou"))
    assert read_overlap(run.reports[0].metrics).sites["protein"].shares["T"] > 0.1
    assert "the protein dataset shares so few distinct T cells" in run.reports[-1].failure


def dim_panel(cells, table=DEFINING_MARKERS):
    """Return `cells` with 3% of the signal of the markers in `table`, over the background of other cells."""
    generator, values = np.random.default_rng(0), cells.to_df().to_numpy(copy=True)
    for channel in set().union(*find_markers(list(cells.var_names), table).values()):
        column = values[:, channel]
        values[:, channel] = 0.03 * column + 0.97 * generator.choice(np.sort(column)[: len(column) // 2], len(column))
    cells.X = values
    return cells


@pytest.mark.parametrize(("lineages", "has_failed"), [(None, True), ((), False), (BLOOD, False)])
def test_a_run_whose_lineage_check_cannot_run_needs_a_declaration(tissues, lineages, has_failed):
    protein = tissues.prepare_tissue("cytof_blood", "protein", lineages, dim_panel)
    rna = tissues.prepare_tissue("cytof_blood", "rna", lineages)
    report = match_tissues(protein, rna, tissues.read_links("cytof_blood")).reports[-1]
    cause = "the lineage tables recognise too few protein meta-cells to check"
    assert (report.failure is not None) == has_failed
    assert (cause in (report.failure or report.warning or "")) == (lineages != BLOOD)


B_LABELS = ["B", "B precursor", "Plasma"]


@pytest.fixture(scope="module")
def dim_lineage_case(tissues):
    """The protein tissue, whose B markers are dim, and its undeclared run with RNA that lacks B cells."""
    protein = tissues.prepare_tissue(
        "cytof_marrow", "protein", None, lambda cells: dim_panel(cells, {"B": DEFINING_MARKERS["B"]})
    )
    rna = tissues.prepare_tissue(
        "cytof_marrow", "rna", None, lambda cells: cells[~cells.obs["label"].isin([*B_LABELS, "unlabelled"])]
    )
    return protein, match_tissues(protein, rna, tissues.read_links("cytof_marrow"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without their markers, B cells are unknown or miscalled")
def test_an_undeclared_lineage_with_dim_markers_is_not_matched_with_rna_that_lacks_it(dim_lineage_case):
    protein, run = dim_lineage_case
    is_b_cell = np.isin(protein.labels, B_LABELS)
    assert run.reports[-1].failure or (compute_result(run, "protein")["pair"][is_b_cell] >= 0).mean() < 0.5


def test_an_undeclared_run_warns_only_if_many_metacells_are_unknown(tissues, dim_lineage_case):
    assert "of the protein meta-cells have no recognisable lineage" in dim_lineage_case[1].reports[-1].warning
    protein, rna = (tissues.prepare_tissue("cytof_marrow", side) for side in ("protein", "rna"))
    report = match_tissues(protein, rna, tissues.read_links("cytof_marrow")).reports[-1]
    assert (report.failure, report.warning) == (None, None)


def test_a_lineage_with_called_cells_is_not_reported_as_undetected(tissues):
    dataset = tissues.prepare_tissue(
        "mibi_breast", "protein", TUMOUR, lambda cells: cells[cells.obs["donor"].astype(str) == "14"]
    ).dataset
    composition = compute_composition(dataset)
    (count,) = (row.cell_count for row in composition.counts if row.lineage == "T")
    assert "T" not in dataset.lineages.detected
    assert any(f"T ({count:,} cells)" in warning for warning in composition.warnings)
    assert not any("not detected: T" in warning for warning in composition.warnings)


def test_the_previous_release_reads_the_lineages_of_a_report(small_run, tmp_path):
    program = "import json, sys; from fedmatch.lineages.overlap import *; print(read_overlap(json.load(sys.stdin)))"
    output = subprocess.run(
        [sys.executable, "-c", program],
        input=json.dumps(small_run.reports[0].metrics),
        env=extract_previous_release(tmp_path),
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    assert "omitted=()" in output
    assert "local=()" in output


@pytest.mark.parametrize(("exocrine_rate", "has_failed"), [(1, False), (0.05, True)])
def test_a_run_outside_the_lineage_tables_needs_links_with_a_clear_structure(tissues, exocrine_rate, has_failed):
    def reduce_exocrine_cells(cells):
        rates = np.where(has_prefix(cells, ("Ductal", "Exocrine")), exocrine_rate, 1)
        return cells[np.random.default_rng(0).random(len(cells)) < rates]

    protein = tissues.prepare_tissue("codex_pancreas", "protein", (), reduce_exocrine_cells)
    rna = tissues.prepare_tissue("codex_pancreas", "rna", ())
    report = match_tissues(protein, rna, tissues.read_links("codex_pancreas")).reports[-1]
    assert ("at least 5 passes" in str(report.failure)) == has_failed
    assert (report.warning is None) == has_failed
