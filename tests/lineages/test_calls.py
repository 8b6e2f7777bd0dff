import numpy as np
import pytest

from fedmatch.errors import InputError
from fedmatch.lineages.calls import call_cells, call_populations
from fedmatch.lineages.evidence import MarkerPanel, compute_gene_evidence
from fedmatch.lineages.names import CALL_NAMES, LINEAGES, decode_lineages, normalize_lineages
from fedmatch.lineages.tables import GENE_PROGRAMS, find_program_genes, resolve_marker_names

CHANNELS = ["CD3e", "Nd144Di_CD20", "CD68", "PanCK", "TCR a/b", "Ki67"]
T, B, MYELOID, EPITHELIAL, TCR, BLANK = 10 * np.eye(6, dtype=np.float32)


def call_markers(shared, local=(), declared=()):
    levels, sizes = np.array([*shared, *local]), np.full(len(shared) + len(local), 10)
    evidence = MarkerPanel(CHANNELS, levels, sizes, len(shared)).compute_evidence(declared)
    return call_populations(evidence, "protein", declared, sizes[: len(shared)])


def test_names_have_any_letter_case_and_an_unknown_one_is_refused():
    assert normalize_lineages(["Myeloid", "nk", " t", "T"]) == ("T", "NK", "myeloid")
    with pytest.raises(InputError, match=r"'tumour'.*epithelial"):
        normalize_lineages(["T", "tumour"])


@pytest.mark.parametrize(
    "genes",
    [
        ["DCN", "LUM"],
        ["Dcn", "Lum"],
        ["GRCh38_DCN", "GRCh38_LUM"],
        ["ENSG00000011465.18", "ENSG00000139329"],
        ["ENSMUSG00000019929", "ENSMUSG00000036446"],
    ],
)
def test_genes_are_found_under_each_spelling(genes):
    programs = zip(GENE_PROGRAMS, find_program_genes([*genes, "ACTB"]), strict=True)
    assert {program.name: found for program, found in programs if found} == {"stromal": genes}


def test_cytotoxic_t_cells_are_not_nk_cells():
    levels = {"T": [2, 2, 0], "NK": [0, 2, 2]}
    means = [np.tile(np.float32(levels.get(program.name, [0] * 3))[:, None], 3) for program in GENE_PROGRAMS]
    calls = call_populations(compute_gene_evidence(means, 3), "rna", (), np.ones(3))
    assert [CALL_NAMES[index] for index in calls.indices] == ["T", "T", "NK"]


def test_spillover_is_not_detected_as_a_lineage():
    assert call_markers([T, T, T, 0.5 * T + B, MYELOID]).dataset.shared == ("T", "myeloid")


def test_a_uniform_marker_is_ignored_only_if_other_markers_contradict_it():
    assert call_markers([T + TCR, T + TCR, B + TCR, MYELOID + TCR]).dataset.shared == ("T", "B", "myeloid")
    assert [CALL_NAMES[index] for index in call_markers([T + TCR, TCR]).indices] == ["T", "T"]


def test_a_specific_marker_with_a_high_background_is_kept():
    calls = call_markers([T + TCR, B + 0.3 * TCR, MYELOID + 0.3 * TCR], [TCR], ("T", "B", "myeloid"))
    assert [CALL_NAMES[index] for index in calls.indices] == ["T", "B", "myeloid", "T"]


def test_a_dataset_has_only_the_declared_lineages_of_its_shared_populations():
    calls = call_markers([T, B, BLANK], [EPITHELIAL], ("T", "B", "myeloid", "epithelial", "stromal"))
    assert [CALL_NAMES[index] for index in calls.indices] == ["T", "B", "unknown", "epithelial"]
    assert calls.dataset.shared == ("T", "B", "stromal")  # The panel cannot contradict the last.


@pytest.mark.parametrize("declared", [(), ("T", "B", "myeloid")])
def test_local_populations_change_nothing_that_leaves_the_site(declared):
    shared = [T, T, 0.5 * T + B, MYELOID]
    expected, actual = call_markers(shared, [], declared), call_markers(shared, [9 * B] * 9, declared)
    assert "B" in set(actual.dataset.detected) - set(expected.dataset.detected)
    assert (actual.dataset.shared, actual.dataset.possible) == (expected.dataset.shared, expected.dataset.possible)
    np.testing.assert_array_equal(np.stack(actual.masks)[:, : len(shared)], expected.masks)


def test_a_cell_rules_out_lineages_only_if_a_declared_one_is_evident():
    panel = MarkerPanel(CHANNELS, np.array([T, B, MYELOID]), np.ones(3), 3)
    masks = call_cells(panel.compute_ratios(np.array([T, T + B, BLANK, MYELOID]), ("T", "B")), ("T", "B"))
    assert [decode_lineages(mask) for mask in masks] == [("T",), LINEAGES, LINEAGES, LINEAGES]


def test_panel_genes_identify_an_unknown_marker_unless_isoforms_share_them():
    marker_genes = {"clone 7": ["Ms4a1"], "clone 8": ["PTPRC"], "CD4": ["CD19"], "clone 9": []}
    assert resolve_marker_names(list(marker_genes), marker_genes) == ["CD20", "clone 8", "CD4", "clone 9"]
